//! The continuity value, under which each job is bound to at most one plan.
//!
//! Registers can decide twice if many disks are rolled back. Randomness that is made before a plan
//! is known therefore names a [`ContinuityValue`], and serves only the plan that 2t+1 parties have
//! endorsed under that value. The value and the endorsements exist only in memory. A restarted
//! party recovers them from n-2t peers, or else replaces the value. Conflicting endorsements move only
//! their job to another binding round, which has a derived value. `docs/design/continuity.md` has the argument.

mod quorum_timer;
mod state;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use quorate_component::peers::timeouts::{RENEWAL_ANSWER_TIMEOUT, RENEWAL_TIMEOUT};
use quorate_component::retry::RetryTimer;
use quorate_types::continuity::ContinuityValue;
use quorate_types::delivery::{Delivery, TrafficClass};
use quorate_types::entropy::Entropy;
use quorate_types::ids::{Digest, PartyId, PartySet, PlanDigest};
use quorate_types::time::Timestamp;
use rand::Rng;
use serde::{Deserialize, Serialize};

use self::quorum_timer::QuorumTimer;
pub(super) use self::state::{ContinuityState, Endorsement, Endorsements, JobKey, Origin, Rounds};
use super::RegisterEvent;
use super::incarnation::{Incarnation, IncarnationVector};
use super::quorums::Quorums;
use crate::register::context::Context;

/// Only a renewal removes endorsements. It happens at this count once no job has become due for
/// [`IDLE_DURATION`], and at [`MAX_ENDORSEMENT_COUNT`] in any case.
const IDLE_ENDORSEMENT_COUNT: usize = 1 << 12;
const IDLE_DURATION: Duration = Duration::from_secs(120);
pub(super) const MAX_ENDORSEMENT_COUNT: usize = 1 << 14;
/// Every vote carries the rounds, so the value is renewed once this many have ended.
pub(super) const MAX_ENDED_ROUND_COUNT: u64 = 512;
/// A message with more endorsements stays off the control connection.
const MAX_CONTROL_ENDORSEMENT_COUNT: usize = 512;

/// A message inside a register message, which implies the sender's incarnation vector.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Message {
    /// The greatest value that the sender knows.
    Announcement(Option<Origin>),
    /// Like `Announcement`, and asks for an `Answer`.
    Request(Option<Origin>),
    Answer {
        requester: Incarnation,
        origin: Option<Origin>,
        rounds: Rounds,
        /// Present if the sender holds the value of `origin`.
        endorsements: Option<Endorsements>,
    },
    Votes {
        value: ContinuityValue,
        rounds: Rounds,
        endorsements: Endorsements,
        /// The receiver answers with its own endorsements of these jobs. It endorses the given plan
        /// if it has endorsed none.
        queries: BTreeMap<JobKey, PlanDigest>,
    },
}

impl Message {
    pub(crate) fn select_delivery(&self) -> Delivery {
        match self {
            Self::Votes { endorsements, .. }
            | Self::Answer {
                endorsements: Some(endorsements),
                ..
            } if endorsements.len() > MAX_CONTROL_ENDORSEMENT_COUNT => Delivery::Bulk {
                class: TrafficClass::CatchUp,
                priority: 0,
                tag: None,
            },
            _ => Delivery::Control,
        }
    }
}

/// A binding that the owner waits for.
struct PendingBinding {
    group: Bytes,
    plan: PlanDigest,
    is_decided: bool,
    /// When the plan was requested, this party had already endorsed another or abstained.
    is_conflicting: bool,
    /// Started by the first tick after the plan's decision.
    retry: Option<RetryTimer>,
}

/// What ends a wait that no peer's answer can end.
enum Remedy {
    /// The party draws a new value.
    Renewal,
    /// The jobs with conflicting endorsements move to their next binding rounds.
    NextRounds,
}

/// The continuity protocol at one party.
pub(super) struct Continuity {
    state: ContinuityState,
    quorums: Quorums,
    entropy: Entropy,
    pending_bindings: BTreeMap<JobKey, PendingBinding>,
    /// The jobs whose endorsements the next message to all peers carries.
    unsent_jobs: BTreeSet<JobKey>,
    /// The held value of the last `ContinuityChanged` event.
    reported_value: Option<ContinuityValue>,
    /// Repeats the requests of a recovery, or compares the held value with one peer's.
    retry: RetryTimer,
    /// Runs while only a renewal or a further binding round can help.
    renewal_timer: QuorumTimer,
    last_endorsed_at: Timestamp,
    messages: VecDeque<(PartySet, Message)>,
    events: VecDeque<RegisterEvent>,
}

