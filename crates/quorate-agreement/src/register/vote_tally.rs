//! Tells which votes need no evaluation of the voting rules, which reads all votes of a register.
//!
//! An omitted evaluation can only delay a step, so nothing here affects safety.

use bytes::Bytes;
use quorate_types::ids::{PartyId, PartySet};

use super::instance::Instance;
use super::vote::{Ballot, EndorsementState, Vote};

/// A summary of all votes that a register has got.
#[derive(Default)]
pub(super) struct VoteTally {
    first_value: Option<Bytes>,
    /// Whether any vote has had another value, none, a classic ballot, or an endorsement that is neither cast nor reserved.
    has_dissent: bool,
    voters: PartySet,
    acceptors: PartySet,
}

impl VoteTally {
    /// Adds the `vote` of `party`. Returns false if it only agrees with the vote of `instance`, and completes no quorum.
    pub(super) fn add_vote(
        &mut self,
        instance: &Instance,
        party: PartyId,
        vote: &Vote,
        quorum_size: usize,
    ) -> bool {
        if self.first_value.is_none() {
            self.first_value = vote.get_value().cloned();
        }
        let is_agreeing = |vote: &Vote| {
            vote.promised == Ballot::default()
                && vote.get_value().is_some()
                && vote.get_value() == self.first_value.as_ref()
                && (vote.get_endorsement()).is_none_or(|(_, state)| state == EndorsementState::Cast)
        };
        // A party counts its own reservation before its receipt.
        let is_reservation =
            vote.is_only_reserved() && vote.get_value() == self.first_value.as_ref();
        self.has_dissent |= !is_agreeing(vote) && !is_reservation;
        let is_accepted = vote.get_accepted_ballot().is_some();
        self.voters.insert(party);
        if is_accepted {
            self.acceptors.insert(party);
        }
        let completes_step = match instance.vote.get_accepted_ballot() {
            Some(_) => self.acceptors.len() >= quorum_size,
            None => is_accepted || self.voters.len() >= quorum_size,
        };
        completes_step || self.has_dissent || !is_agreeing(vote) || !is_agreeing(&instance.vote)
    }
}

#[cfg(test)]
mod tests {
    use rand::seq::IndexedRandom;
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::register::quorums::Quorums;
    use crate::register::testing::{INPUT, OTHER_INPUT};
    use crate::register::vote::{Choice, Proposal, ProposalKind};

    fn draw_vote(random: &mut impl Rng) -> Vote {
        let value = if random.random_bool(0.97) {
            INPUT
        } else {
            OTHER_INPUT
        };
        let kinds = [
            ProposalKind::Ordinary,
            ProposalKind::Stored,
            ProposalKind::End,
        ];
        let proposal = Proposal::new(value.clone(), *kinds.choose(random).unwrap());
        let mut vote = Vote::default();
        vote.promised.round = u32::from(random.random_bool(0.02));
        vote.choice = match random.random_range(0..40) {
            0 => Choice::Empty,
            1 => Choice::Endorsed(proposal, EndorsementState::Reserved),
            2 => Choice::Endorsed(proposal, EndorsementState::Void),
            3..20 => Choice::Accepted(vote.promised, value),
            _ => Choice::Endorsed(proposal, EndorsementState::Cast),
        };
        vote
    }

    #[test]
    fn an_omitted_evaluation_would_have_changed_nothing() {
        let random = &mut rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let (quorums, parties) = (Quorums::new(10, 3), PartySet::with_all(10));
        let evaluate_rules = |instance: &mut Instance| {
            instance.advance_vote(&quorums, 1, &Bytes::clone, &|_, _| false);
            let decision = instance.find_decision(&quorums).cloned();
            (
                instance.vote.clone(),
                decision,
                instance.is_contested(&quorums, parties),
            )
        };
        let mut omitted_count = 0;
        for _ in 0..5000 {
            let (mut instance, mut tally) = (Instance::default(), VoteTally::default());
            instance.is_end_permitted = random.random();
            for _ in 0..20 {
                let expected = evaluate_rules(&mut instance);
                let (party, vote) = (PartyId(random.random_range(0..10)), draw_vote(random));
                let is_evaluated = tally.add_vote(&instance, party, &vote, quorums.vote_count);
                if instance.record_vote(party, vote) && !is_evaluated {
                    assert_eq!(evaluate_rules(&mut instance), expected, "{instance:?}");
                    omitted_count += 1;
                }
            }
        }
        assert!(omitted_count > 10_000, "omitted_count={omitted_count}");
    }
}
