//! Maps carried inputs to an amended list, and enforces the policies that they carry.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use quorate_api::content_id::ContentId;
use quorate_api::job_id::JobId;
use quorate_api::list_change::{ChangedRows, InputRows, ListChange};
use quorate_api::names::get_bank_name;
use quorate_api::plan::{JobFailure, Plan};
use quorate_api::stored_list::StoredList;
use quorate_circuit::Program;
use quorate_circuit::report::RowMap;
use quorate_component::action::CLIENT_PRIORITY;
use quorate_transfer::content::Content;
use quorate_types::ids::{BankId, Digest};
use quorate_types::roster::Roster;

use crate::context::Context;

/// By bank, the map from the rows of its input to those of the job.
pub(crate) type InputMaps = BTreeMap<usize, Arc<RowMap>>;

/// The comparison of these lists, or `None` if one is malformed.
pub struct ComparedLists(ChangedRows, Option<ListChange>);

enum ComparisonState {
    /// The blobs of both lists, as far as they are known.
    Loading(BTreeMap<Digest, Option<Bytes>>),
    Computing,
    Ready(Option<ListChange>),
}

struct Comparison {
    rows: ChangedRows,
    state: ComparisonState,
    jobs: BTreeSet<JobId>,
}

/// The comparisons that undeleted jobs have needed.
#[derive(Default)]
pub(super) struct ListChanges(Vec<Comparison>);

impl ListChanges {
    /// Returns the comparison of `rows` for the job `id`, or starts it and returns `None`.
    fn request_change(
        &mut self,
        context: &mut Context,
        content: &mut Content,
        id: &JobId,
        rows: ChangedRows,
    ) -> Result<Option<&ListChange>, JobFailure> {
        let index = (self.0.iter().position(|entry| entry.rows == rows)).unwrap_or_else(|| {
            for InputRows { list, .. } in rows.rows {
                content.load_blob(context, list.digest, CLIENT_PRIORITY);
            }
            let blobs = rows.rows.map(|rows| (rows.list.digest, None));
            let (state, jobs) = (ComparisonState::Loading(blobs.into()), BTreeSet::new());
            self.0.push(Comparison { rows, state, jobs });
            self.0.len() - 1
        });
        self.0[index].jobs.insert(id.clone());
        match &self.0[index].state {
            ComparisonState::Ready(Some(change)) => Ok(Some(change)),
            ComparisonState::Ready(None) => Err(JobFailure::Execution(
                "a carried input cannot be mapped: a counterparty list is malformed".to_owned(),
            )),
            _ => Ok(None),
        }
    }

    pub(crate) fn handle_blob(
        &mut self,
        context: &mut Context,
        content: &mut Content,
        digest: Digest,
        data: &Bytes,
    ) {
        for Comparison { rows, state, .. } in &mut self.0 {
            let (rows, ComparisonState::Loading(blobs)) = (*rows, &mut *state) else {
                continue;
            };
            let Some(blob @ None) = blobs.get_mut(&digest) else {
                continue;
            };
            // A copy that was corrupted in memory would give another map, or fail the jobs.
            if Digest::from_bytes(data) != digest {
                return content.load_blob(context, digest, CLIENT_PRIORITY);
            }
            *blob = Some(data.clone());
            if rows.rows.iter().any(|rows| rows.list.digest == digest) {
                for chunk in Vec::from_iter(content.iter_list_blobs(digest)) {
                    if blobs.entry(chunk).or_default().is_none() {
                        content.load_blob(context, chunk, CLIENT_PRIORITY);
                    }
                }
            }
            if blobs.values().all(Option::is_some) {
                let blobs = std::mem::take(blobs);
                *state = ComparisonState::Computing;
                context.outbox.spawn_task(CLIENT_PRIORITY, move || {
                    ComparedLists(rows, compare_blobs(rows, blobs))
                });
            }
        }
    }

    /// Checks the terms of every input of `plan`. Returns `None` while a comparison is pending.
    pub(super) fn map_inputs(
        &mut self,
        context: &mut Context,
        content: &mut Content,
        roster: &Roster,
        id: &JobId,
        plan: &Plan,
        program: &Program,
    ) -> Result<Option<InputMaps>, JobFailure> {
        let mut maps = InputMaps::new();
        let mut is_complete = true;
        for (bank, record) in plan.inputs.iter().enumerate() {
            let Some(record) = record else { continue };
            let mut change = None;
            if let Some(rows) = record.find_changed_rows(&plan.job, program) {
                change = self.request_change(context, content, id, rows)?;
                is_complete &= change.is_some();
            }
            // All parties name the first bank that refuses, whichever comparison ends first.
            if is_complete {
                record
                    .check_use(roster, &plan.job, program, change)
                    .map_err(|violation| JobFailure::RefusedInput {
                        bank: get_bank_name(roster, BankId::from_index(bank)),
                        cause: violation.to_string(),
                    })?;
                maps.extend(change.map(|change| (bank, change.map.clone())));
            }
        }
        Ok(is_complete.then_some(maps))
    }

