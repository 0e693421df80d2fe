//! Chooses the top-k algorithm for a cluster. `journal/top-k-by-size.md` has the measurements.

use quorate_math::SharingParameters;

use super::clos::ClosNetwork;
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

/// What a candidate costs with dealt randomness. The earlier field decides first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct DealtCost {
    exceeds_storage_limit: bool,
    /// A party's traffic, with the bundles and the rounds converted to bytes.
    weighted_bytes: u64,
}

impl ReportParameters {
    /// Selects the algorithm for `cluster`, unless the caller has chosen one. With PRSS it is the default
    /// shuffle, and with dealt randomness the report filters first. Only if that shuffles too many rows or
    /// exceeds its memory limit does the algorithm with the least traffic replace it: one within its
    /// storage limit, if there is any.
    pub fn select_algorithm(&mut self, cluster: SharingParameters) {
        let is_chosen =
            self.algorithm != TopKAlgorithm::Shuffle || self.shuffle_stage_count.is_some();
        if is_chosen {
            return;
        }
        let filtered = Self {
            algorithm: TopKAlgorithm::FilterFirst,
            ..self.clone()
        };
        if !cluster.is_dealt {
            if self.has_comparisons()
                && filtered
                    .find_bundle_layout(cluster.threshold, false)
                    .is_some()
            {
                *self = filtered;
            }
            return;
        }
        if self.has_comparisons()
            && (self.get_filter_first_shape()).is_ok_and(|shape| shape.has_small_shuffle())
            && (filtered.estimate_dealt_cost(cluster))
                .is_some_and(|cost| !cost.exceeds_storage_limit)
        {
            *self = filtered;
            return;
        }
        let costs = (self.iter_algorithm_choices())
            .filter_map(|candidate| Some((candidate.estimate_dealt_cost(cluster)?, candidate)));
        if let Some((_, cheapest)) = costs.min_by_key(|&(cost, _)| cost) {
            *self = cheapest;
        }
    }

    /// Yields the same report with each algorithm and each shuffle network, the default first.
    pub fn iter_algorithm_choices(&self) -> impl Iterator<Item = Self> + use<> {
        use TopKAlgorithm::{FilterFirst, RadixSelect, Shuffle};
        let networks = ClosNetwork::STAGE_COUNTS.map(|count| (Shuffle, Some(count)));
        let choices = [(Shuffle, None), (RadixSelect, None), (FilterFirst, None)]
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
    fn estimate_dealt_cost(&self, cluster: SharingParameters) -> Option<DealtCost> {
        let program = Program::Report(self.clone());
        let cost = program
            .estimate_cost(&program.create_context(cluster, cluster.party_count))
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
            TopKAlgorithm::FilterFirst => FILTER_FIRST_TRAFFIC_PERCENT,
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
        parameters
            .select_algorithm(SharingParameters::with_default_threshold(party_count).unwrap());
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
        assert_eq!(select_for(100, long).0, TopKAlgorithm::RadixSelect);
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
