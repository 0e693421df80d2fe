//! Adds up the inputs to a report as they arrive, so that neither the memory nor the time after the last
//! one grows with the number of banks.
//!
//! A sum exists only in this party's memory, and comes only from its own stored inputs. It has no digest,
//! so one that peers had helped to recover could be wrong without a trace.

mod sum;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use quorate_api::coded_input::{CodedSum, CodedTerm};
use quorate_api::input_shares::InputShares;
use quorate_api::job_id::JobId;
use quorate_api::plan::Plan;
use quorate_circuit::stage::InputId;
use quorate_component::retry::Backoff;
use quorate_engine::decided_plan::Certainty;
use quorate_transfer::content::Content;
use quorate_types::ids::PlanDigest;

use self::sum::{Accumulator, Load, Sum, SumKey};
use super::groups::{InputGroups, find_rows_key};
use super::{Consumer, InputOutput, InputRequest, InputStore, SavedInput};
use crate::context::Context;
use crate::directory::Job;

/// The sums of the jobs that are not due take at most this fraction of the memory budget.
const EARLY_BUDGET_DIVISOR: usize = 10;
/// The inputs that are being read take this fraction, and so do those that are being fetched.
const WINDOW_BUDGET_DIVISOR: usize = 20;
/// A smaller input counts as this size, for its header and its keys.
const MIN_LOAD_BYTES: usize = 256 << 10;
/// This many missing inputs of each sum are looked up per tick.
const LOOKUP_COUNT_PER_TICK: usize = 32;

/// What the sums read their inputs from.
pub(crate) struct Sources<'a> {
    pub store: &'a mut dyn InputStore,
    pub content: &'a mut Content,
}

/// The complete sum of a group that has coded inputs.
pub struct SummedGroup {
    pub(crate) requests: Vec<InputRequest>,
    pub(crate) coded_sums: Vec<Arc<CodedSum>>,
    /// The sum of the inputs in the other forms, if there are any.
    pub(crate) other_shares: Option<InputShares>,
}

/// The running sums of all jobs.
pub(crate) struct InputSums {
    budget_bytes: usize,
    /// In the order of their creation.
    sums: Vec<Sum>,
    load_count: u64,
}

impl InputSums {
    pub(crate) fn new(budget_bytes: usize) -> Self {
        Self {
            budget_bytes,
            sums: Vec::new(),
            load_count: 0,
        }
    }

    /// Returns the memory of the sums and of the inputs that are being added.
    pub(crate) fn get_size_bytes(&self) -> usize {
        self.sums
            .iter()
            .map(|sum| sum.size_bytes * (1 + sum.loads.len()))
            .sum()
    }

    /// Follows the slots of `banks` in a `job` that has no decided plan.
    pub(crate) fn load_early_inputs(
        &mut self,
        context: &mut Context,
        sources: &mut Sources,
        job: &Job,
        banks: Range<usize>,
    ) -> Option<()> {
        let (id, size_bytes) = (job.get_id(), job.input_layouts.as_ref()?.summand_bytes?);
        let mut index = self.sums.iter().position(|sum| sum.key.0 == id);
        for (bank, slot) in banks.clone().zip(job.get_slots().get(banks)?) {
            let end = slot.find_end(Certainty::Probable);
            let Some(record) = end.record.filter(|_| end.fresh_count > 0) else {
                continue;
            };
            let Some(rows_key) = find_rows_key(job, bank, record) else {
                continue;
            };
            if index.is_none()
                && self.get_size_bytes() + size_bytes <= self.budget_bytes / EARLY_BUDGET_DIVISOR
            {
                index = Some(self.sums.len());
                self.sums.push(Sum::new((id.clone(), rows_key), size_bytes));
            }
            let sum = self.sums.get_mut(index?).filter(|sum| !sum.is_planned)?;
            // The digest of the job is too costly for a pass over all slots.
            let is_known =
                (sum.inputs.get(&bank)).is_some_and(|input| input.bundle == record.bundle);
            if sum.key.1 == rows_key && !is_known {
                sum.set_input(bank, SavedInput::new(&job.instance, record));
            }
        }
        self.advance_sums(context, sources);
        Some(())
    }

