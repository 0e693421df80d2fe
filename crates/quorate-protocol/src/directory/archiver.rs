//! Agrees with the peers on the jobs to archive.
//!
//! Archiving deletes the inputs, so a result can no longer be computed again. It therefore takes
//! 2t+1 parties that have stored the job's record and every result, as saving an input does.

use std::time::Duration;

use quorate_api::job_id::JobId;
use quorate_transfer::content::Content;
use quorate_types::ids::PlanDigest;
use quorate_types::time::Timestamp;

use super::announcements::{MAX_ANNOUNCED_ITEM_COUNT, MAX_SCANNED_JOB_COUNT, SCAN_INTERVAL};
use super::archive::encode_versioned;
use super::{Cancellations, CarriedInputs, Directory, EndTimes, Job, JobRegisters};
use crate::context::Context;
use quorate_agreement::register::RemovalKind;

#[derive(Default)]
pub(crate) struct Archiver {
    delay: Duration,
    next_scan_at: Timestamp,
}

impl Archiver {
    pub(crate) fn new(delay: Duration) -> Self {
        Self {
            delay,
            ..Self::default()
        }
    }

    /// Supports the jobs that this party can archive.
    /// `get_result_time` returns when this party stored the committed result of a plan, if it has.
    pub(crate) fn handle_tick(
        &mut self,
        context: &mut Context,
        directory: &mut Directory,
        content: &mut Content,
        get_result_time: impl Fn(&Context, PlanDigest) -> Option<Timestamp>,
    ) {
        if context.now < self.next_scan_at || !directory.is_synced() {
            return;
        }
        self.next_scan_at = context.now + SCAN_INTERVAL;
        let window_end = Timestamp::default()
            + (context.get_confirmed_time() - (Timestamp::default() + self.delay));
        let entries = (directory.history.iter_candidates(window_end))
            .take(MAX_SCANNED_JOB_COUNT)
            .filter_map(|id| Some((id, directory.get_job(id)?)))
            .filter(|(id, job)| self.is_unused(context, directory, id, job))
            .filter_map(|(id, job)| Some((id, directory.build_archive_entry(context, job)?)))
            .filter_map(|(id, (mut entry, record))| {
                let mut times = entry
                    .list_results()
                    .into_iter()
                    .map(|plan| get_result_time(context, plan));
                let latest_time =
                    times.try_fold(None, |latest, time| Some(latest.max(Some(time?))))?;
                // A restart moves the end of the job in memory, and not the times of its results.
                entry.ended_at = latest_time
                    .filter(|_| {
                        entry.failure.is_none()
                            && EndTimes::new(directory)
                                .find_decided_time(id, false)
                                .is_none()
                    })
                    .map_or(entry.ended_at, |time| time.min(entry.ended_at));
                Some((id.to_group(), entry, record))
            })
            .take(MAX_ANNOUNCED_ITEM_COUNT);
        let mut groups = Vec::new();
        for (group, entry, record) in Vec::from_iter(entries) {
            if content.store_essential_blob(context, entry.record.digest, record) {
                groups.push((group.into(), encode_versioned(&entry)));
            }
        }
        (directory.registers).support_group_removals(context, RemovalKind::Archiving, groups);
    }

    /// Returns whether `job` ended `delay` ago, and no other job can take an input from it.
    fn is_unused(&self, context: &Context, directory: &Directory, id: &JobId, job: &Job) -> bool {
        let wall_time = context.get_confirmed_time();
        let successor = id.get_successor().and_then(|id| directory.get_job(&id));
        // A peer can claim inputs that make a job due, and fail, before its deadline.
        let needed_until = job.get_plan().map(|plan| match job.get_failure() {
            Some(_) => job.instance.get_deadline(),
            None => plan.value.get_due_time(directory.get_roster()),
        });
        (job.get_end_time()).is_some_and(|time| context.now >= time + self.delay)
            // A backup that has copied `results/` before that write needs the snapshot.
            && job.result_written_at.is_none_or(|time| context.now >= time + self.delay)
            // The register could otherwise decide, and a client show, another time than the entry has.
            && EndTimes::new(directory).is_decided(id)
            // An archived job expires by the wall time alone. Only its creator ends it before it is due.
            && needed_until.is_some_and(|time| time <= wall_time || Cancellations::new(directory).has_signed_cancellation(job))
            // The plain ID of a series names an occurrence until the next one opens.
            && successor.is_none_or(|job| job.instance.get_opening_time() <= wall_time)
            && !CarriedInputs::new(directory).is_carry_source(id)
            && directory.has_signed_definition(id, job)
    }
}

