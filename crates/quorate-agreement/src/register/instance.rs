//! The voting rules for one undecided register, with no timers, messages or disk.
//!
//! This is single-decree Paxos in which every party is proposer, acceptor and learner, and every
//! durable vote is broadcast. Ballot 0 has no owner and no promise phase: each party endorses one
//! value, and the value with 2t+1 endorsements, unique because quorums intersect, is the value of
//! ballot 0. Higher ballots are classic.

use std::collections::BTreeMap;

use bytes::Bytes;
use quorate_types::ids::{Digest, PartyId, PartySet};

use super::quorums::Quorums;
use super::vote::{Ballot, Choice, EndorsementState, MOVED, Proposal, ProposalKind, Vote};

/// What one party knows about one undecided register.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Instance {
    /// This party's vote, which may not be durable yet.
    pub vote: Vote,
    /// The caller's proposal.
    pub proposal: Option<Proposal>,
    /// Whether this party may be the first to accept a value of the kind `End`.
    pub is_end_permitted: bool,
    /// Whether [`Self::find_endorsed_end`] names an earlier version of the roster than this party has. The permission
    /// may result from the later version, so it only applies to a classic ballot, which raises the version.
    pub is_end_outdated: bool,
    /// Whether this party is sealed, and the seal covers the register.
    pub is_sealed: bool,
    /// By digest, the values of this party's receipts and those that it misses.
    pub stored_values: BTreeMap<Digest, Bytes>,
    /// The latest durable vote of each party's current incarnation, this party included.
    pub durable_votes: BTreeMap<PartyId, Vote>,
}

impl Instance {
    /// Keeps the first proposal, except that an ordinary one replaces one of another kind.
    pub(crate) fn add_proposal(&mut self, proposal: Proposal) {
        let is_replaceable = |current: &Proposal| {
            current.kind != ProposalKind::Ordinary && proposal.kind == ProposalKind::Ordinary
        };
        if self.proposal.as_ref().is_none_or(is_replaceable) {
            self.proposal = Some(proposal);
        }
    }

    /// Records a durable vote of `party`, and returns whether it was new.
    pub(crate) fn record_vote(&mut self, party: PartyId, vote: Vote) -> bool {
        let known = self.durable_votes.get(&party);
        let is_new = known.is_none_or(|known| vote.is_newer_than(known));
        if is_new {
            self.durable_votes.insert(party, vote);
        }
        is_new
    }

    /// Returns the number of parties whose durable votes have a receipt for the value with `digest`.
    pub(crate) fn count_receipts(&self, digest: Digest) -> usize {
        let votes = self.durable_votes.values();
        votes.filter(|vote| vote.receipts.contains(&digest)).count()
    }

    /// Iterates over the stored values for which this party has no receipt, with their digests.
    pub(crate) fn iter_missed_values(&self) -> impl Iterator<Item = (Digest, &Bytes)> {
        (self.stored_values.iter())
            .filter(|(digest, _)| !self.vote.receipts.contains(digest))
            .map(|(digest, value)| (*digest, value))
    }

    /// Returns the value that a quorum accepted in one ballot.
    pub(crate) fn find_decision(&self, quorums: &Quorums) -> Option<&Bytes> {
        let acceptances = self.durable_votes.values().filter_map(Vote::get_acceptance);
        Some(find_quorum_item(acceptances, quorums)?.1)
    }

    /// Applies every rule that changes this party's vote. `nonce` identifies its incarnation.
    /// `replace_value` maps every value that this party is free to choose, and never an accepted one.
    /// For such a choice, the promise of a party that `refuses_value` does not count.
    pub(crate) fn advance_vote(
        &mut self,
        quorums: &Quorums,
        nonce: u64,
        replace_value: &impl Fn(&Bytes) -> Bytes,
        refuses_value: &impl Fn(PartyId, &Bytes) -> bool,
    ) {
        for vote in self.durable_votes.values() {
            self.vote.adopt_ballots(vote);
        }
        if self.vote.get_accepted_ballot().is_none() {
            self.endorse_candidate(quorums, replace_value);
            self.accept_endorsed_value(quorums);
        }
        self.complete_own_ballot(quorums, nonce, replace_value, refuses_value);
    }

    /// Promises a new ballot owned by `nonce`, if there is a value for it.
    pub(crate) fn start_ballot(&mut self, quorums: &Quorums, nonce: u64) {
        if self.has_ballot_value(quorums) {
            self.vote.promised = Ballot {
                round: self.vote.promised.round.saturating_add(1),
                owner: nonce,
            };
        }
    }

    /// Promises `ballot` if it is higher. Its owner need not have started it.
    pub(crate) fn promise_ballot(&mut self, ballot: Ballot) {
        self.vote.promised = self.vote.promised.max(ballot);
    }

