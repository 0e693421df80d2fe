//! The components of one job at party 0 of 4, with t = 1.

use std::sync::Arc;

use bytes::Bytes;
use quorate_api::pairwise_keys::PairwiseKeys;
use quorate_component::storage::WriteError;
use quorate_math::{Field, PrssDealer, SharingParameters};
use quorate_types::ids::{Digest, JobDigest, PartyId};
use quorate_types::roster::Roster;
use quorate_types::time::Timestamp;
use rand::SeedableRng;

use super::tentative_plan::{Mode, build_assignment};
use crate::decided_plan::DecidedPlan;
use crate::engine::certificate::{Certificate, CheckClaim, CheckVote};
use crate::engine::context::{Action, Context, Outbox};
use crate::engine::dealt::Decision;
use crate::engine::error::AttemptError;
use crate::engine::job::Job;
use crate::engine::message::LayerHeader;
use crate::engine::mode::{ModeEvent, Transition};
use crate::engine::progress::{Position, Progress};
use crate::engine::resources::{JobContext, Resources};
use crate::engine::snapshot::{CertifiedSnapshot, Snapshot};
use crate::engine::task::{Output, SnapshotSource};
use crate::engine::{
    Assignment, Attempt, Body, DealtSource, EngineEvent, PieceKind, RandomnessSource,
};

const POSITION: Position = Position {
    attempt: Attempt(0),
    layer: 4,
    is_result: false,
};

/// Runs `test` on a decided job that has been due for a minute.
pub(crate) fn run_test(mode: Mode, test: impl FnOnce(&mut Job, &mut JobContext)) {
    run_test_with_parties(mode, 4, test);
}

/// Like [`run_test`], in a cluster of `party_count` parties with t=1.
pub(super) fn run_test_with_parties(
    mode: Mode,
    party_count: usize,
    test: impl FnOnce(&mut Job, &mut JobContext),
) {
    let (random, party) = (&mut rand_chacha::ChaCha8Rng::seed_from_u64(1), PartyId(0));
    let mut parameters = SharingParameters::new(party_count, 1).unwrap();
    if mode == Mode::Dealt {
        parameters = parameters.with_dealt_randomness().unwrap();
    }
    let (roster, mut identities) = Roster::generate_local(parameters, random);
    let (identity, peers) = (
        identities.remove(0),
        roster.get_parties().without_party(party),
    );
    let dealer = PrssDealer::generate_seeds(parameters, random).unwrap();
    let randomness: Arc<dyn RandomnessSource> = match mode {
        Mode::Prss => Arc::new(dealer.build_party_keys(0).unwrap()),
        Mode::Dealt => Arc::new(DealtSource(
            PairwiseKeys::new(&roster, &identity, party).into(),
            JobDigest(Digest([1; 32])),
        )),
    };
    let mut assignment = build_assignment(mode, randomness);
    assignment.decided_plan = Some(DecidedPlan::from_test_digest(assignment.plan));
    let keys = PairwiseKeys::new(&roster, &identity, party);
    let mut resources = Resources::new(
        Default::default(),
        mode.get_properties(),
        roster.into(),
        (keys.into(), identity.into()),
        &Default::default(),
    );
    let mut base = Context {
        peer_view: Default::default(),
        now: Timestamp(60_000_000),
        wall_clock: Default::default(),
        party,
        peers,
        responsive_peers: peers,
        outbox: &mut Outbox::default(),
    };
    let context = &mut resources.extend_context(&mut base);
    let mut job = Job::new(context, assignment);
    test(&mut job, context);
    job.state.check_invariants();
}

/// Returns a snapshot at [`POSITION`] whose certificate has no votes.
pub(super) fn build_snapshot(job: &Job, needs_dealers: bool) -> CertifiedSnapshot {
    let mut snapshot = Snapshot::with_no_layers(POSITION.attempt);
    (snapshot.position, snapshot.needs_dealers) = (POSITION, needs_dealers);
    snapshot.checkpoint.revealed.push(Bytes::new());
    let claim = CheckClaim {
        layer: POSITION.layer,
        digest: snapshot.get_digest(&job.state.assignment),
        field: Field::Binary,
    };
    let certificate = Certificate {
        claim,
        votes: Default::default(),
    };
    let mut certified = CertifiedSnapshot {
        snapshot: Arc::new(snapshot),
        compiler_version: job.state.assignment.compiler_version,
        certificate,
        disk_form: None,
        shared_encoding: None,
    };
    certified.disk_form = (!needs_dealers).then(|| certified.encode_for_peer(false));
    certified
}

