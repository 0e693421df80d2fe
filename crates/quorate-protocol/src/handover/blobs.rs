//! Copies programs, lists and the records of archived jobs to the new parties.

use std::collections::BTreeMap;

use bytes::Bytes;
use quorate_component::action::CLIENT_PRIORITY;
use quorate_component::peers::timeouts::PAGE_TIMEOUTS;
use quorate_component::retry::Backoff;
use quorate_transfer::content::{BlobCache, Content};
use quorate_types::ids::{Digest, PartyId, PartySet};
use quorate_types::time::Timestamp;

use super::message::{Answer, Query};
use super::predecessor::Predecessor;
use crate::context::Context;
use crate::directory::Knowledge;
use crate::runs::Resources;

const RANGE_BYTES: u64 = 1 << 20;
/// No background download starts while those in progress and the unwritten blobs have this size.
const WINDOW_BYTES: u64 = 4 << 20;
/// The most downloads of one party. Background ones take half.
const MAX_DOWNLOAD_COUNT: usize = 512;

/// Serves the public blobs of an old party.
#[derive(Default)]
pub(super) struct BlobServer {
    cache: BlobCache,
    /// By blob that is being loaded, the offset that each new party waits for.
    requests: BTreeMap<Digest, BTreeMap<PartyId, u64>>,
}

impl BlobServer {
    /// Returns the answers to `ranges` that need no read.
    pub(super) fn handle_query(
        &mut self,
        context: &mut Context,
        resources: &mut Resources,
        party: PartyId,
        ranges: Vec<(Digest, u64)>,
    ) -> Vec<Answer> {
        let content = &mut resources.content;
        let knows_needs = resources.directory.knows_needs(content, Knowledge::Decided);
        let mut answers = Vec::new();
        for (digest, offset) in ranges.into_iter().take(MAX_DOWNLOAD_COUNT) {
            if !content.is_referenced(digest) || content.is_lost(digest) {
                if content.is_referenced(digest) || knows_needs {
                    answers.push(Answer::Denial(digest));
                }
                continue;
            }
            if let Some(data) = self.cache.get_blob(context.now, digest) {
                answers.push(build_range(digest, offset, &data));
            } else if content.is_public(digest) {
                self.requests
                    .entry(digest)
                    .or_default()
                    .insert(party, offset);
                content.load_blob(context, digest, CLIENT_PRIORITY);
            }
        }
        answers
    }

    /// Returns the answers to the parties that wait for the blob.
    pub(super) fn handle_blob(
        &mut self,
        now: Timestamp,
        digest: Digest,
        data: &Bytes,
    ) -> Vec<(PartyId, Answer)> {
        let offsets = self.requests.remove(&digest).unwrap_or_default();
        if !offsets.is_empty() && data.len() as u64 > RANGE_BYTES {
            self.cache.insert_blob(now, digest, data.clone());
        }
        (offsets.into_iter())
            .map(|(party, offset)| (party, build_range(digest, offset, data)))
            .collect()
    }

    pub(super) fn handle_tick(&mut self, now: Timestamp) {
        self.cache.expire_blobs(now);
    }
}

fn build_range(digest: Digest, offset: u64, data: &Bytes) -> Answer {
    let [start, end] = [offset, offset.saturating_add(RANGE_BYTES)]
        .map(|position| position.min(data.len() as u64) as usize);
    Answer::Range(digest, offset, data.slice(start..end))
}

#[derive(Default)]
struct Download {
    size_bytes: u64,
    ranges: Vec<Bytes>,
    source: Option<PartyId>,
    deniers: PartySet,
    backoff: Backoff,
    /// When the next source is asked.
    expires_at: Timestamp,
}

impl Download {
    fn get_offset(&self) -> u64 {
        self.ranges.len() as u64 * RANGE_BYTES
    }
}

/// Fetches the missing blobs of a new party from the old ones.
#[derive(Default)]
pub(super) struct BlobDownloads {
    downloads: BTreeMap<Digest, Download>,
    /// Where the search for further missing blobs continues.
    next_digest: Digest,
}

impl BlobDownloads {
    pub(super) fn handle_tick(
        &mut self,
        now: Timestamp,
        content: &mut Content,
        predecessor: &mut Predecessor,
    ) {
        self.downloads
            .retain(|&digest, _| content.is_inheritable(digest));
        self.start_downloads(now, content);
        let mut queries = BTreeMap::<_, Vec<_>>::new();
        for (&digest, download) in &mut self.downloads {
            if now >= download.expires_at
                && let Some(source) = predecessor.choose_source(now, download.source)
            {
                download.source = Some(source);
                download.expires_at = now + download.backoff.record_failure(PAGE_TIMEOUTS);
                queries
                    .entry(source)
                    .or_default()
                    .push((digest, download.get_offset()));
            }
        }
        for (source, ranges) in queries {
            predecessor.send_query([source], Query::Ranges(ranges));
        }
    }

    fn start_downloads(&mut self, now: Timestamp, content: &mut Content) {
        for id in content.list_awaited_inheritable() {
            if self.downloads.len() < MAX_DOWNLOAD_COUNT {
                self.downloads.entry(id.digest).or_default().size_bytes = id.size_bytes;
            }
        }
        if content.get_paused_urgency(now).is_some() {
            return;
        }
        let sizes = self.downloads.values().map(|download| download.size_bytes);
        let mut size_bytes = sizes.sum::<u64>() + content.get_unwritten_bytes() as u64;
        for id in content.iter_inheritable(std::mem::take(&mut self.next_digest)) {
            if size_bytes >= WINDOW_BYTES || self.downloads.len() >= MAX_DOWNLOAD_COUNT / 2 {
                self.next_digest = id.digest;
                return;
            }
            size_bytes += id.size_bytes;
            self.downloads.entry(id.digest).or_default().size_bytes = id.size_bytes;
        }
    }

    pub(super) fn handle_range(
        &mut self,
        context: &mut Context,
        (content, predecessor): (&Content, &mut Predecessor),
        source: PartyId,
        (digest, offset, data): (Digest, u64, Bytes),
    ) {
        let Some(download) = (self.downloads.get_mut(&digest)).filter(|download| {
            let expected_bytes = download.size_bytes.saturating_sub(offset).min(RANGE_BYTES);
            (download.get_offset(), expected_bytes) == (offset, data.len() as u64)
        }) else {
            return;
        };
        download.ranges.push(data);
        download.expires_at = context.now + download.backoff.get_delay(PAGE_TIMEOUTS);
        if download.get_offset() < download.size_bytes {
            predecessor.send_query(
                [source],
                Query::Ranges(vec![(digest, download.get_offset())]),
            );
        } else {
            content.offer_blob(context, digest, std::mem::take(&mut download.ranges));
        }
    }

    pub(super) fn handle_denial(
        &mut self,
        (content, predecessor): (&mut Content, &Predecessor),
        source: PartyId,
        digest: Digest,
    ) {
        if let Some(download) = self.downloads.get_mut(&digest)
            && download.deniers.insert(source)
        {
            (download.expires_at, download.backoff) = Default::default();
            if download.deniers.len() >= predecessor.roster.get_parameters().get_quorum_size() {
                content.record_predecessor_denial(digest);
            }
        }
    }
}
