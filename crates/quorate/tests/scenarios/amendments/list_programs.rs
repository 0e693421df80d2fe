//! A program with inputs by ID across random amendments, with timely, late and silent banks.

use std::collections::BTreeMap;
use std::time::Duration;

use quorate_circuit::ProgramError;
use quorate_circuit::custom::{CustomProgram, Input, ListColumn, ProgramBuilder};
use quorate_client::{
    AmendmentOptions, Job, JobOptions, JobResult, ListSource, Policy, SubmitOptions, ValueReader,
    format_time,
};
use quorate_files::{InputFile, InputOptions};
use quorate_types::ids::Digest;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{amend_series, choose_parameters, parse_id};
use crate::cluster::Cluster;
use crate::series::wait_for_occurrence;

const MAX_ROW_COUNT: usize = 40;
const MAX_AMOUNT: i64 = 1 << 40;

/// The ID, the sector and the weight of each counterparty.
type List = Vec<(String, String, i64)>;
/// The two losses of each ID.
type Amounts = BTreeMap<String, [i64; 2]>;

fn build_program(banks: Vec<String>) -> Result<CustomProgram, ProgramError> {
    let mut builder = ProgramBuilder::new(banks);
    builder.declare_list(MAX_ROW_COUNT)?;
    let losses = builder.declare_list_input(Input::new("loss", [2], -MAX_AMOUNT..=MAX_AMOUNT))?;
    let weights = builder.read_list_column(ListColumn {
        name: "weight".to_owned(),
        minimum: 0,
        maximum: 999,
        decimal_place_count: 0,
    })?;
    let losses = builder.sum_axes(losses, &[0])?;
    let totals = builder.sum_axes(losses, &[1])?;
    let totals = builder.multiply_arrays(totals, weights)?;
    for (name, array) in [
        ("losses", losses),
        ("sectors", builder.sum_groups(totals, "sector", 4)?),
        ("largest", builder.find_top_k(totals, 1)?.1),
    ] {
        builder.declare_output(name, array, ["risk-desk"])?;
    }
    builder.build_program()
}

/// Every list starts from the same IDs, so that one can be removed and added again.
fn generate_list(random: &mut ChaCha8Rng) -> List {
    let mut numbers = Vec::from_iter(0..MAX_ROW_COUNT);
    numbers.shuffle(random);
    numbers.truncate([1, 2, 20, 20, 39, MAX_ROW_COUNT][random.random_range(0..6)]);
    let build_row = |number| {
        let sector = format!("S{}", random.random_range(0..4));
        (format!("C{number}"), sector, random.random_range(1..=999))
    };
    numbers.into_iter().map(build_row).collect()
}

fn format_list(list: &List) -> String {
    let rows = (list.iter()).map(|(id, sector, weight)| format!("{id},{sector},{weight}\n"));
    "counterparty_id,sector,weight\n".to_owned() + &String::from_iter(rows)
}

/// Submits random losses for all IDs, of which the job's list selects some.
async fn submit_losses(
    cluster: &Cluster,
    (job, digest): (&Job, Digest),
    bank: usize,
    random: &mut ChaCha8Rng,
) -> Amounts {
    let amounts = Amounts::from_iter((0..MAX_ROW_COUNT).map(|number| {
        let losses = [(); 2].map(|()| random.random_range(-MAX_AMOUNT..=MAX_AMOUNT));
        (format!("C{number}"), losses)
    }));
    let rows = (amounts.iter()).map(|(id, [first, second])| format!("{id},{first},{second}\n"));
    let text = "counterparty_id,loss_0,loss_1\n".to_owned() + &String::from_iter(rows);
    let options = InputOptions {
        skip_unknown: true,
        ..InputOptions::default()
    };
    let file = InputFile::parse_bytes("losses.csv", text.into_bytes().into(), options).unwrap();
    let (client, job) = (
        cluster.banks[bank].clone(),
        job.clone().with_approval(digest),
    );
    let reader = ValueReader::new(move |job| Ok(client.read_program_values(job, &file)?.0));
    let values = reader.read_values(&job).unwrap();
    let options = SubmitOptions {
        is_replacement: false,
        needs_proof: false,
        amendment_reader: None,
        late_reader: Some(reader),
    };
    let submission =
        cluster.banks[bank].submit_input(&job, values, options, cluster.get_deadline());
    submission.await.unwrap();
    amounts
}

fn select_amounts(mut amounts: Amounts, list: &List) -> Amounts {
    amounts.retain(|id, _| list.iter().any(|row| row.0 == *id));
    amounts
}

fn check_result(result: &JobResult, list: &List, inputs: &[Amounts]) {
    let sum_losses = |id: &String| {
        [0, 1].map(|index| {
            let losses = inputs.iter().filter_map(|input| input.get(id));
            losses.map(|losses| losses[index]).sum::<i64>()
        })
    };
    let totals = Vec::from_iter(
        (list.iter()).map(|(id, _, weight)| weight * sum_losses(id).iter().sum::<i64>()),
    );
    let mut sector_totals = BTreeMap::new();
    for ((_, sector, _), total) in list.iter().zip(&totals) {
        *sector_totals.entry(sector.clone()).or_insert(0) += total;
    }
    let largest = (0..list.len()).max_by_key(|&row| totals[row]).unwrap();

    let result = result.to_program_result().unwrap();
    let [losses, sectors, _] = &result.outputs[..] else {
        panic!("expected three outputs");
    };
    let list_ids = || list.iter().map(|row| row.0.clone());
    assert_eq!(result.ids["losses"].ids, Vec::from_iter(list_ids()));
    assert_eq!(
        losses.values,
        Vec::from_iter(list.iter().flat_map(|row| sum_losses(&row.0)))
    );
    let sector_ids = result.ids["sectors"].ids.iter().cloned();
    assert_eq!(
        BTreeMap::from_iter(sector_ids.zip(sectors.values.iter().copied())),
        sector_totals
    );
    assert_eq!(result.ids["largest"].ids, [list[largest].0.clone()]);
    for (bank, input) in result.included_banks.iter().zip(inputs) {
        assert_eq!(
            result.missing_ids.get(bank).cloned().unwrap_or_default(),
            Vec::from_iter(list_ids().filter(|id| !input.contains_key(id)))
        );
    }
}

