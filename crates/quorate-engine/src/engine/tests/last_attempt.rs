//! A party whose errors repeat the last attempt, because the quorum needs it.

use quorate_types::ids::PartyId;

use super::components::{build_snapshot, run_test_with_parties};
use super::tentative_plan::Mode;
use crate::engine::attempt::MAX_RETRY_COUNT;
use crate::engine::error::AttemptError;
use crate::engine::job::Job;
use crate::engine::mode::Transition;
use crate::engine::resources::JobContext;
use crate::engine::task::SnapshotSource;

fn stop_all_attempts(job: &mut Job, context: &mut JobContext, cause: &AttemptError) {
    for _ in 0..MAX_RETRY_COUNT {
        job.apply_transition(context, Transition::Retry(cause.clone()));
    }
}

#[test]
fn failed_check_of_one_of_2t_plus_1_parties_is_final_only_after_t_plus_1_reports() {
    let failed_check = AttemptError::CheckFailed {
        layer: 4,
        cause: String::new(),
    };
    for (mode, cause) in [
        (Mode::Prss, failed_check),
        (Mode::Dealt, AttemptError::WrongMasks),
    ] {
        run_test_with_parties(mode, 3, |job, context| {
            stop_all_attempts(job, context, &cause);
            let progress = job.get_progress();
            for peer in context.peers.iter() {
                assert!(job.state.is_running(), "cause={cause:?}");
                job.handle_progress(context, peer, progress);
                job.handle_tick(context, true);
            }
            assert!(job.state.has_failed(), "cause={cause:?}");
        });
    }
}

#[test]
fn party_is_no_longer_contradicted_once_it_has_a_later_snapshot() {
    run_test_with_parties(Mode::Prss, 3, |job, context| {
        let cause = AttemptError::TranscriptMismatch { layer: 1 };
        stop_all_attempts(job, context, &cause);
        assert!(job.get_progress().is_contradicted);

        let mut certified = build_snapshot(job, false);
        std::sync::Arc::make_mut(&mut certified.snapshot)
            .position
            .attempt = job.state.attempt;
        let source = SnapshotSource::Peer(PartyId(1));
        job.apply_transition(context, Transition::Adopt(source, Box::new(certified)));
        assert!(!job.get_progress().is_contradicted);

        // The repetition adopts the same snapshot again.
        job.apply_transition(context, Transition::Retry(cause));
        assert!(job.get_progress().is_contradicted);
    });
}
