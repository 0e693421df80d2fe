//! The blobs of inputs, which share files.

use std::fs;
use std::os::unix::fs::{FileExt, MetadataExt};

use quorate_component::storage::ReadError;

use super::health::wait_until;
use super::*;

const SIZE_BYTES: usize = 50_000;
const SLOT_BYTES: usize = 64;
const TABLE_BYTES: usize = 512 * SLOT_BYTES;

fn create_blob(index: u16) -> (BlobName, Bytes) {
    let data = Bytes::from(
        [index.to_le_bytes(), [1, 1]]
            .concat()
            .repeat(SIZE_BYTES / 4),
    );
    (BlobName::Content(Digest::from_bytes(&data)), data)
}

impl Disk {
    fn list_segments(&self) -> Vec<PathBuf> {
        let entries = fs::read_dir(self.config.data_directory.join("content")).unwrap();
        let paths = entries.map(|entry| entry.unwrap().path());
        Vec::from_iter(paths.filter(|path| path.extension() == Some("segment".as_ref())))
    }

    /// Stores `count` inputs, and returns their segment.
    fn create_segment(&self, count: u16) -> PathBuf {
        let run = self.open_storage();
        (0..count).for_each(|index| assert_eq!(run.write_inputs(index..index + 1), [Ok(())]));
        self.list_segments().remove(0)
    }
}

impl OpenDisk {
    fn write_inputs(&self, indices: std::ops::Range<u16>) -> Vec<Result<(), WriteError>> {
        for (name, data) in indices.clone().map(create_blob) {
            self.storage.write_input_blob(WriteId(1), name, data, 0);
        }
        Vec::from_iter(indices.map(|_| match self.receive_event() {
            StorageEvent::Written(_, result) => result,
            event => panic!("expected a write, got {event:?}"),
        }))
    }

    fn read_input(&self, index: u16) -> Result<(), ReadError> {
        let (name, expected) = create_blob(index);
        self.storage.read_blob(name);
        match self.receive_event() {
            StorageEvent::Read(_, result) => result.map(|data| assert!(data == expected)),
            event => panic!("expected a read, got {event:?}"),
        }
    }

    fn list_inputs(&self) -> Vec<u16> {
        Vec::from_iter((0..10).filter(|&index| self.stored.blobs.contains(&create_blob(index).0)))
    }

    fn wait_for_input_count(&self, count: usize) {
        let statistics = self.storage.get_statistics();
        wait_until("blob_bytes has the remaining inputs", || {
            self.storage.probe_disk();
            statistics.blob_bytes.load(Ordering::Relaxed)
                == (count * (SLOT_BYTES + SIZE_BYTES)) as u64
        });
    }
}

fn overwrite_bytes(path: &Path, offset: usize, bytes: &[u8]) {
    let file = fs::File::options().write(true).open(path).unwrap();
    file.write_all_at(bytes, offset as u64).unwrap();
}

fn contains_input(path: &Path, index: u16) -> bool {
    let (content, pattern) = (fs::read(path).unwrap(), create_blob(index).1.slice(..16));
    content.windows(16).any(|window| window == pattern)
}

#[test]
fn many_inputs_share_few_files_and_survive_a_restart() {
    let disk = Disk::new();
    let outcomes = disk.open_storage().write_inputs(0..600);
    assert!(outcomes.iter().all(Result::is_ok));
    assert!((2..=12).contains(&disk.list_segments().len()));
    let run = disk.open_storage();
    assert_eq!(run.stored.blobs.len(), 600);
    run.wait_for_input_count(600);
    (0..600).for_each(|index| assert_eq!(run.read_input(index), Ok(())));
    let listing = ContentListing::read_directory(&disk.config.data_directory).unwrap();
    assert_eq!(listing.iter_blobs().count(), 600);
    (0..600).for_each(|index| run.storage.delete_blob(create_blob(index).0));
    run.wait_for_input_count(0);
    assert!(disk.list_segments().is_empty());
}

#[test]
fn a_deletion_erases_the_data_and_frees_its_blocks() {
    let disk = Disk::new();
    let path = disk.create_segment(10);
    let run = disk.open_storage();
    (1..9).for_each(|index| run.storage.delete_blob(create_blob(index).0));
    run.wait_for_input_count(2);
    assert!((1..9).all(|index| !contains_input(&path, index)));
    assert!(path.metadata().unwrap().blocks() * 512 < 4 * SIZE_BYTES as u64);
    let outcomes = [0, 5, 9].map(|index| run.read_input(index));
    assert_eq!(outcomes, [Ok(()), Err(ReadError::Missing), Ok(())]);
    drop(run);
    assert_eq!(disk.open_storage().list_inputs(), [0, 9]);
}

