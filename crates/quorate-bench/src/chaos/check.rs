//! Checks a recording against the promises and the rules of submission, and computes its figures.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use quorate_sim::checker::{DueCause, Property, check_history, find_due_causes, measure_job_times};
use quorate_sim::history::{DealingFault, EventKind, History, InputSeed, SubmitOutcome};
use quorate_types::ids::BankId;

use super::no_fault_times::NoFaultTimes;
use super::programs::{JobShape, ShapeOracle};
use super::recording::Recording;
use super::seal_pause::remove_seal_misses;
use crate::measurement::Measurement;

/// Returns the job times, the figures and every violation but the expected ones.
pub fn check_recording(mut recording: Recording, expects_seal_pause: bool) -> Measurement {
    let no_fault_times = assign_no_fault_times(&mut recording);
    let history = &recording.history;
    let mut violations = check_history(history, &ShapeOracle(&recording.shapes));
    let mut measurement = Measurement::default();
    if expects_seal_pause {
        let count = remove_seal_misses(history, &mut violations);
        measurement.add_to_maximum("seal_miss_count", [count as f64]);
    }
    measurement.job_seconds = (measure_job_times(history).values())
        .map(Duration::as_secs_f64)
        .collect();
    measurement.wrong_count = (violations.iter())
        .filter(|violation| violation.property <= Property::SingleResult)
        .count();
    measurement.violations = (violations.iter().map(ToString::to_string))
        .chain(check_refusals(history))
        .chain(recording.anomalies)
        .collect();
    if measurement.job_seconds.is_empty() {
        measurement.violations.push("no job finished".to_owned());
    }
    let count_events = |is_counted: fn(&EventKind) -> bool| {
        let events = history.events.iter();
        [events.filter(|event| is_counted(&event.kind)).count() as f64]
    };
    for (name, value) in [
        (
            "fault_count",
            count_events(|kind| matches!(kind, EventKind::FaultStarted { .. })),
        ),
        (
            "party_change_count",
            count_events(|kind| matches!(kind, EventKind::LiveEpochsChanged(_))),
        ),
        (
            "submission_count",
            count_events(|kind| matches!(kind, EventKind::SubmitStarted(_))),
        ),
        (
            "failure_answer_count",
            count_events(|kind| matches!(kind, EventKind::JobFailed { .. })),
        ),
        (
            "peak_disk_megabytes_per_party",
            [recording.peak_disk_bytes as f64 / 1e6],
        ),
    ] {
        measurement.add_to_maximum(name, value);
    }
    let mut dealing_counts = BTreeMap::new();
    for event in &history.events {
        if let EventKind::DealingFaultSeen { fault, .. } = event.kind {
            *dealing_counts.entry(fault).or_insert(0.0) += 1.0;
        }
    }
    for (fault, count) in dealing_counts {
        let name = match fault {
            DealingFault::IncompleteDealing => "incomplete_dealing_count",
            DealingFault::RestoredDealer => "restored_dealing_count",
            DealingFault::InterruptedEpoch => "interrupted_epoch_count",
        };
        measurement.add_to_maximum(name, [count]);
    }
    measurement.add_to_maximum(
        "max_no_fault_seconds",
        no_fault_times.iter_times().map(|time| time.as_secs_f64()),
    );
    measurement
}

/// Returns the jobs to run without faults, so that each job that a fault may have delayed has a reference.
pub fn list_missing_references(recording: &Recording) -> Vec<(JobShape, DueCause)> {
    let times = collect_no_fault_times(recording);
    let by_class: BTreeMap<_, _> = (list_exposed_jobs(recording).into_values())
        .map(|(shape, cause)| ((shape.get_class(), cause), shape))
        .collect();
    (by_class.into_iter())
        .flat_map(|((class, cause), shape)| {
            std::iter::repeat_n((shape, cause), times.count_missing_samples(class, cause))
        })
        .collect()
}

