//! Chooses the top-k algorithm for a cluster. `journal/top-k-by-size.md` has the measurements.

use quorate_math::SharingParameters;

use super::clos::ClosNetwork;
use super::parameters::{ReportParameters, TopKAlgorithm};
use crate::machine::{BitShares, ScheduledStage};
use crate::{CostEstimate, InputKind, Phase, Program};

/// Bytes that a party sends per 100 opened bytes. With dealt randomness, a mask of bits takes one byte per bit.
const PRSS_TRAFFIC_PERCENT: u64 = 320;
const INTEGER_TRAFFIC_PERCENT: u64 = 550;
const SHUFFLE_TRAFFIC_PERCENT: u64 = 1100;
const FILTER_FIRST_TRAFFIC_PERCENT: u64 = 1600;
/// A byte of a dealer's bundle is sent once, before the job is due. It counts more because it is held
/// until then, and because spare dealers send bundles too.
const BUNDLE_WEIGHT_PERCENT: u64 = 150;
/// What a round counts as. Overlapping jobs hide latency, so this is well below what a link
/// carries in that time.
const ROUND_BYTES: u64 = 2 << 20;
/// The multiplications of a matrix product that take the CPU time of one sent byte.
const MULTIPLICATIONS_PER_BYTE: u64 = 50;
/// The bundle shares of a shuffle per counterparty that all parties together should hold at most. With this
/// limit, 30 jobs of 40,000 counterparties take under 35 GB.
const MAX_STORED_BYTES_PER_ROW: usize = 28 << 10;
/// A shorter list may store as much as one of this length. Padding dominates its shares, and the
/// radix select would take several times its rounds.
const MIN_LIMITED_ROW_COUNT: usize = 40_000;
/// The memory of a stage that leaves room in the default budget for the checkpoints and the bundles, and
/// with dealt randomness for the segments of two stages.
const MAX_PRSS_STAGE_BYTES: usize = 600 << 20;
const MAX_DEALT_STAGE_BYTES: usize = 250 << 20;
/// The longest lists that a party filters at once within the default memory budget.
const MAX_UNCHUNKED_PRSS_ROW_COUNT: usize = 1 << 20;
/// With a threshold above 3, the further dealers add up to half to the memory of the preparation.
const MAX_UNCHUNKED_HIGH_THRESHOLD_ROW_COUNT: usize = 600_000;
const MAX_UNCHUNKED_DEALT_ROW_COUNT: usize = 200_000;
/// A filter is the cheapest up to this many result rows, and in chunks. No stage is built to count its cost then.
const MAX_UNCOUNTED_TOP_COUNT: usize = 1024;

/// What a candidate costs a party. The earlier field decides first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Cost {
    /// The memory of the largest stage and of the bundles beyond their limits.
    excess_bytes: usize,
    /// The traffic, with the bundles, the rounds and the matrix products converted to bytes.
    weighted_bytes: u64,
}

impl ReportParameters {
    /// Selects the cheapest algorithm for `bank_count` banks in `cluster`, unless the caller has chosen one. It
    /// fits the default memory budget, if any does.
    pub fn select_algorithm(&mut self, cluster: SharingParameters, bank_count: usize) {
        if self.has_default_algorithm() {
            // With PRSS the default network is the cheapest, and a radix select opens several times as much.
            self.select_cheapest(cluster, bank_count, |candidate| {
                cluster.is_dealt || candidate.has_default_algorithm()
            });
        }
    }

    /// Replaces the algorithm of a stored specification, alike at every party, if this compiler lacks it. An earlier
    /// release may have chosen the more expensive of the filter and the default shuffle, which are compared again.
    pub fn adapt_algorithm(&mut self, cluster: SharingParameters) {
        let stored_number = self.get_stored_algorithm_number();
        // The number of banks can change while a job is open, and the parties must agree.
        let bank_count = cluster.party_count;
        if self.unavailable_algorithm_number.is_some() {
            self.select_algorithm(cluster, bank_count);
        } else if self.has_default_algorithm() || self.needs_other_algorithm(cluster) {
            self.select_cheapest(cluster, bank_count, Self::has_default_algorithm);
        }
        if self.algorithm as u32 != stored_number {
            self.unavailable_algorithm_number = Some(stored_number);
        }
    }

