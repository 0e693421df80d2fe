//! The integrity checks of a job's stages, which overlap the layers after them.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use quorate_types::ids::{PartyId, PartySet};

use super::executor::CompletedStage;
use super::state::JobView;
use crate::engine::certificate::{Certificate, CheckClaim, CheckVote};
use crate::engine::error::AttemptError;
use crate::engine::message::Body;
use crate::engine::resources::JobContext;
use crate::engine::snapshot::{CertifiedSnapshot, Snapshot};
use crate::engine::task::{JobOutput, SnapshotSource};
use crate::engine::withheld::Withheld;

/// The checks of one attempt. The maps are keyed by the first layer after the stage.
#[derive(Default)]
pub(crate) struct Certifier {
    /// The latest certificate. It covers all earlier stages too.
    certificate: Option<Certificate>,
    /// The votes for later stages.
    tallies: BTreeMap<u32, BTreeMap<PartyId, (CheckClaim, CheckVote)>>,
    /// The stages that this party has run, and whose snapshots lack a certificate.
    own_stages: BTreeMap<u32, OwnStage>,
    /// The size of each completed stage, oldest first. Its [`OwnStage`] and its tasks own the value.
    stage_sizes: Vec<Weak<usize>>,
}

struct OwnStage {
    first_layer: u32,
    snapshot: Arc<Snapshot>,
    claim: CheckClaim,
    unsent_vote: Option<Withheld<CheckVote>>,
    size_bytes: Arc<usize>,
}

impl Certifier {
    pub(crate) fn get_certified_layer(&self) -> u32 {
        (self.certificate.as_ref()).map_or(0, |certificate| certificate.claim.layer)
    }

    /// Returns the earliest stage that this party has run and that is not certified.
    pub(crate) fn get_pending_layer(&self) -> Option<u32> {
        let mut stages = self.own_stages.range(self.get_certified_layer() + 1..);
        stages.next().map(|(&layer, _)| layer)
    }

    /// Returns the memory of the stages before the last completed one that still wait for their
    /// check, their certificate or their encoding.
    pub(crate) fn get_backlog_bytes(&self) -> usize {
        let sizes = self.stage_sizes.iter().rev().skip(1);
        sizes.filter_map(Weak::upgrade).map(|size| *size).sum()
    }

    /// Counts a completed stage of `size_bytes` until all clones of the result are dropped.
    pub(super) fn track_stage(&mut self, size_bytes: usize) -> Arc<usize> {
        let size = Arc::new(size_bytes);
        self.stage_sizes.retain(|size| size.strong_count() > 0);
        self.stage_sizes.push(Arc::downgrade(&size));
        size
    }

    /// Takes a `certificate` that is known to be valid.
    pub(crate) fn set_certificate(&mut self, certificate: Certificate) {
        let layer = certificate.claim.layer;
        if layer > self.get_certified_layer() {
            self.tallies.retain(|&tally_layer, _| tally_layer > layer);
            self.own_stages = self.own_stages.split_off(&layer);
            self.certificate = Some(certificate);
        }
    }

    /// Takes a peer's certificate if it is valid.
    pub(crate) fn add_certificate(
        &mut self,
        context: &JobContext,
        job: &JobView,
        other: Certificate,
    ) {
        if other.claim.layer > self.get_certified_layer()
            && other.is_valid(job.assignment, job.mask_attempt, &context.engine.roster)
        {
            self.set_certificate(other);
        }
    }

    /// Computes this party's vote for `stage`.
    pub(crate) fn start_check(
        &mut self,
        context: &mut JobContext,
        job: &JobView,
        stage: CompletedStage,
    ) {
        let (plan, attempt) = (job.channel.plan, job.mask_attempt);
        let claim = CheckClaim {
            layer: stage.snapshot.position.layer,
            digest: stage.snapshot.get_digest(job.assignment),
            field: stage.field,
        };
        let (roster, identity) = (
            context.engine.roster.clone(),
            context.engine.identity.clone(),
        );
        if claim.layer < self.get_certified_layer() {
            return;
        }
        let (size_bytes, snapshot) = (self.track_stage(stage.size_bytes), stage.snapshot.clone());
        let own_stage = OwnStage {
            first_layer: stage.first_layer,
            snapshot: stage.snapshot,
            claim,
            unsent_vote: None,
            size_bytes: size_bytes.clone(),
        };
        self.own_stages.insert(claim.layer, own_stage);
        if claim.layer > self.get_certified_layer() {
            job.channel.spawn_task(context, move || {
                let state_share =
                    (snapshot.masks).compute_state_share(&snapshot.checkpoint, claim.field);
                let share = stage.evaluator.finish_check();
                drop(size_bytes);
                let vote = CheckVote::sign_share(
                    (&roster, &identity),
                    plan,
                    attempt,
                    claim,
                    share,
                    state_share,
                );
                JobOutput::Vote(claim.layer, vote)
            });
        }
    }