    /// Returns whether this party could complete a ballot of its own.
    pub(crate) fn has_ballot_value(&self, quorums: &Quorums) -> bool {
        self.find_ballot_value(quorums).is_some()
    }

    /// Returns whether no classic ballot has started, and `voters` can no longer give any value
    /// a quorum of endorsements, or that value is outdated.
    pub(crate) fn is_contested(&self, quorums: &Quorums, voters: PartySet) -> bool {
        if self.vote.promised != Ballot::default() || self.vote.get_accepted_ballot().is_some() {
            return false;
        }
        if self.is_end_outdated {
            return true;
        }
        let values = self.durable_votes.iter().filter_map(|(party, vote)| {
            let (proposal, state) = vote.get_endorsement()?;
            // Only a voter can still cast the endorsement that its sync has reserved.
            let may_count = state == EndorsementState::Cast || voters.contains(*party);
            (may_count && !state.is_abstaining()).then_some(&proposal.value)
        });

        let votes = self.durable_votes.iter();
        let endorsers = votes.filter(|(_, vote)| vote.choice != Choice::Empty);
        let silent_voters = voters - endorsers.map(|(party, _)| *party).collect();
        silent_voters.len() < quorums.vote_count
            && find_most_frequent(values).map_or(0, |(_, count)| count) + silent_voters.len()
                < quorums.vote_count
    }

    /// Returns whether fewer than 2t+1 parties have answered this party's vote. The others answer once it has
    /// arrived and their write has ended, and a higher ballot would need them too.
    pub(crate) fn awaits_votes(&self, quorums: &Quorums) -> bool {
        let is_answer = |vote: &&Vote| match &self.vote.choice {
            Choice::Accepted(ballot, _) if *ballot == self.vote.promised => {
                vote.get_accepted_ballot() >= Some(*ballot)
            }
            _ if self.vote.promised != Ballot::default() => vote.promised >= self.vote.promised,
            _ => vote.choice != Choice::Empty,
        };
        // A peer may never endorse a value of another kind.
        let is_optional = self.vote.promised == Ballot::default()
            && (self.vote.get_endorsement())
                .is_some_and(|(proposal, _)| proposal.kind != ProposalKind::Ordinary);
        !is_optional && self.durable_votes.values().filter(is_answer).count() < quorums.vote_count
    }

    fn endorse_candidate(&mut self, quorums: &Quorums, replace_value: &impl Fn(&Bytes) -> Bytes) {
        let recovered = self.vote.get_endorsement();
        if recovered.is_some_and(|(_, state)| state.is_supporting()) {
            return;
        }
        let Some(candidate) = self.find_endorsement_candidate(quorums) else {
            return;
        };
        let candidate = Proposal {
            value: replace_value(&candidate.value),
            ..candidate
        };
        let is_permitted = recovered.is_none_or(|(proposal, state)| {
            !state.is_abstaining() && proposal.value == candidate.value
        });
        let state = match is_permitted {
            true => EndorsementState::Cast,
            false => EndorsementState::Void,
        };
        self.vote.choice = Choice::Endorsed(candidate, state);
    }

    /// Returns the value that a quorum has endorsed, and whether any of them did so as an end.
    fn find_endorsed_value(&self, quorums: &Quorums) -> Option<(&Bytes, bool)> {
        let mut proposals = iter_endorsements(self.durable_votes.values())
            .filter(|(_, state)| *state == EndorsementState::Cast)
            .map(|(proposal, _)| proposal);
        let values = proposals.clone().map(|proposal| &proposal.value);
        let value = find_quorum_item(values, quorums)?;
        let is_end = proposals.any(|other| other.kind == ProposalKind::End && other.value == value);
        Some((value, is_end))
    }

    /// Returns the permitted end that a quorum has endorsed, unless this party has accepted a value.
    pub(crate) fn find_endorsed_end(&self, quorums: &Quorums) -> Option<&Bytes> {
        if !self.is_end_permitted || self.vote.get_accepted_ballot().is_some() {
            return None;
        }
        let (value, is_end) = self.find_endorsed_value(quorums)?;
        is_end.then_some(value)
    }

    fn accept_endorsed_value(&mut self, quorums: &Quorums) {
        if let Some((value, is_end)) = self.find_endorsed_value(quorums)
            && (!is_end || (self.is_end_permitted && !self.is_end_outdated))
        {
            self.vote.choice = Choice::Accepted(Ballot::default(), value.clone());
        }
    }

