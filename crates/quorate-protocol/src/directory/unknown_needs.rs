//! Whether the log names data for which this party has no need yet.
//!
//! Needs derive from the jobs in memory, from their decoded programs and from the manifests of their lists. Each
//! of those can follow the log by any time. Until then, the lack of a need proves nothing: the party must not
//! delete or deny a blob, or count as complete.

use std::cell::LazyCell;
use std::collections::BTreeSet;

use quorate_agreement::register::RegisterKey;
use quorate_api::plan::{Closing, SlotValue};
use quorate_transfer::content::Content;

use super::{Directory, GROUP_PREFIX, Job, JobId, JobRegister, JobRegisters};

/// How much a party knows of the needs of its log. Each level includes the earlier ones.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Knowledge {
    /// Every job with an input or a decision to run has opened, and every archive entry has decoded.
    Jobs,
    /// Every program and manifest has been read or is lost, so the party can tell whether it is complete.
    Decided,
    /// No program is lost, and no definition is undecided. So a public blob without a need may be deleted.
    Final,
}

impl Directory {
    /// Returns whether the party knows the needs of its log up to `level`.
    pub(crate) fn knows_needs(&self, content: &Content, level: Knowledge) -> bool {
        !self.archive.has_unknown_entry
            && self.iter_unopened_jobs().next().is_none()
            && (level < Knowledge::Decided
                || !(content.has_unread_lists() || self.has_undecoded_program(content)))
            && (level < Knowledge::Final
                || (self.iter_undecoded_jobs().next().is_none()
                    && !self
                        .registers
                        .iter_voted_keys()
                        .any(|key| self.may_name_upload(key))))
    }

    /// Yields the jobs whose programs may name tables. An archive entry names those of its job.
    fn iter_undecoded_jobs(&self) -> impl Iterator<Item = &Job> {
        let unarchived =
            (self.programs.iter_undecoded_jobs()).filter(|id| !self.archive.contains_job(id));
        (unarchived.map(|id| &self.jobs[id])).filter(|job| !job.is_program_known())
    }

    /// Returns whether a job waits for a program that no other job has decoded.
    fn has_undecoded_program(&self, content: &Content) -> bool {
        let get_digest = |job: &Job| job.get_program_blob().digest;
        // Each occurrence decodes the program of its series again.
        let decoded_programs = LazyCell::new(|| {
            let jobs = self.jobs.values().filter(|job| job.get_report().is_none());
            let decoded = jobs.filter(|job| job.is_single() || job.get_report_set().is_some());
            BTreeSet::from_iter(decoded.map(get_digest))
        });
        self.iter_undecoded_jobs().any(|job| {
            job.get_report().is_none()
                && !job.is_program_rejected()
                && !content.is_lost(get_digest(job))
                && !decoded_programs.contains(&get_digest(job))
        })
    }

    /// Returns whether the undecided register `key` may get a definition. The end of a chain names no blob, and
    /// stays undecided for good if its series has ended before.
    fn may_name_upload(&self, key: &RegisterKey) -> bool {
        key.group.starts_with(GROUP_PREFIX)
            && matches!(
                JobRegister::from_index(key.index),
                Some(JobRegister::Definition | JobRegister::Amendment { .. })
            )
            && !self.registers.has_endorsed_default(key)
    }

    /// Yields the jobs that have a decided input or a decision to run, and have yet to open here. That is so for the
    /// successors of an occurrence whose closing a seal has dropped, and for skipped ones that wait for their turn.
    pub(super) fn iter_unopened_jobs(&self) -> impl Iterator<Item = &JobId> {
        (self.unopened_jobs.iter()).filter(|id| {
            self.get_definition(id).is_some()
                && matches!(self.find_job(id), Ok(None))
                && !self.archive.contains_job(id)
        })
    }

    /// Returns whether an occurrence from `id` up to the number `last` has yet to open although peers have closed it.
    pub(super) fn precedes_unopened_job(&self, id: &JobId, last: u32) -> bool {
        let last = id.with_occurrence(Some(last));
        *id <= last && self.unopened_jobs.range(id.clone()..=last).next().is_some()
    }

