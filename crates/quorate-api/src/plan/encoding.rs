//! The signed and stored form of an input record.

use std::sync::Arc;

use quorate_types::ids::Digest;
use quorate_types::signed::Signed;
use quorate_types::time::Timestamp;
use serde::{Deserialize, Serialize};

use super::{BundleId, InputRecord};
use crate::input_terms::InputTerms;

#[derive(Serialize, Deserialize)]
pub(super) struct EncodedRecord(BundleId, Digest, Timestamp, VersionedFields);

/// The occurrence and the terms. The first two variants have the encoding of release 0.1.0.
#[derive(Serialize, Deserialize)]
enum VersionedFields {
    None,
    Occurrence(u32),
    Terms(Option<u32>, Arc<Signed<InputTerms>>),
}

impl From<InputRecord> for EncodedRecord {
    fn from(record: InputRecord) -> Self {
        let fields = match (record.occurrence, record.terms) {
            (None, None) => VersionedFields::None,
            (Some(occurrence), None) => VersionedFields::Occurrence(occurrence),
            (occurrence, Some(terms)) => VersionedFields::Terms(occurrence, terms),
        };
        Self(
            record.bundle,
            record.amounts_tag,
            record.committed_at,
            fields,
        )
    }
}

impl From<EncodedRecord> for InputRecord {
    fn from(EncodedRecord(bundle, amounts_tag, committed_at, fields): EncodedRecord) -> Self {
        let (occurrence, terms) = match fields {
            VersionedFields::None => (None, None),
            VersionedFields::Occurrence(occurrence) => (Some(occurrence), None),
            VersionedFields::Terms(occurrence, terms) => (occurrence, Some(terms)),
        };
        Self {
            bundle,
            amounts_tag,
            committed_at,
            occurrence,
            terms,
        }
    }
}
