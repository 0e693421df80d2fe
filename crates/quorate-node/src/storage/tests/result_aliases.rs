//! A backup that copies `results/` early and `checkpoints/` late keeps every result.

use std::fs;
use std::sync::atomic::Ordering;

use quorate_component::storage::ReadError;
use quorate_engine::engine::list_snapshot_names;
use quorate_types::ids::PlanDigest;

use super::blobs::get_blob_path;
use super::restored_files::RESTORE_DELAY;
use super::*;

const PLAN: PlanDigest = PlanDigest(Digest([1; 32]));
const RESULT: BlobName = BlobName::Result(PLAN);
/// Each file starts with its format version.
const SHARES: &[u8] = b"\x02shares";
const OLD_SNAPSHOT: &[u8] = &[4; 2 << 20];

fn list_snapshots() -> [BlobName; 2] {
    list_snapshot_names(PLAN).map(BlobName::Checkpoint)
}

fn build_final_snapshot() -> Vec<u8> {
    [&[7][..], &PLAN.0.0, b"snapshot"].concat()
}

fn delete_blob(run: &OpenDisk, name: BlobName) {
    run.storage.delete_blob(name);
    assert_eq!(run.read_blob(name), Err(ReadError::Missing));
}

fn get_blob_bytes(run: &OpenDisk) -> u64 {
    (run.storage.get_statistics().blob_bytes).load(Ordering::Relaxed)
}

#[test]
fn an_early_copy_of_the_results_restores_the_last_snapshot() {
    for snapshot in list_snapshots() {
        let (disk, data) = (&Disk::new(), build_final_snapshot());
        let run = disk.open_storage();
        run.write_blob(snapshot, &data).unwrap();
        let (path, size_bytes) = (get_blob_path(disk, RESULT), get_blob_bytes(&run));
        let early_copy = fs::read(&path).unwrap();
        assert_eq!(run.read_blob(RESULT), Err(ReadError::Missing));
        run.write_blob(RESULT, SHARES).unwrap();
        delete_blob(&run, snapshot);
        assert_eq!(run.read_blob(RESULT), Ok(SHARES.into()));
        assert!(!get_blob_path(disk, snapshot).exists());
        drop(run);

        fs::write(&path, early_copy).unwrap();
        fs::remove_file(&disk.config.state_file).unwrap();
        for _ in 0..2 {
            let run = disk.open_storage();
            assert_eq!(run.stored.blobs, [snapshot].into());
            assert_eq!(run.read_blob(snapshot), Ok(data.clone().into()));
            assert_eq!(get_blob_bytes(&run), size_bytes);
        }
    }
}

#[test]
fn a_link_replaces_no_file_and_ends_with_its_snapshot() {
    let (disk, [snapshot, _]) = (&Disk::new(), list_snapshots());
    let run = disk.open_storage();
    run.write_blob(snapshot, &build_final_snapshot()).unwrap();
    run.write_blob(snapshot, &[6]).unwrap();
    assert!(!get_blob_path(disk, RESULT).exists());
    run.write_blob(snapshot, &build_final_snapshot()).unwrap();
    delete_blob(&run, snapshot);
    assert!(!get_blob_path(disk, RESULT).exists());
    assert_eq!(get_blob_bytes(&run), 0);

    run.write_blob(RESULT, SHARES).unwrap();
    run.write_blob(snapshot, &build_final_snapshot()).unwrap();
    drop(run);
    let run = disk.open_storage();
    assert_eq!(run.stored.blobs, [snapshot, RESULT].into());
    delete_blob(&run, snapshot);
    assert_eq!(run.read_blob(RESULT), Ok(SHARES.into()));
}

