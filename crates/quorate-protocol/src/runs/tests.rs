use quorate_api::pairwise_keys::PairwiseKeys;
use quorate_api::plan::{Closing, JobFailure};
use quorate_component::storage::{BlobName, StoredState};

use super::{Randomness, Resources, Runs};
use crate::action::Outbox;
use crate::directory::fixture::*;
use crate::directory::{JobRegister, JobRegisters};
use crate::results::Results;

#[test]
fn a_job_is_active_until_its_decided_plan_fails() {
    let (mut outbox, id) = (Outbox::default(), get_job_id());
    let context = &mut create_context(&mut outbox);
    let resources = &mut create_resources(context);
    let mut runs = Runs::new(
        resources.directory.get_roster().get_parameters(),
        Randomness::Prss,
    );
    runs.advance_job(context, resources, &id, false);
    assert_eq!(runs.count_active_jobs(&resources.directory), 1);

    decide_plan(
        context,
        resources,
        Closing::Run {
            key_epoch: 0,
            roster: None,
        },
    );
    runs.advance_job(context, resources, &id, false);
    let job = resources.directory.get_job(&id).unwrap();
    assert!(job.has_ended() && runs.get_started_plan(&id).is_none());
    assert!(matches!(
        job.get_failure(),
        Some(JobFailure::TooFewFreshInputs { count: 0, .. })
    ));
    assert_eq!(runs.iter_active_jobs().count(), 0);
    assert_eq!(runs.check_invariants(&resources.directory), Ok(()));
}

#[test]
fn an_active_job_that_only_the_directory_removed_violates_an_invariant() {
    let (mut outbox, id) = (Outbox::default(), get_job_id());
    let context = &mut create_context(&mut outbox);
    let resources = &mut create_resources(context);
    let mut runs = Runs::new(
        resources.directory.get_roster().get_parameters(),
        Randomness::Prss,
    );
    runs.advance_job(context, resources, &id, false);
    (resources.directory).remove_job(context, &mut resources.content, id.clone());
    assert!(runs.check_invariants(&resources.directory).is_err());
}

/// The plan has too few inputs, like one that the rules of an earlier release have run.
#[test]
fn a_plan_that_fails_its_evaluation_keeps_a_result_that_the_party_or_a_peer_has() {
    for has_own_file in [true, false] {
        let (mut outbox, id) = (Outbox::default(), get_job_id());
        let context = &mut create_context(&mut outbox);
        let resources = &mut create_resources(context);
        let roster = resources.directory.get_roster().clone();
        let mut runs = Runs::new(roster.get_parameters(), Randomness::Prss);
        decide_plan(context, resources, Closing::new_run(&roster, 0));
        install_report_program(&mut resources.directory);
        let get_job = |resources: &Resources| {
            let job = resources.directory.get_job(&id).unwrap();
            (
                job.get_plan().unwrap().digest,
                job.has_ended(),
                job.get_failure().is_some(),
            )
        };
        let (plan, ..) = get_job(resources);
        let key = id.to_register_key(JobRegister::Outcome);
        if has_own_file {
            let stored = StoredState {
                blobs: [BlobName::Result(plan)].into(),
                ..StoredState::default()
            };
            let keys = PairwiseKeys::new(&roster, &generate_roster().1[0], context.party);
            resources.results = Results::new(keys.into(), roster.get_epoch(), &stored);
        } else {
            runs.advance_job(context, resources, &id, false);
            assert_eq!(get_job(resources), (plan, true, true));
            decide_with_peers(&mut resources.directory, &[(key.clone(), vec![0])]);
        }
        for _ in 0..2 {
            runs.advance_job(context, resources, &id, false);
        }
        assert_eq!(get_job(resources), (plan, true, false));
        assert!(runs.is_result_final(resources, plan));
        assert_eq!(resources.results.count_missing_results(), 1);
        let registers = resources.directory.get_registers();
        assert_eq!(registers.is_pending(&key), has_own_file);
        assert_eq!(runs.check_invariants(&resources.directory), Ok(()));
    }
}

#[test]
fn a_rejected_program_does_not_fail_a_job_that_has_finished_by_its_stored_result() {
    let (mut outbox, id) = (Outbox::default(), get_job_id());
    let context = &mut create_context(&mut outbox);
    let resources = &mut create_resources(context);
    let closing = Closing::new_run(resources.directory.get_roster(), 0);
    decide_plan(context, resources, closing);
    (resources.directory).record_provisional_success(context.now, &id);
    reject_program(&mut resources.directory);
    let job = resources.directory.get_job(&id).unwrap();
    assert!(job.is_program_rejected() && job.has_ended() && job.get_failure().is_none());
}
