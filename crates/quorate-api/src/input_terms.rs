//! The conditions under which the parties may use an input in a job that its bank has not seen.

mod bounds;
mod encoding;
mod late;

use std::time::Duration;

use quorate_circuit::Program;
use quorate_circuit::report::HolderRule;
use quorate_types::ids::{BankId, Digest, JobDigest, MemberId};
use quorate_types::roster::Roster;
use quorate_types::signed::Signable;
use quorate_types::time::Timestamp;
use serde::{Deserialize, Serialize};

pub use self::bounds::{AmountBounds, GroupBounds, ReportBounds};
use self::encoding::EncodedTerms;
pub use self::late::{LateTerms, list_missed_times};
use crate::follow_up::FollowUpConsent;
use crate::limits::MAX_DURATION;
use crate::list_change::{ChangedRows, InputRows, ListChange};
use crate::names::get_member_name;
use crate::plan::{InputRecord, Plan, is_earlier_tag};
use crate::policy::{FloorRule, Policy, PolicyViolation, count_report_rows};
use crate::specification::JobInstance;

/// What a bank signs with its input to a series, and with one that allows follow-ups. It is stored, so a new field of it or of
/// [`Policy`] takes a new variant in its encoding.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "EncodedTerms", into = "EncodedTerms")]
pub struct InputTerms {
    /// The digest of the input's header.
    pub header: Digest,
    /// The digest of the job that the input was submitted to.
    pub job: JobDigest,
    /// Its rows, if that job has a counterparty list.
    pub rows: Option<InputRows>,
    /// The highest rank number in that list that a report may reach, by its length and by the removal
    /// of other rows. The inputs of release 0.2.0 have none.
    pub max_rank: Option<usize>,
    /// The rule that the input is encoded for. It holds in every job that uses the input, and so replaces
    /// [`Policy::min_holder_count`].
    pub holder_rule: Option<HolderRule>,
    /// The [`Policy::min_holder_count`] that a new input would have to meet. Releases up to 0.4.0 did not record it.
    pub min_holder_count: usize,
    /// What the bank's client has checked the amounts of a report against. Releases up to 0.3.0 did not record it.
    pub bounds: Option<AmountBounds>,
    /// The bank's policy at that time.
    pub policy: Policy,
    /// What the bank had approved at that time. Releases up to 0.4.0 did not record it.
    pub approvals: Option<RecipientApprovals>,
    /// Present for a late input, unless a release up to 0.4.0 has saved it.
    pub late: Option<LateTerms>,
    /// Present if the bank allows follow-ups. It replaces the keys for them in `policy`.
    pub follow_ups: Option<FollowUpConsent>,
}

/// Decides which recipients an approval of the bank adds to the policy of a saved input.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecipientApprovals {
    /// The last version in effect that the bank had approved. The policy is final for the clients of that version.
    pub approved_version: u32,
    /// The further names in the bank's file. Each counts once the bank has approved a version that adds it.
    pub unapproved_recipients: Vec<String>,
}

impl Signable for InputTerms {
    const CONTEXT: &'static str = "quorate v1 input terms";
}

impl InputTerms {
    /// Returns the terms of an input to `job`. They narrow `policy` to the programs that the input fits.
    pub fn new(job: &JobInstance, program: &Program, header: Digest, policy: &Policy) -> Self {
        let specification = job.get_specification();
        let (is_floored, programs) = match program {
            Program::Report(report) => (report.is_floored, Vec::new()),
            Program::ReportSet(set) => (set.is_floored, Vec::new()),
            Program::Custom(_) => (false, vec![specification.get_program_digest().to_string()]),
        };
        Self {
            header,
            job: job.compute_digest(),
            rows: InputRows::from_job(specification, program),
            max_rank: policy.find_max_rank(program),
            holder_rule: program.get_holder_rule(),
            min_holder_count: policy.min_holder_count,
            bounds: None,
            approvals: Some(RecipientApprovals::default()),
            late: None,
            follow_ups: FollowUpConsent::new(job, program, policy),
            policy: Policy {
                min_holder_count: 0,
                follow_up_window_seconds: 0,
                max_follow_up_count: 0,
                floor: if is_floored {
                    FloorRule::Always
                } else {
                    FloorRule::Never
                },
                programs,
                ..policy.clone()
            },
        }
    }

