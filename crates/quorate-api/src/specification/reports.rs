//! What parties and clients derive from one report of a set.

use quorate_circuit::Program;
use quorate_circuit::report::{ReportMapping, SetReport, TopKAlgorithm};
use quorate_math::SharingParameters;

use super::{Specification, SpecificationError, is_view_allowed};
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

/// Adapts the algorithm of `program`, which its creator has selected for `first_cluster`, to `cluster`.
pub(super) fn adapt_program(
    program: &mut Program,
    first_cluster: SharingParameters,
    cluster: SharingParameters,
) {
    // With dealt randomness, the cost and the storage of each algorithm depend on n and t.
    if let Program::Report(report) = program
        && first_cluster != cluster
        && (first_cluster.is_dealt || cluster.is_dealt)
        && report.validate_limits().is_ok()
    {
        report.unavailable_algorithm_number = Some(report.get_stored_algorithm_number());
        (report.algorithm, report.shuffle_stage_count) = (TopKAlgorithm::Shuffle, None);
    }
    program.adapt_algorithm(cluster);
}

/// Returns the validated program of `report`, and the rest of its `table`, which parties do not read.
/// The job has `bank_count` slots, which are more than the table states if banks have joined its series.
pub fn decode_table<'a>(
    roster: &Roster,
    bank_count: usize,
    report: &SetReport,
    table: &'a [u8],
) -> Result<(Program, &'a [u8]), SpecificationError> {
    let (mut mapping, rest) = postcard::take_from_bytes::<ReportMapping>(table)
        .map_err(|error| SpecificationError::Program(error.to_string()))?;
    mapping.widen_totals(bank_count);
    (report.attach_mapping(mapping).map(Program::Report))
        .map(|mut program| {
            program.adapt_algorithm(roster.get_parameters());
            (program, rest)
        })
        .map_err(|error| SpecificationError::Program(error.to_string()))
}

impl Specification {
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
    use quorate_types::ids::encode_value;
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;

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

    /// A known issue: a report of a set keeps the algorithm that its creator has selected for the first parties.
    #[test]
    #[should_panic(expected = "the inherited set keeps its algorithm")]
    fn a_report_of_an_inherited_set_gets_the_algorithm_of_a_new_one() {
        const ROW_COUNT: usize = 300_000;
        let clusters =
            [13, 14].map(|count| SharingParameters::with_default_threshold(count).unwrap());
        let [first, last] = clusters.map(|cluster| {
            let mut report = ReportParameters::new(ROW_COUNT, 200);
            report.select_algorithm(cluster, cluster.party_count);
            report
        });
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
        let (roster, _) = Roster::generate_local(clusters[1], &mut ChaCha8Rng::seed_from_u64(0));
        let (program, _) = decode_table(&roster, 14, &report, &table).unwrap();
        let algorithm = program.get_report().unwrap().algorithm;
        assert_eq!(
            algorithm, last.algorithm,
            "the inherited set keeps its algorithm"
        );
    }
}
