//! Decodes the programs of jobs outside the event loop, and bounds the memory of those that no job needs now.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use quorate_api::job_id::JobId;
use quorate_api::specification::Origin;
use quorate_circuit::custom::ReportInputs;
use quorate_circuit::report::HolderRule;
use quorate_circuit::{InputPart, Program};
use quorate_component::action::CLIENT_PRIORITY;
use quorate_engine::job_order::compute_size_delay;
use quorate_engine::lazy_program::{LazyProgram, ProgramDecoder};
use quorate_engine::preparation::{BundleScheme, PreparedProgram};
use quorate_math::RangeClaim;
use quorate_transfer::content::Content;
use quorate_types::ids::{Digest, JobDigest};
use quorate_types::roster::{LiveRoster, Roster};

use super::{Directory, Job};
use crate::context::Context;

/// The programs of jobs without an input, and of ended ones, are kept within this part of the memory budget.
const BUDGET_DIVISOR: usize = 8;
/// Those of jobs that collect further inputs, or wait in the job order, are kept within this part.
const INPUT_BUDGET_DIVISOR: usize = 2;
/// The first due jobs in the job order get their programs, up to this part.
const DUE_BUDGET_DIVISOR: usize = 4;
/// A smaller program is always kept.
const MIN_DEFERRED_BYTES: usize = 32 << 10;
/// A decoded constant, gate or row takes up to this multiple of its encoding.
const DECODED_SIZE_FACTOR: usize = 8;

/// The program of the jobs with these IDs and digests, or why it is invalid.
pub struct DecodedProgram(
    pub(super) Vec<(JobId, JobDigest)>,
    pub(super) Result<(Arc<Program>, ProgramDecoder), String>,
);

/// How much a job needs its decoded program.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum ProgramNeed {
    None,
    /// The job has an input, and so will probably run. The program lets it work ahead. A due job
    /// has this need until [`ProgramLoader::admit_due_programs`] selects it.
    Input,
    /// The job has a plan that can run, and is among the first in the job order.
    Plan,
}

/// What the bundles of a job are checked against, and what orders the job. A job keeps it while its program is dropped.
pub(crate) struct InputLayouts {
    /// By bank.
    pub banks: Vec<Vec<InputPart>>,
    /// By bank, the ranges that it must prove.
    pub ranges: Vec<Vec<RangeClaim>>,
    /// The size of an input to a report, of which the parties need only the sum.
    pub summand_bytes: Option<usize>,
    /// Whether a program reads such inputs one by one, so that each sum has one.
    pub separates_banks: bool,
    /// It limits the number of inputs in one sum.
    pub holder_rule: Option<HolderRule>,
    /// See [`compute_size_delay`].
    size_delay: Duration,
    /// See [`estimate_plan_bytes`].
    plan_bytes: usize,
}

impl InputLayouts {
    pub(super) fn from_program(program: &Program, roster: &Roster) -> Self {
        let banks = 0..roster.get_bank_count();
        let report_inputs = match program {
            Program::Custom(custom) => custom.get_report_inputs(),
            _ => Some(ReportInputs::Totals),
        };
        let amounts =
            (banks.clone()).find_map(|bank| program.get_input_layout(bank).into_iter().next());
        Self {
            ranges: Vec::from_iter(banks.clone().map(|bank| program.get_input_ranges(bank))),
            banks: banks.map(|bank| program.get_input_layout(bank)).collect(),
            summand_bytes: report_inputs.and(amounts).map(|part| part.get_size_bytes()),
            separates_banks: report_inputs == Some(ReportInputs::Amounts),
            holder_rule: program.get_holder_rule(),
            size_delay: compute_size_delay(program),
            plan_bytes: estimate_plan_bytes(program),
        }
    }
}

/// The programs of the jobs in memory.
pub(crate) struct Programs {
    roster: LiveRoster,
    bundles: &'static dyn BundleScheme,
    compiler_version: u32,
    /// The jobs that wait for each program blob.
    loads: BTreeMap<Digest, Vec<JobId>>,
    /// The jobs whose programs have never been decoded.
    undecoded_jobs: BTreeSet<JobId>,
    /// The programs that jobs or the engine hold, by [`compute_program_key`].
    shared_programs: BTreeMap<Digest, SharedProgram>,
}

