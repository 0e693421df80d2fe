//! A result is stored as shares of its views, which need neither a snapshot nor keys.

use std::ops::Range;
use std::time::Duration;

use quorate_api::plan::Closing;
use quorate_api::request::{Response, ResponseBody, ResultShare};
use quorate_client::Job;
use quorate_component::storage::BlobName;
use quorate_math::{Field, SharingParameters};
use quorate_protocol::directory::DirectoryConfig;
use quorate_protocol::message::{DirectoryMessage, Message};
use quorate_protocol::results::ResultMessage;
use quorate_types::ids::encode_value;
use quorate_types::sealing::Sealed;
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

use super::encryption::decrypt_result;
use crate::cluster::{Cluster, build_parameters, sleep_seconds};
use crate::completeness::wait_until_complete;
use crate::world::Packet;

/// The elements of the one view of [`build_parameters`], and the tag.
const SHARE_BYTES: usize = 8 * (3 + 1);

pub(super) async fn start_cluster(
    (party_count, threshold): (usize, usize),
    is_dealt: bool,
) -> Cluster {
    let mut parameters = SharingParameters::new(party_count, threshold).unwrap();
    if is_dealt {
        parameters = parameters.with_dealt_randomness().unwrap();
    }
    let config = DirectoryConfig {
        archive_delay: Duration::from_secs(1),
        key_rotation_period: Some(Duration::from_secs(20)),
        ..DirectoryConfig::default()
    };
    Cluster::start_with_parameters(parameters, config).await
}

/// Runs a job whose total is the number of banks, and waits for as long as its archiving takes.
pub(super) async fn run_job(cluster: &Cluster) -> Job {
    let job = cluster.create_job(&build_parameters("job")).await.unwrap();
    cluster.submit_inputs(&job, 0..cluster.banks.len(), 1).await;
    sleep_seconds(8).await;
    job
}

/// Returns the shares in the result file of the party `index`.
fn read_shares(cluster: &Cluster, index: usize) -> Option<Vec<u64>> {
    let node = &cluster.lock_world().nodes[index];
    let (_, file) = (node.blobs.iter()).find(|(name, _)| matches!(name, BlobName::Result(_)))?;
    let file = decrypt_result(node, file);
    Some(Field::Prime.decode_elements(&file[file.len() - SHARE_BYTES..]))
}

/// Returns the number of snapshots on each disk.
fn count_snapshots(cluster: &Cluster) -> Vec<usize> {
    cluster.count_selected_blobs(|name| matches!(name, BlobName::Checkpoint(_)))
}

fn wipe_disks(cluster: &Cluster, indices: Range<usize>) {
    (indices.clone()).for_each(|index| cluster.lock_world().wipe_disk(index));
    cluster.start_parties(indices);
}

#[tokio::test(start_paused = true)]
async fn a_result_of_a_bare_quorum_survives_t_lost_disks_without_its_snapshot_and_keys() {
    for is_dealt in [false, true] {
        let cluster = &start_cluster((7 + usize::from(!is_dealt), 2), is_dealt).await;
        cluster.stop_parties(5..cluster.banks.len());
        let job = run_job(cluster).await;
        let expected = cluster.wait_for_result(&job).await.unwrap();
        sleep_seconds(100).await;
        assert!(count_snapshots(cluster).iter().all(|&count| count == 0));
        let Closing::Run { key_epoch, .. } = expected.certificate.plan.closing else {
            panic!("the job has not run");
        };
        for party in (cluster.lock_world().nodes.iter()).flat_map(|node| &node.party) {
            assert!(is_dealt || party.is_key_epoch_deleted(key_epoch));
        }
        wipe_disks(cluster, 0..2);
        cluster.start_parties(5..cluster.banks.len());
        assert_eq!(
            cluster.wait_for_result(&job).await.unwrap().output,
            expected.output
        );
        cluster.stop_parties(0..cluster.banks.len());
    }
}

#[tokio::test(start_paused = true)]
async fn a_job_keeps_its_snapshot_and_inputs_until_a_quorum_has_stored_its_shares() {
    for is_dealt in [false, true] {
        let cluster = &start_cluster((4, 1), is_dealt).await;
        let is_dropped = |_, receiver, message: &Message| {
            receiver >= 2
                && matches!(
                    message,
                    Message::Directory(DirectoryMessage::Results(ResultMessage::Piece(..)))
                )
        };
        let steps = async {
            let job = run_job(cluster).await;
            sleep_seconds(100).await;
            assert_eq!(
                [1, 2].map(|index| read_shares(cluster, index).is_some()),
                [true, false]
            );
            assert_eq!(cluster.count_archived_jobs(), [0; 4]);
            assert_eq!(count_snapshots(cluster), [1; 4]);
            assert_eq!(cluster.wait_for_total(&job).await, 4);
        };
        cluster.run_with_drops(is_dropped, steps).await;
        sleep_seconds(60).await;
        assert_eq!(count_snapshots(cluster), [0; 4]);
        cluster.stop_parties(0..4);
    }
}

