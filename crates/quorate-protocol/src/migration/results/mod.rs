//! Converts the results of releases 0.1.0 to 0.3.0, which are masked snapshots, to output shares.
//!
//! This module has its own frozen copy of the snapshot formats, the mask labels and the selection of a report's rows,
//! so the compiler and the engine can change freely. It writes no result: the result store checks and writes the
//! shares, and a snapshot is deleted once they are settled. A crash at any point therefore repeats a conversion at most.
//!
//! A last snapshot of release 0.6.0 or later has its shares. They are read in the same way once its job is archived.

mod exchange;
mod retained_keys;
mod selection;
mod snapshot;
#[cfg(test)]
mod tests;
mod views;

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use quorate_api::job_id::JobId;
use quorate_api::plan::{JobFailure, Participation, Plan};
use quorate_circuit::Program;
use quorate_component::peers::timeouts::{FULL_ANNOUNCEMENT_INTERVAL, RESULT_HOLDER_TIMEOUT};
use quorate_component::storage::{BlobName, ReadError, ReadResult, StoredState};
use quorate_engine::engine::{Engine, list_snapshot_names, open_final_shares};
use quorate_math::{PrssKeys, SharingParameters};
use quorate_transfer::content::Content;
use quorate_types::identity::Identity;
use quorate_types::ids::{Digest, PartyId, PlanDigest};
use quorate_types::roster::Roster;
use quorate_types::time::Timestamp;
use zeroize::{Zeroize, Zeroizing};

pub(crate) use self::exchange::SnapshotMessage;
use self::exchange::{Download, Uploads};
use self::retained_keys::RetainedKeys;
use self::snapshot::ResultSnapshot;
use self::views::FinishedReport;
use crate::action::Action;
use crate::context::Context;
use crate::directory::{Directory, Job, ProgramLoader};
use crate::results::{DerivedViews, ResultOutput, RunSummary};

/// The compiler version of all converted results.
const COMPILER_VERSION: u32 = 0;

/// The request to convert one result.
pub(crate) struct Conversion {
    /// The job, or the set of the report.
    pub id: JobId,
    pub run: RunSummary,
    pub priority: u64,
}

/// What a conversion needs besides the snapshot.
struct FinishedJob {
    plan: Arc<Plan>,
    program: Arc<Program>,
    parameters: SharingParameters,
    /// `None` with dealt randomness, or if they are deleted.
    keys: Option<Arc<PrssKeys>>,
    /// Whether a peer's snapshot can stand for a missing one.
    may_download: bool,
    /// The inputs of any other job are kept, so a result that too few parties hold is computed again.
    is_archived: bool,
}

enum Step {
    /// This party has no snapshot, and asks its peers.
    Downloading(Download),
    /// The job and its program are loaded, since this time. The files are those of the peers, if any.
    Loading(Timestamp, Vec<Bytes>),
    /// The files are read. These have arrived, and are empty if they do not exist.
    Reading(FinishedJob, BTreeMap<PlanDigest, Bytes>),
}

/// The conversions in progress.
#[derive(Default)]
pub(crate) struct Migration {
    conversions: BTreeMap<PlanDigest, (Conversion, Step)>,
    retained_keys: RetainedKeys,
    /// See [`crate::party::PartyEvent::DeferredSnapshots`].
    pub has_deferred_snapshots: bool,
    next_key_check_at: Timestamp,
    uploads: Uploads,
    identity: Option<Arc<Identity>>,
}

impl Migration {
    pub(crate) fn new(
        context: &mut Context,
        (directory, engine): (&Directory, &Engine),
        stored: &StoredState,
    ) -> Self {
        Self {
            retained_keys: RetainedKeys::new(context, (directory, engine), stored),
            identity: Some(engine.get_identity().clone()),
            ..Self::default()
        }
    }

    /// Returns whether the parties of `roster` can convert each other's snapshots.
    pub(crate) fn can_exchange_snapshots(roster: &Roster) -> bool {
        !roster.get_parameters().is_dealt && roster.get_epoch_version() == 0
    }

    /// Starts a conversion, which ends in a [`ResultOutput::Views`] unless its job takes too long to load.
    pub(crate) fn start_conversion(
        &mut self,
        context: &mut Context,
        (plan, conversion): (PlanDigest, Conversion),
        needs_download: bool,
    ) {
        self.conversions.entry(plan).or_insert_with(|| {
            let step = match needs_download {
                true => Step::Downloading(Download::start_download(context, plan)),
                false => Step::Loading(context.now, Vec::new()),
            };
            (conversion, step)
        });
    }

