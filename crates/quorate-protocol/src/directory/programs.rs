//! Decodes the programs of jobs outside the event loop, and bounds the memory of those that no job needs yet.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use quorate_api::job_id::JobId;
use quorate_api::specification::decode_table;
use quorate_circuit::Program;
use quorate_types::ids::{Digest, JobDigest};
use quorate_types::roster::Roster;

use super::Job;
use crate::action::CLIENT_PRIORITY;
use crate::context::Context;

/// The programs that no job needs yet are kept within this part of the memory budget.
const BUDGET_DIVISOR: usize = 8;
/// A smaller program is always kept.
const MIN_DEFERRED_BYTES: usize = 32 << 10;
/// A decoded constant, gate or row takes up to this multiple of its encoding.
const DECODED_SIZE_FACTOR: usize = 8;

/// The program of the jobs with these IDs and digests, or why it is invalid.
pub struct DecodedProgram(
    pub(super) Vec<(JobId, JobDigest)>,
    pub(super) Result<Arc<Program>, String>,
);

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
                let program = match report {
                    Some(report) => {
                        decode_table(&roster, &report, &data).map(|(program, _)| program)
                    }
                    None => specification.decode_program(&roster, &data),
                };
                DecodedProgram(
                    ids,
                    program.map(Arc::new).map_err(|error| error.to_string()),
                )
            });
        }
    }
}

/// The decoded programs that jobs or the engine hold, with their sizes, by [`compute_program_key`].
#[derive(Default)]
pub(super) struct SharedPrograms(BTreeMap<Digest, (Weak<Program>, usize)>);

impl SharedPrograms {
    pub(super) fn get_size_bytes(&self) -> usize {
        let held = (self.0.values()).filter(|(program, _)| program.strong_count() > 0);
        held.map(|(_, size_bytes)| size_bytes).sum()
    }

    /// Returns the copy of the decoded `program` that `job` keeps. Returns `None` if the program exceeds
    /// its part of `budget_bytes`, unless it `is_needed`.
    pub(super) fn admit_program(
        &mut self,
        (job, is_needed): (&Job, bool),
        program: &Arc<Program>,
        budget_bytes: usize,
    ) -> Option<Arc<Program>> {
        let key = compute_program_key(job);
        if let Some(known) = self.0.get(&key).and_then(|(known, _)| known.upgrade()) {
            return Some(known);
        }
        self.0.retain(|_, (known, _)| known.strong_count() > 0);
        let content_bytes = job.get_program_blob().size_bytes as usize * DECODED_SIZE_FACTOR;
        let (size_bytes, is_needed) = match &**program {
            Program::Custom(custom) => (content_bytes + custom.estimate_plan_bytes(), is_needed),
            Program::Report(_) => (content_bytes, is_needed),
            // It defines the jobs of its reports.
            Program::ReportSet(_) => (content_bytes, true),
        };
        let is_kept = is_needed
            || size_bytes < MIN_DEFERRED_BYTES
            || self.get_size_bytes() + size_bytes <= budget_bytes / BUDGET_DIVISOR;
        is_kept.then(|| {
            self.0.insert(key, (Arc::downgrade(program), size_bytes));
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
