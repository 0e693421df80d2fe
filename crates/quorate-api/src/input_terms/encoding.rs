//! The stored and signed form of [`InputTerms`].

use quorate_circuit::report::HolderRule;
use quorate_types::ids::{Digest, JobDigest};
use serde::{Deserialize, Serialize};

use super::{AmountBounds, InputTerms, LateTerms, RecipientApprovals};
use crate::follow_up::FollowUpConsent;
use crate::list_change::InputRows;
use crate::policy::{FloorRule, Policy};

/// The rows and the maximum rank. The first two variants have the encoding of release 0.2.0.
#[derive(Serialize, Deserialize)]
enum VersionedRows {
    None,
    Rows(InputRows),
    MaxRank(Option<InputRows>, usize),
    Extended(Option<InputRows>, Option<usize>, ExtendedTerms),
    Approvals(
        Option<InputRows>,
        Option<usize>,
        ExtendedTerms,
        ApprovalTerms,
    ),
    /// The last field is [`InputTerms::min_holder_count`].
    MinHolders(
        Option<InputRows>,
        Option<usize>,
        ExtendedTerms,
        ApprovalTerms,
        usize,
    ),
    /// The fields of `MinHolders`, and [`InputTerms::follow_ups`].
    FollowUps(
        Option<InputRows>,
        Option<usize>,
        ExtendedTerms,
        ApprovalTerms,
        usize,
        FollowUpConsent,
    ),
}

/// The fields that releases up to 0.4.0 lack.
#[derive(Default, PartialEq, Serialize, Deserialize)]
struct ApprovalTerms {
    approvals: Option<RecipientApprovals>,
    late: Option<LateTerms>,
}

/// The fields that releases up to 0.3.0 lack.
#[derive(Default, PartialEq, Serialize, Deserialize)]
struct ExtendedTerms {
    holder_rule: Option<HolderRule>,
    bounds: Option<AmountBounds>,
}

/// The fields of the policy that are signed, in the order of release 0.2.0.
#[derive(Serialize, Deserialize)]
#[serde(remote = "Policy")]
struct SignedPolicy {
    #[serde(skip, default = "get_policy_version")]
    version: u32,
    creators: Vec<String>,
    recipients: Vec<String>,
    max_top_count: usize,
    max_report_top_count: Option<usize>,
    allow_all_totals: bool,
    allow_groups: bool,
    allow_subsets: bool,
    allow_limits: bool,
    floor: FloorRule,
    min_bank_count: Option<usize>,
    max_input_age_seconds: Option<u64>,
    currencies: Vec<String>,
    programs: Vec<String>,
    max_skipped_percent: u8,
    max_removed_percent: u8,
    allow_regrouping: bool,
    restatement_window_seconds: u32,
    #[serde(skip)]
    min_holder_count: usize,
    #[serde(skip)]
    follow_up_window_seconds: u32,
    #[serde(skip)]
    max_follow_up_count: u32,
}

fn get_policy_version() -> u32 {
    Policy::VERSION
}

#[derive(Serialize, Deserialize)]
pub(super) struct EncodedTerms {
    header: Digest,
    job: JobDigest,
    rows: VersionedRows,
    #[serde(with = "SignedPolicy")]
    policy: Policy,
}

impl From<InputTerms> for EncodedTerms {
    fn from(terms: InputTerms) -> Self {
        let extended = ExtendedTerms {
            holder_rule: terms.holder_rule,
            bounds: terms.bounds,
        };
        let latest = ApprovalTerms {
            approvals: terms.approvals,
            late: terms.late,
        };
        let rows = match (terms.rows, terms.max_rank) {
            (rows, max_rank) if let Some(consent) = terms.follow_ups => {
                let count = terms.min_holder_count;
                VersionedRows::FollowUps(rows, max_rank, extended, latest, count, consent)
            }
            (rows, max_rank) if terms.min_holder_count > 0 => {
                VersionedRows::MinHolders(rows, max_rank, extended, latest, terms.min_holder_count)
            }
            (rows, max_rank) if latest != ApprovalTerms::default() => {
                VersionedRows::Approvals(rows, max_rank, extended, latest)
            }
            (rows, max_rank) if extended != ExtendedTerms::default() => {
                VersionedRows::Extended(rows, max_rank, extended)
            }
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
        let (mut latest, mut min_holder_count, mut follow_ups) =
            (ApprovalTerms::default(), 0, None);
        let (rows, max_rank, extended) = match terms.rows {
            VersionedRows::None => Default::default(),
            VersionedRows::Rows(rows) => (Some(rows), None, Default::default()),
            VersionedRows::MaxRank(rows, max_rank) => (rows, Some(max_rank), Default::default()),
            VersionedRows::Extended(rows, max_rank, extended) => (rows, max_rank, extended),
            VersionedRows::Approvals(rows, max_rank, extended, fields) => {
                latest = fields;
                (rows, max_rank, extended)
            }
            VersionedRows::MinHolders(rows, max_rank, extended, fields, count) => {
                (latest, min_holder_count) = (fields, count);
                (rows, max_rank, extended)
            }
            VersionedRows::FollowUps(rows, max_rank, extended, fields, count, consent) => {
                (latest, min_holder_count, follow_ups) = (fields, count, Some(consent));
                (rows, max_rank, extended)
            }
        };
        Self {
            header: terms.header,
            job: terms.job,
            rows,
            max_rank,
            holder_rule: extended.holder_rule,
            min_holder_count,
            bounds: extended.bounds,
            approvals: latest.approvals,
            late: latest.late,
            follow_ups,
            policy: terms.policy,
        }
    }
}