    /// Returns whether a stored filter may be too expensive, or cannot run in `cluster`.
    fn needs_other_algorithm(&self, cluster: SharingParameters) -> bool {
        match self.algorithm {
            TopKAlgorithm::FilterFirst => {
                self.get_result_row_count() > MAX_UNCOUNTED_TOP_COUNT || !self.can_run(cluster)
            }
            TopKAlgorithm::ChunkedFilter => !self.can_run(cluster),
            TopKAlgorithm::Shuffle | TopKAlgorithm::RadixSelect => false,
        }
    }

    /// Takes the cheapest of the filters and of the other algorithms that pass `is_compared`.
    fn select_cheapest(
        &mut self,
        cluster: SharingParameters,
        bank_count: usize,
        is_compared: impl Fn(&Self) -> bool,
    ) {
        if self.validate_limits().is_err() || !self.has_comparisons() {
            return;
        }
        let candidates = self.iter_algorithm_choices().filter(|candidate| {
            let is_allowed = match candidate.algorithm {
                TopKAlgorithm::FilterFirst => true,
                TopKAlgorithm::ChunkedFilter => candidate.needs_chunks(cluster),
                _ => is_compared(candidate),
            };
            is_allowed && candidate.can_run(cluster)
        });
        let candidates = Vec::from_iter(candidates);
        // The filter in chunks follows the one without.
        let filter = (candidates
            .iter()
            .rfind(|candidate| candidate.is_filtered_first()))
        .filter(|filter| {
            filter.is_chunked() || self.get_result_row_count() <= MAX_UNCOUNTED_TOP_COUNT
        });
        let cheapest = filter.or_else(|| {
            let costs = (candidates.iter()).filter_map(|candidate| {
                Some((candidate.count_cost(cluster, bank_count)?, candidate))
            });
            Some(costs.min_by_key(|&(cost, _)| cost)?.1)
        });
        if let Some(cheapest) = cheapest {
            *self = cheapest.clone();
        }
    }

    /// Chunks take more rounds, so they serve only lists that are too long for one stage, and that they halve at least.
    fn needs_chunks(&self, cluster: SharingParameters) -> bool {
        let max_row_count = match cluster.is_dealt {
            true => MAX_UNCHUNKED_DEALT_ROW_COUNT,
            false if cluster.threshold > 3 => MAX_UNCHUNKED_HIGH_THRESHOLD_ROW_COUNT,
            false => MAX_UNCHUNKED_PRSS_ROW_COUNT,
        };
        self.counterparty_count > max_row_count
            && (self.find_chunk_shape(cluster.is_dealt))
                .is_some_and(|shape| 2 * shape.get_candidate_count() <= self.counterparty_count)
    }

    fn can_run(&self, cluster: SharingParameters) -> bool {
        self.validate_limits().is_ok()
            && match self.is_chunked() {
                true => self.find_chunk_shape(cluster.is_dealt).is_some(),
                false => {
                    cluster.is_dealt
                        || !Program::Report(self.clone()).has_phases()
                        || (self.get_filter_first_dimensions())
                            .is_ok_and(|dimensions| dimensions.can_prepare())
                }
            }
    }

    fn has_default_algorithm(&self) -> bool {
        self.algorithm == TopKAlgorithm::Shuffle && self.shuffle_stage_count.is_none()
    }

    /// Yields the same report with each algorithm and each shuffle network, the default first.
    pub fn iter_algorithm_choices(&self) -> impl Iterator<Item = Self> + use<> {
        use TopKAlgorithm::{ChunkedFilter, FilterFirst, RadixSelect, Shuffle};
        let networks = ClosNetwork::STAGE_COUNTS.map(|count| (Shuffle, Some(count)));
        let choices = [
            (Shuffle, None),
            (RadixSelect, None),
            (FilterFirst, None),
            (ChunkedFilter, None),
        ]
        .into_iter()
        .chain(networks);
        let report = self.clone();
        choices.map(move |(algorithm, shuffle_stage_count)| Self {
            algorithm,
            shuffle_stage_count,
            ..report.clone()
        })
    }

