//! Moving a job to fresh segments when fewer than 2t+1 responsive parties can use the current ones.
//!
//! Any party may start the next epoch, and the others follow if they are no quorum. A register
//! decides the snapshot that the epoch continues from, so each of its segments masks one
//! computation.

use std::collections::BTreeMap;

use quorate_component::peers::timeouts::{
    BLOCKED_EPOCH_TIMEOUT, LATE_PIECE_TIMEOUT, PROPOSER_TIMEOUT, STALLED_EPOCH_TIMEOUTS,
};
use quorate_component::retry::{Backoff, ProposerDelay};
use quorate_types::ids::{Digest, PartySet, PlanDigest};
use quorate_types::time::Timestamp;

use super::handoff::list_viable_positions;
use super::pool::{Decision, SegmentPool};
use crate::engine::attempt::Attempt;
use crate::engine::job::JobState;
use crate::engine::mode::Transition;
use crate::engine::progress::{Position, Progress, Readiness};
use crate::engine::resources::JobContext;
use crate::engine::snapshot::CertifiedSnapshot;
use crate::engine::task::SnapshotSource;

/// The last resort has to follow the timeouts of claims and dealers, which grow with the number of parties.
const PARTIES_PER_STALL_TIMEOUT: usize = 32;

/// The decided bases of a job's epochs, and the timers of the current one.
#[derive(Default)]
pub(crate) struct Epochs {
    bases: BTreeMap<Attempt, Base>,
    /// The digests of the snapshots that this party has held.
    own_digests: BTreeMap<Position, Digest>,
    /// The number of epochs that have ended in a long stall. Each doubles the last resort's timeout.
    stall_count: u32,
    current: Epoch,
}

/// What an epoch continues from.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Base {
    Inputs,
    Snapshot(Position, Digest),
}

impl Base {
    pub(crate) fn get_position(self) -> Option<Position> {
        match self {
            Self::Inputs => None,
            Self::Snapshot(position, _) => Some(position),
        }
    }
}

#[derive(Default)]
struct Epoch {
    base: BaseState,
    is_blocked: bool,
    /// The leading layer, and since when a quorum has not moved it.
    leading_layer: Option<(u32, Timestamp)>,
    /// The layer that a quorum has reached, this party's layer, and the senders of its pieces of that one.
    quorum_progress: (Option<u32>, u32, PartySet),
    last_tick_at: Timestamp,
    /// The leading layer, and since when it has not moved for any reason.
    pending_layer: Option<(u32, Timestamp)>,
    /// Whether the job has stood still for half of the last resort's timeout. Parties that follow
    /// the first ones to the next epoch then count the stall too.
    is_stalled: bool,
    /// The blocked parties and the responsive peers, and since when neither set has grown.
    blocked: Option<(PartySet, PartySet, Timestamp)>,
}

#[derive(Default)]
enum BaseState {
    /// The executor has the snapshot that the attempt continues from.
    #[default]
    Adopted,
    /// It lacks it. A quorum has reported its snapshots in this attempt since the given time.
    Unproposed(Option<Timestamp>),
    /// It lacks it, and this party has proposed one.
    Proposed,
}

impl Epochs {
    /// Drops the timers of the previous run of `job`.
    pub(crate) fn reset_attempt(&mut self, job: &JobState) {
        self.current = Epoch::default();
        let is_empty = (job.phase.get_run()).is_some_and(|run| run.executor.get_base_layer() == 0);
        let has_decided_base = job.numbering.count_epochs(job.attempt) > 0
            || job.numbering.may_resume(Attempt::default(), job.attempt);
        if is_empty && has_decided_base {
            self.current.base = BaseState::Unproposed(None);
        }
    }

    pub(crate) fn record_decision(&mut self, decision: &Decision) {
        if let Decision::Base { attempt, snapshot } = *decision {
            let base = snapshot.map_or(Base::Inputs, |(position, digest)| {
                Base::Snapshot(position, digest)
            });
            self.bases.insert(attempt, base);
        }
    }

