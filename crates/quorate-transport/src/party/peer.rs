//! The two connections to one peer.
//!
//! Either party dials a missing connection, so a restarted party never waits for its peers' backoff.
//! A new connection replaces the old one, whose remote end may be gone. If both parties dial at once,
//! both keep the connection that the lower index dialed, and read the other to its end.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use quorate_types::ids::{MemberId, PartyId};
use tokio::sync::{Notify, SetOnce};
use tokio::time::Instant;

use super::admission::{Admission, AdmittedProcess};
use super::backlog::restrain_backlog;
use super::fence::DialOutcome;
use super::greeting::{read_process, send_last_frame, send_pending_frames, write_process};
use super::{PartyEvent, PartyState, PeerStatus};
use crate::channel::{Channel, Traffic, TrafficCounters, WriterHandle};
use crate::connection::{Connection, compute_write_period};
use crate::connector::{HANDSHAKE_TIMEOUT, RedialBackoff, Stream};
use crate::datagrams::{DatagramPath, LinkState};
use crate::error::ConnectionError;
use crate::frame::{Header, ProcessId};
use crate::tls::{ConnectionKind, Lane};

pub(super) const MAX_REDIAL_DELAY: Duration = Duration::from_secs(2);
/// A larger cluster is limited by CPU time. A busy host causes retransmissions like a lossy link, and datagrams
/// would add to its load (`journal/many-jobs-at-a-hundred.md`).
const MAX_DATAGRAM_PARTY_COUNT: usize = 32;

/// The connection that a lane sends on.
struct ActiveConnection {
    writer: WriterHandle,
    dialer: MemberId,
    established_at: Instant,
}

/// The arrays are indexed by lane.
pub(super) struct Peer {
    party: PartyId,
    channels: [Channel; 2],
    connections: Mutex<[Option<ActiveConnection>; 2]>,
    connection_lost: [Notify; 2],
    /// Whether the lane has lost a connection. The path may pass only small packets, so a later connection
    /// counts only once both ends know that a full segment has crossed it in each direction.
    needs_padding: [AtomicBool; 2],
    counters: Arc<TrafficCounters>,
    pub(super) link: Arc<LinkState>,
    admission: Admission,
    /// The process whose refusal was logged last.
    last_duplicate: Mutex<Option<ProcessId>>,
}

impl Peer {
    pub(super) fn new(party: PartyId) -> Self {
        Self {
            party,
            channels: Default::default(),
            connections: Mutex::default(),
            connection_lost: Default::default(),
            needs_padding: Default::default(),
            counters: Arc::default(),
            link: Arc::default(),
            admission: Admission::default(),
            last_duplicate: Mutex::default(),
        }
    }

    pub(super) fn get_channel(&self, lane: Lane) -> &Channel {
        &self.channels[lane as usize]
    }

    pub(super) fn get_traffic(&self) -> Traffic {
        self.counters.get_traffic()
    }

    pub(super) fn get_status(&self) -> PeerStatus {
        let is_connected = self.connections.lock().iter().all(Option::is_some);
        PeerStatus {
            is_connected,
            round_trip_time: self.get_channel(Lane::Control).get_round_trip_time(),
            queued_bytes: self.channels.iter().map(Channel::get_queued_bytes).sum(),
            traffic: self.get_traffic(),
        }
    }

    /// Dials whenever `lane` has no connection.
    pub(super) async fn maintain_lane(&self, state: &PartyState, lane: Lane) {
        let mut backoff = RedialBackoff::new(MAX_REDIAL_DELAY);
        let mut was_refused = false;
        loop {
            if lane == Lane::Bulk {
                state.fence.wait_for_state(false).await;
            }
            backoff.wait_for_dial().await;
            if self.has_connection(lane) {
                self.connection_lost[lane as usize].notified().await;
                continue;
            }
            let error = self.dial_lane(state, lane).await.err();
            // A connection that the fence itself has ended says nothing about the peer.
            if lane == Lane::Control && !matches!(error, Some(ConnectionError::Fenced)) {
                let outcome = match error {
                    Some(ConnectionError::Duplicate) => DialOutcome::Refused,
                    Some(_) if !self.has_connection(lane) => DialOutcome::Unreachable,
                    _ => DialOutcome::Admitted,
                };
                state.fence.record_outcome(self.party, outcome);
            }
            let reason = error.as_ref().and_then(ConnectionError::get_refusal_reason);
            match &reason {
                Some(reason) if !was_refused => {
                    tracing::warn!(peer = %self.party, reason, "dial refused")
                }
                _ => tracing::debug!(peer = %self.party, ?lane, ?error, "no dialed connection"),
            }
            was_refused = reason.is_some();
        }
    }

