//! The registers with which an epoch ends, and those with which it ends its predecessor.

use quorate_agreement::register::{
    ProofRequirement, RegisterIndex, RegisterKey, Registers, SealRules,
};
use quorate_types::ids::{PartyId, encode_value};
use serde::Serialize;

use crate::directory::{is_handed_over, needs_directory_witnesses, select_directory_requirement};

const GROUP: &[u8] = b"h";
// The stored values of [`RegisterIndex::kind`].
const SEAL: u8 = 0;
const NONCE: u8 = 1;
const RETIREMENT: u8 = 2;

pub(crate) fn build_seal_rules() -> SealRules {
    SealRules {
        seal_key: RegisterKey::new(GROUP, RegisterIndex::from_kind(SEAL)),
        is_handed_over,
    }
}

/// Returns whether `value` needs a proof in the register `key`. Every reader verifies a retirement itself.
pub(crate) fn select_proof_requirement(key: &RegisterKey, value: &[u8]) -> ProofRequirement {
    match key.group == GROUP && *key != build_retirement_key() {
        true => ProofRequirement::Always,
        false => select_directory_requirement(key, value),
    }
}

/// Returns whether a peer's decision of the register `key` needs witnesses.
pub(crate) fn needs_witnesses(key: &RegisterKey) -> bool {
    (key.group == GROUP && key.index.kind == SEAL) || needs_directory_witnesses(key)
}

/// Admits a peer's seal if `is_successor_ready`, and otherwise as a plausible value. Admits its nonces if
/// `admits_nonces`. Otherwise a nonce is proven by this party's own proposal. The successor must be decided.
pub(super) fn admit_values(
    registers: &mut Registers,
    is_successor_ready: bool,
    admits_nonces: bool,
) {
    for (key, value) in registers.list_unproven_values(GROUP) {
        match key.index.kind {
            SEAL if is_successor_ready || registers.is_sealed() => {
                registers.admit_value(&key, &value)
            }
            SEAL => registers.admit_plausible_value(&key, &value),
            _ if admits_nonces => registers.admit_value(&key, &value),
            _ => {}
        }
    }
}

/// Returns the register that decides the nonce of the first store of the successor's `party`, or that it has none.
pub(crate) fn build_nonce_key(party: PartyId) -> RegisterKey {
    let (kind, fields) = (NONCE, [party.0.into(), 0, 0]);
    RegisterKey::new(GROUP, RegisterIndex { kind, fields })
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
