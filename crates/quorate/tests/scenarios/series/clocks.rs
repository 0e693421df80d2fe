//! The parties' clocks date inputs and select occurrences, whatever a client's clock reads.

use std::time::Duration;

use quorate_api::plan::JobFailure;
use quorate_client::{Client, ClientError, Environment, Policy, RestatementOptions, format_time};
use quorate_protocol::message::{DirectoryMessage, Message};
use quorate_types::ids::PartySet;
use quorate_types::time::Timestamp;

use super::late_creation::export_results_as;
use super::{PERIOD, create_series};
use crate::amendments::restate_occurrence;
use crate::cluster::{Cluster, build_parameters, build_values, sleep_seconds};
use crate::world::{TestChannel, TestEnvironment};

const WINDOW_SECONDS: u32 = 20;

/// An environment whose wall clock is ahead by the given number of seconds, until the given time.
#[derive(Clone)]
struct SkewedEnvironment(TestEnvironment, i64, Timestamp);

impl Environment for SkewedEnvironment {
    type Channel = TestChannel;

    fn open_channel(&self) -> TestChannel {
        self.0.open_channel()
    }

    fn get_connected_parties(&self) -> PartySet {
        self.0.get_connected_parties()
    }

    fn get_time(&self) -> Timestamp {
        self.0.get_time()
    }

    fn get_wall_time(&self) -> Timestamp {
        let skew_seconds = if self.get_time() < self.2 { self.1 } else { 0 };
        Timestamp(
            self.get_time()
                .0
                .saturating_add_signed(skew_seconds * 1_000_000),
        )
    }

    fn generate_seed(&self) -> [u8; 32] {
        self.0.generate_seed()
    }

    async fn run_blocking<T: Send + 'static>(
        &self,
        compute: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        compute()
    }
}

fn build_policy() -> Policy {
    Policy {
        restatement_window_seconds: WINDOW_SECONDS,
        ..Policy::new_for_local_cluster()
    }
}

fn build_client(cluster: &Cluster, member: usize, skew_seconds: i64) -> Client<SkewedEnvironment> {
    build_corrected_client(cluster, member, skew_seconds, Timestamp(u64::MAX))
}

fn build_corrected_client(
    cluster: &Cluster,
    member: usize,
    skew_seconds: i64,
    corrected_at: Timestamp,
) -> Client<SkewedEnvironment> {
    let environment = SkewedEnvironment(
        cluster.build_environment(member),
        skew_seconds,
        corrected_at,
    );
    let identity = cluster.identities[member].clone();
    Client::new(
        environment,
        cluster.roster.clone(),
        identity,
        build_policy(),
    )
    .unwrap()
}

/// Returns a cluster whose `hourly@1` has finished, with a restatement window at every bank.
async fn start_with_restatable_occurrence() -> Cluster {
    let mut cluster = Cluster::start_default().await;
    (0..4).for_each(|bank| cluster.set_policy(bank, build_policy()));
    let series = create_series(&cluster, PERIOD).await;
    cluster.submit_inputs(&series, 0..4, 1).await;
    cluster.wait_for_total(&series).await;
    cluster
}

#[tokio::test(start_paused = true)]
async fn an_input_has_the_time_of_the_parties() {
    let cluster = &Cluster::start_default().await;
    let job = cluster.create_job(&build_parameters("job")).await.unwrap();
    for (bank, skew_seconds) in [3600, -3600, 3, -3].into_iter().enumerate() {
        let (client, started_at) = (
            build_client(cluster, bank, skew_seconds),
            cluster.lock_world().now,
        );
        let receipt = client.submit_input(&job, build_values(1), false, cluster.get_deadline());
        let saved_at = receipt.await.unwrap().record.committed_at;
        assert!(
            (started_at..cluster.lock_world().now).contains(&saved_at),
            "{skew_seconds}"
        );
    }
    assert_eq!(cluster.wait_for_total(&job).await, 4);
}

#[tokio::test(start_paused = true)]
async fn an_input_whose_commit_is_delayed_is_dated_again() {
    let cluster = &Cluster::start_default().await;
    let mut parameters = build_parameters("job");
    parameters.deadline = Duration::from_secs(600);
    let job = cluster.create_job(&parameters).await.unwrap();
    let (bank, deadline) = (
        &cluster.banks[0],
        cluster.desk.compute_deadline(parameters.deadline),
    );
    let input = bank
        .store_input(&job, build_values(1), false, deadline)
        .await
        .unwrap();
    let set_links = |is_cut| {
        (cluster.lock_world().nodes.iter_mut()).for_each(|node| node.ignores_clients = is_cut)
    };
    set_links(true);
    let restore_links = async {
        sleep_seconds(100).await;
        set_links(false);
        cluster.lock_world().now
    };
    let (receipt, restored_at) = tokio::join!(bank.commit_input(input, deadline), restore_links);
    assert!(receipt.unwrap().record.committed_at >= restored_at);
}

