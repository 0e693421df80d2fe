//! The stored and signed form of [`InputTerms`].

use quorate_types::ids::{Digest, JobDigest};
use serde::{Deserialize, Serialize};

use super::InputTerms;
use crate::list_change::InputRows;
use crate::policy::Policy;

/// The rows and the maximum rank. The first two variants have the encoding of release 0.2.0.
#[derive(Serialize, Deserialize)]
enum VersionedRows {
    None,
    Rows(InputRows),
    MaxRank(Option<InputRows>, usize),
}

#[derive(Serialize, Deserialize)]
pub(super) struct EncodedTerms {
    header: Digest,
    job: JobDigest,
    rows: VersionedRows,
    policy: Policy,
}

impl From<InputTerms> for EncodedTerms {
    fn from(terms: InputTerms) -> Self {
        let rows = match (terms.rows, terms.max_rank) {
            (None, None) => VersionedRows::None,
            (Some(rows), None) => VersionedRows::Rows(rows),
            (rows, Some(max_rank)) => VersionedRows::MaxRank(rows, max_rank),
        };
        Self {
            header: terms.header,
            job: terms.job,
            rows,
            policy: terms.policy,
        }
    }
}

impl From<EncodedTerms> for InputTerms {
    fn from(terms: EncodedTerms) -> Self {
        let (rows, max_rank) = match terms.rows {
            VersionedRows::None => (None, None),
            VersionedRows::Rows(rows) => (Some(rows), None),
            VersionedRows::MaxRank(rows, max_rank) => (rows, Some(max_rank)),
        };
        Self {
            header: terms.header,
            job: terms.job,
            rows,
            max_rank,
            policy: terms.policy,
        }
    }
}
