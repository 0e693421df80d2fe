//! A request asks again after a passing refusal, and is relayed while it lacks usable answers.

use quorate_api::refusal::Refusal;
use quorate_api::request::{RequestBody, ResponseBody};
use quorate_types::ids::{PartyId, encode_value};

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

#[tokio::test(start_paused = true)]
async fn a_result_is_not_requested_again_while_its_shares_arrive() {
    let (cluster, job) = start_job(false).await;
    cluster.submit_inputs(&job, 0..4, 1).await;
    cluster.wait_for_total(&job).await;
    sleep_seconds(1).await;
    // The share of party 0 arrives at once, and the others take 25 s.
    let delay_shares = async {
        let mut shares = Vec::new();
        for _ in 0..25_000 / LATENCY.as_millis() * 2 {
            {
                let mut world = cluster.lock_world();
                for packet in std::mem::take(&mut world.packets) {
                    match &packet {
                        Packet::Response(party @ PartyId(1..), response)
                            if matches!(response.body, ResponseBody::ResultShare(_)) =>
                        {
                            world.sending_parties.insert(*party);
                            shares.push(packet);
                        }
                        _ => world.packets.push_back(packet),
                    }
                }
            }
            tokio::time::sleep(LATENCY / 2).await;
        }
        let mut world = cluster.lock_world();
        let request = encode_value(&RequestBody::GetResult(job.get_id()));
        let request_count = (world.request_log.iter().flatten())
            .filter(|body| **body == request)
            .count();
        world.packets.extend(shares);
        request_count
    };
    cluster.lock_world().request_log = Some(Vec::new());
    let (total, request_count) = tokio::join!(cluster.wait_for_total(&job), delay_shares);
    assert_eq!((total, request_count), (4, 1));
}
