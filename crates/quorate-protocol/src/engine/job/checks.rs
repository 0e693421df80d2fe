//! The integrity checks of a job's stages, which overlap the layers after them.

use std::collections::BTreeMap;
use std::sync::Arc;

use quorate_math::Field;

use super::Job;
use crate::context::Context;
use crate::engine::certificate::{Certificate, CheckClaim, CheckVote};
use crate::engine::error::AttemptError;
use crate::engine::message::Body;
use crate::engine::shared::Shared;
use crate::engine::snapshot::{CertifiedSnapshot, Snapshot};
use crate::engine::task::{JobOutput, SnapshotSource};
use crate::evaluation::StageEvaluator;
use crate::ids::{PartyId, PartySet};

/// The checks of one attempt. The maps are keyed by the first layer after the stage.
#[derive(Default)]
pub struct Checks {
    /// The latest certificate. It vouches for all earlier stages too.
    certificate: Option<Certificate>,
    /// The votes for later stages.
    tallies: BTreeMap<u32, BTreeMap<PartyId, (CheckClaim, CheckVote)>>,
    /// The stages that this party has run, and whose snapshots lack a certificate.
    own_stages: BTreeMap<u32, OwnStage>,
}

struct OwnStage {
    first_layer: u32,
    snapshot: Arc<Snapshot>,
    claim: CheckClaim,
    unsent_vote: Option<CheckVote>,
}

impl Checks {
    pub fn get_certified_layer(&self) -> u32 {
        self.certificate
            .as_ref()
            .map_or(0, |certificate| certificate.claim.layer)
    }

    /// Returns the earliest stage that this party has run and that is not certified.
    pub fn get_pending_layer(&self) -> Option<u32> {
        self.own_stages
            .range(self.get_certified_layer() + 1..)
            .next()
            .map(|(&layer, _)| layer)
    }

    pub fn set_certificate(&mut self, certificate: Certificate) {
        let layer = certificate.claim.layer;
        if layer > self.get_certified_layer() {
            self.tallies.retain(|&tally_layer, _| tally_layer > layer);
            self.own_stages = self.own_stages.split_off(&layer);
            self.certificate = Some(certificate);
        }
    }
}

impl Job {
    /// Computes this party's vote for the stage that `evaluator` has completed.
    pub(super) fn start_check(
        &mut self,
        context: &mut Context,
        shared: &Shared,
        first_layer: u32,
        field: Field,
        snapshot: Arc<Snapshot>,
        evaluator: Box<StageEvaluator>,
    ) {
        let Some(run) = &mut self.run else { return };
        let (plan, attempt, identity) =
            (self.assignment.plan, self.attempt, shared.identity.clone());
        let claim = CheckClaim {
            layer: snapshot.mark.layer,
            digest: snapshot.get_digest(plan),
            field,
        };
        let masks = snapshot.masks.clone();
        run.checks.own_stages.insert(
            claim.layer,
            OwnStage {
                first_layer,
                snapshot,
                claim,
                unsent_vote: None,
            },
        );
        if claim.layer > run.checks.get_certified_layer() {
            self.spawn_task(context, move || {
                let state_share = masks.compute_state_share(field, claim.digest);
                let vote = CheckVote::new(
                    &identity,
                    plan,
                    attempt,
                    claim,
                    evaluator.finish_check(),
                    state_share,
                );
                JobOutput::Vote { claim, vote }
            });
        }
    }

    pub(super) fn handle_own_vote(&mut self, claim: CheckClaim, vote: CheckVote) {
        if let Some(stage) = self
            .run
            .as_mut()
            .and_then(|run| run.checks.own_stages.get_mut(&claim.layer))
        {
            stage.unsent_vote = Some(vote);
        }
    }