async fn create_series(cluster: &Cluster, program: CustomProgram, list: String) -> Job {
    let options = JobOptions {
        every: Some(Duration::from_secs(20)),
        deadline: Some(Duration::from_secs(5)),
        max_input_age: Some(Duration::from_secs(3600)),
        start_at: Some(format_time(cluster.desk.compute_deadline(Duration::ZERO))),
        ..JobOptions::default()
    };
    let source = ListSource::File("list".to_owned(), list.into());
    let parameters = options.build_program_with_list(parse_id("hourly"), program, Some(&source));
    cluster.create_job(&parameters.unwrap()).await.unwrap()
}

async fn run_series(seed: u64) {
    let random = &mut ChaCha8Rng::seed_from_u64(seed);
    let parameters = choose_parameters(seed % 2 == 1);
    let mut cluster = Cluster::start_with_parameters(parameters, Default::default()).await;
    let policy = Policy {
        allow_groups: true,
        allow_limits: true,
        max_removed_percent: 100,
        max_skipped_percent: 100,
        ..Policy::default()
    };
    (0..4).for_each(|bank| cluster.set_policy(bank, policy.clone()));
    let cluster = &cluster;
    let mut list = generate_list(random);
    let program = build_program(cluster.desk.get_bank_names()).unwrap();
    let mut next_job = create_series(cluster, program, format_list(&list)).await;
    let digest = next_job.instance.get_specification().get_program_digest();
    let (mut inputs, mut silent_bank) = (vec![Amounts::new(); 4], None);
    for occurrence in 1..=8 {
        let job = wait_for_occurrence(cluster, &next_job, occurrence).await;
        for bank in (0..4).filter(|&bank| Some(bank) != silent_bank) {
            let amounts = submit_losses(cluster, (&job, digest), bank, random).await;
            inputs[bank] = select_amounts(amounts, &list);
        }
        let result = cluster.wait_for_result(&job).await.unwrap();
        check_result(&result, &list, &inputs);

        list = generate_list(random);
        next_job = amend_series(
            cluster,
            AmendmentOptions::default(),
            Some(format_list(&list)),
        )
        .await;
        if let Some(bank) = silent_bank.filter(|_| random.random_bool(0.4)) {
            let amounts = submit_losses(cluster, (&job, digest), bank, random).await;
            inputs[bank] = select_amounts(amounts, &list);
        }
        if silent_bank.is_none() || random.random_bool(0.2) {
            silent_bank = Some(random.random_range(0..4));
        }
        let party = random.random_range(0..4);
        cluster.lock_world().wipe_disk(party);
        cluster.start_parties([party]);
    }
    cluster.stop_parties(0..4);
}

#[tokio::test(start_paused = true)]
async fn carried_and_late_inputs_follow_their_ids_across_random_amendments() {
    for seed in 0..2 {
        run_series(seed).await;
    }
}

#[tokio::test(start_paused = true)]
#[ignore = "a long search"]
async fn exhaustive_carried_and_late_inputs_follow_their_ids() {
    for seed in 2..100 {
        run_series(seed).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_carried_input_without_amounts_by_id_lacks_no_id() {
    let cluster = &Cluster::start_default().await;
    let banks = cluster.desk.get_bank_names();
    let mut builder = ProgramBuilder::new(banks.clone());
    builder.declare_list(MAX_ROW_COUNT).unwrap();
    let build_input = |bank: &String| Input::new("x", [], 0..=9).with_bank(bank);
    let mut total = builder.declare_input(build_input(&banks[3])).unwrap();
    for bank in &banks[..3] {
        let input = builder.declare_list_input(build_input(bank)).unwrap();
        total = builder.add_arrays(total, input).unwrap();
    }
    builder.declare_output("y", total, ["risk-desk"]).unwrap();
    let list = "counterparty_id\nA\n".to_owned();
    let first = create_series(cluster, builder.build_program().unwrap(), list.clone()).await;
    let digest = first.instance.get_specification().get_program_digest();
    let submit_values = async |job: &Job, bank: usize, values: Vec<i64>| {
        let job = job.clone().with_approval(digest);
        let submission =
            cluster.banks[bank].submit_input(&job, values, false, cluster.get_deadline());
        submission.await.unwrap();
    };
    submit_values(&first, 3, vec![5]).await;
    let second = amend_series(cluster, AmendmentOptions::default(), Some(list + "B\n")).await;
    let second = wait_for_occurrence(cluster, &second, 2).await;
    for bank in 0..3 {
        submit_values(&second, bank, vec![1, 2]).await;
    }
    let result = cluster.wait_for_result(&second).await.unwrap();
    let result = result.to_program_result().unwrap();
    assert_eq!(result.outputs[0].values, [8, 11]);
    assert_eq!(result.missing_ids, BTreeMap::new());
}
