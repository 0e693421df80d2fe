//! An added client gets a bank's input exactly if the bank has approved it and still lists it.

use quorate_api::plan::JobFailure;
use quorate_client::{
    AmendmentOptions, ClientError, InputValues, Job, Series, SubmitOptions, ValueReader,
};

use super::*;
use crate::cluster::{build_parameters, build_values, get_total, sleep_seconds};
use crate::series::{PERIOD, wait_for_occurrence};

/// The index of `bank-05`, which has no party, and that of its member.
const BANK: usize = 4;
const MEMBER: usize = 5;

/// Creates a series whose occurrences stay open until their deadlines.
async fn create_series(cluster: &Cluster) -> Job {
    let mut parameters = build_parameters("hourly");
    parameters.waits_for_deadline = true;
    parameters.series = Some(Series::new(3 * PERIOD, 30 * PERIOD).with_start_at_creation());
    cluster.create_job(&parameters).await.unwrap()
}

/// Gives [`BANK`] a client that knows only the first roster.
fn set_recipients(cluster: &mut Cluster, recipients: &[&str]) {
    let identity = cluster.identities[MEMBER].clone();
    cluster.banks[BANK] = connect_client(cluster, &cluster.roster, identity, recipients);
}

async fn propose_auditor(cluster: &Cluster) -> Roster {
    let change = build_addition("auditor", 1);
    let proposal = (cluster.desk).propose_roster_change(&change, cluster.get_deadline());
    proposal.await.unwrap()
}

/// Lets the banks with parties approve `roster`, and list the auditor.
async fn admit_auditor(cluster: &mut Cluster, roster: &Roster) {
    approve_roster(cluster, roster, 0..BANK).await;
    let fingerprints = [roster.get_fingerprint()];
    let change = (cluster.desk).wait_for_roster(&fingerprints, cluster.get_deadline());
    change.await.unwrap();
    for bank in 0..BANK {
        let (chain, identity) = (cluster.desk.get_chain(), cluster.identities[bank].clone());
        cluster.banks[bank] = connect_client(cluster, &chain, identity, &["auditor"]);
    }
}

fn build_amendment() -> AmendmentOptions {
    AmendmentOptions {
        recipients: ["risk-desk", "auditor"].map(str::to_owned).into(),
        ..AmendmentOptions::default()
    }
}

/// Adds the auditor to the series. Returns the next total, unless the carried input of [`BANK`] refuses that.
async fn carry_input_to_auditor(cluster: &Cluster, series: &Job) -> Option<i128> {
    let id = "hourly".parse().unwrap();
    let amendment =
        (cluster.desk).amend_series(&id, build_amendment(), None, cluster.get_deadline());
    let occurrence = amendment.await.unwrap().instance.occurrence.unwrap();
    let job = wait_for_occurrence(cluster, series, occurrence).await;
    cluster.submit_inputs(&job, 0..BANK, 1).await;
    match cluster.wait_for_result(&job).await {
        Err(ClientError::JobFailed(_, JobFailure::RefusedInput { bank, .. })) => {
            assert_eq!(bank, "bank-05");
            None
        }
        outcome => Some(get_total(&outcome.unwrap())),
    }
}

#[tokio::test(start_paused = true)]
async fn a_deleted_recipient_reaches_an_input_with_the_same_amounts() {
    for is_pending in [false, true] {
        let mut cluster = start_cluster(false, DirectoryConfig::default()).await;
        let series = create_series(&cluster).await;
        cluster.submit_input(&series, BANK, 100).await.unwrap();
        let roster = propose_auditor(&cluster).await;
        approve_roster(&cluster, &roster, [BANK]).await;
        if !is_pending {
            admit_auditor(&mut cluster, &roster).await;
        }
        set_recipients(&mut cluster, &[]);
        let receipt = cluster.submit_input(&series, BANK, 100).await.unwrap();
        let repeated = cluster.submit_input(&series, BANK, 100).await.unwrap();
        assert_eq!(repeated.record, receipt.record);
        if is_pending {
            admit_auditor(&mut cluster, &roster).await;
        }
        assert_eq!(carry_input_to_auditor(&cluster, &series).await, None);
        cluster.stop_parties(0..4);
    }
}

