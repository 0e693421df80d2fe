//! Connects the [segments](super::segments) to the accounts and the error reports of all blobs.

use std::sync::atomic::Ordering;

use quorate_component::storage::{BlobName, ReadError, ReadResult, WriteError};

use super::blob_files::BlobFiles;
use super::directory_watch::MIN_LOST_FILE_COUNT;
use super::segments::{Location, QueuedWrite, count_stored_bytes};

impl BlobFiles {
    /// Durably appends those of `writes` that fit, with one sync, and returns the outcome of each.
    pub(super) fn stage_inputs(&self, writes: &[QueuedWrite]) -> Vec<Result<Location, WriteError>> {
        let _operation = self.statistics.health.start_operation();
        let report_failure = |write: &QueuedWrite, error: &_| {
            let size_bytes = count_stored_bytes(write.data.len());
            self.record_write_failure(BlobName::Content(write.digest), size_bytes, error)
        };
        let reservations = Vec::from_iter(writes.iter().map(|write| {
            let size_bytes = count_stored_bytes(write.data.len());
            let replaced_bytes = size_bytes * u64::from(self.segments.contains_blob(write.digest));
            (self.reserve_bytes(size_bytes, replaced_bytes, 0))
                .map_err(|error| report_failure(write, &error))
        }));
        let reserved = (writes.iter().zip(&reservations)).filter(|(_, outcome)| outcome.is_ok());
        let blobs = Vec::from_iter(reserved.map(|(write, _)| (write.digest, &write.data)));
        let mut locations = match blobs.is_empty() {
            true => Ok(Vec::new()),
            false => self.segments.append_blobs(&blobs, &self.directory_syncs),
        }
        .map(Vec::into_iter);
        let get_outcome = |(write, reservation): (&QueuedWrite, Result<(), _>)| {
            reservation?;
            let locations = (locations.as_mut()).map_err(|error| report_failure(write, error))?;
            let size_bytes = count_stored_bytes(write.data.len());
            (self.statistics.written_bytes).fetch_add(size_bytes, Ordering::Relaxed);
            Ok(locations.next().expect("each reserved blob has a location"))
        };
        Vec::from_iter(writes.iter().zip(reservations).map(get_outcome))
    }

    /// Makes a result of [`Self::stage_inputs`] readable.
    pub(super) fn publish_input(&self, name: BlobName, location: Location) {
        self.get_watch(name).record_blob();
        self.segments.publish_blob(location);
    }

    /// Returns the verified content of a blob, from a segment or from its own file.
    pub(super) fn read_blob(&self, name: BlobName) -> ReadResult {
        let _operation = self.statistics.health.start_operation();
        let BlobName::Content(digest) = name else {
            return self.read_own_file(name);
        };
        let segment_error = match self.segments.read_blob(digest) {
            Ok(data) => return Ok(data),
            Err(error) => error,
        };
        match (self.read_own_file(name), segment_error) {
            (Ok(data), _) => Ok(data),
            (_, ReadError::Failed(cause)) => Err(self.record_read_failure(name, cause)),
            (Err(ReadError::Missing), error) | (Err(error), _) => Err(error),
        }
    }

    /// Repeats the failed deletions from segments, and detects that another program has removed their data.
    pub(super) fn probe_segments(&self) {
        self.segments.run_removals();
        if self.segments.count_lost_blobs() >= MIN_LOST_FILE_COUNT {
            let change = "replaced or emptied `content/`, or deleted a segment in it";
            self.statistics.health.record_foreign_change(change);
        }
    }
}
