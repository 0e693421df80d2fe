//! Checks that an epoch is erased only while a quorum of its successor holds everything that is still needed.
//!
//! Some needs show only when a later result is released. The new stores are therefore copied at each erasure, and
//! compared with the needs at the end of the run.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use quorate_api::plan::Plan;
use quorate_api::specification::{Specification, get_table_id};
use quorate_api::stored_list::list_chunks;
use quorate_circuit::Program;
use quorate_component::storage::BlobName;
use quorate_protocol::has_reshared_input;
use quorate_types::ids::{Digest, PartyId};
use quorate_types::roster::Roster;

use crate::channel::find_machines;
use crate::disk::DiskImage;
use crate::history::{EventKind, FaultKind};
use crate::simulation::Simulation;

/// By job ID, the final specifications that clients have read.
pub(crate) type Specifications = Arc<Mutex<BTreeMap<String, Specification>>>;

/// The public blobs of one job.
pub struct JobContent {
    /// The program.
    pub program: Digest,
    /// The tables of a set, by report.
    pub tables: Vec<Digest>,
    /// The list, and then its chunks.
    pub list_blobs: Vec<Digest>,
}

impl JobContent {
    fn into_blobs(self) -> impl Iterator<Item = Digest> {
        (self.tables.into_iter().chain(self.list_blobs)).chain([self.program])
    }
}

/// The state at the first erasure of an epoch.
struct Erasure {
    party: PartyId,
    successor: Roster,
    /// The blobs in the stores of the erased epoch.
    old_blobs: BTreeSet<BlobName>,
    specifications: BTreeMap<String, Specification>,
    /// For each new party, its store now and before each damage.
    new_stores: Vec<Vec<DiskImage>>,
    /// The number of further new parties, whose memory has been corrupted.
    corrupted_count: usize,
}

impl Erasure {
    fn has_quorum(&self, is_held: impl Fn(&DiskImage) -> bool) -> bool {
        let holders = (self.new_stores.iter()).filter(|stores| stores.iter().any(&is_held));
        holders.count() + self.corrupted_count >= self.successor.get_parameters().get_quorum_size()
    }
}

#[derive(Default)]
pub(crate) struct NeededData {
    pub specifications: Specifications,
    /// The programs, lists and tables. No run outlasts their pins.
    pub uploaded_content: BTreeMap<Digest, Bytes>,
    /// By header, the first version of the epoch that has saved an input.
    pub input_epochs: BTreeMap<Digest, u32>,
    /// The disks as they were before each damage.
    pub undamaged_images: Vec<(PartyId, DiskImage)>,
    erasures: Vec<Erasure>,
    retired_epoch_count: usize,
}

impl NeededData {
    fn list_blobs(&self, list: Digest) -> Vec<Digest> {
        let chunks = (self.uploaded_content.get(&list)).map(|data| list_chunks(data));
        let chunks = chunks.into_iter().flatten().map(|chunk| chunk.digest);
        std::iter::once(list).chain(chunks).collect()
    }

    fn find_content(&self, specification: &Specification) -> JobContent {
        let program = specification.program.digest;
        let decoded = (self.uploaded_content.get(&program)).map(|data| postcard::from_bytes(data));
        JobContent {
            program,
            tables: match decoded {
                Some(Ok(Program::ReportSet(set))) => {
                    Vec::from_iter((set.reports.iter()).map(|report| get_table_id(report).digest))
                }
                _ => Vec::new(),
            },
            list_blobs: (specification.counterparties)
                .map_or_else(Vec::new, |list| self.list_blobs(list.digest)),
        }
    }
}

fn has_blob(store: &DiskImage, name: BlobName) -> bool {
    store.blobs.get(&name).is_some_and(Option::is_some)
}

impl Simulation {
    /// Returns the public blobs of the job `id`, whose definition a client has read.
    pub fn get_job_content(&self, id: &str) -> JobContent {
        let observed = &self.observer.needed_data;
        observed.find_content(&observed.specifications.lock()[id])
    }

    /// Returns the header of each input that has been saved so far.
    pub fn list_input_headers(&self) -> Vec<Digest> {
        Vec::from_iter(self.observer.needed_data.input_epochs.keys().copied())
    }

