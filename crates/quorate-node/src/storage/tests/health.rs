//! What the storage reports about a disk that hangs, fails and recovers.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;
use std::sync::atomic::Ordering;
use std::time::Instant;

use quorate_component::storage::DiskCondition::Intact;
use quorate_types::ids::PlanDigest;

use super::*;

pub(super) fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !condition() {
        assert!(Instant::now() < deadline, "timeout: {description}");
        std::thread::sleep(Duration::from_millis(10));
    }
}

/// Returns a run on a lost disk, and the directory that makes its commits fail until it is removed.
fn open_failing_storage(disk: &Disk) -> (OpenDisk, PathBuf) {
    disk.open_storage().write_record("vote", "a");
    fs::remove_dir_all(&disk.config.data_directory).unwrap();
    let run = disk.open_storage();
    let obstacle = disk.get_log_path().with_extension("tmp");
    fs::create_dir(&obstacle).unwrap();
    (run, obstacle)
}

fn expect_failed_write(run: &OpenDisk) {
    (run.storage).write_records(WriteId(9), vec![(b"failed".into(), Some(Bytes::new()))]);
    assert!(matches!(
        run.receive_event(),
        StorageEvent::Written(WriteId(9), Err(WriteError::Failed(_)))
    ));
}

#[test]
#[ignore = "second tier"]
fn an_operation_that_hangs_is_an_error_until_it_completes() {
    let disk = Disk::new();
    let run = disk.open_storage();
    let health = &run.storage.get_statistics().health;
    // Opening a FIFO for reading blocks until it has a writer.
    let digest = Digest([1; 32]);
    let path = (disk.config.data_directory).join(format!("content/{digest}"));
    rustix::fs::mkfifoat(rustix::fs::CWD, &path, rustix::fs::Mode::RWXU).unwrap();
    run.storage.read_blob(BlobName::Content(digest));
    wait_until("the hung disk is reported", || health.get_error().is_some());

    let writer = fs::File::create(&path).unwrap();
    fs::remove_file(&path).unwrap();
    drop(writer);
    run.receive_event();
    assert_eq!(health.get_error(), None);
}

#[test]
#[ignore = "second tier"]
fn the_error_of_a_commit_ends_without_another_write() {
    let disk = Disk::new();
    let (run, obstacle) = open_failing_storage(&disk);
    let health = &run.storage.get_statistics().health;
    expect_failed_write(&run);
    assert!(health.get_error().is_some());
    fs::remove_dir(&obstacle).unwrap();
    wait_until("the disk is writable", || health.get_error().is_none());
}

#[test]
fn a_recovery_that_repeats_a_failed_write_ends_the_damage() {
    let disk = Disk::new();
    let (run, obstacle) = open_failing_storage(&disk);
    expect_failed_write(&run);
    fs::remove_dir(&obstacle).unwrap();
    run.write_record("vote", "b");
    run.storage.mark_intact();
    drop(run);
    let run = disk.open_storage();
    assert_eq!(run.stored.condition, Intact);
    assert_eq!(run.get_record("vote"), Some("b"));
}

#[test]
#[ignore = "second tier"]
fn marking_the_disk_intact_is_repeated_until_it_succeeds() {
    let disk = Disk::new();
    let (run, obstacle) = open_failing_storage(&disk);
    let statistics = run.storage.get_statistics();
    run.storage.mark_intact();
    wait_until("the commit fails", || {
        statistics.health.get_error().is_some()
    });
    assert!(statistics.is_damaged.load(Ordering::Relaxed));
    fs::remove_dir(&obstacle).unwrap();
    wait_until("the damage ends", || {
        !statistics.is_damaged.load(Ordering::Relaxed)
    });
    drop(run);
    assert_eq!(disk.open_storage().stored.condition, Intact);
}

