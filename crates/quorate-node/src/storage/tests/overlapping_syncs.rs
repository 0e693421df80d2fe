//! Crashes and failures while the syncs of one write, or of several writes, overlap.

use std::fs;
use std::io::{self, Read};

use quorate_component::storage::DiskCondition::{Damaged, Intact};

use super::super::record_log::{LogPosition, RecordLog};
use super::super::record_store::PendingCommit;
use super::super::state_file::MAX_PENDING_COMMIT_COUNT;
use super::super::state_slots::{COPY_SLOT_SIZE_BYTES, UNSYNCED_SLOT_OFFSET};
use super::blobs::{CHECKPOINT, get_blob_path};
use super::health::wait_until;
use super::*;

fn open_store(disk: &Disk) -> RecordStore {
    let (mut store, mut stored) =
        RecordStore::open_directory(&disk.config, OWNER.into(), Arc::default()).unwrap();
    let (.., listing) = BlobFiles::open_directory(&disk.config, Arc::default()).unwrap();
    store.compare_stamp((&listing, &mut stored), |_| false);
    store
}

fn start_vote(store: &mut RecordStore, value: String) -> PendingCommit {
    let (changes, handles) = (
        vec![("vote".into(), Some(value.into()))],
        store.open_sync_handles(),
    );
    store.start_commit(changes, false, handles).unwrap()
}

/// Starts from `log` and from `state` without its unsynced slot.
fn open_after_power_loss(disk: &Disk, log: &[u8], state: &[u8]) -> OpenDisk {
    fs::write(disk.get_log_path(), log).unwrap();
    fs::write(&disk.config.state_file, state).unwrap();
    flip_bit(&disk.config.state_file, UNSYNCED_SLOT_OFFSET);
    disk.open_storage()
}

fn read_files(disk: &Disk) -> [Vec<u8>; 2] {
    [&disk.get_log_path(), &disk.config.state_file].map(|path| fs::read(path).unwrap())
}

#[test]
fn commits_that_reach_only_the_state_file_are_appended_at_the_next_start() {
    let disk = Disk::new();
    let mut store = open_store(&disk);
    let first = start_vote(&mut store, "a".into());
    store.finish_commit(first).unwrap();
    let durable_bytes = read_files(&disk)[0].len();
    for value in ["b", "c"] {
        start_vote(&mut store, value.into()).wait_for_syncs(Duration::from_secs(120));
    }
    drop(store);
    let [log, state] = read_files(&disk);
    for size_bytes in (durable_bytes..log.len()).step_by(7) {
        drop(open_after_power_loss(&disk, &log[..size_bytes], &state));
        // The second start has no copies.
        let run = disk.open_storage();
        assert_eq!(
            (run.stored.condition, run.get_record("vote")),
            (Intact, Some("c"))
        );
    }
    let run = open_after_power_loss(&disk, &log[..durable_bytes - 1], &state);
    assert_eq!(run.stored.condition, Damaged);
}

#[test]
fn a_power_loss_that_tears_all_pending_copies_hides_no_loss_of_an_acknowledged_commit() {
    let disk = Disk::new();
    let mut store = open_store(&disk);
    let start_votes = |store: &mut RecordStore, round| {
        let values = (0..MAX_PENDING_COMMIT_COUNT)
            .rev()
            .map(|index| format!("{round}.{index}"));
        Vec::from_iter(values.map(|value| start_vote(store, value)))
    };
    for round in 0..3 {
        for commit in start_votes(&mut store, round) {
            store.finish_commit(commit).unwrap();
        }
    }
    // The only acknowledged commit of this round has the counter of the round before it.
    let mut commits = start_votes(&mut store, 3).into_iter();
    store.finish_commit(commits.next().unwrap()).unwrap();
    for mut commit in commits.chain([start_vote(&mut store, "4.0".into())]) {
        commit.wait_for_syncs(Duration::from_secs(120));
    }
    drop(store);
    let [log, mut state] = read_files(&disk);
    let find_value = |content: &[u8], value: &str| {
        let pattern = format!("vote\x01\x03{value}");
        (content.windows(pattern.len()))
            .position(|window| window == pattern.as_bytes())
            .unwrap()
    };
    let last_index = MAX_PENDING_COMMIT_COUNT - 1;
    for value in (0..last_index)
        .map(|index| format!("3.{index}"))
        .chain(["4.0".into()])
    {
        let offset = find_value(&state, &value);
        state[offset] ^= 1;
    }
    let expected = format!("3.{last_index}");
    for size_bytes in (0..=find_value(&log, &expected)).rev().step_by(50) {
        let run = open_after_power_loss(&disk, &log[..size_bytes], &state);
        let is_detected = run.stored.condition == Damaged;
        assert!(
            is_detected || run.get_record("vote") == Some(&expected),
            "size_bytes={size_bytes}"
        );
    }
}

