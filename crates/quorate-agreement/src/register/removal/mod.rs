//! Agreement on *removals*: the tombstones, archive entries and retirements, which make parties delete data.
//!
//! No t parties can cause one. A party applies a removal only with one of these proofs:
//!
//! - The current [`support`] of t+1 parties for the tombstone of a job or for a retirement, and of 2t+1
//!   for an archive entry or the tombstone of a key epoch. A party that holds the removal supports it.
//! - A [`certificate`], which has the signatures of that many supporters.
//! - The [`claims`] of t+1 peers that they hold the removal. One of them has had a proof. A
//!   [certificate of t+1 holders](holder_certificates) proves the same.

mod certificate;
mod claims;
mod holder_certificates;
pub(super) mod predecessor;
mod support;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use itertools::Itertools;
use quorate_types::identity::Identity;
use quorate_types::ids::{Digest, PartyId};
use quorate_types::roster::Roster;
use quorate_types::time::Timestamp;
use serde::{Deserialize, Serialize};

use self::certificate::CertificateRetention;
pub(super) use self::claims::Attestation;
use self::claims::Claims;
use self::holder_certificates::HolderCertification;
pub(super) use self::support::Signatures;
use self::support::Support;
use super::Registers;
use super::log::{Entry, Subject};

/// What a removal deletes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum RemovalKind {
    /// A tombstone replaces an expired job.
    Expiry,
    /// An archive entry replaces the registers and the inputs of a job.
    Archiving,
    /// No new value may name certain key epochs.
    Retirement,
    /// A tombstone replaces a key epoch.
    EpochDeletion,
}

impl RemovalKind {
    fn build_entry(self, group: Bytes, value: Bytes) -> Entry {
        let subject = match self {
            Self::Archiving => Subject::Archive(group),
            _ => Subject::Group(group),
        };
        Entry { subject, value }
    }
}

/// What the registers need to know about their owner's groups and archive entries.
#[derive(Clone, Copy)]
pub struct RemovalRules {
    /// Returns whether a group is that of a key epoch.
    pub is_epoch_group: fn(&[u8]) -> bool,
    /// Returns what all parties' archive entries for a group have in common, and this one's end time.
    pub describe_archive_entry: fn(&[u8]) -> Option<RemovalStatement>,
    /// Returns an archive entry with this end time, or `None` if it needs no change.
    pub replace_end_time: fn(&[u8], Timestamp) -> Option<Bytes>,
}

/// Has no key epochs, and archive entries without an end time.
impl Default for RemovalRules {
    fn default() -> Self {
        Self {
            is_epoch_group: |_| false,
            describe_archive_entry: |value| Some(RemovalStatement::from_value(value)),
            replace_end_time: |_, _| None,
        }
    }
}

/// What one party says about a removal.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct RemovalStatement {
    /// Equal at all parties.
    pub digest: Digest,
    /// When the party saw an archived job end, and otherwise zero.
    pub ended_at: Timestamp,
}

impl RemovalStatement {
    /// Describes a `value` that is equal at all parties.
    fn from_value(value: &[u8]) -> Self {
        Self {
            digest: Digest::from_bytes(value),
            ended_at: Timestamp::default(),
        }
    }
}

/// The end time that each party of a proof has stated.
type EndTimes = BTreeMap<PartyId, Timestamp>;

pub(super) struct Removals {
    pub roster: Arc<Roster>,
    pub identity: Arc<Identity>,
    rules: RemovalRules,
    pub support: Support,
    pub claims: Claims,
    pub retention: CertificateRetention,
    certification: HolderCertification,
}

impl Removals {
    pub(super) fn new(roster: Arc<Roster>, identity: Arc<Identity>, rules: RemovalRules) -> Self {
        Self {
            roster,
            identity,
            rules,
            support: Support::default(),
            claims: Claims::default(),
            retention: CertificateRetention::default(),
            certification: HolderCertification::default(),
        }
    }

    fn get_threshold(&self) -> usize {
        self.roster.get_parameters().threshold
    }

    /// Returns the number of supporters that a removal of `subject` needs.
    fn get_required_count(&self, subject: &Subject) -> usize {
        match subject {
            Subject::Group(group) if !(self.rules.is_epoch_group)(group) => {
                self.get_threshold() + 1
            }
            Subject::Retirement(_) => self.get_threshold() + 1,
            _ => self.roster.get_parameters().get_quorum_size(),
        }
    }

    /// Returns `None` if `entry` is a decision or does not decode.
    fn describe_entry(&self, entry: &Entry) -> Option<RemovalStatement> {
        let content = match entry.subject {
            Subject::Register(_) => return None,
            Subject::Archive(_) => (self.rules.describe_archive_entry)(&entry.value)?,
            Subject::Group(_) | Subject::Retirement(_) => {
                RemovalStatement::from_value(&entry.value)
            }
        };
        Some(RemovalStatement {
            digest: Digest::from_value("quorate v4 removal", &(&entry.subject, content.digest)),
            ..content
        })
    }
}

impl Registers {
    /// Applies the proven removal `entry`, and stores its encoded `certificate`.
    fn apply_removal(&mut self, mut entry: Entry, times: EndTimes, certificate: Option<Bytes>) {
        // An end time starts a retention period, so the t earliest ones do not count.
        let rank = self.removals.get_threshold() + 1;
        if matches!(entry.subject, Subject::Archive(_))
            && let Some(time) = times.into_values().k_smallest(rank).next_back()
            && let Some(value) = (self.removals.rules.replace_end_time)(&entry.value, time)
        {
            entry.value = value;
        }
        let subject = entry.subject.clone();
        self.learn_entries([entry]);
        if let Some(certificate) = certificate {
            self.log.insert_certificate(&subject, certificate);
        }
    }
}
