//! A job during a rolling change of `packed_lane_count`.

use std::time::Duration;

use crate::cluster::sleep_seconds;
use crate::packed_ranking::{build_set, start_packed_cluster};

/// Neither lane count has 2t+1 parties.
#[tokio::test(start_paused = true)]
#[ignore = "second tier"]
async fn a_job_falls_back_while_the_lane_counts_differ() {
    let cluster = start_packed_cluster(&[2, 2, 2, 2, 2, 2, 3, 3, 3, 3, 3, 3, 3], 4).await;
    let job = cluster.create_job(&build_set()).await.unwrap();
    sleep_seconds(1).await;
    for bank in &cluster.banks {
        let submission = bank.submit_input(&job, vec![4, 3, 2, 1], false, cluster.get_deadline());
        submission.await.unwrap();
    }
    let (id, due_at) = (job.get_id(), cluster.lock_world().now);
    let result = (cluster.desk).get_named_result(&id, Some("top"), true, cluster.get_deadline());
    let rows = result.await.unwrap().to_report().unwrap().rows;
    assert_eq!(rows[0].total_exposure, Some(52));
    let job_time = cluster.lock_world().now - due_at;
    assert!(job_time < Duration::from_secs(10), "job_time={job_time:?}");
}
