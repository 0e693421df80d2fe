//! The checkers on histories that are written by hand.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use quorate_math::SharingParameters;
use quorate_sim::checker::{Oracle, Property, check_history};
use quorate_sim::history::{
    Epoch, Event, EventKind, FaultKind, History, InputSeed, Submission, SubmitOutcome,
};
use quorate_sim::list_variant::{JobLists, ListVariant};
use quorate_types::ids::{BankId, BankSet, Digest, PartyId, PartySet, PlanDigest};

const JOB: &str = "job";

/// The output is the sum of the seeds.
struct SumOracle;

impl Oracle for SumOracle {
    fn compute_output(
        &self,
        _: &str,
        inputs: &BTreeMap<BankId, InputSeed>,
        _: &JobLists,
    ) -> Digest {
        Digest([inputs.values().map(|input| input.0 as u8).sum(); 32])
    }
}

/// Checks a job of four banks, each with input 1, that is due at second 1 and normally takes 2 s.
fn check_events(events: impl IntoIterator<Item = (u64, EventKind)>) -> Vec<Property> {
    check_submissions(4, events)
}

/// Like [`check_events`], but only `bank_count` banks submit before the deadline at second 600.
fn check_submissions(
    bank_count: u16,
    events: impl IntoIterator<Item = (u64, EventKind)>,
) -> Vec<Property> {
    let creation = EventKind::JobCreated {
        job: JOB.into(),
        deadline: Duration::from_secs(600),
        no_fault_time: Some(Duration::from_secs(2)),
    };
    let submissions =
        (0..bank_count).flat_map(|bank| build_submission(1, bank, 1, SubmitOutcome::Saved));
    let mut events: Vec<_> = ([(0, creation), (1000, EventKind::RunEnded)]
        .into_iter()
        .chain(submissions)
        .chain(events))
    .map(|(seconds, kind)| Event {
        time: Duration::from_secs(seconds),
        kind,
    })
    .collect();
    events.sort_by_key(|event| event.time);
    let parameters = SharingParameters::new(4, 1).expect("the parameters are allowed");
    let history = History {
        parameters,
        bank_count: parameters.party_count,
        recovery_time: Duration::from_secs(5),
        events,
    };
    check_history(&history, &SumOracle)
        .iter()
        .map(|violation| violation.property)
        .collect()
}

fn build_submission(
    seconds: u64,
    bank: u16,
    input: u64,
    outcome: SubmitOutcome,
) -> [(u64, EventKind); 2] {
    let submission = Submission {
        id: input << 8 | u64::from(bank),
        job: JOB.into(),
        bank: BankId(bank),
        input: InputSeed(input),
        is_replacement: input > 1,
    };
    [
        (seconds, EventKind::SubmitStarted(submission.clone())),
        (seconds, EventKind::SubmitEnded(submission, outcome)),
    ]
}

fn build_result(seconds: u64, bank_count: usize, sum: u8) -> (u64, EventKind) {
    let included_banks = BankSet::with_all(bank_count).iter().collect();
    (
        seconds,
        EventKind::ResultReceived {
            job: JOB.into(),
            is_recipient: true,
            included_banks,
            output: Digest([sum; 32]),
        },
    )
}

fn build_outage(party_count: usize, end_seconds: u64) -> [(u64, EventKind); 2] {
    let parties = PartySet::with_all(party_count).iter().collect();
    [
        (
            2,
            EventKind::FaultStarted {
                id: 0,
                kind: FaultKind::Kill,
                parties,
            },
        ),
        (end_seconds, EventKind::FaultEnded { id: 0 }),
    ]
}

#[test]
fn only_the_sum_of_all_saved_inputs_is_accepted() {
    assert_eq!(check_events([build_result(3, 4, 4)]), []);
    assert_eq!(
        check_events([build_result(3, 4, 5)]),
        [Property::CorrectOutput]
    );
    assert_eq!(
        check_events([build_result(3, 3, 3)]),
        [Property::DurableInput]
    );
}

