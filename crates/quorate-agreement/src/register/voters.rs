//! The parties whose votes a register waits for. They affect only when a ballot starts, which is always safe.

use quorate_types::ids::PartySet;

use super::Registers;
use super::context::Context;
use super::incarnation::Incarnations;
use super::instance::Instance;
use super::quorums::Quorums;

/// Returns the responsive parties without the late ones, or with them if the quorum needs them. Returns `None`
/// without a quorum, and at a party that is left out, because its ballot would only preempt a faster one.
pub(super) fn select_voters(context: &Context, quorums: &Quorums) -> Option<PartySet> {
    let parties = context.get_responsive_parties();
    [parties - context.peer_view.late_voters, parties]
        .into_iter()
        .find(|voters| voters.len() >= quorums.vote_count)
        .filter(|voters| voters.contains(context.party))
}

impl Instance {
    /// Returns whether `voters` cannot decide without a new ballot. Only the first classic ballot is replaced
    /// for its owner, so that parties with different `voters` do not keep preempting each other.
    pub(super) fn needs_ballot(
        &self,
        quorums: &Quorums,
        voters: PartySet,
        incarnations: &Incarnations,
    ) -> bool {
        let ballot = self.vote.promised;
        let is_owner = |party| {
            (incarnations.get_vector().get(&party)).is_some_and(|known| known.nonce == ballot.owner)
        };
        self.is_contested(quorums, voters)
            || (ballot.round == 1
                && self.vote.get_acceptance().is_none()
                && !voters.iter().any(is_owner))
    }
}

impl Registers {
    /// Applies the voting rules again to the registers that wait for a party which is no longer a voter.
    pub(super) fn update_voters(&mut self, context: &Context) {
        let voters = select_voters(context, &self.quorums);
        let last_voters = std::mem::replace(&mut self.last_voters, voters);
        if let Some((voters, last_voters)) = voters.zip(last_voters)
            && !(last_voters - voters).is_empty()
        {
            let registers = self.open_registers.iter().filter(|(_, register)| {
                (register.instance).needs_ballot(&self.quorums, voters, &self.incarnations)
            });
            (self.changed_keys).extend(registers.map(|(key, _)| key.clone()));
        }
    }
}
