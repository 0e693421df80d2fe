//! The number of parties and the threshold.

use serde::{Deserialize, Serialize};

/// The largest supported cluster.
pub const MAX_PARTY_COUNT: usize = 100;

/// The largest number of banks, which supply inputs and need not hold shares.
pub const MAX_BANK_COUNT: usize = 2048;
/// The largest cluster that uses pseudorandom secret sharing.
pub const MAX_PRSS_PARTY_COUNT: usize = 13;
/// The most secrets of one packed sharing.
pub const MAX_LANE_COUNT: usize = 8;
const MIN_PARTY_COUNT: usize = 3;

/// Why a pair of party count and threshold is refused.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ParameterError {
    /// The party count is outside the supported range.
    #[error("a cluster has {MIN_PARTY_COUNT} to {MAX_PARTY_COUNT} parties, not {0}")]
    PartyCount(usize),
    /// A quorum would be larger than the cluster.
    #[error("threshold {threshold} is too high for {party_count} parties: a multiplication needs a quorum of 2t+1 parties, so the maximum is {}", (.party_count - 1) / 2)]
    ThresholdTooHigh {
        /// The requested party count.
        party_count: usize,
        /// The requested threshold.
        threshold: usize,
    },
    /// Two quorums would have too few parties in common.
    #[error("threshold {threshold} is too low for {party_count} parties: {}, so the minimum is {}", describe_overlap(*.party_count), SharingParameters::get_default_threshold(*.party_count))]
    ThresholdTooLow {
        /// The requested party count.
        party_count: usize,
        /// The requested threshold.
        threshold: usize,
    },
    /// Dealt randomness was requested with a threshold that only PRSS allows.
    #[error("threshold {threshold} is too low for {party_count} parties: {DEALT_OVERLAP}")]
    ThresholdTooLowForDealing {
        /// The requested party count.
        party_count: usize,
        /// The requested threshold.
        threshold: usize,
    },
}

const DEALT_OVERLAP: &str =
    "with dealt randomness two quorums of 2t+1 must share t+1 parties (n <= 3t+1)";

fn describe_overlap(party_count: usize) -> &'static str {
    if party_count <= MAX_PRSS_PARTY_COUNT {
        "two quorums of 2t+1 must intersect (n <= 4t), or one job ID could run on two input sets"
    } else {
        DEALT_OVERLAP
    }
}

/// An allowed pair of party count n and threshold t. Deserialization validates it too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "UncheckedParameters")]
#[non_exhaustive]
pub struct SharingParameters {
    /// The number of parties, n.
    pub party_count: usize,
    /// The largest coalition that learns nothing, t.
    pub threshold: usize,
    /// Whether the randomness is dealt, as it always is above 13 parties, or comes from PRSS.
    pub is_dealt: bool,
    /// The number of secrets per polynomial, k. It is 1 except after [`Self::with_lane_count`], and is not serialized.
    #[serde(skip)]
    pub lane_count: usize,
}

#[derive(Deserialize)]
struct UncheckedParameters {
    party_count: usize,
    threshold: usize,
    #[serde(default)]
    is_dealt: bool,
}

impl TryFrom<UncheckedParameters> for SharingParameters {
    type Error = ParameterError;

    fn try_from(unchecked: UncheckedParameters) -> Result<Self, ParameterError> {
        let parameters = Self::new(unchecked.party_count, unchecked.threshold)?;
        match unchecked.is_dealt {
            true => parameters.with_dealt_randomness(),
            false => Ok(parameters),
        }
    }
}

impl SharingParameters {
    /// Accepts `2t+1 <= n <= 4t` up to 13 parties and `2t+1 <= n <= 3t+1` above.
    pub fn new(party_count: usize, threshold: usize) -> Result<Self, ParameterError> {
        if !(MIN_PARTY_COUNT..=MAX_PARTY_COUNT).contains(&party_count) {
            Err(ParameterError::PartyCount(party_count))
        } else if threshold > (party_count - 1) / 2 {
            Err(ParameterError::ThresholdTooHigh {
                party_count,
                threshold,
            })
        } else if threshold < Self::get_default_threshold(party_count) {
            Err(ParameterError::ThresholdTooLow {
                party_count,
                threshold,
            })
        } else {
            Ok(Self {
                party_count,
                threshold,
                is_dealt: party_count > MAX_PRSS_PARTY_COUNT,
                lane_count: 1,
            })
        }
    }

    /// Selects dealt randomness at any size, which requires `n <= 3t+1`.
    ///
    /// Up to 13 parties this is off by default, because PRSS sends nothing and is faster. It serves
    /// tests and the comparison in `journal/dealt-randomness.md`.
    pub fn with_dealt_randomness(self) -> Result<Self, ParameterError> {
        let Self {
            party_count,
            threshold,
            ..
        } = self;
        if party_count > 3 * threshold + 1 {
            return Err(ParameterError::ThresholdTooLowForDealing {
                party_count,
                threshold,
            });
        }
        Ok(Self {
            is_dealt: true,
            ..self
        })
    }

    /// Uses the smallest allowed threshold, which tolerates the most unresponsive parties.
    pub fn with_default_threshold(party_count: usize) -> Result<Self, ParameterError> {
        Self::new(party_count, Self::get_default_threshold(party_count))
    }

    /// Returns the smallest allowed threshold for `party_count` parties.
    pub fn get_default_threshold(party_count: usize) -> usize {
        if party_count <= MAX_PRSS_PARTY_COUNT {
            party_count.div_ceil(4)
        } else {
            (party_count - 1).div_ceil(3)
        }
    }

    /// Returns the parameters of packed sharings with `lane_count` secrets each, if the cluster has enough
    /// parties to multiply them.
    pub fn with_lane_count(self, lane_count: usize) -> Option<Self> {
        let max_lane_count = (self.party_count.div_ceil(2) - self.threshold).min(MAX_LANE_COUNT);
        (1..=max_lane_count)
            .contains(&lane_count)
            .then_some(Self { lane_count, ..self })
    }

    /// Returns the degree of a sharing: t, or t+k-1 with k lanes.
    pub fn get_degree(self) -> usize {
        self.threshold + self.lane_count - 1
    }

    /// Returns the number of shares that open a product: 2t+1, and two more for each further lane.
    pub fn get_quorum_size(self) -> usize {
        2 * self.get_degree() + 1
    }

    /// Returns whether the cluster is small enough for pseudorandom secret sharing.
    pub fn supports_prss(self) -> bool {
        self.party_count <= MAX_PRSS_PARTY_COUNT
    }
}
