//! A party deletes no blob because it is unaware of the job that needs it.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use quorate_api::request::RequestBody;
use quorate_api::specification::get_table_id;
use quorate_circuit::Program;
use quorate_client::JobOptions;
use quorate_component::storage::BlobName;
use quorate_protocol::directory::DirectoryConfig;
use quorate_types::ids::Digest;

use crate::amendments::{
    REPORTS, amend_list, choose_parameters, create_series, format_rows, submit_input, submit_inputs,
};
use crate::cluster::{Cluster, build_parameters, sleep_seconds};
use crate::packet_filter::has_job_register;
use crate::world::{LATENCY, Packet};

/// Covers the minute before a party's first deletion, and the minute after a blob's last use.
const DELETION_SECONDS: u64 = 130;
const CREATION_PIN_SECONDS: u64 = 3600;
const DESK: usize = 4;

fn list_blobs(cluster: &Cluster, index: usize) -> BTreeSet<BlobName> {
    cluster.lock_world().nodes[index]
        .blobs
        .keys()
        .copied()
        .collect()
}

#[tokio::test(start_paused = true)]
async fn set_keeps_its_results_and_tables_while_its_program_is_unavailable() {
    let cluster = &Cluster::start_default().await;
    let mut options = JobOptions {
        top: Some(3),
        reports: Some(REPORTS.to_owned()),
        ..JobOptions::default()
    };
    let list = options.parse_list("list", b"counterparty_id,parent\nC1,P\nC2,P\nC3,Q\nC4,R\n");
    let parameters = options.build_report("set".parse().unwrap(), list.unwrap());
    let job = cluster.create_job(&parameters.unwrap()).await.unwrap();
    for bank in 0..4 {
        submit_input(cluster, &job, bank, 1).await.unwrap();
    }
    let expected_rows = format_rows(cluster, "set", Some("parents")).await;
    sleep_seconds(2).await;

    let name = BlobName::Content(job.instance.get_specification().program.digest);
    cluster.stop_parties(0..4);
    let programs = [0, 1, 2, 3].map(|index| cluster.lock_world().nodes[index].blobs.remove(&name));
    let expected_blobs = list_blobs(cluster, 0);
    cluster.start_parties(0..4);
    sleep_seconds(DELETION_SECONDS).await;
    assert_eq!(list_blobs(cluster, 0), expected_blobs);

    cluster.stop_parties(0..4);
    (cluster.lock_world().nodes[0].blobs).insert(name, programs[0].clone().unwrap());
    cluster.start_parties(0..4);
    assert_eq!(
        format_rows(cluster, "set", Some("parents")).await,
        expected_rows
    );
}

#[tokio::test(start_paused = true)]
#[ignore = "second tier"]
async fn uploaded_content_is_kept_for_an_hour_across_a_restart() {
    let cluster = &Cluster::start_default().await;
    let count_records = || cluster.lock_world().nodes[0].stored.records.len();
    let (data, initial_record_count) = (Bytes::from_static(b"program"), count_records());
    let name = BlobName::Content(Digest::from_bytes(&data));
    cluster
        .send_request(DESK, RequestBody::StoreContent(vec![data]))
        .await;
    cluster.stop_parties([0]);
    cluster.start_parties([0]);
    sleep_seconds(CREATION_PIN_SECONDS - 10).await;
    assert_eq!(list_blobs(cluster, 0), [name].into());
    sleep_seconds(DELETION_SECONDS).await;
    assert_eq!(list_blobs(cluster, 0), [].into());
    // The only new records are the usable key epochs and their retirement.
    assert_eq!(count_records(), initial_record_count + 2);
}

