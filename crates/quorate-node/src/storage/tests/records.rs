//! Records, and the detection of lost, restored and corrupted disks.

use std::fs;
use std::sync::atomic::Ordering;

use quorate_component::storage::DiskCondition::{Damaged, Intact};

use super::super::record_log::{COMPACTION_SLACK_BYTES, LogPosition, RecordLog};
use super::super::state_file::{PartyState, StateFile};
use super::super::state_slots::SLOT_SIZE_BYTES;
use super::*;

fn get_log_size(disk: &Disk) -> usize {
    fs::metadata(disk.get_log_path()).unwrap().len() as usize
}

#[test]
fn writes_apply_in_order_and_survive_a_restart() {
    let disk = Disk::new();
    let run = disk.open_storage();
    assert_eq!(run.stored.condition, Intact);
    let first_incarnation = run.stored.incarnation;
    for index in 0..1000 {
        let changes = vec![
            (b"last".into(), Some(index.to_string().into())),
            (b"deleted".into(), (index < 999).then(Bytes::new)),
        ];
        run.storage.write_records(WriteId(index), changes);
    }
    for index in 0..1000 {
        assert_eq!(
            run.receive_event(),
            StorageEvent::Written(WriteId(index), Ok(()))
        );
    }
    drop(run);
    let run = disk.open_storage();
    assert_eq!(run.stored.condition, Intact);
    assert!(run.stored.incarnation > first_incarnation);
    assert_eq!(
        (run.get_record("last"), run.get_record("deleted")),
        (Some("999"), None)
    );
}

#[test]
fn a_lost_disk_stays_damaged_until_it_is_marked_intact() {
    let disk = Disk::new();
    disk.open_storage().write_record("vote", "a");
    fs::remove_dir_all(&disk.config.data_directory).unwrap();
    for _ in 0..2 {
        let run = disk.open_storage();
        assert_eq!(run.stored.condition, Damaged);
        run.write_record("recovered", "b");
    }
    disk.open_storage().storage.mark_intact();
    assert_eq!(disk.open_storage().stored.condition, Intact);
}

#[test]
fn a_backup_taken_while_the_party_ran_is_damaged_after_one_more_commit() {
    let disk = Disk::new();
    let run = disk.open_storage();
    run.write_record("vote", "a");
    let backup = fs::read(disk.get_log_path()).unwrap();
    run.write_record("vote", "b");
    drop(run);
    fs::write(disk.get_log_path(), backup).unwrap();
    let run = disk.open_storage();
    assert_eq!(
        (run.stored.condition, run.get_record("vote")),
        (Damaged, Some("a"))
    );
}

#[test]
fn a_backup_with_more_commits_from_before_a_recovery_is_damaged() {
    let disk = Disk::new();
    let run = disk.open_storage();
    (0..5).for_each(|_| run.write_record("vote", "a"));
    drop(run);
    let backup = fs::read(disk.get_log_path()).unwrap();
    fs::remove_dir_all(&disk.config.data_directory).unwrap();
    disk.open_storage().storage.mark_intact();
    fs::write(disk.get_log_path(), backup).unwrap();
    assert_eq!(disk.open_storage().stored.condition, Damaged);
}

#[test]
fn a_backup_from_a_run_with_a_fast_clock_is_damaged_after_a_lost_volume() {
    let disk = Disk::new();
    let position = LogPosition {
        incarnation: disk.open_storage().stored.incarnation + 3_600_000,
        sequence: 1,
    };
    let mut log = RecordLog::open_file(disk.get_log_path(), OWNER, Arc::default()).unwrap();
    log.commit_changes(position, Vec::new()).unwrap();
    let backup = fs::read(disk.get_log_path()).unwrap();
    fs::remove_dir_all(&disk.config.data_directory).unwrap();
    fs::remove_file(&disk.config.state_file).unwrap();
    let run = disk.open_storage();
    run.storage.mark_intact();
    run.write_record("vote", "a");
    drop(run);
    fs::write(disk.get_log_path(), backup).unwrap();
    assert_eq!(disk.open_storage().stored.condition, Damaged);
}

#[test]
fn a_crash_at_any_byte_of_a_commit_is_not_damage() {
    let disk = Disk::new();
    let run = disk.open_storage();
    run.write_record("vote", "a");
    let (state_before, size_before) = (
        fs::read(&disk.config.state_file).unwrap(),
        get_log_size(&disk),
    );
    run.write_record("vote", "b");
    drop(run);
    let (log_after, size_after) = (fs::read(disk.get_log_path()).unwrap(), get_log_size(&disk));
    for written_size in size_before..=size_after {
        fs::write(&disk.config.state_file, &state_before).unwrap();
        fs::write(
            disk.get_log_path(),
            [&log_after[..written_size], &[0; 64]].concat(),
        )
        .unwrap();
        let run = disk.open_storage();
        let expected = if written_size == size_after { "b" } else { "a" };
        assert_eq!(
            (run.stored.condition, run.get_record("vote")),
            (Intact, Some(expected))
        );
    }
}

