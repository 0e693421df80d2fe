//! The limit of active jobs holds for concurrent creations and for amendments.

use std::time::Duration;

use quorate_api::limits::MAX_ACTIVE_JOB_COUNT;
use quorate_api::refusal::Refusal;
use quorate_api::request::RequestBody;
use quorate_circuit::report::MAX_REPORT_COUNT;
use quorate_client::{AmendmentOptions, ClientError, Job, JobOptions, JobParameters, ListSource};
use quorate_protocol::message::Message;
use quorate_types::ids::PartyId;
use tokio::task::{JoinHandle, JoinSet};

use crate::cluster::{Cluster, build_parameters, get_refusal, sleep_seconds};
use crate::completeness::wait_until_complete;
use crate::packet_filter::has_job_register;
use crate::world::{LATENCY, Packet};

const LIST: &str = "counterparty_id\nA\n";
const MAX_SET_COUNT: usize = MAX_ACTIVE_JOB_COUNT / MAX_REPORT_COUNT;

fn build_reports() -> String {
    String::from_iter((0..MAX_REPORT_COUNT).map(|index| format!("[[report]]\nname = 'r{index}'\n")))
}

fn build_set(index: usize) -> JobParameters {
    let mut options = JobOptions {
        reports: Some(build_reports()),
        ..JobOptions::default()
    };
    let list = options.parse_list("list", LIST.as_bytes()).unwrap();
    options
        .build_report(format!("set-{index}").parse().unwrap(), list)
        .unwrap()
}

#[tokio::test(start_paused = true)]
async fn concurrent_creations_fill_the_limit_and_no_refused_job_exists() {
    let cluster = &Cluster::start_default().await;
    let mut creations = JoinSet::new();
    for index in 0..2 * MAX_SET_COUNT {
        let (desk, deadline) = (cluster.desk.clone(), cluster.get_deadline());
        creations.spawn(async move { desk.create_job(&build_set(index), deadline).await });
    }
    let (created, refused): (Vec<_>, Vec<_>) = creations
        .join_all()
        .await
        .into_iter()
        .partition(Result::is_ok);
    assert_eq!(created.len(), MAX_SET_COUNT);
    for outcome in refused {
        assert_eq!(get_refusal(outcome), Refusal::TooManyJobs);
    }
    sleep_seconds(1).await;
    let jobs = cluster.desk.list_jobs(cluster.get_deadline()).await;
    assert_eq!(jobs.unwrap().len(), MAX_SET_COUNT);
}

#[tokio::test(start_paused = true)]
async fn no_blob_counts_as_missing_while_open_sets_fill_the_limit() {
    let cluster = &Cluster::start_default().await;
    for index in 0..MAX_SET_COUNT {
        let parameters = JobParameters {
            deadline: Duration::from_secs(3600),
            ..build_set(index)
        };
        cluster.create_job(&parameters).await.unwrap();
    }
    wait_until_complete(cluster).await;
    let status = cluster
        .desk
        .get_cluster_status(cluster.get_deadline())
        .await;
    assert!((status.unwrap().parties.iter()).all(|party| party.is_safe_to_stop));
}

#[tokio::test(start_paused = true)]
async fn the_reports_of_an_amendment_count_before_its_occurrence_opens() {
    let cluster = &Cluster::start_default().await;
    let amend_series = async |name: &str| {
        let options = AmendmentOptions {
            reports: Some(build_reports()),
            ..AmendmentOptions::default()
        };
        let list = Some(ListSource::File("list".to_owned(), LIST.into()));
        let id = name.parse().unwrap();
        cluster
            .desk
            .amend_series(&id, options, list, cluster.get_deadline())
            .await
    };
    for name in ["first", "second"] {
        let mut parameters = build_parameters(name);
        parameters.deadline = Duration::from_secs(600);
        parameters.set_period(Duration::from_secs(3600), None);
        cluster.create_job(&parameters).await.unwrap();
    }
    for index in 0..MAX_SET_COUNT - 2 {
        cluster.create_job(&build_set(index)).await.unwrap();
    }
    cluster
        .create_job(&build_parameters("single"))
        .await
        .unwrap();
    amend_series("first").await.unwrap();
    cluster.stop_parties(0..4);
    cluster.start_parties(0..4);
    assert_eq!(
        get_refusal(amend_series("second").await),
        Refusal::TooManyJobs
    );
    amend_series("first").await.unwrap();
}

