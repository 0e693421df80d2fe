//! The values of a job's outcome register, and the signatures that prove a failure.
//!
//! One peer can claim any decision, and a party that believes a failure never repairs the result. A
//! failure therefore has t+1 signatures, one of them by an honest party that has observed it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use quorate_api::job_id::JobId;
use quorate_api::statement::{sign_statement, verify_statement};
use quorate_engine::engine::Outcome;
use quorate_types::delivery::Delivery;
use quorate_types::identity::{Identity, Signature};
use quorate_types::ids::{PartyId, PartySet, PlanDigest, encode_value};
use quorate_types::roster::Roster;
use quorate_types::signed::Signable;
use serde::{Deserialize, Serialize};

use super::Resources;
use crate::context::Context;
use crate::directory::{
    Directory, EndTimes, Job, JobRegister, JobRegisters, MAX_ANNOUNCED_ITEM_COUNT,
};

/// A longer cause from a peer is replaced by this party's own.
const MAX_PEER_CAUSE_BYTES: usize = 4096;

type SignaturesByParty = BTreeMap<PartyId, Signature>;

/// The value of an outcome register. The variant index is the format version.
#[derive(Serialize, Deserialize)]
enum OutcomeValue {
    Finished,
    /// The cause, as releases up to 0.3.0 stored it.
    UnsignedFailure(String),
    /// The cause, and t+1 signatures on the [`FailureStatement`].
    SignedFailure(String, SignaturesByParty),
}

/// The signer knows 2t+1 parties that have abandoned this plan or lost its program, or has accepted its failure.
#[derive(Serialize)]
struct FailureStatement(PlanDigest);

impl Signable for FailureStatement {
    const CONTEXT: &'static str = "quorate v4 job failure";
}

impl FailureStatement {
    fn is_proven_by(&self, roster: &Roster, signatures: &SignaturesByParty) -> bool {
        signatures.len() > roster.get_parameters().threshold
            && (signatures.iter())
                .all(|(&party, signature)| verify_statement(roster, party, self, signature).is_ok())
    }
}

/// The sender's signature on the failure of a job's decided plan.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FailureVote {
    pub(super) id: JobId,
    cause: String,
    signature: Signature,
}

/// Asks for a [`FailureVote`], because the sender cannot verify the decided failure of this job.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FailureQuery(JobId);

#[derive(Default)]
struct JobVotes {
    /// That of the first vote, because the parties that know the cause vote first.
    cause: Option<String>,
    signatures: SignaturesByParty,
}

/// Returns the unverified decision of the outcome register of the job `id`.
fn read_decision(directory: &Directory, id: &JobId) -> Option<(Outcome, SignaturesByParty)> {
    let key = id.to_register_key(JobRegister::Outcome);
    let outcome = match postcard::from_bytes(directory.get_registers().get_decision(&key)?) {
        Ok(OutcomeValue::SignedFailure(cause, signatures)) => {
            return Some((Outcome::Failed(cause), signatures));
        }
        Ok(OutcomeValue::UnsignedFailure(cause)) => Outcome::Failed(cause),
        Ok(OutcomeValue::Finished) => Outcome::Finished,
        Err(error) => Outcome::Failed(format!("the outcome register does not decode: {error}")),
    };
    Some((outcome, BTreeMap::new()))
}

impl Resources {
    /// Returns the decided outcome of the job `id`, unless that is a failure without evidence.
    pub(super) fn find_outcome(&self, id: &JobId) -> Option<Outcome> {
        let directory = &self.directory;
        let (outcome, signatures) = read_decision(directory, id)?;
        let threshold = directory.get_roster().get_parameters().threshold;
        // An earlier release, or a forger, can have put an unsigned value into the register of a job
        // that has really failed. The party's own vote, or t+1 others, then replace the signatures. Its own
        // abandonment does not, because the other parties may have the result.
        let has_evidence = |plan| {
            EndTimes::new(directory).has_local_failure(id)
                || self.outcomes.get_votes_with_own(id).is_some()
                || (self.outcomes.votes.get(id))
                    .is_some_and(|votes| votes.signatures.len() > threshold)
                || FailureStatement(plan).is_proven_by(directory.get_roster(), &signatures)
        };
        // Before the plan is decided, a failure only prevents a tentative run.
        let plan = directory.get_job(id)?.get_plan().map(|plan| plan.digest);
        (outcome == Outcome::Finished || plan.is_none_or(has_evidence)).then_some(outcome)
    }