    /// Copies the new stores, if `party` is about to be the first to erase an epoch.
    pub(crate) fn observe_retirement(&mut self, party: PartyId) {
        let (chain, observed) = (
            &self.machines[party.to_index()].chain,
            &self.observer.needed_data,
        );
        let retired_count = chain.iter_retired_epochs().count();
        let Some(successor) = (chain.iter_live_epochs())
            .min_by_key(Roster::get_epoch_version)
            .filter(|_| retired_count > observed.retired_epoch_count && !self.may_expire_jobs())
        else {
            return;
        };
        let version = successor.get_epoch_version();
        let old_stores = (self.machines.iter())
            .flat_map(|machine| (0..version).filter_map(|old| machine.disk.image.get_store(old)));
        let has_corrupted_memory = |id: &PartyId| {
            (self.faults.iter()).any(|fault| {
                fault.kind == FaultKind::CorruptedMemory && fault.parties.contains(*id)
            })
        };
        let (corrupted, others): (Vec<_>, Vec<_>) =
            (find_machines(&successor, successor.get_parties()).iter())
                .partition(has_corrupted_memory);
        let list_stores = |id: PartyId| {
            (observed.undamaged_images.iter())
                .filter_map(|(other, image)| (*other == id).then_some(image))
                .chain([&self.machines[id.to_index()].disk.image])
                .filter_map(|image| image.get_store(version).cloned())
                .collect()
        };
        let erasure = Erasure {
            party,
            old_blobs: (old_stores.flat_map(|store| store.blobs.keys().copied())).collect(),
            specifications: observed.specifications.lock().clone(),
            new_stores: others.into_iter().map(list_stores).collect(),
            corrupted_count: corrupted.len(),
            successor,
        };
        let observed = &mut self.observer.needed_data;
        observed.retired_epoch_count = retired_count;
        observed.erasures.push(erasure);
    }

    /// Records an event for each needed input, public blob and result that an erasure has left at too few parties.
    pub(crate) fn report_early_erasures(&self) {
        for erasure in &self.observer.needed_data.erasures {
            let report_loss = |data: String| {
                self.clients.record_event(EventKind::NeededDataDeleted {
                    party: erasure.party,
                    data: format!("an epoch before a new quorum held {data}"),
                })
            };
            let observed = &self.observer.needed_data;
            let mut content = BTreeMap::new();
            for (job, specification) in &erasure.specifications {
                let blobs = observed.find_content(specification).into_blobs();
                content.extend(blobs.map(|digest| (digest, job)));
            }
            for (job, plan) in &self.observer.deletions.released_plans {
                let blobs = self.check_plan(erasure, (job, plan), report_loss);
                content.extend(blobs.into_iter().map(|digest| (digest, job)));
            }
            for (digest, job) in content {
                let name = BlobName::Content(digest);
                if erasure.old_blobs.contains(&name)
                    && !erasure.has_quorum(|store| has_blob(store, name))
                {
                    report_loss(format!("the public blob {digest} of job {job}"));
                }
            }
        }
    }

    /// Reports the results and inputs of `plan` that `erasure` has left at too few parties. Returns the public blobs
    /// that the plan needed then.
    fn check_plan(
        &self,
        erasure: &Erasure,
        (job, plan): (&String, &Plan),
        report_loss: impl Fn(String),
    ) -> Vec<Digest> {
        let (observed, version) = (
            &self.observer.needed_data,
            erasure.successor.get_epoch_version(),
        );
        let is_inherited = (plan.closing.find_roster(&erasure.successor))
            .is_some_and(|roster| roster.get_version() < version);
        let mut content = Vec::new();
        for record in plan.inputs.iter().flatten() {
            let header = record.bundle.header.digest;
            let is_old = (observed.input_epochs.get(&header)).is_some_and(|&epoch| epoch < version);
            let has_input = |store: &DiskImage| {
                let is_stored = |blob| has_blob(store, BlobName::Content(blob));
                has_reshared_input(&store.records, header, is_stored)
            };
            if is_old && !is_inherited && !erasure.has_quorum(has_input) {
                report_loss(format!("an input of job {job}"));
            }
            let rows = record.get_terms().and_then(|terms| terms.rows);
            if let Some(rows) = rows.filter(|_| is_old) {
                content.extend(observed.list_blobs(rows.list.digest));
            }
        }
        if is_inherited {
            content.extend((observed.find_content(plan.job.get_specification())).into_blobs());
            let reports =
                (self.oracle.0.get(job)).map_or(vec![None], |script| script.list_reports());
            for report in reports {
                let name = BlobName::Result(plan.compute_digest().derive_report(report));
                if !erasure.has_quorum(|store| has_blob(store, name)) {
                    report_loss(format!("a result of job {job}"));
                }
            }
        }
        content
    }
}
