//! Downloads one blob in ranges: from one party while that is fast, and otherwise from several.
//!
//! The parties get different ranges, so a slow link of the client carries the blob about once. A range
//! is requested twice only at the end, from a party that has proven faster than the one that owes it.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use quorate_api::content_id::ContentId;
use quorate_api::job_id::JobId;
use quorate_api::request::{CONTENT_CHUNK_BYTES, RequestBody, ResponseBody};
use quorate_types::ids::PartyId;
use quorate_types::time::Timestamp;

use crate::client::Client;
use crate::error::ClientError;
use crate::host::environment::Environment;
use crate::requests::exchange::Exchange;

/// Further parties are added after each such interval.
const HEDGE_DELAY: Duration = Duration::from_millis(800);
const TICK_INTERVAL: Duration = Duration::from_millis(50);
/// The number of sources after the first interval.
const MIN_HEDGED_SOURCE_COUNT: usize = 5;
/// An interval in which this many chunks arrive adds no source.
const FAST_CHUNK_COUNT: usize = (8 << 20) / CONTENT_CHUNK_BYTES;
/// The first range of the first party, which takes [`RANGE_DURATION`] at 1 Mbit/s, and that of the others.
const FIRST_WINDOW: usize = (256 << 10) / CONTENT_CHUNK_BYTES;
const MIN_WINDOW: usize = (32 << 10) / CONTENT_CHUNK_BYTES;
const MAX_WINDOW: usize = (4 << 20) / CONTENT_CHUNK_BYTES;
/// A range is sized to take this long, because a party sends all of it even if it is no longer needed.
const RANGE_DURATION: Duration = Duration::from_secs(2);
const MAX_WINDOW_GROWTH: usize = 8;
/// Small content is requested from enough parties that one responds, while the copies take at most
/// this size: for a bank, whose link may be slow, and for another member.
const MAX_BANK_COPY_BYTES: u64 = 16 << 10;
const MAX_COPY_BYTES: u64 = 512 << 10;

/// A party that the client downloads from.
struct Source {
    /// The chunks that it has yet to deliver, and when they were requested.
    request: Option<(Range<usize>, Timestamp)>,
    /// The largest number of chunks in its next request.
    window: usize,
    last_request: Option<CompletedRequest>,
    /// Holds for the bank's own party as the first source, until it delivers. It is asked for much,
    /// because its copy does not cross the bank's link, but it may still be fetching the blob.
    is_speculative: bool,
}

impl Source {
    fn new(window: usize) -> Self {
        Self {
            request: None,
            window,
            last_request: None,
            is_speculative: false,
        }
    }
}

#[derive(Clone, Copy)]
struct CompletedRequest {
    chunk_count: usize,
    duration: Duration,
    completed_at: Timestamp,
    /// The number of chunks that the download had at `completed_at`.
    received_count: usize,
}

struct Download<'a, E: Environment> {
    client: &'a Client<E>,
    exchange: Exchange<'a, E>,
    job: &'a JobId,
    content: ContentId,
    /// The parties that are no sources yet, in the order of preference.
    candidates: Vec<PartyId>,
    sources: BTreeMap<PartyId, Source>,
    target_source_count: usize,
    chunks: Vec<Option<Bytes>>,
    received_count: usize,
}

/// Returns the verified `content` of `job`. Calls `report_progress` whenever a new part has arrived.
pub(super) async fn download_blob<E: Environment>(
    client: &Client<E>,
    job: &JobId,
    content: ContentId,
    first_party: PartyId,
    deadline: Timestamp,
    report_progress: impl Fn(),
) -> Result<Bytes, ClientError> {
    let others = client.roster.get_parties().without_party(first_party);
    let mut parties = Vec::from_iter(std::iter::once(first_party).chain(others.iter()));
    let (mut hedge_delay, mut deadline) = (HEDGE_DELAY, deadline);
    // Only a first attempt extends the deadline, so that corrupted copies cannot do so forever.
    let mut is_first_attempt = true;
    loop {
        let mut download = Download::new(client, job, content, parties.clone(), deadline);
        let record_progress = |exchange: &mut Exchange<E>| {
            if is_first_attempt {
                exchange.record_progress();
                report_progress();
            }
        };
        let chunks = download.receive_chunks(hedge_delay, record_progress);
        let chunks = chunks.await?;
        deadline = download.exchange.get_deadline();
        let verify = move || {
            Some(Bytes::from(chunks.concat())).filter(|data| ContentId::from_bytes(data) == content)
        };
        if let Some(data) = client.environment.run_blocking(verify).await {
            return Ok(data);
        }
        // Any source may be the faulty one, so each party in turn gets more time to deliver alone.
        tracing::warn!(digest = %content.digest, "the downloaded content is corrupted");
        is_first_attempt = false;
        parties.rotate_left(1);
        hedge_delay = hedge_delay.saturating_mul(2).min(16 * HEDGE_DELAY);
    }
}

