//! Snapshots of releases up to 0.3.0 stay on the disk for the backups that are in progress during their conversion.

use std::sync::atomic::Ordering;
use std::time::{Instant, SystemTime};

use quorate_component::storage::ReadError;
use quorate_types::ids::PlanDigest;

use super::blobs::{CHECKPOINT, get_blob_path};
use super::*;

const RESULT: BlobName = BlobName::Result(PlanDigest(Digest([1; 32])));
/// A snapshot starts with its format version.
const OLD_SNAPSHOT: &[u8] = &[4; 2 << 20];

/// Returns whether the file of `CHECKPOINT` exists after its deletion has taken effect.
fn delete_snapshot(disk: &Disk, run: &OpenDisk) -> bool {
    run.storage.delete_blob(CHECKPOINT);
    assert_eq!(run.read_blob(CHECKPOINT), Err(ReadError::Missing));
    get_blob_path(disk, CHECKPOINT).exists()
}

fn convert_snapshot(disk: &Disk) -> OpenDisk {
    let run = disk.open_storage();
    run.write_blob(CHECKPOINT, OLD_SNAPSHOT).unwrap();
    run.write_blob(RESULT, b"shares").unwrap();
    assert!(delete_snapshot(disk, &run), "the snapshot is deleted");
    assert!(run.storage.has_deferred_snapshots());
    run
}

/// Probes the disk until it has no deferred snapshot.
fn wait_for_deletion(disk: &Disk, run: &OpenDisk) {
    let deadline = Instant::now() + Duration::from_secs(120);
    while run.storage.has_deferred_snapshots() {
        assert!(Instant::now() < deadline);
        run.storage.probe_disk();
        std::thread::sleep(Duration::from_millis(10));
    }
    assert!(!get_blob_path(disk, CHECKPOINT).exists());
}

#[test]
fn a_converted_snapshot_stays_for_a_day_after_the_write_of_its_result_across_restarts() {
    let disk = &Disk::new();
    drop(convert_snapshot(disk));
    let set_result_age = |age| {
        let file = File::open(get_blob_path(disk, RESULT)).unwrap();
        file.set_modified(SystemTime::now() - age).unwrap();
    };
    set_result_age(Duration::from_hours(23));
    let run = disk.open_storage();
    assert_eq!(run.read_blob(CHECKPOINT), Ok(OLD_SNAPSHOT.into()));
    assert!(delete_snapshot(disk, &run));
    drop(run);
    set_result_age(Duration::from_hours(24) - Duration::from_millis(500));
    let run = disk.open_storage();
    delete_snapshot(disk, &run);
    wait_for_deletion(disk, &run);
}

#[test]
fn a_current_snapshot_and_one_without_a_result_are_deleted_at_once() {
    let disk = &Disk::new();
    let run = disk.open_storage();
    run.write_blob(CHECKPOINT, OLD_SNAPSHOT).unwrap();
    assert!(!delete_snapshot(disk, &run));
    run.write_blob(RESULT, b"shares").unwrap();
    for version in [5, 6] {
        run.write_blob(CHECKPOINT, &[version]).unwrap();
        assert!(!delete_snapshot(disk, &run));
    }
}

#[test]
fn a_converted_dealt_snapshot_is_deleted_at_once() {
    let disk = &Disk::new();
    let owner = StoreOwner {
        is_dealt: true,
        ..OWNER.into()
    };
    let run = disk.open_store(owner);
    run.write_blob(CHECKPOINT, OLD_SNAPSHOT).unwrap();
    run.write_blob(RESULT, b"shares").unwrap();
    assert!(!delete_snapshot(disk, &run));
}

#[test]
fn a_converted_snapshot_is_deleted_with_its_result() {
    let disk = &Disk::new();
    let run = convert_snapshot(disk);
    run.storage.delete_blob(CHECKPOINT);
    run.storage.delete_blob(RESULT);
    wait_for_deletion(disk, &run);
    let statistics = run.storage.get_statistics();
    assert_eq!(statistics.blob_bytes.load(Ordering::Relaxed), 0);
}

#[test]
fn a_snapshot_that_replaces_a_converted_one_is_not_deleted_for_it() {
    let disk = &Disk::new();
    let run = convert_snapshot(disk);
    run.write_blob(CHECKPOINT, &[6]).unwrap();
    run.storage.delete_blob(RESULT);
    assert_eq!(run.read_blob(RESULT), Err(ReadError::Missing));
    assert_eq!(run.read_blob(CHECKPOINT), Ok(Bytes::from_static(&[6])));
}

#[test]
fn a_converted_snapshot_is_deleted_for_a_write_that_needs_its_space() {
    let disk = &mut Disk::new();
    disk.config.quota_bytes = Some(4 << 20);
    let run = convert_snapshot(disk);
    let data = vec![0; 3 << 20];
    (run.write_blob(BlobName::Content(Digest::from_bytes(&data)), &data)).unwrap();
    assert!(!get_blob_path(disk, CHECKPOINT).exists());
}

#[test]
fn a_converted_snapshot_is_deleted_before_the_disk_counts_as_full() {
    let disk = &mut Disk::new();
    drop(convert_snapshot(disk));
    disk.config.quota_bytes = Some(5 << 19);
    let run = disk.open_storage();
    delete_snapshot(disk, &run);
    wait_for_deletion(disk, &run);
}
