//! Pulling decisions and tombstones from peers, both in the background and during a sync.

use std::collections::BTreeMap;

use itertools::Itertools;
use quorate_component::peers::timeouts::PULL_INTERVAL;
use quorate_types::delivery::Delivery;
use quorate_types::ids::{PartyId, PartySet};
use quorate_types::time::{Timestamp, scale_timeout};
use rand::seq::IteratorRandom;

use super::Registers;
use super::log::Cursor;
use super::message::{
    Body, FULL_PAGE_DELIVERY, PullRequest, PullResponse, take_page, take_unpaged,
};
use super::page_streams::PageStreams;
use super::records::RecordName;
use crate::register::context::Context;

#[derive(Default)]
pub(super) struct CatchUp {
    /// This party has read every entry of a peer's log before that peer's cursor.
    pub cursors: BTreeMap<PartyId, Cursor>,
    /// The latest request of each peer, until it can be answered.
    pub unanswered_requests: BTreeMap<PartyId, PullRequest>,
    pub streams: PageStreams,
    /// The peers whose logs were read past an unproven claim.
    unproven_reads: BTreeMap<PartyId, UnprovenRead>,
    /// This party has every entry that each peer had at this time.
    read_times: BTreeMap<PartyId, Timestamp>,
    next_pull_at: Timestamp,
    /// The digest of the log when a background pull was last due.
    polled_digest: u128,
    /// While the log grows, no background pull precedes this time.
    next_busy_pull_at: Timestamp,
}

struct UnprovenRead {
    /// The cursor before the first unproven claim.
    proven_cursor: Cursor,
    /// The peer's read time once its claims are proven.
    read_at: Option<Timestamp>,
}

impl CatchUp {
    /// Applies the pending read times of the peers outside `excluded_peers`, and returns whether there are any.
    fn record_read_times(&mut self, excluded_peers: PartySet) -> bool {
        let mut has_any = false;
        for (&peer, read) in &mut self.unproven_reads {
            if let Some(time) = read.read_at.take_if(|_| !excluded_peers.contains(peer)) {
                let read_at = self.read_times.entry(peer).or_default();
                (*read_at, has_any) = (time.max(*read_at), true);
            }
        }
        has_any
    }

    /// Advances the read times of `peers` to the time up to which all their logs are read. An earlier
    /// claim that is still unproven has no further holder.
    fn record_common_read_time(&mut self, peers: PartySet) {
        let get_time = |peer| {
            let pending_time = self.unproven_reads.get(&peer).and_then(|read| read.read_at);
            pending_time.max(self.read_times.get(&peer).copied())
        };
        if let Some(time) = peers.iter().map(get_time).min().flatten() {
            for peer in peers.iter() {
                let read_at = self.read_times.entry(peer).or_default();
                *read_at = time.max(*read_at);
            }
        }
    }

    /// Iterates over the cursors from which a restart may continue.
    pub(super) fn iter_proven_cursors(&self) -> impl Iterator<Item = (PartyId, Cursor)> {
        self.cursors.iter().map(|(&peer, &cursor)| {
            let read = self.unproven_reads.get(&peer);
            (peer, read.map_or(cursor, |read| read.proven_cursor))
        })
    }
}

impl Registers {
    /// Counts the logs of the peers without unproven claims as read.
    pub(super) fn finish_proven_reads(&mut self, context: &mut Context) {
        if self.record_proven_reads() {
            // This party's log may now have the digest of the other peers'.
            self.send_sync_requests(context);
        }
    }

    /// Returns whether a completely read log has become proven.
    fn record_proven_reads(&mut self) -> bool {
        let holders = self.removals.claims.list_holders() | self.unproven.list_holders();
        let catch_up = &mut self.catch_up;
        let is_any_complete = catch_up.record_read_times(holders);
        for (peer, read) in
            (catch_up.unproven_reads).extract_if(.., |&peer, _| !holders.contains(peer))
        {
            if catch_up.cursors.get(&peer) != Some(&read.proven_cursor) {
                self.writer.defer_write(RecordName::Cursors);
            }
        }
        self.finish_sync_without(holders);
        is_any_complete
    }

    /// Returns the latest time at which 2t peers had no entry that this party lacks. Contact with a
    /// quorum proves nothing of the kind, because catching up can take any time.
    pub fn get_caught_up_time(&self) -> Option<Timestamp> {
        let times = self.catch_up.read_times.values().sorted().rev();
        times.copied().nth(self.quorums.vote_count - 2)
    }

    /// Returns a value that changes whenever this party learns of a start of any party.
    pub fn get_incarnation_digest(&self) -> Option<u64> {
        self.incarnations.get_digest()
    }

    /// Returns the counter of the latest recorded incarnation of `party`, or 0.
    pub fn get_incarnation_counter(&self, party: PartyId) -> u64 {
        (self.incarnations.find_recorded(party)).map_or(0, |incarnation| incarnation.counter)
    }

    /// Returns the parties of which this party has recorded an incarnation.
    pub fn get_started_parties(&self) -> PartySet {
        let unsigned_parties = self.incarnations.unsigned_vector.keys();
        (self
            .incarnations
            .get_vector()
            .keys()
            .chain(unsigned_parties))
        .copied()
        .collect()
    }

    /// Returns whether this party has synced, or knows any vote or decision.
    pub fn has_history(&self) -> bool {
        self.is_synced()
            || self.log.iter_entries(Cursor::default()).next().is_some()
            || (self.open_registers.values())
                .any(|register| register.instance.vote != Default::default())
    }

    pub(super) fn send_pull_request(&self, context: &mut Context, peer: PartyId) {
        self.request_entries(context, peer, false);
    }