    pub(crate) fn record_own_snapshot(&mut self, own: &CertifiedSnapshot) {
        (self.own_digests).insert(own.snapshot.position, own.certificate.claim.digest);
    }

    /// Returns the base of `attempt` once it is decided.
    pub(crate) fn get_base(&self, attempt: Attempt) -> Option<Base> {
        self.bases.get(&attempt).copied()
    }

    /// Returns whether `certified` has the position of the base of `attempt`, but another digest.
    /// Only a rollback of many disks causes that.
    pub(crate) fn is_conflicting(&self, attempt: Attempt, certified: &CertifiedSnapshot) -> bool {
        matches!(self.get_base(attempt), Some(Base::Snapshot(position, digest))
            if position == certified.snapshot.position && digest != certified.certificate.claim.digest)
    }

    /// Forgets this party's snapshot that conflicts with the base of `attempt`, and returns its position.
    pub(crate) fn take_conflicting_position(&mut self, attempt: Attempt) -> Option<Position> {
        let Base::Snapshot(position, digest) = self.get_base(attempt)? else {
            return None;
        };
        let mut conflicts =
            (self.own_digests).extract_if(position..=position, |_, own| *own != digest);
        conflicts.next().map(|_| position)
    }

    pub(crate) fn lacks_base(&self) -> bool {
        !matches!(self.current.base, BaseState::Adopted)
    }

    pub(crate) fn accept_base(&mut self) {
        self.current.base = BaseState::Adopted;
    }

    /// Returns the transition to `certified`, unless the attempt has changed since it became the
    /// target. Continuing from it would use this attempt's masks for other values than the peers do.
    pub(crate) fn check_adoption(
        &self,
        job: &JobState,
        source: SnapshotSource,
        certified: Box<CertifiedSnapshot>,
    ) -> Option<Transition> {
        let position = certified.snapshot.position;
        let is_base = self.get_base(job.attempt).and_then(Base::get_position) == Some(position)
            && !self.is_conflicting(job.attempt, &certified);
        (position.is_result || position.attempt >= job.attempt || is_base)
            .then_some(Transition::Adopt(source, certified))
    }

    pub(crate) fn set_blocked(&mut self, is_blocked: bool) {
        self.current.is_blocked = is_blocked;
    }

    pub(crate) fn get_readiness(&self, job: &JobState) -> Readiness {
        match self.current.is_blocked {
            _ if job.commit.is_reading() => Readiness::Loading,
            true => Readiness::Blocked,
            false if job.lacks_bundles() => Readiness::Unprepared,
            false => Readiness::Ready,
        }
    }

    /// Counts that the current epoch ends.
    pub(crate) fn count_change(&mut self, context: &mut JobContext, job: &JobState) {
        self.stall_count += u32::from(self.current.is_stalled);
        let base = self.get_base(job.attempt).and_then(Base::get_position);
        let base_layer = base.map_or(0, |base| base.layer);
        let leading_layer = (job.reports).get_leading_layer(context.peers, self.get_progress(job));
        let is_interrupted =
            job.numbering.count_epochs(job.attempt) > 0 && leading_layer <= base_layer;
        context.engine.statistics.epoch_change_count += 1;
        context.engine.statistics.interrupted_epoch_count += u64::from(is_interrupted);
    }

