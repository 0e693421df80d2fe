//! A series continues while its banks and recipients change.

use std::time::Duration;

use quorate_api::plan::JobFailure;
use quorate_api::refusal::Refusal;
use quorate_api::request::{RequestBody, ResponseBody};
use quorate_client::{
    AmendmentOptions, AuditDocument, ClientError, InputUsage, Job, RestatementOptions, Series,
    SubmitOptions,
};

use quorate_math::SharingParameters;

use super::*;
use crate::cluster::{build_parameters, build_values, get_refusal, get_total, sleep_seconds};
use crate::series::{PERIOD, wait_for_occurrence};

/// Creates a series that requires all banks, each of which submits 100 to its first occurrence.
async fn start_series(cluster: &Cluster, max_input_age: Duration) -> Job {
    let mut parameters = build_parameters("hourly");
    parameters.deadline = PERIOD / 2;
    parameters.series = Some(Series::new(PERIOD, max_input_age).with_start_at_creation());
    let series = cluster.create_job(&parameters).await.unwrap();
    cluster
        .submit_inputs(&series, 0..cluster.banks.len(), 100)
        .await;
    assert_eq!(
        cluster.wait_for_total(&series).await,
        100 * cluster.banks.len() as i128
    );
    series
}

async fn amend_series(cluster: &Cluster, options: AmendmentOptions) {
    let id = "hourly".parse().unwrap();
    cluster
        .desk
        .amend_series(&id, options, None, cluster.get_deadline())
        .await
        .unwrap();
}

async fn raise_input_age(cluster: &Cluster) {
    amend_series(
        cluster,
        AmendmentOptions {
            max_input_age: Some(100 * PERIOD),
            ..AmendmentOptions::default()
        },
    )
    .await;
}

/// Waits for `occurrence`, to which each bank with a party submits 1.
async fn run_occurrence(cluster: &Cluster, series: &Job, occurrence: u32) -> Job {
    let job = wait_for_occurrence(cluster, series, occurrence).await;
    cluster.submit_inputs(&job, 0..4, 1).await;
    job
}

async fn add_sixth_bank(cluster: &mut Cluster) {
    let roster = change_roster(cluster, build_addition("bank-06", 1)).await;
    cluster
        .banks
        .push(connect_client(cluster, &roster, derive_identity(1), &[]));
}

async fn restate_occurrence(cluster: &Cluster, source: &Job) -> Result<Job, ClientError> {
    let options = RestatementOptions {
        new_id: "corrected".parse().unwrap(),
        bank: "bank-01".to_owned(),
        deadline: None,
    };
    cluster
        .desk
        .restate_occurrence(&source.get_id(), options, cluster.get_deadline())
        .await
}

#[tokio::test(start_paused = true)]
async fn an_added_bank_is_required_from_its_first_input() {
    for is_dealt in [false, true] {
        let mut cluster = start_cluster(is_dealt, DirectoryConfig::default()).await;
        let series = start_series(&cluster, PERIOD).await;
        add_sixth_bank(&mut cluster).await;
        let cluster = &cluster;
        assert_eq!(
            get_refusal(cluster.submit_input(&series, 5, 1).await),
            Refusal::JoinedLater(series.get_id())
        );
        for (occurrence, expected_total) in [
            (2, Some(5)),
            (3, Some(5)),
            (4, Some(1005)),
            (5, Some(1005)),
            (6, None),
            (7, Some(1005)),
        ] {
            let job = run_occurrence(cluster, &series, occurrence).await;
            cluster.submit_inputs(&job, [4], 1).await;
            cluster
                .submit_inputs(&job, (occurrence == 4).then_some(5), 1000)
                .await;
            match cluster.wait_for_result(&job).await {
                Err(ClientError::JobFailed(_, JobFailure::TooFewBanks { missing_banks, .. }))
                    if expected_total.is_none() =>
                {
                    assert_eq!(missing_banks, ["bank-06"]);
                    raise_input_age(cluster).await;
                }
                outcome => {
                    let result = outcome.unwrap();
                    assert_eq!(
                        (Some(get_total(&result)), result.absent_banks.len()),
                        (expected_total, 0),
                        "{occurrence}"
                    );
                }
            }
        }
        let corrected = restate_occurrence(cluster, &series.with_occurrence(4).unwrap())
            .await
            .unwrap();
        cluster
            .submit_inputs(&corrected.clone().with_restatement_consent(true), [0], 2)
            .await;
        assert_eq!(cluster.wait_for_total(&corrected).await, 1006);
        cluster.stop_parties(0..4);
    }
}