    /// Stores a finished comparison, and returns the jobs that wait for it.
    pub(super) fn install_change(
        &mut self,
        ComparedLists(rows, change): ComparedLists,
    ) -> BTreeSet<JobId> {
        let Some(entry) = self.0.iter_mut().find(|entry| entry.rows == rows) else {
            return BTreeSet::new();
        };
        entry.state = ComparisonState::Ready(change);
        entry.jobs.clone()
    }

    /// Yields the blobs that the comparisons of the job `id` have yet to load.
    pub(super) fn iter_awaited_blobs(&self, id: JobId) -> impl Iterator<Item = Digest> {
        (self.0.iter())
            .filter_map(move |entry| match &entry.state {
                ComparisonState::Loading(blobs) if entry.jobs.contains(&id) => Some(blobs),
                _ => None,
            })
            .flatten()
            .filter_map(|(&digest, data)| data.is_none().then_some(digest))
    }

    pub(crate) fn remove_job(&mut self, id: &JobId) {
        self.0
            .retain_mut(|entry| !(entry.jobs.remove(id) && entry.jobs.is_empty()));
    }
}

fn compare_blobs(rows: ChangedRows, blobs: BTreeMap<Digest, Option<Bytes>>) -> Option<ListChange> {
    let get_blob = |id: ContentId| blobs.get(&id.digest)?.clone();
    let [old, new] =
        (rows.rows).map(|rows| StoredList::new((rows.list, get_blob(rows.list)?), get_blob));
    drop(blobs);
    ListChange::compare_lists(rows, [old?, new?])
}

/// Returns the lists that inputs of `plan` were made for, other than its own.
pub(super) fn iter_carried_lists(plan: &Plan) -> impl Iterator<Item = ContentId> {
    (plan.inputs.iter().flatten())
        .filter_map(|record| Some(record.get_terms()?.rows?.list))
        .filter(|&list| Some(list) != plan.job.get_specification().counterparties)
}

#[cfg(test)]
mod tests {
    use quorate_types::ids::encode_value;

    use super::*;
    use crate::action::{Action, Outbox};
    use crate::directory::fixture::{create_context, create_resources, get_job_id};
    use crate::message::TaskOutput;

    fn encode_list(ids: &[&str]) -> Bytes {
        encode_value(&Vec::from_iter(ids.iter().map(|id| (id, "", None::<&str>)))).into()
    }

    /// Compares `lists` for two jobs, and returns the number of removed counterparties.
    fn count_removed(lists: [Bytes; 2]) -> Result<usize, JobFailure> {
        let mut outbox = Outbox::default();
        let context = &mut create_context(&mut outbox);
        let content = &mut create_resources(context).content;
        let rows = lists.each_ref().map(|data| InputRows {
            list: ContentId::from_bytes(data),
            sums_groups: false,
        });
        let changed = ChangedRows {
            rows,
            matches_ids_only: false,
            follows_members: true,
        };
        let ids = [0, 1].map(|number| get_job_id().with_occurrence(Some(number)));
        let mut changes = ListChanges::default();
        for index in 0..2 {
            assert_eq!(
                changes.request_change(context, content, &ids[index], changed),
                Ok(None)
            );
            // A copy that was corrupted in memory precedes the intact one.
            for data in [&encode_list(&["corrupted"]), &lists[index]] {
                changes.handle_blob(context, content, rows[index].list.digest, data);
            }
        }
        let mut waiting_jobs = Vec::new();
        while let Some(action) = context.outbox.poll_action() {
            if let Action::Compute(task) = action
                && let TaskOutput::Lists(lists) = (task.run)()
            {
                waiting_jobs.push(changes.install_change(*lists));
            }
        }
        assert_eq!(waiting_jobs, [BTreeSet::from(ids.clone())]);
        changes.remove_job(&ids[0]);
        let change = changes.request_change(context, content, &ids[1], changed)?;
        Ok(change.unwrap().removed_count)
    }

    #[test]
    fn two_jobs_share_one_comparison_which_outlives_the_first_job() {
        assert_eq!(
            count_removed([encode_list(&["A", "B"]), encode_list(&["B"])]),
            Ok(1)
        );
    }

    #[test]
    fn malformed_list_fails_the_job() {
        assert!(count_removed([encode_list(&["A"]), Bytes::from_static(&[9])]).is_err());
    }
}
