//! Keeps the blobs that an occurrence needs besides those of its job: the content of an amendment
//! until the job opens, and the lists of carried inputs.

use std::collections::{BTreeMap, BTreeSet};

use quorate_api::content_id::ContentId;
use quorate_api::job_id::JobId;
use quorate_component::peers::timeouts::REPAIR_DELAY;
use quorate_transfer::content::Content;
use quorate_types::ids::Digest;
use quorate_types::time::Timestamp;

use crate::context::Context;

#[derive(Default)]
pub(super) struct RetainedBlobs(BTreeMap<JobId, BTreeSet<Digest>>);

impl RetainedBlobs {
    pub(crate) fn add_blobs(
        &mut self,
        now: Timestamp,
        content: &mut Content,
        id: &JobId,
        blobs: impl IntoIterator<Item = ContentId>,
    ) {
        for blob in blobs {
            if self
                .0
                .entry(id.with_report(None))
                .or_default()
                .insert(blob.digest)
            {
                content.add_public_reference(blob, now + REPAIR_DELAY);
            }
        }
    }

    pub(super) fn iter_blobs(&self) -> impl Iterator<Item = Digest> {
        self.0.values().flatten().copied()
    }

    /// Returns whether `id` or an earlier occurrence of its series keeps the blob.
    pub(super) fn contains_blob(&self, id: &JobId, digest: Digest) -> bool {
        (self
            .0
            .range(id.with_occurrence(None)..=id.with_report(None))
            .rev())
        .any(|(_, digests)| digests.contains(&digest))
    }

    /// Releases the blobs of the deleted job `id`, or of all occurrences of the deleted series `id`.
    pub(crate) fn release_blobs(
        &mut self,
        context: &mut Context,
        content: &mut Content,
        id: &JobId,
    ) {
        let range =
            id.with_report(None)..=id.with_occurrence(id.get_occurrence().or(Some(u32::MAX)));
        for digest in (self.0.extract_if(range, |_, _| true)).flat_map(|(_, digests)| digests) {
            content.remove_reference(context, digest);
        }
    }
}