#[test]
fn the_outcome_of_a_replacement_determines_the_admissible_results() {
    use SubmitOutcome::{Refused, Saved, Unknown};
    for (outcome, expected_sums) in [(Saved, vec![5]), (Refused, vec![4]), (Unknown, vec![4, 5])] {
        let is_accepted = |&sum: &u8| {
            check_events(
                build_submission(2, 0, 2, outcome)
                    .into_iter()
                    .chain([build_result(3, 4, sum)]),
            )
            .is_empty()
        };
        assert_eq!(
            (3..7).filter(is_accepted).collect::<Vec<_>>(),
            expected_sums
        );
    }
}

#[test]
fn the_time_limit_depends_on_whether_a_quorum_remained() {
    let check_outage = |party_count, result_seconds| {
        check_events(
            build_outage(party_count, 100)
                .into_iter()
                .chain([build_result(result_seconds, 4, 4)]),
        )
    };
    assert_eq!(check_outage(1, 7), []);
    assert_eq!(check_outage(1, 8), [Property::Timeliness]);
    assert_eq!(check_outage(2, 136), []);
    assert_eq!(check_outage(2, 137), [Property::Resumption]);
    assert_eq!(check_events(build_outage(2, 100)), [Property::Resumption]);
}

#[test]
fn the_closing_time_is_excluded_only_if_the_job_and_its_reference_became_due_differently() {
    // The no-fault time is 2 s. Each row has the last second at which the result is in time.
    for (bank_count, is_excluded, limit_seconds) in [(4, true, 7), (3, false, 606), (3, true, 610)]
    {
        let check_result = |seconds| {
            let exclusion = EventKind::ClosingTimeExcluded {
                job: JOB.into(),
                closing_time: Duration::from_secs(4),
            };
            let result = build_result(seconds, bank_count as usize, bank_count as u8);
            check_submissions(
                bank_count,
                is_excluded
                    .then_some((0, exclusion))
                    .into_iter()
                    .chain([result]),
            )
        };
        assert_eq!(check_result(limit_seconds), []);
        assert_eq!(check_result(limit_seconds + 1), [Property::Timeliness]);
    }
}

#[test]
fn a_job_must_not_fall_behind_its_committed_layer() {
    let build_status = |seconds, layer| {
        let requested_at = Duration::from_secs(seconds);
        (
            seconds,
            EventKind::StatusReceived {
                job: JOB.into(),
                requested_at,
                layer,
                committed_layer: layer,
            },
        )
    };
    let events = [
        build_status(2, 8),
        build_status(3, 7),
        build_result(4, 4, 4),
    ];
    assert_eq!(check_events(events.clone()), [Property::Resumption]);

    let corruption = EventKind::FaultStarted {
        id: 0,
        kind: FaultKind::CorruptedMemory,
        parties: vec![PartyId(0)],
    };
    let check_after = |kinds: &[&EventKind]| {
        check_events((kinds.iter().map(|&kind| (2, kind.clone()))).chain(events.clone()))
    };
    assert_eq!(check_after(&[&corruption]), [Property::Resumption]);
}

#[test]
fn the_committed_layer_of_a_status_with_a_quorum_must_not_fall() {
    let check_layers = |layers: [u32; 2]| {
        let reports = (2..).zip(layers).map(|(seconds, committed_layer)| {
            let report = EventKind::CommitReported {
                job: JOB.into(),
                requested_at: Duration::from_secs(seconds),
                committed_layer,
            };
            (seconds, report)
        });
        check_events(reports.chain([build_result(4, 4, 4)]))
    };
    assert_eq!(check_layers([8, 8]), []);
    assert_eq!(check_layers([8, 7]), [Property::Resumption]);
}

#[test]
fn a_finished_job_must_keep_its_state_and_its_end_time() {
    let check_times = |times: [Option<u64>; 2]| {
        let reports = (2..).zip(times).map(|(seconds, time)| {
            let report = EventKind::StateReported {
                job: JOB.into(),
                requested_at: Duration::from_secs(seconds),
                is_finished: time.is_some(),
                has_failed: false,
                finished_at: time.map(quorate_types::time::Timestamp),
            };
            (seconds, report)
        });
        check_events(reports.chain([build_result(4, 4, 4)]))
    };
    assert_eq!(check_times([None, Some(8)]), []);
    assert_eq!(check_times([Some(8), Some(8)]), []);
    assert_eq!(check_times([Some(8), None]), [Property::Status]);
    assert_eq!(check_times([Some(8), Some(7)]), [Property::Status]);
}

