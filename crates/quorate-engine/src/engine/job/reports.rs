//! The progress that the peers have reported in one job, and what follows from it.

use std::time::Duration;

use quorate_math::SharingParameters;
use quorate_types::ids::{PartyId, PartySet};
use quorate_types::time::Timestamp;

use crate::engine::attempt::{Attempt, AttemptNumbering};
use crate::engine::context::Context;
use crate::engine::corroboration::Corroboration;
use crate::engine::progress::{Position, Progress, Readiness};

/// The last report of each peer.
pub struct PeerReports {
    parameters: SharingParameters,
    numbering: AttemptNumbering,
    reports: Vec<Report>,
}

#[derive(Clone, Default)]
struct Report {
    progress: Option<Progress>,
    received_at: Timestamp,
    /// The earlier of the attempts in the last two reports. It never is the one after the last, because
    /// a job that lacks a party for its quorum has to wait.
    repeated_attempt: Attempt,
}

impl PeerReports {
    pub(crate) fn new(parameters: SharingParameters, numbering: AttemptNumbering) -> Self {
        Self {
            parameters,
            numbering,
            reports: vec![Report::default(); parameters.party_count],
        }
    }

    pub(crate) fn is_dealt(&self) -> bool {
        self.parameters.is_dealt
    }

    /// Replaces the report of `peer`, and returns the previous one.
    pub(crate) fn record_progress(
        &mut self,
        now: Timestamp,
        peer: PartyId,
        progress: Progress,
    ) -> Option<Progress> {
        let (previous, progress) = (self.get_progress(peer), Some(progress));
        let read_current_attempt = |progress: Option<Progress>| {
            let attempt = progress.map(|peer| peer.attempt);
            (attempt.filter(|&attempt| attempt < self.numbering.get_end())).unwrap_or_default()
        };
        self.reports[peer.to_index()] = Report {
            progress,
            received_at: now,
            repeated_attempt: read_current_attempt(progress).min(read_current_attempt(previous)),
        };
        previous
    }

    pub(crate) fn expire_reports(&mut self, now: Timestamp, lifetime: Duration) {
        for report in &mut self.reports {
            (report.progress).take_if(|_| now - report.received_at > lifetime);
        }
    }

    pub(crate) fn get_progress(&self, peer: PartyId) -> Option<Progress> {
        self.reports[peer.to_index()].progress
    }

    pub(crate) fn iter_progress(
        &self,
        peers: PartySet,
    ) -> impl Iterator<Item = (PartyId, Progress)> {
        (peers.iter()).filter_map(|peer| Some((peer, self.get_progress(peer)?)))
    }

    pub(crate) fn iter_all_progress(&self) -> impl Iterator<Item = Progress> {
        self.reports.iter().filter_map(|report| report.progress)
    }

    pub(crate) fn find_peers(
        &self,
        peers: PartySet,
        predicate: impl Fn(&Progress) -> bool,
    ) -> PartySet {
        let is_selected = |(peer, progress)| predicate(&progress).then_some(peer);
        self.iter_progress(peers).filter_map(is_selected).collect()
    }

    /// Returns the responsive parties whose progress satisfies `predicate`. This party has `own`.
    pub(crate) fn find_parties(
        &self,
        context: &Context,
        own: Progress,
        predicate: impl Fn(&Progress) -> bool,
    ) -> PartySet {
        let own_party = PartySet::from_iter(predicate(&own).then_some(context.party));
        self.find_peers(context.responsive_peers, predicate) | own_party
    }

    /// Returns the greatest layer that `own` or one of `peers` has reached in the attempt of `own`.
    pub(crate) fn get_leading_layer(&self, peers: PartySet, own: Progress) -> u32 {
        self.iter_progress(peers)
            .filter_map(|(_, peer)| (peer.attempt == own.attempt).then_some(peer.layer))
            .fold(own.layer, u32::max)
    }

    /// Returns whether t+1 of `peers` report a committed result.
    pub(crate) fn is_result_committed(&self, peers: PartySet) -> bool {
        self.find_peers(peers, |peer| peer.is_result_committed)
            .len()
            > self.parameters.threshold
    }