#[tokio::test(start_paused = true)]
async fn the_input_of_an_absorbed_bank_never_counts_again() {
    for (is_dealt, is_fresh) in [(false, false), (false, true), (true, false), (true, true)] {
        let cluster = &start_cluster(is_dealt, DirectoryConfig::default()).await;
        let series = start_series(cluster, PERIOD).await;
        let job = wait_for_occurrence(cluster, &series, 2).await;
        let mut receipts = Vec::new();
        if is_fresh {
            receipts.push(cluster.submit_input(&job, 4, 100).await.unwrap());
        }
        let roster = change_roster(cluster, build_removal("bank-05")).await;
        cluster.submit_inputs(&job, 0..4, 1).await;
        let result = cluster.wait_for_result(&job).await.unwrap();
        assert_eq!((get_total(&result), result.absent_banks.len()), (4, 0));
        assert!(cluster.lock_world().now < job.instance.get_deadline());
        let certificates = [AuditDocument::from_certificate(
            &roster,
            &result.certificate,
        )];
        certificates[0].verify_proof(&roster).unwrap();
        for receipt in receipts {
            let document = AuditDocument::from_receipt(&cluster.roster, &receipt);
            assert_eq!(
                document.find_input_usage(&certificates),
                Some(InputUsage::Removed)
            );
        }
        raise_input_age(cluster).await;
        for occurrence in [3, 4] {
            assert_eq!(
                cluster
                    .wait_for_total(&run_occurrence(cluster, &series, occurrence).await)
                    .await,
                4
            );
        }
        let refusal = get_refusal(restate_occurrence(cluster, &series).await);
        assert_eq!(refusal, Refusal::RemovedBanks(vec!["bank-05".to_owned()]));
        cluster.stop_parties(0..4);
    }
}

#[tokio::test(start_paused = true)]
async fn the_input_of_an_added_and_rekeyed_bank_outlasts_lost_disks_and_an_outage() {
    for is_dealt in [false, true] {
        let config = DirectoryConfig {
            retention: Duration::from_secs(5),
            ..DirectoryConfig::default()
        };
        let mut cluster = start_cluster(is_dealt, config).await;
        let series = start_series(&cluster, 100 * PERIOD).await;
        add_sixth_bank(&mut cluster).await;
        let cluster = &cluster;
        let job = run_occurrence(cluster, &series, 2).await;
        cluster.submit_inputs(&job, [5], 1000).await;
        change_roster(cluster, build_rekeying("bank-06", 2)).await;
        assert_eq!(cluster.wait_for_total(&job).await, 1104);
        cluster.stop_parties(0..4);
        cluster.lock_world().wipe_disk(1);
        sleep_seconds(10 * PERIOD.as_secs()).await;
        cluster.start_parties(0..4);
        sleep_seconds(PERIOD.as_secs()).await;
        cluster.stop_parties([0]);
        assert_eq!(
            cluster
                .wait_for_total(&run_occurrence(cluster, &series, 14).await)
                .await,
            1104
        );
        cluster.stop_parties(0..4);
    }
}

