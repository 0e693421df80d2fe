//! Keeps a client connected through one party, its *gateway*, which relays to the others.
//!
//! Parties are slow when they have many clients, so a client must not answer slowness with many more
//! connections. It has a fixed budget of connections and of handshakes (`journal/client-connections.md`).

use std::sync::Arc;
use std::time::Duration;

use futures_util::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use quorate_types::entropy::Entropy;
use quorate_types::ids::{PartyId, PartySet};
use rand::seq::SliceRandom;
use tokio::sync::{Notify, OwnedMutexGuard};
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::sync::CancellationToken;

use super::dialer::{Dialer, OpenConnection};
use super::{ClientState, Dialing};
use crate::connector::{ConnectedSocket, add_jitter, apply_handshake_timeout};
use crate::error::ConnectionError;

/// The connections beside that to the bank's own party.
const MAX_GATEWAY_COUNT: usize = 2;
/// The unfinished handshakes of one search.
const MAX_HANDSHAKE_COUNT: usize = 4;
/// A search dials a further party after this time. A frozen process still completes a TCP handshake.
const HEDGE_DELAY: Duration = Duration::from_millis(600);
/// A further gateway replaces one that has sent no message for this long.
const MIN_IDLE_DURATION: Duration = Duration::from_secs(2);
/// The nearest party is selected among this many.
const MAX_RACING_PARTY_COUNT: usize = 16;

struct Gateway {
    party: PartyId,
    /// When it has connected, or last sent a message.
    active_at: Instant,
    closing: CancellationToken,
}

#[derive(Default)]
struct GatewayState {
    gateways: Vec<Gateway>,
    is_own_party_connected: bool,
    /// Whether the last connection has ended because its party was full.
    was_full: bool,
    /// When the next search may start.
    search_at: Option<Instant>,
    /// The parties that have rejected the client's key, roster or version.
    refusing_parties: PartySet,
}

impl GatewayState {
    fn has_connection(&self) -> bool {
        self.is_own_party_connected || !self.gateways.is_empty()
    }
}

/// The gateways of a client that has not dialed all parties.
#[derive(Default)]
pub(super) struct Gateways {
    state: Mutex<GatewayState>,
    demand: Notify,
}

impl Gateways {
    /// Starts a search, unless one is running or has just ended.
    pub(super) fn request_gateway(&self) {
        self.demand.notify_one();
    }

    pub(super) fn record_own_connection(&self) {
        self.state.lock().is_own_party_connected = true;
    }

    pub(super) fn record_message(&self, party: PartyId) {
        let state = &mut *self.state.lock();
        state.was_full = false;
        for gateway in (state.gateways.iter_mut()).filter(|gateway| gateway.party == party) {
            gateway.active_at = Instant::now();
        }
    }

    /// Records that a connection or a dial to `party` has ended, and starts a search if no connection is left.
    pub(super) fn record_failure(&self, party: PartyId, is_own: bool, error: &ConnectionError) {
        let state = &mut *self.state.lock();
        state.is_own_party_connected &= !is_own;
        state.gateways.retain(|gateway| gateway.party != party);
        // Two full parties in a row suggest that all are full.
        if let ConnectionError::Full { retry_delay, .. } = *error
            && std::mem::replace(&mut state.was_full, true)
        {
            state.search_at = Some(Instant::now() + retry_delay);
        }
        if !state.has_connection() {
            self.demand.notify_one();
        }
    }

    /// Records that `party` has refused the client, and returns whether it is not the only one. The cause is
    /// then most likely the client's, and only the refusals of many parties prove that.
    pub(super) fn record_refusal(&self, party: PartyId) -> bool {
        let parties = &mut self.state.lock().refusing_parties;
        parties.insert(party);
        parties.len() > 1
    }

    /// Returns when a requested search starts, or `None` if the budget allows none.
    fn schedule_search(&self, connected_at: Option<Instant>) -> Option<Instant> {
        let (state, now) = (&mut *self.state.lock(), Instant::now());
        if !state.has_connection() {
            return Some(state.search_at.unwrap_or(now));
        }
        // The operations of a client share its connections, and so their timeouts.
        if connected_at.is_some_and(|time| now < time + HEDGE_DELAY / 2)
            || state.search_at.is_some_and(|time| now < time)
        {
            return None;
        }
        if state.gateways.len() >= MAX_GATEWAY_COUNT {
            let idlest = (state.gateways.iter()).min_by_key(|gateway| gateway.active_at)?;
            (now - idlest.active_at >= MIN_IDLE_DURATION).then(|| idlest.closing.cancel())?;
        }
        Some(now)
    }
}

