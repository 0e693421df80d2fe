//! A party is not complete while a program or a manifest may name a blob that it lacks.

use std::time::Duration;

use quorate_api::request::{PartyStatus, RequestBody, ResponseBody};
use quorate_component::storage::BlobName;
use quorate_protocol::message::{DirectoryMessage, Message};
use quorate_transfer::content;

use super::lost_amendments::amend_large_list;
use super::lost_content::get_program_name;
use super::{start_archiving_cluster, wait_until_complete};
use crate::amendments::{REPORTS, create_series};
use crate::cluster::{Cluster, sleep_seconds};

/// Returns the status of the first party.
async fn fetch_party_status(cluster: &Cluster) -> Box<PartyStatus> {
    match cluster.send_request(0, RequestBody::GetPartyStatus).await {
        ResponseBody::PartyStatus(status) => status,
        body => panic!("expected a status, got {body:?}"),
    }
}

#[tokio::test(start_paused = true)]
async fn a_party_that_has_not_decoded_the_program_of_an_open_set_is_not_complete() {
    let cluster = &start_archiving_cluster(false, 1).await;
    let job = create_series(cluster, Some(REPORTS)).await;
    wait_until_complete(cluster).await;
    cluster.stop_parties([0]);
    cluster.lock_world().nodes[0].stalled_blob = Some(get_program_name(&job));
    cluster.start_parties([0]);
    sleep_seconds(3).await;
    let status = fetch_party_status(cluster).await;
    assert!(status.is_ready);
    assert_eq!((status.missing_blob_count, status.complete_age), (1, None));
}

#[tokio::test(start_paused = true)]
async fn a_missing_chunk_is_as_old_as_its_list_however_late_the_manifest_arrives() {
    const DELAY_SECONDS: u64 = 10;
    let cluster = &start_archiving_cluster(false, 3600).await;
    let series = create_series(cluster, None).await;
    amend_large_list(&cluster.desk, 200).await;
    let amended = amend_large_list(&cluster.desk, 201).await.instance;
    let manifest = amended.get_specification().counterparties.unwrap().digest;
    let known_blobs = Vec::from_iter(
        [&series.instance, &amended]
            .iter()
            .flat_map(|instance| instance.get_specification().iter_content())
            .map(|blob| blob.digest),
    );
    wait_until_complete(cluster).await;
    cluster.lock_world().wipe_disk(0);
    cluster.start_parties([0]);

    let find_fetched_blob = |message: &Message| match message {
        Message::Directory(DirectoryMessage::Content(content::Message::Fetch(digest, ..))) => {
            Some(*digest)
        }
        _ => None,
    };
    let is_manifest = |_, _, message: &Message| find_fetched_blob(message) == Some(manifest);
    (cluster.run_with_drops(is_manifest, sleep_seconds(DELAY_SECONDS))).await;
    let is_chunk = |_, _, message: &Message| {
        find_fetched_blob(message).is_some_and(|digest| !known_blobs.contains(&digest))
    };
    let steps = async {
        sleep_seconds(2 * DELAY_SECONDS).await;
        fetch_party_status(cluster).await
    };
    let status = cluster.run_with_drops(is_chunk, steps).await;
    assert!(
        cluster.lock_world().nodes[0]
            .blobs
            .contains_key(&BlobName::Content(manifest))
    );
    assert!(status.missing_blob_count > 0);
    let min_age = Duration::from_secs(3 * DELAY_SECONDS);
    assert!(
        status.complete_age.is_none_or(|age| age >= min_age),
        "{status:?}"
    );
}