#[tokio::test(start_paused = true)]
async fn a_carried_input_accepts_a_supervisor_only_after_its_bank_has_approved() {
    let mut cluster = start_cluster(false, DirectoryConfig::default()).await;
    let series = start_series(&cluster, 100 * PERIOD).await;
    let roster = change_roster(&cluster, build_addition("supervisor", 1)).await;
    approve_roster(&cluster, &roster, [3]).await;
    let supervisor = connect_client(&cluster, &roster, derive_identity(1), &[]);
    for bank in 0..4 {
        cluster.banks[bank] = connect_client(
            &cluster,
            &roster,
            cluster.identities[bank].clone(),
            &["supervisor"],
        );
    }
    let cluster = &cluster;
    let recipients = ["risk-desk", "supervisor"].map(str::to_owned).into();
    amend_series(
        cluster,
        AmendmentOptions {
            recipients,
            ..AmendmentOptions::default()
        },
    )
    .await;

    let outcome = cluster
        .wait_for_result(&run_occurrence(cluster, &series, 2).await)
        .await;
    assert!(
        matches!(&outcome, Err(ClientError::JobFailed(_, JobFailure::RefusedInput { bank, .. })) if bank == "bank-05"),
        "{outcome:?}"
    );
    approve_roster(cluster, &roster, [4]).await;
    let job = run_occurrence(cluster, &series, 3).await;
    let result = supervisor
        .get_result(&job, true, cluster.get_deadline())
        .await
        .unwrap();
    assert_eq!(get_total(&result), 104);

    change_roster(cluster, build_removal("risk-desk")).await;
    let job = run_occurrence(cluster, &series, 4).await;
    assert_eq!(
        get_refusal(cluster.wait_for_result(&job).await),
        Refusal::NotMember
    );
    let result = supervisor
        .get_result(&job, true, cluster.get_deadline())
        .await
        .unwrap();
    assert_eq!(get_total(&result), 104);
    supervisor
        .cancel_job(&"hourly".parse().unwrap(), cluster.get_deadline())
        .await
        .unwrap();
}

#[tokio::test(start_paused = true)]
async fn parties_that_have_missed_a_change_cannot_close_an_occurrence_under_the_old_roster() {
    check_missed_change(0).await;
}

#[tokio::test(start_paused = true)]
async fn wiped_parties_complete_no_quorum_under_the_old_roster() {
    check_missed_change(2).await;
}

/// Three of eight parties miss a change. `wiped_count` of the others lose their disks, and return first.
async fn check_missed_change(wiped_count: usize) {
    for (is_removal, expected_total) in [(true, 404), (false, 505)] {
        let (parameters, random) = (
            SharingParameters::new(8, 2).unwrap(),
            &mut ChaCha20Rng::seed_from_u64(0),
        );
        let (roster, identities) = Roster::generate_with_banks(parameters, 9, random);
        let mut cluster =
            Cluster::start_roster(roster, identities, DirectoryConfig::default()).await;
        let series = start_series(&cluster, 100 * PERIOD).await;
        let second = wait_for_occurrence(&cluster, &series, 2).await;
        cluster.submit_inputs(&second, 0..4, 1).await;
        let is_cut = |sender, receiver, _: &_| (sender < 5) != (receiver < 5);
        let change = if is_removal {
            build_removal("bank-09")
        } else {
            build_addition("bank-10", 1)
        };
        let roster = cluster
            .run_with_drops(is_cut, change_roster(&cluster, change))
            .await;
        cluster.banks.extend(
            (!is_removal).then(|| connect_client(&cluster, &roster, derive_identity(1), &[])),
        );
        // The t+1 other parties propose the closing, or the end of the next amendment chain, on their own.
        cluster.stop_parties(0..5);
        let job = series
            .with_occurrence(if is_removal { 2 } else { 3 })
            .unwrap();
        let time = if is_removal {
            job.instance.get_deadline()
        } else {
            job.instance.get_opening_time()
        };
        let now = cluster.lock_world().now;
        cluster
            .run_with_drops(
                is_cut,
                tokio::time::sleep(time - now + Duration::from_millis(100)),
            )
            .await;
        if wiped_count > 0 {
            (0..wiped_count).for_each(|party| cluster.lock_world().wipe_disk(party));
            cluster.start_parties(0..wiped_count);
            sleep_seconds(2).await;
        }
        cluster.start_parties(wiped_count..5);
        cluster
            .submit_inputs(&job, [0, 1, 2, 9].into_iter().filter(|_| !is_removal), 1)
            .await;
        assert_eq!(cluster.wait_for_total(&job).await, expected_total);
        cluster.stop_parties(0..8);
    }
}