    fn has_connection(&self, lane: Lane) -> bool {
        self.connections.lock()[lane as usize].is_some()
    }

    /// Dials and runs one connection. A fenced process only asks whether the peer would admit it.
    async fn dial_lane(&self, state: &PartyState, lane: Lane) -> Result<(), ConnectionError> {
        let connector = &state.connector;
        let addresses = connector.resolve_party(self.party).await?;
        // The peer may have dialed during a slow lookup. Replacing its connection would lose messages.
        if self.has_connection(lane) {
            return Ok(());
        }
        let kind = match state.fence.is_fenced() {
            true => ConnectionKind::Fenced,
            false => ConnectionKind::Party(lane),
        };
        let (mut stream, _) = connector
            .dial_addresses(self.party, &addresses, kind)
            .await?;
        let is_padded = self.needs_padding[lane as usize].load(Ordering::Relaxed);
        write_process(&mut stream, state.process, is_padded).await?;
        if kind == ConnectionKind::Fenced {
            return read_process(&mut stream).await.map(drop);
        }
        // The process at the address is always admitted, so sending need not wait for its ID.
        let mut admitted = None;
        if is_padded {
            let (process, _) = read_process(&mut stream).await?;
            write_process(&mut stream, state.process, false).await?;
            admitted = Some(self.admission.admit_process(process));
        }
        Err(self
            .serve_connection(state, lane, connector.member, admitted, stream)
            .await)
    }

    /// Runs a connection of any `kind` that the peer has dialed.
    pub(super) async fn accept_connection(
        &self,
        state: &PartyState,
        kind: ConnectionKind,
        mut stream: Stream,
    ) -> Result<(), ConnectionError> {
        let own_header = Header::Process(state.process);
        if kind == ConnectionKind::Probe {
            send_last_frame(stream, own_header).await;
            return Ok(());
        }
        if state.fence.is_fenced() {
            return Err(ConnectionError::Fenced);
        }
        let (process, is_padded) = read_process(&mut stream).await?;
        let is_duplicate = tokio::select! {
            outcome = self.admission.is_duplicate(&state.connector, self.party, process) => outcome,
            error = send_pending_frames(&mut stream) => return Err(error),
        };
        if is_duplicate {
            if self.last_duplicate.lock().replace(process) != Some(process) {
                tracing::warn!(peer = %self.party, "refused a second process with this identity key");
            }
            send_last_frame(stream, Header::Duplicate).await;
            return Ok(());
        }
        let ConnectionKind::Party(lane) = kind else {
            send_last_frame(stream, own_header).await;
            return Ok(());
        };
        let admitted = self.admission.admit_process(process);
        write_process(&mut stream, state.process, is_padded).await?;
        if is_padded {
            read_process(&mut stream).await?;
        }
        let member = state.connector.get_party_member(self.party);
        Err(self
            .serve_connection(state, lane, member, Some(admitted), stream)
            .await)
    }

