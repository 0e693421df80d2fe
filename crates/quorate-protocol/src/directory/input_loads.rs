//! Loads and opens the input parts that the engine requests.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use quorate_circuit::stage::InputId;

use super::Directory;
use super::dealt_inputs::{PartId, Reader};
use super::job::Job;
use super::job_id::JobId;
use super::opener::BundleOpener;
use super::plan::InputRecord;
use super::slot::Certainty;
use super::task::{Computed, spawn_task};
use crate::bundle::BundleError;
use crate::context::Context;
use crate::engine::Engine;
use crate::evaluation::InputShares;
use crate::ids::{Digest, PartyId};

/// The shares that are derived early take at most this fraction of the memory budget.
const EXPANSION_BUDGET_DIVISOR: usize = 4;
/// They are derived after all other work.
const EXPANSION_PRIORITY: u64 = u64::MAX;
const MIN_RETRY_DELAY: Duration = Duration::from_millis(20);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(5);

/// The engine's request for one input part.
#[derive(Clone, Copy)]
pub(super) struct InputRequest {
    pub(super) plan: Digest,
    pub(super) input: InputId,
    pub(super) priority: u64,
    /// The delay before this attempt, which is zero for the first.
    pub(super) retry_delay: Duration,
}

/// The input parts that the engine waits for, by plan.
pub(super) type InputLoads = BTreeMap<(Digest, InputId), InputLoad>;

pub(super) struct InputLoad {
    opener: BundleOpener,
    request: InputRequest,
    /// The header and the part, with their data once it is loaded.
    blobs: [(Digest, Option<Bytes>); 2],
}

impl Directory {
    pub(super) fn load_input(&mut self, context: &mut Context, request: InputRequest) {
        let (plan, input, priority) = (request.plan, request.input, request.priority);
        if let Some(header) = self
            .find_record(plan, input)
            .map(|(_, record)| record.bundle.header.digest)
            && let Some(inputs) = &mut self.dealt_inputs
        {
            let (id, reader) = (
                PartId {
                    header,
                    index: input.part,
                },
                Reader::Engine(plan, input),
            );
            return inputs.read_share(context, &mut self.content, id, reader, priority);
        }
        if let Some(shares) = self.take_expanded_shares(plan, input) {
            return spawn_task(context, priority, move || {
                Computed::Input(plan, input, shares)
            });
        }
        let Some(load) = self.build_input_load(context.party, request) else {
            return;
        };
        for (digest, _) in &load.blobs {
            self.content.load_blob(context, *digest, priority);
        }
        self.input_loads.insert((plan, input), load);
    }

    /// Opens the input parts that the blob `digest` completes.
    pub(super) fn open_inputs(&mut self, context: &mut Context, digest: Digest, data: &Bytes) {
        self.input_loads.retain(|&(plan, input), load| {
            for blob in load.blobs.iter_mut().filter(|blob| blob.0 == digest) {
                blob.1 = Some(data.clone());
            }
            let [(_, Some(header)), (_, Some(part))] = &load.blobs else {
                return true;
            };
            let (opener, header, part) = (load.opener.clone(), header.clone(), part.clone());
            let request = load.request;
            spawn_task(context, request.priority, move || {
                match opener.open_part(&header, input.part, part) {
                    Ok(shares) => Computed::Input(plan, input, shares),
                    Err(error) => Computed::UnopenedInput(request, error),
                }
            });
            false
        });
    }

