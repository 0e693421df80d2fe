//! Faults of single blobs, and the number of their holders.

use std::time::Duration;

use quorate_component::storage::BlobName;
use quorate_types::ids::{Digest, PartySet};

use crate::disk::DiskImage;
use crate::history::FaultKind;
use crate::simulation::Simulation;

impl Simulation {
    /// Makes each later read of the content `blobs` at `machines` take `delay` longer. `None` selects all reads.
    /// It replaces the previous delay.
    pub fn set_read_delay(
        &mut self,
        machines: PartySet,
        blobs: Option<&[Digest]>,
        delay: Duration,
    ) {
        let names = blobs.map(|blobs| Vec::from_iter(blobs.iter().copied().map(BlobName::Content)));
        for id in machines.iter() {
            self.machines[id.to_index()].disk.read_delay = (names.clone(), delay);
        }
    }

    /// Restarts all machines without the public blob `digest`.
    pub fn delete_public_blob(&mut self, digest: Digest) {
        self.delete_blobs(self.list_machines(), &[digest]);
    }

    /// Restarts `machines` without the content `blobs`.
    pub fn delete_blobs(&mut self, machines: PartySet, blobs: &[Digest]) {
        self.edit_latest_stores(machines, |store| {
            for &digest in blobs {
                store.blobs.remove(&BlobName::Content(digest));
            }
        });
    }

    /// Restarts all machines with the public blob `digest`, which a client has uploaded.
    pub fn restore_public_blob(&mut self, digest: Digest) {
        let data = self.observer.needed_data.uploaded_content[&digest].clone();
        self.edit_latest_stores(self.list_machines(), |store| {
            (store.blobs).insert(BlobName::Content(digest), Some(data.clone()));
        });
    }

    /// Returns the number of blobs that `is_selected` accepts, in all stores of the latest epoch.
    pub fn count_stored_blobs(&self, is_selected: impl Fn(BlobName) -> bool) -> usize {
        let version = self.get_latest_roster().get_epoch_version();
        (self.machines.iter())
            .filter_map(|machine| machine.disk.image.get_store(version))
            .flat_map(|store| store.blobs.keys())
            .filter(|&&name| is_selected(name))
            .count()
    }

    fn edit_latest_stores(&mut self, machines: PartySet, edit_store: impl Fn(&mut DiskImage)) {
        let version = self.get_latest_roster().get_epoch_version();
        let fault = self.start_fault(FaultKind::Kill, machines);
        for id in machines.iter() {
            let image = &mut self.machines[id.to_index()].disk.image;
            match version {
                0 => edit_store(image),
                _ => (image.later_stores.get_mut(&version).into_iter()).for_each(&edit_store),
            }
        }
        self.end_fault(fault);
    }
}