/// Returns the jobs with a result that were created before the last fault ended.
fn list_exposed_jobs(recording: &Recording) -> BTreeMap<&str, (JobShape, DueCause)> {
    let history = &recording.history;
    let (causes, times) = (find_due_causes(history), measure_job_times(history));
    let end_index = (history.events.iter())
        .rposition(|event| matches!(event.kind, EventKind::FaultEnded { .. }));
    (history.events[..end_index.unwrap_or(0)].iter())
        .filter_map(|event| match &event.kind {
            EventKind::JobCreated { job, .. } if times.contains_key(job) => {
                Some((job.as_str(), (*recording.shapes.get(job)?, causes[job])))
            }
            _ => None,
        })
        .collect()
}

/// Returns the times of the jobs that ended before the first fault, and of the references after the last.
fn collect_no_fault_times(recording: &Recording) -> NoFaultTimes {
    let history = &recording.history;
    let mut prefix = history.clone();
    let is_fault = |kind: &_| matches!(kind, EventKind::FaultStarted { .. });
    let fault_index = (prefix.events.iter()).position(|event| is_fault(&event.kind));
    prefix.events.truncate(fault_index.unwrap_or(usize::MAX));
    let mut reference_times = measure_job_times(history);
    reference_times.retain(|job, _| recording.reference_jobs.contains(job));
    let mut result_times = BTreeMap::new();
    for event in &history.events {
        if let EventKind::ResultReceived { job, .. } = &event.kind {
            result_times.entry(job).or_insert(event.time);
        }
    }
    let causes = find_due_causes(history);
    let mut times = NoFaultTimes::default();
    for (job, time) in measure_job_times(&prefix)
        .into_iter()
        .chain(reference_times)
    {
        if let Some(shape) = recording.shapes.get(&job) {
            let time_since_input = (recording.input_times.get(&job)).map_or(time, |&input_time| {
                result_times[&job].saturating_sub(input_time)
            });
            times.add_sample(shape.get_class(), causes[&job], time, time_since_input);
        }
    }
    times
}

/// Gives each job its no-fault time. A job that needs one and has none is an anomaly.
fn assign_no_fault_times(recording: &mut Recording) -> NoFaultTimes {
    let times = collect_no_fault_times(recording);
    let unchecked_jobs = Vec::from_iter(
        (list_exposed_jobs(recording).into_iter())
            .filter(|(_, (shape, cause))| times.find_time(shape.get_class(), *cause).is_none())
            .map(|(job, _)| format!("job {job} has no no-fault time, so P3 is not checked")),
    );
    recording.anomalies.extend(unchecked_jobs);
    let get_class = |job: &String| recording.shapes.get(job).map(|shape| shape.get_class());
    let causes = find_due_causes(&recording.history);
    for event in &mut recording.history.events {
        if let EventKind::JobCreated {
            job, no_fault_time, ..
        } = &mut event.kind
        {
            *no_fault_time = get_class(job).and_then(|class| times.find_time(class, causes[job]));
        }
    }
    times
}

/// What the clients of one bank sent to one job so far.
#[derive(Default)]
struct SlotRecord {
    started_inputs: BTreeSet<InputSeed>,
    is_saved: bool,
    is_refused: bool,
    is_carried: bool,
}

