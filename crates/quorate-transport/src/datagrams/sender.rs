//! Sends the batches of one connection, as datagrams while its link is lossy.

use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Instant;

use bytes::Bytes;
use parking_lot::Mutex;
use quinn::Connection;
use tokio::io::{AsyncWrite, AsyncWriteExt};
use tokio::sync::Notify;

use super::acknowledgement::Acknowledgement;
use super::congestion::MIN_USABLE_WINDOW_BYTES;
use super::loss::LossDetector;
use super::send_window::SendWindow;
use super::{DatagramEndpoint, LinkState};
use crate::channel::TrafficCounters;
use crate::connection::{BATCH_DURATION, MAX_BATCH_BYTES};
use crate::connector::HANDSHAKE_TIMEOUT;
use crate::frame::Header;
use crate::tls::SessionKey;

/// After this many failed dials or connections in a row, the pause between dials stops doubling.
const MAX_DIAL_FAILURE_COUNT: u32 = 6;
/// The loss rate is measured over this many packets.
const LOSS_SAMPLE_PACKET_COUNT: u64 = 500;
/// Above this rate, blocks get twice the parity.
const HIGH_LOSS_PERCENT: u64 = 2;

/// What the writer of the connection shares with the endpoint's thread.
struct SenderState {
    window: Mutex<SendWindow>,
    /// What QUIC sends within [`BATCH_DURATION`]. Queued blocks can no longer be cancelled or overtaken.
    max_queued_bytes: AtomicUsize,
    transmission_due: Notify,
    /// Wakes the writer.
    window_changed: Notify,
    link: Arc<LinkState>,
    counters: Arc<TrafficCounters>,
}

/// The outbound half of a connection.
pub(crate) struct BlockSender {
    endpoint: Arc<DatagramEndpoint>,
    key: SessionKey,
    state: Arc<SenderState>,
    detector: Mutex<LossDetector>,
    /// Until the first QUIC connection, batches are written to TCP as they are.
    has_started_blocks: AtomicBool,
}

impl BlockSender {
    /// `socket` is that of the TCP connection, and the remote end accepts `key`.
    pub(super) fn new(
        endpoint: Arc<DatagramEndpoint>,
        key: SessionKey,
        socket: Arc<OwnedFd>,
        link: Arc<LinkState>,
        counters: Arc<TrafficCounters>,
    ) -> Self {
        Self {
            endpoint,
            key,
            state: Arc::new(SenderState {
                window: Mutex::default(),
                max_queued_bytes: AtomicUsize::new(MAX_BATCH_BYTES),
                transmission_due: Notify::new(),
                window_changed: Notify::new(),
                link,
                counters,
            }),
            detector: Mutex::new(LossDetector::new(socket)),
            has_started_blocks: AtomicBool::new(false),
        }
    }

    /// Keeps a QUIC connection to one of the addresses of `resolve_peer` while the link is lossy.
    pub(crate) async fn maintain_connection<F>(&self, resolve_peer: impl Fn() -> F) -> Infallible
    where
        F: Future<Output = io::Result<Vec<SocketAddr>>>,
    {
        let mut failure_count = 0;
        let compute_pause = |failure_count: u32| HANDSHAKE_TIMEOUT / 8 * (1 << failure_count);
        loop {
            self.state.link.wait_for_state(true).await;
            let outcome = async {
                let (addresses, window_bytes) = (
                    resolve_peer().await?,
                    self.detector.lock().get_window_bytes(),
                );
                let connection = self
                    .endpoint
                    .dial_addresses(addresses, &self.key, window_bytes)
                    .await?;
                let connected_at = Instant::now();
                let task = self.state.clone().run_connection(connection);
                let outcome = self.endpoint.spawn_task(task).await?;
                if outcome.is_ok() || connected_at.elapsed() > compute_pause(MAX_DIAL_FAILURE_COUNT)
                {
                    failure_count = 0;
                }
                outcome
            };
            let outcome = outcome.await;
            self.state.window.lock().set_round_trip_time(None);
            self.state.window_changed.notify_one();
            if let Err(error) = outcome {
                tracing::debug!(%error, "no QUIC connection");
                tokio::time::sleep(compute_pause(failure_count)).await;
                failure_count = (failure_count + 1).min(MAX_DIAL_FAILURE_COUNT);
            }
        }
    }

