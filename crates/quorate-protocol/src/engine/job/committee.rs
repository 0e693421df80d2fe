//! Who computes a job, and when a standby takes over.
//!
//! With PRSS any party can derive its shares from a checkpoint, so membership needs no agreement:
//! a party declares itself a member, and stays one. Parties whose views differ can only make the
//! committee larger than configured.

use std::time::Duration;

use quorate_circuit::Program;

use super::Job;
use crate::context::Context;
use crate::engine::Assignment;
use crate::engine::progress::Progress;
use crate::engine::shared::Shared;
use crate::ids::{PartyId, PartySet};
use crate::time::Timestamp;

/// While a vacancy stays open, one more standby joins after each such interval.
const ESCALATION_INTERVAL: Duration = Duration::from_millis(600);
/// A member this many layers behind the front no longer counts.
const MAX_LAG_LAYER_COUNT: u32 = 3;
/// A job that has been due for longer may have been run by the peers already.
const STALE_JOB_AGE: Duration = Duration::from_secs(3);
/// How long a party listens for the peers' progress in such a job before it computes.
const LISTEN_DURATION: Duration = Duration::from_millis(400);

/// One party's view of a job's committee.
pub struct Committee {
    party: PartyId,
    /// The number of members that should be serving.
    size: usize,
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
    /// The front layer and the time since which it has not moved.
    front: (u32, Timestamp),
}

impl Committee {
    pub fn new(context: &Context, shared: &Shared, assignment: &Assignment) -> Self {
        let party_count = shared.parameters.party_count;
        let is_stale = context.get_wall_time() - assignment.due_at > STALE_JOB_AGE;
        let size = match &*assignment.program {
            // A handoff would take several times as long as such a job.
            Program::Custom(program)
                if program.get_stage_count() == 1 && !shared.parameters.is_dealt =>
            {
                party_count
            }
            _ => shared.committee_size,
        };
        Self {
            party: context.party,
            size,
            joined_at: vec![None; party_count],
            handoff_counts: vec![0; party_count],
            is_handoff_counted: false,
            serving_members: PartySet::default(),
            receivers: if size == party_count && !assignment.is_preparation() {
                let healthy_parties = shared.health.get_healthy_parties(context);
                context.peers - shared.health.get_standbys(healthy_parties)
            } else {
                PartySet::default()
            },
            vacant_since: None,
            listen_until: if is_stale {
                context.now + LISTEN_DURATION
            } else {
                context.now
            },
            front: (0, context.now),
        }
    }

    pub fn is_member(&self) -> bool {
        self.joined_at[self.party.to_index()].is_some()
    }

    pub fn get_receivers(&self) -> PartySet {
        self.receivers
    }

    pub fn get_serving_members(&self) -> PartySet {
        self.serving_members
    }

    pub fn get_own_handoff_count(&self) -> u32 {
        self.handoff_counts[self.party.to_index()]
    }

    pub fn get_handoff_counts(&self) -> Vec<u32> {
        self.handoff_counts.clone()
    }

    pub fn restore_history(&mut self, members: PartySet, handoff_counts: &[u32]) {
        self.serving_members = members;
        self.handoff_counts
            .iter_mut()
            .zip(handoff_counts)
            .for_each(|(count, stored)| *count = *stored);
    }

    /// Records the parties that certified the result, which were members whatever they announced.
    pub fn add_final_voters(&mut self, voters: PartySet) {
        self.serving_members = self.serving_members | voters;
    }

    /// Counts that this party continues from a peer's checkpoint.
    pub fn count_handoff(&mut self, shared: &mut Shared) {
        if !std::mem::take(&mut self.is_handoff_counted) {
            self.handoff_counts[self.party.to_index()] += 1;
            shared.statistics.handoff_count += 1;
        }
    }

    pub fn record_progress(&mut self, now: Timestamp, sender: PartyId, progress: &Progress) {
        let joined_at = &mut self.joined_at[sender.to_index()];
        *joined_at = progress.is_member.then(|| joined_at.unwrap_or(now));
        let count = &mut self.handoff_counts[sender.to_index()];
        *count = progress.handoff_count.max(*count);
    }

    /// Returns the parties that have been members for at least `duration`.
    pub fn get_members(&self, now: Timestamp, duration: Duration) -> PartySet {
        let is_member = |party: &PartyId| {
            self.joined_at[party.to_index()].is_some_and(|time| now - time >= duration)
        };
        PartySet::with_all(self.joined_at.len())
            .iter()
            .filter(is_member)
            .collect()
    }
}