impl Continuity {
    /// Creates the component. [`Self::start_incarnation`] must follow.
    pub(crate) fn new(context: &Context, quorums: Quorums, entropy: Entropy) -> Self {
        Self {
            state: ContinuityState::new(context.party, quorums, Incarnation::default()),
            quorums,
            entropy,
            pending_bindings: BTreeMap::new(),
            unsent_jobs: BTreeSet::new(),
            reported_value: None,
            retry: RetryTimer::new(context.now),
            renewal_timer: QuorumTimer::default(),
            last_endorsed_at: context.now,
            messages: VecDeque::new(),
            events: VecDeque::new(),
        }
    }

    pub(crate) fn get_value(&self) -> Option<ContinuityValue> {
        self.state.get_held_value()
    }

    pub(crate) fn get_job_value(&self, group: &[u8]) -> Option<ContinuityValue> {
        self.state.get_job_value(compute_job_key(group))
    }

    /// Discards the value, and starts to recover it as `incarnation`.
    pub(crate) fn start_incarnation(&mut self, context: &Context, incarnation: Incarnation) {
        self.state = ContinuityState::new(context.party, self.quorums, incarnation);
        self.messages.clear();
        self.handle_state_change(context);
    }

    /// Stops counting the messages of the earlier incarnations of `peer`.
    pub(crate) fn discard_peer(&mut self, peer: PartyId) {
        self.state.discard_peer(peer);
        self.send_requests(PartySet::from_iter([peer]));
    }

    /// Works toward binding the job of `group` to `plan`. Returns the job's value once it is bound.
    pub(crate) fn bind_plan(
        &mut self,
        group: &[u8],
        plan: PlanDigest,
        is_decided: bool,
    ) -> Option<ContinuityValue> {
        let job = compute_job_key(group);
        let is_known =
            |pending: &PendingBinding| (pending.plan, pending.is_decided) == (plan, is_decided);
        if self.is_bound(job, plan) {
            self.pending_bindings.remove(&job);
        } else if !self.pending_bindings.get(&job).is_some_and(is_known) {
            let pending = PendingBinding {
                group: Bytes::copy_from_slice(group),
                plan,
                is_decided,
                is_conflicting: false,
                retry: None,
            };
            self.pending_bindings.insert(job, pending);
            self.endorse_pending_plan(job);
        }
        (self.state.get_job_value(job)).filter(|_| self.is_bound(job, plan))
    }

    /// Stops working toward a binding of the job of `group`. Its endorsement remains.
    pub(crate) fn cancel_binding(&mut self, group: &[u8]) {
        self.pending_bindings.remove(&compute_job_key(group));
    }

    /// Handles a message from `incarnation`, which is the latest known one of `peer`.
    pub(crate) fn handle_message(
        &mut self,
        context: &Context,
        (peer, incarnation): (PartyId, Incarnation),
        message: Message,
    ) {
        let sender = PartySet::from_iter([peer]);
        match message {
            Message::Announcement(origin) => {
                if !self.learn_origin(context, origin) {
                    self.send_announcement(sender);
                }
            }
            Message::Request(origin) => {
                self.learn_origin(context, origin);
                let answer = Message::Answer {
                    requester: incarnation,
                    origin: self.state.get_origin().cloned(),
                    rounds: self.state.get_rounds().clone(),
                    endorsements: self.state.get_endorsements().cloned(),
                };
                self.messages.push_back((sender, answer));
            }
            Message::Answer {
                requester,
                origin,
                rounds,
                endorsements,
            } => {
                if self.learn_origin(context, origin) && requester == self.state.get_incarnation() {
                    self.state
                        .record_answer(peer, &rounds, endorsements.as_ref());
                    if self.get_value() != self.reported_value {
                        self.handle_state_change(context);
                    }
                }
            }
            Message::Votes { value, .. } if Some(value) != self.state.get_known_value() => {
                self.send_announcement(sender);
            }
            Message::Votes {
                rounds,
                endorsements,
                queries,
                ..
            } => self.handle_votes(peer, &rounds, endorsements, queries),
        }
    }

    /// Repeats what `peer` may have missed.
    pub(crate) fn handle_peer_returned(&mut self, peer: PartyId) {
        let receivers = PartySet::from_iter([peer]);
        self.send_requests(receivers);
        self.send_queries(receivers, |_| true);
    }