    /// Sends `batch`, and returns once there is room for the next. A link with `is_reserved` has no
    /// capacity for parity.
    pub(crate) async fn send_batch(
        &self,
        output: &mut (impl AsyncWrite + Unpin),
        batch: &[u8],
        is_reserved: bool,
    ) -> io::Result<()> {
        let (state, now) = (&*self.state, Instant::now());
        if is_reserved {
            state.link.record_reservation(now);
        }
        let prefers_datagrams = !is_reserved && state.link.record_batch(now, batch.len());
        if !self.has_started_blocks.load(Ordering::Relaxed) {
            if !state.window.lock().is_connected() {
                return self.write_frames(output, batch).await;
            }
            self.has_started_blocks.store(true, Ordering::Relaxed);
            self.write_frame(output, Header::BlocksFollow, &[]).await?;
        }
        (state.window.lock()).push_block(now, Bytes::copy_from_slice(batch), prefers_datagrams);
        if prefers_datagrams {
            state.transmission_due.notify_one();
        }
        loop {
            self.write_due_blocks(output).await?;
            if (state.window.lock()).has_room(state.max_queued_bytes.load(Ordering::Relaxed)) {
                return Ok(());
            }
            self.wait_for_change().await;
        }
    }

    /// Repeats overdue blocks on TCP, until `batch_ready` is notified.
    pub(crate) async fn wait_for_batch(
        &self,
        output: &mut (impl AsyncWrite + Unpin),
        batch_ready: &Notify,
    ) -> io::Result<()> {
        loop {
            tokio::select! {
                biased;
                () = batch_ready.notified() => return Ok(()),
                () = self.wait_for_change() => self.write_due_blocks(output).await?,
            }
        }
    }

    /// Writes the blocks that TCP has to carry now.
    async fn write_due_blocks(&self, output: &mut (impl AsyncWrite + Unpin)) -> io::Result<()> {
        let take_block = || self.state.window.lock().take_tcp_block(Instant::now());
        while let Some((sequence, block)) = take_block() {
            let size_bytes = block.len() as u32;
            self.write_frame(
                output,
                Header::Block {
                    sequence,
                    size_bytes,
                },
                &block,
            )
            .await?;
        }
        Ok(())
    }

    /// Writes all blocks without an acknowledgement, before the TCP stream ends.
    pub(crate) async fn write_all_blocks(
        &self,
        output: &mut (impl AsyncWrite + Unpin),
    ) -> io::Result<()> {
        self.state.window.lock().move_to_tcp();
        self.write_due_blocks(output).await
    }

    /// Waits until a block may be due on TCP, or the window may have room.
    async fn wait_for_change(&self) {
        let expiry_time = self.state.window.lock().get_expiry_time();
        let change = self.state.window_changed.notified();
        match expiry_time {
            Some(time) => _ = tokio::time::timeout_at(time.into(), change).await,
            None => change.await,
        }
    }

    async fn write_frame(
        &self,
        output: &mut (impl AsyncWrite + Unpin),
        header: Header,
        data: &[u8],
    ) -> io::Result<()> {
        let mut frame = Vec::new();
        header.encode_into(&mut frame);
        frame.extend_from_slice(data);
        self.write_frames(output, &frame).await
    }

    async fn write_frames(
        &self,
        output: &mut (impl AsyncWrite + Unpin),
        frames: &[u8],
    ) -> io::Result<()> {
        output.write_all(frames).await?;
        output.flush().await?;
        (self.detector.lock()).record_write(Instant::now(), frames.len(), &self.state.link);
        Ok(())
    }
}

impl SenderState {
    /// Runs until the connection fails, its window is too small, or the link no longer counts as lossy.
    async fn run_connection(self: Arc<Self>, connection: Connection) -> io::Result<()> {
        self.window
            .lock()
            .set_round_trip_time(Some(connection.rtt()));
        let is_loss_high = AtomicBool::new(false);
        tokio::select! {
            outcome = self.transmit_blocks(&connection, &is_loss_high) => outcome,
            outcome = self.read_acknowledgements(&connection, &is_loss_high) => outcome,
            () = self.link.wait_for_state(false) => Ok(()),
        }
    }