#[tokio::test(start_paused = true)]
#[ignore = "second tier"]
async fn party_that_cannot_catch_up_keeps_the_content_of_a_job_that_it_does_not_know() {
    let cluster = &Cluster::start_default().await;
    let parameters = build_parameters("daily");
    let hold_back_job = async {
        // Party 3 stores the content, and gets no request for the job.
        let ignore_proposal = async {
            while cluster.count_blobs()[3] == 0 {
                tokio::time::sleep(LATENCY / 2).await;
            }
            cluster.lock_world().nodes[3].ignores_clients = true;
        };
        let (job, ()) = tokio::join!(cluster.create_job(&parameters), ignore_proposal);
        job.unwrap();
        let expected_blobs = list_blobs(cluster, 3);
        sleep_seconds(CREATION_PIN_SECONDS + DELETION_SECONDS).await;
        assert_eq!(list_blobs(cluster, 3), expected_blobs);
    };
    cluster
        .run_with_drops(
            |_, receiver, message| receiver == 3 && has_job_register(message, "daily"),
            hold_back_job,
        )
        .await;
}

#[tokio::test(start_paused = true)]
#[ignore = "second tier"]
async fn party_that_is_cut_off_while_a_series_ends_still_deletes_unused_content() {
    let cluster = &Cluster::start_default().await;
    let mut parameters = build_parameters("series");
    parameters.deadline = Duration::from_secs(20);
    parameters.set_period(Duration::from_secs(30), None);
    cluster.create_job(&parameters).await.unwrap();
    let end_series = async {
        cluster.lock_world().nodes[0].ignores_clients = true;
        let cancellation = cluster
            .desk
            .cancel_job(&parameters.id, cluster.get_deadline());
        cancellation.await.unwrap();
        sleep_seconds(70).await;
        cluster.lock_world().nodes[0].ignores_clients = false;
    };
    cluster
        .run_with_drops(
            |sender, receiver, _| sender == 0 || receiver == 0,
            end_series,
        )
        .await;
    let data = Bytes::from_static(b"program");
    let name = BlobName::Content(Digest::from_bytes(&data));
    cluster
        .send_request(DESK, RequestBody::StoreContent(vec![data]))
        .await;
    sleep_seconds(1).await;
    assert!(list_blobs(cluster, 0).contains(&name));
    sleep_seconds(CREATION_PIN_SECONDS + DELETION_SECONDS).await;
    assert!(!list_blobs(cluster, 0).contains(&name));
}

/// Runs a dealt job long before its deadline, and expects that its deletion leaves only its program and its list.
/// With `is_lagging`, party 3 stores its uploads and learns no decision until the job is archived.
async fn verify_deletion_before_deadline(is_lagging: bool) {
    let config = DirectoryConfig {
        archive_delay: Duration::from_secs(3),
        retention: Duration::from_secs(30),
        ..DirectoryConfig::default()
    };
    let cluster = &Cluster::start_with_parameters(choose_parameters(true), config).await;
    let mut parameters = build_parameters("job");
    parameters.deadline = Duration::from_secs(30 * 24 * 3600);
    let job = cluster.create_job(&parameters).await.unwrap();
    sleep_seconds(1).await;
    let expected_blobs = list_blobs(cluster, 0);
    let run_job = async {
        cluster.submit_inputs(&job, 0..4, 1).await;
        assert_eq!(cluster.wait_for_total(&job).await, 4);
        while cluster.count_archived_jobs()[..3] != [1; 3] {
            sleep_seconds(1).await;
        }
    };
    let is_dropped =
        |_, receiver, message: &_| is_lagging && receiver == 3 && has_job_register(message, "job");
    cluster.run_with_drops(is_dropped, run_job).await;
    sleep_seconds(DELETION_SECONDS).await;
    for index in 0..4 {
        assert_eq!(list_blobs(cluster, index), expected_blobs, "index={index}");
    }
}

#[tokio::test(start_paused = true)]
async fn deleted_job_leaves_neither_shares_nor_its_record() {
    verify_deletion_before_deadline(false).await;
}

