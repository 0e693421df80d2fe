//! Writes the replacement of the record log on its own thread, while commits continue in the current file.

use std::fs;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::thread::JoinHandle;

use super::frame::{self, Checksum};
use super::record_log::{LogPosition, Tail};
use super::{RecordChanges, files};

/// The replacement is synced in chunks of this size, because a file system can make the sync of a commit
/// wait for the dirty pages of other files.
const SYNC_CHUNK_BYTES: usize = 4 << 20;

/// A compaction in progress.
pub(super) struct Compaction {
    temporary_path: PathBuf,
    thread: JoinHandle<io::Result<Tail>>,
}

impl Compaction {
    /// Starts to write the output of `encode_snapshot` to a temporary file beside `log_path`.
    pub(super) fn start_thread(
        log_path: &Path,
        encode_snapshot: impl FnOnce() -> (Vec<u8>, Checksum) + Send + 'static,
    ) -> io::Result<Self> {
        let temporary_path = log_path.with_extension(files::TEMPORARY_EXTENSION);
        let path = temporary_path.clone();
        let write_snapshot = move || {
            let mut file = files::open_private_file(&path)?;
            file.set_len(0)?;
            let (content, chain) = encode_snapshot();
            for chunk in content.chunks(SYNC_CHUNK_BYTES) {
                // On a full disk, the commits need the space at once.
                (file.write_all(chunk).and_then(|()| file.sync_data()))
                    .inspect_err(|_| drop(file.set_len(0)))?;
            }
            Ok(Tail {
                file: file.into(),
                chain,
                used_bytes: content.len() as u64,
            })
        };
        let builder = std::thread::Builder::new().name("compaction".to_owned());
        Ok(Self {
            temporary_path,
            thread: builder.spawn(write_snapshot)?,
        })
    }

    pub(super) fn is_finished(&self) -> bool {
        self.thread.is_finished()
    }

    /// Waits for the snapshot, appends the `commits` that followed it, and replaces `log_path`.
    ///
    /// The replacement is durable after [`files::sync_parent`]. On an error `log_path` is unchanged.
    pub(super) fn replace_log(
        self,
        log_path: &Path,
        commits: &[(LogPosition, RecordChanges)],
    ) -> io::Result<Tail> {
        let append_and_rename = |mut tail: Tail| {
            let mut encoded = Vec::new();
            for commit in commits {
                frame::encode_frame(&mut encoded, &mut tail.chain, commit);
            }
            tail.file.write_all(&encoded)?;
            tail.used_bytes += encoded.len() as u64;
            tail.file.sync_all()?;
            fs::rename(&self.temporary_path, log_path)?;
            Ok(tail)
        };
        (self.thread.join())
            .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
            .and_then(append_and_rename)
            .inspect_err(|_| drop(fs::remove_file(&self.temporary_path)))
    }
}