#[tokio::test(start_paused = true)]
async fn a_closed_occurrence_takes_a_stricter_policy_only_with_a_late_input() {
    let mut cluster = start_cluster(false, DirectoryConfig::default()).await;
    let series = create_series(&cluster).await;
    cluster.submit_input(&series, BANK, 100).await.unwrap();
    let roster = propose_auditor(&cluster).await;
    approve_roster(&cluster, &roster, [BANK]).await;
    admit_auditor(&mut cluster, &roster).await;
    sleep_seconds(11).await;
    set_recipients(&mut cluster, &["auditor"]);
    cluster.submit_input(&series, BANK, 100).await.unwrap();
    set_recipients(&mut cluster, &[]);
    let error = cluster.submit_input(&series, BANK, 100).await.unwrap_err();
    assert!(error.to_string().contains("earlier policy"), "{error}");
    let options = SubmitOptions {
        late_reader: Some(ValueReader::new(|_| Ok(build_values(100).into()))),
        ..SubmitOptions::default()
    };
    for _ in 0..2 {
        let (bank, deadline) = (&cluster.banks[BANK], cluster.get_deadline());
        let submission = bank.submit_input(&series, build_values(100), options.clone(), deadline);
        assert_eq!(submission.await.unwrap().record.missed_occurrence, Some(1));
    }
    assert_eq!(carry_input_to_auditor(&cluster, &series).await, None);
}

#[tokio::test(start_paused = true)]
async fn a_listed_name_counts_only_once_the_bank_has_approved_its_addition() {
    for has_approved in [false, true] {
        let mut cluster = start_cluster(false, DirectoryConfig::default()).await;
        let series = create_series(&cluster).await;
        let roster = propose_auditor(&cluster).await;
        approve_roster(&cluster, &roster, has_approved.then_some(BANK)).await;
        set_recipients(&mut cluster, &["auditor"]);
        cluster.submit_input(&series, BANK, 100).await.unwrap();
        admit_auditor(&mut cluster, &roster).await;
        let total = carry_input_to_auditor(&cluster, &series).await;
        assert_eq!(total, has_approved.then_some(104));
        let id = wait_for_occurrence(&cluster, &series, 3).await.get_id();
        let job = cluster.banks[BANK]
            .get_job(&id, cluster.get_deadline())
            .await
            .unwrap();
        let check =
            cluster.banks[BANK].check_input(&job, build_values(100), cluster.get_deadline());
        assert_eq!(check.await.is_ok(), has_approved);
        let outcome = cluster.submit_input(&job, BANK, 100).await;
        assert_eq!(outcome.is_ok(), has_approved, "{outcome:?}");
        cluster.stop_parties(0..4);
    }
}

#[tokio::test(start_paused = true)]
async fn the_check_of_an_amendment_applies_the_approvals() {
    let mut cluster = start_cluster(false, DirectoryConfig::default()).await;
    let series = create_series(&cluster).await;
    cluster.submit_inputs(&series, 0..=BANK, 100).await;
    let roster = propose_auditor(&cluster).await;
    admit_auditor(&mut cluster, &roster).await;
    let id = "hourly".parse().unwrap();
    let check =
        (cluster.desk).check_amendment(&id, build_amendment(), None, cluster.get_deadline());
    let refusals = check.await.unwrap().refusals;
    assert_eq!(
        Vec::from_iter(refusals.iter().map(|refusal| &refusal.bank)),
        ["bank-05"]
    );
}

#[tokio::test(start_paused = true)]
async fn the_approval_of_a_pending_change_covers_the_versions_in_effect() {
    let mut cluster = start_cluster(false, DirectoryConfig::default()).await;
    let series = create_series(&cluster).await;
    cluster.submit_input(&series, BANK, 100).await.unwrap();
    let roster = propose_auditor(&cluster).await;
    admit_auditor(&mut cluster, &roster).await;
    let change = build_addition("supervisor", 2);
    let proposal = (cluster.desk).propose_roster_change(&change, cluster.get_deadline());
    approve_roster(&cluster, &proposal.await.unwrap(), [BANK]).await;
    assert_eq!(carry_input_to_auditor(&cluster, &series).await, Some(104));
}