    /// Queues the changed job `id` for [`Self::query_failures`], if its outcome register is decided.
    pub(super) fn queue_failure_query(&mut self, id: &JobId) {
        if self.directory.get_job(id).is_some() && read_decision(&self.directory, id).is_some() {
            self.outcomes.unverified_ids.insert(id.clone());
        }
    }

    /// Asks the peers for their votes on the failures that lack evidence, unless the result is committed.
    pub(super) fn query_failures(&mut self, context: &mut Context) {
        let mut ids = std::mem::take(&mut self.outcomes.unverified_ids);
        ids.retain(|id| {
            let plan = self.directory.get_job(id).and_then(Job::get_plan);
            plan.is_some_and(|plan| !self.has_result(plan.digest))
                && read_decision(&self.directory, id).is_some()
                && self.find_outcome(id).is_none()
        });
        for id in ids.iter().take(MAX_ANNOUNCED_ITEM_COUNT) {
            let message = FailureQuery(id.clone()).into();
            (context.outbox).send_message(context.responsive_peers, message, Delivery::Control);
        }
        self.outcomes.unverified_ids = ids;
    }

    /// Sends `peer` a vote if the job `id` has ended here with a decided failure.
    pub(crate) fn answer_failure_query(
        &self,
        context: &mut Context,
        peer: PartyId,
        FailureQuery(id): FailureQuery,
    ) {
        if self
            .directory
            .get_job(&id)
            .and_then(Job::get_failure)
            .is_some()
            && let Some(Outcome::Failed(cause)) = self.find_outcome(&id)
            && let Some(vote) = self.outcomes.sign_vote(&self.directory, &id, cause)
        {
            (context.outbox).send_message(
                PartySet::from_iter([peer]),
                vote.into(),
                Delivery::Control,
            );
        }
    }
}

/// Collects the votes for failures, and proposes the values of the outcome registers.
pub(crate) struct Outcomes {
    party: PartyId,
    identity: Arc<Identity>,
    votes: BTreeMap<JobId, JobVotes>,
    /// The jobs whose decided outcomes may lack evidence.
    unverified_ids: BTreeSet<JobId>,
}

impl Outcomes {
    pub(crate) fn new(party: PartyId, identity: Arc<Identity>) -> Self {
        Self {
            party,
            identity,
            votes: BTreeMap::new(),
            unverified_ids: BTreeSet::new(),
        }
    }

    /// Proposes the `outcome` of the job `id`, which this party has abandoned or cannot run. Returns the
    /// decision, unless that is a failure without this party's vote or t+1 signatures. After `None`, the call
    /// is to be repeated.
    pub(super) fn propose_outcome(
        &mut self,
        context: &mut Context,
        directory: &mut Directory,
        id: &JobId,
        outcome: Outcome,
    ) -> Option<Outcome> {
        let key = id.to_register_key(JobRegister::Outcome);
        let decision = read_decision(directory, id);
        if let Outcome::Failed(cause) = &outcome {
            let vote = self.sign_vote(directory, id, cause.clone())?;
            let votes = self.votes.entry(id.clone()).or_default();
            votes.cause.get_or_insert_with(|| cause.clone());
            votes.signatures.insert(self.party, vote.signature);
            (context.outbox).send_message(context.responsive_peers, vote.into(), Delivery::Control);
            self.propose_failure(directory, id);
        } else if decision.is_none() {
            let value = encode_value(&OutcomeValue::Finished).into();
            if let Err(error) = directory.get_registers_mut().propose_value(key, value) {
                tracing::warn!(job = %id, %error, "the proposal of the result will be repeated");
            }
        }
        let (decision, signatures) = decision?;
        let statement = FailureStatement(directory.get_job(id)?.get_plan()?.digest);
        (decision == Outcome::Finished
            || outcome != Outcome::Finished
            || statement.is_proven_by(directory.get_roster(), &signatures))
        .then_some(decision)
    }