async fn create_sets(cluster: &Cluster, indices: std::ops::Range<usize>) {
    for index in indices {
        cluster.create_job(&build_set(index)).await.unwrap();
    }
}

async fn count_jobs(cluster: &Cluster) -> usize {
    sleep_seconds(5).await;
    let jobs = cluster.desk.list_jobs(cluster.get_deadline()).await;
    jobs.unwrap().len()
}

#[tokio::test(start_paused = true)]
async fn a_restarted_quorum_that_lacks_the_programs_admits_no_further_set() {
    let cluster = &Cluster::start_default().await;
    create_sets(cluster, 0..MAX_SET_COUNT).await;
    cluster.stop_parties(0..4);
    (cluster.lock_world().nodes[..3].iter_mut()).for_each(|node| node.blobs.clear());
    cluster.start_parties(0..3);
    assert!(cluster.create_job(&build_parameters("x")).await.is_err());
    cluster.start_parties([3]);
    let outcome = cluster.create_job(&build_parameters("x")).await;
    assert_eq!(get_refusal(outcome), Refusal::TooManyJobs);
}

#[tokio::test(start_paused = true)]
#[ignore = "second tier"]
async fn a_quorum_whose_members_have_each_missed_a_set_admits_no_further_one() {
    let cluster = &Cluster::start_default().await;
    create_sets(cluster, 3..MAX_SET_COUNT).await;
    let has_missed_set = |receiver: usize, message: &Message| {
        receiver < 3 && has_job_register(message, &format!("set-{}", 100 + receiver))
    };
    let miss_sets = async {
        for index in 0..3 {
            let is_cut = |sender, receiver, _: &Message| sender == index || receiver == index;
            cluster.lock_world().nodes[index].ignores_clients = true;
            let create_set = async {
                sleep_seconds(5).await;
                create_sets(cluster, 100 + index..101 + index).await;
            };
            cluster.run_with_drops(is_cut, create_set).await;
            cluster.lock_world().nodes[index].ignores_clients = false;
        }
        sleep_seconds(3).await;
        cluster.lock_world().nodes[3].ignores_clients = true;
        assert!(cluster.create_job(&build_set(200)).await.is_err());
    };
    let is_dropped = |_, receiver, message: &Message| has_missed_set(receiver, message);
    cluster.run_with_drops(is_dropped, miss_sets).await;
    assert_eq!(count_jobs(cluster).await, MAX_SET_COUNT);
}

#[tokio::test(start_paused = true)]
#[ignore = "second tier"]
async fn a_set_whose_reservations_are_forgotten_must_still_fit() {
    let cluster = &Cluster::start_default().await;
    create_sets(cluster, 1..MAX_SET_COUNT).await;
    let (desk, deadline) = (cluster.desk.clone(), cluster.get_deadline());
    let creation = tokio::spawn(async move { desk.create_job(&build_set(0), deadline).await });
    let is_proposal = |packet: &Packet| matches!(packet, Packet::Request(.., request) if matches!(request.body, RequestBody::CreateJob(_)));
    while !cluster.lock_world().packets.iter().any(is_proposal) {
        tokio::time::sleep(LATENCY / 4).await;
    }
    creation.abort();
    _ = creation.await;
    let delayed_packets = std::mem::take(&mut cluster.lock_world().packets);
    cluster.start_parties(0..4);
    let mut parameters = build_parameters("single");
    parameters.deadline = Duration::from_secs(600);
    cluster.create_job(&parameters).await.unwrap();
    (cluster.lock_world().packets).extend(delayed_packets.into_iter().filter(is_proposal));
    assert_eq!(count_jobs(cluster).await, MAX_SET_COUNT);
}