/// A bank that only ever sends one input is refused only after the deadline, never once that input
/// is saved, and never if the result includes it.
fn check_refusals(history: &History) -> Vec<String> {
    let mut slots: BTreeMap<(&String, BankId), SlotRecord> = BTreeMap::new();
    let mut deadlines = BTreeMap::new();
    let mut violations = Vec::new();
    for event in &history.events {
        match &event.kind {
            EventKind::JobCreated { job, deadline, .. } => drop(deadlines.insert(job, *deadline)),
            EventKind::InputCarried { job, bank, .. } => {
                slots.entry((job, *bank)).or_default().is_carried = true
            }
            EventKind::SubmitStarted(submission) => {
                let slot = slots.entry((&submission.job, submission.bank)).or_default();
                slot.started_inputs.insert(submission.input);
            }
            EventKind::SubmitEnded(submission, outcome) => {
                let (job, bank) = (&submission.job, submission.bank);
                let slot = slots.entry((job, bank)).or_default();
                slot.is_saved |= *outcome == SubmitOutcome::Saved;
                if *outcome == SubmitOutcome::Refused && slot.started_inputs.len() == 1 {
                    slot.is_refused = true;
                    if deadlines
                        .get(job)
                        .is_some_and(|&deadline| event.time < deadline)
                    {
                        violations
                            .push(format!("job {job}: {bank} was refused before the deadline"));
                    }
                }
            }
            EventKind::ResultReceived {
                job,
                included_banks,
                ..
            } => {
                for &bank in included_banks {
                    let slot = slots.entry((job, bank)).or_default();
                    slot.is_saved |= !slot.is_carried;
                }
            }
            _ => {}
        }
    }
    for ((job, bank), slot) in slots {
        if slot.is_refused && slot.is_saved && slot.started_inputs.len() == 1 {
            violations.push(format!(
                "job {job}: the only input of {bank} was both refused and saved"
            ));
        }
    }
    violations
}

#[cfg(test)]
mod tests {
    use quorate_math::SharingParameters;
    use quorate_sim::checker::Oracle;
    use quorate_sim::history::{Epoch, Event, FaultKind, Submission};
    use quorate_types::ids::PartyId;

    use super::*;

    const BANKS: [BankId; 3] = [BankId(0), BankId(1), BankId(2)];

    fn create_recording() -> Recording {
        Recording::new(SharingParameters::new(3, 1).unwrap(), 3)
    }

    fn add_event(recording: &mut Recording, seconds: u64, kind: EventKind) {
        let time = Duration::from_secs(seconds);
        recording.history.events.push(Event { time, kind });
    }

    fn add_submission(
        recording: &mut Recording,
        seconds: u64,
        job: &str,
        bank: BankId,
        outcome: SubmitOutcome,
    ) {
        let submission = Submission {
            id: recording.history.events.len() as u64,
            job: job.to_owned(),
            bank,
            input: InputSeed(bank.0.into()),
            is_replacement: false,
        };
        add_event(
            recording,
            seconds,
            EventKind::SubmitStarted(submission.clone()),
        );
        add_event(
            recording,
            seconds,
            EventKind::SubmitEnded(submission, outcome),
        );
    }

    /// Adds a job that is due at `seconds.start` and has its correct result at `seconds.end`.
    fn add_job(recording: &mut Recording, job: &str, seconds: std::ops::Range<u64>) {
        let shape = JobShape::Report {
            counterparty_count: 40,
            top_count: 5,
        };
        recording.shapes.insert(job.to_owned(), shape);
        let creation = EventKind::JobCreated {
            job: job.to_owned(),
            deadline: Duration::from_secs(1000),
            no_fault_time: None,
        };
        add_event(recording, seconds.start, creation);
        for bank in BANKS {
            add_submission(recording, seconds.start, job, bank, SubmitOutcome::Saved);
        }
        let inputs = BANKS.map(|bank| (bank, InputSeed(bank.0.into()))).into();
        let result = EventKind::ResultReceived {
            job: job.to_owned(),
            is_recipient: true,
            included_banks: BANKS.to_vec(),
            output: ShapeOracle(&recording.shapes).compute_output(
                job,
                &inputs,
                &Default::default(),
            ),
        };
        add_event(recording, seconds.end, result);
    }

