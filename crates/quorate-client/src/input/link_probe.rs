//! Lets the bank's party measure its link while the client still prepares an input.

use quorate_api::request::RequestBody;
use quorate_api::transfer::{PROBE_PADDING, TransferId, TransferRange};
use quorate_types::ids::PartySet;

use crate::client::Client;
use crate::host::environment::{Channel, Environment};
use crate::state::job::Job;

impl<E: Environment> Client<E> {
    /// Announces that an input for `job` will follow, if its public size is large. That saves its upload a round trip.
    /// It sends the announcement once the bank's party is connected, and never returns.
    pub async fn announce_input(&self, job: &Job) -> std::convert::Infallible {
        let row_count = job.counterparties.as_ref().map_or(0, |list| list.len());
        let input_bytes = row_count * size_of::<u64>();
        let roles = (self.roster.get_bank(self.member)).zip(self.roster.get_party(self.member));
        if let Some((bank, party)) = roles.filter(|_| input_bytes >= 2 * PROBE_PADDING.len()) {
            let mut channel = self.environment.open_channel();
            while !self.environment.get_connected_parties().contains(party) {
                channel
                    .receive_event(
                        self.compute_deadline(crate::requests::exchange::OWN_PARTY_TIMEOUT),
                    )
                    .await;
            }
            let id = TransferId {
                header: TransferId::PROBE_HEADER,
                bank,
                job: job.get_id(),
                attempt: 0,
            };
            let request = RequestBody::Transfer(Box::new(TransferRange::new_query(id, 0)));
            channel.send_request(PartySet::from_iter([party]), &request);
        }
        std::future::pending().await
    }
}
