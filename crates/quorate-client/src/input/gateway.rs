//! Chooses the one party that forwards a client's upload, and notices when it has failed.
//!
//! A queue is no failure. The client leaves a gateway only if that is silent, stands still or declares itself unfit,
//! and only once another one has answered.

use std::time::Duration;

use quorate_api::transfer::timeouts::{
    MAX_INTERVAL, QUERY_INTERVAL, SILENCE_TIMEOUT, STALL_TIMEOUT,
};
use quorate_api::transfer::{ForwardingStatus, TransferStatus};
use quorate_types::ids::{PartyId, PartySet};
use quorate_types::time::Timestamp;

use crate::client::Client;
use crate::host::environment::Environment;

/// The party that has the upload.
pub(super) struct Gateway {
    pub party: PartyId,
    pub status: ForwardingStatus,
    silent_at: Timestamp,
    progressed_at: Timestamp,
    received_bytes: u64,
}

impl Gateway {
    fn is_silent(&self, client: &Client<impl Environment>) -> bool {
        !(client.environment.get_connected_parties()).contains(self.party)
            || client.environment.get_time() > self.silent_at
    }
}

#[derive(Default)]
pub(super) struct GatewaySelector {
    pub gateway: Option<Gateway>,
    /// How many gateways the upload has left.
    pub failure_count: u32,
    /// The parties that have had the upload, or have not offered to take it.
    tried_parties: PartySet,
    /// Those of them that were only silent or disconnected, and so are asked again.
    silent_parties: PartySet,
    /// The rounds of the current search, and the time of the next.
    round_count: u32,
    next_round_at: Timestamp,
}

impl GatewaySelector {
    /// Returns the gateway of a new upload, unless the parties have to be asked.
    pub(super) fn find_first_gateway(client: &Client<impl Environment>) -> Option<PartyId> {
        let connected = client.environment.get_connected_parties();
        let own_party = client.roster.get_party(client.member);
        (own_party.filter(|&party| connected.contains(party)))
            .or(connected.iter().next().filter(|_| connected.len() == 1))
    }

    pub(super) fn select_gateway(&mut self, client: &Client<impl Environment>, party: PartyId) {
        if let Some(gateway) = self
            .gateway
            .as_ref()
            .filter(|entry| entry.is_silent(client))
        {
            self.silent_parties.insert(gateway.party);
        }
        self.leave_gateway();
        self.silent_parties = self.silent_parties.without_party(party);
        self.tried_parties.insert(party);
        self.gateway = Some(Gateway {
            party,
            status: ForwardingStatus {
                can_forward: true,
                ..ForwardingStatus::default()
            },
            silent_at: client.compute_fallback_deadline(SILENCE_TIMEOUT),
            progressed_at: client.environment.get_time(),
            received_bytes: 0,
        });
    }

    pub(super) fn leave_gateway(&mut self) {
        self.failure_count += u32::from(self.gateway.take().is_some());
        (self.round_count, self.next_round_at) = Default::default();
    }

    /// Applies a `status` from `party`, and returns whether it shows progress at the gateway.
    pub(super) fn apply_status(
        &mut self,
        client: &Client<impl Environment>,
        party: PartyId,
        status: &TransferStatus,
    ) -> bool {
        let gateway = self.gateway.as_mut().filter(|entry| entry.party == party);
        let Some((gateway, report)) = gateway.zip(status.forwarding) else {
            return false;
        };
        gateway.silent_at =
            client.compute_fallback_deadline(SILENCE_TIMEOUT) + report.get_report_interval();
        let previous = std::mem::replace(&mut gateway.status, report);
        let has_progressed = status.received_bytes > gateway.received_bytes
            || report.forwarded_bytes > previous.forwarded_bytes
            || (report.activity_bytes > previous.activity_bytes && previous.activity_bytes > 0);
        gateway.received_bytes = status.received_bytes.max(gateway.received_bytes);
        if has_progressed || report.is_ended != previous.is_ended {
            gateway.progressed_at = client.environment.get_time();
        }
        has_progressed
    }

    /// Records a new receipt.
    pub(super) fn record_progress(&mut self, now: Timestamp) {
        if let Some(gateway) = &mut self.gateway {
            gateway.progressed_at = now;
        }
    }

    /// Records that `party` has refused a request.
    pub(super) fn record_refusal(&mut self, party: PartyId) {
        if let Some(gateway) = self.gateway.as_mut().filter(|entry| entry.party == party) {
            gateway.status.can_forward = false;
        }
    }

    /// Returns whether the upload should move to a party that offers to take it.
    pub(super) fn needs_gateway(&self, client: &Client<impl Environment>) -> bool {
        let Some(gateway) = &self.gateway else {
            return true;
        };
        let now = client.environment.get_time();
        // A refusal's cause needs time to pass.
        let timeout = match gateway.status.is_ended {
            true => QUERY_INTERVAL,
            false => {
                (client.compute_scaled_deadline(STALL_TIMEOUT) - now)
                    + gateway.status.get_report_interval()
            }
        };
        !gateway.status.can_forward
            || gateway.is_silent(client)
            || now - gateway.progressed_at > timeout + compute_backoff(self.failure_count)
    }

    /// Returns the parties to ask now whether they would take the upload. At least one of them is responsive.
    pub(super) fn poll_candidates(&mut self, client: &Client<impl Environment>) -> PartySet {
        let now = client.environment.get_time();
        if !self.needs_gateway(client) {
            (self.round_count, self.next_round_at) = Default::default();
            return PartySet::default();
        }
        if now < self.next_round_at {
            return PartySet::default();
        }
        let connected = client.environment.get_connected_parties();
        if (connected - self.tried_parties).is_empty() {
            client.environment.add_gateway();
            if self.round_count > 0 || !client.environment.is_dialing_deferred() {
                self.tried_parties = PartySet::default();
            }
        }
        self.next_round_at = now + compute_backoff(self.round_count);
        self.round_count += 1;
        // All processes of a bank ask the same parties, so that one gateway orders their uploads.
        let mut parties = Vec::from_iter((connected - self.tried_parties).iter());
        let party_count = client.roster.get_parties().len();
        let first_index = usize::from(client.member.0) % party_count;
        parties.sort_by_key(|party| (party.to_index() + party_count - first_index) % party_count);
        parties.truncate(party_count + 1 - client.get_quorum_size());
        if self.round_count > 1 {
            self.tried_parties = self.tried_parties | parties.iter().copied().collect();
        }
        PartySet::from_iter(parties) | (self.silent_parties & connected)
    }
}

fn compute_backoff(attempt_count: u32) -> Duration {
    (QUERY_INTERVAL.saturating_mul(2u32.saturating_pow(attempt_count))).min(MAX_INTERVAL)
}