#[test]
fn a_late_copy_of_a_converted_snapshot_restores_its_result() {
    for snapshot in list_snapshots() {
        let disk = &Disk::new();
        let run = disk.open_storage();
        run.write_blob(snapshot, OLD_SNAPSHOT).unwrap();
        run.write_blob(RESULT, SHARES).unwrap();
        delete_blob(&run, snapshot);
        assert!(get_blob_bytes(&run) < 200, "the snapshot is kept");
        drop(run);

        fs::remove_file(get_blob_path(disk, RESULT)).unwrap();
        let run = disk.open_storage();
        assert_eq!(run.stored.blobs, [RESULT].into());
        assert_eq!(run.read_blob(RESULT), Ok(SHARES.into()));
        assert!(run.storage.has_deferred_snapshots());
        delete_blob(&run, RESULT);
        assert!(!get_blob_path(disk, snapshot).exists());
        assert!(!run.storage.has_deferred_snapshots());
        assert_eq!(get_blob_bytes(&run), 0);
    }
}

#[test]
fn only_a_converted_snapshot_with_an_encrypted_result_leaves_a_copy() {
    let (disk, [snapshot, _]) = (&Disk::new(), list_snapshots());
    let run = disk.open_storage();
    for (data, shares) in [
        (OLD_SNAPSHOT, None),
        (OLD_SNAPSHOT, Some(&b"\x01shares"[..])),
        (&[5], Some(SHARES)),
        (&[6], Some(SHARES)),
    ] {
        run.write_blob(snapshot, data).unwrap();
        (shares.iter()).for_each(|shares| run.write_blob(RESULT, shares).unwrap());
        delete_blob(&run, snapshot);
        assert!(!get_blob_path(disk, snapshot).exists());
    }
}

#[test]
fn a_snapshot_that_replaces_a_copy_is_not_deleted_with_the_result() {
    let (disk, [snapshot, _]) = (&Disk::new(), list_snapshots());
    let run = disk.open_storage();
    run.write_blob(snapshot, OLD_SNAPSHOT).unwrap();
    run.write_blob(RESULT, SHARES).unwrap();
    delete_blob(&run, snapshot);
    run.write_blob(snapshot, &[6]).unwrap();
    delete_blob(&run, RESULT);
    assert_eq!(run.read_blob(snapshot), Ok(Bytes::from_static(&[6])));
}

/// Writes the last snapshot and commits its summary. Returns the content of the link.
fn commit_final_snapshot(disk: &Disk, run: &OpenDisk) -> Vec<u8> {
    (run.write_blob(list_snapshots()[0], &build_final_snapshot())).unwrap();
    run.write_record(&format!("e{}", "\x01".repeat(33)), "summary");
    std::thread::sleep(RESTORE_DELAY);
    fs::read(get_blob_path(disk, RESULT)).unwrap()
}

/// The file replaces a hard link, which sets the snapshot's change time after the last commit.
#[test]
fn the_write_of_a_result_file_is_no_restore() {
    let disk = &Disk::new();
    let run = disk.open_storage();
    commit_final_snapshot(disk, &run);
    run.write_blob(RESULT, SHARES).unwrap();
    drop(run);
    assert!(!disk.open_storage().stored.has_unchecked_files());
}

/// The backup has the last commit, and is copied into the existing directories, so the state file detects nothing.
#[test]
fn an_early_copy_of_the_results_restores_the_last_snapshot_beside_the_current_log() {
    let (disk, [snapshot, _]) = (&Disk::new(), list_snapshots());
    let run = disk.open_storage();
    let early_copy = commit_final_snapshot(disk, &run);
    run.write_blob(RESULT, SHARES).unwrap();
    delete_blob(&run, snapshot);
    run.write_record("archive", "entry");
    drop(run);
    std::thread::sleep(RESTORE_DELAY);
    fs::write(get_blob_path(disk, RESULT), early_copy).unwrap();
    let run = disk.open_storage();
    assert_eq!(run.stored.blobs, [snapshot].into());
    assert_eq!(run.read_blob(snapshot), Ok(build_final_snapshot().into()));
}