impl Job {
    /// Joins the committee if it has a vacancy that is this party's to fill.
    pub fn update_committee(
        &mut self,
        context: &mut Context,
        shared: &mut Shared,
        healthy_parties: PartySet,
        is_first: bool,
    ) {
        let has_peer_result = match self.dealt {
            Some(_) => self.get_handoff_target().is_some_and(|mark| mark.is_result),
            None => (self.find_corroborated_mark(context, |mark| mark.is_result)).is_some(),
        };
        if self.run.is_none() || has_peer_result || context.now < self.committee.listen_until {
            return;
        }
        if self.is_locating_fault(shared) {
            self.committee.size = shared.parameters.party_count;
        }
        let now = context.now;
        let front_layer = self.get_front_layer(context.responsive_peers);
        if front_layer != self.committee.front.0 {
            self.committee.front = (front_layer, now);
        }
        let members = self.committee.get_members(now, Duration::ZERO);
        let established_members = self
            .committee
            .get_members(now, shared.health.get_timeout(1200, 6));
        let lagging_members = self.find_peers(established_members, |peer| {
            peer.attempt > self.attempt
                || peer.layer < front_layer.saturating_sub(MAX_LAG_LAYER_COUNT)
        });
        // A member that has just joined is not late, however long the layer has waited.
        let settled_members = (self.committee).get_members(now, shared.health.get_timeout(300, 3));
        self.suspect_late_members(
            context,
            shared,
            established_members | self.get_founding_members(settled_members),
        );
        let serving_members = (members & healthy_parties) - lagging_members;
        let recruits = self.select_recruits(
            context,
            shared,
            members,
            healthy_parties,
            serving_members.len(),
        );

        // Whatever the views are, the first job in the order gets every party if it does not move.
        let is_stalled =
            is_first && now - self.committee.front.1 > shared.health.get_timeout(2000, 6);
        let is_everyone_member = self.committee.size == shared.parameters.party_count;
        if !self.committee.is_member()
            && (is_stalled || !shared.health.is_standby(now, healthy_parties))
            && (is_everyone_member || is_stalled || recruits.contains(context.party))
        {
            self.join_committee(
                now,
                shared,
                front_layer > 0 || (!is_everyone_member && members.len() >= self.committee.size),
            );
        }
        let own_party = recruits & PartySet::from_iter([context.party]);
        // Slow members hold the state too, and are the committee while too few others serve.
        let has_quorum = serving_members.len() >= shared.parameters.get_quorum_size();
        let responsive_members = members - (context.peers - context.responsive_peers);
        self.committee.serving_members = own_party
            | if has_quorum {
                serving_members
            } else {
                responsive_members
            };
        let recruits = recruits - shared.health.get_standbys(healthy_parties);
        // A party on a slow link may never get the bundles of a preparation.
        let expected_members = if self.is_background() {
            members
        } else {
            members | recruits
        };
        let new_receivers =
            expected_members.without_party(context.party) - self.committee.receivers;
        if !new_receivers.is_empty() {
            self.committee.receivers = self.committee.receivers | new_receivers;
            self.resend_pieces(
                context,
                shared,
                new_receivers & self.get_piece_receivers(shared),
                0..u32::MAX,
            );
        }
    }

    /// Returns the members that have had nothing to catch up with.
    fn get_founding_members(&self, members: PartySet) -> PartySet {
        self.find_peers(members, |peer| peer.handoff_count == 0)
    }

    /// Returns the candidates that fill the vacancies. Each job has its own order of the parties,
    /// which spreads the load. Suspected parties come last, since the only quorum may need them.
    fn select_recruits(
        &mut self,
        context: &Context,
        shared: &Shared,
        members: PartySet,
        healthy_parties: PartySet,
        serving_count: usize,
    ) -> PartySet {
        let vacancy_count = self.committee.size.saturating_sub(serving_count);
        if vacancy_count == 0 {
            self.committee.vacant_since = None;
            return PartySet::default();
        }
        let vacant_duration = context.now - *self.committee.vacant_since.get_or_insert(context.now);
        let extra_count = vacant_duration.div_duration_f32(ESCALATION_INTERVAL) as usize;
        let first =
            (self.assignment.plan.to_prefix() % shared.parameters.party_count as u64) as usize;
        let responsive_parties = context.responsive_peers | PartySet::from_iter([context.party]);
        let mut candidates = Vec::from_iter((responsive_parties - members).iter());
        candidates
            .sort_by_key(|&party| (!healthy_parties.contains(party), party.to_index() < first));
        candidates
            .into_iter()
            .take(vacancy_count.saturating_add(extra_count))
            .collect()
    }

    fn join_committee(&mut self, now: Timestamp, shared: &mut Shared, is_takeover: bool) {
        self.committee.joined_at[self.committee.party.to_index()] = Some(now);
        if let Some(run) = self.run.as_mut().filter(|_| is_takeover) {
            run.recovery.expect_gap(now);
            if self.commit.get_stored().is_none() {
                tracing::info!(plan = ?self.assignment.plan, "joined the committee of a running job");
                self.committee.count_handoff(shared);
                self.committee.is_handoff_counted = true;
            }
        }
    }

    /// Suspects the `members` whose pieces are missing long after those of t+1 others arrived.
    /// Background work yields to everything else, so it shows nothing about a member.
    fn suspect_late_members(&self, context: &Context, shared: &mut Shared, members: PartySet) {
        if let Some(run) = &self.run
            && !self.is_background()
            && let Some(opening) = run.layers.get_opening(run.layers.get_opened_count())
            && let (senders, Some(majority_time)) = opening.get_pending_hop()
            && context.now - majority_time > shared.health.get_timeout(300, 3)
            && self.get_front_layer(context.responsive_peers) == opening.header.layer
        {
            shared.health.suspect_parties(
                context.now,
                (members - senders).without_party(context.party),
            );
        }
    }
}
