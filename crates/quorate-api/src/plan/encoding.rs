//! The signed and stored forms of an input record, a closing and a plan.

use std::sync::Arc;

use quorate_types::ids::{BankSet, Digest, MemberId};
use quorate_types::signed::Signed;
use quorate_types::time::Timestamp;
use serde::{Deserialize, Serialize};

use super::{BundleId, Closing, InputRecord, Plan};
use crate::input_terms::InputTerms;
use crate::skip_flag::{EncryptedFlag, SkipFlag};
use crate::specification::JobInstance;

#[derive(Serialize, Deserialize)]
pub(super) struct EncodedRecord(BundleId, Digest, Timestamp, VersionedFields);

/// The optional fields. The first two variants have the encoding of release 0.1.0, and the third that of 0.2.0.
#[derive(Serialize, Deserialize)]
enum VersionedFields {
    None,
    Occurrence(u32),
    Terms(Option<u32>, Arc<Signed<InputTerms>>),
    SkipFlag(Option<u32>, Option<Arc<Signed<InputTerms>>>, bool),
    Recipients(
        Option<u32>,
        Option<Arc<Signed<InputTerms>>>,
        Option<bool>,
        Vec<MemberId>,
    ),
    Extended {
        occurrence: Option<u32>,
        terms: Option<Arc<Signed<InputTerms>>>,
        has_skipped_ids: Option<bool>,
        approved_recipients: Vec<MemberId>,
        missed_occurrence: Option<u32>,
        file_commitment: Option<Digest>,
    },
    Upgraded(UpgradedFields),
    /// The plain flag in the fields is `None`.
    EncryptedFlag(UpgradedFields, Arc<EncryptedFlag>),
}

/// The fields of a record with `is_upgraded` or an encrypted flag, in the order of [`VersionedFields::Extended`].
#[derive(Serialize, Deserialize)]
struct UpgradedFields(
    Option<u32>,
    Option<Arc<Signed<InputTerms>>>,
    Option<bool>,
    Vec<MemberId>,
    Option<u32>,
    Option<Digest>,
);

