//! Chooses the top-k algorithm for a cluster. `journal/top-k-by-size.md` has the measurements.

use quorate_math::SharingParameters;

use super::clos::ClosNetwork;
use super::filter_first::Dimensions;
use super::parameters::{ReportParameters, TopKAlgorithm};
use crate::{InputKind, Program};

/// Bytes that a party sends per 100 opened bytes with dealt randomness. A mask of bits is dealt as
/// one byte per bit.
const INTEGER_TRAFFIC_PERCENT: u64 = 550;
const SHUFFLE_TRAFFIC_PERCENT: u64 = 1100;
const FILTER_FIRST_TRAFFIC_PERCENT: u64 = 1600;
/// A byte of a dealer's bundle is sent once, before the job is due. It counts more because it is held
/// until then, and because spare dealers send bundles too.
const BUNDLE_WEIGHT_PERCENT: u64 = 150;
/// What a round counts as. Overlapping jobs hide latency, so this is well below what a link
/// carries in that time.
const ROUND_BYTES: u64 = 2 << 20;
/// The bundle shares of a shuffle per counterparty that all parties together should hold at most. With this
/// limit, 30 jobs of 40,000 counterparties take under 35 GB.
const MAX_STORED_BYTES_PER_ROW: usize = 28 << 10;
/// A shorter list may store as much as one of this length. Padding dominates its shares, and the
/// radix select would take several times its rounds.
const MIN_LIMITED_ROW_COUNT: usize = 40_000;
/// Filter first converts all rows in one stage, whose segment has up to 6 times its opened bytes.
const MAX_FILTER_FIRST_BYTES: u64 = 150 << 20;
/// The longest lists that a party filters at once within the default memory budget.
const MAX_UNCHUNKED_PRSS_ROW_COUNT: usize = 600_000;
const MAX_UNCHUNKED_DEALT_ROW_COUNT: usize = 200_000;

/// What a candidate costs with dealt randomness. The earlier field decides first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct DealtCost {
    exceeds_storage_limit: bool,
    /// A party's traffic, with the bundles and the rounds converted to bytes.
    weighted_bytes: u64,
}

impl ReportParameters {
    /// Selects the algorithm for `bank_count` banks in `cluster`, unless the caller has chosen one. A report filters
    /// first if it can. Otherwise it shuffles all rows with PRSS, and takes the algorithm with the least traffic with
    /// dealt randomness: one within its storage limit, if there is any.
    pub fn select_algorithm(&mut self, cluster: SharingParameters, bank_count: usize) {
        if !self.has_default_algorithm() {
            return;
        }
        if let Some(algorithm) = self.choose_filter(cluster, bank_count) {
            self.algorithm = algorithm;
            return;
        }
        let is_compared = |candidate: &Self| {
            cluster.is_dealt && candidate.algorithm != TopKAlgorithm::ChunkedFilter
        };
        let costs = (self.iter_algorithm_choices().filter(is_compared)).filter_map(|candidate| {
            Some((
                candidate.estimate_dealt_cost(cluster, bank_count)?,
                candidate,
            ))
        });
        if let Some((_, cheapest)) = costs.min_by_key(|&(cost, _)| cost) {
            *self = cheapest;
        }
    }

    /// Replaces the algorithm of a stored specification, alike at every party, if this compiler lacks it or cannot
    /// run it in `cluster`. The default shuffle, which releases up to 0.3.0 chose with PRSS, filters first instead.
    pub fn adapt_algorithm(&mut self, cluster: SharingParameters) {
        let stored_number = self.get_stored_algorithm_number();
        // The number of banks can change while a job is open, and the parties must agree.
        let bank_count = cluster.party_count;
        if self.unavailable_algorithm_number.is_some() {
            self.select_algorithm(cluster, bank_count);
        } else if self.validate_limits().is_err() {
            return;
        } else if self.has_default_algorithm()
            && let Some(algorithm) = self.choose_filter(cluster, bank_count)
        {
            self.algorithm = algorithm;
        } else if self.is_filtered_first()
            && !self.is_chunked()
            && !cluster.is_dealt
            && !self.should_filter_first(cluster, bank_count)
        {
            self.algorithm = TopKAlgorithm::Shuffle;
        }
        if self.algorithm as u32 != stored_number {
            self.unavailable_algorithm_number = Some(stored_number);
        }
    }

