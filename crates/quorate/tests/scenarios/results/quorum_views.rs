//! One party's view never overrides a quorum's, and an answer without a quorum says so.

use std::time::Duration;

use quorate_client::{
    AmendmentOptions, ClientError, InputValues, Job, JobId, JobState, JobStatus, ListOptions,
};
use quorate_component::storage::BlobName;
use quorate_engine::engine::Message::Job as JobMessage;
use quorate_protocol::directory::DirectoryConfig;
use quorate_protocol::message::Message;

use crate::amendments::{
    amend_list, choose_parameters, create_series, submit_input, submit_inputs,
};
use crate::cluster::{Cluster, build_parameters, sleep_seconds};
use crate::world::LATENCY;

impl Cluster {
    /// Restarts party 0 with a clock that is ahead by `offset`.
    async fn restart_with_fast_clock(&self, offset: Duration) {
        self.stop_parties([0]);
        self.start_parties([0]);
        {
            let world = &mut *self.lock_world();
            let party = world.nodes[0].party.as_mut().unwrap();
            party.set_wall_time(world.now, world.now + offset);
        }
        sleep_seconds(1).await;
    }

    /// Runs `steps` while party 0, which answers clients first, reaches no peer.
    async fn run_with_isolated_party<T>(&self, steps: impl Future<Output = T>) -> T {
        (self.run_with_drops(|sender, receiver, _| sender == 0 || receiver == 0, steps)).await
    }

    async fn read_status(&self, id: &str) -> JobStatus {
        let (id, deadline) = (parse_id(id), self.get_deadline());
        self.desk.get_status(&id, deadline).await.unwrap()
    }

    async fn find_last_finished(&self) -> Result<JobId, ClientError> {
        let (id, deadline) = (parse_id("hourly"), self.get_deadline());
        self.desk.find_last_finished(&id, None, deadline).await
    }
}

fn parse_id(text: &str) -> JobId {
    text.parse().unwrap()
}

#[tokio::test(start_paused = true)]
async fn a_result_that_too_few_parties_can_store_is_not_finished() {
    let cluster = Cluster::start_default().await;
    let series = create_series(&cluster, None).await;
    submit_inputs(&cluster, &series, 1, 0..4).await;
    submit_inputs(&cluster, &series, 2, 0..3).await;
    let set_disks_full = |is_full| {
        (cluster.lock_world().nodes[2..].iter_mut()).for_each(|node| node.is_disk_full = is_full)
    };
    set_disks_full(true);
    sleep_seconds(8).await;
    let status = cluster.read_status("hourly@2").await;
    assert_eq!(
        (status.state, status.finished_at, status.has_quorum),
        (JobState::Running, None, true)
    );
    let last_id = cluster.find_last_finished().await.unwrap();
    assert_eq!(last_id, parse_id("hourly@1"));

    set_disks_full(false);
    let job = series.with_occurrence(2).unwrap();
    cluster.wait_for_result(&job).await.unwrap();
    assert_eq!(cluster.find_last_finished().await.unwrap(), job.get_id());
    assert_eq!(
        cluster.read_status("hourly@2").await.state,
        JobState::Finished
    );
}

#[tokio::test(start_paused = true)]
async fn the_last_result_is_not_skipped_while_restarted_parties_load_its_job() {
    let directory = DirectoryConfig {
        archive_delay: Duration::from_secs(1),
        ..DirectoryConfig::default()
    };
    let cluster = Cluster::start_with(4, 1, directory).await;
    let series = create_series(&cluster, None).await;
    submit_inputs(&cluster, &series, 1, 0..4).await;
    submit_inputs(&cluster, &series, 2, 0..4).await;
    sleep_seconds(10).await;
    assert_eq!(cluster.count_archived_jobs(), [1; 4]);
    // Without its program, no party completes the loading of the unarchived job.
    cluster.stop_parties(0..4);
    let program = BlobName::Content(series.instance.get_specification().program.digest);
    for node in &mut cluster.lock_world().nodes {
        node.blobs.remove(&program).unwrap();
    }
    cluster.start_parties(0..4);
    match cluster.find_last_finished().await {
        Ok(id) => assert_eq!(id, parse_id("hourly@2")),
        Err(error) => assert_eq!(error.get_exit_status(), 3),
    }
}

#[tokio::test(start_paused = true)]
async fn one_fast_clock_neither_makes_a_job_due_nor_selects_an_occurrence() {
    let cluster = Cluster::start_default().await;
    create_series(&cluster, None).await;
    let steps = async {
        cluster
            .restart_with_fast_clock(Duration::from_secs(25))
            .await;
        for id in ["hourly@1", "hourly"] {
            let status = cluster.read_status(id).await;
            assert_eq!(
                (status.id, status.state, status.due_at),
                (parse_id("hourly@1"), JobState::Collecting, None)
            );
        }
    };
    cluster.run_with_isolated_party(steps).await;
}