    /// Proposes the base, and returns the later attempt that the job has to move to, if any.
    pub(crate) fn handle_tick(
        &mut self,
        context: &mut JobContext,
        job: &JobState,
        pool: &SegmentPool,
        target: Option<Position>,
        is_first: bool,
    ) -> Option<Attempt> {
        if !job.is_running() && !self.current.is_blocked {
            return None;
        }
        self.propose_base(context, job, pool);
        let (now, own, epoch) = (context.now, self.get_progress(job), &mut self.current);
        let layer = job.reports.get_leading_layer(context.responsive_peers, own);
        let is_waiting = !context.is_quorum(context.get_responsive_parties()) || target.is_some();
        let senders = job.phase.get_run().map(|run| run.get_piece_senders());
        let progress = (
            find_quorum_layer(context, job, own),
            own.layer,
            senders.unwrap_or_default(),
        );
        if std::mem::replace(&mut epoch.quorum_progress, progress) != progress
            || is_waiting
            || !is_first
            || !job.assignment.is_decided()
            || epoch.leading_layer.is_none_or(|(known, _)| known != layer)
        {
            epoch.leading_layer = Some((layer, now));
        }
        let mut moved_at =
            (epoch.leading_layer).map_or(now, |(_, time)| time.max(pool.get_active_time()));
        let last_tick_at = std::mem::replace(&mut epoch.last_tick_at, now);
        // The timer only pauses, so that messages which are repeated in vain do not stop it for good.
        let was_frozen = context.peer_view.resumed_at > last_tick_at;
        if was_frozen || is_transfer_needed(context, job, pool) {
            moved_at = moved_at + (now - last_tick_at.max(moved_at));
            epoch.leading_layer = Some((layer, moved_at));
        }
        let timeout = Backoff::from_failure_count(self.stall_count)
            .get_delay(STALLED_EPOCH_TIMEOUTS)
            * context
                .parameters
                .party_count
                .div_ceil(PARTIES_PER_STALL_TIMEOUT) as u32;
        epoch.is_stalled = now - moved_at > timeout / 2;
        let is_overdue = now - moved_at > timeout;
        if is_overdue {
            tracing::warn!(plan = ?job.assignment.plan, layer, ?timeout, "the job has stalled with a quorum");
        }
        let mut attempt = job.reports.find_corroborated_attempt(context, own);
        if (self.is_quorum_blocked(context, job) && !is_waiting) || is_overdue {
            attempt = attempt.get_next();
        }
        (attempt > job.attempt).then_some(attempt)
    }

    fn get_progress(&self, job: &JobState) -> Progress {
        job.get_progress(self.get_readiness(job))
    }

    /// Returns whether too few members can continue. A report counts once it has outlasted the
    /// corrections in flight, so the failure of a further member takes effect at once.
    fn is_quorum_blocked(&mut self, context: &JobContext, job: &JobState) -> bool {
        let (now, own) = (context.now, self.get_progress(job));
        let layer = job.reports.get_leading_layer(context.responsive_peers, own);
        (self.current.pending_layer).take_if(|(known, _)| *known != layer);
        let (_, pending_since) = *self.current.pending_layer.get_or_insert((layer, now));
        let is_late = now - pending_since > context.engine.health.get_timeout(LATE_PIECE_TIMEOUT);
        let blocked_parties = job.reports.find_parties(context, own, |party| {
            let is_blocked = party.readiness == Readiness::Blocked;
            match party.get_result() {
                Some(result) => is_blocked && !is_result_expected(context, job, own, result),
                // A blocked party may be the first to leave.
                None if party.attempt == job.attempt.get_next() => is_late,
                None => is_blocked && party.attempt == job.attempt,
            }
        });
        let members = (job.reports).find_parties(context, own, |party| {
            party.is_member && party.readiness != Readiness::Unprepared
        });
        let peers = context.responsive_peers;
        let since = match self.current.blocked {
            Some((blocked, responsive, since))
                if ((blocked_parties - blocked) | (peers - responsive)).is_empty() =>
            {
                since
            }
            _ => now,
        };
        self.current.blocked = Some((blocked_parties, peers, since));
        // A slow member cannot replace a blocked one. Suspicion outlasts its cause, so it counts only
        // while a layer is late.
        let unprepared_parties = (job.reports).find_parties(context, own, |party| {
            party.readiness == Readiness::Unprepared
        });
        let members = match is_late {
            true => members & context.find_timely_parties(blocked_parties | unprepared_parties),
            false => members,
        };
        !blocked_parties.is_empty()
            && !context.is_quorum(members - blocked_parties)
            && now - since > context.engine.health.get_timeout(BLOCKED_EPOCH_TIMEOUT)
    }

