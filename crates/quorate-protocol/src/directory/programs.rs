//! Decodes the programs of jobs outside the event loop.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use quorate_api::job_id::JobId;
use quorate_api::specification::decode_table;
use quorate_circuit::Program;
use quorate_types::ids::{Digest, JobDigest, encode_value};
use quorate_types::roster::Roster;

use super::Job;
use crate::action::CLIENT_PRIORITY;
use crate::context::Context;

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
                let key = encode_value(&(
                    &specification.recipients,
                    specification.suppliers,
                    specification.is_filtered_first,
                    &report,
                ));
                let (.., ids) = groups
                    .entry(key)
                    .or_insert((specification, report, Vec::new()));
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
