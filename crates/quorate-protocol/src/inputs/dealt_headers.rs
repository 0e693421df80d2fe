//! The decoded headers of the dealt inputs that jobs reference. Each keeps its corrections on disk.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use quorate_api::dealt_bundle::{DealtHeader, DealtPart};
use quorate_transfer::content::Content;
use quorate_types::ids::Digest;
use quorate_types::roster::Roster;
use quorate_types::time::Timestamp;

use crate::context::Context;

/// Keeps the headers of ended jobs from delaying other reads after a start.
const MAX_READ_COUNT_PER_TICK: usize = 256;

#[derive(Default)]
pub(super) struct DealtHeaders {
    parts: BTreeMap<Digest, Vec<DealtPart>>,
    /// Each correction with a header that names it.
    corrections: BTreeSet<(Digest, Digest)>,
    /// When a job first referenced each header.
    reference_times: BTreeMap<Digest, Timestamp>,
    undecoded: BTreeSet<Digest>,
    /// The undecoded headers that have not been requested from the content store.
    unrequested: VecDeque<Digest>,
    /// Whether every correction that was on disk at start has met its header.
    has_matched_stored_blobs: bool,
}

impl DealtHeaders {
    pub(super) fn get_parts(&self, header: Digest) -> Option<&[DealtPart]> {
        self.parts.get(&header).map(Vec::as_slice)
    }

    /// Returns the headers that name `correction`. Corrections of a few bytes can be equal.
    pub(super) fn iter_owners(&self, correction: Digest) -> impl Iterator<Item = Digest> {
        let range = (correction, Digest::default())..=(correction, Digest([u8::MAX; 32]));
        self.corrections.range(range).map(|&(_, header)| header)
    }

    /// Returns the durable headers that are not decoded yet.
    pub(super) fn iter_undecoded(&self, content: &Content) -> impl Iterator<Item = Digest> {
        (self.undecoded.iter().copied()).filter(|&header| content.is_durable(header))
    }

    pub(super) fn get_reference_time(&self, header: Digest) -> Timestamp {
        (self.reference_times.get(&header).copied()).unwrap_or_default()
    }

    /// Returns whether a stored blob may be a correction whose header is not decoded yet.
    pub(super) fn is_loading(&self, content: &Content) -> bool {
        self.undecoded
            .iter()
            .filter(|&&header| !content.is_foreign(header))
            .any(|&header| match self.has_matched_stored_blobs {
                true => !content.is_absent(header),
                false => !content.is_lost(header),
            })
    }

    pub(super) fn add_header(&mut self, now: Timestamp, header: Digest) {
        self.reference_times.entry(header).or_insert(now);
        if !self.parts.contains_key(&header) && self.undecoded.insert(header) {
            self.unrequested.push_back(header);
        }
    }

    pub(super) fn remove_header(
        &mut self,
        context: &Context,
        content: &mut Content,
        header: Digest,
    ) {
        self.undecoded.remove(&header);
        self.reference_times.remove(&header);
        let parts = self.parts.remove(&header).unwrap_or_default();
        for correction in parts.iter().filter_map(|part| part.correction) {
            self.corrections.remove(&(correction, header));
            if self.iter_owners(correction).next().is_none() {
                content.release_private_blob(context.get_wall_time(), correction);
            }
        }
    }

    /// Reads further headers. With `is_synced`, the jobs have named all their headers.
    pub(super) fn handle_tick(
        &mut self,
        context: &mut Context,
        content: &mut Content,
        is_synced: bool,
    ) {
        let read_count = self.unrequested.len().min(MAX_READ_COUNT_PER_TICK);
        for header in self.unrequested.drain(..read_count) {
            if self.undecoded.contains(&header) {
                content.load_private_blob(context, header);
            }
        }
        if is_synced && !self.has_matched_stored_blobs && !self.parts.is_empty() {
            self.has_matched_stored_blobs = !self.is_loading(content);
        }
    }

    /// Returns whether the loaded blob is a header that was not decoded before.
    pub(super) fn decode_header(
        &mut self,
        context: &Context,
        content: &mut Content,
        roster: &Roster,
        (digest, data): (Digest, &[u8]),
    ) -> bool {
        if !self.undecoded.contains(&digest) {
            return false;
        }
        // The parts are cached, so a read that faulty memory has corrupted is repeated.
        if Digest::from_bytes(data) != digest {
            self.unrequested.push_back(digest);
            return false;
        }
        let parts =
            DealtHeader::decode_parts(data, roster, context.party).unwrap_or_else(|error| {
                tracing::error!(%digest, %error, "an input header does not decode");
                Vec::new()
            });
        self.insert_parts(content, digest, parts);
        true
    }

    pub(super) fn insert_parts(
        &mut self,
        content: &mut Content,
        digest: Digest,
        parts: Vec<DealtPart>,
    ) {
        for correction in parts.iter().filter_map(|part| part.correction) {
            content.retain_private_blob(correction);
            self.corrections.insert((correction, digest));
        }
        self.undecoded.remove(&digest);
        self.parts.insert(digest, parts);
    }
}
