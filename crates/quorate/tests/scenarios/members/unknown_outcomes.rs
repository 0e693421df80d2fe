//! A command whose key ends after its proposal does not claim that nothing has happened.

use quorate_api::request::ResponseBody;

use super::*;
use crate::cluster::{build_parameters, sleep_seconds};
use crate::world::Packet;

#[tokio::test(start_paused = true)]
async fn a_submission_whose_bank_is_removed_before_its_receipt_has_an_unknown_outcome() {
    let cluster = &start_cluster(false, DirectoryConfig::default()).await;
    let mut parameters = build_parameters("daily");
    parameters.min_bank_count = Some(5);
    let job = cluster.create_job(&parameters).await.unwrap();
    cluster.submit_inputs(&job, 0..4, 1).await;
    let drop_receipts = |packet| match &packet {
        Packet::Response(_, response) if matches!(response.body, ResponseBody::InputSaved(..)) => {
            Vec::new()
        }
        _ => vec![packet],
    };
    let remove_bank = async {
        assert_eq!(cluster.wait_for_total(&job).await, 104);
        change_roster(cluster, build_removal("bank-05")).await;
        sleep_seconds(1).await;
        let status = cluster.banks[4].get_roster_status(cluster.get_deadline());
        assert_eq!(status.await.unwrap_err().get_exit_status(), 1);
    };
    let steps = async { tokio::join!(cluster.submit_input(&job, 4, 100), remove_bank).0 };
    let error = (cluster.run_with_edits(drop_receipts, steps).await).unwrap_err();
    assert_eq!(error.get_exit_status(), 3, "{error}");
    assert!(error.to_string().contains("identity key"), "{error}");
}
