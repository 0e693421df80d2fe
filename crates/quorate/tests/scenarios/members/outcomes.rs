//! What a roster command reports is what has happened.

use std::time::Duration;

use quorate_api::refusal::Refusal;
use quorate_api::request::{RequestBody, ResponseBody};
use quorate_api::roster_change::{RosterApproval, RosterRequest};
use quorate_client::{AuditDocument, AuditError, ClientError, JobParameters};
use quorate_types::ids::{MemberId, PartyId, encode_value};
use quorate_types::signed::Signed;

use super::*;
use crate::cluster::{build_parameters, sleep_seconds};
use crate::world::Packet;

/// Withdraws `change` `delay_ms` after a time that is 100 ms before its last approval.
/// Returns whether the change has taken effect, if the command has sent a withdrawal.
async fn race_withdrawal(change: &RosterChange, delay_ms: u64) -> Option<bool> {
    let cluster = &start_cluster(false, DirectoryConfig::default()).await;
    let (desk, deadline) = (&cluster.desk, cluster.get_deadline());
    let roster = desk.propose_roster_change(change, deadline).await.unwrap();
    approve_roster(cluster, &roster, 0..2).await;
    cluster.lock_world().request_log = Some(Vec::new());
    let approval = async {
        tokio::time::sleep(Duration::from_millis(100)).await;
        (cluster.banks[2].approve_roster_change(roster.get_fingerprint(), deadline)).await
    };
    let withdrawal = async {
        tokio::time::sleep(Duration::from_millis(delay_ms)).await;
        desk.withdraw_roster_change(deadline).await
    };
    let (_, outcome) = tokio::join!(approval, withdrawal);
    sleep_seconds(2).await;
    let requests = cluster.lock_world().request_log.take().unwrap();
    requests.iter().find(|data| {
        matches!(postcard::from_bytes(data), Ok(RequestBody::Roster(request)) if matches!(*request, RosterRequest::Propose(_)))
    })?;
    let is_in_effect = list_party_rosters(cluster)[0] == roster;
    match outcome {
        Ok(()) => assert!(!is_in_effect, "withdrawn after {delay_ms} ms"),
        Err(ClientError::Refused(Refusal::RosterChange(_))) => assert!(is_in_effect),
        Err(error) => panic!("{error} after {delay_ms} ms"),
    }
    Some(is_in_effect)
}

#[tokio::test(start_paused = true)]
#[ignore = "second tier"]
async fn a_withdrawal_that_races_the_last_approval_succeeds_only_if_the_change_never_takes_effect()
{
    // A new key makes the client start its operation again, as new parties do.
    for change in [build_removal("bank-05"), build_rekeying("risk-desk", 1)] {
        let change = RosterChange {
            added_banks: build_keys("bank-06", 2),
            ..change
        };
        let mut outcomes = Vec::new();
        for delay_ms in (0..400).step_by(20) {
            outcomes.extend(race_withdrawal(&change, delay_ms).await);
        }
        assert!(outcomes.contains(&true) && outcomes.contains(&false));
    }
}

#[tokio::test(start_paused = true)]
async fn a_party_that_has_missed_a_withdrawal_cannot_put_the_change_into_effect() {
    let cluster = &start_cluster(false, DirectoryConfig::default()).await;
    let (desk, deadline) = (&cluster.desk, cluster.get_deadline());
    let change = build_removal("bank-05");
    let roster = desk.propose_roster_change(&change, deadline).await.unwrap();
    approve_roster(cluster, &roster, 0..2).await;
    sleep_seconds(1).await;

    let version_group = encode_value(&b"m1".to_vec());
    let hide_version_registers = async {
        loop {
            cluster.lock_world().packets.retain(|packet| match packet {
                Packet::Message(_, PartyId(0), message) => !(encode_value(message)
                    .windows(version_group.len()))
                .any(|bytes| bytes == version_group),
                _ => true,
            });
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    };
    let withdraw_and_approve = async {
        cluster.lock_world().nodes[0].ignores_clients = true;
        desk.withdraw_roster_change(deadline).await.unwrap();
        cluster.lock_world().nodes[0].ignores_clients = false;
        let approval = RosterApproval {
            fingerprint: roster.get_fingerprint(),
            approved_at: deadline,
        };
        let identity = &cluster.identities[2];
        let approval = Signed::new(&cluster.roster, identity, MemberId(2), approval);
        let request = RequestBody::Roster(RosterRequest::Approve(approval).into());
        let answer = cluster.send_request(2, request).await;
        assert!(matches!(answer, ResponseBody::Busy), "{answer:?}");
        sleep_seconds(1).await;
    };
    tokio::select! {
        () = hide_version_registers => {}
        () = withdraw_and_approve => {}
    }
    sleep_seconds(5).await;
    assert_eq!(
        list_party_rosters(cluster),
        vec![Roster::clone(&cluster.roster); 4]
    );
}

#[tokio::test(start_paused = true)]
async fn a_repeated_proposal_fails_once_a_later_change_has_undone_it() {
    let cluster = &start_cluster(false, DirectoryConfig::default()).await;
    for (change, later_change) in [
        (build_addition("bank-06", 1), build_removal("bank-06")),
        (build_rekeying("bank-05", 2), build_rekeying("bank-05", 3)),
    ] {
        let repeat_proposal =
            || (cluster.desk).propose_roster_change(&change, cluster.get_deadline());
        let roster = change_roster(cluster, change.clone()).await;
        assert_eq!(repeat_proposal().await.unwrap(), roster);
        change_roster(cluster, later_change).await;
        let outcome = repeat_proposal().await;
        assert!(
            matches!(outcome, Err(ClientError::Roster(_))),
            "{outcome:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_receipt_verifies_under_no_version_that_lacks_one_of_its_members() {
    let cluster = &mut start_cluster(false, DirectoryConfig::default()).await;
    let roster = change_roster(cluster, build_addition("bank-06", 1)).await;
    cluster.banks[4] = connect_client(cluster, &roster, derive_identity(1), &[]);
    let parameters = JobParameters {
        min_bank_count: Some(6),
        ..build_parameters("job")
    };
    let job = cluster.create_job(&parameters).await.unwrap();
    for bank in [0, 4] {
        let receipt = cluster.submit_input(&job, bank, 1).await.unwrap();
        let document = AuditDocument::from_receipt(&roster, &receipt);
        document.verify_proof(&roster).unwrap();
        let mut edited = document.clone();
        edited.roster_fingerprint = cluster.roster.get_fingerprint().to_string();
        if bank == 4 {
            edited.inputs[0].bank = "bank index 5".to_owned();
        }
        let outcome = edited.verify_proof(&roster);
        assert!(
            matches!(outcome, Err(AuditError::AlteredFields)),
            "{outcome:?}"
        );

        let text = serde_json::to_string(&document).unwrap();
        let opening = |options| {
            let key = "00".repeat(32);
            let field = format!(
                r#"{{"opening":{{"key":"{key}","file":{{"blake3":"","options":{{{options}}}}}}},"#
            );
            AuditDocument::parse_bytes(text.replacen('{', &field, 1).as_bytes())
        };
        opening(r#""scale":"1000""#).unwrap();
        assert!(opening(r#""scale":"1","scale":"1000""#).is_err());
    }
}
