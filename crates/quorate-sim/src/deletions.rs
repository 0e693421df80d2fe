//! Finds the deletions of data that a retained job needs. A job's needs are known once its result is
//! released, so every deletion is recorded, and compared with them at the end of the run.

use std::collections::{BTreeMap, BTreeSet};

use quorate_api::plan::{Closing, Plan};
use quorate_component::storage::BlobName;
use quorate_engine::engine::list_snapshot_names;
use quorate_protocol::party::Party;
use quorate_types::ids::PartyId;

use crate::channel::find_machines;
use crate::history::{EventKind, FaultKind};
use crate::process::{CLOCK_STEP, Machine};
use crate::simulation::Simulation;

/// Smaller parts of different inputs can be equal.
const MIN_UNIQUE_BLOB_BYTES: u64 = 16;

struct Deletion {
    party: PartyId,
    name: BlobName,
    /// The jobs that the party knew to be archived, and so to need no inputs.
    archived_jobs: BTreeSet<String>,
    /// Whether the blob is a snapshot, and the party had stored its shares of that result.
    has_result_shares: bool,
}

#[derive(Default)]
pub(crate) struct Deletions {
    deletions: Vec<Deletion>,
    pub released_plans: BTreeMap<String, Plan>,
    /// The jobs whose key epoch a party has deleted.
    keyless_jobs: BTreeSet<String>,
}

impl Deletions {
    pub(crate) fn record_release(&mut self, plan: &Plan) {
        (self.released_plans).insert(plan.job.get_id().to_string(), plan.clone());
    }
}

impl Simulation {
    /// Records that `party` deletes the blob `name` in the epoch with the first version `store`.
    pub(crate) fn observe_deletion(&mut self, party: PartyId, store: u32, name: BlobName) {
        let machine = &self.machines[party.to_index()];
        let has_file = |name| {
            machine
                .disk
                .image
                .get_store(store)
                .is_some_and(|image| image.blobs.contains_key(&name))
        };
        let Some(process) = machine
            .iter_parties()
            .find(|process| process.get_roster().get_epoch_version() == store)
            .filter(|_| has_file(name) && !self.may_expire_jobs())
        else {
            return;
        };
        // With dealt randomness, a snapshot is also deleted for a later one, or for a new epoch of its job.
        if let BlobName::Checkpoint(slot) = name
            && process.get_roster().get_parameters().is_dealt
            && (list_snapshot_names(slot)
                .map(BlobName::Checkpoint)
                .into_iter()
                .all(has_file)
                || process.get_statistics().engine.running_job_count > 0)
        {
            return;
        }
        let is_archived = |job: &&String| job.parse().is_ok_and(|id| process.is_job_archived(&id));
        let archived_jobs = self.oracle.0.keys().filter(is_archived).cloned().collect();
        let has_result_shares = matches!(name, BlobName::Checkpoint(slot) if list_snapshot_names(slot).map(BlobName::Result).into_iter().any(has_file));
        self.observer.deletions.deletions.push(Deletion {
            has_result_shares,
            party,
            name,
            archived_jobs,
        });
    }

    /// Records an event for each deleted blob that a retained job needs.
    pub(crate) fn report_needed_deletions(&self) {
        self.report_early_erasures();
        let observed = &self.observer.deletions;
        let uploaded_content = &self.observer.needed_data.uploaded_content;
        let report_deletion =
            |party, data| (self.clients).record_event(EventKind::NeededDataDeleted { party, data });
        for Deletion { party, name, .. } in &observed.deletions {
            if matches!(name, BlobName::Content(digest) if uploaded_content.contains_key(digest)) {
                report_deletion(*party, format!("the uploaded content {name:?}"));
            }
        }
        for (job, plan) in &observed.released_plans {
            let reports =
                (self.oracle.0.get(job)).map_or(vec![None], |script| script.list_reports());
            let results = (reports.into_iter()).flat_map(|report| {
                list_snapshot_names(plan.compute_digest().derive_report(report))
            });
            let results = BTreeSet::from_iter(
                results.flat_map(|name| [BlobName::Checkpoint(name), BlobName::Result(name)]),
            );
            let inputs = (plan.inputs.iter().flatten())
                .flat_map(|record| record.bundle.iter_content())
                .filter(|blob| blob.size_bytes >= MIN_UNIQUE_BLOB_BYTES);
            let inputs = BTreeSet::from_iter(inputs.map(|blob| BlobName::Content(blob.digest)));
            for deletion in &observed.deletions {
                let is_replaced =
                    deletion.has_result_shares && deletion.archived_jobs.contains(job);
                if results.contains(&deletion.name) && !is_replaced {
                    report_deletion(
                        deletion.party,
                        format!("{:?}, a result of job {job}", deletion.name),
                    );
                } else if inputs.contains(&deletion.name) && !deletion.archived_jobs.contains(job) {
                    report_deletion(deletion.party, format!("an input of job {job}"));
                }
            }
        }
    }

    /// Records an event if `party` has deleted the key epoch of a result of which fewer than 2t+1 parties have stored shares.
    pub(crate) fn observe_key_epochs(&mut self, party: PartyId) {
        let observed = &self.observer.deletions;
        let has_deleted_keys = |plan: &Plan, process: &Party| {
            matches!(plan.closing, Closing::Run { key_epoch, .. } if process.is_key_epoch_deleted(key_epoch))
                && (plan.closing.find_roster(process.get_roster()))
                    .is_some_and(|roster| roster.get_epoch() == process.get_roster().get_epoch())
        };
        let mut keyless_jobs = Vec::new();
        for (job, plan) in &observed.released_plans {
            let Some(process) = (self.machines[party.to_index()].iter_parties()).find(|process| {
                !observed.keyless_jobs.contains(job) && has_deleted_keys(plan, process)
            }) else {
                continue;
            };
            keyless_jobs.push(job.clone());
            let (roster, digest) = (process.get_roster(), plan.compute_digest());
            let has_quorum = |report| {
                let name = BlobName::Result(digest.derive_report(report));
                let holders = (find_machines(roster, roster.get_parties()).iter()).filter(|id| {
                    self.machines[id.to_index()]
                        .disk
                        .written_blobs
                        .contains(&name)
                });
                holders.count() >= roster.get_parameters().get_quorum_size()
            };
            let is_archived = (self.machines.iter().flat_map(Machine::iter_parties))
                .any(|process| process.is_job_archived(&plan.job.get_id()));
            let reports =
                (self.oracle.0.get(job)).map_or(vec![None], |script| script.list_reports());
            if !(self.may_expire_jobs() || is_archived && reports.into_iter().all(has_quorum)) {
                let data = format!("the key epoch of job {job}");
                (self.clients).record_event(EventKind::NeededDataDeleted { party, data });
            }
        }
        self.observer.deletions.keyless_jobs.extend(keyless_jobs);
    }

    /// Returns the plan of the job `id`, if a party has released a share of its result.
    pub fn get_released_plan(&self, id: &str) -> Option<&Plan> {
        self.observer.deletions.released_plans.get(id)
    }

    /// Returns whether a job may have expired, by the simulated time or by t+1 fast clocks.
    pub(crate) fn may_expire_jobs(&self) -> bool {
        let has_fast_quorum = self.faults.iter().any(|fault| {
            fault.kind == FaultKind::FastClock
                && fault.parties.len() > self.config.parameters.threshold
        });
        self.get_time() + CLOCK_STEP * u32::from(has_fast_quorum) >= self.config.directory.retention
    }
}