#[tokio::test(start_paused = true)]
async fn a_party_that_is_cut_off_from_its_peers_blocks_no_creation() {
    let cluster = &Cluster::start_default().await;
    create_sets(cluster, 0..MAX_SET_COUNT).await;
    sleep_seconds(1).await;
    // Party 0 answers first, and misses the cancellations.
    let is_cut = |sender, receiver, _: &Message| sender == 0 || receiver == 0;
    let replace_sets = async {
        for index in 0..2 {
            let (id, deadline) = (build_set(index).id, cluster.get_deadline());
            cluster.desk.cancel_job(&id, deadline).await.unwrap();
        }
        create_sets(cluster, 100..102).await;
    };
    cluster.run_with_drops(is_cut, replace_sets).await;
}

#[tokio::test(start_paused = true)]
async fn a_cancelled_job_does_not_count_before_its_slots_are_closed() {
    let cluster = &Cluster::start_default().await;
    create_sets(cluster, 0..MAX_SET_COUNT).await;
    let (id, deadline) = (build_set(0).id, cluster.get_deadline());
    cluster.desk.cancel_job(&id, deadline).await.unwrap();
    let is_dropped = |_, _, message: &Message| has_job_register(message, "set-0");
    let creation = create_sets(cluster, 100..101);
    cluster.run_with_drops(is_dropped, creation).await;
}

#[tokio::test(start_paused = true)]
async fn a_series_counts_once_while_an_occurrence_runs() {
    let cluster = &Cluster::start_default().await;
    create_sets(cluster, 2..MAX_SET_COUNT).await;
    let mut parameters = build_set(0);
    parameters.deadline = Duration::from_secs(600);
    parameters.set_period(Duration::from_secs(3600), None);
    let series = cluster.create_job(&parameters).await.unwrap();
    let is_dropped = |_, _, message: &Message| matches!(message, Message::Engine(_));
    let fill_limit = async {
        for bank in &cluster.banks {
            let submission = bank.submit_input(&series, vec![1], false, cluster.get_deadline());
            submission.await.unwrap();
        }
        sleep_seconds(1).await;
        create_sets(cluster, 1..2).await;
        let outcome = cluster.create_job(&build_parameters("x")).await;
        assert_eq!(get_refusal(outcome), Refusal::TooManyJobs);
    };
    cluster.run_with_drops(is_dropped, fill_limit).await;
}

#[tokio::test(start_paused = true)]
#[ignore = "second tier"]
async fn due_jobs_count_while_restarted_parties_ask_whether_they_have_finished() {
    let cluster = &Cluster::start_default().await;
    let is_dropped = |_, _, message: &Message| matches!(message, Message::Engine(_));
    let exceed_limit = async {
        let job = cluster.create_job(&build_set(0)).await.unwrap();
        for bank in &cluster.banks {
            let submission = bank.submit_input(&job, vec![1], false, cluster.get_deadline());
            submission.await.unwrap();
        }
        for index in 1..MAX_SET_COUNT {
            let mut parameters = build_set(index);
            parameters.deadline = Duration::from_secs(600);
            cluster.create_job(&parameters).await.unwrap();
        }
        cluster.stop_parties(0..4);
        sleep_seconds(20).await;
        cluster.start_parties(0..4);
        let deadline = cluster.desk.compute_deadline(Duration::from_secs(10));
        let outcome = (cluster.desk.create_job(&build_parameters("x"), deadline)).await;
        assert!(outcome.is_err(), "the limit is exceeded");
    };
    cluster.run_with_drops(is_dropped, exceed_limit).await;
    sleep_seconds(10).await;
    cluster.create_job(&build_parameters("x")).await.unwrap();
}

