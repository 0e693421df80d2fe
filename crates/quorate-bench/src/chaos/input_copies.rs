//! Counts the disks that hold an input which was reported as saved.

use std::path::PathBuf;
use std::sync::Arc;

use quorate_api::plan::BundleId;
use quorate_client::{InputReceipt, JobState, NetworkClient};
use quorate_node::storage::{ContentListing, StorageConfig, read_records};
use quorate_protocol::has_reshared_input;
use quorate_sim::history::EventKind;
use quorate_types::ids::{PartyId, PartySet};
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
    let signing_epoch = receipt.find_epoch(&chain).get_epoch();
    let (mut counts, mut has_erased_store) = (Vec::new(), false);
    for epoch in &epochs {
        let stores = EpochStores {
            run,
            job,
            epoch,
            bundle: &receipt.record.bundle,
            is_first: counts.is_empty(),
        };
        let (parties, quorum_size) = (
            epoch.get_parties(),
            epoch.get_parameters().get_quorum_size(),
        );
        // The receipt does not say which parties of another epoch hold the input.
        let signers = match epoch.get_epoch() == signing_epoch {
            true => receipt
                .signatures
                .0
                .iter()
                .map(|(party, _)| *party)
                .collect(),
            false => parties,
        };
        counts.push((
            count_copies(&stores, parties, signers, quorum_size),
            quorum_size,
        ));
        has_erased_store |= epoch.get_epoch() != chain.get_epoch() && stores.has_erased_store();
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

/// What the disks of one epoch have of one input.
trait InputStores {
    /// Returns whether `party` has the files of the bundle.
    fn has_bundle(&self, party: PartyId) -> bool;
    /// Returns whether `party` has reshared shares of the input. It parses the whole record log.
    fn has_reshared_shares(&self, party: PartyId) -> bool;
    /// Returns whether the input may have moved here from an earlier epoch.
    fn may_have_moved(&self) -> bool;
    /// Returns the parties whose disks a fault has damaged during the job.
    fn find_damaged_parties(&self) -> PartySet;
}

/// Counts the `parties` that have the input or a damaged disk. Reshared shares count only if `quorum_size` needs them.
fn count_copies(
    stores: &impl InputStores,
    parties: PartySet,
    signers: PartySet,
    quorum_size: usize,
) -> usize {
    // A fault is recorded before it damages the disk, and can start before that disk is read.
    let is_excused = |party| (stores.find_damaged_parties() & signers).contains(party);
    let mut holders = stores.find_damaged_parties();
    holders = holders
        | parties
            .iter()
            .filter(|&party| stores.has_bundle(party) || is_excused(party))
            .collect();
    for party in (parties - holders).iter() {
        if holders.len() < quorum_size
            && (stores.has_reshared_shares(party) || stores.may_have_moved() && is_excused(party))
        {
            holders.insert(party);
        }
    }
    holders.len()
}

struct EpochStores<'a> {
    run: &'a Run,
    job: &'a CreatedJob,
    epoch: &'a Roster,
    bundle: &'a BundleId,
    /// Whether the job was created in this epoch.
    is_first: bool,
}

impl EpochStores<'_> {
    /// Returns the directory of the store of `party`.
    fn find_store(&self, party: PartyId) -> Option<PathBuf> {
        let name = self.epoch.get_name(self.epoch.expect_party_member(party))?;
        let mut config = StorageConfig::default();
        config.data_directory =
            (self.run.testbed.cluster.get_directory().join(name)).join(&config.data_directory);
        Some(config.select_epoch(self.epoch).data_directory)
    }

    /// Returns whether an undamaged disk has no store of the epoch.
    fn has_erased_store(&self) -> bool {
        let is_erased = |&party: &PartyId| {
            (self.find_store(party)).is_some_and(|path| !path.join("records.log").exists())
        };
        let erased_parties = PartySet::from_iter(self.epoch.get_parties().iter().filter(is_erased));
        !(erased_parties - self.find_damaged_parties()).is_empty()
    }
}