#[tokio::test(start_paused = true)]
async fn an_approval_restores_no_recipient_that_the_bank_has_deleted_from_its_policy() {
    // `bank-05` approves version 1 after version 2. `bank-06` joins after the supervisor.
    for (bank, bank_name) in [(4, "bank-05"), (5, "bank-06")] {
        let mut cluster = start_cluster(false, DirectoryConfig::default()).await;
        let first = change_roster(&cluster, build_addition("supervisor", 2)).await;
        add_sixth_bank(&mut cluster).await;
        let second = cluster.banks[0].get_chain();
        approve_roster(&cluster, &second, [3, 4]).await;
        for index in (0..6).filter(|&index| index != bank) {
            let member = usize::from(cluster.banks[index].get_member().0);
            let identity = (cluster.identities.get(member).cloned()).unwrap_or(derive_identity(1));
            cluster.banks[index] = connect_client(&cluster, &second, identity, &["supervisor"]);
        }
        let cluster = &cluster;
        sleep_seconds(1).await;
        let series = start_series(cluster, 100 * PERIOD).await;
        let third = change_roster(cluster, build_addition("auditor", 3)).await;
        approve_roster(cluster, &first, [4]).await;
        approve_roster(cluster, &third, [5]).await;
        let options = AmendmentOptions {
            recipients: ["risk-desk", "supervisor"].map(str::to_owned).into(),
            ..AmendmentOptions::default()
        };
        amend_series(cluster, options).await;

        let job = run_occurrence(cluster, &series, 2).await;
        let outcome = cluster
            .wait_for_result(&job)
            .await
            .map(|result| get_total(&result));
        assert!(
            matches!(&outcome, Err(ClientError::JobFailed(_, JobFailure::RefusedInput { bank, .. })) if bank == bank_name),
            "{bank_name}: {outcome:?}"
        );
        cluster.stop_parties(0..4);
    }
}

#[tokio::test(start_paused = true)]
async fn parties_that_are_cut_off_from_a_change_serve_no_replaced_key() {
    let parameters = SharingParameters::new(8, 2).unwrap();
    let (roster, identities) =
        Roster::generate_with_banks(parameters, 8, &mut ChaCha20Rng::seed_from_u64(0));
    let cluster = &Cluster::start_roster(roster, identities, DirectoryConfig::default()).await;
    let series = start_series(cluster, PERIOD).await;
    sleep_seconds(5).await;
    let receives_share = async || {
        let request =
            cluster.send_request(cluster.banks.len(), RequestBody::GetResult(series.get_id()));
        let response = tokio::time::timeout(PERIOD / 2, request).await;
        matches!(response, Ok(ResponseBody::ResultShare(_)))
    };
    assert!(receives_share().await, "the valid key has no share");
    let is_cut = |sender, receiver, _: &_| (sender < 3) != (receiver < 3);
    let replace_key = async {
        // The threat model allows shares for 2 s after the cut.
        let change = change_roster(cluster, build_rekeying("risk-desk", 1));
        tokio::join!(change, sleep_seconds(2));
        receives_share().await
    };
    assert!(
        !cluster.run_with_drops(is_cut, replace_key).await,
        "the replaced key has received a share"
    );
}

