//! What a roster command reports is what has happened.

use std::time::Duration;

use quorate_api::refusal::Refusal;
use quorate_client::{AuditDocument, AuditError, ClientError, JobParameters};

use super::*;
use crate::cluster::{build_parameters, sleep_seconds};

/// Withdraws `delay_ms` after `trigger` has started. Returns whether that has succeeded.
async fn race_withdrawal(
    cluster: &Cluster,
    (proposer, roster): (&Client<TestEnvironment>, &Roster),
    delay_ms: u64,
    trigger: impl Future<Output = ()>,
) -> bool {
    let delayed_trigger = async {
        tokio::time::sleep(Duration::from_millis(100)).await;
        trigger.await;
    };
    let withdrawal = async {
        tokio::time::sleep(Duration::from_millis(delay_ms)).await;
        (proposer.withdraw_roster_change(cluster.get_deadline())).await
    };
    let ((), outcome) = tokio::join!(delayed_trigger, withdrawal);
    sleep_seconds(2).await;
    let is_in_effect = list_party_rosters(cluster)[0] == *roster;
    match outcome {
        // A command that starts after the change finds nothing to withdraw.
        Ok(()) if proposer.get_chain() == *roster => assert!(delay_ms > 100, "{delay_ms} ms"),
        Ok(()) => assert!(!is_in_effect, "withdrawn after {delay_ms} ms"),
        Err(ClientError::Refused(Refusal::RosterChange(_))) => assert!(is_in_effect),
        Err(error) => panic!("{error} after {delay_ms} ms"),
    }
    !is_in_effect
}

#[tokio::test(start_paused = true)]
async fn a_withdrawal_that_races_the_last_approval_succeeds_only_if_the_change_never_takes_effect()
{
    let mut outcomes = Vec::new();
    for delay_ms in (40..240).step_by(10) {
        let cluster = &start_cluster(false, DirectoryConfig::default()).await;
        // The new key makes the client start its operation again, as new parties do.
        let change = RosterChange {
            replaced_keys: build_keys("risk-desk", 1),
            ..build_removal("bank-05")
        };
        let (desk, deadline) = (&cluster.desk, cluster.get_deadline());
        let roster = desk.propose_roster_change(&change, deadline).await.unwrap();
        approve_roster(cluster, &roster, 0..2).await;
        let approval = async {
            let approval =
                cluster.banks[2].approve_roster_change(roster.get_fingerprint(), deadline);
            drop(approval.await);
        };
        outcomes.push(race_withdrawal(cluster, (desk, &roster), delay_ms, approval).await);
    }
    assert!(outcomes.contains(&true) && outcomes.contains(&false));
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
