//! Who computes a job, and when a standby takes over.
//!
//! With PRSS any party can derive its shares from a checkpoint, so membership needs no agreement:
//! a party declares itself a member, and stays one. Parties whose views differ can only make the
//! committee larger than configured.
//!
//! A preparation starts with a committee of 2t+1, and the other parties only fetch its result
//! (`journal/preparation-committees.md`). A packed one has all parties. Behind a long backlog, a due job with PRSS
//! gets 2t+2 members, who send half the bytes of 11 (`journal/burst-bytes.md`).

use std::time::Duration;

use quorate_circuit::Program;
use quorate_component::peers::timeouts::{
    ESCALATION_INTERVAL, HANDOFF_TIMEOUT, LATE_PIECE_TIMEOUT, LISTEN_DURATION, STALE_JOB_AGE,
    STALLED_JOB_TIMEOUT, SUSPICION_DURATION,
};
use quorate_types::ids::{PartyId, PartySet};
use quorate_types::time::Timestamp;

use super::coding::{are_links_saturated, has_backlog, has_long_backlog};
use super::layers::Layers;
use super::state::JobView;
use crate::engine::Assignment;
use crate::engine::progress::Progress;
use crate::engine::resources::JobContext;

/// One party's view of a job's committee.
pub struct Committee {
    party: PartyId,
    /// The number of members that should be serving.
    size: usize,
    /// The `size` of a preparation once a due job waits for it, and the links have room.
    full_size: usize,
    /// When each member was first known to be one.
    joined_at: Vec<Option<Timestamp>>,
    handoff_counts: Vec<u32>,
    /// Whether the next checkpoint from a peer belongs to a takeover that is already counted.
    is_handoff_counted: bool,
    /// The members that are healthy and keep up.
    serving_members: PartySet,
    /// The peers that get this party's pieces: the members, and those about to join.
    receivers: PartySet,
    vacant_since: Option<Timestamp>,
    listen_until: Timestamp,
    /// The leading layer and the time since which it has not moved.
    leading_layer: (u32, Timestamp),
}

impl Committee {
    pub(crate) fn new(context: &JobContext, assignment: &Assignment) -> Self {
        let party_count = context.parameters.party_count;
        let is_stale = context.get_wall_time() - assignment.due_at > STALE_JOB_AGE;
        let has_one_stage = match &*assignment.program {
            Program::Custom(program) => program.get_stage_count() == 1,
            Program::Report(report) => !report.has_comparisons(),
            Program::ReportSet(_) => false,
        };
        // A handoff would take several times as long as a job of one stage.
        let full_size = match has_one_stage {
            true => party_count,
            false if has_long_backlog(context) => {
                (context.engine.committee_size).min(context.parameters.get_quorum_size() + 1)
            }
            false => context.engine.committee_size,
        };
        let size = match assignment.is_preparation() {
            _ if assignment.find_packed_parameters().is_some() => party_count,
            true => context.parameters.get_quorum_size(),
            false => full_size,
        };
        Self {
            party: context.party,
            size,
            full_size,
            joined_at: vec![None; party_count],
            handoff_counts: vec![0; party_count],
            is_handoff_counted: false,
            serving_members: PartySet::default(),
            receivers: if size == party_count && !assignment.is_preparation() {
                context.peers - context.peer_view.standbys
            } else {
                PartySet::default()
            },
            vacant_since: None,
            listen_until: if is_stale {
                context.now + LISTEN_DURATION
            } else {
                context.now
            },
            leading_layer: (0, context.now),
        }
    }

    pub(crate) fn is_member(&self) -> bool {
        self.joined_at[self.party.to_index()].is_some()
    }

    pub(crate) fn get_size(&self) -> usize {
        self.size
    }

    pub(crate) fn get_receivers(&self) -> PartySet {
        self.receivers
    }

    pub(crate) fn get_serving_members(&self) -> PartySet {
        self.serving_members
    }

    pub(crate) fn get_own_handoff_count(&self) -> u32 {
        self.handoff_counts[self.party.to_index()]
    }

    pub(crate) fn get_handoff_counts(&self) -> Vec<u32> {
        self.handoff_counts.clone()
    }

    pub(crate) fn restore_history(&mut self, members: PartySet, handoff_counts: &[u32]) {
        self.serving_members = members;
        self.handoff_counts
            .iter_mut()
            .zip(handoff_counts)
            .for_each(|(count, stored)| *count = *stored);
    }

    /// Records the parties that certified the result, which were members whatever they announced.
    pub(crate) fn add_final_voters(&mut self, voters: PartySet) {
        self.serving_members = self.serving_members | voters;
    }

