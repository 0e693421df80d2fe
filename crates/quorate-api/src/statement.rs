//! What parties sign, and the audit documents that collect the signatures.

use quorate_types::identity::{Identity, Signature};
use quorate_types::ids::{BankId, JobDigest, PartyId, PartySet, PlanDigest};
use quorate_types::roster::{Roster, SignatureError, SignatureVersion};
use quorate_types::signed::Signable;
use serde::{Deserialize, Serialize};

use crate::job_id::JobId;
use crate::plan::{BundleId, InputRecord, Plan, SlotValue};
use crate::refusal::Refusal;
use crate::specification::JobInstance;
use crate::transfer::TransferId;

/// A party has durably stored a bundle and can open its own share.
#[derive(Serialize)]
pub struct BundleStored<'a> {
    /// [`JobInstance::compute_digest`].
    pub job: JobDigest,
    /// The bank that uploaded it.
    pub bank: BankId,
    /// The bundle.
    pub bundle: &'a BundleId,
}

/// A party does not store a bundle.
#[derive(Serialize)]
pub struct BundleRefused<'a> {
    /// The bundle.
    pub id: &'a TransferId,
    /// The reason.
    pub refusal: &'a Refusal,
}

impl Signable for BundleRefused<'_> {
    const CONTEXT: &'static str = "quorate v4 bundle refused";
}

/// A bank proposes an input or a confirmation for one register of its slot.
#[derive(Serialize)]
pub struct SlotProposed<'a> {
    /// The job.
    pub job: &'a JobId,
    /// The position in the slot's chain.
    pub position: u32,
    /// The proposal.
    pub value: &'a SlotValue,
}

impl Signable for SlotProposed<'_> {
    const CONTEXT: &'static str = "quorate v5 slot proposed";
}

impl SlotProposed<'_> {
    /// Returns whether `signature` is that of `bank`, with its key in any version of `roster`.
    pub fn is_signed_by(&self, roster: &Roster, bank: BankId, signature: &Signature) -> bool {
        roster.get_bank_member(bank).is_some_and(|member| {
            (roster.verify_stored_value(member, Self::CONTEXT, self, signature)).is_ok()
        })
    }
}

/// A revision of a slot has decided an input.
#[derive(Serialize)]
pub struct InputSaved<'a> {
    /// [`JobInstance::compute_digest`].
    pub job: JobDigest,
    /// The bank that owns the slot.
    pub bank: BankId,
    /// The zero-based revision.
    pub revision: u32,
    /// The input.
    pub record: &'a InputRecord,
}

/// The result of a plan has passed its check and is durable.
#[derive(Serialize)]
pub struct PlanFinished {
    /// [`Plan::compute_digest`].
    pub plan: PlanDigest,
}

/// The creator cancels a job or an occurrence, or ends a series.
#[derive(Serialize)]
pub struct JobCancelled<'a> {
    /// The job, occurrence or series.
    pub job: &'a JobId,
}

impl Signable for JobCancelled<'_> {
    const CONTEXT: &'static str = "quorate v4 job cancelled";
}

impl Signable for BundleStored<'_> {
    const CONTEXT: &'static str = "quorate v1 bundle stored";
}

impl Signable for InputSaved<'_> {
    const CONTEXT: &'static str = "quorate v1 input saved";
}

impl Signable for PlanFinished {
    const CONTEXT: &'static str = "quorate v1 plan finished";
}

/// Returns the signature that [`verify_statement`] checks.
pub fn sign_statement<T: Signable>(
    roster: &Roster,
    identity: &Identity,
    statement: &T,
) -> Signature {
    identity.sign_value(roster, T::CONTEXT, statement)
}

/// Verifies that `party` made `signature` on `statement`.
pub fn verify_statement<T: Signable>(
    roster: &Roster,
    party: PartyId,
    statement: &T,
    signature: &Signature,
) -> Result<(), ProofError> {
    let signer = roster
        .get_party_member(party)
        .ok_or(ProofError::UnknownParty(party))?;
    Ok(roster.verify_value(signer, T::CONTEXT, statement, signature)?)
}

/// The signatures of several parties on one statement.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signatures(pub Vec<(PartyId, Signature)>);

/// Why signatures do not prove a statement.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProofError {
    /// A signature is wrong.
    #[error(transparent)]
    Signature(#[from] SignatureError),
    /// A signer is no party of the roster.
    #[error("the roster has no party with index {}", .0.0)]
    UnknownParty(PartyId),
    /// The signers are not a quorum.
    #[error("expected the signatures of at least {0} distinct parties")]
    NoQuorum(usize),
    /// The plan was decided for another roster.
    #[error("the plan names another roster")]
    OtherRoster,
}

