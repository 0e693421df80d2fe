//! Runs one established connection: its reader, its writer and its keepalives.

use std::convert::Infallible;
use std::io;
use std::os::fd::OwnedFd;
use std::pin::pin;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures_util::TryStreamExt;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::sync::SetOnce;
use tokio::time::Instant;

use crate::channel::{Channel, TrafficCounters, WriterHandle};
use crate::connector::Stream;
use crate::datagrams::DatagramPath;
use crate::error::ConnectionError;
use crate::frame::{HEADER_BYTES, Header, Keepalive, ProcessId};
use crate::inbound::{InboundBudget, InboundFrame};
use crate::reassembly::{Reassembler, Received};
use crate::tcp_statistics::read_statistics;
use crate::ticker::{EPOCH, create_ticker, find_period_start};

pub(crate) const KEEPALIVE_INTERVAL: Duration = Duration::from_millis(800);

/// Ends a connection 4.0 to 4.8 s after its last frame; a freeze of 3 s leaves a gap of at most 3.8 s.
/// Missed ticks do not count, so a process that was frozen itself keeps its connections.
const MAX_SILENT_TICKS: u32 = 5;

/// A replaced connection stays open this long, so that the remote end switches before it closes.
const REPLACED_LINGER: Duration = Duration::from_secs(3);

/// Frames in a batch cannot be overtaken or cancelled, so a batch is sized to take this long.
pub(crate) const BATCH_DURATION: Duration = Duration::from_millis(20);
const MIN_BATCH_BYTES: usize = 4 << 10;
/// After this long without a large batch, the limit restarts at its minimum. One large batch for each
/// of 30 peers would occupy 1 Mbit/s for 16 s.
const BATCH_LIMIT_LIFETIME: Duration = Duration::from_secs(1);

/// With its TLS overhead, the largest batch fits one 64 KiB segment of the kernel's TCP offload.
pub(crate) const MAX_BATCH_BYTES: usize = 65_000;

/// A write costs both ends far more than a small message does. Above [`MAX_UNCOALESCED_PARTY_COUNT`], each further
/// party adds this much to [`Connection::write_period`], which bounds the rate of a party's writes.
const WRITE_PERIOD_PER_PARTY: Duration = Duration::from_micros(500);
const MAX_UNCOALESCED_PARTY_COUNT: usize = 16;

/// Returns the [`Connection::write_period`] between two of `party_count` parties.
pub(crate) fn compute_write_period(party_count: usize) -> Duration {
    WRITE_PERIOD_PER_PARTY * party_count.saturating_sub(MAX_UNCOALESCED_PARTY_COUNT) as u32
}

#[derive(Default)]
struct Liveness {
    silent_tick_count: u32,
    /// Silence does not count while the reader waits for the inbound budget.
    is_reader_blocked: bool,
    is_keepalive_due: bool,
    has_announced_reservation: bool,
    announced_limit_kib: u16,
    /// The remote clock minus the local clock at the arrival of the last keepalive.
    clock_offset_us: Option<u32>,
}

/// What a connection shares with its endpoint.
pub(crate) struct Connection<'a> {
    pub(crate) channel: &'a Channel,
    /// The channel that the remote end's reservation of its link holds back.
    pub(crate) reserved_channel: Option<&'a Channel>,
    /// Receives the ID of the remote process, between parties.
    pub(crate) remote_process: Option<&'a SetOnce<ProcessId>>,
    /// Takes over from TCP while the link is lossy, between parties.
    pub(crate) datagrams: Option<&'a DatagramPath>,
    /// The real socket, between parties. It shows the bytes of a frame that is still incomplete.
    pub(crate) socket: Option<&'a OwnedFd>,
    pub(crate) writer: &'a WriterHandle,
    pub(crate) counters: &'a TrafficCounters,
    pub(crate) budget: &'a InboundBudget,
    /// After a write that empties the queue, the next messages wait for the end of this period, and share a write.
    pub(crate) write_period: Duration,
}