#[tokio::test(start_paused = true)]
async fn one_fast_clock_lists_no_unopened_occurrence() {
    let cluster = Cluster::start_default().await;
    let series = create_series(&cluster, None).await;
    submit_inputs(&cluster, &series, 1, 0..4).await;
    let steps = async {
        cluster
            .restart_with_fast_clock(Duration::from_secs(3600))
            .await;
        let options = ListOptions::default();
        let jobs = cluster.desk.list_job_page(&options, cluster.get_deadline());
        let ids = Vec::from_iter(jobs.await.unwrap().into_iter().map(|job| job.id));
        assert_eq!(ids, [parse_id("hourly@1")]);
    };
    cluster.run_with_isolated_party(steps).await;
}

#[tokio::test(start_paused = true)]
async fn a_party_that_has_missed_an_amendment_decides_no_read() {
    let cluster = Cluster::start_default().await;
    let series = create_series(&cluster, None).await;
    sleep_seconds(1).await;
    let (desk, id) = (&cluster.desk, parse_id("hourly@2"));
    let steps = async {
        amend_list(&cluster, 0..99).await;
        let options = AmendmentOptions {
            deadline: Some(Duration::from_secs(15)),
            ..AmendmentOptions::default()
        };
        let (series_id, deadline) = (parse_id("hourly"), cluster.get_deadline());
        let amendment = desk.amend_series(&series_id, options, None, deadline);
        let amended = amendment.await.unwrap();
        let job = desk.get_job(&id, deadline).await.unwrap();
        assert_eq!(job.require_counterparties().unwrap().len(), 99);

        let old_deadline = series.with_occurrence(2).unwrap().instance.get_deadline();
        tokio::time::sleep(old_deadline - desk.compute_deadline(Duration::ZERO)).await;
        let status = cluster.read_status("hourly@2").await;
        assert_eq!(
            (status.state, status.deadline_at),
            (JobState::Collecting, amended.instance.get_deadline())
        );
    };
    cluster.run_with_isolated_party(steps).await;
}

#[tokio::test(start_paused = true)]
async fn a_read_that_cannot_say_that_it_lacks_a_quorum_times_out() {
    let cluster = Cluster::start_default().await;
    create_series(&cluster, None).await;
    sleep_seconds(1).await;
    cluster.stop_parties(1..4);
    let (desk, timeout) = (&cluster.desk, Duration::from_secs(5));
    let options = ListOptions {
        series: Some(parse_id("other")),
        ..ListOptions::default()
    };
    let (id, deadline) = (parse_id("hourly@2"), desk.compute_deadline(timeout));
    let (page, job, statuses) = tokio::join!(
        desk.list_job_page(&options, deadline),
        desk.get_job(&id, deadline),
        desk.list_jobs(deadline)
    );
    assert_eq!(page.unwrap_err().get_exit_status(), 3);
    assert_eq!(job.unwrap_err().get_exit_status(), 3);
    assert!(!statuses.unwrap()[0].has_quorum);
}

#[tokio::test(start_paused = true)]
async fn the_timeout_of_a_page_counts_the_parties_that_answered() {
    let cluster = Cluster::start_default().await;
    create_series(&cluster, None).await;
    sleep_seconds(1).await;
    cluster.stop_parties(2..4);
    let message = cluster.find_last_finished().await.unwrap_err().to_string();
    assert!(message.ends_with(": 2 parties answered"), "{message}");
}

fn is_checkpoint(name: &BlobName) -> bool {
    matches!(name, BlobName::Checkpoint(_))
}

/// Fills the disks of the first `party_count` parties after their first checkpoint, and returns the status of the job.
async fn hold_at_first_checkpoint(cluster: &Cluster, party_count: usize) -> JobStatus {
    while !(cluster.lock_world().nodes[..party_count].iter()).all(|node| node.is_disk_full) {
        for node in &mut cluster.lock_world().nodes {
            node.is_disk_full = node.blobs.keys().any(is_checkpoint);
        }
        tokio::time::sleep(LATENCY / 2).await;
    }
    let status = cluster.read_status("hourly@1").await;
    assert!(
        status.state == JobState::Running && status.committed_layer > 0,
        "{status:?}"
    );
    status
}