impl Signatures {
    /// Verifies that 2t+1 distinct parties signed `statement`, and that no signature is wrong.
    pub fn verify_quorum<T: Signable>(
        &self,
        roster: &Roster,
        statement: &T,
    ) -> Result<(), ProofError> {
        self.verify_version(roster, SignatureVersion::V2, statement)
    }

    fn verify_version<T: Signable>(
        &self,
        roster: &Roster,
        version: SignatureVersion,
        statement: &T,
    ) -> Result<(), ProofError> {
        let quorum_size = 2 * roster.get_parameters().threshold + 1;
        let signers: PartySet = self.0.iter().map(|(party, _)| *party).collect();
        if (signers & roster.get_parties()).len() != self.0.len() || self.0.len() < quorum_size {
            return Err(ProofError::NoQuorum(quorum_size));
        }
        for (party, signature) in &self.0 {
            let signer = roster
                .get_party_member(*party)
                .ok_or(ProofError::UnknownParty(*party))?;
            roster.verify_version(version, signer, T::CONTEXT, statement, signature)?;
        }
        Ok(())
    }
}

fn find_signing_epoch(
    roster: &Roster,
    verify_proof: impl Fn(&Roster, SignatureVersion) -> Result<(), ProofError>,
) -> Roster {
    // A roster with one epoch needs no search.
    let mut epochs = (roster.iter_epochs()).filter(|_| roster.get_epoch_version() > 0);
    (epochs.find(|epoch| verify_proof(epoch, SignatureVersion::V2).is_ok()))
        .unwrap_or_else(|| roster.clone())
}

/// Proves that an input was saved.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InputReceipt {
    /// The job.
    pub job: JobInstance,
    /// The bank.
    pub bank: BankId,
    /// The zero-based revision; each replacement adds one.
    pub revision: u32,
    /// The input.
    pub record: InputRecord,
    /// Signatures on [`InputSaved`].
    pub signatures: Signatures,
}

impl InputReceipt {
    /// Verifies the receipt offline. The parties of any epoch of `roster` may have signed it.
    pub fn verify(&self, roster: &Roster) -> Result<(), ProofError> {
        self.verify_version(&self.find_epoch(roster), SignatureVersion::V2)
    }

    /// Returns the last version of the epoch of `roster` whose parties have signed, or else `roster`.
    pub fn find_epoch(&self, roster: &Roster) -> Roster {
        find_signing_epoch(roster, |epoch, version| self.verify_version(epoch, version))
    }

    /// Like [`Self::verify`], for the parties of `roster` and signatures of `version`. The job may be older than they are.
    pub fn verify_version(
        &self,
        roster: &Roster,
        version: SignatureVersion,
    ) -> Result<(), ProofError> {
        self.job.definition.verify_stored_signature(roster)?;
        let statement = InputSaved {
            job: self.job.compute_digest(),
            bank: self.bank,
            revision: self.revision,
            record: &self.record,
        };
        self.signatures.verify_version(roster, version, &statement)
    }
}

/// Proves which inputs a result was computed from. It does not contain the result.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ResultCertificate {
    /// The plan, which names the included, stale and absent banks.
    pub plan: Plan,
    /// Signatures on [`PlanFinished`].
    pub signatures: Signatures,
}

impl ResultCertificate {
    /// Verifies the certificate offline. The parties of any epoch of `roster` may have signed it.
    pub fn verify(&self, roster: &Roster) -> Result<(), ProofError> {
        self.verify_version(&self.find_epoch(roster), SignatureVersion::V2)
    }

    /// Returns the last version of the epoch of `roster` whose parties have signed, or else `roster`.
    pub fn find_epoch(&self, roster: &Roster) -> Roster {
        find_signing_epoch(roster, |epoch, version| self.verify_version(epoch, version))
    }

    /// Like [`Self::verify`], for the parties of `roster` and signatures of `version`. The job may be older than they are.
    pub fn verify_version(
        &self,
        roster: &Roster,
        version: SignatureVersion,
    ) -> Result<(), ProofError> {
        self.plan.job.definition.verify_stored_signature(roster)?;
        if self.plan.names_other_roster(roster) {
            return Err(ProofError::OtherRoster);
        }
        let plan = self.plan.compute_digest();
        self.signatures
            .verify_version(roster, version, &PlanFinished { plan })
    }
}