#[test]
fn a_commit_that_is_too_large_for_a_copy_is_counted_durably() {
    let disk = Disk::new();
    let run = disk.open_storage();
    run.write_record("vote", "a");
    let [log, _] = read_files(&disk);
    run.write_record("vote", &"b".repeat(COPY_SLOT_SIZE_BYTES));
    drop(run);
    let run = open_after_power_loss(&disk, &log, &read_files(&disk)[1]);
    assert_eq!(run.stored.condition, Damaged);
}

#[test]
fn a_failed_sync_also_fails_the_commits_that_overlap_it() {
    let disk = Disk::new();
    let path = disk.root.path().join("records.log");
    let open_log = || RecordLog::open_file(path.clone(), OWNER, Arc::default()).unwrap();
    let mut log = open_log();
    let append_commit = |log: &mut RecordLog, key: u8| {
        let position = LogPosition {
            incarnation: 1,
            sequence: key.into(),
        };
        log.append_commit(position, vec![(vec![key], Some(Bytes::new()))])
            .unwrap()
            .0
    };
    let commits = [1, 2, 3].map(|key| append_commit(&mut log, key));
    let results = [Ok(()), Err(io::Error::other("EIO")), Ok(())];
    let outcomes = (commits.into_iter().zip(results))
        .map(|(commit, result)| log.finish_commit(commit, result).is_ok());
    assert_eq!(Vec::from_iter(outcomes), [true, false, false]);
    let commit = append_commit(&mut log, 4);
    log.finish_commit(commit, Ok(())).unwrap();
    assert!(open_log().get_records().keys().eq(&[[1], [4]]));
}

#[test]
fn a_start_repeats_the_renames_of_whole_files_in_the_order_of_their_writes() {
    let disk = Disk::new();
    let (run, path) = (disk.open_storage(), get_blob_path(&disk, CHECKPOINT));
    for (sequence, data) in [(9, "second"), (10, "third"), (11, "torn")] {
        run.write_blob(CHECKPOINT, data.as_bytes()).unwrap();
        fs::rename(&path, path.with_extension(format!("{sequence}.tmp"))).unwrap();
    }
    run.write_blob(CHECKPOINT, b"first").unwrap();
    drop(run);
    flip_bit(&path.with_extension("11.tmp"), 41);
    assert_eq!(
        disk.open_storage().read_blob(CHECKPOINT),
        Ok("third".into())
    );
    assert_eq!(fs::read_dir(path.parent().unwrap()).unwrap().count(), 1);
}

#[test]
fn a_write_is_staged_while_an_earlier_one_hangs_and_is_acknowledged_after_it() {
    const SIZE_BYTES: usize = 4 << 20;
    let disk = Disk::new();
    let (run, path) = (disk.open_storage(), get_blob_path(&disk, CHECKPOINT));
    // A write to a full FIFO blocks, and its sync fails.
    let fifo_path = path.with_extension("0.tmp");
    rustix::fs::mkfifoat(rustix::fs::CWD, &fifo_path, rustix::fs::Mode::RWXU).unwrap();
    (run.storage).write_blob(WriteId(0), CHECKPOINT, vec![0; SIZE_BYTES].into(), 0);
    (run.storage).write_blob(WriteId(1), CHECKPOINT, "result".into(), 0);
    wait_until("the second write is staged", || {
        path.with_extension("1.tmp").exists()
    });
    assert!(!path.exists() && run.events.try_recv().is_err());
    (fs::File::open(fifo_path)
        .unwrap()
        .read_to_end(&mut Vec::new()))
    .unwrap();
    assert!(matches!(
        run.receive_event(),
        StorageEvent::Written(WriteId(0), Err(_))
    ));
    assert_eq!(
        run.receive_event(),
        StorageEvent::Written(WriteId(1), Ok(()))
    );
    assert_eq!(run.read_blob(CHECKPOINT), Ok("result".into()));
}