impl Programs {
    pub(super) fn new(
        roster: LiveRoster,
        bundles: &'static dyn BundleScheme,
        compiler_version: u32,
    ) -> Self {
        Self {
            roster,
            bundles,
            compiler_version,
            loads: BTreeMap::new(),
            undecoded_jobs: BTreeSet::new(),
            shared_programs: BTreeMap::new(),
        }
    }

    /// Starts to read and decode the program of `job`.
    pub(super) fn load_program(&mut self, context: &mut Context, content: &mut Content, job: &Job) {
        let digest = job.get_program_blob().digest;
        (self.undecoded_jobs).extend(job.input_layouts.is_none().then(|| job.get_id()));
        self.loads.entry(digest).or_default().push(job.get_id());
        content.load_blob(context, digest, CLIENT_PRIORITY);
    }

    pub(super) fn remove_job(&mut self, id: &JobId) {
        self.undecoded_jobs.remove(id);
    }

    pub(super) fn iter_undecoded_jobs(&self) -> impl Iterator<Item = &JobId> {
        self.undecoded_jobs.iter()
    }

    pub(crate) fn is_awaited(&self, program: Digest) -> bool {
        self.loads.contains_key(&program)
    }

    /// Decodes a program once for all waiting jobs that validate it against the same fields.
    pub(crate) fn decode_programs(
        &mut self,
        context: &mut Context,
        jobs: &BTreeMap<JobId, Job>,
        digest: Digest,
        data: &Bytes,
    ) {
        let mut groups = BTreeMap::new();
        for id in self.loads.remove(&digest).unwrap_or_default() {
            // An amendment may have replaced the job.
            if let Some(job) = jobs
                .get(&id)
                .filter(|job| job.get_program_blob().digest == digest)
            {
                let specification = job.instance.get_specification();
                let report = job.get_report().cloned();
                let (.., ids) = groups.entry(compute_program_key(job)).or_insert((
                    specification,
                    report,
                    job.get_bank_count(),
                    Vec::new(),
                ));
                ids.push((id, job.digest));
            }
        }
        for (specification, report, bank_count, ids) in groups.into_values() {
            let (specification, roster, data) = (
                specification.clone(),
                self.roster.get_snapshot().clone(),
                data.clone(),
            );
            context.outbox.spawn_task(CLIENT_PRIORITY, move || {
                let decode = move || match &report {
                    Some(report) => specification.decode_report(&roster, bank_count, report, &data),
                    None => specification.decode_program(&roster, &data),
                };
                let program = decode().map_err(|error| error.to_string());
                let decoder: ProgramDecoder =
                    Arc::new(move || Arc::new(decode().expect("the program has decoded before")));
                DecodedProgram(ids, program.map(|program| (Arc::new(program), decoder)))
            });
        }
    }
}

struct SharedProgram {
    decoded: Weak<Program>,
    decoded_bytes: usize,
    decoder: ProgramDecoder,
    encoded_bytes: usize,
}

impl SharedProgram {
    /// Returns the memory that jobs or the engine hold.
    fn get_size_bytes(&self) -> usize {
        match (
            self.decoded.strong_count(),
            Arc::strong_count(&self.decoder),
        ) {
            (0, 1) => 0,
            (0, _) => self.encoded_bytes,
            _ => self.decoded_bytes,
        }
    }
}

impl Programs {
    /// Returns what the dealers prepare for `program`.
    pub(crate) fn build_prepared_program(&self, program: &Arc<Program>) -> Option<PreparedProgram> {
        PreparedProgram::new(
            program,
            self.roster.get_parameters(),
            self.bundles,
            self.compiler_version,
        )
    }

    /// Returns `program`, which is that of `job`, in a form that does not keep a large one decoded.
    pub(crate) fn borrow_program(&self, job: &Job, program: Arc<Program>) -> LazyProgram {
        let Some(decoder) = self.find_decoder(job) else {
            return program.into();
        };
        let program = Arc::downgrade(&program);
        LazyProgram::from_decoder(Arc::new(move || {
            program.upgrade().unwrap_or_else(&*decoder)
        }))
    }

    /// Returns the memory of the decoded programs, without the small ones that are always kept.
    pub(crate) fn get_budgeted_bytes(&self) -> usize {
        (self.shared_programs.values())
            .filter(|program| program.decoded.strong_count() > 0)
            .map(|program| program.decoded_bytes)
            .filter(|&size_bytes| size_bytes >= MIN_DEFERRED_BYTES)
            .sum()
    }

