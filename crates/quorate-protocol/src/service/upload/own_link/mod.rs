//! Leaves a slow link to what this party's bank submits.

mod downlink;
mod list_prefetch;
mod reservation;

use std::collections::BTreeSet;

use quorate_component::action::CLIENT_PRIORITY;
use quorate_transfer::transfer::Receiver;
use quorate_types::time::Timestamp;

use self::downlink::Downlink;
use self::list_prefetch::ListPrefetch;
use self::reservation::LinkReservation;
use crate::context::Context;
use crate::runs::Resources;

#[derive(Default)]
pub(crate) struct OwnLink {
    reservation: LinkReservation,
    list_prefetch: ListPrefetch,
    downlink: Downlink,
}

impl OwnLink {
    /// Returns whether the bank needs the link, and has for longer than it would need a fast one.
    pub(super) fn is_needed(&self, now: Timestamp) -> bool {
        self.reservation.is_needed(now)
    }

    /// Returns whether the uploads or the downlink have recently shown a slow link.
    pub(crate) fn is_slow(&self, now: Timestamp) -> bool {
        now < self.get_slow_link_end()
    }

    fn get_slow_link_end(&self) -> Timestamp {
        (self.reservation.get_slow_link_end()).max(self.downlink.get_slow_link_end())
    }

    /// Returns the bytes per second of bulk data that all peers together may send, if the link is slow.
    pub(crate) fn get_rate_limit(&self) -> Option<u64> {
        self.downlink.get_rate_limit()
    }

    /// Records the total size of all that the process has received.
    pub(crate) fn set_received_bytes(&mut self, received_bytes: u64) {
        self.downlink.set_received_bytes(received_bytes);
    }

    /// Fetches the missing lists of open jobs.
    pub(super) fn fetch_lists(&mut self, context: &mut Context, resources: &mut Resources) {
        let lists = (resources.directory.iter_open_jobs())
            .filter_map(|(_, job)| job.instance.get_specification().counterparties)
            .map(|list| list.digest);
        let missing = (BTreeSet::from_iter(lists).into_iter())
            .flat_map(|list| resources.content.iter_list_blobs(list))
            .filter(|&list| !resources.content.is_durable(list))
            .collect();
        for list in self.list_prefetch.update_lists(context.now, missing) {
            resources.content.load_blob(context, list, CLIENT_PRIORITY);
        }
    }

    pub(super) fn handle_tick(
        &mut self,
        context: &mut Context,
        resources: &mut Resources,
        transfers: &Receiver,
    ) {
        let (now, content) = (context.now, &mut resources.content);
        (self.list_prefetch).record_fetched_bytes(now, content.get_fetched_bytes());
        let is_list_slow = (self.list_prefetch).needs_link(now, |list| content.is_fetching(list));
        let is_saturated = transfers.is_link_saturated(now);
        if is_saturated {
            let registers = resources.directory.get_registers_mut();
            registers.delay_votes_until(now + reservation::MIN_DURATION);
        }
        if is_saturated || is_list_slow {
            content.reserve_link_until(now + reservation::MIN_DURATION);
            let time = self.reservation.record_need(now);
            resources.engine.reserve_link_until(context, time);
        } else if (self.reservation).poll_release(transfers.get_fast_sample_time()) {
            resources.engine.release_link(context);
        }
        let is_slow = now < self.reservation.get_slow_link_end();
        (self.downlink).handle_tick(now, context.peer_view.queueing_delay, is_slow);
        // Its peers would otherwise send it the pieces of preparations.
        if now < self.downlink.get_slow_link_end() {
            (resources.engine).reserve_link_until(context, now + reservation::MIN_DURATION);
        }
        content.set_slow_link_until(self.get_slow_link_end());
    }
}