    /// Returns the policy with the recipients that await an approval, and with the keys for follow-ups.
    pub fn to_listed_policy(&self) -> Policy {
        let mut policy = self.policy.clone();
        let names = (self.approvals.iter()).flat_map(|approvals| &approvals.unapproved_recipients);
        policy.recipients.extend(names.cloned());
        (self.follow_ups.iter()).for_each(|consent| consent.restore_keys(&mut policy));
        policy
    }
}

impl InputRecord {
    /// Returns the terms, which an input has if it allows follow-ups, or is to a series and later than release 0.1.0.
    pub fn get_terms(&self) -> Option<&InputTerms> {
        Some(&self.terms.as_ref()?.value)
    }

    /// Returns whether any terms are those of `bank` for this input to `job`, and approve no other program. It does not
    /// verify their signature.
    /// The input has proven only the ranges of that job's program.
    pub fn has_own_terms(&self, roster: &Roster, job: &JobInstance, bank: BankId) -> bool {
        self.terms.as_ref().is_none_or(|signed| {
            let (terms, specification) = (&signed.value, job.get_specification());
            let is_own_program =
                |digest: &String| *digest == specification.get_program_digest().to_string();
            roster.get_bank(signed.signer) == Some(bank)
                && (terms.header, terms.job) == (self.bundle.header.digest, job.compute_digest())
                && terms.rows.map(|rows| rows.list) == specification.counterparties
                && terms.policy.programs.iter().all(is_own_program)
                && self.has_valid_late_terms(job)
        })
    }

    /// Returns whether `member` may have submitted this input to `job` with another key than it has in `roster`.
    /// Only the terms of an input to a series rule that out after a change of the key.
    pub fn may_have_earlier_key(
        &self,
        roster: &Roster,
        job: &JobInstance,
        member: MemberId,
    ) -> bool {
        let get_keys = |roster: &Roster| Some(roster.get_member(member)?.keys);
        std::iter::successors(roster.get_parent(), Roster::get_parent)
            .take_while(|earlier| earlier.get_version() >= job.get_specification().roster_version)
            .find(|earlier| get_keys(earlier) != get_keys(roster))
            .filter(|earlier| get_keys(earlier).is_some())
            .is_some_and(|earlier| {
                (self.terms.as_ref())
                    .is_none_or(|terms| terms.verify_stored_signature(&earlier).is_ok())
            })
    }

    /// Returns the digest of the job that this input of the plan of `job` was submitted to.
    pub fn get_source_digest(&self, job: &JobInstance) -> JobDigest {
        (self.get_terms()).map_or_else(
            || job.compute_occurrence_digest(self.occurrence),
            |terms| terms.job,
        )
    }

    /// Returns the rows of this input and those of `job`, if they differ.
    pub fn find_changed_rows(&self, job: &JobInstance, program: &Program) -> Option<ChangedRows> {
        let (old, new) = (
            self.get_terms()?.rows?,
            InputRows::from_job(job.get_specification(), program)?,
        );
        let follows_members = self.is_upgraded || self.get_terms()?.approvals.is_some();
        (old != new).then_some(ChangedRows {
            rows: [old, new],
            matches_ids_only: is_earlier_tag(self.amounts_tag) && !follows_members,
            follows_members,
        })
    }

    /// Returns this input as a later occurrence carries it.
    pub fn into_carried(mut self) -> Self {
        self.is_upgraded = (self.get_terms()).is_some_and(|terms| terms.approvals.is_none());
        self
    }

