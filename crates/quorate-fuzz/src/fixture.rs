//! An in-memory cluster with a finished job, an open job and a series, and the traffic that made them.

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use quorate_client::AuditDocument;
use quorate_types::ids::encode_value;
use quorate_types::roster::Roster;
use tokio::runtime::Runtime;

use crate::cluster::{Cluster, JOB_DEADLINE, build_parameters};
use crate::world::{LATENCY, Packet};

/// The same for every fixture, since all randomness is seeded.
pub static RECORDING: LazyLock<Recording> = LazyLock::new(|| create_fixture().1);

/// Encoded values of every kind that the fixture's jobs need.
pub struct Recording {
    pub roster: Arc<Roster>,
    /// The first byte is the sender, and the rest is the frame.
    pub messages: Vec<Vec<u8>>,
    /// The first byte is the member, and the rest is the request.
    pub requests: Vec<Vec<u8>>,
    pub responses: Vec<Vec<u8>>,
    pub documents: Vec<AuditDocument>,
}

pub fn create_runtime() -> Runtime {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    builder.enable_time().start_paused(true).build().unwrap()
}

pub fn create_fixture() -> (Cluster, Recording) {
    create_runtime().block_on(async {
        let cluster = Cluster::start_default().await;
        let mut recording = Recording {
            roster: cluster.roster.clone(),
            messages: Vec::new(),
            requests: Vec::new(),
            responses: Vec::new(),
            documents: Vec::new(),
        };
        recording.documents = tokio::select! {
            biased;
            documents = run_jobs(&cluster) => documents,
            never = record_traffic(&cluster, &mut recording) => match never {},
        };
        (cluster, recording)
    })
}

async fn run_jobs(cluster: &Cluster) -> Vec<AuditDocument> {
    let (desk, deadline) = (&cluster.desk, cluster.get_deadline());
    let finished = cluster.create_job(&build_parameters("done")).await.unwrap();
    let receipt = cluster.submit_input(&finished, 0, 1).await.unwrap();
    cluster.submit_inputs(&finished, 1..4, 2).await;
    let result = cluster.wait_for_result(&finished).await.unwrap();

    let mut series = build_parameters("series");
    series.set_period(JOB_DEADLINE, None);
    let id = cluster.create_job(&series).await.unwrap().get_id();
    desk.cancel_job(&id, deadline).await.unwrap();
    desk.get_job(&id, deadline).await.unwrap();
    desk.get_status(&id, deadline).await.unwrap();
    desk.list_jobs(deadline).await.unwrap();
    desk.get_cluster_status(deadline).await.unwrap();

    // The cut links make the clients relay their requests.
    let open = cluster.create_job(&build_parameters("open")).await.unwrap();
    (1..3).for_each(|index| cluster.lock_world().nodes[index].ignores_clients = true);
    cluster.submit_input(&open, 0, 3).await.unwrap();
    (1..3).for_each(|index| cluster.lock_world().nodes[index].ignores_clients = false);
    cluster.submit_inputs(&open, 1..3, 4).await;
    vec![
        AuditDocument::from_receipt(&cluster.roster, &receipt),
        AuditDocument::from_certificate(&cluster.roster, &result.certificate),
    ]
}

/// Copies the packets to and from the first party, halfway between two ticks.
async fn record_traffic(cluster: &Cluster, recording: &mut Recording) -> std::convert::Infallible {
    let mut delay: Duration = LATENCY / 2;
    loop {
        tokio::time::sleep(std::mem::replace(&mut delay, LATENCY)).await;
        for packet in &cluster.lock_world().packets {
            match packet {
                Packet::Message(sender, receiver, message) if receiver.0 == 0 => {
                    let frame = message.to_frame().concat();
                    recording.messages.push([vec![sender.0], frame].concat());
                }
                Packet::Request(client, receiver, request) if receiver.0 == 0 => {
                    let member = client.member.0 as u8;
                    recording.requests.push(encode_value(&(member, request)));
                }
                Packet::Response(sender, response) if sender.0 == 0 => {
                    recording.responses.push(encode_value(response));
                }
                _ => {}
            }
        }
    }
}