#[test]
fn a_report_that_an_upgrade_restarts_discards_only_its_own_commits() {
    let check_restart = |report: &str, is_upgraded: bool| {
        let [earlier, later] = [(2, 8), (3, 7)].map(|(seconds, committed_layer)| {
            let commit = EventKind::CommitReported {
                job: "first".into(),
                requested_at: Duration::from_secs(seconds),
                committed_layer,
            };
            (seconds, commit)
        });
        let restart = EventKind::ReportRestarted {
            job: JOB.into(),
            report: report.into(),
        };
        let upgrade = is_upgraded.then_some((1, EventKind::CompilerUpgraded));
        let events = [earlier, (2, restart), later, build_result(4, 4, 4)];
        check_events(upgrade.into_iter().chain(events))
    };
    assert_eq!(check_restart("first", true), []);
    assert_eq!(check_restart("first", false), [Property::Resumption]);
    assert_eq!(check_restart("second", true), [Property::Resumption]);
}

#[test]
fn a_failure_with_enough_inputs_and_a_leak_are_reported() {
    let failure = EventKind::JobFailed {
        job: JOB.into(),
        reason: "test".into(),
    };
    let leak = EventKind::CleartextFound {
        location: "party.log".into(),
    };
    assert_eq!(
        check_events([(2, failure), (3, leak)]),
        [Property::DurableInput, Property::Privacy]
    );
}

#[test]
fn a_job_without_a_no_fault_time_may_outlast_the_timeout_only_while_it_advances() {
    let check_progress = |statuses: &[(u64, u64)], result_seconds| {
        let build_status = |&(seconds, layer): &(u64, u64)| {
            let status = EventKind::StatusReceived {
                job: JOB.into(),
                requested_at: Duration::from_secs(seconds),
                layer,
                committed_layer: 0,
            };
            (seconds, status)
        };
        let untimed_creation = EventKind::JobCreated {
            job: JOB.into(),
            deadline: Duration::from_secs(1),
            no_fault_time: None,
        };
        let events = [(1, untimed_creation)]
            .into_iter()
            .chain(build_outage(2, 100));
        let events = events.chain(statuses.iter().map(build_status));
        check_events(events.chain([build_result(result_seconds, 4, 4)]))
    };
    let violation = [Property::Resumption];
    assert_eq!(check_progress(&[(110, 1), (128, 2), (132, 3)], 137), []);
    assert_eq!(
        check_progress(&[(110, 1), (128, 2), (132, 3)], 138),
        violation
    );
    assert_eq!(
        check_progress(&[(110, 1), (128, 2), (132, 2)], 137),
        violation
    );
    assert_eq!(check_progress(&[(110, 1), (131, 2)], 132), violation);
}

#[test]
fn a_segment_has_one_plan_and_one_attempt() {
    let check_consumers = |consumers: [(u8, u32); 2]| {
        let events = consumers.map(|(plan, attempt)| {
            let (segment, plan) = ("segment".to_owned(), PlanDigest(Digest([plan; 32])));
            (
                2,
                EventKind::SegmentConsumed {
                    segment,
                    plan,
                    attempt,
                },
            )
        });
        check_events(events.into_iter().chain([build_result(3, 4, 4)]))
    };
    assert_eq!(check_consumers([(1, 0), (1, 0)]), []);
    assert_eq!(check_consumers([(1, 0), (2, 0)]), [Property::UniqueMask]);
    assert_eq!(check_consumers([(1, 0), (1, 1)]), [Property::UniqueMask]);
}

#[test]
fn a_replacement_with_an_unknown_outcome_is_inadmissible_after_a_later_saved_one() {
    for (sum, expected) in [(5, vec![Property::CorrectOutput]), (6, vec![])] {
        let events = (build_submission(2, 0, 2, SubmitOutcome::Unknown).into_iter())
            .chain(build_submission(3, 0, 3, SubmitOutcome::Saved))
            .chain([build_result(4, 4, sum)]);
        assert_eq!(check_events(events), expected);
    }
}

