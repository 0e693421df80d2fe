//! Reads every blob of a restored disk once. Until then a file name is no evidence of a blob.

use std::collections::BTreeSet;

use quorate_component::storage::StoredState;
use quorate_types::ids::Digest;

use super::Content;
use crate::content::context::Context;

/// Bounds the delay that the check adds to other reads.
const MAX_CONCURRENT_READ_COUNT: usize = 2;

/// The files that have not been read since the disk was restored.
#[derive(Default)]
pub(super) struct FileCheck {
    queue: BTreeSet<Digest>,
    reads: BTreeSet<Digest>,
}

impl FileCheck {
    pub(super) fn new(stored: &StoredState, digests: impl Iterator<Item = Digest>) -> Self {
        let is_restored = stored.has_unchecked_files();
        Self {
            queue: digests.filter(|_| is_restored).collect(),
            reads: BTreeSet::new(),
        }
    }

    pub(super) fn iter_files(&self) -> impl Iterator<Item = Digest> {
        self.queue.iter().chain(&self.reads).copied()
    }

    pub(super) fn count_files(&self) -> usize {
        self.queue.len() + self.reads.len()
    }
}

impl Content {
    /// Returns whether the blob is on disk, and has been read if the disk was restored.
    pub fn is_held(&self, digest: Digest) -> bool {
        let FileCheck { queue, reads } = &self.file_check;
        self.is_durable(digest) && !queue.contains(&digest) && !reads.contains(&digest)
    }

    /// Checks the file of `digest` at once, if it is unchecked.
    pub fn check_file(&mut self, context: &mut Context, digest: Digest) {
        if self.file_check.queue.remove(&digest)
            && let Some(entry) = self.entries.get_mut(&digest)
        {
            entry.start_read(context, digest);
            self.file_check.reads.insert(digest);
        }
    }

    pub(super) fn start_file_checks(&mut self, context: &mut Context) {
        while self.file_check.reads.len() < MAX_CONCURRENT_READ_COUNT
            && let Some(&digest) = self.file_check.queue.first()
        {
            self.check_file(context, digest);
        }
    }

    /// Records that a read of `digest` has ended, whatever its result.
    pub(super) fn finish_file_check(&mut self, context: &mut Context, digest: Digest) {
        self.file_check.queue.remove(&digest);
        if self.file_check.reads.remove(&digest) {
            self.start_file_checks(context);
        }
    }
}
