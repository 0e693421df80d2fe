//! A request asks again after a passing refusal, and is relayed while it lacks usable answers.

use quorate_api::refusal::Refusal;
use quorate_api::request::ResponseBody;
use quorate_types::ids::PartyId;

use super::start_job;
use crate::cluster::{Cluster, build_parameters, sleep_seconds};
use crate::world::{LATENCY, Packet};

#[tokio::test(start_paused = true)]
async fn a_creation_asks_a_party_again_once_its_disk_has_space() {
    let cluster = Cluster::start_default().await;
    cluster.stop_parties([0]);
    cluster.lock_world().nodes[1].is_disk_full = true;
    let free_space = async {
        sleep_seconds(4).await;
        cluster.lock_world().nodes[1].is_disk_full = false;
    };
    let parameters = build_parameters("daily");
    let (job, ()) = tokio::join!(cluster.create_job(&parameters), free_space);
    job.unwrap();
}

#[tokio::test(start_paused = true)]
async fn requests_are_relayed_past_a_connected_party_with_a_full_disk() {
    let (cluster, job) = start_job(false).await;
    cluster.lock_world().nodes[1].is_disk_full = true;
    cluster.submit_inputs(&job, 0..4, 1).await;
    cluster.lock_world().nodes[0].ignores_clients = true;
    assert_eq!(cluster.wait_for_total(&job).await, 4);
    (cluster.create_job(&build_parameters("next")).await).unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_party_that_refuses_a_recipient_while_it_lags_is_asked_again() {
    let (cluster, job) = start_job(false).await;
    cluster.submit_inputs(&job, 0..4, 1).await;
    cluster.wait_for_total(&job).await;
    cluster.stop_parties([0]);
    // For 2 s the party answers like one that has missed the amendment that added the recipient.
    let replace_answers = async {
        for _ in 0..4000 / LATENCY.as_millis() {
            for packet in &mut cluster.lock_world().packets {
                if let Packet::Response(PartyId(1), response) = packet
                    && matches!(response.body, ResponseBody::ResultShare(_))
                {
                    response.body = ResponseBody::Refused(Refusal::NotRecipient(job.get_id()));
                }
            }
            tokio::time::sleep(LATENCY / 2).await;
        }
    };
    let (total, ()) = tokio::join!(cluster.wait_for_total(&job), replace_answers);
    assert_eq!(total, 4);
}