    /// Proposes [`find_probable_base`] once a quorum has reported its snapshots.
    fn propose_base(&mut self, context: &mut JobContext, job: &JobState, pool: &SegmentPool) {
        let (now, attempt, own) = (context.now, job.attempt, self.get_progress(job));
        let BaseState::Unproposed(reported_since) = &mut self.current.base else {
            return;
        };
        if self.bases.contains_key(&attempt) || !job.assignment.is_decided() {
            return;
        }
        let reporters = job.reports.find_parties(context, own, |party| {
            party.attempt == attempt && party.readiness != Readiness::Loading
        });
        if !context.is_quorum(reporters) {
            *reported_since = None;
            return;
        }
        let position = find_probable_base(context, job);
        // Only a holder knows the digest.
        let is_holder = |party: &Progress| {
            position.is_none_or(|base| party.list_positions().any(|own| own == base))
        };
        let holders = job.reports.find_parties(context, own, is_holder);
        let seed = job.assignment.plan.0.to_prefix() ^ u64::from(attempt.0);
        let delay = ProposerDelay(context.engine.health.get_timeout(PROPOSER_TIMEOUT))
            .compute_delay((reporters & holders, holders), context.party, seed);
        // Equal proposals do not compete, and save a hop.
        let is_unanimous = job.list_all_positions(context).next().is_none();
        if (now - *reported_since.get_or_insert(now) >= delay || is_unanimous)
            && let Some(continuity) = pool.get_continuity()
        {
            let snapshot = match position.map(|base| (base, self.own_digests.get(&base))) {
                None => None,
                Some((position, Some(&digest))) => Some((position, digest)),
                // Every quorum has one of the t+1 holders, which proposes it.
                Some((_, None)) => return,
            };
            self.current.base = BaseState::Proposed;
            let decision = Decision::Base { attempt, snapshot };
            context.push_event(decision.to_proposal(pool.get_job(), continuity));
        }
    }
}

/// Returns the greatest layer that 2t+1 parties have reached in the attempt of `own`.
fn find_quorum_layer(context: &JobContext, job: &JobState, own: Progress) -> Option<u32> {
    let parties = (job
        .reports
        .iter_progress(context.peers)
        .map(|(_, peer)| peer))
    .chain([own]);
    let mut layers = Vec::from_iter(
        parties.filter_map(|party| (party.attempt == own.attempt).then_some(party.layer)),
    );
    layers.sort_unstable();
    layers
        .into_iter()
        .nth_back(context.parameters.get_quorum_size() - 1)
}

/// Returns whether every quorum has a peer with which this party is transferring a payload of the job, or
/// both ends of a transfer that a peer reports. Another epoch would repeat that transfer.
fn is_transfer_needed(context: &JobContext, job: &JobState, pool: &SegmentPool) -> bool {
    let is_needed = |peers: PartySet| !context.is_quorum(context.get_responsive_parties() - peers);
    // An offer can wait behind earlier pieces in its sender's queue, so its receiver may not have it yet.
    let reporters = (job.reports).find_peers(context.responsive_peers, |peer| {
        peer.transfer_peers.contains(context.party)
    });
    let peers = context.engine.find_transfer_peers(job.assignment.plan)
        | (context.engine).find_transfer_peers(PlanDigest(pool.get_job().0));
    is_needed(peers | reporters)
        || (job.reports.iter_progress(context.responsive_peers)).any(|(peer, progress)| {
            is_needed(PartySet::from_iter([peer])) && is_needed(progress.transfer_peers)
        })
}

