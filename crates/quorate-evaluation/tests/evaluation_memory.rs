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
use quorate_circuit::machine::{BitShares, ScheduledStage};
use report_job::ReportJob;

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
    let mut job = ReportJob::new(11, 40_000, 0);
    job.cluster.parties.truncate(7);
    let recorder = Recorder::default();
    let stages = job.run_job(&recorder);
    // The same seed gives the same keys, with nothing cached.
    let mut party = ReportJob::new(11, 1, 0).cluster.parties.swap_remove(0);
    party.inputs = job.cluster.parties[0].inputs.clone();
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
        assert!(peak_bytes.abs_diff(estimate_bytes) <= peak_bytes / 10 + (1 << 20));
    }
}