#[tokio::test(start_paused = true)]
async fn a_cancellation_restores_no_input_with_a_deleted_recipient() {
    for (is_deleted, is_late) in [(true, false), (true, true), (false, false), (false, true)] {
        let mut cluster = start_cluster(false, DirectoryConfig::default()).await;
        let series = create_series(&cluster).await;
        let roster = propose_auditor(&cluster).await;
        approve_roster(&cluster, &roster, [BANK]).await;
        admit_auditor(&mut cluster, &roster).await;
        set_recipients(&mut cluster, &["auditor"]);
        (cluster.submit_inputs(&series, (!is_late).then_some(BANK), 100)).await;
        let job = wait_for_occurrence(&cluster, &series, 2).await;
        let options = SubmitOptions {
            late_reader: Some(ValueReader::new(|_| Ok(build_values(100).into()))),
            ..SubmitOptions::default()
        };
        let (bank, deadline) = (&cluster.banks[BANK], cluster.get_deadline());
        let submission = bank.submit_input(&series, build_values(100), options, deadline);
        submission.await.unwrap();
        if is_deleted {
            set_recipients(&mut cluster, &[]);
        }
        cluster.submit_input(&job, BANK, 200).await.unwrap();
        let id = job.get_id();
        (cluster.desk.cancel_job(&id, cluster.get_deadline()).await).unwrap();
        let id = id.with_occurrence(None);
        let amendment =
            (cluster.desk).amend_series(&id, build_amendment(), None, cluster.get_deadline());
        assert_eq!(amendment.await.unwrap().instance.occurrence, Some(3));
        for occurrence in [3, 4] {
            let job = wait_for_occurrence(&cluster, &series, occurrence).await;
            cluster.submit_inputs(&job, 0..BANK, 1).await;
            let outcome = (cluster.wait_for_result(&job).await).map(|result| get_total(&result));
            match outcome {
                Err(ClientError::JobFailed(_, JobFailure::TooFewBanks { missing_banks, .. }))
                    if is_deleted =>
                {
                    assert_eq!(missing_banks, ["bank-05"])
                }
                outcome => assert_eq!((outcome.unwrap(), is_deleted), (104, false), "{is_late}"),
            }
        }
        cluster.stop_parties(0..4);
    }
}

/// Release 0.3.0 signed the number of all banks for the same file.
#[tokio::test(start_paused = true)]
async fn a_cancellation_restores_an_input_whose_minimum_is_the_number_of_all_banks() {
    let mut cluster = Cluster::start_default().await;
    let series = create_series(&cluster).await;
    let policy = Policy {
        min_bank_count: Some(4),
        ..Policy::default()
    };
    cluster.set_policy(3, policy);
    cluster.submit_inputs(&series, [3], 100).await;
    let job = wait_for_occurrence(&cluster, &series, 2).await;
    cluster.set_policy(3, Policy::default());
    cluster.submit_inputs(&job, [3], 200).await;
    let id = job.get_id();
    (cluster.desk.cancel_job(&id, cluster.get_deadline()).await).unwrap();
    let job = wait_for_occurrence(&cluster, &series, 3).await;
    cluster.submit_inputs(&job, 0..3, 1).await;
    assert_eq!(cluster.wait_for_total(&job).await, 103);
}

#[tokio::test(start_paused = true)]
async fn a_stricter_policy_refuses_the_repetition_of_an_input_that_a_cancellation_can_restore() {
    let mut cluster = start_cluster(false, DirectoryConfig::default()).await;
    let series = create_series(&cluster).await;
    let roster = propose_auditor(&cluster).await;
    approve_roster(&cluster, &roster, [BANK]).await;
    admit_auditor(&mut cluster, &roster).await;
    set_recipients(&mut cluster, &["auditor"]);
    cluster.submit_input(&series, BANK, 100).await.unwrap();
    let job = wait_for_occurrence(&cluster, &series, 2).await;
    cluster.submit_input(&job, BANK, 200).await.unwrap();
    set_recipients(&mut cluster, &[]);
    let error = cluster.submit_input(&series, BANK, 100).await.unwrap_err();
    assert!(error.to_string().contains("earlier policy"), "{error}");
    cluster.submit_input(&job, BANK, 200).await.unwrap();
    cluster.submit_input(&series, BANK, 100).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn an_added_recipient_learns_the_skip_flag_of_a_carried_input_also_with_a_replaced_key() {
    let cluster = &mut start_cluster(false, DirectoryConfig::default()).await;
    let series = create_series(cluster).await;
    set_recipients(cluster, &["auditor"]);
    cluster.submit_inputs(&series, 0..BANK, 1).await;
    let values = InputValues {
        skipped_ids: vec!["X".to_owned()],
        ..vec![1; 3].into()
    };
    let submission =
        cluster.banks[BANK].submit_input(&series, values, false, cluster.get_deadline());
    submission.await.unwrap();
    let roster = propose_auditor(cluster).await;
    approve_roster(cluster, &roster, [BANK]).await;
    admit_auditor(cluster, &roster).await;
    assert!(carry_input_to_auditor(cluster, &series).await.is_some());
    let roster = change_roster(cluster, build_rekeying("auditor", 2)).await;
    let auditor = connect_client(cluster, &roster, derive_identity(2), &[]);
    let id = "hourly@2".parse().unwrap();
    let job = auditor.get_job(&id, cluster.get_deadline()).await.unwrap();
    let result = auditor
        .get_result(&job, true, cluster.get_deadline())
        .await
        .unwrap();
    assert_eq!(result.stale_banks, ["bank-05"]);
    assert_eq!(result.skipping_banks, ["bank-05"]);
}