    /// Checks `job` against the rules in the terms that would also refuse a new input.
    pub fn check_job(
        &self,
        roster: &Roster,
        job: &JobInstance,
        program: &Program,
        has_groups: bool,
    ) -> Result<(), PolicyViolation> {
        let Some(terms) = self.get_terms() else {
            return Ok(());
        };
        let mut policy = Policy {
            min_holder_count: terms.min_holder_count,
            ..terms.policy.clone()
        };
        if let Some(consent) = job
            .get_specification()
            .get_follow_up()
            .and(self.get_consent())
        {
            consent.restore_keys(&mut policy);
        }
        let approved = self.approved_recipients.iter();
        (policy.recipients).extend(approved.map(|&member| get_member_name(roster, member)));
        policy.check_job(roster, job, program, has_groups)
    }

    /// Checks that `job` may use this input. `change` compares [`Self::find_changed_rows`].
    pub fn check_use(
        &self,
        roster: &Roster,
        job: &JobInstance,
        program: &Program,
        change: Option<&ListChange>,
    ) -> Result<(), PolicyViolation> {
        if job.get_specification().get_follow_up().is_some() {
            self.check_follow_up(job, program)?;
        }
        let Some(InputTerms {
            policy,
            max_rank,
            holder_rule,
            ..
        }) = self.get_terms()
        else {
            return match job.get_specification().get_amendment() {
                Some(amendment) if self.occurrence < Some(amendment.first_occurrence) => {
                    Err(PolicyViolation::Unsigned)
                }
                _ => Ok(()),
            };
        };
        // An input to a user's program is approved for that program alone.
        if !policy.programs.is_empty() && !matches!(program, Program::Custom(_)) {
            return Err(PolicyViolation::Program(
                job.get_specification().program.digest.to_string(),
            ));
        }
        if *holder_rule != program.get_holder_rule() {
            return Err(PolicyViolation::HolderRule);
        }
        let has_groups = change.is_some_and(|change| change.has_groups);
        self.check_job(roster, job, program, has_groups)?;
        if change.is_some_and(|change| change.has_group_totals) && splits_groups(program) {
            return Err(PolicyViolation::GroupTotals);
        }
        change.map_or(Ok(()), |change| policy.check_list_change(change))?;
        if let Some(count @ 1..) = change.map(|change| change.inexact_count) {
            return Err(PolicyViolation::InexactTotals(count));
        }
        let Some((max_rank, (row_count, top_count))) = max_rank.zip(count_report_rows(program))
        else {
            return Ok(());
        };
        let rank = change.map_or(top_count.min(row_count), |change| {
            (top_count + change.removed_count).min(change.old_count)
        });
        (rank <= max_rank)
            .then_some(())
            .ok_or(PolicyViolation::Rank(rank, max_rank))
    }

    /// Returns whether an amendment of the maximum input age can carry this input into the successor of `job`.
    pub fn allows_higher_age(&self, job: &JobInstance) -> bool {
        let find_age = || {
            let successor = job.occurrence?.checked_add(1)?;
            Some(job.compute_input_age(self.get_source_occurrence()?, successor))
        };
        self.get_terms()
            .zip(find_age())
            .is_some_and(|(terms, age)| {
                let limit_seconds = terms.policy.max_input_age_seconds;
                age <= MAX_DURATION && limit_seconds.is_none_or(|limit| age.as_secs() <= limit)
            })
    }

    /// Returns the end of the input's restatement window, if it has one.
    pub fn get_restatement_deadline(&self) -> Option<Timestamp> {
        let seconds = self.get_terms()?.policy.restatement_window_seconds;
        (seconds > 0).then(|| self.committed_at + Duration::from_secs(seconds.into()))
    }
}

/// Returns whether `program` can treat the members of one `group_id` differently.
fn splits_groups(program: &Program) -> bool {
    let Program::ReportSet(set) = program else {
        return matches!(program, Program::Custom(_));
    };
    set.reports.iter().any(|report| {
        let column = report.group_column.as_deref().unwrap_or_default();
        !report.filter.is_empty() || !column.eq_ignore_ascii_case("group_id")
    })
}