    /// Applies `change`, and wakes the writer if that gives it room.
    fn update_window<T>(&self, change: impl FnOnce(&mut SendWindow) -> T) -> T {
        let mut window = self.window.lock();
        let has_room =
            |window: &SendWindow| window.has_room(self.max_queued_bytes.load(Ordering::Relaxed));
        let had_room = has_room(&window);
        let output = change(&mut window);
        if !had_room && has_room(&window) {
            self.window_changed.notify_one();
        }
        output
    }

    async fn transmit_blocks(
        &self,
        connection: &Connection,
        is_loss_high: &AtomicBool,
    ) -> io::Result<()> {
        // QUIC puts consecutive small datagrams into one packet, so their copies wait for the next.
        let mut delayed_copies = Vec::new();
        loop {
            let datagram_bytes = connection
                .max_datagram_size()
                .ok_or(io::ErrorKind::Unsupported)?;
            let transmission = self
                .update_window(|window| window.take_transmission(Instant::now(), datagram_bytes));
            let mut datagrams = Vec::new();
            match transmission {
                Some(transmission) => {
                    let mut shards =
                        transmission.encode_datagrams(is_loss_high.load(Ordering::Relaxed));
                    if transmission.data.len() <= datagram_bytes / 2 {
                        send_datagrams(connection, shards.next()).await?;
                        delayed_copies.extend(shards.next());
                        continue;
                    }
                    datagrams.extend(shards);
                }
                None if delayed_copies.is_empty() => self.transmission_due.notified().await,
                None => tokio::time::sleep(BATCH_DURATION / 20).await,
            }
            datagrams.append(&mut delayed_copies);
            send_datagrams(connection, datagrams).await?;
        }
    }

    async fn read_acknowledgements(
        &self,
        connection: &Connection,
        is_loss_high: &AtomicBool,
    ) -> io::Result<()> {
        let mut previous = connection.stats().path;
        let mut sample_start = previous;
        loop {
            let datagram = connection.read_datagram().await?;
            let acknowledgement =
                Acknowledgement::from_datagram(&datagram).ok_or(io::ErrorKind::InvalidData)?;
            let path = connection.stats().path;
            let delivered_bytes = self.update_window(|window| {
                let batch_bytes = path.cwnd as f64
                    * BATCH_DURATION.div_duration_f64(path.rtt.max(BATCH_DURATION));
                (self.max_queued_bytes).store(
                    (batch_bytes as usize).clamp(1, 8 * MAX_BATCH_BYTES),
                    Ordering::Relaxed,
                );
                window.set_round_trip_time(Some(path.rtt));
                window.handle_acknowledgement(Instant::now(), &acknowledgement)
            });
            (self.counters.datagram_bytes).fetch_add(delivered_bytes as u64, Ordering::Relaxed);
            self.link.record_packets(
                path.sent_packets - previous.sent_packets,
                path.lost_packets > previous.lost_packets,
            );
            if path.cwnd < MIN_USABLE_WINDOW_BYTES {
                return Err(io::Error::other(format!(
                    "the congestion window is {} bytes, expected at least {MIN_USABLE_WINDOW_BYTES}",
                    path.cwnd
                )));
            }
            previous = path;
            let sent_count = path.sent_packets - sample_start.sent_packets;
            if sent_count >= LOSS_SAMPLE_PACKET_COUNT {
                let lost_count = path.lost_packets - sample_start.lost_packets;
                is_loss_high.store(
                    100 * lost_count > HIGH_LOSS_PERCENT * sent_count,
                    Ordering::Relaxed,
                );
                sample_start = path;
            }
        }
    }
}

async fn send_datagrams(
    connection: &Connection,
    datagrams: impl IntoIterator<Item = Bytes>,
) -> io::Result<()> {
    for datagram in datagrams {
        match connection.send_datagram_wait(datagram).await {
            // The path's MTU has fallen, so the block is lost like any other.
            Ok(()) | Err(quinn::SendDatagramError::TooLarge) => {}
            Err(error) => return Err(io::Error::other(error)),
        }
    }
    Ok(())
}
