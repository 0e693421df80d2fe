//! Sending and receiving messages under the incarnation vector.

use quorate_api::statement::{sign_statement, verify_statement};
use quorate_types::delivery::Delivery;
use quorate_types::ids::{PartyId, PartySet};
use rand::Rng;

use super::Registers;
use super::incarnation::{Incarnation, VectorEncoding};
use super::message::{Body, Message};
use super::records::RecordName;
use crate::register::context::Context;

impl Registers {
    /// Handles a message from the party `from`.
    pub fn handle_message(&mut self, context: &mut Context, from: PartyId, message: Message) {
        let now = context.get_wall_time();
        if !message.vector.is_plausible(now) || !message.body.has_plausible_ballots(now) {
            return;
        }
        let verify_entry = |party, incarnation: &_, signature: &_| {
            verify_statement(&self.removals.roster, party, incarnation, signature).is_ok()
        };
        let Some(changed) = self
            .incarnations
            .receive_vector(from, &message.vector, verify_entry)
        else {
            return;
        };
        self.handle_new_incarnations(context, changed);
        if self.incarnations.get_vector().get(&from) != Some(&message.sender) {
            if !matches!(*message.body, Body::Superseded) {
                let vector = self.incarnations.encode_whole_vector();
                let message = self.wrap_body(vector, Body::Superseded);
                context.outbox.send_control(from, message);
            }
            return;
        }
        self.retirement
            .record_peer_epochs(from, message.usable_epochs);
        self.value_versions
            .record_peer_version(from, message.roster_version);
        if message.is_sealed {
            self.seal.sealed_peers.insert(from);
        }
        match *message.body {
            Body::Votes(batch) => self.handle_vote_batch(context, from, batch),
            Body::ValueQuery(names) => self.answer_value_query(context, from, names),
            Body::Values(values) => {
                for (key, value) in values {
                    self.expect_value(&key, value);
                }
            }
            Body::RepeatedVotes(votes) => self.handle_votes(context, from, votes),
            Body::ReceiptQuery(names) => {
                self.answer_receipt_query(context, (from, message.sender), names)
            }
            Body::Denials { requester, .. } if requester != self.incarnation => {}
            Body::Denials { names, .. } => self.handle_denials(from, names),
            Body::Outcomes(_) | Body::PullResponse(_)
                if !self.removals.claims.has_capacity(from)
                    || !self.unproven.has_capacity(from) => {}
            Body::Outcomes(entries) => self.learn_peer_entries(context, from, entries),
            Body::WitnessQuery(names) => self.answer_witness_query(context, from, names),
            Body::WitnessReports(reports) => self.handle_witness_reports(context, from, reports),
            Body::Superseded => {}
            Body::Support(kind, signatures) => {
                (self.removals.support).record_announcement(context.now, (from, kind), signatures)
            }
            Body::RemovalQuery(subjects) => self.answer_removal_query(context, from, subjects),
            Body::HolderQuery(id, subjects) => {
                self.answer_holder_query(context, from, (id, subjects))
            }
            Body::HolderSignatures(id, signatures) => {
                self.handle_holder_signatures(from, (id, signatures))
            }
            Body::Attestations(attestations) => {
                self.handle_attestations(context, from, attestations);
                self.finish_proven_reads(context);
            }
            Body::PullRequest(request) => {
                if changed.contains(from) && !self.is_synced() {
                    // The peer has just started, so it missed this party's request.
                    self.send_pull_request(context, from);
                }
                // A syncing peer may not have verified what it has read.
                if request.first_vote.is_none() {
                    self.record_peer_cursor(from, request.cursor);
                }
                self.catch_up.unanswered_requests.insert(from, request);
            }
            Body::PullResponse(response) => self.handle_pull_response(context, from, response),
            Body::Continuity(body) => {
                (self.continuity).handle_message(context, (from, message.sender), body)
            }
        }
    }

    pub(super) fn send_continuity_messages(&mut self, context: &mut Context) {
        while let Some((receivers, message)) = self.continuity.poll_message(context) {
            let delivery = message.select_delivery();
            self.send_body(context, receivers, Body::Continuity(message), delivery);
        }
    }

    /// Sends `body`, with the full vector only to the receivers that need it.
    pub(super) fn send_body(
        &self,
        context: &mut Context,
        receivers: PartySet,
        body: Body,
        delivery: Delivery,
    ) {
        let agreeing = receivers & self.incarnations.get_agreeing_peers();
        for subset in [agreeing, receivers - agreeing] {
            if !subset.is_empty() {
                let message = self.wrap_body(self.incarnations.encode_vector(subset), body.clone());
                context.outbox.send_message(subset, message, delivery);
            }
        }
    }

    /// Stops voting, takes an incarnation above all known ones of this party, and starts a sync.
    pub(super) fn start_incarnation(&mut self, context: &mut Context, min_counter: u64) {
        let known = self.incarnations.find_recorded(context.party);
        let next_counter = known.map_or(0, |known| known.counter.saturating_add(1));
        self.incarnation = Incarnation {
            counter: min_counter.max(next_counter),
            nonce: self.entropy.random(),
        };
        let own_entry = [(context.party, self.incarnation)].into();
        let signature = sign_statement(
            &self.removals.roster,
            &self.removals.identity,
            &self.incarnation,
        );
        self.incarnations
            .merge_vector(&own_entry, &[(context.party, signature)].into());
        self.writer.mark_dirty(RecordName::Incarnations);
        self.writer.discard_unsent_votes();
        self.discard_votes(context.party);
        self.start_sync(context);
        self.continuity.start_incarnation(context, self.incarnation);
    }

    fn handle_new_incarnations(&mut self, context: &mut Context, parties: PartySet) {
        for peer in (parties & context.peers).iter() {
            self.writer.mark_dirty(RecordName::Incarnations);
            self.discard_votes(peer);
            self.continuity.discard_peer(peer);
            self.retirement.discard_peer(peer);
            self.value_versions.discard_peer(peer);
            self.removals.support.discard_party(peer);
            self.catch_up.unanswered_requests.remove(&peer);
            self.discard_sync_answer(context, peer);
            self.resend_votes(context, peer, true);
        }
        if parties.contains(context.party) {
            tracing::warn!("a peer knows a later incarnation of this party: it was rolled back");
            self.start_incarnation(context, 0);
        }
    }

    fn wrap_body(&self, vector: VectorEncoding, body: Body) -> Message {
        Message {
            sender: self.incarnation,
            vector,
            usable_epochs: self.retirement.usable_epochs.clone(),
            is_sealed: self.is_sealed(),
            roster_version: self.value_versions.get_own_version(),
            body: Box::new(body),
        }
    }
}