    /// Returns the estimated memory of all decoded programs.
    pub(crate) fn get_size_bytes(&self) -> usize {
        self.shared_programs
            .values()
            .map(SharedProgram::get_size_bytes)
            .sum()
    }

    /// Forgets the unused programs. Returns whether the others leave no room for those of ended jobs.
    fn check_excess(&mut self, budget_bytes: usize) -> bool {
        self.shared_programs
            .retain(|_, program| program.get_size_bytes() > 0);
        self.get_size_bytes() > budget_bytes / BUDGET_DIVISOR
    }

    /// Returns the decoder of the program of `job`, unless that program is always kept.
    fn find_decoder(&self, job: &Job) -> Option<ProgramDecoder> {
        let program = self.shared_programs.get(&compute_program_key(job))?;
        (program.decoded_bytes >= MIN_DEFERRED_BYTES).then(|| program.decoder.clone())
    }

    /// Returns the copy of the decoded `program` that `job` keeps. Returns `None` if the program exceeds
    /// the part of `budget_bytes` that `need` allows.
    fn admit_program(
        &mut self,
        (job, need): (&Job, ProgramNeed),
        (program, decoder): &(Arc<Program>, ProgramDecoder),
        budget_bytes: usize,
    ) -> Option<Arc<Program>> {
        let key = compute_program_key(job);
        let known = self.shared_programs.get(&key);
        if let Some(known) = known.and_then(|known| known.decoded.upgrade()) {
            return Some(known);
        }
        let decoder = known.map_or(decoder, |known| &known.decoder).clone();
        let encoded_bytes = job.get_program_blob().size_bytes as usize;
        let decoded_bytes = estimate_decoded_bytes(job, estimate_plan_bytes(program));
        let need = match &**program {
            // It defines the jobs of its reports.
            Program::ReportSet(_) => ProgramNeed::Plan,
            _ => need,
        };
        let limit_bytes = match need {
            ProgramNeed::None => budget_bytes / BUDGET_DIVISOR,
            ProgramNeed::Input => budget_bytes / INPUT_BUDGET_DIVISOR,
            ProgramNeed::Plan => usize::MAX,
        };
        let is_kept = decoded_bytes < MIN_DEFERRED_BYTES
            || self.get_size_bytes() + decoded_bytes <= limit_bytes;
        is_kept.then(|| {
            let shared = SharedProgram {
                decoded: Arc::downgrade(program),
                decoded_bytes,
                decoder,
                encoded_bytes,
            };
            self.shared_programs.insert(key, shared);
            program.clone()
        })
    }
}

/// Gives the jobs their decoded programs, and takes them away.
pub(crate) struct ProgramLoader<'a> {
    programs: &'a mut Programs,
    jobs: &'a mut BTreeMap<JobId, Job>,
    changed_jobs: &'a mut BTreeSet<JobId>,
}

impl<'a> ProgramLoader<'a> {
    pub(crate) fn new(directory: &'a mut Directory) -> Self {
        Self {
            programs: &mut directory.programs,
            jobs: &mut directory.jobs,
            changed_jobs: &mut directory.changed_jobs,
        }
    }

    /// Passes a program to its jobs. Those that do not need it yet keep it within a part of `budget_bytes`.
    pub(crate) fn install_program(
        &mut self,
        DecodedProgram(ids, program): DecodedProgram,
        budget_bytes: usize,
    ) {
        let mut prepared_program = None;
        let layouts = (program.as_ref().ok()).map(|(program, _)| {
            Arc::new(InputLayouts::from_program(program, &self.programs.roster))
        });
        for (id, digest) in ids {
            let Some(job) = self.jobs.get_mut(&id).filter(|job| job.digest == digest) else {
                continue;
            };
            job.input_layouts.clone_from(&layouts);
            if program.is_ok() {
                self.programs.undecoded_jobs.remove(&id);
            }
            let need = job.get_program_need(&self.programs.roster);
            let demand = (&*job, need);
            let admit_program =
                |program| self.programs.admit_program(demand, program, budget_bytes);
            match program.as_ref().map(admit_program) {
                Ok(Some(program)) => {
                    let prepared = prepared_program
                        .get_or_insert_with(|| self.programs.build_prepared_program(&program));
                    job.set_program(program, prepared.clone())
                }
                Ok(None) => job.defer_program(need),
                Err(cause) => job.reject_program(cause.clone()),
            }
            self.changed_jobs.insert(id);
        }
    }

