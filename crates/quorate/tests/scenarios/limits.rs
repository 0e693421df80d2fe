//! Requests past a stated limit are refused, and the cluster keeps working.

mod common_deadline;
mod decoded_programs;
mod large_payloads;
mod small_budget;

use bytes::Bytes;
use quorate_api::content_id::ContentId;
use quorate_api::limits::{MAX_ACTIVE_JOB_COUNT, MAX_BUNDLE_BYTES, MAX_TRANSFER_BYTES};
use quorate_api::refusal::Refusal;
use quorate_api::request::{RequestBody, ResponseBody};
use quorate_api::transfer::TransferRange;
use quorate_circuit::custom::{self, Array, Input, Notation, Operation, Output};
use quorate_client::JobState;
use quorate_types::ids::encode_value;
use quorate_types::signed::Signed;
use tokio::task::JoinSet;

use crate::cluster::{Cluster, JOB_DEADLINE, build_parameters, get_refusal, sleep_seconds};
use crate::submission::build_range;

#[tokio::test(start_paused = true)]
#[ignore = "second tier"]
async fn a_job_past_the_limit_is_refused_until_another_ends() {
    let cluster = Cluster::start_default().await;
    let mut creations = JoinSet::new();
    for index in 0..MAX_ACTIVE_JOB_COUNT {
        let (desk, deadline) = (cluster.desk.clone(), cluster.get_deadline());
        let parameters = build_parameters(&format!("job-{index}"));
        creations.spawn(async move { desk.create_job(&parameters, deadline).await.unwrap() });
    }
    let jobs = creations.join_all().await;
    let surplus = build_parameters("surplus");
    assert_eq!(
        get_refusal(cluster.create_job(&surplus).await),
        Refusal::TooManyJobs
    );

    cluster.submit_inputs(&jobs[0], 0..4, 1).await;
    assert_eq!(cluster.wait_for_total(&jobs[0]).await, 4);
    sleep_seconds(1).await;
    cluster.create_job(&surplus).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn an_upload_past_the_size_limit_is_refused() {
    let cluster = Cluster::start_default().await;
    let job = cluster
        .create_job(&build_parameters("daily"))
        .await
        .unwrap();
    let blob_counts = cluster.count_blobs();
    let parts = vec![vec![0; MAX_BUNDLE_BYTES as usize + 1].into()];
    let oversized = build_range(&job, 0, Bytes::new(), parts);
    let announced = TransferRange::new_query(oversized.id.clone(), MAX_TRANSFER_BYTES + 1);
    for range in [oversized, announced] {
        let response = cluster
            .send_request(0, RequestBody::Transfer(Box::new(range)))
            .await;
        assert!(
            matches!(&response, ResponseBody::Refused(Refusal::InvalidRequest(cause)) if cause.contains("bytes")),
            "{response:?}"
        );
    }
    assert_eq!(cluster.count_blobs(), blob_counts);
}

/// Encodes a program whose index lists would take 8 GB, without the client's validation.
fn encode_oversized_program(banks: Vec<String>) -> Bytes {
    let input = Operation::Input(Input::new("x", [1], 0..=1).with_default(0));
    let broadcast = Operation::Broadcast {
        operand: Array(0),
        shape: vec![4, 1 << 22],
    };
    let takes = (1..=120).map(|index| Operation::Take {
        operand: Array(index),
        axis: 0,
        indices: [3, 2, 1, 0].into(),
    });
    let slice = Operation::Slice {
        operand: Array(121),
        axis: 1,
        start: 0,
        end: 1,
        step: 1,
    };
    let output = Output {
        name: "y".to_owned(),
        array: Array(122),
        recipients: vec!["risk-desk".to_owned()],
        notation: Notation::Decimal(0),
    };
    let operations = [input, broadcast]
        .into_iter()
        .chain(takes)
        .chain([slice])
        .collect();
    let custom_variant_index = 1u32;
    encode_value(&(
        custom_variant_index,
        custom::Definition {
            banks,
            operations,
            outputs: vec![output],
        },
    ))
    .into()
}

#[tokio::test(start_paused = true)]
async fn a_stored_job_with_an_oversized_program_fails_and_can_be_cancelled() {
    let cluster = Cluster::start_default().await;
    let (desk, desk_index) = (&cluster.desk, cluster.banks.len());
    let template = cluster
        .create_job(&build_parameters("valid"))
        .await
        .unwrap();
    let program = encode_oversized_program(desk.get_bank_names());
    for (name, delay_seconds) in [("open", 2), ("due", 2 * JOB_DEADLINE.as_secs())] {
        let mut definition = template.instance.definition.value.clone();
        definition.specification.id = name.parse().unwrap();
        definition.specification.program = ContentId::from_bytes(&program);
        definition.specification.counterparties = None;
        let id = definition.specification.id.clone();
        let signed = Signed::new(
            &cluster.roster,
            &cluster.identities[desk_index],
            desk.get_member(),
            definition,
        );
        cluster.reserve_job(name).await;
        for request in [
            RequestBody::StoreContent(vec![program.clone()]),
            RequestBody::CreateJob(Box::new(signed)),
        ] {
            cluster.send_request(desk_index, request).await;
        }
        sleep_seconds(delay_seconds).await;
        cluster.stop_parties(0..4);
        cluster.start_parties(0..4);
        sleep_seconds(3).await;

        let status = desk.get_status(&id, cluster.get_deadline()).await.unwrap();
        assert_eq!(status.state, JobState::Failed);
        assert!(status.failure.unwrap().contains("in one stage"));
        desk.cancel_job(&id, cluster.get_deadline()).await.unwrap();
    }
}
