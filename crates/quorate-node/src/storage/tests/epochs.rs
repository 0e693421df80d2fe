//! The stores of several roster epochs, and their erasure.

use std::fs;
use std::os::unix::fs::symlink;
use std::time::UNIX_EPOCH;

use quorate_component::storage::DiskCondition::{self, Damaged, Intact};

use super::super::data_stamp::{DataStamp, DirectoryId};
use super::super::frame::{self, FIRST_KEY};
use super::super::owner::StoreId;
use super::super::record_log::RecordLog;
use super::super::state_file::PartyState;
use super::*;

fn build_owner(epoch_version: u32) -> StoreOwner {
    StoreOwner {
        member: OWNER,
        store: StoreId {
            epoch_version,
            digest: Digest([7 + epoch_version as u8; 32]),
        },
        epoch_index: epoch_version as usize,
    }
}

fn open_store(stores: &PartyStores, epoch_version: u32) -> OpenDisk {
    let (sender, events) = mpsc::channel();
    let handle_event = move |event| drop(sender.send(event));
    let (storage, stored) =
        Storage::open_store(stores, build_owner(epoch_version), handle_event).unwrap();
    OpenDisk {
        storage,
        stored,
        events,
    }
}

/// Commits `vote` and a blob in the intact stores of `epoch_versions`, which are open at the same time.
fn write_stores(disk: &Disk, epoch_versions: &[u32], vote: &str) {
    let stores = PartyStores::lock_files(&disk.config).unwrap();
    let runs = epoch_versions.iter();
    for run in &Vec::from_iter(runs.map(|&version| open_store(&stores, version))) {
        run.storage.mark_intact();
        run.write_record("vote", vote);
        let name = BlobName::Content(Digest::from_bytes(b"share"));
        run.storage.write_blob(WriteId(2), name, "share".into(), 0);
        let expected = StorageEvent::Written(WriteId(2), Ok(()));
        assert_eq!(run.receive_event(), expected);
    }
}

fn read_conditions<const N: usize>(disk: &Disk, epoch_versions: [u32; N]) -> [DiskCondition; N] {
    let stores = PartyStores::lock_files(&disk.config).unwrap();
    epoch_versions.map(|version| open_store(&stores, version).stored.condition)
}

fn erase_store(config: &StorageConfig, owner: StoreOwner) -> Result<(), StorageError> {
    PartyStores::lock_files(config)?.erase_store(owner)
}

fn list_names(directory: &Path) -> Vec<String> {
    let entries = fs::read_dir(directory).unwrap();
    let mut names = Vec::from_iter(entries.map(|entry| entry.unwrap().file_name()));
    names.sort();
    Vec::from_iter(names.into_iter().map(|name| name.into_string().unwrap()))
}

/// Writes `party.state.1` as release 0.4.0 does, with the position of the log of that epoch.
fn write_separate_state_file(disk: &Disk, digest: Digest, stamp: Option<DataStamp>) -> PathBuf {
    let (path, owner) = (disk.config.get_log_path(1), build_owner(1).store.digest);
    let log = RecordLog::open_file(path, owner, Arc::default()).unwrap();
    let state = PartyState {
        incarnation: log.get_position().incarnation,
        position: log.get_position(),
        is_damaged: false,
    };
    let (mut content, mut chain) = (Vec::new(), FIRST_KEY);
    frame::encode_frame(&mut content, &mut chain, &(3u32, digest));
    frame::encode_frame(&mut content, &mut chain, &(1000u64, state));
    (stamp.iter()).for_each(|stamp| frame::encode_frame(&mut content, &mut chain, stamp));
    let path = disk.config.state_file.with_added_extension("1");
    fs::write(&path, content).unwrap();
    path
}

#[test]
fn moving_or_deleting_the_one_state_file_applies_to_all_live_epochs() {
    for versions in [[0, 1], [1, 2]] {
        let mut disk = Disk::new();
        write_stores(&disk, &versions, "a");
        assert_eq!(list_names(disk.root.path()), ["data", "party.state"]);
        let moved_path = disk.root.path().join("moved.state");
        fs::rename(&disk.config.state_file, &moved_path).unwrap();
        disk.config.state_file = moved_path;
        assert_eq!(read_conditions(&disk, versions), [Intact; 2]);
        fs::remove_file(&disk.config.state_file).unwrap();
        assert_eq!(read_conditions(&disk, versions), [Damaged; 2]);
    }
}

#[test]
fn the_state_file_starts_with_its_version_while_only_the_second_region_is_in_use() {
    for has_first_store in [false, true] {
        let disk = Disk::new();
        let path = &disk.config.state_file;
        if !has_first_store {
            fs::remove_file(path).unwrap();
        }
        write_stores(&disk, &[1], "a");
        erase_store(&disk.config, build_owner(0)).unwrap();
        let content = fs::read(path).unwrap();
        let header = frame::decode_header(&mut &content[..], OWNER, path).unwrap();
        assert_eq!(header.map(|(version, _)| version), Some(FORMAT_VERSION));
        write_stores(&disk, &[2], "b");
        assert_eq!(read_conditions(&disk, [1, 2]), [Intact; 2]);
    }
}