#[cfg(test)]
mod tests {
    use quorate_api::plan::Closing;
    use quorate_types::ids::{MemberId, encode_value};
    use quorate_types::signed::Signed;

    use super::*;
    use crate::action::{Action, Outbox};
    use crate::directory::fixture::*;
    use crate::directory::{JobRegister, JobRegisters};
    use crate::message::Message;

    const DELAY: Duration = Duration::from_secs(60);

    /// The conditions under which a party supports archiving a job.
    #[derive(Clone, Copy, Debug, PartialEq)]
    enum Condition {
        DelayPassed,
        SuccessorEnded,
        ResultStored,
        RecordStored,
        DefinitionSigned,
        EndTimeDecided,
    }

    /// Returns whether two scans support archiving an ended job that meets all conditions but `unmet`.
    fn is_archiving_supported(unmet: Option<Condition>) -> bool {
        let is_met = |condition| unmet != Some(condition);
        let (mut outbox, id) = (Outbox::default(), get_job_id());
        let (context, closing) = (
            &mut create_context(&mut outbox),
            Closing::Run {
                key_epoch: 0,
                roster: None,
            },
        );
        let resources = &mut create_resources(context);
        decide_plan(context, resources, closing);
        let (directory, content) = (&mut resources.directory, &mut resources.content);
        // The job ends after any restatement window.
        let ended_at = context.now + Duration::from_secs(365 * 24 * 3600);
        let key = id.to_register_key(JobRegister::EndTime);
        let end =
            is_met(Condition::EndTimeDecided).then(|| (key, encode_value(&(ended_at, false))));
        decide_with_peers(directory, end.as_slice());
        if is_met(Condition::SuccessorEnded) {
            let (group, tombstone) = (
                id.get_successor().unwrap().to_group(),
                encode_value(&closing),
            );
            delete_group(&mut directory.registers, group.into(), tombstone.into());
        }
        install_report_program(directory);
        directory.record_outcome(ended_at, &id, None);
        context.now = ended_at + DELAY * u32::from(is_met(Condition::DelayPassed));

        if is_met(Condition::DefinitionSigned) {
            let definition = &mut directory.jobs.get_mut(&id).unwrap().instance.definition;
            *definition = Signed::new(
                &generate_roster().0,
                &generate_roster().1[3],
                MemberId(3),
                definition.value.clone(),
            );
        }
        let (mut archiver, mut is_supported) = (Archiver::new(DELAY), false);
        while context.outbox.poll_action().is_some() {}
        for _ in 0..2 {
            archiver.handle_tick(context, directory, content, |_, _| {
                is_met(Condition::ResultStored).then_some(ended_at)
            });
            while let Some(action) = context.outbox.poll_action() {
                is_supported |= matches!(
                    action,
                    Action::Send {
                        message: Message::Register(_),
                        ..
                    }
                );
                if let Action::WriteBlob { id, priority, .. } = action
                    && is_met(Condition::RecordStored)
                {
                    assert_eq!(priority, u8::MAX, "the record is written before uploads");
                    content.handle_written(context, id, &Ok(()));
                }
            }
            context.now = context.now + SCAN_INTERVAL;
        }
        is_supported
    }

    #[test]
    fn archiving_is_supported_only_if_all_conditions_are_met() {
        use Condition::*;
        assert!(is_archiving_supported(None));
        for condition in [
            DelayPassed,
            SuccessorEnded,
            ResultStored,
            RecordStored,
            DefinitionSigned,
            EndTimeDecided,
        ] {
            assert!(!is_archiving_supported(Some(condition)), "{condition:?}");
        }
    }
}