#[tokio::test(start_paused = true)]
async fn a_faulty_helper_gives_no_party_a_wrong_share() {
    // The second error is the polynomial of CRC-32, so only the tag detects it.
    let errors = [[1, 0, 0, 0, 0], [0x41, 0x06, 0x71, 0xdb, 0x01]];
    for (is_dealt, error) in errors
        .into_iter()
        .flat_map(|error| [(false, error), (true, error)])
    {
        let cluster = &start_cluster((4, 1), is_dealt).await;
        run_job(cluster).await;
        let expected = read_shares(cluster, 0).unwrap();
        cluster.stop_parties([3]);
        // A packet in flight is edited repeatedly.
        let corrupted_pieces = std::cell::RefCell::new(Vec::new());
        let corrupt_piece = |mut packet: Packet| {
            if let Packet::Message(
                sender,
                _,
                Message::Directory(DirectoryMessage::Results(ResultMessage::Piece(.., piece))),
            ) = &mut packet
                && sender.to_index() == 1
                && !corrupted_pieces.borrow().contains(piece)
            {
                let error = error.into_iter().chain(std::iter::repeat(0));
                *piece = piece
                    .iter()
                    .zip(error)
                    .map(|(byte, error)| byte ^ error)
                    .collect();
                corrupted_pieces.borrow_mut().push(piece.clone());
            }
            vec![packet]
        };
        let steps = async {
            (cluster.lock_world().nodes[0].blobs)
                .retain(|name, _| !matches!(name, BlobName::Result(_)));
            cluster.start_parties([0]);
            sleep_seconds(10).await;
            assert_eq!(read_shares(cluster, 0), None);
            cluster.start_parties([3]);
            wait_until_complete(cluster).await;
        };
        cluster.run_with_edits(corrupt_piece, steps).await;
        assert_eq!(read_shares(cluster, 0), Some(expected));
        cluster.stop_parties(0..4);
    }
}

#[tokio::test(start_paused = true)]
async fn a_result_whose_files_cannot_be_read_is_neither_deleted_nor_lost() {
    let cluster = &start_cluster((4, 1), false).await;
    let job = run_job(cluster).await;
    for has_read_error in [true, false] {
        for node in &mut cluster.lock_world().nodes {
            node.has_result_read_error = has_read_error;
        }
        match cluster.wait_for_result(&job).await {
            Ok(_) => assert!(!has_read_error),
            Err(error) => assert!(
                has_read_error && !error.to_string().contains("lost"),
                "{error}"
            ),
        }
    }
    wait_until_complete(cluster).await;
}

/// Party 1 has a right share of another snapshot. The share of party 2 is wrong, and lies on the line through
/// those of parties 0 and 1.
#[tokio::test(start_paused = true)]
async fn a_recipient_does_not_combine_shares_of_two_snapshots() {
    let cluster = &start_cluster((4, 1), false).await;
    let (job, recipient) = (run_job(cluster).await, &cluster.identities[4]);
    cluster.stop_parties([3]);
    let replaced_shares = std::cell::RefCell::new(Vec::new());
    let replace_share = |mut packet: Packet| {
        if let Packet::Response(
            party,
            Response {
                body: ResponseBody::ResultShare(share),
                ..
            },
        ) = &mut packet
            && !replaced_shares.borrow().contains(&encode_value(share))
        {
            let compute_context = |share: &ResultShare| {
                ResultShare::compute_sealing_context(
                    share.plan.compute_digest(),
                    (share.snapshot, share.format),
                    0,
                    *party,
                )
            };
            let mut elements = (share
                .share
                .open_ciphertext(recipient, compute_context(share)))
            .unwrap();
            let field = share.format.get_field();
            let total =
                field.add_elements(field.read_element(&elements, 1), party.to_index() as u64);
            field.write_element(&mut elements, 1, total);
            share.snapshot.0[0] ^= u8::from(party.to_index() == 1);
            let (keys, random) = (
                recipient.get_public_keys(),
                &mut ChaCha20Rng::seed_from_u64(1),
            );
            share.share =
                Sealed::seal_plaintext(&keys, compute_context(share), &elements, random).unwrap();
            replaced_shares.borrow_mut().push(encode_value(share));
        }
        vec![packet]
    };
    let outcome = (cluster.run_with_edits(replace_share, cluster.wait_for_result(&job))).await;
    assert_eq!(outcome.ok().as_ref().map(crate::cluster::get_total), None);
    assert_eq!(cluster.wait_for_total(&job).await, 4);
}