    /// Applies a change of the registers or of the presence of the job `id`.
    pub(super) fn update_unopened_job(&mut self, id: &JobId) {
        let has_data = |register, value: &[u8]| match register {
            Some(JobRegister::Closing) => {
                matches!(postcard::from_bytes(value), Ok(Closing::Run { .. }))
            }
            Some(JobRegister::Slot { .. }) => (postcard::from_bytes::<SlotValue>(value))
                .is_ok_and(|value| value.get_record().or(value.get_expired_record()).is_some()),
            _ => false,
        };
        if !self.jobs.contains_key(id)
            && id.get_report().is_none()
            && (self.registers.iter_group(&id.to_group()))
                .any(|(key, value)| has_data(JobRegister::from_index(key.index), value))
        {
            self.unopened_jobs.insert(id.clone());
        } else {
            self.unopened_jobs.remove(id);
        }
    }
}

#[cfg(test)]
mod tests {
    use quorate_component::storage::{BlobName, StoredState};
    use quorate_types::ids::{Digest, PlanDigest, encode_value};

    use super::*;
    use crate::action::Outbox;
    use crate::context::Context;
    use crate::directory::Retention;
    use crate::directory::fixture::*;
    use crate::runs::Resources;

    /// Decides to run the successor of the open job, and the ends of its first `slot_count` slots.
    fn close_successor(context: &mut Context, slot_count: usize) -> (Resources, JobId) {
        let (mut resources, id) = (create_resources(context), get_job_id());
        let (directory, successor) = (&mut resources.directory, id.get_successor().unwrap());
        install_report_program(directory);
        assert!(directory.knows_needs(&resources.content, Knowledge::Decided));
        let series = id.with_occurrence(None);
        let mut decisions = vec![
            (
                series.to_register_key(JobRegister::Definition),
                encode_value(&directory.jobs[&id].instance.definition),
            ),
            // The end of the chain.
            (
                id.to_register_key(JobRegister::Amendment { position: 0 }),
                vec![0],
            ),
            (
                successor.to_register_key(JobRegister::Closing),
                encode_value(&Closing::new_run(directory.get_roster(), 0)),
            ),
        ];
        decisions.extend((0..slot_count).map(|bank| {
            let key = successor.to_register_key(JobRegister::Slot { bank, position: 0 });
            (key, encode_value(&SlotValue::Closed))
        }));
        decide_with_peers(directory, &decisions);
        directory.advance_job(context, &mut resources.content, &successor);
        assert!(directory.get_job(&successor).is_none());
        (resources, successor)
    }

    #[test]
    fn a_seal_reopens_an_unopened_job_exactly_if_its_plan_is_incomplete() {
        for (slot_count, is_reopened) in [(2, true), (3, false)] {
            let mut outbox = Outbox::default();
            let (mut resources, id) = close_successor(&mut create_context(&mut outbox), slot_count);
            let expected = Vec::from_iter(is_reopened.then_some(id));
            assert_eq!(resources.directory.list_incomplete_runs(), expected);
        }
    }

    #[test]
    fn no_result_is_an_orphan_while_a_job_has_yet_to_open() {
        let mut outbox = Outbox::default();
        let (mut resources, _) = close_successor(&mut create_context(&mut outbox), 3);
        let (directory, plan) = (&mut resources.directory, PlanDigest(Digest([1; 32])));
        let stored = StoredState {
            blobs: [BlobName::Result(plan)].into(),
            ..StoredState::default()
        };
        let mut retention = Retention::new(Default::default(), &stored);
        assert!(!directory.knows_needs(&resources.content, Knowledge::Decided));
        assert_eq!(
            retention.take_orphaned_plans(directory, &resources.content, |plan| [plan; 2]),
            []
        );
        directory.unopened_jobs.clear();
        assert_eq!(
            retention.take_orphaned_plans(directory, &resources.content, |plan| [plan; 2]),
            [plan]
        );
    }
}
