//! What the process needs of a party to switch to another release.

use quorate_api::request::PartyReleases;
use quorate_types::time::Timestamp;

use super::Party;
use crate::inventory::Inventory;

impl Party {
    /// Sets the release of the process and that of the installed executable. They are only reported to clients.
    pub fn set_releases(&mut self, running_release: String, installed_release: String) {
        self.components.service.get_host_mut().releases = Some(PartyReleases {
            running_release,
            installed_release,
        });
    }

    /// Returns whether the party can write, and lacks nothing but the results of unfinished jobs.
    pub fn check_stored_data(&mut self, now: Timestamp) -> bool {
        let mut has_data = false;
        self.run_handler(now, |context, components| {
            has_data = components.service.get_host_mut().disk_error.is_none()
                && Inventory::new(context, &components.resources, &components.runs)
                    .has_stored_items();
        });
        has_data
    }
}