    /// Counts that this party continues from a peer's checkpoint.
    pub(crate) fn count_handoff(&mut self, context: &mut JobContext, job: &JobView) {
        if !std::mem::take(&mut self.is_handoff_counted) {
            self.handoff_counts[self.party.to_index()] += 1;
            // The committee of a preparation also grows without a fault.
            context.engine.statistics.handoff_count += u64::from(!job.assignment.is_preparation());
        }
    }

    pub(crate) fn record_progress(&mut self, now: Timestamp, sender: PartyId, progress: &Progress) {
        let joined_at = &mut self.joined_at[sender.to_index()];
        *joined_at = progress.is_member.then(|| joined_at.unwrap_or(now));
        let count = &mut self.handoff_counts[sender.to_index()];
        *count = progress.handoff_count.max(*count);
    }

    /// Returns the parties that have been members for at least `duration`.
    fn get_members(&self, now: Timestamp, duration: Duration) -> PartySet {
        let is_member = |party: &PartyId| {
            self.joined_at[party.to_index()].is_some_and(|time| now - time >= duration)
        };
        PartySet::with_all(self.joined_at.len())
            .iter()
            .filter(is_member)
            .collect()
    }

    /// Joins the committee if it has a vacancy that is this party's to fill.
    pub(crate) fn update_members(
        &mut self,
        context: &mut JobContext,
        job: &JobView,
        layers: &Layers,

        is_first: bool,
    ) -> CommitteeChange {
        let (now, party, party_count) = (context.now, self.party, self.joined_at.len());
        let mut change = CommitteeChange::default();
        // Once a quorum is known to lack the result, waiting only delays the copy of its snapshot.
        let unfinished_peers =
            (job.reports).find_peers(context.peers, |peer| peer.get_result().is_none());
        if now < self.listen_until
            && unfinished_peers.len() + 1 < context.parameters.get_quorum_size()
        {
            return change;
        }
        if job.is_locating_fault {
            self.size = party_count;
        } else if self.size < self.full_size
            // Chosen members could need a relay although another quorum does not.
            && (context.peer_view.has_cut_links || !(job.is_background || has_backlog(context) || are_links_saturated(context)))
        {
            self.size = self.full_size;
        }
        let leading_layer = job.get_leading_layer(context.responsive_peers);
        if leading_layer != self.leading_layer.0 {
            self.leading_layer = (leading_layer, now);
        }
        let members = self.get_members(now, Duration::ZERO);
        let established_members =
            self.get_members(now, context.engine.health.get_timeout(HANDOFF_TIMEOUT));
        // A handoff cannot be undone, so a member is replaced one layer after it starts to lag.
        let lagging_members = job.reports.find_peers(established_members, |peer| {
            peer.attempt > job.channel.attempt || peer.is_lagging(leading_layer.saturating_sub(1))
        });
        // Without interleaving, the pieces of a later job yield to the earlier jobs, so they show nothing about a member.
        // Nor do they behind a long backlog, where each member admits the job at another time.
        if is_first || (context.engine.mode.interleaves_jobs && !has_long_backlog(context)) {
            self.suspect_late_members(context, job, layers, established_members);
        }
        let serving_members = (members & context.peer_view.healthy_parties) - lagging_members;
        let candidates = self.select_candidates(context, job, serving_members);

        // Whatever the views are, the first job in the order gets every party if it does not move.
        let is_stalled = is_first
            && now - self.leading_layer.1 > context.engine.health.get_timeout(STALLED_JOB_TIMEOUT);
        let has_all_parties = self.size == party_count;
        let is_selected = (has_all_parties || candidates.contains(party))
            && !context.peer_view.standbys.contains(party);
        if !self.is_member() && (is_stalled || is_selected) {
            self.joined_at[party.to_index()] = Some(now);
            change.is_takeover =
                leading_layer > 0 || (!has_all_parties && members.len() >= self.size);
            if change.is_takeover && job.progress.stored.is_none() {
                tracing::info!(plan = ?job.channel.plan, "joined the committee of a running job");
                self.count_handoff(context, job);
                self.is_handoff_counted = true;
            }
        }
        // Slow members hold the state too, and are the committee while too few others serve.
        self.serving_members = match context.is_quorum(serving_members) {
            true => serving_members,
            false => members & context.get_responsive_parties(),
        } | (candidates & PartySet::from_iter([party]));
        // A party on a slow link may never get the bundles of a preparation.
        let expected_members = match job.is_background {
            true => members,
            false => members | (candidates - context.peer_view.standbys),
        };
        change.new_receivers = expected_members.without_party(party) - self.receivers;
        self.receivers = self.receivers | change.new_receivers;
        change
    }