impl InputStores for EpochStores<'_> {
    fn has_bundle(&self, party: PartyId) -> bool {
        self.find_store(party).is_none_or(|directory| {
            let listing = ContentListing::read_directory(&directory).unwrap_or_default();
            (self.bundle.iter_content()).all(|blob| listing.contains_blob(blob.digest))
        })
    }

    fn has_reshared_shares(&self, party: PartyId) -> bool {
        self.find_store(party).is_some_and(|directory| {
            let listing = ContentListing::read_directory(&directory).unwrap_or_default();
            let is_stored = |digest| listing.contains_blob(digest);
            read_records(&directory.join("records.log")).is_ok_and(|records| {
                has_reshared_input(&records, self.bundle.header.digest, is_stored)
            })
        })
    }

    fn may_have_moved(&self) -> bool {
        !self.is_first
    }

    fn find_damaged_parties(&self) -> PartySet {
        let damaged_parties = self.run.injector.find_damaged_parties(self.job.started_at);
        let is_damaged = |&party: &PartyId| {
            let member = self.epoch.expect_party_member(party);
            (damaged_parties.iter())
                .any(|party| self.run.testbed.cluster.get_member(party) == member)
        };
        self.epoch.get_parties().iter().filter(is_damaged).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    const PARTY_COUNT: usize = 11;
    const QUORUM_SIZE: usize = 7;

    #[derive(Default)]
    struct FakeStores {
        bundle_holders: PartySet,
        share_holders: PartySet,
        /// The party whose disk is wiped just before its files are read.
        wiped_party: Option<PartyId>,
        /// The party before whose files that wipe starts instead.
        later_party: Option<PartyId>,
        is_wiped: Cell<bool>,
        parsed_log_count: Cell<usize>,
    }

    impl InputStores for FakeStores {
        fn has_bundle(&self, party: PartyId) -> bool {
            let is_wiped = self.later_party.or(self.wiped_party) == Some(party);
            self.is_wiped.set(self.is_wiped.get() || is_wiped);
            !is_wiped && self.bundle_holders.contains(party)
        }

        fn has_reshared_shares(&self, party: PartyId) -> bool {
            self.parsed_log_count.set(self.parsed_log_count.get() + 1);
            self.share_holders.contains(party)
        }

        fn may_have_moved(&self) -> bool {
            !self.share_holders.is_empty()
        }

        fn find_damaged_parties(&self) -> PartySet {
            PartySet::from_iter(self.wiped_party.filter(|_| self.is_wiped.get()))
        }
    }

    impl FakeStores {
        /// The first `QUORUM_SIZE` parties have signed.
        fn count_copies(&self) -> usize {
            let [parties, signers] = [PARTY_COUNT, QUORUM_SIZE].map(PartySet::with_all);
            count_copies(self, parties, signers, QUORUM_SIZE)
        }
    }

    #[test]
    fn a_wipe_during_the_count_replaces_only_the_copy_of_a_signer() {
        for (holder_count, wiped_index, expected_count) in [(7, 6, 7), (6, 0, 6), (6, 7, 6)] {
            let stores = FakeStores {
                bundle_holders: PartySet::with_all(holder_count),
                wiped_party: Some(PartyId(wiped_index)),
                ..FakeStores::default()
            };
            assert_eq!(stores.count_copies(), expected_count);
        }
    }

    #[test]
    fn a_wipe_excuses_no_signer_that_has_been_read_as_empty() {
        let stores = FakeStores {
            bundle_holders: PartySet::with_all(QUORUM_SIZE).without_party(PartyId(0)),
            wiped_party: Some(PartyId(0)),
            later_party: Some(PartyId(10)),
            ..FakeStores::default()
        };
        assert_eq!(stores.count_copies(), QUORUM_SIZE - 1);
    }

    #[test]
    fn record_logs_are_parsed_only_while_the_quorum_lacks_a_copy() {
        for (bundle_count, share_count, expected_counts) in
            [(7, 0, (7, 0)), (6, 0, (6, 5)), (0, 11, (7, 7))]
        {
            let stores = FakeStores {
                bundle_holders: PartySet::with_all(bundle_count),
                share_holders: PartySet::with_all(share_count),
                ..FakeStores::default()
            };
            let counts = (stores.count_copies(), stores.parsed_log_count.get());
            assert_eq!(counts, expected_counts);
        }
    }
}