    /// Runs a connection that `dialer` opened, and returns the cause of its end. Without `admitted`,
    /// it admits the process that the remote end names.
    async fn serve_connection(
        &self,
        state: &PartyState,
        lane: Lane,
        dialer: MemberId,
        admitted: Option<Arc<AdmittedProcess>>,
        stream: Stream,
    ) -> ConnectionError {
        let remote_process = SetOnce::new();
        // An emulated link loses no packet.
        let socket = (stream.get_ref().0.get_real_socket())
            .and_then(|socket| socket.try_clone_to_owned().map(Arc::new).ok());
        let endpoint = (state.connector.sockets.get_datagram_endpoint())
            .filter(|_| state.peers.len() <= MAX_DATAGRAM_PARTY_COUNT);
        let datagrams = endpoint.and_then(|endpoint| {
            DatagramPath::new(
                endpoint,
                &stream,
                socket.clone()?,
                self.link.clone(),
                self.counters.clone(),
            )
        });
        let maintain_datagrams = async {
            let resolve_peer = || state.connector.resolve_party(self.party);
            match &datagrams {
                Some(path) => path.sender.maintain_connection(resolve_peer).await,
                None => std::future::pending().await,
            }
        };
        let connection = Connection {
            datagrams: datagrams.as_ref(),
            socket: socket.as_deref(),
            channel: self.get_channel(lane),
            reserved_channel: (lane == Lane::Control).then(|| self.get_channel(Lane::Bulk)),
            remote_process: admitted.is_none().then_some(&remote_process),
            writer: &self.activate_connection(state, lane, dialer),
            counters: &self.counters,
            budget: &state.peer_budgets[lane as usize],
            write_period: compute_write_period(state.peers.len()),
        };
        let wait_until_replaced = async {
            let admitted = match admitted {
                Some(admitted) => admitted,
                None => self.admission.admit_process(*remote_process.wait().await),
            };
            state
                .fence
                .record_outcome(self.party, DialOutcome::Admitted);
            admitted.wait_until_replaced().await;
        };
        let bulk_socket = socket.as_deref().filter(|_| lane == Lane::Bulk);
        let from = self.party;
        let handle_frame = |frame| (state.handle_event)(PartyEvent::Message { from, frame });
        let error = tokio::select! {
            biased;
            () = state.fence.wait_for_state(true) => ConnectionError::Fenced,
            () = wait_until_replaced => ConnectionError::Replaced,
            error = connection.exchange_messages(stream, handle_frame) => error,
            error = restrain_backlog(bulk_socket, connection.channel) => error,
            never = maintain_datagrams => match never {},
        };
        self.deactivate_connection(state, lane, connection.writer, &error);
        error
    }

    /// Returns the writer of a new connection, which is detached if it loses a simultaneous dial.
    fn activate_connection(
        &self,
        state: &PartyState,
        lane: Lane,
        dialer: MemberId,
    ) -> WriterHandle {
        let mut connections = self.connections.lock();
        let active = &mut connections[lane as usize];
        if active.as_ref().is_some_and(|active| {
            active.dialer < dialer && active.established_at.elapsed() < HANDSHAKE_TIMEOUT
        }) {
            return WriterHandle::default();
        }
        // A message on this lane may be answered on the other, which is about to connect.
        self.channels.iter().for_each(Channel::open_queue);
        let writer = self.get_channel(lane).attach_writer();
        *active = Some(ActiveConnection {
            writer: writer.clone(),
            dialer,
            established_at: Instant::now(),
        });
        if connections.iter().all(Option::is_some) {
            tracing::debug!(peer = %self.party, "connected");
            self.report_change(state, true);
        }
        writer
    }

    fn deactivate_connection(
        &self,
        state: &PartyState,
        lane: Lane,
        writer: &WriterHandle,
        error: &ConnectionError,
    ) {
        let mut connections = self.connections.lock();
        if connections[lane as usize]
            .take_if(|active| active.writer == *writer)
            .is_none()
        {
            return;
        }
        self.needs_padding[lane as usize].store(true, Ordering::Relaxed);
        if connections.iter().any(Option::is_some) {
            tracing::info!(peer = %self.party, ?lane, %error, "connection lost");
            self.report_change(state, false);
        } else {
            self.channels.iter().for_each(Channel::close_queue);
        }
        self.connection_lost[lane as usize].notify_one();
    }

    /// Is called with `connections` locked, which orders the events.
    fn report_change(&self, state: &PartyState, is_connected: bool) {
        (state.handle_event)(PartyEvent::ConnectionChange {
            peer: self.party,
            is_connected,
        });
    }
}
