//! A party that has synced its registers before it has compared its clock decides nothing by that clock.

use std::cell::Cell;
use std::time::Duration;

use quorate_api::refusal::Refusal;
use quorate_api::request::{RequestBody, ResponseBody};
use quorate_client::{AmendmentOptions, Job, JobId, Policy};
use quorate_protocol::message::Message;
use quorate_types::time::Timestamp;

use crate::amendments::{amend_list, create_series, restate_occurrence, submit_inputs};
use crate::cluster::{Cluster, JOB_DEADLINE, build_parameters, get_refusal, sleep_seconds};
use crate::world::Packet;

impl Cluster {
    /// Restarts party 0 with a clock that is ahead by `skew_seconds`.
    fn restart_with_skew(&self, skew_seconds: i64) {
        self.stop_parties([0]);
        self.start_parties([0]);
        let world = &mut *self.lock_world();
        let wall_time = Timestamp(world.now.0.saturating_add_signed(skew_seconds * 1_000_000));
        (world.nodes[0].party.as_mut().unwrap()).set_wall_time(world.now, wall_time);
    }

    /// Runs `steps` while party 0 reads only the clock of party 1, which confirms no wrong clock.
    async fn run_without_clocks<T>(&self, steps: impl Future<Output = T>) -> T {
        (self.run_with_drops(is_withheld_heartbeat, steps)).await
    }

    /// Restarts party 0 with `skew_seconds`, and runs `steps`. Its clock stays unconfirmed for the first 3 s of them.
    async fn run_with_late_confirmation<T>(
        &self,
        skew_seconds: i64,
        steps: impl Future<Output = T>,
    ) -> T {
        self.restart_with_skew(skew_seconds);
        self.run_without_clocks(self.wait_for_sync()).await;
        tokio::join!(steps, self.run_without_clocks(sleep_seconds(3))).0
    }

    /// Returns once party 0 has synced, and asserts that its clock is unconfirmed.
    async fn wait_for_sync(&self) {
        sleep_seconds(1).await;
        let status = self.send_request(0, RequestBody::GetPartyStatus).await;
        assert!(matches!(status, ResponseBody::PartyStatus(status) if status.is_ready));
        let time = self.send_request(0, RequestBody::GetTime).await;
        assert!(matches!(time, ResponseBody::Time(None)));
    }

    async fn sleep_until(&self, time: Timestamp) {
        tokio::time::sleep(time - self.desk.compute_deadline(Duration::ZERO)).await;
    }
}

fn is_withheld_heartbeat(sender: usize, receiver: usize, message: &Message) -> bool {
    match message {
        Message::Heartbeat(_) => receiver == 0 && sender > 1,
        Message::Forward(forward) => {
            Message::from_frame(forward.frame.clone()).is_ok_and(|message| {
                is_withheld_heartbeat(forward.source.to_index(), receiver, &message)
            })
        }
        _ => false,
    }
}

fn is_heartbeat(_: usize, _: usize, message: &Message) -> bool {
    matches!(message, Message::Heartbeat(_))
}

fn get_series_id(series: &Job) -> JobId {
    series.get_id().with_occurrence(None)
}

#[tokio::test(start_paused = true)]
async fn a_slow_clock_cancels_no_due_job() {
    let cluster = &Cluster::start_default().await;
    let job = cluster.create_job(&build_parameters("job")).await.unwrap();
    cluster.submit_inputs(&job, 0..3, 1).await;
    cluster.stop_parties(0..4);
    tokio::time::sleep(2 * JOB_DEADLINE).await;
    cluster.start_parties(1..4);
    cluster.restart_with_skew(-7200);
    // The peers read no clock either, so that none of them closes the job first.
    let id = job.get_id();
    let (outcome, ()) = tokio::join!(
        cluster.desk.cancel_job(&id, cluster.get_deadline()),
        cluster.run_with_drops(is_heartbeat, sleep_seconds(3))
    );
    assert_eq!(get_refusal(outcome), Refusal::AlreadyDue(id));
    assert_eq!(cluster.wait_for_total(&job).await, 3);
}