#[tokio::test(start_paused = true)]
#[ignore = "second tier"]
async fn forgotten_proposals_at_different_parties_fit_the_limit_together() {
    let cluster = &Cluster::start_default().await;
    create_sets(cluster, 1..MAX_SET_COUNT).await;
    let mut delayed_packets = Vec::new();
    for index in 0..2 {
        let (desk, deadline) = (cluster.desk.clone(), cluster.get_deadline());
        let creation =
            tokio::spawn(async move { desk.create_job(&build_set(100 + index), deadline).await });
        let is_proposal = |packet: &Packet| match packet {
            Packet::Request(_, party, request) => {
                party.to_index() == index && matches!(request.body, RequestBody::CreateJob(_))
            }
            _ => false,
        };
        while !cluster.lock_world().packets.iter().any(is_proposal) {
            tokio::time::sleep(LATENCY / 4).await;
        }
        creation.abort();
        _ = creation.await;
        delayed_packets.extend(cluster.lock_world().packets.drain(..).filter(is_proposal));
        cluster.start_parties(0..4);
        sleep_seconds(1).await;
    }
    cluster.lock_world().packets.extend(delayed_packets);
    let job_count = count_jobs(cluster).await;
    assert!(job_count <= MAX_SET_COUNT, "the limit is exceeded");
}

fn is_proposal(packet: &Packet) -> bool {
    matches!(packet, Packet::Request(.., request) if matches!(request.body, RequestBody::CreateJob(_)))
}

/// Starts to create a job, and returns once it has its reservations and its proposal is under way.
async fn start_creation(
    cluster: &Cluster,
    parameters: JobParameters,
) -> JoinHandle<Result<Job, ClientError>> {
    let (desk, deadline) = (cluster.desk.clone(), cluster.get_deadline());
    let creation = tokio::spawn(async move { desk.create_job(&parameters, deadline).await });
    while !cluster.lock_world().packets.iter().any(is_proposal) {
        tokio::time::sleep(LATENCY / 4).await;
    }
    creation
}

#[tokio::test(start_paused = true)]
async fn a_creation_whose_reservations_are_forgotten_takes_the_last_capacity() {
    let cluster = &Cluster::start_default().await;
    create_sets(cluster, 1..MAX_SET_COUNT).await;
    let mut parameters = build_parameters("first");
    parameters.deadline = Duration::from_secs(600);
    cluster.create_job(&parameters).await.unwrap();
    let creation = start_creation(cluster, build_parameters("second")).await;
    cluster.start_parties(0..4);
    creation.await.unwrap().unwrap();
}

/// Returns the proposal of set 100 to party 0, whose client has ended. One set fits the limit.
async fn delay_last_proposal(cluster: &Cluster) -> Vec<Packet> {
    create_sets(cluster, 1..MAX_SET_COUNT).await;
    let creation = start_creation(cluster, build_set(100)).await;
    creation.abort();
    _ = creation.await;
    let is_delayed = |packet: &Packet| {
        is_proposal(packet) && matches!(packet, Packet::Request(_, PartyId(0), _))
    };
    Vec::from_iter(cluster.lock_world().packets.drain(..).filter(is_delayed))
}

/// A known issue: one party's proposal can take effect, whatever the others have reserved since.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the limit is exceeded")]
#[ignore = "second tier"]
async fn a_reservation_that_only_one_party_keeps_fits_the_limit() {
    let cluster = &Cluster::start_default().await;
    let delayed_packets = delay_last_proposal(cluster).await;
    cluster.start_parties(1..4);
    create_sets(cluster, 101..102).await;
    cluster.lock_world().packets.extend(delayed_packets);
    let job_count = count_jobs(cluster).await;
    assert!(job_count <= MAX_SET_COUNT, "the limit is exceeded");
}

/// A known issue: the same, after the reservations of the other parties have expired.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the limit is exceeded")]
#[ignore = "second tier"]
async fn the_proposal_of_a_party_that_was_cut_off_fits_the_limit() {
    let cluster = &Cluster::start_default().await;
    let delayed_packets = delay_last_proposal(cluster).await;
    cluster.lock_world().packets.extend(delayed_packets);
    let is_cut = |sender, receiver, _: &Message| sender == 0 || receiver == 0;
    (cluster.run_with_drops(is_cut, create_sets(cluster, 101..102))).await;
    sleep_seconds(30).await;
    let job_count = count_jobs(cluster).await;
    assert!(job_count <= MAX_SET_COUNT, "the limit is exceeded");
}
