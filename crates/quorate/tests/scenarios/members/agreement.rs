//! Proposals, approvals and their one outcome.

use std::time::Duration;

use futures_util::FutureExt;
use quorate_api::refusal::Refusal;
use quorate_api::request::{RequestBody, ResponseBody};
use quorate_api::roster_change::{RosterApproval, RosterRequest};
use quorate_client::{AuditDocument, JobParameters};
use quorate_types::ids::MemberId;
use quorate_types::signed::Signed;

use super::*;
use crate::cluster::{build_parameters, get_refusal, get_total, sleep_seconds};

#[tokio::test(start_paused = true)]
async fn a_change_needs_the_approvals_of_a_quorum_of_party_operators() {
    let cluster = &start_cluster(false, DirectoryConfig::default()).await;
    cluster.stop_parties([3]);
    let (desk, deadline, change) = (
        &cluster.desk,
        cluster.get_deadline(),
        build_addition("bank-06", 1),
    );
    let roster = desk.propose_roster_change(&change, deadline).await.unwrap();
    let fingerprint = roster.get_fingerprint();
    approve_roster(cluster, &roster, [0, 1, 1, 4]).await;
    desk.approve_roster_change(fingerprint, deadline)
        .await
        .unwrap();
    let approval = RosterApproval {
        fingerprint,
        approved_at: deadline,
    };
    let forged = Signed::new(
        &cluster.roster,
        &cluster.identities[0],
        MemberId(2),
        approval,
    );
    let answer = cluster
        .send_request(
            0,
            RequestBody::Roster(RosterRequest::Approve(forged).into()),
        )
        .await;
    assert!(
        matches!(answer, ResponseBody::Refused(Refusal::RosterChange(_))),
        "{answer:?}"
    );

    let error = desk
        .wait_for_roster(
            &[fingerprint],
            desk.compute_deadline(Duration::from_secs(5)),
        )
        .await;
    assert_eq!(
        error.unwrap_err().to_string(),
        "the change is not in effect yet: it waits for 1 of bank-03, bank-04"
    );
    let pending = desk
        .get_roster_status(deadline)
        .await
        .unwrap()
        .pending_changes;
    assert_eq!(
        pending[0].approved_by,
        ["bank-01", "bank-02", "risk-desk", "bank-05"]
    );
    assert!(
        pending[0].summary.disclosures[0].starts_with("reports with and without bank-06 disclose")
    );

    // Approving needs no running party of one's own.
    approve_roster(cluster, &roster, [3]).await;
    desk.wait_for_roster(
        &[fingerprint],
        desk.compute_deadline(Duration::from_secs(1)),
    )
    .await
    .unwrap();
    assert_eq!(list_party_rosters(cluster), vec![roster.clone(); 3]);
    assert_eq!(
        desk.propose_roster_change(&change, deadline).await.unwrap(),
        roster
    );
}

#[tokio::test(start_paused = true)]
async fn two_proposals_have_one_outcome_whenever_all_parties_crash() {
    for delay_ms in (0..200).step_by(10) {
        let cluster = &start_cluster(false, DirectoryConfig::default()).await;
        let (deadline, mut rosters) = (cluster.get_deadline(), Vec::new());
        for (bank, change) in [build_addition("bank-06", 1), build_removal("bank-05")]
            .iter()
            .enumerate()
        {
            rosters.push(
                cluster.banks[bank]
                    .propose_roster_change(change, deadline)
                    .await
                    .unwrap(),
            );
            approve_roster(cluster, &rosters[bank], 0..2).await;
        }
        let fingerprints = [0, 1].map(|index| rosters[index].get_fingerprint());
        let approve_last = |index: usize| {
            cluster.banks[2 + index].approve_roster_change(fingerprints[index], deadline)
        };
        let restart_parties = async {
            tokio::time::sleep(Duration::from_millis(delay_ms)).await;
            cluster.lock_world().wipe_disk(delay_ms as usize / 10 % 4);
            cluster.start_parties(0..4);
        };
        let _ = tokio::join!(approve_last(0), approve_last(1), restart_parties);
        cluster
            .desk
            .wait_for_roster(&fingerprints, deadline)
            .await
            .unwrap();
        sleep_seconds(2).await;
        let decided = cluster.desk.get_chain();
        assert_eq!(
            list_party_rosters(cluster),
            vec![decided.clone(); 4],
            "{delay_ms}"
        );
        let lapsed = fingerprints[1 - rosters
            .iter()
            .position(|roster| *roster == decided)
            .unwrap()];
        let outcome = cluster.desk.wait_for_roster(&[lapsed], deadline).await;
        assert_eq!(get_refusal(outcome), Refusal::UnknownRoster(lapsed));
        cluster.stop_parties(0..4);
    }
}

