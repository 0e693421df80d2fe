//! The safety rules of the continuity value, with no timers or messages.

use std::collections::BTreeMap;

use quorate_types::continuity::ContinuityValue;
use quorate_types::ids::{PartyId, PartySet, PlanDigest};
use serde::{Deserialize, Serialize};

use crate::register::incarnation::{Incarnation, IncarnationVector};
use crate::register::quorums::Quorums;

/// The creation of a value.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Origin {
    pub value: ContinuityValue,
    /// Incarnations that started before `value` was drawn, and so have forgotten nothing about it.
    pub founders: IncarnationVector,
}

/// A hash of a job's register group. A collision only causes a further binding round.
pub(crate) type JobKey = u64;

/// What one party says about one job in one binding round of one value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) enum Endorsement {
    /// The only plan that the party supports.
    Plan(PlanDigest),
    /// An earlier incarnation may have supported any of several plans.
    Abstention,
    /// 2t+1 parties have supported this plan.
    Bound(PlanDigest),
}

impl Endorsement {
    pub(crate) fn get_plan(self) -> Option<PlanDigest> {
        match self {
            Self::Plan(plan) | Self::Bound(plan) => Some(plan),
            Self::Abstention => None,
        }
    }

    fn merge_with(self, other: Self) -> Self {
        match (self, other) {
            (bound @ Self::Bound(_), _) | (_, bound @ Self::Bound(_)) => bound,
            _ if self == other => self,
            _ => Self::Abstention,
        }
    }
}

pub(crate) type Endorsements = BTreeMap<JobKey, Endorsement>;

/// The greatest binding round of each job that has left round 0. All endorsements of a job that a state or a
/// message has belong to this round.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Rounds(BTreeMap<JobKey, u32>);

impl Rounds {
    pub(crate) fn get_round(&self, job: JobKey) -> u32 {
        self.0.get(&job).copied().unwrap_or(0)
    }

    /// Returns the number of rounds that have ended, over all jobs.
    pub(crate) fn count_ended_rounds(&self) -> u64 {
        self.0.values().copied().map(u64::from).sum()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Phase {
    /// The party reads its peers' endorsements.
    Recovering {
        /// The peers that know this party's incarnation.
        responders: PartySet,
        /// The responders that hold the value.
        holders: PartySet,
    },
    /// The party holds the value.
    Holding {
        /// The plans that the current incarnations support, for each job that is not bound.
        votes: BTreeMap<JobKey, BTreeMap<PartyId, PlanDigest>>,
    },
}

impl Default for Phase {
    fn default() -> Self {
        Self::Recovering {
            responders: PartySet::default(),
            holders: PartySet::default(),
        }
    }
}

/// One party's value and endorsements. None of it is ever written to disk.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct ContinuityState {
    party: PartyId,
    quorums: Quorums,
    incarnation: Incarnation,
    /// That of the greatest known value.
    origin: Option<Origin>,
    phase: Phase,
    rounds: Rounds,
    endorsements: Endorsements,
}

impl ContinuityState {
    pub(crate) fn new(party: PartyId, quorums: Quorums, incarnation: Incarnation) -> Self {
        Self {
            party,
            quorums,
            incarnation,
            origin: None,
            phase: Phase::default(),
            rounds: Rounds::default(),
            endorsements: Endorsements::new(),
        }
    }

    pub(crate) fn get_incarnation(&self) -> Incarnation {
        self.incarnation
    }

    pub(crate) fn get_origin(&self) -> Option<&Origin> {
        self.origin.as_ref()
    }

    /// Returns the greatest known value, which the party may not hold yet.
    pub(crate) fn get_known_value(&self) -> Option<ContinuityValue> {
        self.origin.as_ref().map(|origin| origin.value)
    }

    pub(crate) fn get_held_value(&self) -> Option<ContinuityValue> {
        (self.get_known_value()).filter(|_| matches!(self.phase, Phase::Holding { .. }))
    }

    pub(crate) fn get_rounds(&self) -> &Rounds {
        &self.rounds
    }

    /// Returns the value that the randomness of `job` names, if the party holds one.
    pub(crate) fn get_job_value(&self, job: JobKey) -> Option<ContinuityValue> {
        Some((self.get_held_value()?).derive_job_value(self.rounds.get_round(job)))
    }

    /// Returns all endorsements, if the party holds the value.
    pub(crate) fn get_endorsements(&self) -> Option<&Endorsements> {
        self.get_held_value().map(|_| &self.endorsements)
    }

    pub(crate) fn get_endorsement(&self, job: JobKey) -> Option<Endorsement> {
        self.get_endorsements()?.get(&job).copied()
    }

    /// Returns the responders and the holders among them, until the party holds the value.
    pub(crate) fn get_recovery_progress(&self) -> Option<(PartySet, PartySet)> {
        match self.phase {
            Phase::Recovering {
                responders,
                holders,
            } => Some((responders, holders)),
            Phase::Holding { .. } => None,
        }
    }