    /// Runs the timers. `vector` has the latest known incarnation of each party.
    pub(crate) fn handle_tick(&mut self, context: &Context, vector: &IncarnationVector) {
        let (now, peers) = (context.now, context.responsive_peers);
        match self.poll_remedy(context) {
            Some(Remedy::Renewal) => {
                self.state
                    .renew_value(self.entropy.random(), vector.clone());
                self.send_announcement(context.peers);
                self.handle_state_change(context);
            }
            Some(Remedy::NextRounds) => {
                let jobs = Vec::from_iter(self.iter_conflicting_jobs());
                jobs.iter().for_each(|&job| self.state.advance_round(job));
                self.handle_round_changes(&jobs);
                self.send_queries(context.peers, |job| jobs.contains(&job));
            }
            None => {}
        }
        if self.retry.poll_expiry(now) {
            self.send_requests(context.peers);
            let index = self.entropy.random_range(0..peers.len().max(1));
            self.send_queries(peers.iter().skip(index).take(1).collect(), |_| false);
        }
        let mut expired_jobs = Vec::new();
        for (&job, pending) in &mut self.pending_bindings {
            if pending.is_decided
                && (pending.retry.get_or_insert(RetryTimer::new(now))).poll_expiry(now)
            {
                expired_jobs.push(job);
            }
        }
        if !expired_jobs.is_empty() {
            self.send_queries(peers, |job| expired_jobs.binary_search(&job).is_ok());
        }
    }

    pub(crate) fn poll_event(&mut self) -> Option<RegisterEvent> {
        self.events.pop_front()
    }

    /// Returns the next message and its receivers.
    pub(crate) fn poll_message(&mut self, context: &Context) -> Option<(PartySet, Message)> {
        if !self.unsent_jobs.is_empty() {
            self.last_endorsed_at = context.now;
            let jobs = std::mem::take(&mut self.unsent_jobs);
            let endorsements = self.list_endorsements(jobs);
            self.send_votes(context.peers, endorsements, BTreeMap::new());
        }
        self.messages.pop_front()
    }

    fn is_bound(&self, job: JobKey, plan: PlanDigest) -> bool {
        self.state.get_endorsement(job) == Some(Endorsement::Bound(plan))
    }

    /// Returns whether the value of `origin` is now the greatest known one.
    fn learn_origin(&mut self, context: &Context, origin: Option<Origin>) -> bool {
        let value = origin.as_ref().map(|origin| origin.value);
        if origin.is_some_and(|origin| self.state.learn_origin(origin)) {
            self.handle_state_change(context);
        }
        value == self.state.get_known_value()
    }

    /// Starts the work that follows a change of the known or the held value.
    fn handle_state_change(&mut self, context: &Context) {
        self.retry = RetryTimer::new(context.now);
        self.renewal_timer = QuorumTimer::default();
        self.unsent_jobs.clear();
        let value = self.get_value();
        if std::mem::replace(&mut self.reported_value, value) != value {
            tracing::debug!(?value, "the continuity value changed");
            self.events.push_back(RegisterEvent::ContinuityChanged);
        }
        self.send_requests(context.peers);
        self.pending_bindings
            .retain(|_, pending| pending.is_decided);
        for job in Vec::from_iter(self.pending_bindings.keys().copied()) {
            self.endorse_pending_plan(job);
        }
        if !self.pending_bindings.is_empty() {
            self.send_queries(context.peers, |_| true);
        }
    }

    /// Starts the work that follows a change of the binding rounds of `jobs`.
    fn handle_round_changes(&mut self, jobs: &[JobKey]) {
        if jobs.is_empty() || self.get_value().is_none() {
            return;
        }
        tracing::info!(job_count = jobs.len(), "a binding round started");
        self.renewal_timer = QuorumTimer::default();
        self.events.push_back(RegisterEvent::ContinuityChanged);
        (self.pending_bindings).retain(|job, pending| pending.is_decided || !jobs.contains(job));
        jobs.iter().for_each(|&job| self.endorse_pending_plan(job));
    }

    /// Returns the jobs whose decided plans are not bound, and of which this party has endorsed another.
    fn iter_conflicting_jobs(&self) -> impl Iterator<Item = JobKey> {
        (self.pending_bindings.iter())
            .filter(|(_, pending)| pending.is_decided && pending.is_conflicting)
            .map(|(&job, _)| job)
    }

    fn list_endorsements(&self, jobs: impl IntoIterator<Item = JobKey>) -> Endorsements {
        (jobs.into_iter())
            .filter_map(|job| Some((job, self.state.get_endorsement(job)?)))
            .collect()
    }

    fn endorse_pending_plan(&mut self, job: JobKey) {
        let Some(plan) = self.pending_bindings.get(&job).map(|pending| pending.plan) else {
            return;
        };
        let endorsement = self.endorse_plan(job, plan);
        if let Some(pending) = self.pending_bindings.get_mut(&job) {
            pending.is_conflicting = endorsement.is_some_and(|own| own.get_plan() != Some(plan));
        }
    }

    fn endorse_plan(&mut self, job: JobKey, plan: PlanDigest) -> Option<Endorsement> {
        let is_new = self.state.get_endorsement(job).is_none();
        let endorsement = self.state.endorse_plan(job, plan)?;
        if is_new {
            self.unsent_jobs.insert(job);
        }
        self.report_binding(job);
        Some(endorsement)
    }