    pub(crate) fn set_own_vote(&mut self, layer: u32, vote: Withheld<CheckVote>) {
        if let Some(stage) = self.own_stages.get_mut(&layer) {
            stage.unsent_vote = Some(vote);
        }
    }

    /// Adds a vote. Fails if its claim has 2t+1 votes that do not pass the check, or if t+1 parties
    /// contradict this party's claim.
    pub(crate) fn add_vote(
        &mut self,
        context: &JobContext,
        job: &JobView,
        sender: PartyId,
        claim: CheckClaim,
        vote: CheckVote,
    ) -> Result<(), AttemptError> {
        let (plan, attempt) = (job.channel.plan, job.mask_attempt);
        if claim.layer <= self.get_certified_layer() {
            return Ok(());
        }
        if !vote.is_signed(&context.engine.roster, sender, (plan, attempt), claim) {
            tracing::warn!(?plan, %sender, "a vote has an invalid signature");
            return Ok(());
        }
        let tally = self.tallies.entry(claim.layer).or_default();
        tally.insert(sender, (claim, vote));
        let select_votes = |claim| tally.iter().filter(move |(_, (other, _))| *other == claim);
        if let Some(&(own_claim, _)) = tally.get(&context.party)
            && tally.len() - select_votes(own_claim).count() > context.parameters.threshold
        {
            return Err(AttemptError::TranscriptMismatch { layer: claim.layer });
        }
        if select_votes(claim).count() == job.parameters.get_quorum_size() {
            let votes = select_votes(claim).map(|(&voter, (_, vote))| (voter, vote.clone()));
            let votes = votes.collect();
            let certificate = Certificate { claim, votes };
            certificate.run_check(job.assignment, job.parameters)?;
            self.set_certificate(certificate);
        }
        Ok(())
    }

    /// Sends the certificate if it covers `layer`, and otherwise this party's vote.
    pub(crate) fn serve_layer(
        &self,
        context: &mut JobContext,
        job: &JobView,
        peer: PartyId,
        layer: u32,
    ) {
        let receivers = PartySet::from_iter([peer]);
        if let Some(certificate) = &self.certificate
            && certificate.claim.layer >= layer
        {
            (job.channel).send_control(context, receivers, Body::Certificate(certificate.clone()));
        } else if let Some(tally) = self.tallies.get(&layer)
            && let Some((claim, vote)) = tally.get(&context.party)
        {
            (job.channel).send_control(context, receivers, Body::Check(*claim, vote.clone()));
        }
    }

    /// Sends the vote whose previous stage is certified, and passes a certified snapshot on to be
    /// committed.
    pub(crate) fn advance_state(
        &mut self,
        context: &mut JobContext,
        job: &JobView,
    ) -> Result<(), AttemptError> {
        let (party, peers) = (context.party, context.peers);
        while let Some((claim, vote)) = self.take_sendable_vote(job) {
            (job.channel).send_control(context, peers, Body::Check(claim, vote.clone()));
            self.add_vote(context, job, party, claim, vote)?;
        }
        let layer = self.get_certified_layer();
        if let Some(stage) = self.own_stages.remove(&layer)
            && let Some(certificate) = self.certificate.clone()
        {
            if stage.claim != certificate.claim {
                return Err(AttemptError::TranscriptMismatch { layer });
            }
            let assignment = job.assignment.clone();
            job.channel.spawn_task(context, move || {
                let certified = CertifiedSnapshot::new(stage.snapshot, certificate, &assignment);
                drop(stage.size_bytes);
                JobOutput::Snapshot(SnapshotSource::OwnExecution, certified.map(Box::new))
            });
        }
        Ok(())
    }

    fn take_sendable_vote(&mut self, job: &JobView) -> Option<(CheckClaim, CheckVote)> {
        let (plan, layer) = (job.assignment.decided_plan?, self.get_certified_layer());
        let stage = (self.own_stages.values_mut()).find(|stage| stage.first_layer == layer)?;
        Some((stage.claim, stage.unsent_vote.take()?.release_value(&plan)))
    }
}