#[tokio::test(start_paused = true)]
async fn a_status_omits_the_input_of_a_removed_bank_as_the_result_does() {
    for has_fresh_input in [false, true] {
        let cluster = &start_cluster(false, DirectoryConfig::default()).await;
        let series = start_series(cluster, 10 * PERIOD).await;
        let job = wait_for_occurrence(cluster, &series, 2).await;
        (cluster.submit_inputs(&job, has_fresh_input.then_some(4), 1000)).await;
        change_roster(cluster, build_removal("bank-05")).await;
        cluster.submit_inputs(&job, 0..4, 1).await;
        let result = cluster.wait_for_result(&job).await.unwrap();
        assert_eq!(get_total(&result), 4);
        let id = job.get_id();
        let status = cluster.desk.get_status(&id, cluster.get_deadline());
        let status = status.await.unwrap();
        assert_eq!(status.submitted_banks, result.included_banks);
        assert_eq!(
            (
                status.stale_banks,
                status.stale_inputs,
                status.expiring_inputs
            ),
            (vec![], vec![], vec![])
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_stricter_policy_refuses_a_repetition_only_while_the_series_can_carry_its_input() {
    let mut cluster = start_cluster(false, DirectoryConfig::default()).await;
    let series = start_series(&cluster, 10 * PERIOD).await;
    cluster.set_policy(0, Policy::default());
    assert_eq!(
        get_refusal(cluster.submit_input(&series, 0, 100).await),
        Refusal::EarlierPolicy(series.get_id())
    );
    let job = run_occurrence(&cluster, &series, 2).await;
    cluster.submit_input(&series, 0, 100).await.unwrap();

    // A proof confirms an input also if the current policy refuses its job.
    cluster.wait_for_result(&job).await.unwrap();
    let policy = Policy {
        recipients: Vec::new(),
        ..Policy::default()
    };
    cluster.set_policy(0, policy);
    let request_proof = async |job: &Job, amount| {
        let options = SubmitOptions {
            needs_proof: true,
            ..SubmitOptions::default()
        };
        let (bank, deadline) = (&cluster.banks[0], cluster.get_deadline());
        (bank.submit_input(job, build_values(amount), options, deadline)).await
    };
    request_proof(&series, 100).await.unwrap();
    let open = wait_for_occurrence(&cluster, &series, 3).await;
    for (job, amount) in [(&series, 101), (&job, 1), (&open, 1)] {
        let outcome = request_proof(job, amount).await;
        assert!(
            matches!(outcome, Err(ClientError::Policy(..))),
            "{outcome:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_closed_input_whose_minimum_is_the_number_of_all_banks_can_be_repeated() {
    let mut cluster = Cluster::start_default().await;
    let mut parameters = build_parameters("hourly");
    parameters.series = Some(Series::new(3 * PERIOD, 30 * PERIOD).with_start_at_creation());
    let series = cluster.create_job(&parameters).await.unwrap();
    // Earlier releases signed this number for the default policy.
    let policy = Policy {
        min_bank_count: Some(4),
        ..Policy::default()
    };
    for bank in [0, 1] {
        cluster.set_policy(bank, policy.clone());
        cluster.submit_input(&series, bank, 100).await.unwrap();
        cluster.set_policy(bank, Policy::default());
    }
    // An open slot takes the policy that also covers added banks.
    let receipt = cluster.submit_input(&series, 1, 100).await.unwrap();
    assert_eq!(receipt.revision, 1);
    cluster.submit_inputs(&series, 2..4, 1).await;
    assert_eq!(cluster.wait_for_total(&series).await, 202);
    let receipt = cluster.submit_input(&series, 0, 100).await.unwrap();
    assert_eq!(receipt.revision, 0);
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "UnknownAmounts")]
async fn a_new_key_repeats_a_submission_of_the_replaced_one() {
    let mut cluster = start_cluster(false, DirectoryConfig::default()).await;
    let series = start_series(&cluster, PERIOD).await;
    let roster = change_roster(&cluster, build_rekeying("bank-05", 1)).await;
    cluster.banks[4] = connect_client(&cluster, &roster, derive_identity(1), &[]);
    cluster.submit_input(&series, 4, 100).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_new_key_does_not_call_the_amounts_of_the_replaced_one_refused() {
    let mut cluster = start_cluster(false, DirectoryConfig::default()).await;
    let series = start_series(&cluster, PERIOD).await;
    let mut parameters = build_parameters("single");
    parameters.min_bank_count = Some(5);
    let single = cluster.create_job(&parameters).await.unwrap();
    cluster.submit_inputs(&single, [4], 100).await;
    let roster = change_roster(&cluster, build_rekeying("bank-05", 1)).await;
    cluster.banks[4] = connect_client(&cluster, &roster, derive_identity(1), &[]);
    for job in [&series, &single] {
        let error = cluster.submit_input(job, 4, 100).await.unwrap_err();
        assert_eq!(error.get_exit_status(), 1, "{error}");
        for text in ["replaced key", "that input stays saved and nothing changed"] {
            assert!(error.to_string().contains(text), "{error}");
        }
    }
    let (bank, deadline) = (&cluster.banks[4], cluster.get_deadline());
    let replacement = bank.submit_input(&series, build_values(100), true, deadline);
    let error = replacement.await.unwrap_err();
    assert!(matches!(error, ClientError::UnknownAmounts(_)), "{error}");
    let job = wait_for_occurrence(&cluster, &series, 2).await;
    for _ in 0..2 {
        cluster.submit_input(&job, 4, 100).await.unwrap();
    }
    assert_eq!(
        get_refusal(cluster.submit_input(&job, 4, 101).await),
        Refusal::AlreadySubmitted(job.get_id())
    );
}