/// Advances `job`, which has just adopted a result, up to the write of that.
fn start_result_write(job: &mut Job, context: &mut JobContext) {
    job.advance_state(context);
    for action in Vec::from_iter(std::iter::from_fn(|| context.outbox.poll_action())) {
        if let Action::Compute(task) = action
            && let Output::Job(_, attempt, output) = *(task.run)().0
        {
            job.handle_output(context, attempt, output);
        }
    }
    job.advance_state(context);
}

/// A party fetches a result that it cannot read. The repeated read succeeds while the copy is being written.
#[test]
fn job_with_a_committed_result_is_not_idle_during_a_write() {
    run_test(Mode::Dealt, |job, context| {
        let (plan, mut result) = (job.state.assignment.plan, build_snapshot(job, false));
        Arc::make_mut(&mut result.snapshot).position.is_result = true;
        let progress = Progress {
            certified: Some(result.snapshot.position),
            stored: Some(result.snapshot.position),
            is_result_committed: true,
            ..Progress::default()
        };
        for peer in context.peers.iter() {
            job.handle_progress(context, peer, progress);
        }
        let source = SnapshotSource::Peer(PartyId(1));
        job.apply_transition(context, Transition::Adopt(source, result.clone().into()));
        start_result_write(job, context);
        let write =
            std::iter::from_fn(|| context.outbox.poll_action()).find_map(|action| match action {
                Action::WriteBlob { id, .. } => Some(id),
                _ => None,
            });

        (job.state.commit).finish_read(context, plan, (1, Some(&result)), false);
        job.advance_state(context);
        while let Some(action) = context.outbox.poll_action() {
            if let Action::WriteRecords { id, .. } = action {
                job.handle_written(context, id, &Ok(()));
            }
        }
        assert!(job.state.commit.is_result_committed() && job.state.commit.get_cache().is_none());
        assert!(!job.is_idle(context));
        job.handle_written(context, write.unwrap(), &Err(WriteError::DiskFull));
        assert!(job.is_idle(context));
    });
}

/// A party that has no reports of the other holders starts an epoch, and then returns to its stored result.
#[test]
fn result_that_becomes_committed_during_a_recomputation_is_reported_once() {
    run_test(Mode::Dealt, |job, context| {
        let (plan, mut result) = (job.state.assignment.plan, build_snapshot(job, false));
        Arc::make_mut(&mut result.snapshot).position.is_result = true;
        let count_commit_events = |job: &mut Job, context: &mut JobContext| {
            job.advance_state(context);
            while let Some(action) = context.outbox.poll_action() {
                if let Action::WriteBlob { id, .. } | Action::WriteRecords { id, .. } = action {
                    job.handle_written(context, id, &Ok(()));
                }
            }
            (context.engine.events.drain(..))
                .filter(|event| matches!(event, EngineEvent::Committed { .. }))
                .count()
        };
        let source = SnapshotSource::OwnExecution;
        job.apply_transition(context, Transition::Adopt(source, result.clone().into()));
        start_result_write(job, context);
        assert_eq!(count_commit_events(job, context), 0);

        job.apply_transition(context, Transition::Restart(Attempt(1)));
        let progress = Progress {
            certified: Some(result.snapshot.position),
            stored: Some(result.snapshot.position),
            is_result_committed: true,
            ..Progress::default()
        };
        for peer in context.peers.iter() {
            job.handle_progress(context, peer, progress);
        }
        assert_eq!(count_commit_events(job, context), 0);

        assert!(job.state.commit.is_reading());
        for content in [(0, Some(&result)), (1, None)] {
            (job.state.commit).finish_read(context, plan, content, true);
        }
        job.notify_mode(context, ModeEvent::PeerSnapshotsChanged);
        let event_counts = [(); 2].map(|()| count_commit_events(job, context));
        assert!(job.state.commit.is_result_committed());
        assert_eq!(event_counts, [1, 0]);
    });
}