    pub(crate) fn handle_message(
        &mut self,
        context: &mut Context,
        (directory, engine): (&Directory, &Engine),
        peer: PartyId,
        message: SnapshotMessage,
    ) {
        match message {
            SnapshotMessage::Query(plan) => {
                let is_sendable = Self::can_exchange_snapshots(directory.get_roster())
                    && engine.get_result_compiler_version(plan) == Some(COMPILER_VERSION);
                (self.uploads).handle_query(context, (peer, plan), is_sendable);
            }
            SnapshotMessage::Piece(name, size_bytes, offset, data) => {
                let plan = self.find_plan(name);
                if let Some((_, Step::Downloading(download))) = self.conversions.get_mut(&plan) {
                    download.add_piece((peer, name), (size_bytes, offset), data);
                }
            }
        }
    }

    pub(crate) fn handle_tick(
        &mut self,
        context: &mut Context,
        (directory, engine): (&mut Directory, &Engine),
        content: &mut Content,
    ) {
        if context.now >= self.next_key_check_at && !self.has_deferred_snapshots {
            self.next_key_check_at = context.now + FULL_ANNOUNCEMENT_INTERVAL;
            self.retained_keys
                .delete_unused_keys(context, (directory, engine));
        }
        for plan in Vec::from_iter(self.conversions.keys().copied()) {
            if let Some((conversion, step)) = self.conversions.remove(&plan)
                && let Some(step) =
                    self.advance_step(context, (directory, content), (plan, &conversion), step)
            {
                self.conversions.insert(plan, (conversion, step));
            }
        }
    }

    /// Returns `None` if the conversion has ended, or continues in a task.
    fn advance_step(
        &mut self,
        context: &mut Context,
        (directory, content): (&mut Directory, &mut Content),
        (plan, conversion): (PlanDigest, &Conversion),
        step: Step,
    ) -> Option<Step> {
        let cause = match step {
            Step::Reading(..) => return Some(step),
            Step::Downloading(download) => match download.poll_files(context) {
                None => return Some(Step::Downloading(download)),
                Some(files) if files.is_empty() => "no peer has its snapshot".to_owned(),
                Some(files) => return Some(Step::Loading(context.now, files)),
            },
            Step::Loading(started_at, files) => {
                let sources = (&mut *directory, content, &mut self.retained_keys);
                match load_job(context, sources, &conversion.id, plan) {
                    Ok(None) => {
                        return (context.now - started_at < RESULT_HOLDER_TIMEOUT)
                            .then_some(Step::Loading(started_at, files));
                    }
                    Ok(Some(job)) if files.is_empty() => {
                        for name in list_snapshot_names(plan).map(BlobName::Checkpoint) {
                            context.outbox.push_action(Action::ReadBlob(name));
                        }
                        return Some(Step::Reading(job, BTreeMap::new()));
                    }
                    Ok(Some(job)) => {
                        let (roster, run) = (
                            Roster::clone(directory.get_roster()),
                            conversion.run.clone(),
                        );
                        context.outbox.spawn_task(conversion.priority, move || {
                            let views = job.derive_views(plan, files.iter(), Some(&roster), run);
                            ResultOutput::Views(plan, views)
                        });
                        return None;
                    }
                    Err(cause) => cause,
                }
            }
        };
        tracing::debug!(job = %conversion.id, %cause, "a result cannot be converted");
        (context.outbox).spawn_task(conversion.priority, move || ResultOutput::Views(plan, None));
        None
    }

    fn find_plan(&self, name: PlanDigest) -> PlanDigest {
        list_snapshot_names(name)[usize::from(!self.conversions.contains_key(&name))]
    }

    /// Applies the result of reading the snapshot `name`. Returns whether a conversion or a peer has waited for it.
    pub(crate) fn handle_read(
        &mut self,
        context: &mut Context,
        name: PlanDigest,
        result: &ReadResult,
    ) -> bool {
        let is_uploaded = self.uploads.handle_read(context, name, result);
        let plan = self.find_plan(name);
        let Some((_, Step::Reading(_, files))) = self.conversions.get_mut(&plan) else {
            return is_uploaded;
        };
        if matches!(result, Err(ReadError::Failed(_))) || files.contains_key(&name) {
            return is_uploaded && !matches!(result, Err(ReadError::Failed(_)));
        }
        files.insert(name, result.clone().unwrap_or_default());
        if files.len() == list_snapshot_names(plan).len()
            && let Some((conversion, Step::Reading(job, files))) = self.conversions.remove(&plan)
        {
            if job.may_download && files.values().all(Bytes::is_empty) {
                self.start_conversion(context, (plan, conversion), true);
                return true;
            }
            let identity = self.identity.clone().filter(|_| job.is_archived);
            context.outbox.spawn_task(conversion.priority, move || {
                let open_shares = |file: &Bytes| open_final_shares(identity.as_ref()?, plan, file);
                let views = match files.values().find_map(open_shares) {
                    Some((shares, compiler_version)) => Some(DerivedViews {
                        snapshot: shares.snapshot,
                        compiler_version,
                        layer_count: shares.layer_count,
                        format: shares.format,
                        views: shares.views,
                        run: conversion.run,
                    }),
                    None => job.derive_views(plan, files.values(), None, conversion.run),
                };
                ResultOutput::Views(plan, views)
            });
        }
        true
    }
}

