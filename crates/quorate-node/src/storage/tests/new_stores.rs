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
