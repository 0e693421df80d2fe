//! Times one party's evaluation of the concentration report, with all parties on one thread.
//!
//! Usage: `cargo run --release --example evaluation_profile [PARTIES] [COUNTERPARTIES] [JOBS] [PREPARED]`,
//! where `PREPARED` is 0 for jobs without a preparation.

#[path = "../tests/evaluation/cluster.rs"]
mod cluster;
#[path = "../tests/evaluation/report_job.rs"]
mod report_job;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::num::ParseIntError;
use std::sync::Arc;
use std::time::{Duration, Instant};

use cluster::{Hooks, Party, Phase};
use quorate_circuit::machine::{BitShares, ScheduledStage};
use quorate_circuit::stage::Stage;
use report_job::ReportJob;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// The time of each party, by stage index and phase.
#[derive(Default)]
struct Timer(RefCell<BTreeMap<(usize, Phase), BTreeMap<usize, Duration>>>);

impl Hooks for Timer {
    fn run_phase<T>(&self, party: &Party, phase: Phase, work: impl FnOnce() -> T) -> T {
        let start = Instant::now();
        let output = work();
        let mut times = self.0.borrow_mut();
        let party_times = times
            .entry((party.checkpoint.revealed.len(), phase))
            .or_default();
        *party_times.entry(party.index).or_default() += start.elapsed();
        output
    }
}

impl Timer {
    fn print_stages(&self, name: &str, stages: &[Arc<Stage>]) {
        println!("stage rounds opened_MB memory_MB first_round_ms critical_ms deferred_ms");
        let mut total_ms = 0.0;
        for (index, stage) in stages.iter().enumerate() {
            let round_count = stage.get_round_count();
            let opened_bytes: usize = (0..round_count)
                .map(|round| stage.get_round_size_bytes(round))
                .sum();
            let [opened_mb, memory_mb] = [
                opened_bytes,
                ScheduledStage::from(stage.clone()).estimate_memory_bytes(BitShares::Subfield),
            ]
            .map(|bytes| bytes as f64 / 1e6);
            let [first_ms, critical_ms, deferred_ms] =
                [Phase::FirstRound, Phase::Critical, Phase::Deferred]
                    .map(|phase| self.get_median_ms(index, phase));
            println!(
                "{index:5} {round_count:6} {opened_mb:9.2} {memory_mb:9.1} {first_ms:14.1} {critical_ms:11.1} {deferred_ms:11.1}"
            );
            total_ms += first_ms + critical_ms + deferred_ms;
        }
        println!("{name}: {total_ms:.1} ms per party\n");
    }

    /// Returns the median over the parties.
    fn get_median_ms(&self, stage_index: usize, phase: Phase) -> f64 {
        let mut times: Vec<_> = self.0.borrow()[&(stage_index, phase)]
            .values()
            .copied()
            .collect();
        times.sort();
        times[times.len() / 2].as_secs_f64() * 1e3
    }
}

fn main() -> Result<(), ParseIntError> {
    let get_argument = |index, default| {
        std::env::args()
            .nth(index)
            .map_or(Ok(default), |text| text.parse())
    };
    let (party_count, counterparty_count) = (get_argument(1, 11)?, get_argument(2, 40_000)?);
    for seed in 0..get_argument(3, 3)? {
        let mut job = ReportJob::new(party_count, counterparty_count, seed as u64);
        if get_argument(4, 1)? == 1 {
            let timer = Timer::default();
            timer.print_stages(&format!("preparation {seed}"), &job.run_preparation(&timer));
        }
        let timer = Timer::default();
        timer.print_stages(&format!("job {seed}"), &job.run_job(&timer));
    }
    Ok(())
}
