//! Blobs: ordering, checksums and space limits.

use std::collections::BTreeSet;
use std::fs;

use quorate_component::storage::{ReadError, ReadResult};
use quorate_types::ids::PlanDigest;

use super::*;

pub(super) const CHECKPOINT: BlobName = BlobName::Checkpoint(PlanDigest(Digest([1; 32])));

impl OpenDisk {
    pub(super) fn write_blob(&self, name: BlobName, data: &[u8]) -> Result<(), WriteError> {
        self.storage
            .write_blob(WriteId(2), name, Bytes::copy_from_slice(data), 0);
        match self.receive_event() {
            StorageEvent::Written(WriteId(2), result) => result,
            event => panic!("unexpected {event:?}"),
        }
    }

    pub(super) fn read_blob(&self, name: BlobName) -> ReadResult {
        self.storage.read_blob(name);
        match self.receive_event() {
            StorageEvent::Read(read_name, data) if read_name == name => data,
            event => panic!("unexpected {event:?}"),
        }
    }
}

fn get_content_name(data: &[u8]) -> BlobName {
    BlobName::Content(Digest::from_bytes(data))
}

pub(super) fn get_blob_path(disk: &Disk, name: BlobName) -> PathBuf {
    disk.config.data_directory.join(match name {
        BlobName::Content(digest) => format!("content/{digest}"),
        BlobName::Checkpoint(digest) => format!("checkpoints/{digest}"),
        BlobName::Result(digest) => format!("results/{digest}"),
    })
}

#[test]
fn blobs_survive_a_restart_and_temporary_files_do_not() {
    let disk = Disk::new();
    let run = disk.open_storage();
    let content = get_content_name(b"bundle");
    run.write_blob(content, b"bundle").unwrap();
    run.write_blob(CHECKPOINT, b"").unwrap();
    drop(run);
    let temporary_path = get_blob_path(&disk, get_content_name(b"torn")).with_extension("tmp");
    fs::write(&temporary_path, b"to").unwrap();
    let run = disk.open_storage();
    assert_eq!(run.stored.blobs, BTreeSet::from([content, CHECKPOINT]));
    assert_eq!(
        (run.read_blob(content), run.read_blob(CHECKPOINT)),
        (Ok("bundle".into()), Ok("".into()))
    );
    assert!(!temporary_path.exists());
}

#[test]
fn operations_on_one_name_apply_in_order() {
    let disk = Disk::new();
    let run = disk.open_storage();
    let mut expected = Vec::new();
    for index in 0..10 {
        let data = Bytes::from(index.to_string());
        run.storage
            .write_blob(WriteId(index), CHECKPOINT, data.clone(), 0);
        let is_deleted = index % 3 == 0;
        if is_deleted {
            run.storage.delete_blob(CHECKPOINT);
        }
        run.storage.read_blob(CHECKPOINT);
        expected.push(StorageEvent::Written(WriteId(index), Ok(())));
        expected.push(StorageEvent::Read(
            CHECKPOINT,
            (!is_deleted).then_some(data).ok_or(ReadError::Missing),
        ));
    }
    for event in expected {
        assert_eq!(run.receive_event(), event);
    }
}

#[test]
fn a_corrupted_or_truncated_blob_is_deleted() {
    let disk = Disk::new();
    let run = disk.open_storage();
    for name in [get_content_name(b"data"), CHECKPOINT] {
        run.write_blob(name, b"data").unwrap();
        let path = get_blob_path(&disk, name);
        let content = fs::read(&path).unwrap();
        for offset in 0..content.len() {
            fs::write(&path, &content).unwrap();
            flip_bit(&path, offset);
            let expected = match offset {
                // The checksum proves the data intact, whatever the version is.
                4..8 => Ok("data".into()),
                _ => Err(ReadError::Corrupted),
            };
            assert_eq!(run.read_blob(name), expected);
            fs::write(&path, &content[..offset]).unwrap();
            assert_eq!(run.read_blob(name), Err(ReadError::Corrupted));
        }
        assert!(!path.exists());
    }
}