#[test]
fn an_occurrence_has_one_list_and_every_amendment_before_it() {
    let receive_list = |job: &str, variant| {
        let (job, list) = (job.to_owned(), ListVariant(variant));
        (3, EventKind::ListReceived { job, list })
    };
    let (first_job, list) = ("series@2".to_owned(), ListVariant(1));
    let amendment = (3, EventKind::SeriesAmended { first_job, list });
    for (events, is_violation) in [
        ([amendment.clone(), receive_list("series@1", 0)], false),
        ([amendment, receive_list("series@10", 0)], true),
        (
            [receive_list("series@1", 0), receive_list("series@1", 1)],
            true,
        ),
    ] {
        assert_eq!(
            check_events(events).contains(&Property::CorrectOutput),
            is_violation
        );
    }
}

#[test]
fn a_job_that_is_open_after_a_removal_must_omit_that_bank() {
    let banks = BankSet::with_all(3).iter().collect();
    let events = [
        EventKind::RemovalStarted { bank: BankId(3) },
        EventKind::RosterChanged { banks },
    ];
    for (removal_seconds, bank_count, expected) in [
        (0, 3, None),
        (0, 4, Some(Property::CorrectOutput)),
        (2, 4, None),
        (4, 3, Some(Property::DurableInput)),
    ] {
        let removal = events.clone().map(|event| (removal_seconds, event));
        let result = build_result(3, bank_count, bank_count as u8);
        assert_eq!(
            check_events(removal.into_iter().chain([result])),
            expected.as_slice()
        );
    }
}

#[test]
fn an_occurrence_must_have_the_newest_saved_input_within_the_maximum_age() {
    let bank = BankId(0);
    // The bank saves the input 2 for occurrence 2 in time, and the input 1 for occurrence 1 late.
    let check_result = |occurrence: u32, source: Option<u32>| {
        let job = format!("series@{occurrence}");
        let submission = Submission {
            id: 1,
            job: "series@2".into(),
            bank,
            input: InputSeed(2),
            is_replacement: false,
        };
        let mut events = vec![
            EventKind::SubmitStarted(submission.clone()),
            EventKind::SubmitEnded(submission, SubmitOutcome::Saved),
            EventKind::LateSubmitStarted {
                job: "series@1".into(),
                bank,
                input: InputSeed(1),
            },
            EventKind::InputAgeLimited {
                job: job.clone(),
                period_count: 2,
            },
            EventKind::ResultReceived {
                job: job.clone(),
                is_recipient: true,
                included_banks: Vec::from_iter(source.map(|_| bank)),
                output: Digest([source.unwrap_or(0) as u8; 32]),
            },
        ];
        events.extend(source.map(|source| match source {
            1 => EventKind::LateInputUsed {
                job,
                bank,
                missed_job: "series@1".into(),
            },
            _ => EventKind::InputCarried {
                job,
                bank,
                source_job: "series@2".into(),
            },
        }));
        check_events(
            events
                .into_iter()
                .map(|kind| (2, kind))
                .chain([build_result(3, 4, 4)]),
        )
    };
    for (occurrence, source, is_valid) in [
        (3, Some(2), true),
        (3, Some(1), false),
        (4, None, false),
        (5, None, true),
        (5, Some(2), false),
    ] {
        let expected = Vec::from_iter((!is_valid).then_some(Property::CorrectOutput));
        assert_eq!(
            check_result(occurrence, source),
            expected,
            "{occurrence} {source:?}"
        );
    }
}

#[test]
fn a_removal_excuses_a_missing_input_only_if_the_job_may_have_been_open() {
    for (status_seconds, expected) in [(2, vec![Property::DurableInput]), (4, vec![])] {
        let status = EventKind::StatusReceived {
            job: JOB.into(),
            requested_at: Duration::from_secs(status_seconds),
            layer: 1,
            committed_layer: 0,
        };
        let removal = EventKind::RemovalStarted { bank: BankId(3) };
        let events = [
            (status_seconds, status),
            (3, removal),
            build_result(5, 3, 3),
        ];
        assert_eq!(check_events(events), expected);
    }
}

