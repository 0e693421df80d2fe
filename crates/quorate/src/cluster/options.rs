//! The options of a local cluster, stored in `cluster.toml`.

use std::fmt;
use std::str::FromStr;

use quorate_math::{MAX_BANK_COUNT, SharingParameters};
use quorate_node::validate_committee_size;
use serde::{Deserialize, Serialize};

use super::ClusterError;

const DEFAULT_PARTY_COUNT: usize = 11;

/// The options of `cluster up`. `None` selects the default.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, clap::Args)]
#[serde(deny_unknown_fields)]
pub struct ClusterOptions {
    /// Number of parties [default: 11]
    #[arg(long = "parties", value_name = "N")]
    pub party_count: Option<usize>,
    /// Number of banks; those after the last party run none [default: one per party]
    #[arg(long = "banks", value_name = "B")]
    pub bank_count: Option<usize>,
    /// Largest coalition that learns nothing [default: the smallest allowed]
    #[arg(long, value_name = "T")]
    pub threshold: Option<usize>,
    /// Deal the randomness even with 13 parties or fewer, where that is slower; for comparisons
    #[arg(long = "dealt")]
    #[serde(default)]
    pub is_dealt: bool,
    /// Number of parties that hold a job's live state [default: all]
    #[arg(long, value_name = "M")]
    pub committee_size: Option<usize>,
    /// Emulated one-way latency, drawn once for each pair of organizations
    #[arg(long, value_name = "A-B")]
    pub latency_ms: Option<LatencyRange>,
    /// Emulated cap on each party's total traffic in each direction
    #[arg(long, value_name = "B")]
    pub bandwidth_mbit: Option<f64>,
    /// Seed of the latencies; keys never depend on it [default: 0]
    #[arg(long, value_name = "S")]
    #[serde(with = "seed_text", default)]
    pub seed: Option<u64>,
    /// Whether the banks consent to follow-ups, which delays the archiving of every job by an hour.
    #[arg(skip = true)]
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub allows_follow_ups: bool,
}

impl ClusterOptions {
    /// Returns whether links are emulated.
    pub fn has_emulation(&self) -> bool {
        self.latency_ms.is_some() || self.bandwidth_mbit.is_some()
    }

    /// Checks that each option that is set equals that of the `existing` cluster.
    pub fn verify_compatible(&self, existing: &Self) -> Result<(), ClusterError> {
        fn verify_option<T: PartialEq + fmt::Display>(
            flag: &str,
            requested: Option<T>,
            existing: Option<T>,
        ) -> Result<(), ClusterError> {
            match requested {
                Some(requested) if Some(&requested) != existing.as_ref() => {
                    Err(ClusterError::Usage(format!(
                        "{flag} {requested} differs from the existing cluster's value: {}",
                        existing.map_or("none".to_owned(), |value| value.to_string())
                    )))
                }
                _ => Ok(()),
            }
        }
        verify_option("--parties", self.party_count, existing.party_count)?;
        verify_option(
            "--banks",
            self.bank_count,
            existing.bank_count.or(existing.party_count),
        )?;
        verify_option(
            "--dealt",
            self.is_dealt.then_some(true),
            Some(existing.is_dealt),
        )?;
        verify_option("--threshold", self.threshold, existing.threshold)?;
        verify_option(
            "--committee-size",
            self.committee_size,
            existing.committee_size,
        )?;
        verify_option("--latency-ms", self.latency_ms, existing.latency_ms)?;
        verify_option(
            "--bandwidth-mbit",
            self.bandwidth_mbit,
            existing.bandwidth_mbit,
        )?;
        verify_option("--seed", self.seed, existing.seed)
    }

    /// Validates the options and fills in the defaults.
    pub fn resolve_defaults(&self) -> Result<(Self, SharingParameters), ClusterError> {
        let party_count = self.party_count.unwrap_or(DEFAULT_PARTY_COUNT);
        let parameters = match self.threshold {
            Some(threshold) => SharingParameters::new(party_count, threshold),
            None => SharingParameters::with_default_threshold(party_count),
        }
        .and_then(|parameters| match self.is_dealt {
            true => parameters.with_dealt_randomness(),
            false => Ok(parameters),
        })
        .map_err(|error| ClusterError::Usage(error.to_string()))?;
        validate_committee_size(self.committee_size, parameters).map_err(ClusterError::Usage)?;
        let bank_count = self.bank_count.unwrap_or(party_count);
        if !(party_count..=MAX_BANK_COUNT).contains(&bank_count) {
            return Err(ClusterError::Usage(format!(
                "--banks is {bank_count}; expected {party_count}, the number of parties, to {MAX_BANK_COUNT}"
            )));
        }
        let resolved = Self {
            bank_count: (bank_count != party_count).then_some(bank_count),
            party_count: Some(party_count),
            threshold: Some(parameters.threshold),
            is_dealt: parameters.is_dealt,
            committee_size: self.committee_size.or(Some(party_count)),
            seed: self.seed.or(Some(0)),
            ..*self
        };
        Ok((resolved, parameters))
    }
}

/// TOML integers are signed, so the seed is stored as text.
mod seed_text {
    use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};

    pub(super) fn serialize<S: Serializer>(
        seed: &Option<u64>,
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        seed.map(|seed| seed.to_string()).serialize(serializer)
    }

    pub(super) fn deserialize<'de, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<Option<u64>, D::Error> {
        String::deserialize(deserializer)?
            .parse()
            .map(Some)
            .map_err(D::Error::custom)
    }
}

/// A range of one-way latencies, written `20-150` or `50`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, derive_more::Display)]
#[serde(deny_unknown_fields)]
#[display("{min_ms}-{max_ms}")]
pub struct LatencyRange {
    /// The lowest latency.
    pub min_ms: f64,
    /// The highest latency.
    pub max_ms: f64,
}

impl LatencyRange {
    /// The links of the demo and the benchmarks.
    pub const WIDE_AREA: Self = Self {
        min_ms: 20.0,
        max_ms: 150.0,
    };
}

impl FromStr for LatencyRange {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (min_text, max_text) = text.split_once('-').unwrap_or((text, text));
        match (
            min_text.trim().parse::<f64>(),
            max_text.trim().parse::<f64>(),
        ) {
            (Ok(min_ms), Ok(max_ms)) if min_ms <= max_ms && max_ms.is_finite() => {
                Ok(Self { min_ms, max_ms })
            }
            _ => Err("expected milliseconds, such as 50, or an ascending range, such as 20-150"),
        }
    }
}