/// Returns whether t+1 responsive parties hold `result`, or have opened its last layer and only need time
/// to verify and encode it. One that cannot do so reports that it is blocked.
fn is_result_expected(
    context: &JobContext,
    job: &JobState,
    own: Progress,
    result: Position,
) -> bool {
    let holders = job
        .reports
        .find_parties(context, own, |party| match party.get_result() {
            Some(other) => other == result,
            None => {
                (party.attempt, party.readiness) == (result.attempt, Readiness::Ready)
                    && party.is_member
                    && party.layer >= result.layer
            }
        });
    holders.len() > context.parameters.threshold
}

/// Returns the latest snapshot that t+1 responsive parties hold, and that the attempt may continue from.
pub(super) fn find_probable_base(context: &JobContext, job: &JobState) -> Option<Position> {
    // An attempt gets a preparation of its own if the bundles that the snapshots need are lost.
    // A snapshot that any party has stored needs none, and may be committed.
    let has_own_preparation =
        (job.grant.iter()).any(|grant| grant.preparation.attempt == job.attempt.0);
    let own = job.get_progress(Readiness::Ready);
    let is_stored = |base: Position| {
        let has_copy = |party: &Progress| [party.stored, party.retained].contains(&Some(base));
        !job.reports.find_parties(context, own, has_copy).is_empty()
    };
    list_viable_positions(context, job)
        .filter(|&base| !base.is_result)
        .filter(
            |&base| match job.numbering.is_same_retry(base.attempt, job.attempt) {
                true => !has_own_preparation || is_stored(base),
                false => job.is_resumable(base),
            },
        )
        .max()
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use quorate_types::ids::PartyId;

    use super::*;
    use crate::engine::mode::ModeEvent;
    use crate::engine::tests::components::run_test;
    use crate::engine::tests::tentative_plan::Mode;

    #[test]
    fn only_epochs_that_end_in_a_stall_double_the_last_resort() {
        run_test(Mode::Dealt, |job, context| {
            for attempt in 1..=3 {
                job.apply_transition(context, Transition::Follow(Attempt(attempt)));
            }
            let attempts = [0, 14, 2, 0, 29, 2].map(|delay_s| {
                context.now = context.now + Duration::from_secs(delay_s);
                job.notify_mode(context, ModeEvent::Tick { is_first: true });
                job.state.attempt.0
            });
            assert_eq!(attempts, [3, 3, 4, 4, 4, 5]);
        });
    }

    #[test]
    fn one_blocked_party_starts_no_epoch_while_most_parties_are_suspected() {
        for (healthy_count, expected_attempt) in [(4, 0), (3, 1), (1, 0)] {
            run_test(Mode::Dealt, |job, context| {
                context.peer_view.healthy_parties = PartySet::with_all(healthy_count);
                let states = [Readiness::Blocked, Readiness::Ready, Readiness::Ready];
                for (peer, readiness) in (1..).map(PartyId).zip(states) {
                    let progress = Progress {
                        is_member: true,
                        readiness,
                        ..Progress::default()
                    };
                    job.handle_progress(context, peer, progress);
                }
                job.update_members(context, true);
                for _ in 0..2 {
                    context.now = context.now + Duration::from_secs(2);
                    job.notify_mode(context, ModeEvent::Tick { is_first: true });
                }
                assert_eq!(job.state.attempt.0, expected_attempt, "{healthy_count}");
            });
        }
    }

    #[test]
    fn own_freeze_does_not_count_toward_the_last_resort() {
        run_test(Mode::Dealt, |job, context| {
            let ticks = [(0, false), (10, false), (60, true), (4, false), (2, false)];
            let attempts = ticks.map(|(delay_s, was_frozen)| {
                context.now = context.now + Duration::from_secs(delay_s);
                if was_frozen {
                    context.peer_view.resumed_at = context.now;
                }
                job.notify_mode(context, ModeEvent::Tick { is_first: true });
                job.state.attempt.0
            });
            assert_eq!(attempts, [0, 0, 0, 0, 1]);
        });
    }
}