    /// Adds a vote. Fails if its claim has 2t+1 votes that do not pass the check, or if t+1 parties
    /// contradict this party's claim.
    pub(super) fn add_vote(
        &mut self,
        context: &Context,
        shared: &Shared,
        sender: PartyId,
        claim: CheckClaim,
        vote: CheckVote,
    ) -> Result<(), AttemptError> {
        if self.is_excluded(context, shared, sender) {
            return Ok(());
        }
        let checks = self.run.as_mut().map(|run| &mut run.checks);
        let Some(checks) = checks.filter(|checks| claim.layer > checks.get_certified_layer())
        else {
            return Ok(());
        };
        let run_id = (self.assignment.plan, self.attempt);
        if !vote.is_signed(&shared.roster, sender, run_id, claim) {
            tracing::warn!(plan = ?run_id.0, %sender, "a vote has an invalid signature");
            return Ok(());
        }
        let tally = checks.tallies.entry(claim.layer).or_default();
        tally.insert(sender, (claim, vote));
        let select_votes = |claim| tally.iter().filter(move |(_, (other, _))| *other == claim);
        if let Some(&(own_claim, _)) = tally.get(&context.party)
            && tally.len() - select_votes(own_claim).count() > shared.parameters.threshold
        {
            return Err(AttemptError::TranscriptMismatch { layer: claim.layer });
        }
        if select_votes(claim).count() == shared.parameters.get_quorum_size() {
            let votes = select_votes(claim).map(|(&voter, (_, vote))| (voter, vote.clone()));
            let certificate = Certificate {
                claim,
                votes: votes.collect(),
            };
            certificate.run_check(shared.parameters)?;
            checks.set_certificate(certificate);
        }
        Ok(())
    }

    pub(super) fn add_certificate(&mut self, shared: &Shared, certificate: Certificate) {
        if let Some(run) = &mut self.run
            && certificate.claim.layer > run.checks.get_certified_layer()
            && certificate.is_valid(self.assignment.plan, self.attempt, &shared.roster)
        {
            run.checks.set_certificate(certificate);
        }
    }

    /// Sends the certificate if it covers `layer`, and otherwise this party's vote.
    pub(super) fn serve_certificate(&self, context: &mut Context, receiver: PartyId, layer: u32) {
        let Some(checks) = self.run.as_ref().map(|run| &run.checks) else {
            return;
        };
        let receivers = PartySet::from_iter([receiver]);
        if let Some(certificate) = checks
            .certificate
            .as_ref()
            .filter(|known| known.claim.layer >= layer)
        {
            self.send_control(context, receivers, Body::Certificate(certificate.clone()));
        } else if let Some(tally) = checks.tallies.get(&layer)
            && let Some((claim, vote)) = tally.get(&context.party)
        {
            self.send_control(context, receivers, Body::Check(*claim, vote.clone()));
        }
    }

    /// Sends the vote whose previous stage is certified, and passes a certified snapshot on to be
    /// committed.
    pub(super) fn advance_checks(
        &mut self,
        context: &mut Context,
        shared: &Shared,
    ) -> Result<(), AttemptError> {
        while let Some((claim, vote)) = self.take_sendable_vote() {
            self.send_control(context, context.peers, Body::Check(claim, vote.clone()));
            self.add_vote(context, shared, context.party, claim, vote)?;
        }
        if let Some(run) = &mut self.run
            && let Some(stage) = run
                .checks
                .own_stages
                .remove(&run.checks.get_certified_layer())
            && let Some(certificate) = run.checks.certificate.clone()
        {
            if stage.claim != certificate.claim {
                return Err(AttemptError::TranscriptMismatch {
                    layer: stage.claim.layer,
                });
            }
            let randomness = self.assignment.randomness.clone();
            self.spawn_task(context, move || JobOutput::Snapshot {
                source: SnapshotSource::OwnExecution,
                snapshot: CertifiedSnapshot::new(stage.snapshot, certificate, &randomness),
            });
        }
        Ok(())
    }

    fn take_sendable_vote(&mut self) -> Option<(CheckClaim, CheckVote)> {
        let checks = &mut self
            .run
            .as_mut()
            .filter(|_| self.assignment.is_final)?
            .checks;
        let certified_layer = checks.get_certified_layer();
        let stage = checks
            .own_stages
            .values_mut()
            .find(|stage| stage.first_layer == certified_layer)?;
        Some((stage.claim, stage.unsent_vote.take()?))
    }
}