impl<'a, E: Environment> Download<'a, E> {
    fn new(
        client: &'a Client<E>,
        job: &'a JobId,
        content: ContentId,
        candidates: Vec<PartyId>,
        deadline: Timestamp,
    ) -> Self {
        let request = RequestBody::GetContent(job.clone(), content.digest, 0..0);
        let max_copy_bytes = match client.roster.get_bank(client.member) {
            Some(_) => MAX_BANK_COPY_BYTES,
            None => MAX_COPY_BYTES,
        };
        let copy_count = (max_copy_bytes / content.size_bytes.max(1)) as usize;
        let chunk_count = (content.size_bytes as usize).div_ceil(CONTENT_CHUNK_BYTES);
        Self {
            client,
            exchange: Exchange::new(client, "downloading the job's content", request, deadline),
            job,
            content,
            candidates,
            sources: BTreeMap::new(),
            target_source_count: copy_count.clamp(1, count_sufficient_sources(client)),
            chunks: vec![None; chunk_count.max(1)],
            received_count: 0,
        }
    }

    async fn receive_chunks(
        &mut self,
        hedge_delay: Duration,
        record_progress: impl Fn(&mut Exchange<E>),
    ) -> Result<Vec<Bytes>, ClientError> {
        let (mut hedge_at, mut previous_count) = (self.client.compute_deadline(hedge_delay), 0);
        let (mut request_at, mut first_window) = (Timestamp::default(), FIRST_WINDOW);
        while self.received_count < self.chunks.len() {
            let now = self.client.environment.get_time();
            if now >= self.exchange.get_deadline() {
                return Err(self.exchange.build_timeout_error());
            }
            if now >= hedge_at {
                self.raise_source_count(self.received_count - previous_count);
                if self.received_count == previous_count {
                    self.add_relayed_sources();
                }
                (hedge_at, previous_count) = (now + hedge_delay, self.received_count);
                first_window = MIN_WINDOW;
            }
            if now >= request_at {
                request_at = now + TICK_INTERVAL;
                self.add_sources(first_window);
                self.request_ranges(now);
            }
            let answer = self.exchange.receive_answer_before(request_at).await?;
            if let Some((party, ResponseBody::Content(index, data))) = answer {
                if self.insert_chunk(index as usize, data) {
                    record_progress(&mut self.exchange);
                }
                if self.complete_request(party, index as usize) {
                    request_at = Timestamp::default();
                }
            }
        }
        Ok(self.chunks.drain(..).flatten().collect())
    }

    /// Allows more sources after an interval in which `chunk_count` chunks have arrived.
    fn raise_source_count(&mut self, chunk_count: usize) {
        let count = self.target_source_count;
        let may_all_be_slow = count < count_sufficient_sources(self.client)
            && (0..self.chunks.len()).any(|index| self.is_unrequested(index));
        if chunk_count == 0
            || (chunk_count < FAST_CHUNK_COUNT
                && (count < MIN_HEDGED_SOURCE_COUNT || may_all_be_slow))
        {
            self.target_source_count = count.saturating_mul(2).max(MIN_HEDGED_SOURCE_COUNT);
        }
    }

    /// Adds connected parties up to the target count.
    fn add_sources(&mut self, window: usize) {
        let connected = self.client.environment.get_connected_parties();
        let active_count = (self.sources.keys()).filter(|&&party| connected.contains(party));
        for _ in active_count.count()..self.target_source_count.min(connected.len()) {
            let Some(index) = (self.candidates.iter()).position(|&party| connected.contains(party))
            else {
                return;
            };
            let party = self.candidates.remove(index);
            let is_speculative = self.sources.is_empty()
                && self.client.roster.get_party(self.client.member) == Some(party);
            let source = Source {
                is_speculative,
                ..Source::new(if is_speculative { MAX_WINDOW } else { window })
            };
            self.sources.insert(party, source);
        }
    }

    /// Adds unconnected parties, which the connected ones relay, if none of those is left to try. A party
    /// can fetch a blob that it lacks, but not while it lags or its disk hangs.
    fn add_relayed_sources(&mut self) {
        let connected = self.client.environment.get_connected_parties();
        if connected.is_empty() || (self.candidates.iter()).any(|&party| connected.contains(party))
        {
            return;
        }
        let count = self.sources.len().min(self.candidates.len());
        let parties = self.candidates.drain(..count);
        (self.sources).extend(parties.map(|party| (party, Source::new(MIN_WINDOW))));
    }