    #[test]
    fn a_job_may_take_three_times_as_long_as_those_before_the_first_fault() {
        for (end_seconds, expected_count) in [(26, 0), (27, 1)] {
            let mut recording = create_recording();
            add_job(&mut recording, "first", 0..2);
            let fault = EventKind::FaultStarted {
                id: 0,
                kind: FaultKind::Kill,
                parties: vec![PartyId(0)],
            };
            add_event(&mut recording, 3, fault);
            add_event(&mut recording, 4, EventKind::FaultEnded { id: 0 });
            add_job(&mut recording, "second", 20..end_seconds);
            assert_eq!(
                check_recording(recording, false).violations.len(),
                expected_count
            );
        }
    }

    #[test]
    fn a_change_of_the_parties_does_not_extend_the_limit_of_a_job() {
        // The last number is the count of violations if the pause at the seal is expected.
        for (change_seconds, end_seconds, expected_count, unexpected_count) in [
            (22, 26, 0, 0),
            (22, 27, 1, 0),
            (15, 27, 1, 0),
            (22, 37, 1, 1),
            (9, 27, 1, 1),
            (31, 27, 1, 1),
        ] {
            let mut recording = create_recording();
            add_job(&mut recording, "first", 0..2);
            let (kind, parties) = (FaultKind::Kill, vec![PartyId(0)]);
            let id = 0;
            add_event(
                &mut recording,
                3,
                EventKind::FaultStarted { id, kind, parties },
            );
            add_event(&mut recording, 4, EventKind::FaultEnded { id });
            add_job(&mut recording, "second", 20..end_seconds);
            let change = EventKind::LiveEpochsChanged(vec![Epoch {
                threshold: 1,
                machines: vec![PartyId(0), PartyId(1), PartyId(3)],
            }]);
            add_event(&mut recording, change_seconds, change);
            recording.history.events.sort_by_key(|event| event.time);
            assert_eq!(
                check_recording(recording.clone(), true).violations.len(),
                unexpected_count
            );
            assert_eq!(
                check_recording(recording, false).violations.len(),
                expected_count
            );
        }
    }

    #[test]
    fn a_job_without_a_reference_is_reported_until_one_has_run_after_the_faults() {
        let mut recording = create_recording();
        let add_fault = |recording: &mut Recording, id| {
            let (kind, parties) = (FaultKind::Kill, vec![PartyId(0)]);
            add_event(recording, id, EventKind::FaultStarted { id, kind, parties });
            add_event(recording, id + 1, EventKind::FaultEnded { id });
        };
        add_fault(&mut recording, 0);
        add_job(&mut recording, "late", 10..17);
        add_fault(&mut recording, 18);
        add_job(&mut recording, "reference", 30..32);
        let expected_references = [(recording.shapes["late"], DueCause::LastInput)];
        assert_eq!(list_missing_references(&recording), expected_references);
        assert_eq!(
            check_recording(recording.clone(), false).violations,
            ["job late has no no-fault time, so P3 is not checked"]
        );

        recording.reference_jobs.insert("reference".to_owned());
        assert_eq!(list_missing_references(&recording), []);
        let violations = check_recording(recording, false).violations;
        assert!(matches!(&violations[..], [text] if text.starts_with("Timeliness: job late")));
    }

    #[test]
    fn a_result_of_other_inputs_counts_as_wrong() {
        let mut recording = create_recording();
        add_job(&mut recording, "job", 0..2);
        for event in &mut recording.history.events {
            if let EventKind::SubmitStarted(submission) = &mut event.kind {
                submission.input.0 += 1;
            }
        }
        assert_eq!(check_recording(recording, false).wrong_count, 1);
    }

    #[test]
    fn a_repeated_submission_must_not_be_refused() {
        let mut recording = create_recording();
        add_job(&mut recording, "job", 0..2);
        add_submission(
            &mut recording,
            2000,
            "job",
            BANKS[1],
            SubmitOutcome::Refused,
        );
        assert_eq!(
            check_recording(recording, false).violations,
            ["job job: the only input of bank-02 was both refused and saved"]
        );
    }
}
