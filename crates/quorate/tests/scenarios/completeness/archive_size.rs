//! What a party stores of an archived job.

use quorate_types::roster::Roster;
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

use super::*;

/// Returns the size of the first party's blobs after one job of `bank_count` banks is archived.
async fn measure_archived_bytes(bank_count: usize) -> usize {
    let random = &mut ChaCha20Rng::seed_from_u64(0);
    let (roster, identities) =
        Roster::generate_with_banks(choose_parameters(false), bank_count, random);
    let config = DirectoryConfig {
        archive_delay: Duration::from_secs(1),
        ..DirectoryConfig::default()
    };
    let cluster = Cluster::start_roster(roster, identities, config).await;
    let mut parameters = build_parameters("job");
    parameters.min_bank_count = Some(bank_count);
    let job = cluster.create_job(&parameters).await.unwrap();
    cluster.submit_inputs(&job, 0..bank_count, 1).await;
    assert_eq!(cluster.wait_for_total(&job).await, bank_count as i128);
    sleep_seconds(120).await;
    assert_eq!(
        list_result_files(&cluster, 0).len(),
        1,
        "the snapshot is retained"
    );
    cluster.stop_parties(0..4);
    let blobs = &cluster.lock_world().nodes[0].blobs;
    blobs.values().map(Bytes::len).sum()
}

/// A known issue: the job's record has every `InputRecord`.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "bytes per bank")]
async fn an_archived_job_keeps_at_most_one_digest_per_bank() {
    let added_bytes = measure_archived_bytes(12).await - measure_archived_bytes(4).await;
    let bank_bytes = added_bytes / 8;
    assert!(
        bank_bytes <= 32,
        "the job keeps {bank_bytes} bytes per bank"
    );
}