    /// Gives each idle source a range, if there is one for it.
    fn request_ranges(&mut self, now: Timestamp) {
        let idle_sources = (self.sources.iter()).filter(|(_, source)| source.request.is_none());
        for party in Vec::from_iter(idle_sources.map(|(&party, _)| party)) {
            if let Some(range) = self.select_range(now, &self.sources[&party])
                && let Some(source) = self.sources.get_mut(&party)
            {
                let indices = range.start as u32..range.end as u32;
                let request =
                    RequestBody::GetContent(self.job.clone(), self.content.digest, indices);
                self.exchange.send_individual_request(party, request);
                source.request = Some((range, now));
            }
        }
    }

    /// Returns the first chunks that nobody owes, or else the last ones that slower sources owe.
    fn select_range(&self, now: Timestamp, source: &Source) -> Option<Range<usize>> {
        let indices = 0..self.chunks.len();
        let is_unrequested = |index: &usize| self.is_unrequested(*index);
        if let Some(start) = indices.clone().find(is_unrequested) {
            let run = (start..indices.end).take(source.window);
            return Some(start..start + run.take_while(is_unrequested).count());
        }
        let find_overdue_range = |min_age: Duration| {
            // The age that a further request needs grows with the number of pending ones.
            let is_overdue = |index: &usize| {
                let times = self.iter_request_times(*index);
                let factor = 4u32.saturating_pow(times.clone().count().saturating_sub(1) as u32);
                self.chunks[*index].is_none()
                    && (times.max()).is_none_or(|time| now - time >= min_age.saturating_mul(factor))
            };
            let end = indices.clone().rfind(is_overdue)? + 1;
            let run = (0..end).rev().take(source.window);
            Some(end - run.take_while(is_overdue).count()..end)
        };
        let Some(last) = source.last_request else {
            return find_overdue_range(HEDGE_DELAY).or_else(|| find_overdue_range(Duration::ZERO));
        };
        // If the client's own link is the limit, the others deliver at least what this source could have.
        let idle_ratio = (now - last.completed_at).div_duration_f64(last.duration);
        let possible_count = (last.chunk_count as f64 * idle_ratio) as usize;
        let actual_count = self.received_count - last.received_count;
        (possible_count >= 2 * actual_count + MIN_WINDOW)
            .then(|| find_overdue_range((2 * last.duration).clamp(TICK_INTERVAL, HEDGE_DELAY)))?
    }

    fn is_unrequested(&self, index: usize) -> bool {
        self.chunks[index].is_none() && self.iter_request_times(index).next().is_none()
    }

    /// Returns when the pending requests for the chunk at `index` were made, except for a speculative one.
    fn iter_request_times(&self, index: usize) -> impl Iterator<Item = Timestamp> + Clone {
        (self.sources.values())
            .filter(|source| !source.is_speculative)
            .flat_map(|source| &source.request)
            .filter_map(move |(range, sent_at)| range.contains(&index).then_some(*sent_at))
    }

    /// Returns whether the chunk is new.
    fn insert_chunk(&mut self, index: usize, data: Bytes) -> bool {
        let Some(chunk @ None) = self.chunks.get_mut(index) else {
            return false;
        };
        *chunk = Some(data);
        self.received_count += 1;
        true
    }

    /// Ends the request to `party` and returns true, if the chunk at `index` is its last.
    fn complete_request(&mut self, party: PartyId, index: usize) -> bool {
        let Some(source) = self.sources.get_mut(&party) else {
            return false;
        };
        source.is_speculative = false;
        let Some((range, sent_at)) = source.request.take_if(|(range, _)| range.end == index + 1)
        else {
            return false;
        };
        let now = self.client.environment.get_time();
        let duration = now - sent_at;
        let window = (range.len() as f64 * RANGE_DURATION.div_duration_f64(duration)) as usize;
        source.window = window.clamp(
            MIN_WINDOW,
            MAX_WINDOW.min(MAX_WINDOW_GROWTH * source.window),
        );
        source.last_request = Some(CompletedRequest {
            chunk_count: range.len(),
            duration,
            completed_at: now,
            received_count: self.received_count,
        });
        self.exchange.end_request(party);
        true
    }
}

/// Returns a number of parties of which one belongs to the quorum.
fn count_sufficient_sources<E: Environment>(client: &Client<E>) -> usize {
    client.roster.get_parties().len() - client.get_quorum_size() + 1
}