#[tokio::test(start_paused = true)]
async fn a_slow_clock_does_not_get_a_correction_into_elapsed_windows() {
    // The second error is too small for the client to detect.
    for (skew_seconds, lateness) in [(-60, Duration::from_secs(6)), (-1, Duration::ZERO)] {
        let cluster = &start_with_restatable_occurrence().await;
        let first_input_at = cluster
            .desk
            .get_result_by_id(&"hourly@1".parse().unwrap(), true, cluster.get_deadline())
            .await
            .unwrap()
            .certificate
            .plan
            .inputs[1]
            .as_ref()
            .unwrap()
            .committed_at;
        let job = restate_occurrence(cluster, "hourly@1", "fix")
            .await
            .unwrap();
        let job = job.with_restatement_consent(true);
        super::sleep_until(
            cluster,
            first_input_at + Duration::from_secs(WINDOW_SECONDS.into()) + lateness,
        )
        .await;
        let client = build_client(cluster, 0, skew_seconds);
        let receipt = client.submit_input(&job, build_values(9), false, cluster.get_deadline());
        receipt.await.unwrap();
        let error = cluster.wait_for_result(&job).await.err();
        assert!(
            matches!(
                error,
                Some(ClientError::JobFailed(_, JobFailure::RestatementWindow(_)))
            ),
            "{skew_seconds}: {error:?}"
        );
        cluster.stop_parties(0..4);
    }
}

#[tokio::test(start_paused = true)]
async fn the_plain_id_names_the_occurrence_of_the_parties_time() {
    let cluster = &Cluster::start_default().await;
    let id = create_series(cluster, PERIOD)
        .await
        .get_id()
        .with_occurrence(None);
    sleep_seconds(PERIOD.as_secs() + 1).await;
    for skew_seconds in [-60, 3600] {
        let client = build_client(cluster, 0, skew_seconds);
        let job = client.get_job(&id, cluster.get_deadline()).await.unwrap();
        assert_eq!(job.instance.occurrence, Some(2));
    }
}

#[tokio::test(start_paused = true)]
async fn a_fast_clock_of_the_creator_closes_no_window() {
    let cluster = &start_with_restatable_occurrence().await;
    let options = RestatementOptions {
        new_id: "fix".parse().unwrap(),
        bank: "bank-01".to_owned(),
        deadline: None,
    };
    let (desk, source) = (build_client(cluster, 4, 60), "hourly@1".parse().unwrap());
    let job = desk
        .restate_occurrence(&source, options, cluster.get_deadline())
        .await;
    let job = job.unwrap().with_restatement_consent(true);
    cluster.submit_input(&job, 0, 9).await.unwrap();
    assert_eq!(cluster.wait_for_total(&job).await, 12);
}

#[tokio::test(start_paused = true)]
async fn a_client_with_a_fast_clock_reads_a_future_occurrence() {
    let cluster = &Cluster::start_default().await;
    let series = create_series(cluster, PERIOD).await;
    let (client, id) = (
        build_client(cluster, 0, 3600),
        series.get_id().with_occurrence(Some(10)),
    );
    let job = client.get_job(&id, client.compute_deadline(PERIOD)).await;
    assert_eq!(job.unwrap().get_id(), id);
}

#[tokio::test(start_paused = true)]
async fn with_a_fast_clock_only_a_read_for_a_submission_waits_for_the_final_definition() {
    let cluster = &Cluster::start_default().await;
    let series = create_series(cluster, PERIOD).await;
    let next = series.with_occurrence(3).unwrap();
    let (id, final_at) = (next.get_id(), next.instance.get_amendment_deadline());
    let [viewer, bank] = [0, 1].map(|member| build_client(cluster, member, 3600));
    let deadline = viewer.compute_deadline(6 * PERIOD);
    viewer.get_job_for_display(&id, deadline).await.unwrap();
    assert!(Some(cluster.lock_world().now) < final_at);
    bank.get_job(&id, deadline).await.unwrap();
    assert!(Some(cluster.lock_world().now) >= final_at);
}

