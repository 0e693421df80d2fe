//! Chooses the top-k algorithm for a cluster. `journal/top-k-by-size.md` has the measurements.

use quorate_math::SharingParameters;

use super::clos::ClosNetwork;
use super::parameters::{ReportParameters, TopKAlgorithm};
use crate::{InputKind, Program};

/// Bytes that a party sends per 100 opened bytes with dealt randomness. A mask of bits is dealt as
/// one byte per bit.
const INTEGER_TRAFFIC_PERCENT: u64 = 550;
const BINARY_TRAFFIC_PERCENT: u64 = 1100;
/// A byte of a dealer's bundle is sent once, before the job is due. It counts more because it is held
/// until then, and because spare dealers send bundles too.
const BUNDLE_WEIGHT_PERCENT: u64 = 150;
/// What a round counts as. Overlapping jobs hide latency, so this is well below what a link
/// carries in that time.
const ROUND_BYTES: u64 = 2 << 20;
/// The bundle shares per counterparty that all parties together should hold at most. With this
/// limit, 30 jobs of 40,000 counterparties take under 35 GB.
const MAX_STORED_BYTES_PER_ROW: usize = 28 << 10;
/// A shorter list may store as much as one of this length. Padding dominates its shares, and the
/// radix select would take several times its rounds.
const MIN_LIMITED_ROW_COUNT: usize = 40_000;

/// What a candidate costs with dealt randomness. The earlier field decides first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct DealtCost {
    exceeds_storage_limit: bool,
    /// A party's traffic, with the bundles and the rounds converted to bytes.
    weighted_bytes: u64,
}

impl ReportParameters {
    /// Selects the algorithm, and the shuffle network, with the least traffic for `cluster` among
    /// those whose bundle shares are within the storage limit, or among all if none is. It keeps what
    /// the caller has chosen. With PRSS the result is always the default shuffle.
    pub fn select_algorithm(&mut self, cluster: SharingParameters) {
        let is_chosen =
            self.algorithm != TopKAlgorithm::Shuffle || self.shuffle_stage_count.is_some();
        if is_chosen || !cluster.is_dealt {
            return;
        }
        let shuffles = ClosNetwork::STAGE_COUNTS.map(|count| Self {
            shuffle_stage_count: Some(count),
            ..self.clone()
        });
        let radix_select = Self {
            algorithm: TopKAlgorithm::RadixSelect,
            ..self.clone()
        };
        let candidates = [self.clone(), radix_select].into_iter().chain(shuffles);
        let costs = candidates
            .filter_map(|candidate| Some((candidate.estimate_dealt_cost(cluster)?, candidate)));
        if let Some((_, cheapest)) = costs.min_by_key(|&(cost, _)| cost) {
            *self = cheapest;
        }
    }

    /// Returns `None` if the parameters are invalid.
    fn estimate_dealt_cost(&self, cluster: SharingParameters) -> Option<DealtCost> {
        let program = Program::Report(self.clone());
        let cost = program
            .estimate_cost(&program.create_context(cluster))
            .ok()?;
        let share_sizes =
            (self.get_dealer_layout(cluster.threshold).into_iter()).map(|part| match part.kind {
                InputKind::Bits => part.length,
                InputKind::Integers => part.get_size_bytes(),
            });
        let bundle_bytes = share_sizes.sum::<usize>() * program.get_dealer_count(cluster);
        let traffic_percent = match self.algorithm {
            TopKAlgorithm::Shuffle | TopKAlgorithm::Tournament => BINARY_TRAFFIC_PERCENT,
            TopKAlgorithm::RadixSelect => INTEGER_TRAFFIC_PERCENT,
        };
        let weighted_bytes =
            bundle_bytes as u64 * BUNDLE_WEIGHT_PERCENT + cost.opened_bytes * traffic_percent;
        Some(DealtCost {
            exceeds_storage_limit: bundle_bytes * cluster.party_count
                > MAX_STORED_BYTES_PER_ROW * self.counterparty_count.max(MIN_LIMITED_ROW_COUNT),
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
    fn main_job_uses_the_shuffle_in_small_clusters_and_the_radix_select_in_large_ones() {
        use TopKAlgorithm::{RadixSelect, Shuffle};
        for (party_counts, expected) in [
            (&[11][..], (Shuffle, None)),
            (&[14, 16], (Shuffle, Some(5))),
            (&[17, 20], (Shuffle, Some(7))),
            (&[21, 22, 31, 40, 64, 100], (RadixSelect, None)),
        ] {
            for &party_count in party_counts {
                let choice = select_for(party_count, ReportParameters::new(40_000, 200));
                assert_eq!(choice, expected, "{party_count} parties");
            }
        }
    }

    #[test]
    fn short_lists_keep_the_shuffle() {
        for (party_count, row_count) in [(14, 9), (16, 100), (31, 24), (31, 300)] {
            let (algorithm, _) = select_for(party_count, ReportParameters::new(row_count, 5));
            assert_eq!(algorithm, TopKAlgorithm::Shuffle, "{party_count} parties");
        }
    }

    #[test]
    fn options_that_the_radix_select_lacks_keep_the_shuffle() {
        let parameters = ReportParameters {
            has_ranks_view: true,
            ..ReportParameters::new(4_000, 2_000)
        };
        assert_eq!(select_for(100, parameters).0, TopKAlgorithm::Shuffle);
    }
}
