//! Parties that may lack decisions confirm nothing.

use std::cell::RefCell;
use std::time::Duration;

use quorate_api::request::ResponseBody;
use quorate_client::{JobId, JobState, ListOptions, ResultCursor};

use crate::amendments::{create_series, submit_input, submit_inputs};
use crate::cluster::{Cluster, build_parameters, sleep_seconds};
use crate::world::{LATENCY, Packet};

impl Cluster {
    /// Runs `command`, and restarts all parties without the records that they have written since the tick
    /// before the first response for which `is_confirmation` holds. They keep their votes, and lose the decision.
    async fn confirm_before_power_loss<T>(
        &self,
        is_confirmation: fn(&ResponseBody) -> bool,
        command: impl Future<Output = T>,
    ) -> T {
        let records = RefCell::new(Vec::new());
        let is_confirmation = |packet: &Packet| matches!(packet, Packet::Response(_, response) if is_confirmation(&response.body));
        let copy_records = async {
            while !self.lock_world().packets.iter().any(is_confirmation) {
                let copies = (self.lock_world().nodes.iter())
                    .map(|node| node.stored.records.clone())
                    .collect();
                records.replace(copies);
                tokio::time::sleep(LATENCY / 2).await;
            }
        };
        let (output, ()) = tokio::join!(command, copy_records);
        self.stop_parties(0..4);
        {
            let world = &mut *self.lock_world();
            world.packets.clear();
            for (node, records) in world.nodes.iter_mut().zip(records.take()) {
                node.stored.records = records;
            }
        }
        self.start_parties(0..4);
        output
    }
}

fn parse_id(text: &str) -> JobId {
    text.parse().unwrap()
}

#[tokio::test(start_paused = true)]
async fn a_confirmed_creation_is_listed_after_a_power_loss() {
    let cluster = Cluster::start_default().await;
    cluster.create_job(&build_parameters("old")).await.unwrap();
    sleep_seconds(1).await;
    let parameters = build_parameters("new");
    let is_definition = |body: &_| matches!(body, ResponseBody::Definition(_));
    let creation =
        cluster.confirm_before_power_loss(is_definition, cluster.create_job(&parameters));
    creation.await.unwrap();
    let jobs = cluster
        .desk
        .list_jobs(cluster.get_deadline())
        .await
        .unwrap();
    let jobs = Vec::from_iter(jobs.into_iter().map(|job| (job.id, job.has_quorum)));
    assert_eq!(jobs, [(parse_id("new"), true), (parse_id("old"), true)]);
}

#[tokio::test(start_paused = true)]
async fn a_confirmed_cancellation_holds_after_a_power_loss() {
    let cluster = Cluster::start_default().await;
    let series = create_series(&cluster, None).await;
    submit_input(&cluster, &series, 1, 1).await.unwrap();
    sleep_seconds(1).await;
    let (id, deadline) = (series.get_id(), cluster.get_deadline());
    let is_done = |body: &_| matches!(body, ResponseBody::Done);
    let cancellation =
        cluster.confirm_before_power_loss(is_done, cluster.desk.cancel_job(&id, deadline));
    cancellation.await.unwrap();
    // The parties complete their syncs, and cannot write the recovered votes for a second.
    let delay_votes = async {
        for (delay, is_log_full) in [(3 * LATENCY / 2, true), (Duration::from_secs(1), false)] {
            tokio::time::sleep(delay).await;
            (cluster.lock_world().nodes.iter_mut()).for_each(|node| node.is_log_full = is_log_full);
        }
    };
    let ((), status, submission) = tokio::join!(
        delay_votes,
        cluster.desk.get_status(&id, deadline),
        submit_input(&cluster, &series, 0, 1)
    );
    let status = status.unwrap();
    assert!(status.is_cancelled && status.has_quorum, "{status:?}");
    assert_eq!(submission.unwrap_err().get_exit_status(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_crash_between_the_release_and_the_commit_of_a_result_keeps_its_time() {
    let cluster = Cluster::start_default().await;
    let job = cluster.create_job(&build_parameters("job")).await.unwrap();
    let is_share = |packet: &Packet| matches!(packet, Packet::Response(_, response) if matches!(response.body, ResponseBody::ResultShare(_)));
    let stop_at_release = async {
        while (cluster.lock_world().packets.iter())
            .filter(|packet| is_share(packet))
            .count()
            < 3
        {
            tokio::time::sleep(LATENCY / 2).await;
        }
        cluster.stop_parties(0..4);
    };
    let submissions = cluster.submit_inputs(&job, 0..4, 1);
    let (total, (), ()) = tokio::join!(cluster.wait_for_total(&job), submissions, stop_at_release);
    assert_eq!(total, 4);
    let received_at = cluster.desk.get_wall_time();
    sleep_seconds(20).await;
    cluster.start_parties(0..4);
    sleep_seconds(10).await;
    let (id, deadline) = (job.get_id(), cluster.get_deadline());
    let status = cluster.desk.get_status(&id, deadline).await.unwrap();
    assert!(status.finished_at.unwrap() <= received_at, "{status:?}");
}

#[tokio::test(start_paused = true)]
async fn a_page_that_lacks_opened_occurrences_has_no_quorum() {
    let cluster = Cluster::start_default().await;
    let series = create_series(&cluster, None).await;
    submit_inputs(&cluster, &series, 1, 0..4).await;
    cluster.wait_for_result(&series).await.unwrap();
    let list_jobs = async || {
        let options = ListOptions::default();
        let page = cluster.desk.list_job_page(&options, cluster.get_deadline());
        page.await.unwrap()
    };
    let steps = async {
        let opened_at = (series.with_occurrence(4).unwrap().instance).get_opening_time();
        tokio::time::sleep(opened_at - cluster.desk.get_wall_time()).await;
        list_jobs().await
    };
    let page = cluster.run_with_drops(|_, _, _| true, steps).await;
    assert!(
        page.len() < 4 && page.iter().all(|job| !job.has_quorum),
        "{page:?}"
    );
    let page = list_jobs().await;
    assert!(
        page.len() >= 4 && page.iter().all(|job| job.has_quorum),
        "{page:?}"
    );
    assert_eq!(page.last().unwrap().state, JobState::Finished);
}

#[tokio::test(start_paused = true)]
async fn a_follower_of_a_series_waits_while_the_parties_time_is_unknown() {
    let cluster = Cluster::start_default().await;
    let series = create_series(&cluster, None).await;
    submit_inputs(&cluster, &series, 1, 0..4).await;
    cluster.wait_for_result(&series).await.unwrap();
    cluster.stop_parties(0..4);
    tokio::time::sleep(2 * LATENCY).await;
    cluster.start_parties([0]);
    let mut cursor = ResultCursor::new(parse_id("hourly"), None);
    let restore_quorum = async {
        let opened_at = (series.with_occurrence(3).unwrap().instance).get_opening_time();
        tokio::time::sleep(opened_at - cluster.desk.get_wall_time()).await;
        cluster.start_parties(1..4);
    };
    let follower = (cluster.desk).wait_for_next_result(&mut cursor, Duration::from_secs(2));
    let (result, ()) = tokio::join!(follower, restore_quorum);
    assert_eq!(
        result.unwrap().unwrap().unwrap().job.get_id(),
        series.get_id()
    );
}