impl Connection<'_> {
    /// Exchanges messages over `stream`, and returns the cause of its end.
    pub(crate) async fn exchange_messages(
        &self,
        mut stream: Stream,
        handle_frame: impl Fn(InboundFrame),
    ) -> ConnectionError {
        let liveness = Mutex::new(Liveness {
            is_keepalive_due: true,
            ..Liveness::default()
        });
        let (input, output) = tokio::io::split(&mut stream);
        // After the writer ends, the reader still delivers what the remote end has sent.
        let write = async {
            if let Err(error) = self.write_frames(output, &liveness).await {
                tracing::debug!(%error, "write failed");
            }
            std::future::pending().await
        };
        let error = tokio::select! {
            Err(error) = self.read_frames(input, &liveness, handle_frame) => error,
            error = self.detect_silence(&liveness) => error,
            error = write => error,
        };
        // After an orderly close, the kernel would retransmit the backlog for minutes, beside the next connection.
        if let (ConnectionError::Silent, Some(socket)) =
            (&error, stream.get_ref().0.get_real_socket())
            && let Err(error) = socket2::SockRef::from(&socket).set_linger(Some(Duration::ZERO))
        {
            tracing::debug!(%error, "cannot set SO_LINGER");
        }
        error
    }

    async fn read_frames(
        &self,
        mut input: impl AsyncRead + Unpin,
        liveness: &Mutex<Liveness>,
        handle_frame: impl Fn(InboundFrame),
    ) -> Result<Infallible, ConnectionError> {
        let reassembler = &mut Reassembler::default();
        while self
            .read_frame(reassembler, &mut input, liveness, &handle_frame)
            .await?
        {}
        let violation = || ConnectionError::Violation("unexpected start of blocks");
        let receiver = &self.datagrams.ok_or_else(violation)?.receiver;
        let mut blocks = pin!(receiver.read_blocks(input));
        while let Some(block) = blocks.try_next().await? {
            let mut frames = &block[..];
            while !frames.is_empty() {
                if !self
                    .read_frame(reassembler, &mut frames, liveness, &handle_frame)
                    .await?
                {
                    return Err(violation());
                }
            }
        }
        Err(io::Error::from(io::ErrorKind::UnexpectedEof).into())
    }

    /// Reads and applies one frame. Returns false if the later frames are inside blocks.
    async fn read_frame(
        &self,
        reassembler: &mut Reassembler,
        input: &mut (impl AsyncRead + Unpin),
        liveness: &Mutex<Liveness>,
        handle_frame: impl Fn(InboundFrame),
    ) -> Result<bool, ConnectionError> {
        let (received, frame_bytes) = reassembler.read_frame(input).await?;
        self.counters
            .received_bytes
            .fetch_add(frame_bytes as u64, Ordering::Relaxed);
        (self.channel.received_bytes).fetch_add(frame_bytes as u64, Ordering::Relaxed);
        match received {
            Received::Message(bytes) => {
                liveness.lock().is_reader_blocked = true;
                handle_frame(self.budget.admit_message(bytes).await);
            }
            Received::Keepalive(keepalive) => self.handle_keepalive(keepalive, liveness),
            Received::Process(process) => {
                if self
                    .remote_process
                    .is_none_or(|remote| remote.set(process).is_err())
                {
                    return Err(ConnectionError::Violation("unexpected process frame"));
                }
            }
            Received::BlocksFollow => return Ok(false),
            Received::Partial => {}
        }
        (self.channel.is_receiving).store(reassembler.has_partial_message(), Ordering::Relaxed);
        let mut liveness = liveness.lock();
        liveness.silent_tick_count = 0;
        liveness.is_reader_blocked = false;
        Ok(true)
    }

    fn handle_keepalive(&self, keepalive: Keepalive, liveness: &Mutex<Liveness>) {
        if let Some(channel) = self.reserved_channel {
            channel.set_remote_reservation(keepalive.is_link_reserved);
            channel.set_remote_limit(keepalive.rate_limit_kib);
        }
        let now_us = get_clock_us();
        if let Some(echo_us) = keepalive.echo_us {
            // Rounding can put the echo slightly ahead of the clock.
            let sample_us = now_us.wrapping_sub(echo_us).cast_signed().max(0);
            self.channel
                .record_round_trip_time(Duration::from_micros(sample_us as u64));
        }
        liveness.lock().clock_offset_us = Some(keepalive.sent_at_us.wrapping_sub(now_us));
    }

    async fn write_frames(
        &self,
        mut output: impl AsyncWrite + Unpin,
        liveness: &Mutex<Liveness>,
    ) -> io::Result<()> {
        let (mut batch, sender) = (Vec::new(), self.datagrams.map(|path| &path.sender));
        let (mut limit_bytes, mut measured_at) = (MIN_BATCH_BYTES, Instant::now());
        let mut paused_until = measured_at;
        loop {
            batch.clear();
            let started_at = Instant::now();
            if started_at - measured_at > BATCH_LIMIT_LIFETIME {
                limit_bytes = MIN_BATCH_BYTES;
            }
            if let Some(keepalive) = self.take_keepalive(liveness) {
                Header::Keepalive(keepalive).encode_into(&mut batch);
            }
            if !self
                .channel
                .fill_batch(self.writer, &mut batch, limit_bytes)
            {
                if let Some(sender) = sender {
                    sender.write_all_blocks(&mut output).await?;
                }
                tokio::time::sleep(REPLACED_LINGER).await;
                return output.shutdown().await;
            }
            if batch.is_empty() {
                match sender {
                    Some(sender) => sender.wait_for_batch(&mut output, &self.writer.0).await?,
                    None => self.writer.0.notified().await,
                }
                if Instant::now() < paused_until {
                    tokio::time::sleep_until(paused_until).await;
                }
                continue;
            }
            if batch.len() + HEADER_BYTES < limit_bytes {
                paused_until = find_period_start(self.write_period) + self.write_period;
            }
            if let Some(sender) = sender {
                let is_reserved =
                    self.channel.is_reserved_locally() || self.channel.is_reserved_remotely();
                sender.send_batch(&mut output, &batch, is_reserved).await?;
            } else {
                output.write_all(&batch).await?;
                output.flush().await?;
            }
            self.counters
                .sent_bytes
                .fetch_add(batch.len() as u64, Ordering::Relaxed);
            if batch.len() > MIN_BATCH_BYTES / 2 {
                measured_at = started_at;
            }
            limit_bytes = adjust_batch_limit(limit_bytes, batch.len(), started_at.elapsed());
        }
    }

    fn take_keepalive(&self, liveness: &Mutex<Liveness>) -> Option<Keepalive> {
        let mut liveness = liveness.lock();
        let is_link_reserved = self.channel.is_reserved_locally();
        let was_reserved =
            std::mem::replace(&mut liveness.has_announced_reservation, is_link_reserved);
        let rate_limit_kib = self.channel.get_local_limit();
        let announced_kib = liveness.announced_limit_kib;
        liveness.is_keepalive_due |= is_link_reserved != was_reserved
            || rate_limit_kib.abs_diff(announced_kib) > announced_kib / 8;
        std::mem::take(&mut liveness.is_keepalive_due).then(|| {
            liveness.announced_limit_kib = rate_limit_kib;
            let sent_at_us = get_clock_us();
            let echo_us = liveness
                .clock_offset_us
                .map(|offset| sent_at_us.wrapping_add(offset));
            Keepalive {
                sent_at_us,
                echo_us,
                is_link_reserved,
                rate_limit_kib,
            }
        })
    }

    async fn detect_silence(&self, liveness: &Mutex<Liveness>) -> ConnectionError {
        let mut ticks = create_ticker(KEEPALIVE_INTERVAL);
        ticks.tick().await;
        loop {
            ticks.tick().await;
            let mut liveness = liveness.lock();
            liveness.silent_tick_count += u32::from(!liveness.is_reader_blocked);
            // On a congested link, one frame can take longer than the timeout.
            let is_receiving = || {
                (self.socket.and_then(read_statistics)).is_some_and(|statistics| {
                    statistics.receive_pause < KEEPALIVE_INTERVAL * MAX_SILENT_TICKS
                })
            };
            if liveness.silent_tick_count > MAX_SILENT_TICKS && !is_receiving() {
                return ConnectionError::Silent;
            }
            liveness.is_keepalive_due = true;
            self.writer.0.notify_one();
        }
    }
}

fn get_clock_us() -> u32 {
    EPOCH.elapsed().as_micros() as u32
}

/// Halves the limit after a slow write, and doubles it after a fast write of a full batch.
fn adjust_batch_limit(limit_bytes: usize, batch_bytes: usize, elapsed: Duration) -> usize {
    if elapsed > BATCH_DURATION {
        (limit_bytes / 2).max(MIN_BATCH_BYTES)
    } else if elapsed < BATCH_DURATION / 2 && batch_bytes > limit_bytes / 2 {
        (limit_bytes * 2).min(MAX_BATCH_BYTES)
    } else {
        limit_bytes
    }
}
