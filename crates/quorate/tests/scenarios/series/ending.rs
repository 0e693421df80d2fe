//! A series that has ended has no further occurrences, in any answer.

use quorate_api::refusal::Refusal;
use quorate_client::AmendmentOptions;

use super::{PERIOD, build_aligned_parameters};
use crate::cluster::{Cluster, get_refusal};

#[tokio::test(start_paused = true)]
async fn an_ended_series_cannot_be_created_amended_or_read_beyond_its_end() {
    let cluster = &Cluster::start_default().await;
    let (desk, parameters) = (&cluster.desk, build_aligned_parameters(PERIOD));
    let (id, first) = (
        &parameters.id,
        cluster.create_job(&parameters).await.unwrap(),
    );
    desk.cancel_job(id, cluster.get_deadline()).await.unwrap();
    let expected = Refusal::SeriesEnded(id.clone());
    assert_eq!(get_refusal(cluster.create_job(&parameters).await), expected);
    let amendment = desk.amend_series(
        id,
        AmendmentOptions::default(),
        None,
        cluster.get_deadline(),
    );
    assert_eq!(get_refusal(amendment.await), expected);

    let second_id = id.with_occurrence(Some(2));
    for id in [&second_id, id] {
        let outcome = desk.get_job(id, cluster.get_deadline()).await;
        assert_eq!(get_refusal(outcome), Refusal::UnknownJob(second_id.clone()));
        tokio::time::sleep(PERIOD).await;
    }
    desk.get_job(&first.get_id(), cluster.get_deadline())
        .await
        .unwrap();
}
