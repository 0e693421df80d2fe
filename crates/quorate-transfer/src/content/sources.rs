//! Which peers may still deliver one missing blob.

use std::time::Duration;

use quorate_component::peers::timeouts::FETCH_RETRY_DELAYS;
use quorate_component::retry::Backoff;
use quorate_types::ids::{PartyId, PartySet};

use super::LossProof;
use crate::content::context::Context;

#[derive(Default)]
pub(super) struct Sources {
    /// The only peers that hold the blob, if the owner knows them.
    holders: Option<PartySet>,
    /// The peers that have failed in this round.
    excluded: PartySet,
    /// The peers that were asked for a part of the current copy, or have sent one.
    contributors: PartySet,
    /// After a wrong hash, each copy comes from one peer, which identifies the faulty one.
    had_wrong_hash: bool,
    backoff: Backoff,
    pub(super) loss_proof: LossProof,
}

impl Sources {
    /// Returns whether `holders` adds a peer.
    pub(super) fn set_holders(&mut self, holders: PartySet) -> bool {
        !(holders - self.holders.replace(holders).unwrap_or_default()).is_empty()
    }

    /// Healthy, near peers come first. One that reports itself as slow comes last, because its bank may need the link.
    pub(super) fn get_candidates(&self, context: &Context) -> PartySet {
        let responsive_peers = context.responsive_peers;
        let candidates =
            (responsive_peers & self.holders.unwrap_or(responsive_peers)) - self.excluded;
        let contributors = candidates & self.contributors;
        if self.had_wrong_hash && !contributors.is_empty() {
            return contributors;
        }
        let view = &context.peer_view;
        let fast_peers = candidates & (view.healthy_parties - view.distant_peers);
        ([fast_peers, candidates - view.self_suspects].into_iter())
            .find(|peers| !peers.is_empty())
            .unwrap_or(candidates)
    }

    /// Returns whether every other party has repeatedly answered that it has no copy.
    pub(super) fn is_lost(&self) -> bool {
        self.holders.is_none() && self.loss_proof.is_lost()
    }

    /// Makes a proof of loss need another round, because `peer` may have returned with a copy.
    pub(super) fn discard_denial(&mut self, peer: PartyId) {
        self.loss_proof.discard_denial(peer);
        self.excluded = self.excluded.without_party(peer);
    }

    pub(super) fn record_request(&mut self, peer: PartyId) {
        self.contributors.insert(peer);
    }

    pub(super) fn record_chunk(&mut self, peer: PartyId) {
        self.contributors.insert(peer);
        self.loss_proof = LossProof::default();
    }

    pub(super) fn record_failure(&mut self, peer: PartyId, is_lacking: bool) {
        self.excluded.insert(peer);
        self.loss_proof.record_answer(peer, is_lacking);
    }

    pub(super) fn record_wrong_hash(&mut self) {
        let contributors = std::mem::take(&mut self.contributors);
        if contributors.len() == 1 || self.had_wrong_hash {
            self.excluded = self.excluded | contributors;
        }
        self.had_wrong_hash = true;
    }

    /// Makes all peers candidates again, and returns the delay before the next round.
    pub(super) fn finish_round(&mut self, context: &Context) -> Duration {
        (self.loss_proof).finish_round(context.peers, context.responsive_peers, 0);
        self.excluded = PartySet::default();
        self.backoff.record_failure(FETCH_RETRY_DELAYS)
    }
}