/// Returns the job of `plan` once it is in memory, or why it will not be.
fn load_job(
    context: &mut Context,
    (directory, content, retained_keys): (&mut Directory, &mut Content, &mut RetainedKeys),
    id: &JobId,
    plan: PlanDigest,
) -> Result<Option<FinishedJob>, String> {
    (directory.load_job(context, content, id)).map_err(|refusal| refusal.to_string())?;
    let has_plan = |job: &&Job| job.get_plan().is_some_and(|other| other.digest == plan);
    // A set has no reports until its own program is decoded.
    let Some(job) = (directory.iter_reports(id).find(has_plan)).or(directory.get_job(id)) else {
        return Ok(None);
    };
    let Some((decided, program)) =
        (job.get_plan().filter(|_| has_plan(&job))).zip(job.get_program())
    else {
        if content.is_lost(job.get_program_blob().digest) {
            return Err("its program is lost".to_owned());
        }
        let id = job.get_id();
        ProgramLoader::new(directory).restore_program(&id);
        return Ok(None);
    };
    let (roster, plan) = (directory.get_roster(), decided.value.clone());
    let parameters = roster.get_parameters();
    // The plan has a snapshot, whether or not the rules of this release would run it.
    let epoch = (plan.closing.get_key_epoch()).ok_or_else(|| JobFailure::Cancelled.to_string())?;
    let keys = match directory.find_keys(epoch) {
        Ok(None) if !parameters.is_dealt => return Ok(None),
        Ok(keys) => keys,
        // A snapshot with shares needs no keys.
        Err(_) => retained_keys.find_keys(directory, epoch),
    };
    Ok(Some(FinishedJob {
        plan,
        program,
        parameters,
        is_archived: directory.get_archive().contains_job(id),
        may_download: keys.is_some() && Migration::can_exchange_snapshots(roster),
        keys,
    }))
}

/// Returns the preparation that release 0.1.0 computed for `plan`, whose masks its stored
/// result can have: the plan without its last input, if the others came 750 ms earlier.
fn find_early_preparation(plan: &Plan, threshold: usize) -> Option<PlanDigest> {
    let mut early_banks = plan.find_banks(&[Participation::Fresh]);
    let get_time = |&bank: &usize| plan.inputs[bank].as_ref().map(|input| input.committed_at);
    early_banks.sort_by_key(get_time);
    let supplier_count = plan.job.get_specification().suppliers.len();
    let early_banks = early_banks.get(..supplier_count.checked_sub(1)?)?;
    let lead = plan.get_supplier_due_time() - early_banks.last().and_then(get_time)?;
    (lead.as_millis() >= 750 && early_banks.len() >= threshold + 2).then(|| {
        let plan = Plan {
            inputs: (plan.inputs.iter().enumerate())
                .map(|(bank, input)| input.clone().filter(|_| early_banks.contains(&bank)))
                .collect(),
            ..plan.clone()
        };
        PlanDigest(Digest::from_value("quorate v1 preparation", &plan))
    })
}

impl FinishedJob {
    /// Returns this party's shares of the views, if one of `files` is a result of the plan with the digest `plan`.
    /// The files of peers need the signatures of a quorum of `signers`.
    fn derive_views<'a>(
        &self,
        plan: PlanDigest,
        files: impl Iterator<Item = &'a Bytes>,
        signers: Option<&Roster>,
        run: RunSummary,
    ) -> Option<DerivedViews> {
        let keys = self.keys.as_deref();
        let snapshot = (files.filter_map(|file| ResultSnapshot::decode_file(file, plan, keys)))
            .filter(|snapshot| signers.is_none_or(|roster| snapshot.is_certified(roster, plan)))
            .min_by_key(|snapshot| snapshot.position.attempt)?;
        let early_preparation = find_early_preparation(&self.plan, self.parameters.threshold);
        let mut variables = snapshot.unmask_variables(plan, early_preparation, keys)?;
        let output = match &*self.program {
            Program::Report(parameters) => FinishedReport {
                parameters,
                party_count: self.parameters.party_count,
                included_bank_count: self.plan.get_included_banks().len(),
                has_overflow_check: snapshot.has_overflow_check,
                revealed: &snapshot.revealed,
            }
            .compute_views(&variables),
            Program::Custom(program) => {
                snapshot.evaluate_release(&program.build_unconverted_release()?, &variables)
            }
            Program::ReportSet(_) => None,
        };
        variables.values_mut().for_each(Zeroize::zeroize);
        output.map(|(format, views)| DerivedViews {
            snapshot: snapshot.digest,
            compiler_version: COMPILER_VERSION,
            layer_count: snapshot.position.layer,
            format,
            views: views.into_iter().map(Zeroizing::new).collect(),
            run,
        })
    }
}
