//! What parties and clients derive from one report of a set.

use quorate_circuit::Program;
use quorate_circuit::report::{ReportMapping, SetReport, TopKAlgorithm};
use quorate_math::SharingParameters;

use super::{Origin, Specification, SpecificationError, is_view_allowed};
use crate::content_id::ContentId;
use quorate_types::ids::Digest;
use quorate_types::roster::Roster;

/// Returns the blob with the rows and limits of `report`.
pub fn get_table_id(report: &SetReport) -> ContentId {
    ContentId {
        digest: Digest(report.table_digest),
        size_bytes: report.table_size_bytes,
    }
}

/// With dealt randomness, the cost and the storage of each algorithm depend on n and t.
fn needs_new_selection(first_cluster: SharingParameters, cluster: SharingParameters) -> bool {
    first_cluster != cluster && (first_cluster.is_dealt || cluster.is_dealt)
}

/// Adapts the algorithm of `program`, which its creator has selected for `first_cluster`, to `cluster`.
pub(super) fn adapt_program(
    program: &mut Program,
    first_cluster: SharingParameters,
    cluster: SharingParameters,
) {
    if let Program::Report(report) = program
        && needs_new_selection(first_cluster, cluster)
        && report.validate_limits().is_ok()
    {
        report.unavailable_algorithm_number = Some(report.get_stored_algorithm_number());
        (report.algorithm, report.shuffle_stage_count) = (TopKAlgorithm::Shuffle, None);
    }
    program.adapt_algorithm(cluster);
}

/// Returns the validated program of `report`, and the rest of its `table`, which parties do not read.
/// The job has `bank_count` slots, which are more than the table states if banks have joined its series.
/// The parties may run another algorithm, which [`Specification::decode_report`] selects.
pub fn decode_table<'a>(
    roster: &Roster,
    bank_count: usize,
    report: &SetReport,
    table: &'a [u8],
) -> Result<(Program, &'a [u8]), SpecificationError> {
    let (mut program, rest) = attach_table(bank_count, report, table)?;
    program.adapt_algorithm(roster.get_parameters());
    Ok((program, rest))
}

/// Like [`decode_table`], with the algorithm that `report` names.
fn attach_table<'a>(
    bank_count: usize,
    report: &SetReport,
    table: &'a [u8],
) -> Result<(Program, &'a [u8]), SpecificationError> {
    let (mut mapping, rest) = postcard::take_from_bytes::<ReportMapping>(table)
        .map_err(|error| SpecificationError::Program(error.to_string()))?;
    mapping.widen_totals(bank_count);
    (report.attach_mapping(mapping).map(Program::Report))
        .map(|program| (program, rest))
        .map_err(|error| SpecificationError::Program(error.to_string()))
}

impl Specification {
    /// Returns a cluster for which the algorithms of this job may have been selected, if they do not suit that of
    /// `roster`, and else the latter. An amendment or a restatement can keep the program of any earlier version.
    pub(super) fn find_selection_cluster(&self, roster: &Roster) -> SharingParameters {
        let cluster = roster.get_parameters();
        let may_keep_program = self.origin != Origin::Creation;
        let first_version = if may_keep_program {
            0
        } else {
            self.roster_version
        };
        (first_version..=self.roster_version.min(roster.get_version()))
            .filter_map(|version| Some(roster.get_ancestor(version)?.get_parameters()))
            .find(|&first_cluster| needs_new_selection(first_cluster, cluster))
            .unwrap_or(cluster)
    }

    /// Returns the program that the parties of `roster` run for `report` of this set. See [`decode_table`].
    pub fn decode_report(
        &self,
        roster: &Roster,
        bank_count: usize,
        report: &SetReport,
        table: &[u8],
    ) -> Result<Program, SpecificationError> {
        let (mut program, _) = attach_table(bank_count, report, table)?;
        let first_cluster = self.find_selection_cluster(roster);
        adapt_program(&mut program, first_cluster, roster.get_parameters());
        Ok(program)
    }

    /// Checks that each recipient of `report` is one of the job, and is entitled to its view.
    pub(super) fn check_report(
        &self,
        roster: &Roster,
        report: &SetReport,
    ) -> Result<(), SpecificationError> {
        super::check_size(
            "table of a report",
            get_table_id(report),
            super::MAX_COUNTERPARTY_LIST_BYTES,
        )?;
        let program = Program::Report(report.parameters.clone());
        let is_entitled = |&member: &usize| {
            (self.recipients.iter()).any(|entry| {
                usize::from(entry.member.0) == member && is_view_allowed(&program, roster, entry)
            })
        };
        (report.recipients.iter().all(is_entitled).then_some(()))
            .ok_or(SpecificationError::Recipients)
    }
}

