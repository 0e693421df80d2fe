//! A series with `min_holders` while banks join.

use futures_util::future::join_all;
use quorate_api::request::{InputProposal, RequestBody};
use quorate_client::{AmendmentOptions, Job, JobOptions, format_time};
use quorate_types::signed::Signed;

use super::*;
use crate::amendments::restate_occurrence;
use crate::series::{PERIOD, wait_for_occurrence};
use crate::world::Packet;

const MIN_HOLDER_COUNT: usize = 3;
const REPORTS: &str = "[[report]]\nname = \"all\"\n";

/// Starts a series with 5 banks, whose rule counts 16, and adds banks up to `bank_count` after its first occurrence.
async fn start_outgrown_series(
    is_dealt: bool,
    reports: Option<&str>,
    bank_count: u8,
) -> (Cluster, Job) {
    let mut cluster = start_cluster(is_dealt, DirectoryConfig::default()).await;
    let mut options = JobOptions {
        every: Some(PERIOD),
        deadline: Some(PERIOD / 2),
        start_at: Some(format_time(
            cluster.desk.compute_deadline(Default::default()),
        )),
        top: Some(3),
        min_holders: Some(MIN_HOLDER_COUNT),
        reports: reports.map(str::to_owned),
        ..JobOptions::default()
    };
    let list = options
        .parse_list("list", b"counterparty_id\nC0\nC1\nC2\n")
        .unwrap();
    let parameters = options
        .build_report("hourly".parse().unwrap(), list)
        .unwrap();
    let series = cluster.create_job(&parameters).await.unwrap();
    submit_inputs(&cluster, &series, 0..5).await;

    let seeds = 6..=bank_count;
    let change = RosterChange {
        added_banks: (seeds.clone())
            .flat_map(|seed| build_keys(&format!("bank-{seed:02}"), seed))
            .collect(),
        ..RosterChange::default()
    };
    let roster = change_roster(&cluster, change).await;
    for seed in seeds {
        let client = connect_client(&cluster, &roster, derive_identity(seed), &[]);
        cluster.banks.push(client);
    }
    (cluster, series)
}

/// Every bank holds row 0. Row 1 has just enough holders, and row 2 one fewer, each with one in the second batch.
async fn submit_inputs(cluster: &Cluster, job: &Job, banks: std::ops::Range<usize>) {
    let submit_input = async |bank: usize| {
        let amounts = vec![
            1,
            -7 * i64::from([0, 1, 16].contains(&bank)),
            900 * i64::from([0, 16].contains(&bank)),
        ];
        let submission =
            cluster.banks[bank].submit_input(job, amounts, false, cluster.get_deadline());
        submission.await.unwrap();
    };
    join_all(banks.map(submit_input)).await;
}

async fn fetch_totals(cluster: &Cluster, job: &Job) -> Vec<i128> {
    let (id, name) = (
        job.get_id(),
        job.program.get_report().is_none().then_some("all"),
    );
    let result = (cluster.desk).get_named_result(&id, name, true, cluster.get_deadline());
    let result = result.await.unwrap();
    Vec::from_iter((result.to_report().unwrap().rows.iter()).map(|row| row.total_exposure.unwrap()))
}

#[tokio::test(start_paused = true)]
#[ignore = "second tier"]
async fn the_holder_rule_of_a_series_counts_the_banks_that_join_later() {
    for (is_dealt, reports, bank_count) in [
        (false, None, 33),
        (true, None, 17),
        (false, Some(REPORTS), 17),
        (true, Some(REPORTS), 33),
    ] {
        let (cluster, series) = &start_outgrown_series(is_dealt, reports, bank_count).await;
        // The input of the first bank is carried.
        let job = wait_for_occurrence(cluster, series, 2).await;
        submit_inputs(cluster, &job, 1..bank_count.into()).await;
        assert_eq!(fetch_totals(cluster, &job).await, [bank_count.into(), -21]);
        cluster.stop_parties(0..4);
    }
}

#[tokio::test(start_paused = true)]
#[ignore = "second tier"]
async fn an_outgrown_series_runs_with_few_inputs_and_can_be_restated_and_amended() {
    let (cluster, series) = &start_outgrown_series(false, None, 18).await;
    let job = wait_for_occurrence(cluster, series, 2).await;
    submit_inputs(cluster, &job, 10..18).await;
    assert_eq!(fetch_totals(cluster, &job).await, [13, -21]);

    let job = wait_for_occurrence(cluster, series, 3).await;
    submit_inputs(cluster, &job, 0..18).await;
    assert_eq!(fetch_totals(cluster, &job).await, [18, -21]);
    let job = restate_occurrence(cluster, "hourly@3", "restated")
        .await
        .unwrap();
    let job = job.with_restatement_consent(true);
    let submission =
        cluster.banks[0].submit_input(&job, vec![5, 0, 0], false, cluster.get_deadline());
    submission.await.unwrap();
    assert_eq!(fetch_totals(cluster, &job).await, [22]);

    let options = AmendmentOptions {
        top: Some(1),
        ..AmendmentOptions::default()
    };
    let id = series.get_id().with_occurrence(None);
    let job = cluster
        .desk
        .amend_series(&id, options, None, cluster.get_deadline());
    let job = job.await.unwrap();
    let job = wait_for_occurrence(cluster, &job, job.get_id().get_occurrence().unwrap()).await;
    submit_inputs(cluster, &job, 0..18).await;
    assert_eq!(fetch_totals(cluster, &job).await, [18]);
    cluster.stop_parties(0..4);
}

/// Gives the input that `packet` proposes, if any, the terms that release 0.4.0 would have signed.
fn downgrade_terms(cluster: &Cluster, roster: &Roster, mut packet: Packet) -> Packet {
    if let Packet::Request(_, _, request) = &mut packet
        && let RequestBody::CommitInput {
            job,
            position,
            proposal,
            signature,
            ..
        } = &mut request.body
        && let InputProposal::Input(record) = &mut **proposal
        && let Some(signed) = (record.terms.clone()).filter(|terms| terms.value.approvals.is_some())
    {
        let identity = (cluster.identities.iter().cloned())
            .chain((6..=u8::MAX).map(derive_identity))
            .find(|identity| {
                roster.find_by_keys(&identity.get_public_keys()) == Some(signed.signer)
            })
            .unwrap();
        let mut terms = signed.value.clone();
        terms.approvals = None;
        record.terms = Some(Signed::new(roster, &identity, signed.signer, terms).into());
        *signature = proposal.sign_value(roster, &identity, (job, *position));
    }
    packet
}

#[tokio::test(start_paused = true)]
#[ignore = "second tier"]
async fn a_set_that_release_0_4_0_has_failed_for_its_holder_rule_gets_no_result() {
    let (cluster, series) = &start_outgrown_series(false, Some(REPORTS), 17).await;
    let job = wait_for_occurrence(cluster, series, 2).await;
    let roster = cluster.banks[16].get_roster().clone();
    let edit_packet = |packet| vec![downgrade_terms(cluster, &roster, packet)];
    (cluster.run_with_edits(edit_packet, submit_inputs(cluster, &job, 0..17))).await;
    let id = job.get_id();
    let result = (cluster.desk).get_named_result(&id, Some("all"), true, cluster.get_deadline());
    let error = result.await.unwrap_err().to_string();
    assert!(error.contains("at most 16 banks"), "{error}");

    // The next occurrence can carry such inputs.
    let job = wait_for_occurrence(cluster, series, 3).await;
    submit_inputs(cluster, &job, 0..3).await;
    assert_eq!(fetch_totals(cluster, &job).await, [17, -21]);
    cluster.stop_parties(0..4);
}
