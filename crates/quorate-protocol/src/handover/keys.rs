//! The registers with which an epoch ends, and those with which it ends its predecessor.

use quorate_agreement::register::{
    ProofRequirement, RegisterIndex, RegisterKey, Registers, SealRules,
};
use quorate_api::statement::verify_statement;
use quorate_types::identity::Signature;
use quorate_types::ids::{PartyId, encode_value};
use quorate_types::roster::Roster;
use serde::Serialize;

use super::message::PartyReady;
use crate::directory::{is_handed_over, needs_directory_witnesses, select_directory_requirement};

const GROUP: &[u8] = b"h";
// The stored values of [`RegisterIndex::kind`].
const SEAL: u8 = 0;
const NONCE: u8 = 1;
const RETIREMENT: u8 = 2;
const READINESS: u8 = 3;
const CERTIFICATE: u8 = 4;
const PREPARATION: u8 = 5;

pub(crate) fn build_seal_rules() -> SealRules {
    SealRules {
        seal_key: RegisterKey::new(GROUP, RegisterIndex::from_kind(SEAL)),
        is_handed_over,
    }
}

/// Returns whether `value` needs a proof in the register `key`. Every reader verifies a retirement itself.
pub(crate) fn select_proof_requirement(key: &RegisterKey, value: &[u8]) -> ProofRequirement {
    match key.group == GROUP && !matches!(key.index.kind, RETIREMENT | CERTIFICATE | PREPARATION) {
        true => ProofRequirement::Always,
        false => select_directory_requirement(key, value),
    }
}

/// Returns whether a peer's decision of the register `key` needs witnesses.
pub(crate) fn needs_witnesses(key: &RegisterKey) -> bool {
    (key.group == GROUP && key.index.kind == SEAL) || needs_directory_witnesses(key)
}

/// What this party's own state says about a peer's seal.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum SealVerdict {
    Unproven,
    Plausible,
    Proven,
}

/// Admits a peer's seal according to `verdict`, and the signed readiness of the parties of the decided `successor`.
/// Admits its nonces if `admits_nonces`. Otherwise a nonce is proven by this party's own proposal.
pub(super) fn admit_values(
    registers: &mut Registers,
    successor: &Roster,
    verdict: SealVerdict,
    admits_nonces: bool,
) {
    for (key, value) in registers.list_unproven_values(GROUP) {
        let is_readiness = |party| {
            key == build_readiness_key(party)
                && postcard::from_bytes(&value).is_ok_and(|signature| {
                    encode_value(&signature) == value
                        && verify_readiness(successor, party, &signature)
                })
        };
        match (key.index.kind, verdict) {
            (SEAL, SealVerdict::Proven) => registers.admit_value(&key, &value),
            (SEAL, SealVerdict::Plausible) => registers.admit_plausible_value(&key, &value),
            (NONCE, _) if admits_nonces => registers.admit_value(&key, &value),
            (READINESS, _) if successor.get_parties().iter().any(is_readiness) => {
                registers.admit_value(&key, &value)
            }
            _ => {}
        }
    }
}

fn verify_readiness(successor: &Roster, party: PartyId, signature: &Signature) -> bool {
    verify_statement(
        successor,
        party,
        &PartyReady(successor.get_epoch()),
        signature,
    )
    .is_ok()
}

/// Returns the register that decides the signature of the successor's `party` on [`PartyReady`].
fn build_readiness_key(party: PartyId) -> RegisterKey {
    let (kind, fields) = (READINESS, [party.0.into(), 0, 0]);
    RegisterKey::new(GROUP, RegisterIndex { kind, fields })
}

/// Proposes the readiness of the `party` of `successor`, if `signature` is valid.
pub(super) fn propose_readiness(
    registers: &mut Registers,
    (successor, party): (&Roster, PartyId),
    signature: &Signature,
) {
    let key = build_readiness_key(party);
    if registers.get_decision(&key).is_none()
        && !registers.has_own_value(&key)
        && verify_readiness(successor, party, signature)
    {
        propose_value(registers, key, signature);
    }
}

/// Returns whether `has_value` holds for the readiness registers of 2t+1 parties of `successor`.
pub(super) fn has_ready_quorum(
    successor: &Roster,
    has_value: impl Fn(&RegisterKey) -> bool,
) -> bool {
    let keys = successor.get_parties().iter().map(build_readiness_key);
    keys.filter(has_value).count() >= successor.get_parameters().get_quorum_size()
}

/// Returns the register that decides the nonce of the first store of the successor's `party`, or that it has none.
pub(crate) fn build_nonce_key(party: PartyId) -> RegisterKey {
    let (kind, fields) = (NONCE, [party.0.into(), 0, 0]);
    RegisterKey::new(GROUP, RegisterIndex { kind, fields })
}

/// Returns the register that stores the old parties' signatures on [`super::message::RetirementPrepared`].
pub(super) fn build_preparation_key() -> RegisterKey {
    RegisterKey::new(GROUP, RegisterIndex::from_kind(PREPARATION))
}

/// Returns the register in which release 0.5.0 stored the certificate for [`build_retirement_key`] in advance.
pub(super) fn build_certificate_key() -> RegisterKey {
    RegisterKey::new(GROUP, RegisterIndex::from_kind(CERTIFICATE))
}

/// Returns the register that decides the certificate of the predecessor's retirement.
pub(crate) fn build_retirement_key() -> RegisterKey {
    RegisterKey::new(GROUP, RegisterIndex::from_kind(RETIREMENT))
}

/// Proposes `value` unless this party has a value for the register. The caller repeats the call until the decision.
pub(super) fn propose_value(registers: &mut Registers, key: RegisterKey, value: &impl Serialize) {
    if !registers.has_own_value(&key)
        && let Err(error) = registers.propose_value(key, encode_value(value).into())
    {
        tracing::debug!(%error, "a proposal of the handover was refused");
    }
}
