//! Moving a job to fresh segments when fewer than 2t+1 responsive parties can use the current ones.
//!
//! Any party may start the next epoch, and the others follow if they are no quorum. A register
//! decides the snapshot that the epoch continues from, so each of its segments masks one
//! computation.

use std::time::Duration;

use super::EPOCHS_PER_RETRY;
use crate::context::Context;
use crate::dealing::SegmentId;
use crate::engine::error::AttemptError;
use crate::engine::job::Job;
use crate::engine::progress::{Progress, Readiness};
use crate::engine::shared::Shared;
use crate::engine::stock::{Decision, get_proposer_rank};
use crate::ids::PartySet;
use crate::time::Timestamp;

/// The first job starts an epoch after standing still for this long with a quorum, whatever the
/// parties report. The time doubles with each epoch.
const STALL_TIMEOUT: Duration = Duration::from_secs(15);
const MAX_STALL_DOUBLING_COUNT: u32 = 6;

#[derive(Default)]
pub(super) struct Epoch {
    /// Whether the snapshot that the attempt continues from is undecided or not yet held.
    pub lacks_base: bool,
    /// Whether the execution has a stage whose segment is not ready.
    pub lacks_segment: bool,
    /// The stage from which the demands were last forecast.
    pub forecast_index: Option<u32>,
    /// The segment that the execution has taken last.
    pub consumed_segment: Option<SegmentId>,
    readiness: Readiness,
    /// The front layer, and since when a quorum has not moved it.
    front: Option<(u32, Timestamp)>,
    /// Since when too few members have been able to continue.
    blocked_since: Option<Timestamp>,
    /// Since when a quorum has reported its snapshots in this attempt.
    reported_since: Option<Timestamp>,
    is_proposed: bool,
}

impl Job {
    /// Returns whether the execution must wait for the snapshot that its attempt continues from.
    pub(in crate::engine::job) fn lacks_base(&self) -> bool {
        self.dealt
            .as_ref()
            .is_some_and(|dealt| dealt.epoch.lacks_base)
    }

    /// Returns whether the execution has no stage to prepare. While no party reports a snapshot,
    /// the base can only be the inputs, so the first segments are dealt during its decision.
    pub(in crate::engine::job) fn is_stage_unknown(&self, context: &Context) -> bool {
        let has_snapshot = |party: &Progress| party.list_held_marks().next().is_some();
        self.lacks_base() && !self.find_parties(context, has_snapshot).is_empty()
    }

    /// Returns the layer of this party's latest snapshot while its epoch has no base.
    pub(in crate::engine::job) fn find_held_layer(&self) -> u32 {
        let marks = self
            .get_progress()
            .list_held_marks()
            .filter(|_| self.lacks_base());
        marks.map(|mark| mark.layer).max().unwrap_or(0)
    }

    pub(in crate::engine::job) fn get_readiness(&self) -> Readiness {
        match &self.dealt {
            Some(_) if self.commit.is_reading() => Readiness::Loading,
            Some(dealt) => dealt.epoch.readiness,
            None => Readiness::Ready,
        }
    }

    /// Counts that the current epoch ends.
    pub(in crate::engine::job) fn count_epoch_change(
        &self,
        context: &Context,
        shared: &mut Shared,
    ) {
        let base = (self.dealt.as_ref()).and_then(|dealt| *dealt.bases.get(&self.attempt)?);
        let is_interrupted = !self.attempt.is_multiple_of(EPOCHS_PER_RETRY)
            && self.get_front_layer(context.peers) <= base.map_or(0, |mark| mark.layer);
        shared.statistics.epoch_change_count += 1;
        shared.statistics.interrupted_epoch_count += u64::from(is_interrupted);
    }

    pub(super) fn advance_epoch(
        &mut self,
        context: &mut Context,
        shared: &mut Shared,
        is_first: bool,
    ) {
        let is_blocked = self.is_blocked(context);
        if let Some(dealt) = &mut self.dealt {
            dealt.epoch.readiness = if is_blocked {
                Readiness::Blocked
            } else {
                Readiness::Ready
            };
        }
        if self.run.is_none() && !is_blocked {
            return;
        }
        self.propose_base(context, shared);
        let latest_attempt = self.find_corroborated_attempt(context);
        let attempt = latest_attempt + u32::from(self.detect_stall(context, shared, is_first));
        if attempt > self.attempt {
            if self.run.is_none() {
                // Too few parties hold this party's result to extend it to a quorum.
                self.commit.discard_checkpoint();
                self.start_empty_run(shared);
            }
            self.start_attempt(context, shared, attempt, AttemptError::RandomnessLost);
        }
    }

