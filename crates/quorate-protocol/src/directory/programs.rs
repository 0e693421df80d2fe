//! Decodes the programs of jobs outside the event loop, and bounds the memory of those that no job needs now.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use quorate_api::job_id::JobId;
use quorate_api::specification::decode_table;
use quorate_circuit::{InputPart, Program};
use quorate_types::ids::{Digest, JobDigest};
use quorate_types::roster::Roster;

use super::Job;
use crate::action::CLIENT_PRIORITY;
use crate::context::Context;
use crate::lazy_program::ProgramDecoder;

/// The programs of jobs without an input, and of ended ones, are kept within this part of the memory budget.
const BUDGET_DIVISOR: usize = 8;
/// Those of jobs that collect further inputs are kept within this part.
const INPUT_BUDGET_DIVISOR: usize = 2;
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
    /// The job has an input, and so will probably run. The program lets it work ahead.
    Input,
    /// The job has a plan that can run.
    Plan,
}

/// What the bundles of a job are checked against. A job keeps it while its program is dropped.
pub(crate) struct InputLayouts {
    /// By bank.
    pub banks: Vec<Vec<InputPart>>,
    /// That of an input in the bit encoding, if the program has one.
    pub bit_input: Option<Vec<InputPart>>,
}

impl InputLayouts {
    pub(super) fn from_program(program: &Program, roster: &Roster) -> Self {
        let banks = 0..roster.get_parties().len();
        Self {
            banks: banks.map(|bank| program.get_input_layout(bank)).collect(),
            bit_input: program.get_bit_input_layout(),
        }
    }
}

/// The jobs that wait for each program blob.
#[derive(Default)]
pub(super) struct ProgramLoads(BTreeMap<Digest, Vec<JobId>>);

impl ProgramLoads {
    pub(crate) fn add_job(&mut self, program: Digest, id: JobId) {
        self.0.entry(program).or_default().push(id);
    }

    pub(crate) fn is_awaited(&self, program: Digest) -> bool {
        self.0.contains_key(&program)
    }

    /// Decodes a program once for all waiting jobs that validate it against the same fields.
    pub(crate) fn decode_programs(
        &mut self,
        context: &mut Context,
        roster: &Arc<Roster>,
        jobs: &BTreeMap<JobId, Job>,
        digest: Digest,
        data: &Bytes,
    ) {
        let mut groups = BTreeMap::new();
        for id in self.0.remove(&digest).unwrap_or_default() {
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
                    Vec::new(),
                ));
                ids.push((id, job.digest));
            }
        }
        for (specification, report, ids) in groups.into_values() {
            let (specification, roster, data) =
                (specification.clone(), roster.clone(), data.clone());
            context.outbox.spawn_task(CLIENT_PRIORITY, move || {
                let decode = move || match &report {
                    Some(report) => {
                        decode_table(&roster, report, &data).map(|(program, _)| program)
                    }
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

/// The programs that jobs or the engine hold, by [`compute_program_key`].
#[derive(Default)]
pub(super) struct SharedPrograms(BTreeMap<Digest, SharedProgram>);

impl SharedPrograms {
    pub(super) fn get_size_bytes(&self) -> usize {
        self.0.values().map(SharedProgram::get_size_bytes).sum()
    }

    /// Forgets the unused programs. Returns whether the others leave no room for those of ended jobs.
    pub(super) fn check_excess(&mut self, budget_bytes: usize) -> bool {
        self.0.retain(|_, program| program.get_size_bytes() > 0);
        self.get_size_bytes() > budget_bytes / BUDGET_DIVISOR
    }

    /// Returns the decoder of the program of `job`, unless that program is always kept.
    pub(super) fn find_decoder(&self, job: &Job) -> Option<ProgramDecoder> {
        let program = self.0.get(&compute_program_key(job))?;
        (program.decoded_bytes >= MIN_DEFERRED_BYTES).then(|| program.decoder.clone())
    }

    /// Returns the copy of the decoded `program` that `job` keeps. Returns `None` if the program exceeds
    /// the part of `budget_bytes` that `need` allows.
    pub(super) fn admit_program(
        &mut self,
        (job, need): (&Job, ProgramNeed),
        (program, decoder): &(Arc<Program>, ProgramDecoder),
        budget_bytes: usize,
    ) -> Option<Arc<Program>> {
        let key = compute_program_key(job);
        let known = self.0.get(&key);
        if let Some(known) = known.and_then(|known| known.decoded.upgrade()) {
            return Some(known);
        }
        let decoder = known.map_or(decoder, |known| &known.decoder).clone();
        let encoded_bytes = job.get_program_blob().size_bytes as usize;
        let content_bytes = encoded_bytes * DECODED_SIZE_FACTOR;
        let (decoded_bytes, need) = match &**program {
            Program::Custom(custom) => (content_bytes + custom.estimate_plan_bytes(), need),
            Program::Report(_) => (content_bytes, need),
            // It defines the jobs of its reports.
            Program::ReportSet(_) => (content_bytes, ProgramNeed::Plan),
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
            self.0.insert(key, shared);
            program.clone()
        })
    }
}

/// Returns the hash of the program's blob and of the fields that it is validated against.
fn compute_program_key(job: &Job) -> Digest {
    let specification = job.instance.get_specification();
    let fields = (
        job.get_program_blob().digest,
        &specification.recipients,
        specification.suppliers,
        specification.is_filtered_first,
        job.get_report(),
    );
    Digest::from_value("quorate v1 decoded program", &fields)
}