#[test]
fn committee_is_joined_as_soon_as_a_quorum_lacks_the_result() {
    for has_result in [false, true] {
        run_test(Mode::Prss, |job, context| {
            let progress = Progress {
                certified: Some(Position {
                    is_result: has_result,
                    ..POSITION
                }),
                ..Progress::default()
            };
            let memberships = [1, 2].map(|peer| {
                job.handle_progress(context, PartyId(peer), progress);
                job.update_members(context, false);
                job.state.committee.is_member()
            });
            assert_eq!(memberships, [false, !has_result]);
        });
    }
}

#[test]
fn reports_change_the_attempt_only_if_t_plus_one_peers_make_them() {
    run_test(Mode::Prss, |job, context| {
        let attempts = [(1, 5), (2, u32::MAX), (3, 2)].map(|(peer, attempt)| {
            let progress = Progress {
                attempt: Attempt(attempt),
                ..Progress::default()
            };
            job.handle_progress(context, PartyId(peer), progress);
            job.state.attempt.0
        });
        assert_eq!(attempts, [0, 0, 2]);
    });
}

#[test]
fn phase_is_failed_after_the_eighth_retry() {
    run_test(Mode::Prss, |job, context| {
        for _ in 0..8 {
            assert!(job.state.is_running());
            job.apply_transition(context, Transition::Retry(AttemptError::WrongMasks));
        }
        assert!(job.state.has_failed() && !job.get_progress().has_failed);
    });
}

#[test]
fn failed_check_of_the_last_attempt_is_final_only_once_no_party_is_absent() {
    for mode in [Mode::Prss, Mode::Dealt] {
        run_test(mode, |job, context| {
            let cause = AttemptError::CheckFailed {
                layer: 4,
                cause: String::new(),
            };
            context.responsive_peers = context.peers.without_party(PartyId(3));
            for _ in 0..20 {
                job.apply_transition(context, Transition::Retry(cause.clone()));
            }
            assert!(job.state.is_running() && !job.get_progress().is_contradicted);
            assert_eq!(job.state.attempt, job.state.numbering.get_last_retry());
            context.responsive_peers = context.peers;
            job.apply_transition(context, Transition::Retry(cause));
            assert!(job.state.has_failed());
        });
    }
}

#[test]
fn every_retry_keeps_a_snapshot_that_needs_no_dealers() {
    for needs_dealers in [false, true] {
        run_test(Mode::Prss, |job, context| {
            let certified = Box::new(build_snapshot(job, needs_dealers));
            job.apply_transition(
                context,
                Transition::Adopt(SnapshotSource::OwnExecution, certified),
            );
            for _ in 1..8 {
                job.apply_transition(context, Transition::Retry(AttemptError::WrongMasks));
                let expected = match needs_dealers {
                    true => (job.state.attempt, 0),
                    false => (POSITION.attempt, POSITION.layer),
                };
                assert_eq!(
                    (job.state.get_mask_attempt(), job.get_progress().layer),
                    expected
                );
                job.state.check_invariants();
            }
        });
    }
}

#[test]
fn retry_discards_a_snapshot_that_does_not_match_its_certificate() {
    run_test(Mode::Prss, |job, context| {
        let certified = Box::new(build_snapshot(job, false));
        job.apply_transition(
            context,
            Transition::Adopt(SnapshotSource::OwnExecution, certified),
        );
        job.apply_transition(context, Transition::Retry(AttemptError::WrongMasks));
        while let Some(action) = context.outbox.poll_action() {
            if let Action::Compute(task) = action
                && let Output::Job(_, attempt, output) = *(task.run)().0
            {
                job.handle_output(context, attempt, output);
            }
        }
        let progress = job.get_progress();
        assert_eq!((progress.certified, progress.layer), (None, 0));
    });
}

#[test]
fn openings_count_only_consecutive_values_of_the_expected_size() {
    run_test(Mode::Prss, |job, context| {
        let opened_counts = [(1, 8), (0, 7), (0, 8)].map(|(layer, size_bytes)| {
            let header = LayerHeader {
                layer,
                transcript: Digest([0; 32]),
                field: Field::Binary,
                size_bytes: 8,
            };
            let (body, payload) = (Body::Piece(header, PieceKind::Value), vec![0; size_bytes]);
            job.handle_message(context, PartyId(1), Attempt(0), body, payload.into());
            job.get_progress().layer
        });
        assert_eq!(opened_counts, [0, 0, 2]);
    });
}