    /// Starts to answer the `request` of `plan`. Returns `None` if it names a single
    /// input of `job`, and no sum.
    pub(crate) fn request_sum(
        &mut self,
        context: &mut Context,
        sources: &mut Sources,
        job: &Job,
        plan: &Plan,
        request: InputRequest,
    ) -> Option<()> {
        let size_bytes = job.input_layouts.as_ref()?.summand_bytes?;
        let groups = InputGroups::from_plan(job, plan);
        let (rows_key, banks) = groups.find_group(request.input.source.get_party())?;
        let get_input = |&bank: &usize| {
            Some((
                bank,
                SavedInput::new(&plan.job, plan.inputs[bank].as_ref()?),
            ))
        };
        let inputs = banks.iter().filter_map(get_input).collect();
        let key = (plan.job.get_id(), rows_key);
        self.add_request(context, sources, (key, size_bytes), inputs, request);
        Some(())
    }

    fn add_request(
        &mut self,
        context: &mut Context,
        sources: &mut Sources,
        (key, size_bytes): (SumKey, usize),
        inputs: BTreeMap<usize, SavedInput>,
        request: InputRequest,
    ) {
        // A plan that reads again is being retried, perhaps because the sum is corrupted, so it gets a new one.
        let is_usable = |sum: &Sum| {
            sum.key == key
                && !sum.served_consumers.contains(&request.consumer)
                && sum.can_extend_to(&inputs)
        };
        let index = self.sums.iter().position(is_usable).unwrap_or_else(|| {
            self.remove_idle_sums(sources, |sum| sum.key == key);
            self.sums.push(Sum::new(key.clone(), size_bytes));
            self.sums.len() - 1
        });
        let sum = &mut self.sums[index];
        inputs
            .into_iter()
            .for_each(|(bank, input)| sum.set_input(bank, input));
        let previous_priority = sum.get_priority();
        sum.requests.insert(request.consumer, request);
        sum.is_planned = true;
        if sum.get_priority() < previous_priority {
            sum.queued_terms.append(&mut sum.missing_terms);
            for &load in sum.loads.keys() {
                sources.store.cancel_requests(Consumer::Sum(load));
                start_load(context, sources, sum, load, Backoff::default());
            }
        }
        self.advance_sums(context, sources);
    }

    fn remove_idle_sums(&mut self, sources: &mut Sources, is_removed: impl Fn(&Sum) -> bool) {
        for sum in self
            .sums
            .extract_if(.., |sum| sum.requests.is_empty() && is_removed(sum))
        {
            (sum.loads.into_keys())
                .for_each(|load| sources.store.cancel_requests(Consumer::Sum(load)));
        }
    }

    /// Drops the requests of a `plan` that the engine no longer has.
    pub(crate) fn cancel_requests(&mut self, plan: PlanDigest) {
        for sum in &mut self.sums {
            sum.requests.remove(&Consumer::Engine(plan));
            sum.requests.remove(&Consumer::Peers(plan));
        }
    }

    /// Repeats the `load` of an input that did not open.
    pub(crate) fn repeat_load(
        &mut self,
        context: &mut Context,
        sources: &mut Sources,
        load: u64,
        backoff: Backoff,
    ) {
        if let Some(sum) = self.find_sum(load) {
            start_load(context, sources, sum, load, backoff);
        }
    }

    /// Starts the task that applies the `shares` of `load`.
    pub(crate) fn handle_shares(&mut self, context: &mut Context, load: u64, shares: InputShares) {
        self.spawn_term(context, load, move |sum, is_negative| {
            sum.apply_term(load, &shares, is_negative)
        });
    }

    /// Like [`Self::handle_shares`], for a coded input.
    pub(crate) fn handle_coded_term(&mut self, context: &mut Context, load: u64, term: CodedTerm) {
        self.spawn_term(context, load, move |sum, is_negative| {
            sum.apply_coded_term(load, &term, is_negative)
        });
    }

    fn spawn_term(
        &mut self,
        context: &mut Context,
        load: u64,
        apply_term: impl FnOnce(&Accumulator, bool) -> bool + Send + 'static,
    ) {
        if let Some(sum) = self.find_sum(load) {
            let (accumulator, is_negative) =
                (sum.accumulator.clone(), sum.loads[&load].term.is_negative);
            context.outbox.spawn_task(sum.get_priority(), move || {
                InputOutput::AppliedTerm(apply_term(&accumulator, is_negative).then_some(load))
            });
        }
    }

    /// Ends `load`, whose term is in its sum.
    pub(crate) fn finish_load(&mut self, context: &mut Context, sources: &mut Sources, load: u64) {
        if let Some(sum) = self.find_sum(load) {
            sum.loads.remove(&load);
            self.advance_sums(context, sources);
        }
    }

