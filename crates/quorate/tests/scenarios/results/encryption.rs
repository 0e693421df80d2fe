//! No share of a result is on a disk in plaintext.

use quorate_api::pairwise_keys::PairwiseKeys;
use quorate_component::storage::BlobName;
use quorate_types::ids::Digest;

use super::stored_shares::{run_job, start_cluster};
use crate::cluster::{Cluster, build_parameters, sleep_seconds};
use crate::world::Node;

const RESULT_RECORD_PREFIX: [u8; 2] = [b'o', 1];
const ENCRYPTED_VERSION: u8 = 2;
const TAG_BYTES: usize = 8;

fn derive_keys(node: &Node) -> PairwiseKeys {
    let config = &node.config;
    PairwiseKeys::new(&config.roster, &config.identity, config.party)
}

/// Returns the plaintext of a result file or record of `node`.
pub(super) fn decrypt_result(node: &Node, stored: &[u8]) -> Vec<u8> {
    assert_eq!(stored[0], ENCRYPTED_VERSION, "the shares are not encrypted");
    (derive_keys(node).decrypt_stored(&stored[1..]).unwrap()).to_vec()
}

/// Checks that no file or record of a party has the tag with which its shares end.
fn assert_no_plaintext(cluster: &Cluster) {
    for node in &cluster.lock_world().nodes {
        let mut files = node.blobs.iter();
        let (_, file) = (files.find(|(name, _)| matches!(name, BlobName::Result(_)))).unwrap();
        let plaintext = decrypt_result(node, file);
        let tag = &plaintext[plaintext.len() - TAG_BYTES..];
        for data in node.blobs.values().chain(node.stored.records.values()) {
            assert!(data.windows(TAG_BYTES).all(|window| window != tag));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn result_files_are_encrypted_and_so_become_those_of_an_earlier_release() {
    for is_dealt in [false, true] {
        let cluster = &start_cluster((4, 1), is_dealt).await;
        let job = run_job(cluster).await;
        assert_no_plaintext(cluster);
        cluster.stop_parties(0..4);
        for node in &mut cluster.lock_world().nodes {
            for (name, file) in node.blobs.clone() {
                if let BlobName::Result(plan) = name {
                    node.blobs.insert(name, decrypt_result(node, &file).into());
                    let key = [&RESULT_RECORD_PREFIX[..], &plan.0.0].concat();
                    let record = decrypt_result(node, &node.stored.records[&key]);
                    node.stored.records.insert(key, record.into());
                }
            }
            node.is_disk_full = true;
        }
        cluster.start_parties(0..4);
        assert_eq!(cluster.wait_for_total(&job).await, 4);
        (cluster.lock_world().nodes.iter_mut()).for_each(|node| node.is_disk_full = false);
        sleep_seconds(30).await;
        assert_no_plaintext(cluster);
        cluster.start_parties(0..4);
        assert_eq!(cluster.wait_for_total(&job).await, 4);
        cluster.stop_parties(0..4);
    }
}

#[tokio::test(start_paused = true)]
async fn a_dealt_snapshot_ends_with_encrypted_masks() {
    let cluster = &start_cluster((4, 1), true).await;
    let job = cluster.create_job(&build_parameters("job")).await.unwrap();
    cluster.submit_inputs(&job, 0..4, 1).await;
    assert_eq!(cluster.wait_for_total(&job).await, 4);
    let node = &cluster.lock_world().nodes[0];
    let keys = derive_keys(node).derive_compiler_keys(quorate_circuit::COMPILER_VERSION);
    let snapshots = (node.blobs.iter()).filter(|(name, _)| matches!(name, BlobName::Checkpoint(_)));
    let mut has_masks = snapshots
        .map(|(_, file)| (0..file.len()).any(|start| keys.decrypt_stored(&file[start..]).is_some()))
        .peekable();
    assert!(has_masks.peek().is_some() && has_masks.all(|is_encrypted| is_encrypted));
}

#[tokio::test(start_paused = true)]
async fn a_dealt_snapshot_of_version_5_with_plaintext_masks_releases_its_result() {
    let cluster = &start_cluster((4, 1), true).await;
    let job = cluster.create_job(&build_parameters("job")).await.unwrap();
    cluster.submit_inputs(&job, 0..4, 1).await;
    assert_eq!(cluster.wait_for_total(&job).await, 4);
    cluster.stop_parties(0..4);
    for node in &mut cluster.lock_world().nodes {
        let keys = derive_keys(node).derive_compiler_keys(quorate_circuit::COMPILER_VERSION);
        // Without the inputs and the result files, only the snapshots have the result.
        node.blobs.retain(|name, file| match name {
            BlobName::Checkpoint(_) => {
                // A last snapshot follows its plan and its shares.
                let (_, snapshot): ((u8, Digest, &[u8]), _) =
                    postcard::take_from_bytes(file).unwrap();
                *file = file.slice_ref(snapshot);
                assert_eq!(file[0], 6, "the version of a snapshot");
                let decrypt_masks = |start| Some((start, keys.decrypt_stored(&file[start..])?));
                let (start, masks) = (0..file.len()).find_map(decrypt_masks).unwrap();
                *file = [&[5], &file[1..start], &masks[..]].concat().into();
                true
            }
            BlobName::Content(digest) => {
                (job.instance.get_specification().iter_content()).any(|id| id.digest == *digest)
            }
            BlobName::Result(_) => false,
        });
    }
    cluster.start_parties(0..4);
    assert_eq!(cluster.wait_for_total(&job).await, 4);
}