#[test]
fn certifier_does_not_serve_a_certificate_without_votes() {
    run_test(Mode::Prss, |job, context| {
        let certificate = build_snapshot(job, false).certificate;
        for body in [Body::Certificate(certificate), Body::RequestCertificate(1)] {
            job.handle_message(context, PartyId(1), Attempt(0), body, Bytes::new());
        }
        assert!(context.outbox.poll_action().is_none());
    });
}

#[test]
fn commit_encodes_answers_in_a_task_and_writes_no_snapshot_that_needs_dealers() {
    for needs_dealers in [false, true] {
        run_test(Mode::Prss, |job, context| {
            let (source, snapshot) = (
                SnapshotSource::Peer(PartyId(1)),
                build_snapshot(job, needs_dealers),
            );
            job.apply_transition(context, Transition::Adopt(source, snapshot.into()));
            job.state.commit.queue_peer(PartyId(2), false);
            job.advance_state(context);
            assert_eq!(job.state.commit.has_pending_write(), !needs_dealers);
            let last_action = std::iter::from_fn(|| context.outbox.poll_action()).last();
            assert!(matches!(last_action, Some(Action::Compute(_))));
        });
    }
}

#[test]
fn epoch_waits_for_its_decided_base() {
    for position in [None, Some(POSITION)] {
        run_test(Mode::Dealt, |job, context| {
            let attempt = Attempt(1);
            job.apply_transition(context, Transition::Restart(attempt));
            assert!(job.mode.lacks_base());
            job.notify_mode(
                context,
                ModeEvent::Decision(Decision::Base {
                    attempt,
                    snapshot: position.map(|position| (position, Digest::default())),
                }),
            );
            job.advance_state(context);
            assert_eq!(job.mode.lacks_base(), position.is_some());
        });
    }
}

#[test]
fn handoff_targets_a_result_once_t_plus_one_parties_hold_it() {
    run_test(Mode::Dealt, |job, context| {
        let certified = Some(Position {
            is_result: true,
            ..POSITION
        });
        let targets = [1, 2].map(|peer| {
            job.handle_progress(
                context,
                PartyId(peer),
                Progress {
                    certified,
                    ..Progress::default()
                },
            );
            job.advance_state(context);
            job.mode.find_target(context, &job.state)
        });
        assert_eq!(targets, [None, certified]);
    });
}

#[test]
fn snapshot_is_rejected_under_other_keys_or_another_compiler_version() {
    let random = &mut rand_chacha::ChaCha8Rng::seed_from_u64(1);
    let parameters = SharingParameters::new(4, 1).unwrap();
    let (roster, identities) = Roster::generate_local(parameters, random);
    let assignments = [(1, 1), (2, 1), (1, 2)].map(|(byte, compiler_version)| {
        let dealer = PrssDealer::generate_seeds(parameters, random).unwrap();
        let keys = dealer.build_party_keys(0).unwrap();
        let keys = keys.with_setup_digest([byte; 32]);
        Assignment {
            compiler_version,
            ..build_assignment(Mode::Prss, Arc::new(keys))
        }
    });
    let plan = assignments[0].plan;
    let mut snapshot = Snapshot::with_no_layers(POSITION.attempt);
    snapshot.position = POSITION;
    snapshot.checkpoint.revealed.push(Bytes::new());
    let claim = CheckClaim {
        layer: POSITION.layer,
        digest: snapshot.get_digest(&assignments[0]),
        field: Field::Binary,
    };
    let zero_share = postcard::from_bytes(&[0; 32]).unwrap();
    let votes = (0..3).zip(&identities).map(|(index, identity)| {
        let vote = CheckVote::sign_share(
            (&roster, identity),
            plan,
            POSITION.attempt,
            claim,
            zero_share,
            None,
        );
        (
            PartyId(index),
            vote.release_value(&DecidedPlan::from_test_digest(plan)),
        )
    });
    let votes = votes.collect();
    let certificate = Certificate { claim, votes };
    let data = CertifiedSnapshot::new(snapshot.into(), certificate, &assignments[0])
        .unwrap()
        .encode_for_peer(false);
    let is_accepted = |assignment| {
        CertifiedSnapshot::decode_verified(&data, assignment, &roster, None, false).is_some()
    };
    assert_eq!(
        assignments.each_ref().map(is_accepted),
        [true, false, false]
    );
    let relabelled = Bytes::from([&[data[0], 2], &data[2..]].concat());
    assert!(
        CertifiedSnapshot::decode_verified(&relabelled, &assignments[2], &roster, None, false)
            .is_none()
    );
}