    /// Returns the parties that fill the vacancies. Each job has its own order of the parties,
    /// which spreads the load. Suspected parties come last, since the only quorum may need them.
    /// Distant peers precede only those, and the members must be a quorum without them.
    fn select_candidates(
        &mut self,
        context: &JobContext,
        job: &JobView,

        serving_members: PartySet,
    ) -> PartySet {
        let quorum_size = context.parameters.get_quorum_size();
        let distant_peers = context.peer_view.distant_peers;
        let vacancy_count = (self.size.saturating_sub(serving_members.len()))
            .max(quorum_size.saturating_sub((serving_members - distant_peers).len()));
        if vacancy_count == 0 {
            self.vacant_since = None;
            return PartySet::default();
        }
        let vacant_duration = context.now - *self.vacant_since.get_or_insert(context.now);
        let extra_count = vacant_duration.div_duration_f32(ESCALATION_INTERVAL) as usize;
        let first = (job.channel.plan.0.to_prefix() % self.joined_at.len() as u64) as usize;
        let members = self.get_members(context.now, Duration::ZERO);
        let mut parties = Vec::from_iter((context.get_responsive_parties() - members).iter());
        let healthy_parties = context.peer_view.healthy_parties;
        parties.sort_by_key(|&party| {
            let is_suspected = !healthy_parties.contains(party);
            (
                is_suspected,
                distant_peers.contains(party),
                party.to_index() < first,
            )
        });
        parties.truncate(vacancy_count.saturating_add(extra_count));
        PartySet::from_iter(parties)
    }

    /// Suspects the members whose pieces are missing long after those of t+1 others arrived.
    /// Background work yields to everything else, so it shows nothing about a member.
    fn suspect_late_members(
        &self,
        context: &mut JobContext,
        job: &JobView,
        layers: &Layers,
        established_members: PartySet,
    ) {
        let (now, timeout) = (
            context.now,
            context.engine.health.get_timeout(LATE_PIECE_TIMEOUT),
        );
        // A member with a slow uplink has its own piece early, and can open the layer before all others.
        let count_leading_peers = |layer| {
            let is_ahead =
                |peer: &Progress| peer.attempt == job.channel.attempt && peer.layer > layer;
            job.reports
                .find_peers(context.responsive_peers, is_ahead)
                .len()
        };
        if !job.is_background
            && let Some(opening) = layers.get_opening(layers.get_opened_count())
            && let (senders, Some(majority_time)) = opening.get_pending_hop()
            && now - majority_time > timeout
            && count_leading_peers(opening.header.layer) <= context.parameters.threshold
        {
            // A member that has just joined is not late, however long the layer has waited.
            let initial_members = (job.reports)
                .find_peers(self.get_members(now, timeout), |peer| {
                    peer.handoff_count == 0
                });
            let late_members = (established_members | initial_members) - senders;
            (context.engine.health)
                .suspect_until(late_members & context.peers, now + SUSPICION_DURATION);
        }
    }
}

/// The effects of [`Committee::update_members`].
#[derive(Default)]
pub(crate) struct CommitteeChange {
    /// Whether this party has joined a job that others have begun.
    pub is_takeover: bool,
    /// The peers that have not had this party's pieces so far.
    pub new_receivers: PartySet,
}

#[cfg(test)]
mod tests {
    use quorate_circuit::Phase;
    use quorate_circuit::report::ReportParameters;

    use super::*;
    use crate::engine::tests::components::run_test;
    use crate::engine::tests::tentative_plan::Mode;
    use crate::job_order::compute_size_delay;

    #[test]
    fn only_a_prss_job_behind_a_long_backlog_gets_one_member_beyond_the_quorum() {
        for (mode, expected) in [(Mode::Prss, [11, 11, 8]), (Mode::Dealt, [11; 3])] {
            run_test(mode, |job, context| {
                (context.parameters.party_count, context.parameters.threshold) = (11, 3);
                context.engine.committee_size = 11;
                let mut assignment = job.state.assignment.clone();
                let program = Program::Report(ReportParameters::new(40_000, 200));
                assignment.program = std::sync::Arc::new(program).into();
                assignment.program_context.phase = Phase::Whole;
                let sizes = [0, 30, 41].map(|job_count| {
                    context.engine.backlog = compute_size_delay(&assignment.program) * job_count;
                    Committee::new(context, &assignment).get_size()
                });
                assert_eq!(sizes, expected);
            });
        }
    }

    #[test]
    fn a_standby_joins_only_the_first_job_and_only_once_it_has_stalled() {
        run_test(Mode::Prss, |job, context| {
            context.peer_view.standbys = PartySet::from_iter([context.party]);
            let timeout = context.engine.health.get_timeout(STALLED_JOB_TIMEOUT);
            let memberships = [(LISTEN_DURATION, true), (timeout, false), (timeout, true)].map(
                |(delay, is_first)| {
                    context.now = context.now + delay;
                    job.update_members(context, is_first);
                    job.state.committee.is_member()
                },
            );
            assert_eq!(memberships, [false, false, true]);
        });
    }
}
