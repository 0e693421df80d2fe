//! The registers of roster changes.

use quorate_agreement::register::{RegisterIndex, RegisterKey};
use quorate_types::ids::{Digest, MemberId, PartyId};

/// Followed by a version, it names the group of that version's proposals, decision and signatures.
const VERSION_PREFIX: &[u8] = b"m";
/// Followed by a fingerprint, it names the group of that roster's approvals.
const APPROVAL_PREFIX: &[u8] = b"a";
// The stored values of [`RegisterIndex::kind`] in the group of a version.
const DECISION: u8 = 0;
const SIGNATURE: u8 = 1;
const PROPOSAL: u8 = 2;

pub(in crate::directory) fn is_roster_key(key: &RegisterKey) -> bool {
    key.group.starts_with(VERSION_PREFIX) || is_approval_key(key)
}

pub(in crate::directory) fn is_approval_key(key: &RegisterKey) -> bool {
    key.group.starts_with(APPROVAL_PREFIX)
}

/// Returns whether `key` is that of a decision or a proposal, for which several valid values can compete.
pub(in crate::directory) fn is_contestable_key(key: &RegisterKey) -> bool {
    key.group.starts_with(VERSION_PREFIX) && matches!(key.index.kind, DECISION | PROPOSAL)
}

pub(super) fn encode_version_group(version: u32) -> Vec<u8> {
    [VERSION_PREFIX, version.to_string().as_bytes()].concat()
}

/// Returns the version, if the group of `key` is a result of [`encode_version_group`].
pub(super) fn decode_version(key: &RegisterKey) -> Option<u32> {
    let digits = str::from_utf8(key.group.strip_prefix(VERSION_PREFIX)?).ok()?;
    digits.parse().ok()
}

pub(super) fn encode_approval_group(fingerprint: Digest) -> Vec<u8> {
    [APPROVAL_PREFIX, fingerprint.to_string().as_bytes()].concat()
}

pub(super) fn build_decision_key(version: u32) -> RegisterKey {
    build_key(version, DECISION, [0; 3])
}

pub(super) fn build_signature_key(version: u32, party: PartyId) -> RegisterKey {
    build_key(version, SIGNATURE, [party.0.into(), 0, 0])
}

pub(super) fn build_proposal_key(version: u32, proposer: MemberId, position: u32) -> RegisterKey {
    build_key(version, PROPOSAL, [proposer.0.into(), position, 0])
}

/// Returns the proposer and the position, if `key` is a result of [`build_proposal_key`].
pub(super) fn decode_proposal_key(key: &RegisterKey) -> Option<(MemberId, u32)> {
    let [proposer, position, _] = key.index.fields;
    (key.index.kind == PROPOSAL).then_some((MemberId(proposer.try_into().ok()?), position))
}

pub(super) fn build_approval_key(fingerprint: Digest, approver: MemberId) -> RegisterKey {
    let index = RegisterIndex::from_number(approver.0.into());
    RegisterKey::new(&encode_approval_group(fingerprint), index)
}

fn build_key(version: u32, kind: u8, fields: [u32; 3]) -> RegisterKey {
    RegisterKey::new(
        &encode_version_group(version),
        RegisterIndex { kind, fields },
    )
}