    fn sign_vote(&self, directory: &Directory, id: &JobId, cause: String) -> Option<FailureVote> {
        let statement = FailureStatement(directory.get_job(id)?.get_plan()?.digest);
        Some(FailureVote {
            id: id.clone(),
            cause,
            signature: sign_statement(directory.get_roster(), &self.identity, &statement),
        })
    }

    /// Records the `vote` of `peer`, if its signature covers the decided plan.
    pub(super) fn record_vote(
        &mut self,
        directory: &mut Directory,
        peer: PartyId,
        vote: FailureVote,
    ) {
        if let Some(job) = directory.get_job(&vote.id)
            && let Some(plan) = job.get_plan()
            && let statement = FailureStatement(plan.digest)
            && verify_statement(directory.get_roster(), peer, &statement, &vote.signature).is_ok()
        {
            let votes = self.votes.entry(vote.id.clone()).or_default();
            votes.signatures.insert(peer, vote.signature);
            if vote.cause.len() <= MAX_PEER_CAUSE_BYTES {
                votes.cause.get_or_insert(vote.cause);
            }
            self.propose_failure(directory, &vote.id);
        }
    }

    pub(super) fn remove_job(&mut self, id: &JobId) {
        self.votes.remove(id);
    }

    /// Returns the votes for the failure of the job `id`, if they include this party's.
    fn get_votes_with_own(&self, id: &JobId) -> Option<&JobVotes> {
        (self.votes.get(id)).filter(|votes| votes.signatures.contains_key(&self.party))
    }

    /// Proposes the failure of the job `id` if this party and t peers have voted for it.
    fn propose_failure(&self, directory: &mut Directory, id: &JobId) {
        let key = id.to_register_key(JobRegister::Outcome);
        let required_count = directory.get_roster().get_parameters().threshold + 1;
        if let Some(votes) = self.get_votes_with_own(id)
            && let Some(cause) = &votes.cause
            && votes.signatures.len() >= required_count
            && directory.get_registers().get_decision(&key).is_none()
        {
            let signatures = votes.signatures.clone().into_iter().take(required_count);
            let value = encode_value(&OutcomeValue::SignedFailure(
                cause.clone(),
                signatures.collect(),
            ));
            if let Err(error) = (directory.get_registers_mut()).propose_default(key, value.into()) {
                tracing::warn!(job = %id, %error, "the proposal of the failure will be repeated");
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use quorate_types::ids::Digest;

    use super::*;
    use crate::directory::fixture::generate_roster;

    #[test]
    fn failure_is_proven_only_by_t_plus_one_parties_that_signed_its_plan() {
        let (roster, identities) = generate_roster();
        let build_statement = |byte| FailureStatement(PlanDigest(Digest([byte; 32])));
        // Each vote has the named party, the index of the signing identity and the plan.
        for (votes, expected) in [
            (&[(0, 0, 1), (1, 1, 1)][..], true),
            (&[(0, 0, 1)], false),
            (&[(0, 0, 1), (1, 0, 1)], false),
            (&[(0, 0, 1), (1, 1, 2)], false),
            (&[(0, 0, 1), (3, 3, 1)], false),
        ] {
            let signatures = votes.iter().map(|&(party, signer, plan)| {
                let signature =
                    sign_statement(&roster, &identities[signer], &build_statement(plan));
                (PartyId(party), signature)
            });
            let is_proven = build_statement(1).is_proven_by(&roster, &signatures.collect());
            assert_eq!(is_proven, expected, "{votes:?}");
        }
    }

    #[test]
    fn register_values_keep_their_encodings() {
        let signatures = BTreeMap::from([(PartyId(3), [7; 64].into())]);
        let signed_failure = [&[2, 1, b'c', 1, 3][..], &[7; 64]].concat();
        for (value, expected) in [
            (OutcomeValue::Finished, vec![0]),
            (OutcomeValue::UnsignedFailure("c".into()), vec![1, 1, b'c']),
            (
                OutcomeValue::SignedFailure("c".into(), signatures),
                signed_failure,
            ),
        ] {
            assert_eq!(encode_value(&value), expected);
        }
    }
}
