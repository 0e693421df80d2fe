//! Maps carried inputs to an amended list, and enforces the policies that they carry.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use quorate_api::job_id::JobId;
use quorate_api::list_change::{InputRows, ListChange};
use quorate_api::names::get_member_name;
use quorate_api::plan::{JobFailure, Plan};
use quorate_api::specification::Origin;
use quorate_circuit::report::RowMap;
use quorate_types::ids::{Digest, PartyId};
use quorate_types::time::Timestamp;

use super::Directory;
use crate::action::CLIENT_PRIORITY;
use crate::content::{Content, ContentId};
use crate::context::Context;

/// By bank, the map from the rows of its input to those of the job.
pub(crate) type InputMaps = BTreeMap<usize, Arc<RowMap>>;

/// The comparison of these lists, or `None` if one is malformed.
pub struct ComparedLists([InputRows; 2], Option<ListChange>);

enum ComparisonState {
    Loading([Option<Bytes>; 2]),
    Computing,
    Ready(Option<ListChange>),
}

struct Comparison {
    rows: [InputRows; 2],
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
        rows: [InputRows; 2],
    ) -> Result<Option<&ListChange>, JobFailure> {
        let index = (self.0.iter().position(|entry| entry.rows == rows)).unwrap_or_else(|| {
            for InputRows { list, .. } in rows {
                content.load_blob(context, list.digest, CLIENT_PRIORITY);
            }
            let (state, jobs) = (ComparisonState::Loading([None, None]), BTreeSet::new());
            self.0.push(Comparison { rows, state, jobs });
            self.0.len() - 1
        });
        self.0[index].jobs.insert(id.clone());
        match &self.0[index].state {
            ComparisonState::Ready(Some(change)) => Ok(Some(change)),
            ComparisonState::Ready(None) => Err(JobFailure::Execution(
                "a carried input cannot be mapped: a counterparty list is malformed or lost"
                    .to_owned(),
            )),
            _ => Ok(None),
        }
    }

    pub(crate) fn handle_blob(&mut self, context: &mut Context, digest: Digest, data: &Bytes) {
        for Comparison { rows, state, .. } in &mut self.0 {
            let (rows, ComparisonState::Loading(blobs)) = (*rows, &mut *state) else {
                continue;
            };
            for (_, blob) in rows
                .iter()
                .zip(&mut *blobs)
                .filter(|(rows, _)| rows.list.digest == digest)
            {
                *blob = Some(data.clone());
            }
            if let [Some(old), Some(new)] = blobs.clone() {
                *state = ComparisonState::Computing;
                context.outbox.spawn_task(CLIENT_PRIORITY, move || {
                    ComparedLists(
                        rows,
                        ListChange::compare_lists((rows[0], &old), (rows[1], &new)),
                    )
                });
            }
        }
    }

    pub(crate) fn remove_job(&mut self, id: &JobId) {
        self.0
            .retain_mut(|entry| !(entry.jobs.remove(id) && entry.jobs.is_empty()));
    }
}

/// Returns the lists that inputs of `plan` were made for, other than its own.
pub(super) fn iter_carried_lists(plan: &Plan) -> impl Iterator<Item = ContentId> {
    (plan.inputs.iter().flatten())
        .filter_map(|record| Some(record.get_terms()?.rows?.list))
        .filter(|&list| Some(list) != plan.job.get_specification().counterparties)
}

impl Directory {
    /// Checks the terms of every input of `plan`, and returns the maps of those that have another list.
    /// After `None`, the job `id` is advanced when the lists are compared.
    pub(crate) fn admit_inputs(
        &mut self,
        context: &mut Context,
        content: &mut Content,
        id: &JobId,
        plan: &Plan,
    ) -> Result<Option<InputMaps>, JobFailure> {
        let mut maps = InputMaps::new();
        if plan.job.get_specification().origin == Origin::Creation {
            return Ok(Some(maps));
        }
        let Some(program) = self
            .jobs
            .get(&id.with_report(None))
            .and_then(|job| job.get_program())
        else {
            return Ok(None);
        };
        self.retain_carried_lists(context.now, content, id, plan);
        let mut is_complete = true;
        for (bank, record) in plan.inputs.iter().enumerate() {
            let Some(record) = record else { continue };
            let mut change = None;
            if let Some(rows) = record.find_changed_rows(&plan.job, &program) {
                change = self
                    .list_changes
                    .request_change(context, content, id, rows)?;
                is_complete &= change.is_some();
            }
            // All parties name the first bank that refuses, whichever comparison ends first.
            if is_complete {
                record
                    .check_use(&self.roster, &plan.job, &program, change)
                    .map_err(|violation| JobFailure::RefusedInput {
                        bank: get_member_name(&self.roster, PartyId(bank as u8).into()),
                        cause: violation.to_string(),
                    })?;
                maps.extend(change.map(|change| (bank, change.map.clone())));
            }
        }
        Ok(is_complete.then_some(maps))
    }

    pub(super) fn retain_carried_lists(
        &mut self,
        now: Timestamp,
        content: &mut Content,
        id: &JobId,
        plan: &Plan,
    ) {
        let lists = iter_carried_lists(plan);
        self.retained_blobs.add_blobs(now, content, id, lists);
    }

    /// Returns whether `digest` names the list of a carried input or a blob of an amendment of the job `id`.
    pub(crate) fn is_retained_blob(&self, id: &JobId, digest: Digest) -> bool {
        self.retained_blobs.contains_blob(id, digest)
    }

    pub(crate) fn install_list_change(&mut self, ComparedLists(rows, change): ComparedLists) {
        if let Some(entry) = self
            .list_changes
            .0
            .iter_mut()
            .find(|entry| entry.rows == rows)
        {
            entry.state = ComparisonState::Ready(change);
            self.changed_jobs.extend(entry.jobs.iter().cloned());
        }
    }

    /// Fails the comparisons that wait for a list that no party holds.
    pub(crate) fn detect_lost_lists(&mut self, content: &Content) {
        for entry in &mut self.list_changes.0 {
            if matches!(entry.state, ComparisonState::Loading(_))
                && entry
                    .rows
                    .iter()
                    .any(|rows| content.is_lost(rows.list.digest))
            {
                entry.state = ComparisonState::Ready(None);
                self.changed_jobs.extend(entry.jobs.iter().cloned());
            }
        }
    }
}