#[test]
fn operations_on_one_input_apply_in_order_and_a_repetition_does_not_move_it() {
    let disk = Disk::new();
    let path = disk.create_segment(1);
    let run = disk.open_storage();
    assert_eq!(run.write_inputs(0..1), [Ok(())]);
    run.wait_for_input_count(1);
    assert_eq!(disk.list_segments(), [path]);
    for _ in 0..20 {
        run.storage.delete_blob(create_blob(0).0);
        assert_eq!(run.write_inputs(0..1), [Ok(())]);
        assert_eq!(run.read_input(0), Ok(()));
    }
    run.wait_for_input_count(1);
    drop(run);
    assert_eq!(disk.open_storage().read_input(0), Ok(()));
}

#[test]
fn a_start_lists_only_whole_inputs_and_erases_the_rest() {
    let disk = Disk::new();
    let path = disk.create_segment(5);
    let clear_flag = |slot: usize| overwrite_bytes(&path, (slot + 1) * SLOT_BYTES - 1, &[0]);
    // A power loss has interrupted the deletion of input 0, and the commit of inputs 2 and 3.
    overwrite_bytes(&path, 0, &[0; SLOT_BYTES]);
    [2, 3].into_iter().for_each(clear_flag);
    overwrite_bytes(&path, TABLE_BYTES + 3 * SIZE_BYTES + 4096, &[0; 4096]);
    // A backup has copied the slot of input 4, and only a part of its data.
    let file = fs::File::options().write(true).open(&path).unwrap();
    file.set_len((TABLE_BYTES + 5 * SIZE_BYTES - 1) as u64)
        .unwrap();
    for _ in 0..2 {
        assert_eq!(disk.open_storage().list_inputs(), [1, 2]);
    }
    let remains = [0, 1, 2, 3, 4].map(|index| contains_input(&path, index));
    assert_eq!(remains, [false, true, true, false, false]);
}

#[test]
fn corruption_loses_only_the_input_whose_data_it_hits() {
    let disk = Disk::new();
    let path = disk.create_segment(3);
    let run = disk.open_storage();
    flip_bit(&path, 5);
    flip_bit(&path, TABLE_BYTES + SIZE_BYTES + 5);
    let outcomes = [0, 1, 1, 2].map(|index| run.read_input(index).err());
    let expected = [
        None,
        Some(ReadError::Corrupted),
        Some(ReadError::Missing),
        None,
    ];
    assert_eq!(outcomes, expected);
    run.wait_for_input_count(2);
    drop(run);
    // The read has restored the first slot.
    assert_eq!(disk.open_storage().list_inputs(), [0, 2]);
}

#[test]
fn a_truncated_segment_needs_no_restart() {
    let disk = Disk::new();
    let path = disk.create_segment(5);
    let run = disk.open_storage();
    fs::write(path, []).unwrap();
    let health = &run.storage.get_statistics().health;
    for _ in 0..2 {
        wait_until("the previous probe has ended", || health.schedule_probe());
        run.storage.blobs.start_probe();
    }
    assert_eq!(health.get_error(), None);
    (0..5).for_each(|index| assert_eq!(run.read_input(index), Err(ReadError::Corrupted)));
    run.wait_for_input_count(0);
}

#[test]
fn a_deleted_segment_is_reported_and_takes_no_further_input() {
    let disk = Disk::new();
    let run = disk.open_storage();
    (0..4).for_each(|index| assert_eq!(run.write_inputs(index..index + 1), [Ok(())]));
    fs::remove_file(disk.list_segments().remove(0)).unwrap();
    assert_eq!(run.write_inputs(4..5), [Ok(())]);
    let statistics = run.storage.get_statistics();
    wait_until("the loss is reported", || {
        run.storage.probe_disk();
        statistics.health.get_error().is_some()
    });
    assert_eq!(run.read_input(0), Err(ReadError::Missing));
    drop(run);
    assert_eq!(disk.open_storage().list_inputs(), [4]);
}

#[test]
fn a_refused_or_failed_input_leaves_the_others_and_no_bytes() {
    let mut disk = Disk::new();
    disk.config.quota_bytes = Some(5 * SIZE_BYTES as u64 / 2);
    let run = disk.open_storage();
    let directory = disk.config.data_directory.join("content");
    fs::remove_dir(&directory).unwrap();
    assert!(matches!(
        run.write_inputs(0..1)[..],
        [Err(WriteError::Failed(_))]
    ));
    fs::create_dir(&directory).unwrap();
    run.wait_for_input_count(0);
    let outcomes = run.write_inputs(0..3);
    let errors = Vec::from_iter(outcomes.into_iter().filter_map(Result::err));
    assert_eq!(errors, [WriteError::DiskFull]);
    run.wait_for_input_count(2);
}