#[tokio::test(start_paused = true)]
async fn a_party_and_a_client_catch_up_with_three_changes() {
    let config = DirectoryConfig {
        archive_delay: Duration::from_secs(1),
        ..DirectoryConfig::default()
    };
    let mut cluster = start_cluster(false, config).await;
    let build_job = |name| JobParameters {
        min_bank_count: Some(5),
        ..build_parameters(name)
    };
    let first = cluster.create_job(&build_job("first")).await.unwrap();
    let receipt = cluster.submit_input(&first, 4, 1).await.unwrap();
    cluster.submit_inputs(&first, 0..4, 1).await;
    let certificate = cluster.wait_for_result(&first).await.unwrap().certificate;
    let documents = [
        AuditDocument::from_receipt(&cluster.roster, &receipt),
        AuditDocument::from_certificate(&cluster.roster, &certificate),
    ];

    cluster.stop_parties([3]);
    change_roster(&cluster, build_addition("bank-06", 1)).await;
    change_roster(&cluster, build_removal("bank-05")).await;
    let roster = change_roster(&cluster, build_rekeying("bank-06", 2)).await;
    cluster.stop_parties([0]);
    cluster.start_parties([3]);
    let second = cluster.create_job(&build_job("second")).await.unwrap();
    assert_eq!(
        get_refusal(cluster.submit_input(&second, 4, 1).await),
        Refusal::NotMember
    );
    cluster.banks[4] = connect_client(&cluster, &roster, derive_identity(2), &[]);
    cluster.submit_inputs(&second, 0..5, 2).await;
    let result = cluster.wait_for_result(&second).await.unwrap();
    assert_eq!(
        (get_total(&result), &*result.included_banks[4]),
        (10, "bank-06")
    );
    assert!(result.absent_banks.is_empty());
    assert_eq!(
        cluster
            .create_job(&build_job("first"))
            .await
            .unwrap()
            .instance,
        first.instance
    );

    // The recipient has lost its key.
    let roster = change_roster(&cluster, build_rekeying("risk-desk", 3)).await;
    cluster.desk = connect_client(&cluster, &roster, derive_identity(3), &[]);
    for (job, expected_total) in [(first, 5), (second, 10)] {
        let job = cluster
            .desk
            .get_job(&job.get_id(), cluster.get_deadline())
            .await
            .unwrap();
        assert_eq!(cluster.wait_for_total(&job).await, expected_total);
    }
    documents
        .iter()
        .for_each(|document| document.verify_proof(&roster).unwrap());
}

#[tokio::test(start_paused = true)]
async fn a_key_rotation_needs_no_approval_and_cannot_void_a_removal() {
    let cluster = &start_cluster(false, DirectoryConfig::default()).await;
    let (bank, deadline) = (&cluster.banks[4], cluster.get_deadline());
    // Another member cannot replace the key alone.
    cluster
        .desk
        .propose_roster_change(&build_rekeying("bank-05", 9), deadline)
        .await
        .unwrap();
    sleep_seconds(2).await;
    let rotated = bank
        .propose_roster_change(&build_rekeying("bank-05", 1), deadline)
        .await
        .unwrap();
    cluster
        .desk
        .wait_for_roster(&[rotated.get_fingerprint()], deadline)
        .await
        .unwrap();
    assert_eq!(rotated.get_version(), 1);

    let removed = cluster.banks[0]
        .propose_roster_change(&build_removal("bank-05"), deadline)
        .await
        .unwrap();
    let bank = connect_client(cluster, &cluster.desk.get_chain(), derive_identity(1), &[]);
    bank.propose_roster_change(&build_rekeying("bank-05", 2), deadline)
        .await
        .unwrap();
    sleep_seconds(2).await;
    approve_roster(cluster, &removed, 0..3).await;
    cluster
        .desk
        .wait_for_roster(&[removed.get_fingerprint()], deadline)
        .await
        .unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_withdrawn_proposal_takes_no_further_approval() {
    let cluster = &start_cluster(false, DirectoryConfig::default()).await;
    let (desk, deadline) = (&cluster.desk, cluster.get_deadline());
    let roster = desk
        .propose_roster_change(&build_removal("bank-05"), deadline)
        .await
        .unwrap();
    approve_roster(cluster, &roster, 0..2).await;
    desk.withdraw_roster_change(deadline).await.unwrap();
    let outcome = cluster.banks[2]
        .approve_roster_change(roster.get_fingerprint(), deadline)
        .await;
    assert_eq!(
        get_refusal(outcome),
        Refusal::UnknownRoster(roster.get_fingerprint())
    );
    assert_eq!(
        desk.get_roster_status(deadline)
            .await
            .unwrap()
            .pending_changes,
        []
    );
}

#[tokio::test(start_paused = true)]
async fn a_submission_recognizes_its_input_after_a_concurrent_key_rotation() {
    let cluster = start_cluster(false, DirectoryConfig::default()).await;
    let parameters = JobParameters {
        min_bank_count: Some(5),
        ..build_parameters("job")
    };
    let job = cluster.create_job(&parameters).await.unwrap();
    let (id, deadline) = (job.get_id(), cluster.get_deadline());
    let mut submission = Box::pin(cluster.submit_input(&job, 4, 1));
    // The submission stalls once its input is saved, before it reads the answers.
    while cluster
        .desk
        .get_status(&id, deadline)
        .await
        .unwrap()
        .submitted_banks
        .is_empty()
    {
        assert!((&mut submission).now_or_never().is_none());
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
    change_roster(&cluster, build_rekeying("bank-05", 1)).await;
    cluster.banks[4].get_roster_status(deadline).await.unwrap();
    submission.await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_proposal_says_that_it_leaves_no_slack() {
    let cluster = &Cluster::start_default().await;
    let change = RosterChange {
        removed_members: ["bank-04".to_owned()].into(),
        ..RosterChange::default()
    };
    let (bank, deadline) = (&cluster.banks[0], cluster.get_deadline());
    bank.propose_roster_change(&change, deadline).await.unwrap();
    let status = bank.get_roster_status(deadline).await.unwrap();
    let changes = status.pending_changes[0].summary.changes.join("; ");
    assert!(
        changes.contains("lower the slack from 1 to 0, so that"),
        "{changes}"
    );
}