#[cfg(test)]
mod tests {
    use quorate_circuit::report::{ReportParameters, RowMap};
    use quorate_types::ids::{BankId, encode_value};
    use quorate_types::roster::RosterChange;
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;

    use super::super::Restatement;
    use super::super::encoding::tests::build_specification;
    use super::*;

    #[test]
    fn an_inherited_report_gets_the_algorithm_of_a_new_one() {
        let clusters =
            [13, 14, 100].map(|count| SharingParameters::with_default_threshold(count).unwrap());
        for (row_count, top_count) in [(40_000, 200), (100_000, 5_000)] {
            let reports = clusters.map(|cluster| {
                let mut report = ReportParameters::new(row_count, top_count);
                report.select_algorithm(cluster, cluster.party_count);
                report
            });
            for (first, last) in [(0, 1), (1, 0), (0, 2), (2, 0)] {
                let mut program = Program::Report(reports[first].clone());
                adapt_program(&mut program, clusters[first], clusters[last]);
                let get_choice =
                    |report: &ReportParameters| (report.algorithm, report.shuffle_stage_count);
                assert!(
                    matches!(&program, Program::Report(report) if get_choice(report) == get_choice(&reports[last]))
                );
            }
        }
    }

    const ROW_COUNT: usize = 300_000;

    /// Returns the rosters before and after a fourteenth party joins, and a new report of each.
    fn build_growing_cluster() -> [(Roster, ReportParameters); 2] {
        let cluster = SharingParameters::with_default_threshold(13).unwrap();
        let (first, _) =
            Roster::generate_with_banks(cluster, 14, &mut ChaCha8Rng::seed_from_u64(0));
        let last = first.apply_change(RosterChange {
            added_parties: [("bank-14".into(), "127.0.0.1:1".into())].into(),
            ..RosterChange::default()
        });
        [first, last.unwrap()].map(|roster| {
            let mut report = ReportParameters::new(ROW_COUNT, 200);
            report.select_algorithm(roster.get_parameters(), 14);
            (roster, report)
        })
    }

    /// Returns whether the report of a set of 13 parties gets the algorithm of a new one among 14.
    fn is_set_adapted(specification: &Specification) -> bool {
        let [(_, first), (roster, last)] = build_growing_cluster();
        assert_ne!(first.algorithm, last.algorithm);
        let report = SetReport {
            name: "all".into(),
            parameters: first,
            input_row_count: ROW_COUNT,
            recipients: Vec::new(),
            filter: Vec::new(),
            group_column: None,
            limit_column: None,
            table_digest: [0; 32],
            table_size_bytes: 0,
        };
        let table = encode_value(&ReportMapping {
            bank_count: 13,
            rows: RowMap::new((0..ROW_COUNT).map(Some), ROW_COUNT),
            limits_hundredths: None,
        });
        let program = (specification.decode_report(&roster, 14, &report, &table)).unwrap();
        program.get_report().unwrap().algorithm == last.algorithm
    }

    /// Returns an amendment and a restatement that keep the program of `source` in roster version 1.
    fn derive_specifications(source: &Specification) -> [Specification; 2] {
        let restatement = Origin::Restatement(Restatement {
            source: "job@1".parse().unwrap(),
            bank: BankId(0),
        });
        [source.build_next_origin(2), restatement].map(|origin| Specification {
            origin,
            roster_version: 1,
            has_signed_slots: true,
            ..source.clone()
        })
    }

    #[test]
    fn a_report_of_an_inherited_set_gets_the_algorithm_of_a_new_one() {
        let specification = Specification {
            has_signed_slots: true,
            ..build_specification(b"")
        };
        assert!(is_set_adapted(&specification));
        assert!(
            derive_specifications(&specification)
                .iter()
                .all(is_set_adapted)
        );
    }

    #[test]
    fn an_amendment_or_a_restatement_after_a_change_gets_the_algorithm_of_a_new_report() {
        let [(_, first), (roster, last)] = build_growing_cluster();
        let data = encode_value(&Program::Report(first.clone()));
        let source = Specification {
            suppliers: roster.get_banks(),
            ..build_specification(&data)
        };
        for mut specification in derive_specifications(&source) {
            for has_signed_slots in [true, false] {
                specification.has_signed_slots = has_signed_slots;
                let program = specification.decode_program(&roster, &data).unwrap();
                assert_eq!(program.get_report().unwrap().algorithm, last.algorithm);
                assert_eq!(encode_value(&program), data);
            }
        }
    }

    #[test]
    fn a_report_of_an_inherited_set_of_release_0_4_0_gets_the_algorithm_of_a_new_one() {
        assert!(
            is_set_adapted(&build_specification(b"")),
            "the inherited set keeps its algorithm"
        );
    }
}