    /// Decodes the program of the job `id` again, if it was dropped and is now needed.
    pub(crate) fn load_needed_program(
        &mut self,
        context: &mut Context,
        content: &mut Content,
        id: &JobId,
    ) {
        if let Some(job) = self.jobs.get_mut(id)
            && job.poll_program_load(&self.programs.roster)
        {
            self.programs.load_program(context, content, job);
        }
    }

    /// Drops the decoded program of the ended job `id`, if it is large. Returns its replacement.
    pub(crate) fn drop_program(&mut self, id: &JobId) -> Option<LazyProgram> {
        let job = (self.jobs.get_mut(id)).filter(|job| job.has_ended())?;
        job.get_program()
            .filter(|_| job.get_report_set().is_none())?;
        let decoder = self.programs.find_decoder(job)?;
        job.defer_program(ProgramNeed::Plan);
        Some(LazyProgram::from_decoder(decoder))
    }

    /// Decodes the dropped program of the ended job `id` again, for the preparation of another run.
    pub(crate) fn restore_program(&mut self, id: &JobId) {
        if self.jobs.get_mut(id).is_some_and(Job::restore_program) {
            self.changed_jobs.insert(id.clone());
        }
    }

    /// Returns whether ended jobs have to drop their decoded programs.
    pub(crate) fn check_program_excess(&mut self, budget_bytes: usize) -> bool {
        self.programs.check_excess(budget_bytes)
    }

    /// Lets the first of the due jobs `ids` in the job order load their queued programs. The programs
    /// of later jobs are not counted, so parties that have kept different ones still share a prefix of the order.
    pub(crate) fn admit_due_programs(&mut self, ids: &[&JobId], budget_bytes: usize) {
        let mut demands = Vec::from_iter(ids.iter().filter_map(|&id| {
            let job = (self.jobs.get(id)).filter(|job| job.get_report_set().is_none())?;
            let (plan, layouts) = (job.get_plan()?, job.input_layouts.as_ref()?);
            let time = plan.value.get_due_time(&self.programs.roster)
                + job.get_rank_offset()
                + layouts.size_delay;
            let size_bytes = estimate_decoded_bytes(job, layouts.plan_bytes);
            Some((time, job.digest, id, size_bytes))
        }));
        demands.sort_unstable();
        let (mut keys, mut total_bytes) = (BTreeSet::new(), 0);
        for (.., id, size_bytes) in demands {
            if keys.insert(compute_program_key(&self.jobs[id])) {
                total_bytes += size_bytes;
            }
            if keys.len() > 1 && total_bytes > budget_bytes / DUE_BUDGET_DIVISOR {
                return;
            }
            self.admit_queued_program(id);
        }
    }

    /// Lets the job `id` load its program at any size, if it is queued.
    pub(crate) fn admit_queued_program(&mut self, id: &JobId) {
        if let Some(job) = self.jobs.get_mut(id).filter(|job| job.is_program_queued()) {
            job.admit_program();
            self.changed_jobs.insert(id.clone());
        }
    }
}

/// Returns the memory of the decoded `program` that the size of its encoding does not predict.
fn estimate_plan_bytes(program: &Program) -> usize {
    match program {
        Program::Custom(custom) => custom.estimate_plan_bytes(),
        _ => 0,
    }
}

fn estimate_decoded_bytes(job: &Job, plan_bytes: usize) -> usize {
    job.get_program_blob().size_bytes as usize * DECODED_SIZE_FACTOR + plan_bytes
}

/// Returns the hash of the program's blob and of the fields that it is validated against.
fn compute_program_key(job: &Job) -> Digest {
    let specification = job.instance.get_specification();
    let fields = (
        job.get_program_blob().digest,
        &specification.recipients,
        &specification.suppliers,
        (specification.roster_version, job.get_bank_count()),
        specification.is_filtered_first,
        // These two decide whether the algorithm is selected again.
        specification.has_signed_slots,
        specification.origin == Origin::Creation,
        job.get_report(),
        (specification.get_follow_up()).map(|source| (&source.banks, source.has_report_inputs)),
    );
    Digest::from_value("quorate v1 decoded program", &fields)
}