#[test]
fn a_failing_checkpoint_directory_is_an_error_until_it_accepts_writes() {
    let disk = Disk::new();
    let run = disk.open_storage();
    let health = &run.storage.get_statistics().health;
    let directory = disk.config.data_directory.join("checkpoints");
    fs::remove_dir(&directory).unwrap();
    let name = BlobName::Checkpoint(PlanDigest(Digest([1; 32])));
    (run.storage).write_blob(WriteId(1), name, Bytes::new(), 0);
    assert!(matches!(
        run.receive_event(),
        StorageEvent::Written(_, Err(_))
    ));
    let probe_disk = || {
        run.storage.probe_disk();
        health.get_error()
    };
    wait_until("the failure is reported", || probe_disk().is_some());
    fs::create_dir(&directory).unwrap();
    wait_until("the disk is writable", || probe_disk().is_none());
}

#[test]
fn a_failed_read_is_an_error_while_a_new_file_cannot_be_written_and_read() {
    let disk = Disk::new();
    let run = disk.open_storage();
    let health = &run.storage.get_statistics().health;
    let directory = disk.config.data_directory.join("content");
    let has_error = || {
        run.storage.probe_disk();
        health.get_error().is_some()
    };
    fs::remove_dir(&directory).unwrap();
    run.storage.read_blob(BlobName::Content(Digest([1; 32])));
    assert!(matches!(run.receive_event(), StorageEvent::Read(_, Err(_))));
    wait_until("the probe fails", has_error);
    fs::create_dir(&directory).unwrap();
    wait_until("the probe succeeds", || !has_error());
}

#[test]
fn an_inaccessible_blob_directory_is_an_error_before_any_read_or_write() {
    let disk = Disk::new();
    let run = disk.open_storage();
    let health = &run.storage.get_statistics().health;
    let probe_disk = || {
        run.storage.probe_disk();
        health.get_error().map(|error| error.to_string())
    };
    for name in ["checkpoints", "content"] {
        // Permissions would not restrict a test that runs as root.
        let (directory, moved_path) = (
            disk.config.data_directory.join(name),
            disk.root.path().join(name),
        );
        fs::rename(&directory, &moved_path).unwrap();
        wait_until("the error names the directory", || {
            probe_disk().is_some_and(|error| error.contains(name))
        });
        fs::rename(&moved_path, &directory).unwrap();
        wait_until("the error ends", || probe_disk().is_none());
    }
}

fn write_blobs(run: &OpenDisk, count: u8) -> Vec<BlobName> {
    let mut names = Vec::new();
    for byte in 0..count {
        let checkpoint = BlobName::Checkpoint(PlanDigest(Digest([byte; 32])));
        for name in [BlobName::Content(Digest::from_bytes(&[byte])), checkpoint] {
            (run.storage).write_blob(WriteId(1), name, vec![byte].into(), 0);
            assert_eq!(
                run.receive_event(),
                StorageEvent::Written(WriteId(1), Ok(()))
            );
            names.push(name);
        }
    }
    names
}

/// Returns the error after a probe that has started after the call.
fn run_probe(run: &OpenDisk) -> Option<String> {
    let health = &run.storage.get_statistics().health;
    wait_until("the previous probe ends", || health.schedule_probe());
    run.storage.blobs.start_probe();
    wait_until("the probe ends", || health.schedule_probe());
    let error = health.get_error().map(|error| error.to_string());
    health.run_probe(|_, _| Ok(()));
    error
}

#[test]
fn a_replaced_or_emptied_blob_directory_is_an_error_until_the_next_start() {
    for name in ["checkpoints", "content"] {
        for (blob_count, is_replaced) in [(1, true), (4, false)] {
            let disk = Disk::new();
            let run = disk.open_storage();
            write_blobs(&run, blob_count);
            assert_eq!(run_probe(&run), None);
            let directory = disk.config.data_directory.join(name);
            if is_replaced {
                fs::rename(&directory, disk.root.path().join(name)).unwrap();
                fs::create_dir(&directory).unwrap();
            }
            for entry in fs::read_dir(&directory).unwrap() {
                fs::remove_file(entry.unwrap().path()).unwrap();
            }
            for _ in 0..2 {
                let error = run_probe(&run).expect("the loss is reported");
                assert!(error.contains(name) && error.contains("restart"), "{error}");
                write_blobs(&run, blob_count);
            }
            drop(run);
            assert_eq!(run_probe(&disk.open_storage()), None);
        }
    }
}

