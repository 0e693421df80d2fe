//! Collects the figures of all rounds of a scenario.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::time::Duration;

use serde::Serialize;

use crate::options::Scenario;

/// The samples of one or more rounds.
#[derive(Default)]
pub struct Measurement {
    /// For each job, the time from due to the result.
    pub job_seconds: Vec<f64>,
    pub wrong_count: usize,
    /// The promises that a round broke.
    pub violations: Vec<String>,
    /// Figures whose mean is reported.
    means: BTreeMap<String, Vec<f64>>,
    /// Figures whose maximum is reported.
    maxima: BTreeMap<String, Vec<f64>>,
    /// Durations in seconds whose percentiles are reported.
    durations: BTreeMap<&'static str, Vec<f64>>,
}

/// The output of a scenario.
#[derive(Serialize)]
pub struct Summary {
    scenario: Scenario,
    job_count: usize,
    wrong_count: usize,
    violations: Vec<String>,
    p50_seconds: f64,
    p99_seconds: f64,
    max_seconds: f64,
    #[serde(flatten)]
    figures: BTreeMap<String, f64>,
    job_seconds: Vec<f64>,
    #[serde(flatten)]
    durations: BTreeMap<String, Vec<f64>>,
}

impl Measurement {
    /// Adds samples of a figure whose mean is reported.
    pub fn add_to_mean(&mut self, name: &str, samples: impl IntoIterator<Item = f64>) {
        self.means
            .entry(name.to_owned())
            .or_default()
            .extend(samples);
    }

    /// Adds samples of a figure whose maximum is reported.
    pub fn add_to_maximum(&mut self, name: &str, samples: impl IntoIterator<Item = f64>) {
        self.maxima
            .entry(name.to_owned())
            .or_default()
            .extend(samples);
    }

    /// Adds a sample of a duration whose percentiles are reported.
    pub fn add_duration(&mut self, name: &'static str, duration: Duration) {
        let samples = self.durations.entry(name).or_default();
        samples.push(duration.as_secs_f64());
    }

    /// Returns the largest sample of the duration `name`.
    pub fn get_longest_seconds(&self, name: &str) -> f64 {
        (self.durations.get(name)).map_or(0.0, |samples| find_maximum(samples))
    }

    /// Adds only the wrong results and the violations of `other`.
    pub fn merge_failures(&mut self, other: Self) {
        self.wrong_count += other.wrong_count;
        self.violations.extend(other.violations);
    }

    /// Adds everything that `other` has measured.
    pub fn merge_round(&mut self, other: Self) {
        self.job_seconds.extend(other.job_seconds);
        self.wrong_count += other.wrong_count;
        self.violations.extend(other.violations);
        for (name, samples) in other.durations {
            self.durations.entry(name).or_default().extend(samples);
        }
        other
            .means
            .into_iter()
            .for_each(|(name, samples)| self.add_to_mean(&name, samples));
        other
            .maxima
            .into_iter()
            .for_each(|(name, samples)| self.add_to_maximum(&name, samples));
    }

    /// Returns the job time that a `fraction` of the jobs do not exceed, by nearest rank.
    pub fn get_percentile_seconds(&self, fraction: f64) -> f64 {
        compute_percentile(&self.job_seconds, fraction)
    }

    /// Reduces the samples to the reported figures.
    pub fn build_summary(self, scenario: Scenario) -> Summary {
        let means = self
            .means
            .iter()
            .map(|(name, samples)| (name.clone(), compute_mean(samples)));
        let maxima = self
            .maxima
            .iter()
            .map(|(name, samples)| (name.clone(), find_maximum(samples)));
        let percentiles = self.durations.iter().flat_map(|(name, samples)| {
            [("p50", 0.5), ("p99", 0.99), ("max", 1.0)].map(|(label, fraction)| {
                (
                    format!("{name}_{label}_seconds"),
                    compute_percentile(samples, fraction),
                )
            })
        });
        let durations = self.durations.iter().map(|(name, samples)| {
            let samples = samples.iter().copied().map(round_figure);
            (format!("{name}_seconds"), samples.collect())
        });
        Summary {
            scenario,
            job_count: self.job_seconds.len(),
            wrong_count: self.wrong_count,
            p50_seconds: round_figure(self.get_percentile_seconds(0.5)),
            p99_seconds: round_figure(self.get_percentile_seconds(0.99)),
            max_seconds: round_figure(self.get_percentile_seconds(1.0)),
            figures: means
                .chain(maxima)
                .chain(percentiles)
                .map(|(name, value)| (name, round_figure(value)))
                .collect(),
            job_seconds: self.job_seconds.iter().copied().map(round_figure).collect(),
            durations: durations.collect(),
            violations: self.violations,
        }
    }
}

impl Summary {
    /// Returns whether every result was right and no promise was broken.
    pub fn has_passed(&self) -> bool {
        self.wrong_count == 0 && self.violations.is_empty()
    }

    /// Returns one line per figure, with the job times last.
    pub fn format_table(&self) -> Result<String, std::fmt::Error> {
        let totals = [
            ("job_count", self.job_count as f64),
            ("wrong_count", self.wrong_count as f64),
            ("p50_seconds", self.p50_seconds),
            ("p99_seconds", self.p99_seconds),
            ("max_seconds", self.max_seconds),
        ];
        let mut text = String::new();
        for (name, value) in self
            .figures
            .iter()
            .map(|(name, &value)| (name.as_str(), value))
            .chain(totals)
        {
            writeln!(text, "{name:34} {value}")?;
        }
        for violation in &self.violations {
            writeln!(text, "violation: {violation}")?;
        }
        Ok(text.trim_end().to_owned())
    }
}

pub fn compute_mean(samples: &[f64]) -> f64 {
    samples.iter().sum::<f64>() / samples.len().max(1) as f64
}

pub fn find_maximum(samples: &[f64]) -> f64 {
    samples.iter().copied().fold(0.0, f64::max)
}

fn compute_percentile(samples: &[f64], fraction: f64) -> f64 {
    let mut sorted = samples.to_vec();
    sorted.sort_by(f64::total_cmp);
    let rank = (fraction * sorted.len() as f64).ceil() as usize;
    (sorted.get(rank.saturating_sub(1)).copied()).unwrap_or_default()
}

fn round_figure(value: f64) -> f64 {
    (value * 1000.0).round() / 1000.0
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn p99_of_300_jobs_is_the_fourth_slowest() {
        let job_seconds = (1..=300).rev().map(f64::from).collect();
        let measurement = Measurement {
            job_seconds,
            ..Measurement::default()
        };
        assert_eq!(measurement.get_percentile_seconds(0.99), 297.0);
        assert_eq!(measurement.get_percentile_seconds(0.5), 150.0);
    }
}