impl From<InputRecord> for EncodedRecord {
    fn from(record: InputRecord) -> Self {
        let (encrypted_flag, plain_flag) = match record.skip_flag {
            SkipFlag::Encrypted(flag) => (Some(flag), None),
            flag => (None, flag.get_plain_flag()),
        };
        let fields = match (record.occurrence, record.terms, plain_flag) {
            (occurrence, terms, flag) if record.is_upgraded || encrypted_flag.is_some() => {
                let fields = UpgradedFields(
                    occurrence,
                    terms,
                    flag,
                    record.approved_recipients,
                    record.missed_occurrence,
                    record.file_commitment,
                );
                match encrypted_flag {
                    Some(flag) => VersionedFields::EncryptedFlag(fields, flag),
                    None => VersionedFields::Upgraded(fields),
                }
            }
            (occurrence, terms, has_skipped_ids)
                if record.missed_occurrence.is_some() || record.file_commitment.is_some() =>
            {
                VersionedFields::Extended {
                    occurrence,
                    terms,
                    has_skipped_ids,
                    approved_recipients: record.approved_recipients,
                    missed_occurrence: record.missed_occurrence,
                    file_commitment: record.file_commitment,
                }
            }
            (occurrence, terms, flag) if !record.approved_recipients.is_empty() => {
                VersionedFields::Recipients(occurrence, terms, flag, record.approved_recipients)
            }
            (None, None, None) => VersionedFields::None,
            (Some(occurrence), None, None) => VersionedFields::Occurrence(occurrence),
            (occurrence, Some(terms), None) => VersionedFields::Terms(occurrence, terms),
            (occurrence, terms, Some(flag)) => VersionedFields::SkipFlag(occurrence, terms, flag),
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
        let (mut approved_recipients, mut missed_occurrence, mut file_commitment) =
            (Vec::new(), None, None);
        let is_upgraded = matches!(fields, VersionedFields::Upgraded(_));
        let encrypted_flag = match &fields {
            VersionedFields::EncryptedFlag(_, flag) => Some(SkipFlag::Encrypted(flag.clone())),
            _ => None,
        };
        let (occurrence, terms, has_skipped_ids) = match fields {
            VersionedFields::None => (None, None, None),
            VersionedFields::Occurrence(occurrence) => (Some(occurrence), None, None),
            VersionedFields::Terms(occurrence, terms) => (occurrence, Some(terms), None),
            VersionedFields::SkipFlag(occurrence, terms, flag) => (occurrence, terms, Some(flag)),
            VersionedFields::Recipients(occurrence, terms, flag, recipients) => {
                approved_recipients = recipients;
                (occurrence, terms, flag)
            }
            VersionedFields::Extended {
                occurrence,
                terms,
                has_skipped_ids,
                approved_recipients: recipients,
                missed_occurrence: missed,
                file_commitment: commitment,
            }
            | VersionedFields::Upgraded(UpgradedFields(
                occurrence,
                terms,
                has_skipped_ids,
                recipients,
                missed,
                commitment,
            ))
            | VersionedFields::EncryptedFlag(
                UpgradedFields(occurrence, terms, has_skipped_ids, recipients, missed, commitment),
                _,
            ) => {
                (approved_recipients, missed_occurrence, file_commitment) =
                    (recipients, missed, commitment);
                (occurrence, terms, has_skipped_ids)
            }
        };
        Self {
            bundle,
            amounts_tag,
            committed_at,
            occurrence,
            terms,
            skip_flag: (encrypted_flag.or(has_skipped_ids.map(SkipFlag::Plain)))
                .unwrap_or_default(),
            approved_recipients,
            missed_occurrence,
            file_commitment,
            is_upgraded,
        }
    }
}

/// The first two variants have the encoding of release 0.1.0, so the digests of stored plans hold.
#[derive(Serialize, Deserialize)]
pub(super) enum EncodedClosing {
    Run(u64),
    Cancelled(bool),
    RunInRoster(u64, Digest),
}

impl From<Closing> for EncodedClosing {
    fn from(closing: Closing) -> Self {
        match closing {
            Closing::Run { key_epoch, roster } => roster.map_or(Self::Run(key_epoch), |roster| {
                Self::RunInRoster(key_epoch, roster)
            }),
            Closing::Cancelled { ends_series } => Self::Cancelled(ends_series),
        }
    }
}

impl From<EncodedClosing> for Closing {
    fn from(encoded: EncodedClosing) -> Self {
        let (key_epoch, roster) = match encoded {
            EncodedClosing::Run(key_epoch) => (key_epoch, None),
            EncodedClosing::RunInRoster(key_epoch, roster) => (key_epoch, Some(roster)),
            EncodedClosing::Cancelled(ends_series) => return Self::Cancelled { ends_series },
        };
        Self::Run { key_epoch, roster }
    }
}

#[derive(Serialize, Deserialize)]
pub(super) struct EncodedPlan(JobInstance, Closing, Vec<EncodedInput>);

/// The first two variants have the encoding of release 0.1.0.
#[derive(Serialize, Deserialize)]
enum EncodedInput {
    Absent,
    Included(Box<InputRecord>),
    Excluded,
}

impl From<Plan> for EncodedPlan {
    fn from(plan: Plan) -> Self {
        let encode_input = |input: Option<_>| {
            (input.map(Box::new)).map_or(EncodedInput::Absent, EncodedInput::Included)
        };
        let mut inputs = Vec::from_iter(plan.inputs.into_iter().map(encode_input));
        for bank in plan.excluded_banks.iter() {
            if let Some(input) = inputs.get_mut(bank.to_index()) {
                *input = EncodedInput::Excluded;
            }
        }
        Self(plan.job, plan.closing, inputs)
    }
}

impl From<EncodedPlan> for Plan {
    fn from(EncodedPlan(job, closing, inputs): EncodedPlan) -> Self {
        let is_excluded = |&bank: &usize| matches!(inputs[bank], EncodedInput::Excluded);
        let excluded_banks = BankSet::from_indices((0..inputs.len()).filter(is_excluded));
        let inputs = inputs.into_iter().map(|input| match input {
            EncodedInput::Included(record) => Some(*record),
            EncodedInput::Absent | EncodedInput::Excluded => None,
        });
        Self {
            job,
            closing,
            inputs: inputs.collect(),
            excluded_banks,
        }
    }
}