impl Plan {
    /// Returns until when every input allows a restatement, if all ever do and this is an occurrence.
    pub fn get_restatement_deadline(&self) -> Option<Timestamp> {
        self.job.occurrence?;
        self.inputs
            .iter()
            .flatten()
            .map(InputRecord::get_restatement_deadline)
            .min()?
    }

    /// Returns the indices of the banks whose inputs to a series allow no restatement at `time`.
    pub fn find_closed_windows(&self, time: Timestamp) -> Vec<usize> {
        let is_closed = |record: &InputRecord| {
            record.occurrence.is_some() && record.get_restatement_deadline() < Some(time)
        };
        (0..self.inputs.len())
            .filter(|&bank| self.inputs[bank].as_ref().is_some_and(is_closed))
            .collect()
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use quorate_circuit::report::{
        AMOUNT_LIMIT_HUNDREDTHS, ReportMapping, ReportParameters, ReportSet, RowMap,
    };
    use quorate_math::SharingParameters;
    use quorate_types::identity::Identity;
    use quorate_types::ids::{BankId, BankSet, MemberId, encode_value};
    use quorate_types::signed::Signed;
    use rand::SeedableRng;

    use super::*;
    use crate::content_id::ContentId;
    use crate::plan::{BundleId, TAG_PREFIX};
    use crate::specification::{Definition, Origin, Specification};

    pub(crate) fn build_job(
        counterparties: Option<ContentId>,
    ) -> (Roster, Vec<Identity>, JobInstance) {
        let generator = &mut rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let (roster, identities) =
            Roster::generate_local(SharingParameters::new(3, 1).unwrap(), generator);
        let specification = Specification {
            id: "hourly".parse().unwrap(),
            program: ContentId::from_bytes(b""),
            counterparties,
            list_columns: None,
            recipients: Vec::new(),
            roster_version: 0,
            suppliers: roster.get_banks(),
            deadline: Duration::ZERO,
            min_bank_count: 3,
            currency: None,
            as_of: None,
            series: None,
            waits_for_deadline: false,
            is_filtered_first: false,
            has_fixed_minimum: false,
            has_signed_slots: false,
            has_coded_inputs: false,
            list_program: None,
            kept_options: Default::default(),
            origin: Origin::Creation,
        };
        let definition = Definition {
            specification,
            created_at: Timestamp(0),
        };
        let job = JobInstance {
            definition: Signed::new(&roster, &identities[3], MemberId(3), definition),
            occurrence: Some(2),
        };
        (roster, identities, job)
    }

    pub(crate) fn build_record(
        roster: &Roster,
        identity: &Identity,
        terms: InputTerms,
    ) -> InputRecord {
        let blob = ContentId::from_bytes(b"");
        InputRecord {
            bundle: BundleId {
                header: blob,
                parts: Vec::new(),
            },
            amounts_tag: blob.digest,
            committed_at: Timestamp(0),
            occurrence: Some(1),
            skip_flag: Default::default(),
            approved_recipients: Vec::new(),
            missed_occurrence: None,
            file_commitment: None,
            is_upgraded: false,
            terms: Some(Signed::new(roster, identity, MemberId(0), terms).into()),
        }
    }

    #[test]
    fn a_restatement_needs_no_input_of_a_bank_that_was_added_after_its_occurrence() {
        let (roster, identities, source) = build_job(None);
        let (id, banks) = ("fix".parse().unwrap(), roster.get_banks());
        let restatement = source.build_restatement(&roster, id, BankId(0), banks, Duration::ZERO);
        let check_job = |specification: &Specification, min_bank_count| {
            let definition = Definition {
                specification: Specification {
                    suppliers: BankSet::with_all(4),
                    ..specification.clone()
                },
                created_at: Timestamp(0),
            };
            let job = JobInstance {
                definition: Signed::new(&roster, &identities[3], MemberId(3), definition),
                occurrence: None,
            };
            let policy = Policy {
                min_bank_count,
                ..Policy::default()
            };
            let report = Program::Report(ReportParameters::new(2, 1));
            policy.check_job(&roster, &job, &report, false)
        };
        let refusal = Err(PolicyViolation::BankCount(3, 4));
        assert_eq!(check_job(&restatement, None), Ok(()));
        assert_eq!(check_job(&restatement, Some(4)), refusal);
        assert_eq!(check_job(source.get_specification(), None), refusal);
    }

    #[test]
    fn the_group_totals_of_an_input_of_release_0_2_are_mapped_as_that_release_did() {
        let list = encode_value(&vec![
            ("A", "", Some("G")),
            ("B", "", Some("G")),
            ("C", "", None),
        ]);
        let (roster, identities, job) = build_job(Some(ContentId::from_bytes(&list)));
        let report = Program::Report(ReportParameters::new(2, 1));
        let terms = InputTerms {
            approvals: None,
            ..InputTerms::new(&job, &report, Digest::default(), &Policy::default())
        };
        let mut record = build_record(&roster, &identities[0], terms);
        let set = Program::ReportSet(ReportSet {
            counterparty_count: 3,
            is_floored: false,
            reports: Vec::new(),
        });
        let compare_lists = |record: &InputRecord| {
            let changed = record.find_changed_rows(&job, &set).unwrap();
            let open_list = |rows: InputRows| {
                crate::stored_list::StoredList::new((rows.list, list.clone().into()), |_| None)
                    .unwrap()
            };
            ListChange::compare_lists(changed, changed.rows.map(open_list)).unwrap()
        };
        let earlier = compare_lists(&record);
        assert_eq!(*earlier.map, RowMap::new([None, Some(2)], 3));
        assert_eq!(earlier.is_mismatched, [true, true, false]);
        assert_eq!(
            (earlier.regrouped_count, earlier.has_group_totals),
            (2, false)
        );

        let carried = record.clone().into_carried();
        assert_eq!(
            postcard::from_bytes(&encode_value(&carried)),
            Ok(carried.clone())
        );
        assert_eq!(
            *compare_lists(&carried).map,
            RowMap::new([Some(0), Some(2)], 3)
        );

        record.amounts_tag.0[..TAG_PREFIX.len()].copy_from_slice(&TAG_PREFIX);
        let later = compare_lists(&record);
        assert_eq!(*later.map, RowMap::new([Some(0), Some(2)], 3));
        assert_eq!((later.regrouped_count, later.has_group_totals), (0, true));
    }

    #[test]
    fn a_report_can_use_only_an_input_to_a_report_with_the_same_floor() {
        let (roster, identities, job) = build_job(None);
        let (blob, report) = (ContentId::from_bytes(b""), ReportParameters::new(3, 1));
        let program = Program::Report(report.clone());
        let check_terms = |terms| {
            build_record(&roster, &identities[0], terms).check_use(&roster, &job, &program, None)
        };
        let policy = Policy::new_for_local_cluster();
        let mut terms = InputTerms::new(&job, &program, blob.digest, &policy);
        assert_eq!(check_terms(terms.clone()), Ok(()));
        terms.policy.programs.push(Digest([1; 32]).to_string());
        assert!(matches!(
            check_terms(terms),
            Err(PolicyViolation::Program(_))
        ));
        let floored = Program::Report(ReportParameters {
            is_floored: true,
            ..report
        });
        assert_eq!(
            check_terms(InputTerms::new(&job, &floored, blob.digest, &policy)),
            Err(PolicyViolation::NotFloored)
        );
    }

    #[test]
    fn a_report_can_use_only_an_input_with_its_holder_rule() {
        let (roster, identities, job) = build_job(None);
        let programs = [None, Some((2, 3)), Some((3, 3)), Some((2, 100))].map(|rule| {
            Program::Report(ReportParameters {
                holder_rule: rule.map(|(count, bank_count)| HolderRule::new(count, bank_count)),
                ..ReportParameters::new(3, 1)
            })
        });
        for source in &programs {
            let policy = Policy {
                min_holder_count: source.get_holder_rule().map_or(0, |rule| rule.min_count),
                ..Policy::default()
            };
            let terms = InputTerms::new(&job, source, Digest::default(), &policy);
            assert_eq!(
                postcard::from_bytes(&encode_value(&terms)),
                Ok(terms.clone())
            );
            let record = build_record(&roster, &identities[0], terms);
            for program in &programs {
                let expected = (program == source)
                    .then_some(())
                    .ok_or(PolicyViolation::HolderRule);
                assert_eq!(record.check_use(&roster, &job, program, None), expected);
            }
        }
    }

    #[test]
    fn the_group_limit_of_an_input_counts_only_for_the_report_and_list_that_it_was_checked_for() {
        let (roster, identities, job) = build_job(Some(ContentId::from_bytes(b"list")));
        let specification = job.get_specification();
        let mapping = ReportMapping {
            bank_count: 3,
            rows: RowMap::new([Some(0); 2000], 1),
            limits_hundredths: None,
        };
        let report = ReportParameters {
            has_large_groups: true,
            mapping: Some(mapping.into()),
            ..ReportParameters::new(1, 1)
        };
        let program = Program::Report(report.clone());
        // The gross limit of a single bank leaves no room for others, but its group limit does.
        let groups = GroupBounds {
            bank_count: 1,
            program: specification.program.digest,
            report_mask: 0b10,
        };
        let terms = InputTerms {
            bounds: Some(AmountBounds {
                amount_limit: AMOUNT_LIMIT_HUNDREDTHS as u64,
                groups: Some(groups),
            }),
            ..InputTerms::new(&job, &program, Digest::default(), &Policy::default())
        };
        assert_eq!(
            postcard::from_bytes(&encode_value(&terms)),
            Ok(terms.clone())
        );
        let record = build_record(&roster, &identities[0], terms);
        let other = ContentId::from_bytes(b"other");
        let (mut other_list, mut other_program) = (specification.clone(), specification.clone());
        (other_list.counterparties, other_program.program) = (Some(other), other);
        for (specification, index, expected) in [
            (specification, 1, true),
            (specification, 0, false),
            (&other_list, 1, false),
            (&other_program, 1, false),
        ] {
            let bounds = ReportBounds::new(specification, &report, Some(index));
            assert_eq!(bounds.can_carry(&record, 3), expected);
        }
        // Release 0.3.0 signed no bounds, and release 0.1.0 no terms.
        let terms = InputTerms::new(&job, &program, Digest::default(), &Policy::default());
        let mut record = build_record(&roster, &identities[0], terms);
        for terms in [record.terms.take(), None] {
            record.terms = terms;
            for (group_size, expected) in [(1200, true), (1202, false)] {
                let mut report = report.clone();
                let mapping = std::sync::Arc::make_mut(report.mapping.as_mut().unwrap());
                mapping.rows = RowMap::new(vec![Some(0); group_size], 1);
                let bounds = ReportBounds::new(specification, &report, Some(1));
                assert_eq!(bounds.can_carry(&record, 11), expected);
            }
        }
    }

    #[test]
    fn stored_terms_keep_their_encoding() {
        let terms = InputTerms {
            header: Digest([1; 32]),
            job: JobDigest(Digest([2; 32])),
            rows: None,
            max_rank: None,
            holder_rule: None,
            min_holder_count: 0,
            follow_ups: None,
            bounds: None,
            approvals: None,
            late: None,
            policy: Policy::default(),
        };
        let names = b"\x01\x09risk-desk";
        let rules = [232, 7, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1, 1, 0, 0];
        let expected = [&[1; 32][..], &[2; 32], &[0], names, names, &rules];
        assert_eq!(encode_value(&terms), expected.concat());
    }
}
