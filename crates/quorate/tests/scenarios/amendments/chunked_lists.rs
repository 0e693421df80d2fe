//! Lists of several chunks, and amendments that reuse them.

use std::collections::BTreeSet;
use std::time::Duration;

use quorate_api::stored_list::list_chunks;
use quorate_client::{AmendmentOptions, Client, Job, JobOptions, format_time};
use quorate_component::storage::BlobName;
use quorate_protocol::directory::DirectoryConfig;
use quorate_types::ids::encode_value;

use super::{amend_series, choose_parameters, format_rows, parse_id, submit_inputs};
use crate::cluster::Cluster;
use crate::world::Packet;

/// Returns a list with 2 kB per row, so that 5,000 rows take two chunks.
fn build_long_list(numbers: impl Iterator<Item = usize>) -> String {
    let rows = numbers.map(|number| format!("C{number},{}\n", "n".repeat(2000)));
    "counterparty_id,name\n".to_owned() + &String::from_iter(rows)
}

async fn amend_long_list(cluster: &Cluster, numbers: impl Iterator<Item = usize>) -> Job {
    let list = Some(build_long_list(numbers));
    amend_series(cluster, AmendmentOptions::default(), list).await
}

/// Returns the names of the chunks of the list of `job`.
fn list_chunk_names(cluster: &Cluster, job: &Job) -> BTreeSet<BlobName> {
    let list = job.instance.get_specification().counterparties.unwrap();
    let manifest = cluster.lock_world().nodes[0].blobs[&BlobName::Content(list.digest)].clone();
    let chunks = list_chunks(&manifest).into_iter();
    chunks.map(|id| BlobName::Content(id.digest)).collect()
}

fn count_held_blobs(cluster: &Cluster, names: &BTreeSet<BlobName>) -> Vec<usize> {
    let world = cluster.lock_world();
    let nodes = world.nodes.iter();
    Vec::from_iter(nodes.map(|node| {
        node.blobs
            .keys()
            .filter(|name| names.contains(name))
            .count()
    }))
}

#[tokio::test(start_paused = true)]
async fn an_amendment_reuses_chunks_which_map_carried_inputs_and_are_repaired() {
    let config = DirectoryConfig {
        retention: Duration::from_secs(3),
        ..DirectoryConfig::default()
    };
    let cluster = &Cluster::start_with_parameters(choose_parameters(false), config).await;
    let mut options = JobOptions {
        every: Some(Duration::from_secs(20)),
        deadline: Some(Duration::from_secs(5)),
        start_at: Some(format_time(cluster.desk.compute_deadline(Duration::ZERO))),
        top: Some(2),
        ..JobOptions::default()
    };
    let list = options.parse_list("list", build_long_list(0..5000).as_bytes());
    let parameters = options.build_report(parse_id("hourly"), list.unwrap());
    let series = cluster.create_job(&parameters.unwrap()).await.unwrap();
    let first_chunks = list_chunk_names(cluster, &series);
    assert_eq!(first_chunks.len(), 2);
    submit_inputs(cluster, &series, 1, 0..4).await;
    assert_eq!(
        format_rows(cluster, "hourly@1", None).await,
        "C4999=5013997 C4998=5012994"
    );

    // The desk's upload and a bank's download together take under 0.5% of the list.
    let amend_and_download = async {
        let job = amend_long_list(
            cluster,
            (0..4999).filter(|&number| number != 9).chain([9_000_000]),
        )
        .await;
        let downloaded = cluster.banks[1]
            .get_job(&job.get_id(), cluster.get_deadline())
            .await;
        assert!(downloaded.unwrap().counterparties == job.counterparties);
        job
    };
    let get_size_bytes = |packet: &Packet| match packet {
        Packet::Response(_, response) => Some(encode_value(response).len()),
        _ => None,
    };
    cluster.lock_world().request_log = Some(Vec::new());
    let (amended, _, response_bytes) =
        (cluster.run_with_slow_link(1 << 30, get_size_bytes, amend_and_download)).await;
    let request_bytes = cluster
        .lock_world()
        .request_log
        .take()
        .unwrap()
        .concat()
        .len();
    assert!(
        request_bytes + response_bytes < 50_000,
        "{request_bytes} {response_bytes}"
    );
    let chunks = list_chunk_names(cluster, &amended);
    assert!(chunks.len() == 3 && chunks.is_superset(&first_chunks));

    // Only the stored manifests tell the restarted parties of the chunks.
    cluster.stop_parties(0..4);
    cluster.lock_world().wipe_disk(2);
    cluster.start_parties(0..4);
    submit_inputs(cluster, &series, 2, 0..3).await;
    assert_eq!(
        format_rows(cluster, "hourly@2", None).await,
        "C9000000=27000000 bank-04 C4998=5012994"
    );
    assert_eq!(count_held_blobs(cluster, &chunks), [3; 4]);
    cluster.stop_parties([0, 1, 3]);
    let (roster, identity) = (cluster.roster.clone(), cluster.identities[2].clone());
    let client = Client::new(
        cluster.build_environment(2),
        roster,
        identity,
        Default::default(),
    )
    .unwrap();
    let downloaded = client
        .get_job(&amended.get_id(), cluster.get_deadline())
        .await;
    assert!(downloaded.unwrap().counterparties == amended.counterparties);
}
