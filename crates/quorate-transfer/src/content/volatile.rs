//! Blobs that are held in memory only. They are never written, and never count as missing.

use bytes::Bytes;
use quorate_types::ids::{Digest, PartySet};

use super::{Content, ContentId, Urgency};
use crate::content::context::{Action, Context};

impl Content {
    /// Serves `data`, whose hash is `digest`, to peers until [`Self::drop_volatile_blob`].
    pub fn hold_volatile_blob(&mut self, digest: Digest, data: Bytes) {
        self.volatile_blobs.insert(digest, data);
    }

    /// Returns the volatile blob `digest`, if it is held.
    pub fn get_volatile_blob(&self, digest: Digest) -> Option<&Bytes> {
        self.volatile_blobs.get(&digest)
    }

    /// Fetches a blob that is not held from `sources`, emits [`super::Event::Loaded`], and holds it.
    /// A repeated call replaces the sources, and can raise the urgency.
    pub fn fetch_volatile_blob(
        &mut self,
        context: &mut Context,
        id: ContentId,
        sources: PartySet,
        urgency: Urgency,
    ) {
        if !self.volatile_blobs.contains_key(&id.digest) {
            self.fetcher.add_blob(id, urgency, context.now);
            self.fetcher.set_holders(id.digest, sources);
            if self.volatile_fetches.insert(id.digest) {
                self.fetcher.send_requests(context);
            }
        }
    }

    /// Frees a volatile blob, and cancels its fetch and the queued answers to peers.
    pub fn drop_volatile_blob(&mut self, context: &mut Context, digest: Digest) {
        if self.volatile_fetches.remove(&digest) {
            self.fetcher.remove_blob(context, digest);
        }
        if self.volatile_blobs.remove(&digest).is_some() {
            context.outbox.push_action(Action::CancelSends {
                receivers: context.peers,
                group: digest.to_prefix(),
                sequences: 0..u64::MAX,
            });
        }
    }
}