#[test]
fn a_commit_that_was_loaded_once_must_not_disappear() {
    let disk = Disk::new();
    let run = disk.open_storage();
    run.write_record("vote", "a");
    let (state_before, log_before) = (
        fs::read(&disk.config.state_file).unwrap(),
        fs::read(disk.get_log_path()).unwrap(),
    );
    run.write_record("vote", "b");
    drop(run);
    fs::write(&disk.config.state_file, state_before).unwrap();
    assert_eq!(disk.open_storage().get_record("vote"), Some("b"));
    fs::write(disk.get_log_path(), log_before).unwrap();
    assert_eq!(disk.open_storage().stored.condition, Damaged);
}

#[test]
fn corruption_of_any_byte_of_the_log_is_damage_and_yields_an_earlier_state() {
    let disk = Disk::new();
    let run = disk.open_storage();
    run.write_record("vote", "a");
    run.write_record("vote", "b");
    drop(run);
    let state = fs::read(&disk.config.state_file).unwrap();
    let log = fs::read(disk.get_log_path()).unwrap();
    for offset in 0..log.len() {
        fs::write(&disk.config.state_file, &state).unwrap();
        fs::write(disk.get_log_path(), &log).unwrap();
        flip_bit(&disk.get_log_path(), offset);
        let run = disk.open_storage();
        assert_eq!(run.stored.condition, Damaged, "offset {offset}");
        assert!(matches!(run.get_record("vote"), None | Some("a")));
    }
    let run = disk.open_storage();
    run.write_record("vote", "c");
    run.storage.mark_intact();
    drop(run);
    let run = disk.open_storage();
    assert_eq!(
        (run.stored.condition, run.get_record("vote")),
        (Intact, Some("c"))
    );
}

#[test]
fn the_state_file_survives_one_corrupted_slot_but_not_two() {
    for (slot_indices, expected) in [(&[0][..], Intact), (&[1], Intact), (&[0, 1], Damaged)] {
        let disk = Disk::new();
        disk.open_storage().write_record("vote", "a");
        // A start leaves two slots.
        drop(disk.open_storage());
        for slot_index in slot_indices {
            flip_bit(&disk.config.state_file, slot_index * SLOT_SIZE_BYTES + 90);
        }
        assert_eq!(disk.open_storage().stored.condition, expected);
    }
}

#[test]
fn data_without_its_state_file_is_damaged() {
    let disk = Disk::new();
    let run = disk.open_storage();
    run.write_record("vote", "a");
    let incarnation = run.stored.incarnation;
    drop(run);
    fs::remove_file(&disk.config.state_file).unwrap();
    let run = disk.open_storage();
    assert_eq!(run.stored.condition, Damaged);
    assert!(run.stored.incarnation > incarnation);
}

#[test]
fn a_lost_volume_is_damaged_until_the_loss_is_accepted() {
    let disk = Disk::new();
    let declare_intact = |reason| Storage::declare_intact(&disk.config, OWNER, reason);
    declare_intact(IntactReason::NewCluster).unwrap();
    fs::remove_dir_all(&disk.config.data_directory).unwrap();
    fs::remove_file(&disk.config.state_file).unwrap();
    assert_eq!(disk.open_storage().stored.condition, Damaged);
    assert!(matches!(
        declare_intact(IntactReason::NewCluster),
        Err(StorageError::AlreadyUsed(_))
    ));
    assert_eq!(disk.open_storage().stored.condition, Damaged);
    declare_intact(IntactReason::AcceptedDataLoss).unwrap();
    assert_eq!(disk.open_storage().stored.condition, Intact);
}

#[test]
fn the_files_of_a_disk_whose_loss_is_accepted_are_unchecked() {
    let disk = Disk::new();
    let is_unchecked =
        || (disk.open_storage().stored.records).contains_key(&UNCHECKED_FILES_KEY[..]);
    assert!(!is_unchecked());
    Storage::declare_intact(&disk.config, OWNER, IntactReason::AcceptedDataLoss).unwrap();
    assert!(is_unchecked());
    assert!((disk.open_storage().stored.records).contains_key(&ACCEPTED_LOSS_KEY[..]));
}

#[test]
fn a_failed_write_is_not_applied() {
    let disk = Disk::new();
    disk.open_storage().write_record("vote", "a");
    fs::remove_dir_all(&disk.config.data_directory).unwrap();
    let run = disk.open_storage();
    let obstacle = disk.get_log_path().with_extension("tmp");
    fs::create_dir(&obstacle).unwrap();
    run.storage
        .write_records(WriteId(9), vec![(b"failed".into(), Some(Bytes::new()))]);
    assert!(matches!(
        run.receive_event(),
        StorageEvent::Written(WriteId(9), Err(WriteError::Failed(_)))
    ));
    fs::remove_dir(&obstacle).unwrap();
    run.write_record("vote", "b");
    assert!(
        run.storage
            .get_statistics()
            .is_damaged
            .load(Ordering::Relaxed)
    );
    drop(run);
    let run = disk.open_storage();
    assert_eq!(
        (
            run.stored.condition,
            run.get_record("failed"),
            run.get_record("vote")
        ),
        (Damaged, None, Some("b"))
    );
}