#[test]
fn a_separate_state_file_of_release_0_4_0_applies_once_and_not_from_a_backup() {
    let disk = Disk::new();
    write_stores(&disk, &[1], "a");
    fs::remove_file(&disk.config.state_file).unwrap();
    let path = write_separate_state_file(&disk, build_owner(1).store.digest, None);
    let paths = [path.clone(), disk.config.get_log_path(1)];
    let backups = paths.each_ref().map(|path| fs::read(path).unwrap());
    for _ in 0..2 {
        assert_eq!(read_conditions(&disk, [1]), [Intact]);
        assert!(!path.exists());
    }
    write_stores(&disk, &[1], "b");
    for (path, backup) in paths.iter().zip(backups) {
        fs::write(path, backup).unwrap();
    }
    assert_eq!(read_conditions(&disk, [1]), [Damaged]);
}

#[test]
fn a_separate_state_file_that_is_restored_beside_the_original_directories_is_a_copy() {
    for is_restored in [false, true] {
        let disk = Disk::new();
        write_stores(&disk, &[1], "a");
        fs::remove_file(&disk.config.state_file).unwrap();
        let directory = disk.config.data_directory.join("epochs/1/checkpoints");
        let metadata = directory.metadata().unwrap();
        let (now, hour) = (UNIX_EPOCH.elapsed().unwrap(), Duration::from_secs(3600));
        let stamp = DataStamp {
            directory: DirectoryId::new(&metadata),
            committed_at: if is_restored { now - hour } else { now + hour },
        };
        write_separate_state_file(&disk, build_owner(1).store.digest, Some(stamp));
        let stored = open_store(&PartyStores::lock_files(&disk.config).unwrap(), 1).stored;
        let is_copy = is_restored && metadata.created().is_ok();
        assert_eq!(stored.condition, if is_copy { Damaged } else { Intact });
        for key in [COPIED_STATE_KEY, UNSYNCED_COPY_KEY] {
            assert_eq!(stored.records.contains_key(&key[..]), is_copy);
        }
    }
}

#[test]
fn a_separate_state_file_of_another_cluster_is_ignored_and_stays() {
    let disk = Disk::new();
    write_stores(&disk, &[1], "a");
    fs::remove_file(&disk.config.state_file).unwrap();
    let path = write_separate_state_file(&disk, Digest([99; 32]), None);
    assert_eq!(read_conditions(&disk, [1]), [Damaged]);
    erase_store(&disk.config, build_owner(1)).unwrap();
    assert!(path.exists());
}

#[test]
fn a_store_of_another_owner_or_of_a_running_party_is_not_erased() {
    let disk = Disk::new();
    write_stores(&disk, &[0], "a");
    let other_config = StorageConfig {
        state_file: disk.root.path().join("other.state"),
        ..disk.config.clone()
    };
    let run = disk.open_storage();
    for config in [&disk.config, &other_config] {
        let outcome = erase_store(config, OWNER.into());
        assert!(matches!(outcome, Err(StorageError::Locked(_))));
    }
    drop(run);
    for config in [&disk.config, &other_config] {
        let outcome = erase_store(config, Digest([99; 32]).into());
        assert!(matches!(outcome, Err(StorageError::ForeignOwner(_))));
    }
    let run = disk.open_storage();
    assert_eq!((run.stored.condition, run.stored.blobs.len()), (Intact, 1));
}

#[test]
fn an_erasure_follows_links_and_keeps_other_files_and_the_live_epoch() {
    let disk = Disk::new();
    write_stores(&disk, &[1], "b");
    write_stores(&disk, &[0], "retired vote");
    let (data, volume) = (&disk.config.data_directory, disk.root.path().join("volume"));
    fs::rename(data.join("content"), &volume).unwrap();
    symlink(&volume, data.join("content")).unwrap();
    fs::create_dir(volume.join("lost+found")).unwrap();
    fs::write(volume.join("notes.tmp"), "").unwrap();
    fs::write(volume.join(format!("{OWNER}.3.tmp")), "share").unwrap();

    erase_store(&disk.config, build_owner(0)).unwrap();
    assert_eq!(list_names(&volume), ["lost+found", "notes.tmp"]);
    assert_eq!(list_names(data), ["content", "epochs"]);
    let state = fs::read(&disk.config.state_file).unwrap();
    assert!(!state.windows(7).any(|bytes| bytes == b"retired"));
    assert_eq!(read_conditions(&disk, [1]), [Intact]);
    erase_store(&disk.config, build_owner(1)).unwrap();
    assert!(list_names(&data.join("epochs")).is_empty());
}

#[test]
fn a_file_that_cannot_be_deleted_fails_the_erasure_and_keeps_no_other_blob() {
    let disk = Disk::new();
    write_stores(&disk, &[0], "a");
    let content = disk.config.data_directory.join("content");
    let obstacle = content.join(Digest::default().to_string());
    fs::create_dir(&obstacle).unwrap();
    assert!(erase_store(&disk.config, build_owner(0)).is_err());
    assert_eq!(list_names(&content), [Digest::default().to_string()]);
}

#[test]
fn only_a_store_without_its_state_counts_as_restored() {
    let disk = Disk::new();
    write_stores(&disk, &[0], "a");
    let is_restored = || {
        let stores = PartyStores::lock_files(&disk.config).unwrap();
        stores.has_restored_blobs(build_owner(0)).unwrap()
    };
    assert!(!is_restored());
    fs::remove_file(&disk.config.state_file).unwrap();
    assert!(is_restored());
}