    fn request_entries(&self, context: &mut Context, peer: PartyId, is_page_requested: bool) {
        let cursor = self.catch_up.cursors.get(&peer);
        let request = PullRequest {
            cursor: cursor.copied().unwrap_or_default(),
            // A conflict ends with the peer's new entry, which it would omit for an equal digest.
            log_digest: self.log.get_digest() ^ u128::from(self.conflicts.contains_key(&peer)),
            first_vote: self.get_next_sync_key(peer),
            is_page_requested,
            sent_at: context.now,
        };
        let receivers = PartySet::from_iter([peer]);
        self.send_body(
            context,
            receivers,
            Body::PullRequest(request),
            Delivery::Control,
        );
    }

    pub(super) fn poll_pull_timer(&mut self, context: &mut Context) {
        if let Some(peer) =
            (self.catch_up.streams).poll_timeout(context.now, context.responsive_peers)
        {
            self.request_entries(context, peer, true);
        }
        if self.is_synced() && context.now >= self.catch_up.next_pull_at {
            self.catch_up.next_pull_at = context.now + PULL_INTERVAL;
            // A claim may never get a proof, and it hides nothing if this party has the group's decisions.
            self.catch_up
                .record_read_times(self.list_blocking_holders(true));
            if self.list_blocking_holders(false).is_empty() {
                self.catch_up.record_common_read_time(context.peers);
            }
            // While two logs grow, their digests differ, so a pull reads all that the peer has learned since the last
            // pull from that peer. That time grows with the number of parties.
            let (catch_up, digest) = (&mut self.catch_up, self.log.get_digest());
            if (std::mem::replace(&mut catch_up.polled_digest, digest) == digest
                || context.now >= catch_up.next_busy_pull_at)
                && let Some(peer) = context.responsive_peers.iter().choose(&mut self.entropy)
            {
                catch_up.next_busy_pull_at =
                    context.now + scale_timeout(PULL_INTERVAL, context.peers.len() + 1);
                self.send_pull_request(context, peer);
            }
        }
    }

    /// Answers the requests, those of a sync only after the requester's incarnation is durable.
    pub(super) fn answer_pull_requests(&mut self, context: &mut Context) {
        // Only the peers of a standby are known to be a quorum that answers.
        let is_left_to_peers = self.vote_delay.is_active(context.now)
            && context.peer_view.standbys.contains(context.party);
        for (peer, request) in std::mem::take(&mut self.catch_up.unanswered_requests) {
            let Some(&requester) = self.incarnations.get_vector().get(&peer) else {
                continue;
            };
            let is_answerable = match request.first_vote {
                Some(_) => self.writer.is_recorded(peer, requester),
                // The log of a recovering or lagging party differs from all others, and holds nothing new.
                // A stream that has begun continues, or two parties could wait for each other.
                None => {
                    self.is_source
                        && !is_left_to_peers
                        && (request.is_page_requested || !self.catch_up.streams.is_streaming())
                }
            };
            if !is_answerable {
                self.catch_up.unanswered_requests.insert(peer, request);
                continue;
            }
            let end = self.log.get_end();
            let is_equal = request.log_digest == self.log.get_digest();
            let start = if is_equal { end } else { request.cursor };
            let entries = self.log.iter_entries(start);
            let page = match request.is_page_requested {
                true => Some(take_page(&mut entries.peekable())),
                false => take_unpaged(entries),
            };
            let next_cursor = (page.as_ref())
                .map_or(start, |page| page.last().map_or(end, |(_, cursor)| *cursor));
            let has_more_entries = next_cursor != end;
            let delivery = match has_more_entries && page.is_some() {
                true => FULL_PAGE_DELIVERY,
                false => Delivery::Control,
            };
            let first_vote = request.first_vote.clone().filter(|_| !has_more_entries);
            let response = PullResponse {
                requester,
                request,
                entries: page.into_iter().flatten().map(|(entry, _)| entry).collect(),
                next_cursor,
                has_more_entries,
                vote_page: first_vote.map(|first| self.build_vote_page(first)),
            };
            let receivers = PartySet::from_iter([peer]);
            self.send_body(context, receivers, Body::PullResponse(response), delivery);
        }
    }

    pub(super) fn handle_pull_response(
        &mut self,
        context: &mut Context,
        from: PartyId,
        response: PullResponse,
    ) {
        if response.requester != self.incarnation {
            return;
        }
        let (request, has_more_entries) = (response.request, response.has_more_entries);
        let is_source = (response.vote_page.as_ref()).is_none_or(|page| page.is_source);
        self.learn_peer_entries(context, from, response.entries);
        if !has_more_entries {
            let trusted_holders = &mut self.removals.claims.trusted_holders;
            *trusted_holders = trusted_holders.without_party(from);
        }
        if let Some((first, page)) = request.first_vote.zip(response.vote_page) {
            self.handle_vote_page(context, from, &first, page);
        }
        let cursor = self.catch_up.cursors.entry(from).or_default();
        let read = (self.catch_up.unproven_reads.entry(from)).or_insert(UnprovenRead {
            proven_cursor: *cursor,
            read_at: None,
        });
        read.read_at =
            (read.read_at).max((is_source && !has_more_entries).then_some(request.sent_at));
        if *cursor == request.cursor {
            *cursor = response.next_cursor;
        }
        self.record_proven_reads();
        let catch_up = &mut self.catch_up;
        let ends_stream = request.is_page_requested && !has_more_entries;
        let may_match_digests = ends_stream && catch_up.streams.is_sequential();
        let page_requested_at = request.is_page_requested.then_some(request.sent_at);
        let peers = (catch_up.streams).record_answer(
            context.now,
            from,
            page_requested_at,
            has_more_entries,
        );
        if may_match_digests {
            self.send_sync_requests(context);
        }
        for peer in peers.iter() {
            self.request_entries(context, peer, true);
        }
    }
}