    /// Returns whether at most t responsive parties can hold the dealt `result`, and a quorum has not
    /// failed. A peer without a report can hold it, because an idle job is not announced.
    pub(crate) fn needs_recomputation(&self, context: &Context, result: Position) -> bool {
        let (peers, parties) = (context.responsive_peers, context.get_responsive_parties());
        let lacks_result = |peer: &Progress| {
            peer.readiness != Readiness::Loading && peer.list_positions().all(|own| own != result)
        };
        self.parameters.is_dealt
            && (parties - self.find_peers(peers, lacks_result)).len() <= self.parameters.threshold
            && (parties - self.find_peers(peers, |peer| peer.has_failed)).len()
                >= self.parameters.get_quorum_size()
    }

    /// Returns whether a recipient waits for a peer that lacks the result.
    pub(crate) fn is_result_awaited(&self) -> bool {
        (self.iter_all_progress()).any(|peer| peer.is_awaited && peer.get_result().is_none())
    }

    /// Returns whether `peer` reports that the last attempt has failed.
    pub(crate) fn is_exhausted(&self, peer: &Progress) -> bool {
        let last_retry = self.numbering.get_last_retry();
        peer.has_failed && self.numbering.is_same_retry(peer.attempt, last_retry)
    }

    /// Returns the attempt that `progress` asks the others to move to, which is the one after the
    /// last if that has failed. A number out of range counts as the first attempt.
    pub(crate) fn read_attempt(&self, progress: Option<Progress>) -> Attempt {
        match progress {
            Some(peer) if self.is_exhausted(&peer) => self.numbering.get_end(),
            Some(peer) if peer.attempt < self.numbering.get_end() => peer.attempt,
            _ => Attempt::default(),
        }
    }

    /// Returns the latest attempt that t+1 peers report, or that the quorum can only be formed in.
    pub(crate) fn find_corroborated_attempt(&self, context: &Context, own: Progress) -> Attempt {
        let is_later = |&(_, attempt): &(_, Attempt)| attempt > own.attempt;
        let reports = self.iter_progress(context.peers).map(|(peer, progress)| {
            match progress.is_contradicted {
                true => (peer, self.numbering.get_end()),
                false => (peer, self.read_attempt(Some(progress))),
            }
        });
        // The first parties with a result are blocked until t+1 have it, but have done their work.
        let blocked = self.find_parties(context, own, |party| {
            party.readiness == Readiness::Blocked && party.get_result().is_none()
        });
        let rule = Corroboration::new(self.parameters);
        let required = (rule.with_workers(self.get_available_parties(context), blocked))
            .find_greatest(self.iter_repeated_attempts(context).filter(is_later));
        let reported = rule.find_greatest(reports.filter(is_later));
        reported.max(required).unwrap_or(own.attempt)
    }

    /// Returns the next epoch or retry that any peer is in. Only a stall of `attempt` justifies
    /// moving there.
    pub(crate) fn find_next_attempt(&self, context: &Context, attempt: Attempt) -> Option<Attempt> {
        let end = (self.numbering).get_next_retry(self.numbering.get_next_retry(attempt));
        self.iter_repeated_attempts(context)
            .filter_map(|(_, other)| (attempt < other && other < end).then_some(other))
            .min()
            .filter(|_| context.responsive_peers.len() + 1 >= self.parameters.get_quorum_size())
    }

    /// Returns the latest of the peers' snapshots with `predicate` that this party may wait for
    /// instead of computing.
    pub(crate) fn find_corroborated_position(
        &self,
        context: &Context,
        predicate: impl Fn(&Position) -> bool,
    ) -> Option<Position> {
        let reports = (self.iter_progress(context.responsive_peers))
            .filter_map(|(peer, progress)| Some((peer, progress.certified.filter(&predicate)?)));
        Corroboration::new(self.parameters)
            .with_workers(self.get_available_parties(context), PartySet::default())
            .find_greatest(reports)
    }

    fn iter_repeated_attempts(
        &self,
        context: &Context,
    ) -> impl Iterator<Item = (PartyId, Attempt)> {
        (context.responsive_peers.iter())
            .map(|peer| (peer, self.reports[peer.to_index()].repeated_attempt))
    }

    /// Returns this party and the healthy peers, or all responsive parties if those are no quorum.
    fn get_available_parties(&self, context: &Context) -> PartySet {
        let responsive_parties = context.get_responsive_parties();
        Some(context.peer_view.healthy_parties)
            .filter(|parties| parties.len() >= self.parameters.get_quorum_size())
            .unwrap_or(responsive_parties)
    }
}
