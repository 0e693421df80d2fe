//! The bundles of open jobs that this process has verified. Only those get its receipt: a copy from a
//! repair, or one that was on disk at start, may lack a valid range proof or share for this party.

use std::collections::BTreeMap;

use quorate_api::job_id::JobId;
use quorate_api::plan::BundleId;
use quorate_api::transfer::TransferId;
use quorate_transfer::content::Content;
use quorate_types::ids::{BankId, Digest};

/// What this party has of an undecided input.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(in crate::service) enum BundleState {
    Missing,
    /// Its blobs are being written.
    Verified,
    Durable,
}

struct VerifiedBundle {
    bundle: BundleId,
    /// With this party's own shares.
    blobs: Vec<Digest>,
    is_written: bool,
}

/// By job, bank and header.
#[derive(Default)]
pub(super) struct VerifiedBundles(BTreeMap<JobId, BTreeMap<(BankId, Digest), VerifiedBundle>>);

impl VerifiedBundles {
    /// Records that the writes of `blobs` have started.
    pub(super) fn insert_bundle(&mut self, id: &TransferId, bundle: BundleId, blobs: Vec<Digest>) {
        let entry = self
            .0
            .entry(id.job.clone())
            .or_default()
            .entry((id.bank, id.header));
        entry.or_insert(VerifiedBundle {
            bundle,
            blobs,
            is_written: false,
        });
    }

    pub(super) fn finish_writes(&mut self, id: &TransferId, is_written: bool) -> Option<()> {
        let bundles = self.0.get_mut(&id.job)?;
        let entry = bundles.get_mut(&(id.bank, id.header))?;
        entry.is_written |= is_written;
        if !entry.is_written {
            bundles.remove(&(id.bank, id.header));
        }
        Some(())
    }

    pub(super) fn remove_job(&mut self, id: &JobId) {
        self.0.remove(id);
    }

    pub(super) fn get_state(
        &self,
        content: &Content,
        (id, bank): (&JobId, BankId),
        bundle: &BundleId,
    ) -> BundleState {
        let entry = self
            .0
            .get(id)
            .and_then(|bundles| bundles.get(&(bank, bundle.header.digest)));
        match entry.filter(|entry| entry.bundle == *bundle) {
            Some(entry) if !entry.is_written => BundleState::Verified,
            Some(entry) if entry.blobs.iter().all(|&digest| content.is_durable(digest)) => {
                BundleState::Durable
            }
            _ => BundleState::Missing,
        }
    }
}