#[tokio::test(start_paused = true)]
async fn the_plain_id_is_not_resolved_by_a_clock_that_the_only_reachable_party_contradicts() {
    let cluster = &Cluster::start_default().await;
    let series = create_series(cluster, PERIOD).await;
    let id = series.get_id().with_occurrence(None);
    let set_links = |is_cut| {
        (cluster.lock_world().nodes[1..].iter_mut()).for_each(|node| node.ignores_clients = is_cut)
    };
    sleep_seconds(PERIOD.as_secs() + 1).await;
    set_links(true);
    let restore_links = async {
        sleep_seconds(4).await;
        set_links(false);
    };
    let restore_links = cluster.run_with_drops(
        |_, receiver, message| receiver == 0 && is_relay(message),
        restore_links,
    );
    let client = build_client(cluster, 0, -60);
    let (job, ()) = tokio::join!(client.get_job(&id, cluster.get_deadline()), restore_links);
    assert_eq!(job.unwrap().instance.occurrence, Some(2));
}

fn is_relay(message: &Message) -> bool {
    matches!(message, Message::Directory(DirectoryMessage::Relay(_)))
}

#[tokio::test(start_paused = true)]
async fn the_plain_id_is_not_resolved_while_the_only_reachable_party_lacks_the_time() {
    let cluster = &Cluster::start_default().await;
    let series = create_series(cluster, PERIOD).await;
    let id = series.get_id().with_occurrence(None);
    sleep_seconds(PERIOD.as_secs() + 1).await;
    cluster.stop_parties(0..4);
    cluster.start_parties([0]);
    let start_peers = async {
        sleep_seconds(4).await;
        cluster.start_parties(1..4);
    };
    let client = build_client(cluster, 0, -60);
    let (job, ()) = tokio::join!(client.get_job(&id, cluster.get_deadline()), start_peers);
    assert_eq!(job.unwrap().instance.occurrence, Some(2));
}

#[tokio::test(start_paused = true)]
async fn a_single_job_is_read_from_one_party_that_contradicts_the_clock() {
    let cluster = &Cluster::start_default().await;
    let job = cluster.create_job(&build_parameters("job")).await.unwrap();
    sleep_seconds(1).await;
    cluster.stop_parties(1..4);
    let (client, started_at) = (build_client(cluster, 0, 3), cluster.lock_world().now);
    let id = job.get_id();
    client.get_job(&id, cluster.get_deadline()).await.unwrap();
    assert!(cluster.lock_world().now - started_at < Duration::from_secs(1));
}

#[tokio::test(start_paused = true)]
async fn a_client_keeps_the_time_of_the_parties_after_its_clock_is_corrected() {
    let cluster = &Cluster::start_default().await;
    let id = create_series(cluster, PERIOD)
        .await
        .get_id()
        .with_occurrence(None);
    let corrected_at = cluster.lock_world().now + Duration::from_secs(5);
    let client = build_corrected_client(cluster, 0, -60, corrected_at);
    client.get_job(&id, cluster.get_deadline()).await.unwrap();
    sleep_seconds(6).await;
    let actual = client.get_wall_time();
    let expected = cluster.lock_world().now;
    assert!((actual - expected).max(expected - actual) < Duration::from_secs(1));
}

#[tokio::test(start_paused = true)]
async fn a_creator_with_a_wrong_clock_dates_its_job_by_the_time_of_the_parties() {
    let cluster = &Cluster::start_default().await;
    for (name, skew_seconds) in [("slow", -30), ("fast", 30)] {
        let desk = build_client(cluster, cluster.banks.len(), skew_seconds);
        let (parameters, started_at) = (build_parameters(name), cluster.lock_world().now);
        let job = desk.create_job(&parameters, cluster.get_deadline()).await;
        let opened_at = job.unwrap().instance.get_opening_time();
        let expected = started_at..=cluster.lock_world().now;
        assert!(expected.contains(&opened_at), "{name}: {opened_at:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn adjacent_exports_with_a_slightly_fast_clock_omit_no_result() {
    let cluster = &Cluster::start_default().await;
    let client = &build_client(cluster, cluster.desk.get_member().0 as usize, 1);
    let since = format_time(cluster.desk.get_wall_time());
    let job = cluster.create_job(&build_parameters("job")).await.unwrap();
    cluster.submit_inputs(&job, 0..3, 1).await;
    let finish_job = async {
        tokio::time::sleep(Duration::from_millis(100)).await;
        cluster.submit_inputs(&job, 3..4, 1).await;
        cluster.wait_for_result(&job).await.unwrap();
    };
    let ((until, first_ids), ()) =
        tokio::join!(export_results_as(cluster, client, since), finish_job);
    sleep_seconds(10).await;
    let (_, second_ids) = export_results_as(cluster, client, until).await;
    assert!([first_ids, second_ids].concat().contains(&"job".to_owned()));
}