#[tokio::test(start_paused = true)]
async fn an_unconfirmed_clock_blocks_no_cancellation() {
    let cluster = &Cluster::start_default().await;
    let job = cluster.create_job(&build_parameters("job")).await.unwrap();
    cluster.stop_parties([3]);
    cluster.restart_with_skew(7200);
    let steps = async {
        cluster.wait_for_sync().await;
        (cluster
            .desk
            .cancel_job(&job.get_id(), cluster.get_deadline()))
        .await
    };
    cluster.run_without_clocks(steps).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_fast_clock_refuses_no_restatement_for_good() {
    let mut cluster = Cluster::start_default().await;
    let policy = Policy {
        restatement_window_seconds: 100,
        ..Policy::new_for_local_cluster()
    };
    (0..4).for_each(|bank| cluster.set_policy(bank, policy.clone()));
    let series = create_series(&cluster, None).await;
    submit_inputs(&cluster, &series, 1, 0..4).await;
    cluster.wait_for_result(&series).await.unwrap();
    cluster.stop_parties([3]);
    let restatement = restate_occurrence(&cluster, "hourly@1", "fix");
    let outcome = cluster.run_with_late_confirmation(200, restatement).await;
    outcome.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_fast_clock_ends_no_chain_of_amendments() {
    let cluster = &Cluster::start_default().await;
    let series = create_series(cluster, None).await;
    submit_inputs(cluster, &series, 1, 0..4).await;
    let request = RequestBody::GetSlot(series.get_id().with_occurrence(Some(2)));
    let answer = cluster.send_request(0, request);
    cluster.run_with_late_confirmation(7200, answer).await;
    assert_eq!(
        amend_list(cluster, 0..99).await.instance.occurrence,
        Some(2)
    );
}

#[tokio::test(start_paused = true)]
async fn a_fast_clock_delays_no_amendment_past_its_confirmation() {
    let cluster = &Cluster::start_default().await;
    let series = create_series(cluster, None).await;
    submit_inputs(cluster, &series, 1, 0..4).await;
    cluster.stop_parties([3]);
    let amendment = async {
        let deadline = cluster.desk.compute_deadline(Duration::from_secs(8));
        let options = AmendmentOptions {
            deadline: Some(Duration::from_secs(15)),
            ..AmendmentOptions::default()
        };
        let id = get_series_id(&series);
        (cluster.desk.amend_series(&id, options, None, deadline)).await
    };
    let job = cluster.run_with_late_confirmation(7200, amendment).await;
    assert_eq!(job.unwrap().instance.occurrence, Some(2));
}

#[tokio::test(start_paused = true)]
async fn a_slow_clock_amends_no_occurrence_that_has_opened() {
    let cluster = &Cluster::start_default().await;
    let series = create_series(cluster, None).await;
    submit_inputs(cluster, &series, 1, 0..4).await;
    // The outage begins as the client sends its proposal.
    let has_stopped = Cell::new(false);
    let stop_at_proposal = |packet| {
        if matches!(&packet, Packet::Request(_, _, request) if matches!(request.body, RequestBody::AmendSeries { .. }))
            && !has_stopped.replace(true)
        {
            cluster.stop_parties(0..4);
        }
        vec![packet]
    };
    let outage = async {
        let next = series.with_occurrence(2).unwrap();
        let opening = cluster.sleep_until(next.instance.get_opening_time());
        cluster.run_with_edits(stop_at_proposal, opening).await;
        assert!(has_stopped.get());
        cluster.start_parties(1..4);
        cluster.restart_with_skew(-7200);
        cluster.run_with_drops(is_heartbeat, sleep_seconds(3)).await;
    };
    let (job, ()) = tokio::join!(amend_list(cluster, 0..99), outage);
    assert_eq!(job.instance.occurrence, Some(3));
}
