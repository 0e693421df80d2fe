//! Requests past a stated limit are refused, and the cluster keeps working.

use bytes::Bytes;
use quorate_protocol::directory::limits::{MAX_ACTIVE_JOB_COUNT, MAX_BUNDLE_BYTES};
use quorate_protocol::directory::{Refusal, RequestBody, ResponseBody};
use tokio::task::JoinSet;

use crate::cluster::{Cluster, build_parameters, get_refusal, sleep_seconds};

#[tokio::test(start_paused = true)]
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
    let request = RequestBody::StoreBundle {
        job: job.get_id(),
        header: Bytes::new(),
        parts: vec![vec![0; MAX_BUNDLE_BYTES as usize + 1].into()],
    };
    let response = cluster.send_request(0, request).await;
    assert!(
        matches!(&response, ResponseBody::Refused(Refusal::InvalidRequest(cause)) if cause.contains("bytes")),
        "{response:?}"
    );
    assert_eq!(cluster.count_blobs(), blob_counts);
}