    fn handle_votes(
        &mut self,
        peer: PartyId,
        rounds: &Rounds,
        endorsements: Endorsements,
        queries: BTreeMap<JobKey, PlanDigest>,
    ) {
        let advanced_jobs = self.state.follow_rounds(rounds);
        self.handle_round_changes(&advanced_jobs);
        for (job, endorsement) in endorsements {
            (self.state).record_endorsement(peer, (job, rounds.get_round(job)), endorsement);
            self.report_binding(job);
        }
        let answers: Endorsements = (queries.into_iter())
            .filter_map(|(job, plan)| Some((job, self.endorse_plan(job, plan)?)))
            .collect();
        if !answers.is_empty() || rounds != self.state.get_rounds() {
            self.send_votes(PartySet::from_iter([peer]), answers, BTreeMap::new());
        }
    }

    /// Ends the pending binding of `job`, if its plan is bound.
    fn report_binding(&mut self, job: JobKey) {
        if (self.pending_bindings.get(&job)).is_some_and(|pending| self.is_bound(job, pending.plan))
            && let Some(PendingBinding { group, .. }) = self.pending_bindings.remove(&job)
        {
            self.events.push_back(RegisterEvent::Bound { group });
        }
    }

    /// Returns the remedy that is due, if any.
    fn poll_remedy(&mut self, context: &Context) -> Option<Remedy> {
        let is_quorum = |peers: PartySet| peers.len() + 1 >= self.quorums.vote_count;
        let endorsement_count = self.state.get_endorsements().map_or(0, BTreeMap::len);
        let max_count = match context.now - self.last_endorsed_at >= IDLE_DURATION {
            true => IDLE_ENDORSEMENT_COUNT,
            false => MAX_ENDORSEMENT_COUNT,
        };
        let is_full = endorsement_count >= max_count
            || self.state.get_rounds().count_ended_rounds() >= MAX_ENDED_ROUND_COUNT;
        let mut remedy = Remedy::Renewal;
        let peers = context.responsive_peers;
        let (peers, timeout) = match self.state.get_recovery_progress() {
            // Fewer than n-2t parties remain that could hold the value.
            Some((responders, holders)) if is_quorum(responders - holders) => return Some(remedy),
            Some((responders, _)) if (peers - responders).is_empty() => (peers, RENEWAL_TIMEOUT),
            Some((responders, _)) => (peers & responders, RENEWAL_ANSWER_TIMEOUT),
            None if is_full => (peers, Duration::ZERO),
            None if self.iter_conflicting_jobs().next().is_some() => {
                remedy = Remedy::NextRounds;
                (peers, RENEWAL_TIMEOUT)
            }
            None => {
                self.renewal_timer = QuorumTimer::default();
                return None;
            }
        };
        (self.renewal_timer)
            .record_contact(context.now, peers, self.quorums.vote_count)
            .is_some_and(|duration| duration >= timeout)
            .then_some(remedy)
    }

    fn send_announcement(&mut self, receivers: PartySet) {
        let message = Message::Announcement(self.state.get_origin().cloned());
        self.messages.push_back((receivers, message));
    }

    /// During a recovery, asks those of `peers` that have not answered as holders.
    fn send_requests(&mut self, peers: PartySet) {
        if let Some((_, holders)) = self.state.get_recovery_progress() {
            let message = Message::Request(self.state.get_origin().cloned());
            self.messages.push_back((peers - holders, message));
        }
    }

    /// Asks for the endorsements of the decided pending plans whose job satisfies `predicate`. A
    /// message without queries still makes a receiver with another value or a later round answer.
    fn send_queries(&mut self, receivers: PartySet, predicate: impl Fn(JobKey) -> bool) {
        let queries: BTreeMap<_, _> = (self.pending_bindings.iter())
            .filter(|&(&job, pending)| pending.is_decided && predicate(job))
            .map(|(&job, pending)| (job, pending.plan))
            .collect();
        let endorsements = self.list_endorsements(queries.keys().copied());
        self.send_votes(receivers, endorsements, queries);
    }

    fn send_votes(
        &mut self,
        receivers: PartySet,
        endorsements: Endorsements,
        queries: BTreeMap<JobKey, PlanDigest>,
    ) {
        if let Some(value) = self.get_value() {
            let message = Message::Votes {
                value,
                rounds: self.state.get_rounds().clone(),
                endorsements,
                queries,
            };
            self.messages.push_back((receivers, message));
        }
    }
}

fn compute_job_key(group: &[u8]) -> JobKey {
    Digest::from_bytes(group).to_prefix()
}
