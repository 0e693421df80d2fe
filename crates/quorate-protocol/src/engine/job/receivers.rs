//! Which members get this party's pieces.

use super::Job;
use crate::context::Context;
use crate::engine::shared::Shared;
use crate::ids::PartySet;

impl Job {
    /// Returns the peers that get pieces without a request.
    pub(super) fn get_piece_receivers(&self, shared: &Shared) -> PartySet {
        let receivers = self.committee.get_receivers();
        match &self.run {
            Some(run) if run.layers.is_relayed => receivers,
            _ => receivers - shared.relaying.relayed_peers,
        }
    }

    /// Sends pieces through relays only while the job has no quorum without them. A congested link
    /// delays heartbeats and then looks like a cut one, and a relay would feed the same queue. A
    /// member without the pieces pulls the opened values, at the rate that its link allows.
    pub(super) fn update_relayed_receivers(
        &mut self,
        context: &mut Context,
        shared: &Shared,
        healthy_parties: PartySet,
    ) {
        let relaying = shared.relaying;
        // The first layer starts before the members have announced themselves.
        let members = if self.get_front_layer(context.responsive_peers) == 0 {
            self.committee.get_receivers() | PartySet::from_iter([context.party])
        } else {
            self.committee.get_serving_members()
        };
        let direct_members = relaying.clique & healthy_parties & members;
        // With dealt randomness, a serving member may lack the shares of the current segment.
        let has_direct_quorum =
            self.dealt.is_none() && direct_members.len() >= shared.parameters.get_quorum_size();
        let is_relayed = !relaying.relayed_peers.is_empty() && !has_direct_quorum;
        let Some(run) = &mut self.run else { return };
        if !std::mem::replace(&mut run.layers.is_relayed, is_relayed) && is_relayed {
            let receivers = self.committee.get_receivers() & relaying.relayed_peers;
            self.resend_pieces(context, shared, receivers, 0..u32::MAX);
        }
    }
}
