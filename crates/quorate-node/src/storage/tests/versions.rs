//! Files of earlier and later format versions.

use std::fs;

use quorate_component::storage::DiskCondition::Intact;
use quorate_component::storage::ReadError;

use super::super::frame::{self, FIRST_KEY};
use super::super::record_log::LogPosition;
use super::super::state_file::PartyState;
use super::super::state_slots::SLOT_SIZE_BYTES;
use super::*;

fn write_file(path: &Path, version: u32, payload: &impl Serialize) {
    let (mut content, mut chain) = (Vec::new(), FIRST_KEY);
    frame::encode_frame(&mut content, &mut chain, &(version, OWNER));
    frame::encode_frame(&mut content, &mut chain, payload);
    fs::write(path, content).unwrap();
}

/// Writes a log with the record `vote`, and the matching state file.
fn write_files(disk: &Disk, version: u32) {
    let position = LogPosition {
        incarnation: 2,
        sequence: 3,
    };
    let changes: RecordChanges = vec![(b"vote".into(), Some("a".into()))];
    write_file(&disk.get_log_path(), version, &(position, changes));
    let state = PartyState {
        incarnation: 2,
        position,
        is_damaged: false,
    };
    write_file(&disk.config.state_file, version, &(1u64, state));
}

fn decode_version(mut content: &[u8]) -> u32 {
    let header = frame::decode_frame::<(u32, Digest)>(&mut content, &mut FIRST_KEY.clone());
    header.unwrap().0
}

/// Releases 0.1.0 and 0.2.0 refuse every version but 1, 0.3.0 those above 2, and 0.4.0 those above 3.
#[test]
fn files_of_earlier_versions_get_the_current_version_when_they_are_opened() {
    for version in [1, 2, 3] {
        let disk = Disk::new();
        write_files(&disk, version);
        for _ in 0..2 {
            let run = disk.open_storage();
            assert_eq!(run.stored.condition, Intact);
            assert_eq!(run.get_record("vote"), Some("a"));
            assert_eq!(decode_version(&fs::read(disk.get_log_path()).unwrap()), 5);
            let state = fs::read(&disk.config.state_file).unwrap();
            let versions = Vec::from_iter(state.chunks(SLOT_SIZE_BYTES).map(decode_version));
            assert_eq!(versions, [5, 5]);
        }
    }
}

#[test]
fn a_log_of_version_1_that_cannot_be_rewritten_opens_and_is_rewritten_by_its_next_commit() {
    let disk = Disk::new();
    write_files(&disk, 1);
    let obstacle = disk.get_log_path().with_extension("tmp");
    fs::create_dir(&obstacle).unwrap();
    let run = disk.open_storage();
    assert_eq!(run.get_record("vote"), Some("a"));
    fs::remove_dir(&obstacle).unwrap();
    run.write_record("other", "b");
    assert_eq!(decode_version(&fs::read(disk.get_log_path()).unwrap()), 5);
}

#[test]
fn files_of_a_later_version_are_refused_and_unchanged() {
    let disk = Disk::new();
    write_files(&disk, FORMAT_VERSION + 1);
    let paths = [disk.get_log_path(), disk.config.state_file.clone()];
    let read_files = || paths.each_ref().map(|path| fs::read(path).unwrap());
    let expected = read_files();
    assert!(matches!(
        Storage::open_directory(&disk.config, OWNER, drop),
        Err(StorageError::UnsupportedVersion { .. })
    ));
    assert_eq!(read_files(), expected);
}

#[test]
fn a_blob_of_an_unknown_version_is_kept() {
    let disk = Disk::new();
    let run = disk.open_storage();
    let digest = Digest([1; 32]);
    let path = (disk.config.data_directory).join(format!("content/{digest}"));
    fs::write(
        &path,
        [&b"QBLB"[..], &2u32.to_le_bytes(), &[5; 64]].concat(),
    )
    .unwrap();
    run.storage.read_blob(BlobName::Content(digest));
    assert!(matches!(
        run.receive_event(),
        StorageEvent::Read(_, Err(ReadError::Failed(cause))) if cause.contains("version 2")
    ));
    assert!(path.exists());
}
