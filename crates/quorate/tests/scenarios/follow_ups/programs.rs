//! Approved programs as follow-ups.

use quorate_circuit::custom::{CustomProgram, Input, Notation, ProgramBuilder, Reduction};
use quorate_client::{ListSource, compute_program_digest};

use super::*;

/// Outputs the sum per sector of the `reduction` over the banks, of amounts up to `maximum` hundredths.
fn build_program(reduction: Reduction, maximum: i64) -> CustomProgram {
    let mut builder = ProgramBuilder::new((1..=4).map(|bank| format!("bank-0{bank}")));
    builder.declare_list(100).unwrap();
    let input = Input {
        notation: Notation::Decimal(2),
        ..Input::new("amount", [], 0..=maximum).with_default(0)
    };
    let amounts = builder.declare_list_input(input).unwrap();
    let rows = builder.reduce_axes(reduction, amounts, Some(&[0])).unwrap();
    let sums = builder.sum_groups(rows, "sector", 2).unwrap();
    builder.declare_output("sums", sums, ["risk-desk"]).unwrap();
    builder.build_program().unwrap()
}

fn approve_programs(programs: &[&CustomProgram]) -> Policy {
    let format_digest = |program: &&CustomProgram| compute_program_digest(program).to_string();
    Policy {
        programs: programs.iter().map(format_digest).collect(),
        ..build_policy(8)
    }
}

async fn run_program(
    cluster: &Cluster,
    id: &str,
    program: &CustomProgram,
) -> Result<Vec<i64>, ClientError> {
    let options = FollowUpOptions::with_program(parse_id("source"), program.clone());
    let job = (cluster
        .desk
        .create_follow_up(&parse_id(id), &options, cluster.get_deadline()))
    .await?;
    Ok(cluster
        .wait_for_result(&job)
        .await?
        .to_outputs()?
        .remove(0)
        .values)
}

fn expect_error(outcome: Result<impl std::fmt::Debug, ClientError>, expected: &str) {
    let message = outcome.unwrap_err().to_string();
    assert!(message.contains(expected), "{message}");
}

#[tokio::test(start_paused = true)]
async fn a_program_reads_the_totals_or_the_amounts_of_a_report_in_every_mode_and_form() {
    let [total, largest, narrow] = [
        (Reduction::Sum, 99_999),
        (Reduction::Maximum, 99_999),
        (Reduction::Maximum, 29_699),
    ]
    .map(|(reduction, maximum)| build_program(reduction, maximum));
    for (is_dealt, has_coded_inputs) in [(false, false), (false, true), (true, false), (true, true)]
    {
        let cluster =
            &start_cluster(is_dealt, approve_programs(&[&total, &largest, &narrow])).await;
        let mut parameters = build_source(build_set(TOP), "parent", 100);
        parameters.has_coded_inputs = Some(has_coded_inputs);
        let job = cluster.create_job(&parameters).await.unwrap();
        for bank in 1..4 {
            submit_input(cluster, &job, bank, bank as i128)
                .await
                .unwrap();
        }
        format_rows(cluster, "source", None).await;
        assert_eq!(
            run_program(cluster, "total", &total).await.unwrap(),
            [1_470_000, 1_500_000]
        );
        assert_eq!(
            run_program(cluster, "largest", &largest).await.unwrap(),
            [735_000, 750_000]
        );
        expect_error(
            run_program(cluster, "narrow", &narrow).await,
            "outside the range",
        );
        let unapproved = build_program(Reduction::Minimum, 99_999);
        expect_error(
            run_program(cluster, "other", &unapproved).await,
            "is not in `programs`",
        );
        assert_eq!(count_remaining(cluster, "source").await, 5);
    }
}

#[tokio::test(start_paused = true)]
async fn a_program_cannot_bypass_a_rounding_a_holder_rule_or_the_groups_of_a_report() {
    let program = build_program(Reduction::Sum, 99_999);
    let rounded = JobOptions {
        round_to: Some("10".to_owned()),
        ..build_set(TOP)
    };
    let restricted = JobOptions {
        min_holders: Some(2),
        ..build_set(TOP)
    };
    for (options, expected) in [(rounded, "round_to"), (restricted, "holder")] {
        let cluster = &start_cluster(false, approve_programs(&[&program])).await;
        run_source(cluster, &build_source(options, "parent", 100), 0..4).await;
        expect_error(run_program(cluster, "total", &program).await, expected);
    }
    let mut builder = ProgramBuilder::new(program.get_definition().banks.clone());
    builder.declare_list(100).unwrap();
    let input = program.get_list().unwrap().iter_inputs().next().unwrap();
    let amounts = builder.declare_list_input(input.clone()).unwrap();
    let totals = builder.sum_axes(amounts, &[0]).unwrap();
    builder
        .declare_output("totals", totals, ["risk-desk"])
        .unwrap();
    let program = builder.build_program().unwrap();
    let cluster = &start_cluster(false, approve_programs(&[&program])).await;
    run_source(
        cluster,
        &build_source(JobOptions::default(), "group_id", 100),
        0..4,
    )
    .await;
    expect_error(
        run_program(cluster, "total", &program).await,
        "only the totals of groups",
    );
}

#[tokio::test(start_paused = true)]
async fn the_inputs_of_a_program_serve_only_programs_with_equal_declarations() {
    let [total, largest, wider] = [
        (Reduction::Sum, 999),
        (Reduction::Maximum, 999),
        (Reduction::Sum, 1000),
    ]
    .map(|(reduction, maximum)| build_program(reduction, maximum));
    for is_dealt in [false, true] {
        let cluster = &start_cluster(is_dealt, approve_programs(&[&total, &largest, &wider])).await;
        let list = ListSource::File(
            "list".to_owned(),
            "counterparty_id,sector\nA,x\nB,y\nC,x\n".into(),
        );
        let parameters = JobOptions::default().build_program_with_list(
            parse_id("source"),
            total.clone(),
            Some(&list),
        );
        let job = cluster.create_job(&parameters.unwrap()).await.unwrap();
        for (bank, amount) in cluster.banks.iter().zip(1..) {
            let values = vec![amount, 9 - amount, 100];
            bank.submit_input(&job, values, false, cluster.get_deadline())
                .await
                .unwrap();
        }
        cluster.wait_for_result(&job).await.unwrap();
        assert_eq!(
            run_program(cluster, "largest", &largest).await.unwrap(),
            [104, 8]
        );
        expect_error(
            run_program(cluster, "wider", &wider).await,
            "does not declare the inputs",
        );
        assert!(
            create_follow_up(cluster, ("top", "source"), TOP)
                .await
                .is_err()
        );
    }
}