#[test]
fn a_read_error_is_reported_as_a_failure_and_deletes_nothing() {
    let disk = Disk::new();
    let run = disk.open_storage();
    let path = get_blob_path(&disk, CHECKPOINT);
    // Opening a link to itself fails with ELOOP, also for the root user.
    std::os::unix::fs::symlink(&path, &path).unwrap();
    assert!(matches!(
        run.read_blob(CHECKPOINT),
        Err(ReadError::Failed(_))
    ));
    assert!(path.is_symlink());
}

#[test]
fn a_valid_file_under_another_name_is_corrupted() {
    let disk = Disk::new();
    let run = disk.open_storage();
    let other_checkpoint = BlobName::Checkpoint(PlanDigest(Digest([2; 32])));
    for (name, other_name) in [
        (get_content_name(b"data"), get_content_name(b"other")),
        (CHECKPOINT, other_checkpoint),
    ] {
        run.write_blob(name, b"data").unwrap();
        fs::rename(get_blob_path(&disk, name), get_blob_path(&disk, other_name)).unwrap();
        assert_eq!(run.read_blob(other_name), Err(ReadError::Corrupted));
    }
}

#[test]
fn a_full_quota_refuses_blobs_loses_nothing_and_recovers_after_a_deletion() {
    let mut disk = Disk::new();
    disk.config.quota_bytes = Some(2500);
    let data = [[1; 1000], [2; 1000]];
    let names = data.map(|data| get_content_name(&data));
    let run = disk.open_storage();
    run.write_blob(names[0], &data[0]).unwrap();
    run.write_blob(CHECKPOINT, &[3; 1000]).unwrap();
    drop(run);

    let run = disk.open_storage();
    assert_eq!(
        run.write_blob(names[1], &data[1]),
        Err(WriteError::DiskFull)
    );
    run.write_blob(CHECKPOINT, &[4; 1000]).unwrap();
    assert_eq!(
        run.write_blob(CHECKPOINT, &[5; 2000]),
        Err(WriteError::DiskFull)
    );
    assert_eq!(run.read_blob(CHECKPOINT).unwrap(), [4; 1000][..]);
    run.write_record("vote", "a");

    run.storage.delete_blob(names[0]);
    assert_eq!(run.read_blob(names[0]), Err(ReadError::Missing));
    run.write_blob(names[1], &data[1]).unwrap();
}

#[test]
fn a_full_disk_accepts_the_result_that_replaces_a_snapshot() {
    let mut disk = Disk::new();
    (disk.config.quota_bytes, disk.config.reserve_bytes) = (Some(1100), 1000);
    let run = disk.open_storage();
    run.write_blob(CHECKPOINT, &[3; 1000]).unwrap();
    for (byte, size_bytes, is_accepted) in [(2, 200, false), (1, 600, false), (1, 200, true)] {
        let name = BlobName::Result(PlanDigest(Digest([byte; 32])));
        assert_eq!(
            run.write_blob(name, &vec![4; size_bytes]).is_ok(),
            is_accepted
        );
        assert_eq!(run.read_blob(name).is_ok(), is_accepted);
    }
}

#[test]
fn the_reserve_refuses_blobs_but_not_records() {
    let mut disk = Disk::new();
    disk.config.reserve_bytes = u64::MAX;
    let run = disk.open_storage();
    assert_eq!(
        run.write_blob(CHECKPOINT, b"data"),
        Err(WriteError::DiskFull)
    );
    run.write_record("vote", "a");
}

#[test]
fn the_blob_format_matches_its_snapshot() {
    let disk = Disk::new();
    disk.open_storage().write_blob(CHECKPOINT, b"data").unwrap();
    assert_eq!(
        hex::encode(fs::read(get_blob_path(&disk, CHECKPOINT)).unwrap()),
        "51424c4201000000e8dfcf53d0b1b4207934aa484c1e99f86408485a0fffbd77f83479957ba5b9e664617461"
    );
}