#[test]
fn a_blob_directory_that_the_party_itself_empties_is_no_error() {
    let disk = Disk::new();
    let run = disk.open_storage();
    let names = write_blobs(&run, 8);
    assert_eq!(run_probe(&run), None);
    for name in names {
        run.storage.delete_blob(name);
        run.storage.read_blob(name);
        run.receive_event();
    }
    assert_eq!(run_probe(&run), None);
}

#[test]
fn a_replaced_record_log_is_an_error() {
    let disk = Disk::new();
    let run = disk.open_storage();
    run.write_record("vote", "a");
    let backup_path = disk.root.path().join("backup");
    fs::copy(disk.get_log_path(), &backup_path).unwrap();
    fs::rename(&backup_path, disk.get_log_path()).unwrap();
    run.write_record("vote", "b");
    let error = run_probe(&run).expect("the replacement is reported");
    assert!(error.contains("records.log"), "{error}");
}

#[test]
fn a_failed_deletion_is_repeated_unless_the_blob_is_written_again() {
    let disk = Disk::new();
    let run = disk.open_storage();
    let names = write_blobs(&run, 2);
    let (directory, moved_path) = (&disk.config.data_directory, disk.root.path().join("moved"));
    fs::rename(directory, &moved_path).unwrap();
    for name in names {
        run.storage.delete_blob(name);
        run.storage.read_blob(name);
        run.receive_event();
    }
    fs::rename(&moved_path, directory).unwrap();
    let kept_names = BTreeSet::from_iter(write_blobs(&run, 1));
    let count_files = |name| fs::read_dir(directory.join(name)).unwrap().count();
    wait_until("the deletions are repeated", || {
        run_probe(&run).is_none() && ["content", "checkpoints"].map(count_files) == [1, 1]
    });
    drop(run);
    assert_eq!(disk.open_storage().stored.blobs, kept_names);
}

#[test]
fn an_emptied_blob_directory_is_an_error_although_the_party_writes_a_file_again() {
    let disk = Disk::new();
    let run = disk.open_storage();
    write_blobs(&run, 8);
    assert_eq!(run_probe(&run), None);
    for entry in fs::read_dir(disk.config.data_directory.join("checkpoints")).unwrap() {
        fs::remove_file(entry.unwrap().path()).unwrap();
    }
    write_blobs(&run, 2);
    let error = run_probe(&run).expect("the loss is reported");
    assert!(error.contains("checkpoints"), "{error}");
}

#[test]
fn a_record_log_that_is_overwritten_truncated_or_renamed_is_an_error() {
    let changes: [fn(&Path, &[u8]); 4] = [
        |path, backup| fs::write(path, backup).unwrap(),
        |path, backup| fs::write(path, backup.repeat(4)).unwrap(),
        |path, _| fs::write(path, []).unwrap(),
        |path, _| fs::rename(path, path.with_extension("old")).unwrap(),
    ];
    for change_log in changes {
        let disk = Disk::new();
        let run = disk.open_storage();
        run.write_record("vote", "a");
        let backup = fs::read(disk.get_log_path()).unwrap();
        run.write_record("vote", "b");
        assert_eq!(run_probe(&run), None);
        change_log(&disk.get_log_path(), &backup);
        run.write_record("vote", "c");
        let error = run_probe(&run).expect("the change is reported");
        assert!(error.contains("records.log"), "{error}");
    }
}

#[test]
fn only_a_volume_with_a_limit_of_inodes_can_lack_them() {
    let disk = Disk::new();
    let mut file_system = rustix::fs::statvfs(disk.root.path()).unwrap();
    for (total_count, free_count, expected) in [(100, 0, true), (100, 1, false), (0, 0, false)] {
        (file_system.f_files, file_system.f_favail) = (total_count, free_count);
        assert_eq!(
            super::super::blob_files::lacks_inodes(&file_system),
            expected
        );
    }
}
