//! Pulling decisions and tombstones from peers, both in the background and during a sync.

use std::collections::BTreeMap;

use quorate_types::ids::{PartyId, PartySet};
use quorate_types::time::Timestamp;
use rand::seq::IteratorRandom;

use super::Registers;
use super::log::Cursor;
use super::message::{Body, PullRequest, PullResponse, take_page};
use super::records::RecordName;
use crate::action::{Delivery, TrafficClass};
use crate::context::Context;
use crate::peers::timeouts::{PULL_INTERVAL, STREAM_TIMEOUT};

/// Full pages stay off the control connection, where they would delay votes.
const FULL_PAGE_DELIVERY: Delivery = Delivery::Bulk {
    class: TrafficClass::CatchUp,
    priority: 0,
    tag: None,
};

#[derive(Default)]
pub(super) struct CatchUp {
    /// This party has every entry of a peer's log before that peer's cursor.
    pub cursors: BTreeMap<PartyId, Cursor>,
    /// The latest request of each peer, until it can be answered.
    pub unanswered_requests: BTreeMap<PartyId, PullRequest>,
    /// The only peer whose next page is requested at once, and the time of its last page. After
    /// its log is read, the log digest usually avoids reading those of the others.
    stream: Option<(PartyId, Timestamp)>,
    next_pull_at: Timestamp,
}

impl Registers {
    pub(super) fn send_pull_request(&self, context: &mut Context, peer: PartyId) {
        let cursor = self.catch_up.cursors.get(&peer);
        let request = PullRequest {
            cursor: cursor.copied().unwrap_or_default(),
            log_digest: self.log.get_digest(),
            first_vote: self.get_next_sync_key(peer),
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
        if self.is_synced() && context.now >= self.catch_up.next_pull_at {
            self.catch_up.next_pull_at = context.now + PULL_INTERVAL;
            if let Some(peer) = context.responsive_peers.iter().choose(&mut self.entropy) {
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
                // The log of a recovering party differs from all others, and holds nothing new.
                None => self.is_source && !is_left_to_peers,
            };
            if !is_answerable {
                self.catch_up.unanswered_requests.insert(peer, request);
                continue;
            }
            let end = self.log.get_end();
            let is_equal = request.log_digest == self.log.get_digest();
            let start = if is_equal { end } else { request.cursor };
            let page = take_page(&mut self.log.iter_entries(start).peekable());
            let next_cursor = page.last().map_or(end, |(_, cursor)| *cursor);
            let has_more_entries = next_cursor != end;
            let first_vote = request.first_vote.clone().filter(|_| !has_more_entries);
            let response = PullResponse {
                requester,
                request,
                entries: page.into_iter().map(|(entry, _)| entry).collect(),
                next_cursor,
                has_more_entries,
                vote_page: first_vote.map(|first| self.build_vote_page(first)),
            };
            let delivery = match has_more_entries {
                true => FULL_PAGE_DELIVERY,
                false => Delivery::Control,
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
        self.learn_entries(response.entries);
        if let Some((first, page)) = response.request.first_vote.zip(response.vote_page) {
            self.handle_vote_page(context, from, &first, page);
        }
        let cursor = self.catch_up.cursors.entry(from).or_default();
        if *cursor != response.request.cursor || *cursor == response.next_cursor {
            return;
        }
        *cursor = response.next_cursor;
        self.writer.defer_write(RecordName::Cursors);
        let stream = self.catch_up.stream;
        let streaming_peer = stream
            .filter(|(_, last_page_at)| context.now - *last_page_at < STREAM_TIMEOUT)
            .map(|(peer, _)| peer);
        if response.has_more_entries && streaming_peer.is_none_or(|peer| peer == from) {
            self.catch_up.stream = Some((from, context.now));
            self.send_pull_request(context, from);
        } else if streaming_peer == Some(from) {
            self.catch_up.stream = None;
            self.send_sync_requests(context);
        }
    }
}