#[tokio::test(start_paused = true)]
async fn party_that_has_missed_the_slots_of_a_deleted_job_deletes_its_uploads() {
    verify_deletion_before_deadline(true).await;
}

fn is_proposal(body: &RequestBody) -> bool {
    matches!(
        body,
        RequestBody::CreateJob(..) | RequestBody::AmendSeries { .. }
    )
}

/// Waits until a client has stored blobs and sends a request for which `is_trigger` holds. Then restarts
/// all parties without those blobs.
async fn lose_next_upload(cluster: &Cluster, is_trigger: fn(&RequestBody) -> bool) {
    let initial_blobs = list_blobs(cluster, 0);
    let deadline = cluster.get_deadline();
    let is_match = |packet: &Packet| matches!(packet, Packet::Request(.., request) if is_trigger(&request.body));
    while list_blobs(cluster, 0) == initial_blobs
        || !cluster.lock_world().packets.iter().any(is_match)
    {
        assert!(
            cluster.lock_world().now < deadline,
            "no request has matched"
        );
        tokio::time::sleep(LATENCY / 2).await;
    }
    cluster.stop_parties(0..4);
    for node in &mut cluster.lock_world().nodes {
        node.blobs.retain(|name, _| initial_blobs.contains(name));
    }
    cluster.start_parties(0..4);
}

#[tokio::test(start_paused = true)]
async fn creation_uploads_again_if_its_content_is_gone() {
    let (cluster, parameters) = (&Cluster::start_default().await, build_parameters("daily"));
    let (job, ()) = tokio::join!(
        cluster.create_job(&parameters),
        lose_next_upload(cluster, is_proposal)
    );
    assert_eq!(cluster.count_blobs(), [2; 4]);
    let job = job.unwrap();
    cluster.submit_inputs(&job, 0..4, 1).await;
    assert_eq!(cluster.wait_for_total(&job).await, 4);
}

#[tokio::test(start_paused = true)]
async fn amendment_uploads_again_if_its_content_is_gone() {
    let cluster = &Cluster::start_default().await;
    let series = create_series(cluster, None).await;
    let (job, ()) = tokio::join!(
        amend_list(cluster, 0..50),
        lose_next_upload(cluster, is_proposal)
    );
    let list = job.instance.get_specification().counterparties.unwrap();
    assert!(list_blobs(cluster, 0).contains(&BlobName::Content(list.digest)));
    submit_inputs(cluster, &series, 2, 0..4).await;
    assert!(
        format_rows(cluster, "hourly@2", None)
            .await
            .starts_with("C49=")
    );
}

#[tokio::test(start_paused = true)]
async fn set_with_several_uploads_keeps_every_table_if_the_first_upload_is_lost() {
    let cluster = &Cluster::start_default().await;
    // Each table has the ID of the group of every row, so together they exceed one request.
    let rows = (0..5000).map(|index| format!("C{index},{}{index},P{index}\n", "g".repeat(50)));
    let list = format!("counterparty_id,group,parent\n{}", String::from_iter(rows));
    let build_report = |index| {
        // The last table differs from all that share the request of the program.
        let column = if index < 39 { "group" } else { "parent" };
        format!("[[report]]\nname = 'r{index}'\ngroup_by = '{column}'\n")
    };
    let mut options = JobOptions {
        reports: Some((0..40).map(build_report).collect()),
        ..JobOptions::default()
    };
    let list = options.parse_list("list", list.as_bytes()).unwrap();
    let parameters = options.build_report("set".parse().unwrap(), list).unwrap();
    let (job, ()) = tokio::join!(
        async { cluster.create_job(&parameters).await.unwrap() },
        lose_next_upload(cluster, RequestBody::is_upload)
    );
    let Program::ReportSet(set) = &*job.program else {
        panic!("expected a set");
    };
    let blobs = list_blobs(cluster, 0);
    for report in &set.reports {
        assert!(blobs.contains(&BlobName::Content(get_table_id(report).digest)));
    }
}