    /// Drops the sums of all jobs but those that `is_running` accepts, and looks for missing inputs again.
    pub(crate) fn handle_tick(
        &mut self,
        context: &mut Context,
        sources: &mut Sources,
        is_running: impl Fn(&JobId) -> bool,
    ) {
        for sum in self.sums.iter_mut().filter(|sum| !is_running(&sum.key.0)) {
            (sum.requests).retain(|consumer, _| !matches!(consumer, Consumer::Peers(_)));
        }
        self.remove_idle_sums(sources, |sum| !is_running(&sum.key.0));
        for sum in &mut self.sums {
            let count = sum.missing_terms.len().min(LOOKUP_COUNT_PER_TICK);
            sum.queued_terms.extend(sum.missing_terms.drain(..count));
        }
        self.advance_sums(context, sources);
    }

    fn find_sum(&mut self, load: u64) -> Option<&mut Sum> {
        self.sums
            .iter_mut()
            .find(|sum| sum.loads.contains_key(&load))
    }

    /// Fills the windows in the job order, and answers the requests for complete sums. Each requested sum
    /// gets one load at least, so an input that does not arrive stops no other job.
    fn advance_sums(&mut self, context: &mut Context, sources: &mut Sources) {
        let window_bytes = self.budget_bytes / WINDOW_BUDGET_DIVISOR;
        // Indexed by `Load::is_fetched`.
        let mut used_bytes = [0; 2];
        for sum in &self.sums {
            for load in sum.loads.values() {
                used_bytes[usize::from(load.is_fetched)] += sum.size_bytes.max(MIN_LOAD_BYTES);
            }
        }
        let has_work = |sum: &&mut Sum| !(sum.queued_terms.is_empty() && sum.requests.is_empty());
        let mut sums = Vec::from_iter(self.sums.iter_mut().filter(has_work));
        sums.sort_by_key(|sum| sum.get_priority());
        for sum in sums {
            let is_requested = !sum.requests.is_empty();
            for is_fetched in [false, true] {
                let used_bytes = &mut used_bytes[usize::from(is_fetched)];
                let limit_bytes = match (is_requested, is_fetched) {
                    (true, _) => window_bytes,
                    (false, false) => window_bytes / 4,
                    (false, true) => 0,
                };
                while (*used_bytes < limit_bytes || (is_requested && sum.loads.is_empty()))
                    && let Some(term) = match is_fetched {
                        true => sum.missing_terms.pop_front(),
                        false => sum.queued_terms.pop_front(),
                    }
                {
                    if !is_fetched && !sources.store.is_stored(sources.content, &term.input.bundle)
                    {
                        sum.missing_terms.push_back(term);
                        continue;
                    }
                    self.load_count += 1;
                    *used_bytes += sum.size_bytes.max(MIN_LOAD_BYTES);
                    sum.loads.insert(self.load_count, Load { term, is_fetched });
                    start_load(context, sources, sum, self.load_count, Backoff::default());
                }
            }
            if is_requested && sum.iter_pending_terms().next().is_none() {
                answer_requests(context, sum);
            }
        }
    }
}

fn start_load(
    context: &mut Context,
    sources: &mut Sources,
    sum: &Sum,
    load: u64,
    backoff: Backoff,
) {
    let term = &sum.loads[&load].term;
    let request = InputRequest {
        consumer: Consumer::Sum(load),
        input: InputId::from_bank(term.bank, 0),
        priority: sum.get_priority(),
        backoff,
    };
    (sources.store).load_input(context, sources.content, &term.input, request);
}

fn answer_requests(context: &mut Context, sum: &mut Sum) {
    let (shares, coded_sums) = (
        sum.accumulator.share_result(),
        sum.accumulator.share_coded_sums(),
    );
    let priority = sum.get_priority();
    let requests = Vec::from_iter(std::mem::take(&mut sum.requests).into_values());
    (sum.served_consumers).extend(requests.iter().map(|request| request.consumer));
    if !coded_sums.is_empty() {
        return context.outbox.spawn_task(priority, move || {
            InputOutput::SummedGroup(SummedGroup {
                requests,
                coded_sums: coded_sums
                    .iter()
                    .filter_map(|sum| sum.copy_sum().map(Arc::new))
                    .collect(),
                other_shares: Some(shares).filter(|shares| shares.get_masked().length > 0),
            })
        });
    }
    for request in requests {
        let output = InputOutput::Shares(request.consumer, request.input, shares.clone());
        context.outbox.spawn_task(request.priority, move || output);
    }
}

/// Returns the sum of `terms`.
pub(super) fn add_shares(mut terms: Vec<InputShares>) -> InputShares {
    if terms.len() == 1 {
        return terms.swap_remove(0);
    }
    let sum = Accumulator::default();
    (0..)
        .zip(&terms)
        .for_each(|(index, term)| _ = sum.apply_term(index, term, false));
    sum.share_result()
}