#[test]
fn compaction_bounds_the_log_and_keeps_the_records() {
    let disk = Disk::new();
    let run = disk.open_storage();
    run.write_record("first", "a");
    let value = "x".repeat(256 << 10);
    (0..60).for_each(|_| run.write_record("large", &value));
    run.write_record("last", "b");
    drop(run);
    assert!(fs::metadata(disk.get_log_path()).unwrap().len() < COMPACTION_SLACK_BYTES + (1 << 20));
    let run = disk.open_storage();
    assert_eq!(run.stored.condition, Intact);
    assert_eq!(
        ["first", "large", "last"].map(|key| run.get_record(key)),
        [Some("a"), Some(&*value), Some("b")]
    );
}

#[test]
fn a_second_process_is_refused() {
    let disk = Disk::new();
    let _run = disk.open_storage();
    assert!(matches!(
        Storage::open_directory(&disk.config, OWNER, drop),
        Err(StorageError::Locked(_))
    ));
}

#[test]
fn the_data_directory_of_another_owner_is_refused_and_unchanged() {
    let disk = Disk::new();
    disk.open_storage().write_record("vote", "a");
    let config = StorageConfig {
        state_file: disk.root.path().join("other.state"),
        ..disk.config.clone()
    };
    let result = Storage::open_directory(&config, Digest([8; 32]), drop);
    assert!(matches!(result, Err(StorageError::ForeignOwner(path)) if path == disk.get_log_path()));
    let run = disk.open_storage();
    assert_eq!(
        (run.stored.condition, run.get_record("vote")),
        (Intact, Some("a"))
    );
}

#[test]
fn a_state_file_inside_the_data_directory_is_refused() {
    let mut disk = Disk::new();
    disk.config.state_file = disk.config.data_directory.join("party.state");
    assert!(matches!(
        Storage::open_directory(&disk.config, OWNER, drop),
        Err(StorageError::StateInsideData(_))
    ));
}

#[test]
fn the_log_and_state_formats_match_their_snapshots() {
    let disk = Disk::new();
    let position = LogPosition {
        incarnation: 2,
        sequence: 3,
    };
    let log_path = disk.root.path().join("records.log");
    let mut log = RecordLog::open_file(log_path.clone(), OWNER, Arc::default()).unwrap();
    log.commit_changes(
        position,
        vec![(b"k".into(), Some("v".into())), (b"d".into(), None)],
    )
    .unwrap();
    fs::remove_file(&disk.config.state_file).unwrap();
    let (mut state_file, ..) = StateFile::open_file(&disk.config.state_file, OWNER.into()).unwrap();
    state_file
        .write_state(PartyState {
            incarnation: 4,
            position,
            is_damaged: true,
        })
        .unwrap();
    let digests = [&log_path, &disk.config.state_file]
        .map(|path| format!("{:?}", Digest::from_bytes(&fs::read(path).unwrap())));
    assert_eq!(digests, ["e2b0e6736092d42a", "2acb8c5b9fce59f2"]);
}

#[test]
fn a_commit_does_not_wait_for_a_compaction_and_survives_it() {
    let disk = Disk::new();
    let (log_path, (sender, logs)) = (disk.get_log_path(), mpsc::channel());
    let copy_log = move |_| drop(sender.send(fs::read(&log_path).unwrap()));
    let (storage, _) = Storage::open_directory(&disk.config, OWNER, copy_log).unwrap();
    // Returns the content of the log at the acknowledgement.
    let commit_change = |key: &str, value: Option<String>| {
        storage.write_records(WriteId(1), vec![(key.into(), value.map(Into::into))]);
        logs.recv().unwrap()
    };
    commit_change("before", Some("a".into()));
    commit_change("large", Some("x".repeat(COMPACTION_SLACK_BYTES as usize)));
    let oversized_log = commit_change("large", None);
    let log = commit_change("during", Some("b".into()));
    assert!(log.starts_with(&oversized_log), "the commit has waited");
    drop(storage);
    assert!(fs::metadata(disk.get_log_path()).unwrap().len() < 1024);
    let run = disk.open_storage();
    assert_eq!(run.stored.condition, Intact);
    assert_eq!(
        ["before", "large", "during"].map(|key| run.get_record(key)),
        [Some("a"), None, Some("b")]
    );
}

#[test]
fn a_failed_compaction_loses_no_commit_and_is_repeated() {
    let disk = Disk::new();
    let run = disk.open_storage();
    let temporary_path = (disk.get_log_path()).with_extension(files::TEMPORARY_EXTENSION);
    fs::create_dir(&temporary_path).unwrap();
    run.write_record("large", &"x".repeat(COMPACTION_SLACK_BYTES as usize));
    run.write_record("large", "a");
    run.write_record("during", "b");
    run.write_record("after", "c");
    fs::remove_dir(&temporary_path).unwrap();
    drop(run);
    assert!(fs::metadata(disk.get_log_path()).unwrap().len() < 1024);
    let run = disk.open_storage();
    assert_eq!(run.stored.condition, Intact);
    assert_eq!(
        ["large", "during", "after"].map(|key| run.get_record(key)),
        [Some("a"), Some("b"), Some("c")]
    );
}
