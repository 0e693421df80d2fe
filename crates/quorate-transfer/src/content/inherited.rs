//! The blobs of the previous roster epoch, which no peer may have yet.

use bytes::Bytes;
use quorate_types::ids::Digest;

use super::{Content, ContentId, Urgency, verify_blob};
use crate::content::context::Context;

impl Content {
    /// Never fetches the blob `digest`, and never counts it as missing or lost.
    pub fn exclude_foreign_blob(&mut self, context: &mut Context, digest: Digest) {
        self.entries.mark_foreign(digest);
        self.fetcher.remove_blob(context, digest);
    }

    /// Returns whether [`Self::exclude_foreign_blob`] was called for `digest`.
    pub fn is_foreign(&self, digest: Digest) -> bool {
        self.entries.is_foreign(digest)
    }

    /// Returns the last argument of [`Self::set_predecessor`].
    pub fn has_predecessor(&self) -> bool {
        self.fetcher.has_predecessor
    }

    /// While `has_predecessor`, a blob is lost only after [`Self::record_predecessor_denial`].
    pub fn set_predecessor(&mut self, has_predecessor: bool) {
        self.fetcher.has_predecessor = has_predecessor;
    }

    /// Records that the previous epoch will never supply the missing blob `digest`.
    pub fn record_predecessor_denial(&mut self, digest: Digest) {
        self.fetcher.record_predecessor_denial(digest);
    }

    /// Returns whether the blob `digest` is missing, and the previous epoch may have it.
    pub fn is_inheritable(&self, digest: Digest) -> bool {
        self.fetcher.iter_inheritable(digest).next() == Some(digest)
    }

    /// Returns the inheritable blobs that a job or a client waits for.
    pub fn list_awaited_inheritable(&mut self) -> Vec<ContentId> {
        let mut digests = std::mem::take(&mut self.awaited_blobs);
        digests.retain(|&digest| self.is_inheritable(digest));
        let ids = Vec::from_iter(digests.iter().filter_map(|&digest| self.find_id(digest)));
        self.awaited_blobs = digests;
        ids
    }

    /// Iterates over the inheritable blobs from the digest `first` on.
    pub fn iter_inheritable(&self, first: Digest) -> impl Iterator<Item = ContentId> {
        (self.fetcher.iter_inheritable(first)).filter_map(|digest| self.find_id(digest))
    }

    /// Stores the concatenation of `chunks` if it is the missing blob `digest`.
    pub fn offer_blob(&self, context: &mut Context, digest: Digest, chunks: Vec<Bytes>) {
        let priority = self.entries.get_entry(digest).load_priority;
        let urgency = priority.map_or(Urgency::LOWEST, Urgency::Needed);
        verify_blob(context, digest, urgency, chunks);
    }

    fn find_id(&self, digest: Digest) -> Option<ContentId> {
        let size_bytes = self.entries.get_entry(digest).size_bytes;
        (self.is_referenced(digest)).then_some(ContentId { digest, size_bytes })
    }
}
