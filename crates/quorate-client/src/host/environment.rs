//! What a client needs from its surroundings: connections, a clock, randomness and threads.

use std::collections::BTreeMap;
use std::sync::Arc;

use quorate_api::request::{RequestBody, ResponseBody};
use quorate_transport::membership::ConfigError;
use quorate_types::identity::Identity;
use quorate_types::ids::{Digest, PartyId, PartySet};
use quorate_types::roster::Roster;
use quorate_types::time::Timestamp;

use crate::error::ClientError;

/// The surroundings of a [`crate::Client`]. A deterministic environment gives a deterministic client.
pub trait Environment: Sized + Send + Sync {
    /// See [`Self::open_channel`].
    type Channel: Channel;

    /// Returns a channel with a request ID that no other channel of this environment has had.
    fn open_channel(&self) -> Self::Channel;

    /// Returns the parties that have a connection. Requests to the others may be relayed.
    fn get_connected_parties(&self) -> PartySet;

    /// Returns the parties from which a long response to any request is arriving.
    fn get_sending_parties(&self) -> PartySet {
        PartySet::default()
    }

    /// Returns whether the client keeps only a few connections, whose parties relay to the others.
    fn is_dialing_deferred(&self) -> bool {
        false
    }

    /// Connects to one further party within a fixed budget, because the connected ones do not suffice.
    fn add_gateway(&self) {}

    /// Dials the parties whose dial was deferred. Slowness is no reason for that.
    fn dial_all_parties(&self) {}

    /// Keeps a later `chain` of rosters for the next client.
    fn store_chain(&self, _chain: &Roster) {}

    /// Returns a verified chain beyond `known_version`. The environment asks a party for its chain when that
    /// refuses the connection or answers [`ResponseBody::Moved`]. It reports the refusal
    /// only if that chain is neither behind its own nor a reason to [`Self::reconnect`].
    fn wait_for_chain(&self, _known_version: u32) -> impl Future<Output = Roster> + Send {
        std::future::pending()
    }

    /// Closes the connections, and connects to the parties of `chain` with the organization's key in it, if it has that.
    fn reconnect(&self, _chain: &Roster) -> Option<(Self, Arc<Identity>)> {
        None
    }

    /// Reads the organization's keys again, after [`Self::reconnect`] has found none for `chain`.
    /// Returns a verified later chain if only that has one of them, and otherwise `chain`.
    fn reload_keys(
        &self,
        chain: &Roster,
    ) -> impl Future<Output = Result<Roster, ClientError>> + Send {
        std::future::ready(Ok(chain.clone()))
    }

    /// Returns the `host:port` of each party of `chain` by name, as far as it is known.
    fn read_addresses(&self, _chain: &Roster) -> Result<BTreeMap<String, String>, ConfigError> {
        Ok(BTreeMap::new())
    }

    /// Fails unless the stored consent lets the parties of `roster` hold the bank's inputs.
    fn check_parties(&self, _roster: &Roster) -> Result<(), ClientError> {
        Ok(())
    }

    /// Adds the parties of the approved `roster`, and `recipients`, to the stored policy.
    /// Each recipient has the fingerprint of the version that adds it.
    fn update_policy(
        &self,
        _roster: &Roster,
        _recipients: &BTreeMap<String, Digest>,
    ) -> Result<(), ConfigError> {
        Ok(())
    }

    /// Returns the recipients that the stored policy accepts under `roster`. Another process may have changed them.
    fn read_recipients(&self, _roster: &Roster) -> Result<Option<Vec<String>>, ConfigError> {
        Ok(None)
    }

    /// Returns all recipients of the stored policy, also those whose additions are not in effect.
    fn read_listed_recipients(&self) -> Vec<String> {
        Vec::new()
    }

    /// Returns the monotonic time, which all deadlines use.
    fn get_time(&self) -> Timestamp;

    /// Returns the time since the Unix epoch, which can step.
    fn get_wall_time(&self) -> Timestamp {
        self.get_time()
    }

    /// Returns a new secret seed for a random generator.
    fn generate_seed(&self) -> [u8; 32];

    /// Runs a computation without blocking other operations.
    fn run_blocking<T: Send + 'static>(
        &self,
        compute: impl FnOnce() -> T + Send + 'static,
    ) -> impl Future<Output = T> + Send;
}

/// The requests and responses of one request ID.
pub trait Channel: Send {
    /// Sends `body` to those of `parties` that are connected.
    fn send_request(&mut self, parties: PartySet, body: &RequestBody);

    /// Drops the channel's uploads to `parties` that are still queued, if the channel has queues.
    fn cancel_uploads(&mut self, _parties: PartySet) {}

    /// Returns the next event, or `None` once the time reaches `deadline`.
    fn receive_event(
        &mut self,
        deadline: Timestamp,
    ) -> impl Future<Output = Option<ChannelEvent>> + Send;
}

/// An event of a [`Channel`].
#[derive(Clone, Debug)]
pub enum ChannelEvent {
    /// A party answered the channel's request.
    Response(PartyId, ResponseBody),
    /// A new connection to the party is ready. The party has forgotten all earlier requests.
    Connected(PartyId),
    /// The party rejected the client's key, roster or version, or the reverse, for this reason.
    Refused(PartyId, String),
    /// A party has no capacity for the client, which returns at the time that it has named.
    Full {
        /// Whether the party has served other clients meanwhile.
        has_progressed: bool,
    },
}
