//! Starts after a power loss that has kept only some of the unsynced writes.

use std::fs;
use std::os::unix::fs::FileExt;

use quorate_component::storage::DiskCondition::Intact;
use quorate_types::ids::PlanDigest;

use super::super::frame::{FIRST_KEY, decode_frame, encode_frame};
use super::super::record_log::LogPosition;
use super::super::state_slots::{UNSYNCED_SLOT_OFFSET, get_copy_offset};
use super::*;

#[test]
fn a_frame_behind_a_torn_one_does_not_damage_the_second_start() {
    let disk = Disk::new();
    let run = disk.open_storage();
    run.write_record("vote", "a");
    let torn_offset = fs::read(disk.get_log_path()).unwrap().len();
    run.write_record("vote", "b");
    let state = fs::read(&disk.config.state_file).unwrap();
    run.write_record("vote", "c");
    drop(run);
    // The state file has the copy of the torn commit, and not that of the next one.
    fs::write(&disk.config.state_file, state).unwrap();
    flip_bit(&disk.config.state_file, UNSYNCED_SLOT_OFFSET);
    flip_bit(&disk.get_log_path(), torn_offset + 10);
    for _ in 0..2 {
        let run = disk.open_storage();
        assert_eq!(
            (run.stored.condition, run.get_record("vote")),
            (Intact, Some("b"))
        );
    }
}

#[test]
fn an_undone_rename_of_a_last_snapshot_is_no_restore() {
    let (disk, plan) = (Disk::new(), PlanDigest(Digest([1; 32])));
    let run = disk.open_storage();
    (run.storage).write_blob(WriteId(1), BlobName::Checkpoint(plan), "result".into(), 0);
    let expected = StorageEvent::Written(WriteId(1), Ok(()));
    assert_eq!(run.receive_event(), expected);
    let path = (disk.config.data_directory).join(format!("checkpoints/{}", plan.0));
    fs::rename(&path, path.with_extension("1.tmp")).unwrap();
    run.write_record(&format!("e{}", "\x01".repeat(33)), "summary");
    drop(run);
    // Longer than the resolution of a file's change time.
    std::thread::sleep(Duration::from_millis(50));
    for _ in 0..2 {
        let stored = disk.open_storage().stored;
        assert!(stored.blobs.contains(&BlobName::Checkpoint(plan)));
        assert!(!stored.records.contains_key(&UNCHECKED_FILES_KEY[..]));
    }
}

#[test]
fn a_start_that_cannot_append_a_copy_keeps_the_disk_intact() {
    let disk = Disk::new();
    let run = disk.open_storage();
    run.write_record("vote", "a");
    let log = fs::read(disk.get_log_path()).unwrap();
    let state = fs::read(&disk.config.state_file).unwrap();
    run.write_record("vote", "b");
    drop(run);
    // The state file has the copy of the last commit, and the counter from before it.
    let file = fs::File::options()
        .write(true)
        .open(&disk.config.state_file);
    (file.unwrap())
        .write_all_at(&state[..get_copy_offset(0)], 0)
        .unwrap();
    // A log of an earlier version accepts a commit only after a rewrite, which the directory prevents.
    let (input, mut chain) = (&mut &log[..], FIRST_KEY);
    decode_frame::<(u32, Digest)>(input, &mut chain).unwrap();
    let (mut earlier_log, mut earlier_chain) = (Vec::new(), FIRST_KEY);
    encode_frame(&mut earlier_log, &mut earlier_chain, &(3u32, OWNER));
    while let Some(commit) = decode_frame::<(LogPosition, RecordChanges)>(input, &mut chain) {
        encode_frame(&mut earlier_log, &mut earlier_chain, &commit);
    }
    fs::write(disk.get_log_path(), &earlier_log).unwrap();
    let obstacle = disk.get_log_path().with_extension("tmp");
    fs::create_dir(&obstacle).unwrap();

    let open_intact_storage = || {
        let run = disk.open_storage();
        assert_eq!(
            (run.stored.condition, run.get_record("vote")),
            (Intact, Some("b"))
        );
        run
    };
    drop(open_intact_storage());
    let run = open_intact_storage();
    assert_eq!(fs::read(disk.get_log_path()).unwrap(), earlier_log);
    let unlogged_state = fs::read(&disk.config.state_file).unwrap();
    fs::remove_dir(&obstacle).unwrap();
    run.write_record("other", "c");
    drop(run);
    assert_eq!(open_intact_storage().get_record("other"), Some("c"));

    // A crash follows the append of the copy, which is of an earlier incarnation than the state.
    fs::write(disk.get_log_path(), &earlier_log).unwrap();
    for _ in 0..2 {
        fs::write(&disk.config.state_file, &unlogged_state).unwrap();
        drop(open_intact_storage());
    }
}