/// The restarted parties hear nothing of each other's jobs, or cannot store a snapshot.
#[tokio::test(start_paused = true)]
async fn the_committed_layer_does_not_fall_after_a_lost_snapshot_and_a_total_restart() {
    for has_messages in [false, true] {
        for down_seconds in [0, 15] {
            check_layer_after_lost_snapshot(has_messages, down_seconds).await;
        }
    }
}

async fn check_layer_after_lost_snapshot(has_messages: bool, down_seconds: u64) {
    let cluster = Cluster::start_default().await;
    let series = create_series(&cluster, None).await;
    cluster.stop_parties([3]);
    submit_inputs(&cluster, &series, 1, 0..4).await;
    let status = hold_at_first_checkpoint(&cluster, 3).await;
    cluster.stop_parties(0..3);
    tokio::time::sleep(2 * LATENCY).await;
    sleep_seconds(down_seconds).await;
    // Full disks keep the parties from another commit.
    (cluster.lock_world().nodes.iter_mut()).for_each(|node| node.is_disk_full = has_messages);
    (cluster.lock_world().nodes[0].blobs).retain(|name, _| !is_checkpoint(name));
    let restart = async {
        cluster.start_parties(0..4);
        sleep_seconds(3).await;
        cluster.read_status("hourly@1").await
    };
    let is_job_message = move |_, _, message: &Message| {
        !has_messages && matches!(message, Message::Engine(JobMessage { .. }))
    };
    let later = cluster.run_with_drops(is_job_message, restart).await;
    assert!(
        !later.has_quorum || later.committed_layer >= status.committed_layer,
        "the committed layer has fallen: {later:?} after {status:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn the_committed_layer_does_not_fall_after_a_total_restart() {
    for is_dealt in [false, true] {
        let parameters = choose_parameters(is_dealt);
        let cluster = Cluster::start_with_parameters(parameters, DirectoryConfig::default()).await;
        let series = create_series(&cluster, None).await;
        for bank in 0..4 {
            submit_input(&cluster, &series, bank, 1).await.unwrap();
        }
        let status = hold_at_first_checkpoint(&cluster, 4).await;
        cluster.stop_parties(0..4);
        tokio::time::sleep(2 * LATENCY).await;
        (cluster.lock_world().nodes.iter_mut()).for_each(|node| node.is_disk_full = false);
        let check_status = async || {
            let later = cluster.read_status("hourly@1").await;
            assert!(
                !later.has_quorum || later.committed_layer >= status.committed_layer,
                "{later:?} after {status:?}"
            );
            later.has_quorum
        };
        let restart = async {
            cluster.start_parties(0..4);
            check_status().await
        };
        cluster.run_with_drops(|_, _, _| true, restart).await;
        while !check_status().await {}
    }
}

#[tokio::test(start_paused = true)]
async fn the_collecting_jobs_are_listed_without_the_others() {
    let cluster = Cluster::start_default().await;
    let mut jobs = Vec::new();
    for name in ["first", "finished", "second", "third"] {
        jobs.push(cluster.create_job(&build_parameters(name)).await.unwrap());
    }
    cluster.submit_inputs(&jobs[0], [1], 1).await;
    let steps = async {
        cluster.stop_parties([0]);
        cluster.submit_inputs(&jobs[1], 0..4, 1).await;
        cluster.wait_for_total(&jobs[1]).await;
        cluster.start_parties([0]);
        let options = ListOptions {
            collecting: true,
            after: Some(parse_id("third")),
            ..ListOptions::default()
        };
        let listing = cluster.desk.list_job_page(&options, cluster.get_deadline());
        listing.await.unwrap()
    };
    let page = cluster.run_with_isolated_party(steps).await;
    let ids = Vec::from_iter(page.iter().map(|status| status.id.to_string()));
    assert_eq!(ids, ["second", "first"]);
    assert_eq!(page[1].absent_banks, ["bank-01", "bank-03", "bank-04"]);
}

#[tokio::test(start_paused = true)]
async fn a_party_that_has_missed_a_deletion_adds_no_job_to_the_list() {
    let directory = DirectoryConfig {
        retention: Duration::from_secs(20),
        ..DirectoryConfig::default()
    };
    let cluster = Cluster::start_with(4, 1, directory).await;
    let mut parameters = build_parameters("open");
    parameters.deadline *= 100;
    cluster.create_job(&parameters).await.unwrap();
    let job = cluster.create_job(&build_parameters("old")).await.unwrap();
    cluster.submit_inputs(&job, 0..4, 1).await;
    cluster.wait_for_total(&job).await;
    let steps = async {
        sleep_seconds(60).await;
        for limit in [None, Some(1)] {
            let options = ListOptions {
                limit,
                ..ListOptions::default()
            };
            let page = cluster.desk.list_job_page(&options, cluster.get_deadline());
            let jobs = (page.await.unwrap().into_iter()).map(|job| (job.id, job.has_quorum));
            assert_eq!(Vec::from_iter(jobs), [(parse_id("open"), true)]);
        }
    };
    cluster.run_with_isolated_party(steps).await;
}

/// Sleeps until `offset` after the opening of the occurrence `number` of `series`.
async fn sleep_until_opening(cluster: &Cluster, series: &Job, number: u32, offset: Duration) {
    let job = series.with_occurrence(number).unwrap();
    let now = cluster.lock_world().now;
    tokio::time::sleep(job.instance.get_opening_time() + offset - now).await;
}

#[tokio::test(start_paused = true)]
#[ignore = "second tier"]
async fn isolated_parties_that_answer_first_select_no_occurrence() {
    for has_ended in [false, true] {
        let cluster = &Cluster::start_with(8, 2, DirectoryConfig::default()).await;
        let series = create_series(cluster, None).await;
        sleep_seconds(1).await;
        let steps = async {
            sleep_until_opening(cluster, &series, 3, Duration::from_secs(1)).await;
            if has_ended {
                let (id, deadline) = (parse_id("hourly"), cluster.get_deadline());
                cluster.desk.cancel_job(&id, deadline).await.unwrap();
            }
            sleep_until_opening(cluster, &series, 4, Duration::from_secs(1)).await;
            cluster.read_status("hourly").await
        };
        let is_dropped = |sender, receiver, _: &_| sender < 3 || receiver < 3;
        let status = cluster.run_with_drops(is_dropped, steps).await;
        let expected = match has_ended {
            true => (parse_id("hourly@3"), JobState::Failed, true),
            false => (parse_id("hourly@4"), JobState::Collecting, true),
        };
        assert_eq!((status.id, status.state, status.has_quorum), expected);
        cluster.stop_parties(0..8);
    }
}

#[tokio::test(start_paused = true)]
async fn below_quorum_an_occurrence_that_no_party_has_opened_has_a_status() {
    let cluster = &Cluster::start_default().await;
    let series = create_series(cluster, None).await;
    sleep_seconds(1).await;
    cluster.stop_parties(2..4);
    sleep_until_opening(cluster, &series, 4, Duration::from_secs(1)).await;
    let statuses = tokio::join!(
        cluster.read_status("hourly"),
        cluster.read_status("hourly@4"),
        cluster.read_status("hourly@3")
    );
    let actual = <[_; 3]>::from(statuses).map(|status| {
        (
            status.id,
            status.state,
            status.due_at.is_some(),
            status.has_quorum,
        )
    });
    let current = (parse_id("hourly@4"), JobState::Collecting, false, false);
    let missed = (parse_id("hourly@3"), JobState::Paused, true, false);
    assert_eq!(actual, [current.clone(), current, missed]);
}

#[tokio::test(start_paused = true)]
async fn the_status_of_a_plain_id_is_that_of_the_occurrence_at_the_start_of_the_command() {
    let cluster = &Cluster::start_default().await;
    let series = create_series(cluster, None).await;
    sleep_until_opening(cluster, &series, 2, Duration::from_secs(1)).await;
    let client = cluster
        .desk
        .clone()
        .with_elapsed_time(Duration::from_secs(2));
    let status = (client.get_status(&parse_id("hourly"), cluster.get_deadline())).await;
    assert_eq!(status.unwrap().id, parse_id("hourly@1"));
    assert_eq!(cluster.read_status("hourly").await.id, parse_id("hourly@2"));
}

#[tokio::test(start_paused = true)]
async fn a_party_that_has_missed_a_replacement_does_not_decide_whether_ids_were_skipped() {
    let cluster = Cluster::start_default().await;
    let job = (cluster.create_job(&build_parameters("daily")).await).unwrap();
    let submit_values = async |skipping_bank| {
        for bank in 1..3 {
            let mut values = InputValues::from(vec![1; 3]);
            values
                .skipped_ids
                .extend((bank == skipping_bank).then(|| "X".to_owned()));
            (cluster.banks[bank]
                .submit_input(&job, values, true, cluster.get_deadline())
                .await)
                .unwrap();
        }
    };
    submit_values(1).await;
    cluster.run_with_isolated_party(submit_values(2)).await;
    cluster.submit_inputs(&job, [0, 3], 1).await;
    let result = cluster.wait_for_result(&job).await.unwrap();
    assert_eq!(result.skipping_banks, ["bank-03"]);
}
