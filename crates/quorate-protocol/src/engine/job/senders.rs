//! Which members keep up with a job, and the form of its layers that follows from that.

use quorate_circuit::Program;

use super::{EPOCHS_PER_RETRY, Job};
use crate::context::Context;
use crate::engine::opening::{Coding, Substitute};
use crate::engine::shared::Shared;
use crate::engine::wire_form::{Capacity, LayerDemand, WireForm};
use crate::ids::{PartyId, PartySet};

/// The announced layer of a member that keeps up trails this party's by at most this many.
const MAX_ANNOUNCEMENT_LAG: u32 = 2;

impl Job {
    /// Returns the members that are likely to send their shares of `layer` in time.
    fn find_senders(&self, context: &Context, layer: u32) -> PartySet {
        let members = self.committee.get_receivers() & context.responsive_peers;
        // With dealt randomness, layers are announced too rarely to show a lag.
        let is_current = |peer: &PartyId| {
            let peer_layer = self.peers[peer.to_index()].map_or(0, |progress| progress.layer);
            self.dealt.is_some() || peer_layer + MAX_ANNOUNCEMENT_LAG >= layer
        };
        members
            .iter()
            .filter(is_current)
            .chain([context.party])
            .collect()
    }

    /// Returns whether faults have left at most one sender of `layer` beyond the quorum.
    pub(super) fn is_degraded(&self, context: &Context, shared: &Shared, layer: u32) -> bool {
        let sender_count = self.find_senders(context, layer).len();
        sender_count < (shared.committee_size).min(shared.parameters.get_quorum_size() + 2)
    }

    /// Returns whether `peer` has faulty memory, and the job can do without its pieces and votes.
    pub(super) fn is_excluded(&self, context: &Context, shared: &Shared, peer: PartyId) -> bool {
        let responsive_parties = context.responsive_peers | PartySet::from_iter([context.party]);
        (shared
            .health
            .faults
            .select_excluded_parties(responsive_parties))
        .contains(peer)
            && peer != context.party
            && (self.run.as_ref()).is_some_and(|run| !run.recovery.needs_all_parties)
    }

    /// Returns whether the attempt follows corrupted data that no known faulty party explains. Every
    /// party then sends all its shares to all others, which can compare them.
    pub(super) fn is_locating_fault(&self, shared: &Shared) -> bool {
        let retry_count = match self
            .grant
            .as_ref()
            .filter(|_| self.assignment.is_preparation())
        {
            Some(grant) => grant.preparation.attempt / EPOCHS_PER_RETRY,
            None => self.count_retries(self.attempt),
        };
        retry_count > u32::from(!shared.health.faults.get_faulty_parties().is_empty())
    }

    /// Returns the rank and size of `layer`, if it belongs to the current stage.
    pub(super) fn get_demand(&self, layer: u32) -> Option<LayerDemand> {
        Some(LayerDemand {
            rank: self.get_layer_rank(layer),
            size_bytes: self.run.as_ref()?.execution.get_value_size_bytes(layer)?,
        })
    }

    /// Records that `layer` is next, and returns how this party sends its shares of it.
    pub(super) fn choose_coding(
        &self,
        context: &Context,
        shared: &mut Shared,
        layer: u32,
    ) -> Coding {
        let Some(demand) = self.get_demand(layer) else {
            return Coding::Direct;
        };
        shared
            .link_load
            .set_layer(self.assignment.plan, Some(demand));
        if self.is_locating_fault(shared) {
            return Coding::Direct;
        }
        let senders = self.find_senders(context, layer);
        let is_degraded = self.is_degraded(context, shared, layer);
        let (quorum_size, committee_size) =
            (shared.parameters.get_quorum_size(), shared.committee_size);
        // A preparation has to end before its job is due, and shares the links with the uploads of
        // all jobs that have one.
        let (is_traffic_limited, hop_divisor) = match *self.assignment.program {
            _ if self.is_background() => (true, shared.preparation_count),
            Program::Report(_) => (!is_degraded, 1),
            _ => (false, 1),
        };
        let capacity = Capacity {
            quorum_size,
            sender_count: senders.len().clamp(quorum_size, committee_size),
            committee_size,
            is_degraded,
            hop_bytes: shared.config.hop_bytes / hop_divisor.max(1),
            max_extra_bytes: match is_traffic_limited {
                true => shared.config.coding_threshold_bytes,
                false => usize::MAX,
            },
        };
        match (shared.link_load).choose_form(self.assignment.plan, demand, capacity) {
            WireForm::Direct => Coding::Direct,
            WireForm::Coded => Coding::Coded(Vec::new()),
            WireForm::Substituted => {
                let openers = shared
                    .latencies
                    .sort_by_quorum_latency(senders, quorum_size);
                let substitutes = ((context.peers - senders).iter().zip(openers))
                    .take(committee_size - capacity.sender_count)
                    .map(|(symbol, opener)| Substitute { symbol, opener });
                Coding::Coded(substitutes.collect())
            }
        }
    }
}
