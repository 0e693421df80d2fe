//! Counts the disks that hold an input which was reported as saved.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use quorate_api::plan::BundleId;
use quorate_client::{InputReceipt, JobState, NetworkClient};
use quorate_node::storage::{StorageConfig, read_records};
use quorate_protocol::has_reshared_input;
use quorate_sim::history::EventKind;
use quorate_types::ids::{Digest, PartyId};
use quorate_types::roster::Roster;

use super::load::{CALL_TIMEOUT, CreatedJob};
use super::{RETENTION, Run};

/// Records the copies of the input of `receipt` in the epoch that has the most, relative to its quorum. A disk that
/// a fault may have removed the input from counts as a copy.
pub fn inspect_copies(
    run: &Arc<Run>,
    client: &NetworkClient,
    job: &CreatedJob,
    receipt: &InputReceipt,
) {
    let (chain, desk_chain) = (client.get_chain(), run.testbed.desk.get_chain());
    let chain = std::cmp::max_by_key(chain, desk_chain, Roster::get_version);
    let first_version = job.job.instance.get_specification().roster_version;
    let mut epochs = Vec::from_iter(chain.iter_epochs());
    epochs.retain(|epoch| epoch.get_version() >= first_version);
    // An epoch is erased only after its successor has the input, so the oldest one is read first.
    epochs.reverse();
    let (mut counts, mut has_erased_store) = (Vec::new(), false);
    for epoch in &epochs {
        let mut holder_count = 0;
        for party in epoch.get_parties().iter() {
            let directory = find_store(run, epoch, party);
            let is_holder =
                (directory.as_ref()).is_none_or(|path| has_input(path, &receipt.record.bundle));
            let is_erased = epoch.get_epoch() != chain.get_epoch()
                && directory.is_some_and(|path| !path.join("records.log").exists());
            // A fault is recorded before it damages the disk, and can start during those reads.
            let is_damaged = is_disk_damaged(run, job, epoch, party);
            holder_count += usize::from(is_holder || is_damaged);
            has_erased_store |= is_erased && !is_damaged;
        }
        counts.push((holder_count, epoch.get_parameters().get_quorum_size()));
    }
    let Some((durable_count, quorum_size)) = (counts.into_iter())
        .max_by_key(|&(count, quorum_size)| count as isize - quorum_size as isize)
        .filter(|_| run.recorder.get_time() < job.started_at + RETENTION)
    else {
        return;
    };
    let (id, job, run) = (job.job.get_id(), job.clone(), run.clone());
    let event = EventKind::InputInspected {
        job: id.to_string(),
        bank: receipt.bank,
        durable_count,
        quorum_size,
    };
    if durable_count >= quorum_size || !has_erased_store {
        return run.recorder.record_event(event);
    }
    // The inputs of a job that has ended are erased with its epoch. Its result shows whether it had this one.
    run.tasks.clone().spawn(async move {
        let desk = &run.testbed.desk;
        let status = desk.get_status(&id, desk.compute_deadline(CALL_TIMEOUT));
        match status.await {
            Ok(status) if matches!(status.state, JobState::Finished | JobState::Failed) => {}
            Err(error) if job.is_expiry(&run, &error) => {}
            Ok(_) => run.recorder.record_event(event),
            Err(error) => {
                (run.recorder).report_anomaly(format!("{id}: reading the status: {error}"));
                run.recorder.record_event(event);
            }
        }
    });
}

/// Returns whether the disk of `party` in `epoch` was damaged during `job`.
fn is_disk_damaged(run: &Run, job: &CreatedJob, epoch: &Roster, party: PartyId) -> bool {
    let (cluster, member) = (&run.testbed.cluster, epoch.expect_party_member(party));
    let damaged_parties = run.injector.find_damaged_parties(job.started_at);
    (damaged_parties.iter()).any(|party| cluster.get_member(party) == member)
}

/// Returns the directory of the store of `party` in `epoch`.
fn find_store(run: &Run, epoch: &Roster, party: PartyId) -> Option<PathBuf> {
    let (cluster, member) = (&run.testbed.cluster, epoch.expect_party_member(party));
    let mut config = StorageConfig::default();
    config.data_directory =
        (cluster.get_directory().join(epoch.get_name(member)?)).join(&config.data_directory);
    Some(config.select_epoch(epoch).data_directory)
}

/// Returns whether the store in `directory` has `bundle`, or its reshared shares.
fn has_input(directory: &Path, bundle: &BundleId) -> bool {
    let is_stored = |digest: Digest| directory.join("content").join(digest.to_string()).exists();
    bundle.iter_content().all(|blob| is_stored(blob.digest))
        || read_records(&directory.join("records.log"))
            .is_ok_and(|records| has_reshared_input(&records, bundle.header.digest, is_stored))
}
