//! Uplinks that are slow toward only some parties.

use quorate_types::ids::PartySet;

use crate::network::Impairment;
use crate::simulation::Simulation;

impl Simulation {
    /// Makes the bulk data from each of `senders` to `receivers` share 1 Mbit/s for the rest of the run.
    /// The checkers are not told, so the caller starts a fault of `senders` before a job is due.
    pub fn limit_uplinks(&mut self, senders: PartySet, receivers: PartySet) {
        let get_member = |party| self.roster.expect_party_member(party);
        let pairs = Vec::from_iter(senders.iter().flat_map(|sender| {
            (receivers.iter()).map(move |receiver| (get_member(sender), get_member(receiver)))
        }));
        (self.network).set_impairment(&mut self.queue, Impairment::SlowUplink, &pairs, true);
    }
}