    fn complete_own_ballot(
        &mut self,
        quorums: &Quorums,
        nonce: u64,
        replace_value: &impl Fn(&Bytes) -> Bytes,
        refuses_value: &impl Fn(PartyId, &Bytes) -> bool,
    ) {
        let ballot = self.vote.promised;
        if ballot.round == 0 || ballot.owner != nonce || self.vote.get_acceptance().is_some() {
            return;
        }
        let Some(value) = self.find_ballot_value(quorums) else {
            return;
        };
        let is_free = self.vote.get_accepted_ballot().is_none();
        let value = if is_free {
            replace_value(&value)
        } else {
            value
        };
        let promises = (self.durable_votes.iter()).filter(|&(&party, vote)| {
            vote.promised == ballot && !(is_free && refuses_value(party, &value))
        });
        if promises.count() >= quorums.vote_count {
            self.vote.choice = Choice::Accepted(ballot, value);
        }
    }

    /// `advance_vote` has adopted the highest accepted value of all recorded promises.
    fn find_ballot_value(&self, quorums: &Quorums) -> Option<Bytes> {
        if let Choice::Accepted(_, value) = &self.vote.choice {
            return Some(value.clone());
        }
        if self.is_sealed {
            return Some(MOVED);
        }
        let has_quorum = |digest: &&Digest| self.count_receipts(**digest) >= quorums.vote_count;
        let find_stored = || {
            self.stored_values
                .get(self.vote.receipts.iter().find(has_quorum)?)
        };
        let find_closing = || {
            let proposal = match self.is_end_permitted {
                true => self
                    .find_supported_proposal(ProposalKind::End, 1)
                    .or(self.proposal.as_ref()),
                false => self.find_supported_proposal(ProposalKind::Default, quorums.default_count),
            };
            Some(&proposal?.value)
        };
        let ordinary = self
            .find_ordinary_proposal()
            .map(|proposal| &proposal.value);
        ordinary.or_else(find_stored).or_else(find_closing).cloned()
    }

    /// Prefers an ordinary proposal to a receipt, and that to a default or an end.
    fn find_endorsement_candidate(&self, quorums: &Quorums) -> Option<Proposal> {
        if self.is_sealed {
            return Some(Proposal::new(MOVED, ProposalKind::Ordinary));
        }
        let find_stored = || {
            let mut values =
                (self.vote.receipts.iter()).filter_map(|digest| self.stored_values.get(digest));
            let reserved = values
                .clone()
                .find(|value| self.vote.get_value() == Some(value));
            Some(Proposal::new(
                reserved.or(values.next())?.clone(),
                ProposalKind::Stored,
            ))
        };
        let find_closing = || {
            let find_supported = |kind| self.find_supported_proposal(kind, quorums.default_count);
            let supported = [ProposalKind::Default, ProposalKind::End]
                .into_iter()
                .find_map(find_supported);
            supported.or(self.proposal.as_ref()).cloned()
        };
        (self.find_ordinary_proposal().cloned())
            .or_else(find_stored)
            .or_else(find_closing)
    }

    /// Returns the most frequent ordinary proposal.
    fn find_ordinary_proposal(&self) -> Option<&Proposal> {
        let proposals = iter_endorsements(self.durable_votes.values().chain([&self.vote]))
            .map(|(proposal, _)| proposal)
            .chain(&self.proposal)
            .filter(|proposal| proposal.kind == ProposalKind::Ordinary);
        Some(find_most_frequent(proposals)?.0)
    }

    /// Returns the most frequent proposal of `kind`, once `min_count` parties support any of that kind.
    fn find_supported_proposal(&self, kind: ProposalKind, min_count: usize) -> Option<&Proposal> {
        let proposals = iter_endorsements(self.durable_votes.values())
            .filter(move |(proposal, state)| proposal.kind == kind && state.is_supporting())
            .map(|(proposal, _)| proposal);
        let (proposal, _) = find_most_frequent(proposals.clone())?;
        (proposals.count() >= min_count).then_some(proposal)
    }
}

fn iter_endorsements<'a>(
    votes: impl Iterator<Item = &'a Vote> + Clone,
) -> impl Iterator<Item = (&'a Proposal, EndorsementState)> + Clone {
    votes.filter_map(Vote::get_endorsement)
}

/// Returns the item that occurs for a quorum. It runs for every vote, and so compares no values while too few exist.
fn find_quorum_item<T: PartialEq>(
    items: impl Iterator<Item = T> + Clone,
    quorums: &Quorums,
) -> Option<T> {
    items.clone().nth(quorums.vote_count - 1)?;
    let (item, count) = find_most_frequent(items)?;
    (count >= quorums.vote_count).then_some(item)
}

/// Returns the most frequent item and its count. There are few distinct items, usually one.
fn find_most_frequent<T: PartialEq>(items: impl Iterator<Item = T>) -> Option<(T, usize)> {
    let mut counts: Vec<(T, usize)> = Vec::new();
    for item in items {
        match counts.iter_mut().find(|(known, _)| *known == item) {
            Some((_, count)) => *count += 1,
            None => counts.push((item, 1)),
        }
    }
    counts.into_iter().rev().max_by_key(|(_, count)| *count)
}
