//! Restores after which the log still has the position of the state file.

use std::fs;

use quorate_component::storage::DiskCondition::Intact;
use quorate_types::ids::PlanDigest;

use super::*;

const PLAN: PlanDigest = PlanDigest(Digest([1; 32]));
/// Longer than the resolution of a file's change time.
pub(super) const RESTORE_DELAY: Duration = Duration::from_millis(50);

fn is_unchecked(run: &OpenDisk) -> bool {
    run.stored.records.contains_key(&UNCHECKED_FILES_KEY[..])
}

fn write_snapshot(run: &OpenDisk, plan: PlanDigest, data: &'static str) {
    (run.storage).write_blob(WriteId(1), BlobName::Checkpoint(plan), data.into(), 0);
    assert_eq!(
        run.receive_event(),
        StorageEvent::Written(WriteId(1), Ok(()))
    );
}

/// Stores a result in place of a snapshot, and returns its path and the content of the snapshot's file.
fn store_result(disk: &Disk) -> (PathBuf, Vec<u8>) {
    let run = disk.open_storage();
    let directory = disk.config.data_directory.join("checkpoints");
    let path = directory.join(PLAN.0.to_string());
    write_snapshot(&run, PLAN, "layer 1");
    let backup = fs::read(&path).unwrap();
    write_snapshot(&run, PLAN, "result");
    run.write_record(&format!("e{}", "\x01".repeat(33)), "summary");
    std::thread::sleep(RESTORE_DELAY);
    (path, backup)
}

/// Asserts that every start finds the marker, with or without a commit, until it is deleted.
fn assert_unchecked_until_checked(disk: &Disk) {
    assert!(is_unchecked(&disk.open_storage()));
    let run = disk.open_storage();
    assert!(is_unchecked(&run) && run.stored.condition == Intact);
    run.write_record("vote", "b");
    drop(run);
    let run = disk.open_storage();
    assert!(is_unchecked(&run));
    (run.storage).write_records(WriteId(1), vec![(UNCHECKED_FILES_KEY.into(), None)]);
    drop(run);
    assert!(!is_unchecked(&disk.open_storage()));
}

#[test]
fn the_files_are_unchecked_after_a_restore_in_place_with_or_without_the_state_file() {
    for restores_state in [false, true] {
        let disk = Disk::new();
        let (path, backup) = store_result(&disk);
        if restores_state {
            let paths = [disk.get_log_path(), disk.config.state_file.clone()];
            let backups = paths.each_ref().map(|path| fs::read(path).unwrap());
            disk.open_storage().write_record("vote", "a");
            for (path, backup) in paths.iter().zip(backups) {
                fs::write(path, backup).unwrap();
            }
        }
        fs::write(path, backup).unwrap();
        assert_unchecked_until_checked(&disk);
    }
}

#[test]
fn the_files_are_unchecked_after_a_move_to_a_copy_that_precedes_the_last_commit() {
    let disk = Disk::new();
    let (path, backup) = store_result(&disk);
    let (directory, copy) = (path.parent().unwrap(), disk.root.path().join("copy"));
    fs::create_dir(&copy).unwrap();
    fs::write(copy.join(path.file_name().unwrap()), backup).unwrap();
    disk.open_storage().write_record("vote", "a");
    fs::remove_dir_all(directory).unwrap();
    fs::rename(copy, directory).unwrap();
    assert_unchecked_until_checked(&disk);
}

#[test]
fn a_snapshot_that_follows_the_last_commit_is_no_restore() {
    let disk = Disk::new();
    store_result(&disk);
    write_snapshot(&disk.open_storage(), PlanDigest(Digest([2; 32])), "layer 1");
    assert!(!is_unchecked(&disk.open_storage()));
}
