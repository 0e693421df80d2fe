//! Statuses while the parties lack the snapshots or the reports behind a commit.

use std::cell::Cell;

use quorate_client::{JobState, Policy, RestatementOptions};
use quorate_engine::engine::Message::{Job as JobMessage, Progress};
use quorate_protocol::message::Message;

use super::*;
use crate::amendments::{REPORTS, create_series, restate_occurrence, submit_inputs};
use crate::cluster::sleep_seconds;

#[tokio::test(start_paused = true)]
async fn a_restatement_waits_until_the_parties_know_that_a_stored_result_is_committed() {
    /// The depth of the shorter report of the set, and of the last checkpoint of the longer one.
    const SHORT_LAYER_COUNT: u32 = 7;
    for reports in [None, Some(REPORTS)] {
        let (parameters, config) = (choose_parameters(false), DirectoryConfig::default());
        let mut cluster = Cluster::start_with_parameters(parameters, config).await;
        let policy = Policy {
            restatement_window_seconds: 60,
            allow_groups: true,
            ..Policy::default()
        };
        (0..4).for_each(|bank| cluster.set_policy(bank, policy.clone()));
        let series = create_series(&cluster, reports).await;
        let is_hidden = Cell::new(true);
        let hide_stored_results = |mut packet| {
            if let Packet::Message(_, _, Message::Engine(Progress { jobs, .. })) = &mut packet
                && is_hidden.get()
            {
                for (_, progress) in jobs {
                    (progress.stored)
                        .take_if(|stored| stored.is_result && stored.layer > SHORT_LAYER_COUNT);
                }
            }
            vec![packet]
        };
        let steps = async {
            submit_inputs(&cluster, &series, 1, 0..4).await;
            sleep_seconds(2).await;
            let id = series.get_id();
            let status = cluster.desk.get_status(&id, cluster.get_deadline()).await;
            let status = status.unwrap();
            assert_eq!(
                (status.state, status.has_quorum),
                (JobState::Running, false)
            );
            let reveal_results = async {
                sleep_seconds(8).await;
                is_hidden.set(false);
            };
            let restatement = restate_occurrence(&cluster, "hourly@1", "fix");
            tokio::join!(restatement, reveal_results).0.unwrap();
        };
        cluster.run_with_edits(hide_stored_results, steps).await;
    }
}

#[tokio::test(start_paused = true)]
async fn the_layer_is_not_below_the_committed_one_while_no_party_can_read_the_snapshot() {
    let cluster = Cluster::start_default().await;
    let series = create_series(&cluster, None).await;
    // Party 3 never computes, and the others stop at their first stored snapshot.
    let is_stored = Cell::new(false);
    let is_dropped = |_, receiver, message: &Message| match message {
        Message::Engine(Progress { jobs, .. }) => {
            is_stored.set(is_stored.get() || jobs.iter().any(|job| job.1.stored.is_some()));
            false
        }
        Message::Engine(JobMessage { .. }) => is_stored.get() || receiver == 3,
        _ => false,
    };
    let steps = async {
        submit_inputs(&cluster, &series, 1, 0..4).await;
        sleep_seconds(3).await;
        cluster.stop_parties(0..3);
        (0..3).for_each(|index| cluster.lock_world().nodes[index].has_result_read_error = true);
        cluster.start_parties(0..3);
        sleep_seconds(10).await;
        let id = series.get_id();
        cluster.desk.get_status(&id, cluster.get_deadline()).await
    };
    let status = cluster.run_with_drops(is_dropped, steps).await.unwrap();
    assert!(
        (1..=status.layer).contains(&status.committed_layer),
        "{status:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn a_restatement_below_quorum_does_not_say_that_no_party_has_answered() {
    let cluster = Cluster::start_default().await;
    create_series(&cluster, None).await;
    sleep_seconds(1).await;
    cluster.stop_parties(2..4);
    let error = restate_occurrence(&cluster, "hourly@1", "fix")
        .await
        .unwrap_err();
    assert_eq!(error.get_exit_status(), 3, "{error}");
    assert!(!error.to_string().contains("0 parties"), "{error}");
}

/// The timeout may expire just after the first request for the status has ended.
#[tokio::test(start_paused = true)]
async fn a_restatement_below_quorum_counts_the_answers_with_any_timeout() {
    let cluster = Cluster::start_default().await;
    create_series(&cluster, None).await;
    sleep_seconds(1).await;
    cluster.stop_parties(2..4);
    let (desk, source) = (&cluster.desk, "hourly@1".parse().unwrap());
    for timeout_milliseconds in (1000..=6000).step_by(50) {
        let options = RestatementOptions {
            new_id: "fix".parse().unwrap(),
            bank: "bank-01".to_owned(),
            deadline: None,
        };
        let deadline = desk.compute_deadline(Duration::from_millis(timeout_milliseconds));
        let outcome = desk.restate_occurrence(&source, options, deadline).await;
        let message = outcome.unwrap_err().to_string();
        assert!(
            message.contains(": 2 parties answered"),
            "timeout of {timeout_milliseconds} ms: {message}"
        );
    }
}
