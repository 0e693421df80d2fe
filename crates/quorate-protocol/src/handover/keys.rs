//! The registers with which an epoch ends, and those with which it ends its predecessor.

use quorate_agreement::register::{RegisterIndex, RegisterKey, Registers, SealRules};
use quorate_types::ids::{PartyId, encode_value};
use serde::Serialize;

use crate::directory::is_handed_over;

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

/// Returns the register that decides the nonce of the first store of the successor's `party`, or that it has none.
pub(super) fn build_nonce_key(party: PartyId) -> RegisterKey {
    let (kind, fields) = (NONCE, [party.0.into(), 0, 0]);
    RegisterKey::new(GROUP, RegisterIndex { kind, fields })
}

/// Returns the register that decides the certificate of the predecessor's retirement.
pub(super) fn build_retirement_key() -> RegisterKey {
    RegisterKey::new(GROUP, RegisterIndex::from_kind(RETIREMENT))
}

/// Proposes `value` unless the register has a proposal. The caller repeats the call until the decision.
pub(super) fn propose_value(registers: &mut Registers, key: RegisterKey, value: &impl Serialize) {
    if !registers.is_pending(&key)
        && let Err(error) = registers.propose_value(key, encode_value(value).into())
    {
        tracing::debug!(%error, "a proposal of the handover was refused");
    }
}