    /// Builds the stages of a typical run. Returns `None` if they do not exist in `cluster`.
    fn count_cost(&self, cluster: SharingParameters, bank_count: usize) -> Option<Cost> {
        let program = Program::Report(self.clone());
        let (bit_shares, max_stage_bytes) = match cluster.is_dealt {
            true => (BitShares::Bytes, MAX_DEALT_STAGE_BYTES),
            false => (BitShares::Subfield, MAX_PRSS_STAGE_BYTES),
        };
        let phases = match program.has_phases() && !cluster.is_dealt {
            true => &[Phase::Preparation, Phase::Remainder][..],
            false => &[Phase::Whole],
        };
        let (mut cost, mut multiplication_count, mut stage_bytes) = (CostEstimate::default(), 0, 0);
        let mut context = program.create_context(cluster, bank_count);
        for &phase in phases {
            // No recipient waits for the rounds of a preparation.
            (context.phase, cost.round_count) = (phase, 0);
            super::visit_typical_stages(self, &context, &mut |stage| {
                cost.add_stage(&stage);
                multiplication_count += stage.count_matrix_multiplications();
                let size_bytes = ScheduledStage::from(stage).estimate_memory_bytes(bit_shares);
                stage_bytes = stage_bytes.max(size_bytes);
            })
            .ok()?;
        }
        let layout = program.get_dealer_layout(cluster.threshold, cluster.is_dealt);
        let share_sizes = layout.into_iter().map(|part| match part.kind {
            InputKind::Bits if cluster.is_dealt => part.length,
            _ => part.get_size_bytes(),
        });
        let bundle_bytes = share_sizes.sum::<usize>() * program.get_dealer_count(cluster);
        let traffic_percent = match self.algorithm {
            _ if !cluster.is_dealt => PRSS_TRAFFIC_PERCENT,
            TopKAlgorithm::Shuffle => SHUFFLE_TRAFFIC_PERCENT,
            TopKAlgorithm::FilterFirst | TopKAlgorithm::ChunkedFilter => {
                FILTER_FIRST_TRAFFIC_PERCENT
            }
            TopKAlgorithm::RadixSelect => INTEGER_TRAFFIC_PERCENT,
        };
        let traffic_bytes =
            bundle_bytes as u64 * BUNDLE_WEIGHT_PERCENT + cost.opened_bytes * traffic_percent;
        let max_stored_bytes =
            MAX_STORED_BYTES_PER_ROW * self.counterparty_count.max(MIN_LIMITED_ROW_COUNT);
        Some(Cost {
            excess_bytes: stage_bytes.saturating_sub(max_stage_bytes)
                + bundle_bytes.saturating_sub(max_stored_bytes / cluster.party_count),
            weighted_bytes: traffic_bytes / 100
                + cost.round_count as u64 * ROUND_BYTES
                + multiplication_count / MULTIPLICATIONS_PER_BYTE,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn select_for(
        party_count: usize,
        mut parameters: ReportParameters,
    ) -> (TopKAlgorithm, Option<u8>) {
        parameters.select_algorithm(
            SharingParameters::with_default_threshold(party_count).unwrap(),
            party_count,
        );
        parameters.validate_limits().unwrap();
        (parameters.algorithm, parameters.shuffle_stage_count)
    }

    #[test]
    fn main_job_filters_first_at_every_cluster_size() {
        for party_count in [4, 11, 13, 14, 16, 20, 31, 40, 64, 100] {
            let choice = select_for(party_count, ReportParameters::new(40_000, 200));
            assert_eq!(
                choice,
                (TopKAlgorithm::FilterFirst, None),
                "{party_count} parties"
            );
        }
    }

    #[test]
    fn prss_prepares_a_list_as_long_as_its_threshold_allows() {
        use TopKAlgorithm::{ChunkedFilter, FilterFirst};
        for (party_count, row_count, expected) in [
            (11, 1 << 20, FilterFirst),
            (11, (1 << 20) + 1, ChunkedFilter),
            (13, 600_000, FilterFirst),
            (13, 600_001, ChunkedFilter),
        ] {
            let (algorithm, _) = select_for(party_count, ReportParameters::new(row_count, 200));
            assert_eq!(algorithm, expected, "{row_count} rows");
        }
    }

    #[test]
    fn a_long_list_has_chunks_that_are_prepared_unless_k_is_large() {
        let cluster = SharingParameters::new(11, 3).unwrap();
        for (top_count, is_prepared) in [(1, true), (2048, true), (2049, false), (5000, false)] {
            let mut report = ReportParameters::new(5_000_000, top_count);
            report.select_algorithm(cluster, 11);
            let stored = report.clone();
            report.adapt_algorithm(cluster);
            assert!(report.is_chunked() && report == stored, "{report:?}");
            assert_eq!(Program::Report(report).has_phases(), is_prepared);
        }
    }

    #[test]
    fn prss_replaces_a_stored_algorithm_and_keeps_the_serialized_form() {
        use TopKAlgorithm::{FilterFirst, RadixSelect, Shuffle};
        for (algorithm, shuffle_stage_count, top_count, expected) in [
            (Shuffle, None, 200, FilterFirst),
            (Shuffle, Some(5), 200, Shuffle),
            (Shuffle, None, 190_000, Shuffle),
            (RadixSelect, None, 200, RadixSelect),
            (FilterFirst, None, 200, FilterFirst),
            (FilterFirst, None, 45_000, Shuffle),
        ] {
            let stored = ReportParameters {
                algorithm,
                shuffle_stage_count,
                ..ReportParameters::new(200_000, top_count)
            };
            stored.validate_limits().unwrap();
            let mut adapted = stored.clone();
            adapted.adapt_algorithm(SharingParameters::new(11, 3).unwrap());
            assert_eq!(adapted.algorithm, expected, "{stored:?}");
            assert_eq!(postcard::to_stdvec(&adapted), postcard::to_stdvec(&stored));
        }
    }

    #[test]
    #[ignore = "second tier"]
    fn a_report_of_many_rows_shuffles_them_all_unless_a_filter_is_cheaper() {
        use TopKAlgorithm::{FilterFirst, Shuffle};
        for (row_count, top_count, expected) in [
            (3000, 3000, FilterFirst),
            (40_000, 2000, FilterFirst),
            (20_000, 20_000, Shuffle),
            (40_000, 40_000, Shuffle),
            (200_000, 20_000, Shuffle),
        ] {
            let rounded = ReportParameters {
                rounding_unit_hundredths: 100_000,
                ..ReportParameters::new(row_count, top_count)
            };
            assert_eq!(select_for(11, rounded.clone()).0, expected, "{rounded:?}");
            let mut stored = ReportParameters {
                algorithm: FilterFirst,
                ..rounded
            };
            stored.adapt_algorithm(SharingParameters::new(11, 3).unwrap());
            assert_eq!(stored.algorithm, expected, "{stored:?}");
        }
    }

    #[test]
    fn short_lists_filter_first_too() {
        for (party_count, row_count) in [
            (14, 9),
            (16, 100),
            (31, 24),
            (14, 300),
            (14, 4000),
            (100, 300),
        ] {
            let (algorithm, _) = select_for(party_count, ReportParameters::new(row_count, 5));
            assert_eq!(
                algorithm,
                TopKAlgorithm::FilterFirst,
                "{party_count} parties"
            );
        }
    }

    #[test]
    #[ignore = "second tier"]
    fn reports_that_are_too_large_to_filter_first_have_an_algorithm() {
        let ranked = ReportParameters {
            has_ranks_view: true,
            ..ReportParameters::new(70_000, 60_000)
        };
        assert_eq!(select_for(100, ranked).0, TopKAlgorithm::Shuffle);
        let half = ReportParameters::new(80_000, 50_000);
        assert_eq!(select_for(100, half).0, TopKAlgorithm::RadixSelect);
        let long = ReportParameters::new(1_000_000, 200);
        assert_eq!(select_for(100, long).0, TopKAlgorithm::ChunkedFilter);
    }

    #[test]
    #[ignore = "second tier"]
    fn a_report_with_more_ranks_than_the_radix_select_releases_gets_another_algorithm() {
        let ranked = ReportParameters {
            has_ranks_view: true,
            ..ReportParameters::new(1_000_000, 2000)
        };
        assert_ne!(select_for(100, ranked).0, TopKAlgorithm::RadixSelect);
    }
}
