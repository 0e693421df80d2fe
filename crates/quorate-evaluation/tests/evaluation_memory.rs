//! Compares the memory estimate of each report stage with the allocator's peak.
//!
//! The allocator is global, so this is the only test of its binary.

#[path = "evaluation/cluster.rs"]
mod cluster;
#[path = "evaluation/report_job.rs"]
mod report_job;

use std::cell::RefCell;

use bytes::Bytes;
use cluster::Hooks;
use peak_alloc::PeakAlloc;
use quorate_circuit::ProgramContext;
use quorate_circuit::machine::{BitShares, ScheduledStage};
use quorate_circuit::report::{ReportParameters, TopKAlgorithm};
use quorate_types::ids::PlanDigest;
use report_job::{ReportJob, TOP_COUNT};

#[global_allocator]
static ALLOCATOR: PeakAlloc = PeakAlloc;

/// Records the opened values.
#[derive(Default)]
struct Recorder(RefCell<Vec<Bytes>>);

impl Hooks for Recorder {
    fn intercept_opened(&self, party: usize, _round: usize, opened: &mut Bytes) {
        if party == 0 {
            self.0.borrow_mut().push(opened.clone());
        }
    }
}

#[test]
#[ignore = "second tier"]
fn memory_estimate_is_close_to_the_peak() {
    assert_estimates_are_close(TopKAlgorithm::Shuffle, 0);
    // The estimate of its shuffle counts masks that the stages before it have dropped from the cache.
    assert_estimates_are_close(TopKAlgorithm::FilterFirst, 1 << 20);
}

fn assert_estimates_are_close(algorithm: TopKAlgorithm, uncached_bytes: usize) {
    let parameters = ReportParameters {
        algorithm,
        ..ReportParameters::new(40_000, TOP_COUNT)
    };
    let mut job = ReportJob::with_context(ProgramContext::with_banks(3, 0..11), parameters, 0);
    job.cluster.parties.truncate(7);
    job.set_plan(PlanDigest::default());
    // This copy has the same keys, with nothing cached.
    let mut party = job.cluster.parties[0].clone();
    job.set_plan(PlanDigest::default());
    let recorder = Recorder::default();
    let stages = job.run_job(&recorder);
    let mut transcript = recorder.0.take().into_iter();
    let mut consumed = Vec::with_capacity(transcript.len());
    let baseline_bytes = ALLOCATOR.current_usage();
    for (index, stage) in stages.iter().enumerate() {
        let mut evaluator = party.start_stage(stage);
        let checkpoint_bytes = party.checkpoint.get_size_bytes();
        ALLOCATOR.reset_peak_usage();
        for opened in transcript.by_ref().take(stage.get_round_count()) {
            evaluator.compute_shares();
            evaluator.run_deferred_work();
            evaluator.apply_opened(Bytes::copy_from_slice(&opened));
            consumed.push(opened);
        }
        party.checkpoint = evaluator.get_checkpoint();
        evaluator.finish_check();
        let (peak_bytes, estimate_bytes) = (
            ALLOCATOR.peak_usage() - baseline_bytes - checkpoint_bytes,
            ScheduledStage::from(stage.clone()).estimate_memory_bytes(BitShares::Subfield),
        );
        println!("stage {index}: peak {peak_bytes} bytes, estimate {estimate_bytes} bytes");
        let tolerance_bytes = peak_bytes / 10 + (1 << 20);
        assert!(peak_bytes <= estimate_bytes + tolerance_bytes);
        assert!(estimate_bytes <= peak_bytes + tolerance_bytes + uncached_bytes);
    }
}
