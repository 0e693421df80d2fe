//! Loads and opens the input parts that the engine requests.

use std::collections::BTreeMap;

use bytes::Bytes;
use quorate_circuit::stage::InputId;

use super::Directory;
use super::dealt_inputs::{PartId, Reader};
use super::job::Job;
use super::opener::BundleOpener;
use super::plan::InputRecord;
use super::task::{Computed, spawn_task};
use crate::context::Context;
use crate::ids::{Digest, PartyId};

/// The input parts that the engine waits for, by plan.
pub(super) type InputLoads = BTreeMap<(Digest, InputId), InputLoad>;

pub(super) struct InputLoad {
    opener: BundleOpener,
    priority: u64,
    /// The header and the part, with their data once it is loaded.
    blobs: [(Digest, Option<Bytes>); 2],
}

impl Directory {
    pub(super) fn load_input(
        &mut self,
        context: &mut Context,
        plan: Digest,
        input: InputId,
        priority: u64,
    ) {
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
        let Some(load) = self.build_input_load(context.party, plan, input, priority) else {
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
            let [(header_digest, Some(header)), (_, Some(part))] = &load.blobs else {
                return true;
            };
            let (opener, header, part) = (load.opener.clone(), header.clone(), part.clone());
            let (header_digest, priority) = (*header_digest, load.priority);
            spawn_task(context, priority, move || {
                match opener.open_part(&header, input.part, part) {
                    Err(_) if Digest::from_bytes(&header) != header_digest => {
                        Computed::CorruptedHeader(plan, input, priority)
                    }
                    outcome => Computed::Input(plan, input, outcome),
                }
            });
            false
        });
    }

    fn find_record(&self, plan: Digest, input: InputId) -> Option<(&Job, &InputRecord)> {
        let id = (self.started_plans.get(&plan)).or(self.preparations.get(&plan))?;
        let job = self.jobs.get(id)?;
        let mut plans = job.started_plan.iter().chain(&job.preparation);
        let inputs = &plans.find(|known| known.digest == plan)?.value.inputs;
        Some((job, inputs.get(input.bank)?.as_ref()?))
    }

    fn build_input_load(
        &self,
        party: PartyId,
        plan: Digest,
        input: InputId,
        priority: u64,
    ) -> Option<InputLoad> {
        let (job, record) = self.find_record(plan, input)?;
        let part = record.bundle.parts.get(input.part)?;
        let opener = BundleOpener {
            roster: self.roster.clone(),
            identity: self.identity.clone(),
            party,
            program: job.program.clone()?,
            bank: PartyId(input.bank as u8),
            job: job.instance.compute_occurrence_digest(record.occurrence),
        };
        Some(InputLoad {
            opener,
            priority,
            blobs: [(record.bundle.header.digest, None), (part.digest, None)],
        })
    }
}
