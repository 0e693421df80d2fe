//! The signatures with which a single party proves a removal to a peer that has missed it.
//!
//! A certificate grows with t, so a party keeps only the newest ones, and those of removals that fewer
//! than n-t parties hold. Every quorum has t+1 holders of each other removal.

use std::collections::BTreeMap;

use bytes::Bytes;
use itertools::Itertools;
use quorate_api::statement::{sign_statement, verify_statement};
use quorate_types::identity::{Identity, Signature};
use quorate_types::ids::{Digest, PartyId, encode_value};
use quorate_types::signed::Signable;
use quorate_types::time::Timestamp;
use serde::{Deserialize, Serialize};

use super::holder_certificates::compute_holder_digest;
use super::{EndTimes, RemovalStatement, Removals};
use crate::register::Registers;
use crate::register::log::{Cursor, Subject};
use crate::register::records::RecordName;

/// The size of the newest certificates, which are kept however many parties hold their removals.
const RETAINED_CERTIFICATE_BYTES: usize = 8 << 20;

impl Signable for RemovalStatement {
    const CONTEXT: &'static str = "quorate v4 removal support";
}

/// One party's signature on a [`RemovalStatement`], without the digest.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(in crate::register) struct SignedSupport {
    pub(super) ended_at: Timestamp,
    signature: Signature,
}

/// Signatures on one removal.
pub(super) struct Certificate(pub BTreeMap<PartyId, SignedSupport>);

impl Certificate {
    pub(super) fn list_end_times(&self) -> EndTimes {
        (self.0.iter())
            .map(|(&party, support)| (party, support.ended_at))
            .collect()
    }

    /// Encodes the `required_count` signatures with the earliest times, if there are that many.
    pub(super) fn encode_signatures(self, required_count: usize) -> Option<Bytes> {
        let earliest =
            (self.0.into_iter()).k_smallest_by_key(required_count, |(_, support)| support.ended_at);
        let signatures = BTreeMap::from_iter(earliest);
        (signatures.len() == required_count)
            .then(|| Bytes::copy_from_slice(&encode_value(&signatures)))
    }
}

impl Removals {
    pub(super) fn sign_statement(
        &self,
        identity: &Identity,
        statement: RemovalStatement,
    ) -> SignedSupport {
        SignedSupport {
            ended_at: statement.ended_at,
            signature: sign_statement(&self.roster, identity, &statement),
        }
    }

    /// Returns the signed times if `encoding` is a certificate, of supporters or of holders, for the removal `digest` of `subject`.
    pub(super) fn verify_certificate(
        &self,
        subject: &Subject,
        digest: Digest,
        encoding: &[u8],
    ) -> Option<EndTimes> {
        let certificate = Certificate(postcard::from_bytes(encoding).ok()?);
        let is_signed = |digest, required_count| {
            certificate.0.len() == required_count
                && certificate.0.iter().all(|(&party, support)| {
                    let ended_at = support.ended_at;
                    let statement = RemovalStatement { digest, ended_at };
                    verify_statement(&self.roster, party, &statement, &support.signature).is_ok()
                })
        };
        (is_signed(digest, self.get_required_count(subject))
            || is_signed(compute_holder_digest(digest), self.get_threshold() + 1))
        .then(|| certificate.list_end_times())
    }
}

pub(in crate::register) struct CertificateRetention {
    pub retained_bytes: usize,
    /// Each peer holds the entries of this party's log before this sequence number.
    read_sequences: BTreeMap<PartyId, u64>,
}

impl CertificateRetention {
    /// Returns the first sequence number of this party's log that `peer` may lack.
    pub(super) fn get_read_sequence(&self, peer: PartyId) -> u64 {
        self.read_sequences.get(&peer).copied().unwrap_or(0)
    }
}

impl Default for CertificateRetention {
    fn default() -> Self {
        Self {
            retained_bytes: RETAINED_CERTIFICATE_BYTES,
            read_sequences: BTreeMap::new(),
        }
    }
}

impl Registers {
    /// For tests: applies a removal with a certificate by the first of `identities`, which are in party order.
    pub fn apply_signed_removal(
        &mut self,
        identities: &[std::sync::Arc<Identity>],
        kind: super::RemovalKind,
        (group, value): (Bytes, Bytes),
    ) {
        let (removals, entry) = (&self.removals, kind.build_entry(group, value));
        let (statement, count) = (
            removals.describe_entry(&entry),
            removals.get_required_count(&entry.subject),
        );
        let signers = removals
            .roster
            .get_parties()
            .iter()
            .zip(identities)
            .take(count);
        let signatures = signers.filter_map(|(party, identity)| {
            Some((party, removals.sign_statement(identity, statement?)))
        });
        let certificate = Certificate(signatures.collect());
        self.apply_removal(
            entry,
            certificate.list_end_times(),
            certificate.encode_signatures(count),
        );
    }

    /// Records that `peer` holds the entries before `cursor`, and drops the certificates that no quorum needs.
    pub(in crate::register) fn record_peer_cursor(&mut self, peer: PartyId, cursor: Cursor) {
        let parameters = self.removals.roster.get_parameters();
        let retention = &mut self.removals.retention;
        (retention.read_sequences).insert(peer, self.log.resolve_cursor(cursor));
        let mut sequences = retention.read_sequences.values().sorted().rev();
        let peer_count = parameters.party_count - parameters.threshold - 1;
        let end = sequences.nth(peer_count - 1).copied().unwrap_or(0);
        while self.log.get_certificate_bytes() > retention.retained_bytes
            && let Some(subject) = self.log.pop_certificate_before(end)
        {
            self.writer.mark_dirty(RecordName::Subject(subject));
        }
    }
}