impl ClientState {
    /// Connects to a further party whenever that is requested, until all parties are dialed.
    pub(super) async fn maintain_gateways(self: Arc<Self>, dialing: Dialing) {
        let (mut connected_at, mut first_choice) =
            (None, self.own_party.is_none().then_some(dialing));
        loop {
            self.gateways.demand.notified().await;
            let Some(search_at) = self.gateways.schedule_search(connected_at) else {
                continue;
            };
            if search_at > Instant::now() {
                sleep_until(search_at).await;
            }
            let (mut dialer, connection) = self.search_gateway(first_choice.take()).await;
            let (state, closing) = (self.clone(), CancellationToken::new());
            connected_at = Some(Instant::now());
            self.gateways.state.lock().gateways.push(Gateway {
                party: dialer.party,
                active_at: Instant::now(),
                closing: closing.clone(),
            });
            self.connector.spawn_task(async move {
                dialer.serve_connection(&state, connection, &closing).await;
            });
        }
    }

    /// Returns the first connection to a party that has none. After the first dial the parties are chosen at
    /// random, so that the clients of a failed party do not all move to the same one.
    async fn search_gateway(
        &self,
        mut first_choice: Option<Dialing>,
    ) -> (OwnedMutexGuard<Dialer>, OpenConnection) {
        let dial_party = async |choice| {
            let (mut dialer, socket) = match choice {
                Some(Dialing::Nearest) => self.find_nearest_party().await?,
                Some(Dialing::Spread(index)) => (self.lock_dialer(index)?, None),
                _ => match self.lock_random_dialers().into_iter().next() {
                    Some(dialer) => (dialer, None),
                    None => {
                        sleep(HEDGE_DELAY).await;
                        return None;
                    }
                },
            };
            let connection = dialer.connect_party(self, socket).await?;
            Some((dialer, connection))
        };
        let mut dials = FuturesUnordered::new();
        // The faster of two parties is nearer, and both are rarely frozen. A full cluster gets no second handshake.
        if first_choice.is_none() && !self.gateways.state.lock().was_full {
            dials.push(dial_party(None));
        }
        loop {
            if dials.len() < MAX_HANDSHAKE_COUNT {
                dials.push(dial_party(first_choice.take()));
            }
            if let Ok(Some(Some(connection))) =
                tokio::time::timeout(add_jitter(HEDGE_DELAY), dials.next()).await
            {
                return connection;
            }
        }
    }

    /// Keeps the first TCP connection that any party completes. That costs the others no TLS handshake,
    /// and needs no timeout for those that are down or cut off.
    async fn find_nearest_party(
        &self,
    ) -> Option<(OwnedMutexGuard<Dialer>, Option<ConnectedSocket>)> {
        let connect_socket = async |dialer: OwnedMutexGuard<Dialer>| {
            let addresses = self.connector.resolve_party(dialer.party).await.ok()?;
            let socket = self.connector.connect_socket(dialer.party, &addresses);
            let socket = apply_handshake_timeout(async { Ok(socket.await?) }).await;
            Some((dialer, Some(socket.ok()?)))
        };
        let dialers = self.lock_random_dialers().into_iter();
        let dials =
            FuturesUnordered::from_iter((dialers.take(MAX_RACING_PARTY_COUNT)).map(connect_socket));
        dials.filter_map(std::future::ready).next().await
    }

    fn lock_dialer(&self, index: usize) -> Option<OwnedMutexGuard<Dialer>> {
        let dialer = self.dialers.get(index.checked_rem(self.dialers.len())?)?;
        dialer.clone().try_lock_owned().ok()
    }

    /// Returns the other parties without a connection or a dial, those that may be dialed soonest first.
    fn lock_random_dialers(&self) -> Vec<OwnedMutexGuard<Dialer>> {
        let dialers = (0..self.dialers.len()).filter_map(|index| self.lock_dialer(index));
        let mut dialers =
            Vec::from_iter(dialers.filter(|dialer| Some(dialer.party) != self.own_party));
        dialers.shuffle(&mut Entropy::System);
        dialers.sort_by_key(|dialer| dialer.get_next_dial_time());
        dialers
    }
}