#[test]
fn a_removal_excuses_only_the_failure_of_a_restatement_that_names_the_bank() {
    for (reason, expected) in [
        ("3 banks are included; missing: bank-04", vec![]),
        (
            "3 banks are included; missing: bank-02",
            vec![Property::DurableInput],
        ),
        ("an input is lost", vec![Property::DurableInput]),
    ] {
        let (job, bank) = ("restatement".to_owned(), BankId(0));
        let correction = Submission {
            id: 1,
            job: job.clone(),
            bank,
            input: InputSeed(2),
            is_replacement: false,
        };
        let restatement = [
            EventKind::OccurrenceRestated {
                job: job.clone(),
                source_job: JOB.into(),
                bank,
            },
            EventKind::SubmitStarted(correction.clone()),
            EventKind::SubmitEnded(correction, SubmitOutcome::Saved),
            EventKind::RemovalStarted { bank: BankId(3) },
            EventKind::JobFailed {
                job,
                reason: reason.into(),
            },
        ];
        let events = (4..).zip(restatement).chain([build_result(3, 4, 4)]);
        assert_eq!(check_events(events), expected, "{reason}");
    }
}

/// Returns the event that the epochs with these thresholds and ranges of machines are live.
fn build_epochs(seconds: u64, epochs: &[(usize, Range<u8>)]) -> (u64, EventKind) {
    let epochs = epochs.iter().map(|(threshold, machines)| Epoch {
        threshold: *threshold,
        machines: machines.clone().map(PartyId).collect(),
    });
    (seconds, EventKind::LiveEpochsChanged(epochs.collect()))
}

#[test]
fn the_time_limit_applies_while_each_live_epoch_has_a_quorum() {
    // Machines 0 and 1 are down from second 2 on.
    for (epochs, is_promised) in [
        (vec![(1, 0..5)], true),
        (vec![(1, 2..5)], true),
        (vec![(1, 2..5), (1, 0..4)], false),
        (vec![(2, 0..6)], false),
    ] {
        let changes = [build_epochs(0, &epochs), build_epochs(50, &[(1, 0..3)])];
        let events = changes.into_iter().chain(build_outage(2, 100));
        assert_eq!(
            check_events(events.chain([build_result(8, 4, 4)])),
            Vec::from_iter(is_promised.then_some(Property::Timeliness)),
            "{epochs:?}"
        );
    }
}

#[test]
fn a_higher_threshold_excuses_a_failure_only_during_its_epoch() {
    for (change_seconds, expected) in [(2, vec![]), (4, vec![Property::DurableInput])] {
        let failure = EventKind::JobFailed {
            job: JOB.into(),
            reason: "test".into(),
        };
        let events = [build_epochs(change_seconds, &[(2, 0..5)]), (3, failure)];
        assert_eq!(check_submissions(3, events), expected);
    }
}

#[test]
fn a_signed_minimum_excuses_a_failure_only_if_an_earlier_threshold_explains_it() {
    for (earlier_threshold, bank_count, is_excused) in [(2, 4, true), (2, 3, false), (1, 4, false)]
    {
        let job = "series@2".to_owned();
        let creation = EventKind::JobCreated {
            job: job.clone(),
            deadline: Duration::from_secs(600),
            no_fault_time: None,
        };
        let minimum = EventKind::MinimumSigned {
            job: job.clone(),
            bank_count,
        };
        let failure = EventKind::JobFailed {
            job: job.clone(),
            reason: "test".into(),
        };
        let mut events = vec![
            build_epochs(1, &[(earlier_threshold, 0..5)]),
            build_epochs(2, &[(1, 0..4)]),
            (3, creation),
            (3, minimum),
            (5, failure),
        ];
        for bank in 0..3 {
            for (seconds, mut kind) in build_submission(4, bank, 1, SubmitOutcome::Saved) {
                if let EventKind::SubmitStarted(submission)
                | EventKind::SubmitEnded(submission, _) = &mut kind
                {
                    submission.job = job.clone();
                }
                events.push((seconds, kind));
            }
        }
        let properties = check_submissions(0, events);
        assert_eq!(properties.contains(&Property::DurableInput), !is_excused);
    }
}