    /// Creates and holds a value above all known ones. This is safe at any time.
    pub(crate) fn renew_value(&mut self, random_bytes: [u8; 16], founders: IncarnationVector) {
        let known = self.get_known_value();
        let value = ContinuityValue {
            round: known.map_or(0, |value| value.round.saturating_add(1)),
            random_bytes,
        };
        self.learn_origin(Origin { value, founders });
    }

    /// Moves to the value of `origin` if it is greater, and returns whether it is.
    pub(crate) fn learn_origin(&mut self, origin: Origin) -> bool {
        let is_greater = Some(origin.value) > self.get_known_value();
        if is_greater {
            *self = Self::new(self.party, self.quorums, self.incarnation);
            if origin.founders.get(&self.party) == Some(&self.incarnation) {
                self.start_holding();
            }
            self.origin = Some(origin);
        }
        is_greater
    }

    /// Moves `job` to its next binding round. This is safe at any time.
    pub(crate) fn advance_round(&mut self, job: JobKey) {
        let round = self.rounds.get_round(job).saturating_add(1);
        self.follow_rounds(&Rounds([(job, round)].into()));
    }

    /// Moves to those of `rounds` that are greater, and returns their jobs. The party never endorses in an earlier round again.
    pub(crate) fn follow_rounds(&mut self, rounds: &Rounds) -> Vec<JobKey> {
        let mut jobs = Vec::new();
        for (&job, &round) in &rounds.0 {
            if round > self.rounds.get_round(job) {
                self.rounds.0.insert(job, round);
                self.endorsements.remove(&job);
                if let Phase::Holding { votes } = &mut self.phase {
                    votes.remove(&job);
                }
                jobs.push(job);
            }
        }
        jobs
    }

    /// Counts the answer of `peer`, which has its `rounds`, and `endorsements` if it holds the known value.
    pub(crate) fn record_answer(
        &mut self,
        peer: PartyId,
        rounds: &Rounds,
        endorsements: Option<&Endorsements>,
    ) {
        if self.get_held_value().is_none() {
            self.follow_rounds(rounds);
        }
        let Phase::Recovering {
            responders,
            holders,
        } = &mut self.phase
        else {
            return;
        };
        responders.insert(peer);
        if let Some(endorsements) = endorsements {
            holders.insert(peer);
            for (&job, &endorsement) in endorsements {
                if rounds.get_round(job) == self.rounds.get_round(job) {
                    let own = self.endorsements.entry(job).or_insert(endorsement);
                    *own = own.merge_with(endorsement);
                }
            }
        }
        if (self.quorums).is_sync_complete(responders.len() + 1, holders.len()) {
            self.start_holding();
        }
    }

    /// Stops counting the answer and the votes of `peer`, which has a new incarnation.
    pub(crate) fn discard_peer(&mut self, peer: PartyId) {
        match &mut self.phase {
            Phase::Recovering {
                responders,
                holders,
            } => {
                *responders = responders.without_party(peer);
                *holders = holders.without_party(peer);
            }
            Phase::Holding { votes } => {
                for job_votes in votes.values_mut() {
                    job_votes.remove(&peer);
                }
            }
        }
    }

    /// Endorses `plan` unless `job` has an endorsement. Returns the endorsement in force, or `None`
    /// if the party holds no value.
    pub(crate) fn endorse_plan(&mut self, job: JobKey, plan: PlanDigest) -> Option<Endorsement> {
        self.get_held_value()?;
        let endorsement = self.endorsements.entry(job);
        if let Endorsement::Plan(plan) = *endorsement.or_insert(Endorsement::Plan(plan)) {
            self.record_vote(self.party, job, plan);
        }
        self.get_endorsement(job)
    }

    /// Counts what `party` says about `job` in `round` of the held value.
    pub(crate) fn record_endorsement(
        &mut self,
        party: PartyId,
        (job, round): (JobKey, u32),
        endorsement: Endorsement,
    ) {
        match endorsement {
            _ if round != self.rounds.get_round(job) => {}
            Endorsement::Plan(plan) => self.record_vote(party, job, plan),
            Endorsement::Bound(plan) => self.record_binding(job, plan),
            Endorsement::Abstention => {}
        }
    }

    fn record_vote(&mut self, party: PartyId, job: JobKey, plan: PlanDigest) {
        let is_bound = matches!(self.get_endorsement(job), Some(Endorsement::Bound(_)));
        if !is_bound && let Phase::Holding { votes } = &mut self.phase {
            let job_votes = votes.entry(job).or_default();
            job_votes.insert(party, plan);
            if job_votes.values().filter(|&&vote| vote == plan).count() >= self.quorums.vote_count {
                self.record_binding(job, plan);
            }
        }
    }

    fn record_binding(&mut self, job: JobKey, plan: PlanDigest) {
        if let Phase::Holding { votes } = &mut self.phase {
            votes.remove(&job);
            self.endorsements.insert(job, Endorsement::Bound(plan));
        }
    }

    fn start_holding(&mut self) {
        let votes = BTreeMap::new();
        self.phase = Phase::Holding { votes };
    }
}
