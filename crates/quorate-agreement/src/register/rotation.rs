//! Bounds the delay that a party can cause by starting ballots without completing them.
//!
//! A register *rotates* at a party whose promise has risen too often. The party then promises only *scheduled*
//! ballots, of which each interval of the wall time has one, with a pseudorandom owner. The round of that ballot
//! exceeds every round that was plausible before the interval, so the parties meet in it whatever they have promised.
//!
//! Safety does not depend on these rules: a party may promise any ballot, and ignore any vote.

use quorate_component::peers::timeouts::BALLOT_ROTATION_INTERVAL;
use quorate_types::ids::{Digest, PartyId};
use quorate_types::time::{Timestamp, scale_timeout};

use super::Registers;
use super::context::Context;
use super::incarnation::Incarnations;
use super::key::RegisterKey;
use super::quorums::Quorums;
use super::vote::{BASE_ROUND_LIMIT, Ballot, Vote};
use super::voting::OpenRegister;

/// A register rotates after this many promises, plus one per party for a round that all of them contest.
const MAX_UNSCHEDULED_PROMISE_COUNT: usize = 8;

/// The classic ballots that this party has promised in one register since its start.
#[derive(Default)]
pub(super) struct PromiseCounter {
    last_ballot: Ballot,
    count: usize,
}

impl PromiseCounter {
    pub(super) fn record_promise(&mut self, ballot: Ballot) {
        self.count += usize::from(std::mem::replace(&mut self.last_ballot, ballot) != ballot);
    }
}

/// The scheduled ballots, as far as this party knows the time and the incarnations.
pub(super) struct BallotSchedule<'a> {
    wall_time: Timestamp,
    party_count: usize,
    incarnations: &'a Incarnations,
}

impl<'a> BallotSchedule<'a> {
    pub(super) fn new(context: &Context, incarnations: &'a Incarnations) -> Self {
        Self {
            wall_time: context.get_confirmed_time(),
            party_count: context.peers.len() + 1,
            incarnations,
        }
    }

    fn compute_current_ballot(&self) -> Ballot {
        self.compute_ballot((self.wall_time - Timestamp::default()).as_secs())
    }

    fn contains_ballot(&self, ballot: Ballot) -> bool {
        (u64::from(ballot.round).checked_sub(BASE_ROUND_LIMIT))
            .is_some_and(|wall_seconds| self.compute_ballot(wall_seconds) == ballot)
    }

    /// Returns the ballot of the interval that contains the Unix time `wall_seconds`.
    fn compute_ballot(&self, wall_seconds: u64) -> Ballot {
        let interval_seconds = scale_timeout(BALLOT_ROTATION_INTERVAL, self.party_count).as_secs();
        let round = BASE_ROUND_LIMIT + wall_seconds - wall_seconds % interval_seconds;
        let hash = Digest::from_value("quorate v5 ballot owner", &round).to_prefix();
        let owner = PartyId((hash % self.party_count as u64) as u8);
        Ballot {
            round: round.try_into().unwrap_or(u32::MAX),
            owner: (self.incarnations.get_vector().get(&owner)).map_or(0, |known| known.nonce),
        }
    }
}

impl OpenRegister {
    /// Promises a ballot owned by `nonce`, or the current scheduled one if the register rotates. Both need a value.
    pub(super) fn start_ballot(
        &mut self,
        quorums: &Quorums,
        nonce: u64,
        schedule: &BallotSchedule,
    ) {
        match self.is_rotating(schedule.party_count) {
            true if self.instance.has_ballot_value(quorums) => {
                (self.instance).promise_ballot(schedule.compute_current_ballot())
            }
            true => {}
            false => self.instance.start_ballot(quorums, nonce),
        }
    }

    fn is_rotating(&self, party_count: usize) -> bool {
        self.promise_counter.count > MAX_UNSCHEDULED_PROMISE_COUNT + party_count
            || u64::from(self.instance.vote.promised.round) >= BASE_ROUND_LIMIT
    }
}

impl Registers {
    /// Returns whether a peer's `vote` in the register `key` may be counted. A rotating register answers a higher
    /// ballot that is not scheduled with the current scheduled one.
    pub(super) fn screen_ballot(
        &mut self,
        context: &Context,
        key: &RegisterKey,
        vote: &Vote,
    ) -> bool {
        if vote.promised == Ballot::default() {
            return true;
        }
        let (schedule, is_synced) = (
            BallotSchedule::new(context, &self.incarnations),
            self.is_synced(),
        );
        let Some(register) = self.open_registers.get_mut(key) else {
            return true;
        };
        let promised = register.instance.vote.promised;
        if vote.promised <= promised
            || !register.is_rotating(schedule.party_count)
            || schedule.contains_ballot(vote.promised)
        {
            return true;
        }
        (register.instance).promise_ballot(schedule.compute_current_ballot());
        if is_synced && register.instance.vote.promised != promised {
            self.writer.mark_vote_dirty(key.clone());
        }
        vote.promised <= register.instance.vote.promised
    }
}