    /// Repeats `request` with exponential backoff, because faulty memory may corrupt every read.
    pub(super) fn schedule_input_retry(
        &mut self,
        context: &Context,
        mut request: InputRequest,
        error: &BundleError,
    ) {
        let InputRequest { plan, input, .. } = request;
        tracing::warn!(%plan, ?input, %error, "an input part does not open, and is loaded again");
        request.retry_delay = (2 * request.retry_delay).clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY);
        (self.input_retries).push((context.now + request.retry_delay, request));
    }

    /// Starts the retries that are due.
    pub(super) fn retry_inputs(&mut self, context: &mut Context) {
        let due_retries = (self.input_retries).extract_if(.., |(time, _)| *time <= context.now);
        for (_, request) in Vec::from_iter(due_retries) {
            self.load_input(context, request);
        }
    }

    pub(super) fn cancel_input_loads(&mut self, plan: Digest) {
        self.input_loads.retain(|(digest, _), _| *digest != plan);
        (self.input_retries).retain(|(_, request)| request.plan != plan);
    }

    /// Loads the stored inputs of the job for [`Self::expand_inputs`], while it waits for other banks.
    pub(super) fn load_early_inputs(&mut self, context: &mut Context, engine: &Engine, id: &JobId) {
        let is_collecting = |job: &&Job| !job.is_closing && self.dealt_inputs.is_none();
        let Some(job) = self.jobs.get(id).filter(is_collecting) else {
            return;
        };
        let limit_bytes = (engine.get_memory_budget_bytes() / EXPANSION_BUDGET_DIVISOR) as u64;
        for (bank, slot) in job.slots.iter().enumerate() {
            if let Some(InputRecord { bundle, .. }) = slot.find_end(Certainty::Decided).record
                && bundle
                    .iter_content()
                    .all(|blob| self.content.is_stored(blob.digest))
                && (self.expanded_inputs).add_input((id.clone(), bank), bundle, limit_bytes)
            {
                for blob in bundle.iter_content() {
                    self.content
                        .load_blob(context, blob.digest, EXPANSION_PRIORITY);
                }
            }
        }
    }

    /// Derives the shares of the early inputs that the blob `digest` completes.
    pub(super) fn expand_inputs(&mut self, context: &mut Context, digest: Digest, data: &Bytes) {
        for expansion in self.expanded_inputs.handle_blob(digest, data) {
            let (id, bank) = &expansion.key;
            let Some(opener) = self.jobs.get(id).and_then(|job| {
                let record = job.slots.get(*bank)?.find_end(Certainty::Decided).record?;
                self.build_opener(context.party, job, *bank, record)
            }) else {
                continue;
            };
            spawn_task(context, EXPANSION_PRIORITY, move || {
                let [header, part] = expansion.blobs.clone();
                let shares = match expansion.is_cancelled() {
                    true => None,
                    false => opener.open_part(&header, 0, part).ok(),
                };
                Computed::ExpandedInput(expansion, shares.map(InputShares::expand_integers))
            });
        }
    }

    fn take_expanded_shares(&mut self, plan: Digest, input: InputId) -> Option<InputShares> {
        let header = self.find_record(plan, input)?.1.bundle.header.digest;
        let key = (
            self.started_plans.get(&plan)?.clone(),
            input.source.get_party(),
        );
        self.expanded_inputs.take_shares(&key, header)
    }

    fn find_record(&self, plan: Digest, input: InputId) -> Option<(&Job, &InputRecord)> {
        let job = self.jobs.get(self.started_plans.get(&plan)?)?;
        let inputs = &job.started_plan.as_ref()?.value.inputs;
        Some((job, inputs.get(input.source.get_party())?.as_ref()?))
    }

    fn build_opener(
        &self,
        party: PartyId,
        job: &Job,
        bank: usize,
        record: &InputRecord,
    ) -> Option<BundleOpener> {
        Some(BundleOpener {
            roster: self.roster.clone(),
            identity: self.identity.clone(),
            party,
            program: job.program.clone()?,
            bank: PartyId(bank as u8),
            job: job.instance.compute_occurrence_digest(record.occurrence),
        })
    }

    fn build_input_load(&self, party: PartyId, request: InputRequest) -> Option<InputLoad> {
        let InputRequest { plan, input, .. } = request;
        let (job, record) = self.find_record(plan, input)?;
        let part = record.bundle.parts.get(input.part)?;
        let opener = self.build_opener(party, job, input.source.get_party(), record)?;
        Some(InputLoad {
            opener,
            request,
            blobs: [(record.bundle.header.digest, None), (part.digest, None)],
        })
    }
}