    /// Returns whether only another epoch lets this party count toward a quorum.
    fn is_blocked(&self, context: &Context) -> bool {
        let Some(dealt) = self
            .dealt
            .as_ref()
            .filter(|dealt| !dealt.handoff.has_target())
        else {
            return false;
        };
        if self.run.is_none() {
            let is_uncommitted = self.failure.is_none() && !self.commit.is_result_committed();
            return is_uncommitted && self.find_viable_result(context).is_none();
        }
        let needs_segment = self.assignment.is_final && !dealt.epoch.lacks_base;
        dealt.handoff.is_stuck || (needs_segment && dealt.stock.is_blocked(context))
    }

    fn detect_stall(&mut self, context: &Context, shared: &Shared, is_first: bool) -> bool {
        let (now, quorum_size) = (context.now, shared.parameters.get_quorum_size());
        let front_layer = self.get_front_layer(context.responsive_peers);
        let blocked_parties = self.find_parties(context, |party| {
            party.readiness == Readiness::Blocked
                && (party.attempt == self.attempt || party.get_result().is_some())
        });
        let members = self.find_parties(context, |party| party.is_member);
        let has_quorum = context.responsive_peers.len() + 1 >= quorum_size;
        let Some(dealt) = &mut self.dealt else {
            return false;
        };
        let epoch = &mut dealt.epoch;
        if !has_quorum
            || dealt.handoff.has_target()
            || epoch.front.is_none_or(|(layer, _)| layer != front_layer)
        {
            (epoch.front, epoch.blocked_since) = (Some((front_layer, now)), None);
        }
        if blocked_parties.is_empty() || (members - blocked_parties).len() >= quorum_size {
            epoch.blocked_since = None;
        } else if now - *epoch.blocked_since.get_or_insert(now) > shared.health.get_timeout(150, 2)
        {
            return true;
        }
        if !is_first || !self.assignment.is_final {
            epoch.front = Some((front_layer, now));
        }
        let doubling_count = (self.attempt % EPOCHS_PER_RETRY).min(MAX_STALL_DOUBLING_COUNT);
        let moved_at = epoch
            .front
            .map_or(now, |(_, time)| time.max(dealt.stock.get_active_time()));
        now - moved_at > STALL_TIMEOUT * (1 << doubling_count)
    }

    /// Proposes the latest snapshot of this retry that t+1 responsive parties hold.
    fn propose_base(&mut self, context: &Context, shared: &mut Shared) {
        let is_open = |dealt: &super::Dealt| {
            dealt.epoch.lacks_base
                && !dealt.epoch.is_proposed
                && !dealt.bases.contains_key(&self.attempt)
        };
        if !self.dealt.as_deref().is_some_and(is_open) || !self.assignment.is_final {
            return;
        }
        let reporters = self.find_parties(context, |party| {
            party.attempt == self.attempt && party.readiness != Readiness::Loading
        });
        let retry = self.attempt / EPOCHS_PER_RETRY;
        // An attempt gets a preparation of its own if the bundles that the snapshots need are lost.
        let starts_from_inputs =
            (self.grant.as_ref()).is_some_and(|grant| grant.preparation.attempt == self.attempt);
        let base = self
            .list_viable_marks(context, |mark| {
                !starts_from_inputs && !mark.is_result && mark.attempt / EPOCHS_PER_RETRY == retry
            })
            .max();
        let Some(dealt) = &mut self.dealt else { return };
        let epoch = &mut dealt.epoch;
        if reporters.len() < shared.parameters.get_quorum_size() {
            epoch.reported_since = None;
            return;
        }
        let candidates = reporters | PartySet::from_iter([context.party]);
        let rank = get_proposer_rank(
            candidates,
            context.party,
            self.assignment.plan.to_prefix() ^ u64::from(self.attempt),
        );
        if context.now - *epoch.reported_since.get_or_insert(context.now)
            >= shared.health.get_timeout(100, 2) * rank
            && let Some(continuity) = dealt.stock.get_continuity()
        {
            epoch.is_proposed = true;
            let decision = Decision::Base {
                attempt: self.attempt,
                mark: base,
            };
            shared
                .events
                .push_back(decision.to_proposal(dealt.stock.job, continuity));
        }
    }
}
