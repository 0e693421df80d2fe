//! One job at 100 parties: without faults, with 33 parties down, and with random stalls.

use std::time::Duration;

use quorate::cluster::LocalCluster;
use rand_chacha::ChaCha8Rng;

use crate::faults::{Faults, Outage, draw_fault_targets, draw_outages};
use crate::measurement::{Measurement, Summary};
use crate::options::Options;
use crate::scenarios::{MAX_SLOWDOWN, run_round};

/// The faults of one round.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Variant {
    /// No faults
    Healthy,
    /// n-(2t+1) parties are killed or frozen after a third of the healthy round's time
    Down,
    /// Each party is frozen for 2 s with probability 1% per 100 ms
    Stalls,
}

impl Variant {
    pub fn draw_faults(
        self,
        cluster: &LocalCluster,
        slack: usize,
        outage_delay: Duration,
        random: &mut ChaCha8Rng,
    ) -> Faults {
        match self {
            Self::Healthy => Faults::None,
            Self::Down => {
                let targets = draw_fault_targets(cluster, random);
                let outages =
                    draw_outages(&targets[..slack], &[Outage::Kill, Outage::Freeze], random);
                Faults::Outages(outage_delay, outages)
            }
            Self::Stalls => Faults::Stalls {
                slow_and_killed: None,
                random: Box::new(random.clone()),
            },
        }
    }

    fn get_figure_name(self) -> &'static str {
        match self {
            Self::Healthy => "healthy_max_seconds",
            Self::Down => "down_max_seconds",
            Self::Stalls => "stalls_max_seconds",
        }
    }
}

/// Runs each variant on the same links and data. The resource figures are those of the first.
pub async fn run_hundred(options: &Options) -> anyhow::Result<Summary> {
    let mut measurement = Measurement::default();
    for index in 0..options.rounds.unwrap_or(1) {
        let seed = options.seed.wrapping_mul(1000).wrapping_add(index);
        let mut healthy_seconds = None;
        for (position, &variant) in options.variants.iter().enumerate() {
            let options = Options {
                variants: vec![variant],
                outage_delay: Duration::from_secs_f64(healthy_seconds.unwrap_or(0.0) / 3.0),
                ..options.clone()
            };
            let round = run_round(&options, seed, variant != Variant::Healthy).await?;
            let seconds = round.get_percentile_seconds(1.0);
            eprintln!("round {}, {variant:?}: {seconds:.2} s", index + 1);
            measurement.add_to_maximum(variant.get_figure_name(), [seconds]);
            if variant == Variant::Healthy {
                healthy_seconds = Some(seconds);
            } else if healthy_seconds.is_some_and(|healthy| seconds > MAX_SLOWDOWN * healthy) {
                measurement.violations.push(format!(
                    "P3: round {} took {seconds:.2} s with {variant:?}",
                    index + 1
                ));
            }
            match position {
                0 => measurement.merge_round(round),
                _ => measurement.wrong_count += round.wrong_count,
            }
        }
    }
    Ok(measurement.build_summary(options.scenario))
}
