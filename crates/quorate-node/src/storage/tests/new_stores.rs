//! Which stores of a later epoch count as new.

use super::super::owner::StoreId;
use super::super::record_store::RecordStore;
use super::*;

/// Opens the store with `digest_byte` of the epoch `epoch_version`, and returns whether it is new.
fn open_store(disk: &Disk, epoch_version: u32, digest_byte: u8) -> (RecordStore, bool) {
    let owner = StoreOwner {
        member: OWNER,
        store: StoreId {
            epoch_version,
            digest: Digest([digest_byte; 32]),
        },
        epoch_index: epoch_version as usize,
    };
    let config = StorageConfig {
        data_directory: disk.root.path().join(format!("epochs/{digest_byte}")),
        ..disk.config.clone()
    };
    std::fs::create_dir_all(&config.data_directory).unwrap();
    let (store, stored) = RecordStore::open_directory(&config, owner, Arc::default()).unwrap();
    (store, stored.is_new)
}

#[test]
fn a_store_is_new_until_its_first_commit_and_not_after_its_loss() {
    let disk = &Disk::new();
    assert!(open_store(disk, 1, 1).1);
    let (mut store, is_new) = open_store(disk, 1, 1);
    assert!(is_new);
    let changes = vec![(b"key".into(), Some(Bytes::new()))];
    store.commit_changes(changes, false).unwrap();
    drop(store);
    assert!(!open_store(disk, 1, 1).1);
    std::fs::remove_dir_all(disk.root.path().join("epochs")).unwrap();
    for _ in 0..2 {
        assert!(!open_store(disk, 1, 1).1);
    }
}

#[test]
fn a_store_is_not_new_beside_another_of_its_epoch_or_a_later_one() {
    for epoch_version in [1, 2] {
        let disk = &Disk::new();
        assert!(open_store(disk, epoch_version, 2).1);
        assert!(!open_store(disk, 1, 1).1, "epoch_version={epoch_version}");
    }
}

#[test]
fn a_store_is_new_between_its_first_mark_and_the_end_of_its_damage_flag() {
    // The variants `Pending` and `First` of the store's state, with a nonce.
    for (variant, expected) in [(0, false), (3, true)] {
        let disk = &Disk::new();
        let value = Bytes::from([[variant].as_slice(), &[9; 32]].concat());
        let changes = vec![([b'h', 1].into(), Some(value))];
        let (mut store, _) = open_store(disk, 1, 1);
        store.commit_changes(changes.clone(), false).unwrap();
        drop(store);
        let log_path = disk.root.path().join("epochs/1/records.log");
        let backup = std::fs::read(&log_path).unwrap();
        let (mut store, is_new) = open_store(disk, 1, 1);
        assert_eq!(is_new, expected, "variant={variant}");

        store.commit_changes(changes, true).unwrap();
        drop(store);
        std::fs::write(&log_path, backup).unwrap();
        for _ in 0..2 {
            assert!(!open_store(disk, 1, 1).1, "the backup counts as new");
        }
    }
}