    /// Returns the filter that suits the report, if any does.
    fn choose_filter(
        &self,
        cluster: SharingParameters,
        bank_count: usize,
    ) -> Option<TopKAlgorithm> {
        match self.should_filter_chunks(cluster) {
            true => Some(TopKAlgorithm::ChunkedFilter),
            false => (self.should_filter_first(cluster, bank_count))
                .then_some(TopKAlgorithm::FilterFirst),
        }
    }

    /// Chunks take more rounds, so they serve only lists that are too long for one stage, and that they halve at least.
    fn should_filter_chunks(&self, cluster: SharingParameters) -> bool {
        let max_row_count = match cluster.is_dealt {
            true => MAX_UNCHUNKED_DEALT_ROW_COUNT,
            false => MAX_UNCHUNKED_PRSS_ROW_COUNT,
        };
        let chunked = Self {
            algorithm: TopKAlgorithm::ChunkedFilter,
            ..self.clone()
        };
        self.counterparty_count > max_row_count
            && chunked.validate_limits().is_ok()
            && (chunked.find_chunk_shape(cluster.is_dealt))
                .is_some_and(|shape| 2 * shape.get_candidate_count() <= self.counterparty_count)
    }

    /// With dealt randomness, another algorithm can be better if too many rows are shuffled or converted at once.
    fn should_filter_first(&self, cluster: SharingParameters, bank_count: usize) -> bool {
        let filtered = Self {
            algorithm: TopKAlgorithm::FilterFirst,
            ..self.clone()
        };
        let is_suitable = |dimensions: Dimensions| match cluster.is_dealt {
            // No other algorithm avoids the stage that computes wide keys.
            _ if dimensions.has_wide_keys => dimensions.shape.has_small_shuffle(),
            true => {
                dimensions.shape.has_small_shuffle()
                    && (filtered.estimate_dealt_cost(cluster, bank_count))
                        .is_some_and(|cost| !cost.exceeds_storage_limit)
            }
            false => dimensions.can_prepare(),
        };
        self.has_comparisons()
            && self.validate_limits().is_ok()
            && self.get_filter_first_dimensions().is_ok_and(is_suitable)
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

    /// Returns `None` if the parameters are invalid.
    fn estimate_dealt_cost(
        &self,
        cluster: SharingParameters,
        bank_count: usize,
    ) -> Option<DealtCost> {
        let program = Program::Report(self.clone());
        let cost = program
            .estimate_cost(&program.create_context(cluster, bank_count))
            .ok()?;
        let share_sizes = (program
            .get_dealer_layout(cluster.threshold, cluster.is_dealt)
            .into_iter())
        .map(|part| match part.kind {
            InputKind::Bits => part.length,
            InputKind::Integers => part.get_size_bytes(),
        });
        let bundle_bytes = share_sizes.sum::<usize>() * program.get_dealer_count(cluster);
        let traffic_percent = match self.algorithm {
            TopKAlgorithm::Shuffle => SHUFFLE_TRAFFIC_PERCENT,
            TopKAlgorithm::FilterFirst | TopKAlgorithm::ChunkedFilter => {
                FILTER_FIRST_TRAFFIC_PERCENT
            }
            TopKAlgorithm::RadixSelect => INTEGER_TRAFFIC_PERCENT,
        };
        let weighted_bytes =
            bundle_bytes as u64 * BUNDLE_WEIGHT_PERCENT + cost.opened_bytes * traffic_percent;
        let max_stored_bytes =
            MAX_STORED_BYTES_PER_ROW * self.counterparty_count.max(MIN_LIMITED_ROW_COUNT);
        Some(DealtCost {
            exceeds_storage_limit: match self.algorithm {
                TopKAlgorithm::FilterFirst => cost.opened_bytes > MAX_FILTER_FIRST_BYTES,
                _ => bundle_bytes * cluster.party_count > max_stored_bytes,
            },
            weighted_bytes: weighted_bytes / 100 + cost.round_count as u64 * ROUND_BYTES,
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
