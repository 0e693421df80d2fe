//! A send queue and its statistics, shared by the application and the successive connections that
//! serve it.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU16, AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use quorate_types::delivery::{Delivery, RANGE_PRIORITY};
use tokio::sync::Notify;

use crate::queue::SendQueue;

/// Under a rate limit, a channel saves credit for at most this time.
const MAX_CREDIT_DURATION: Duration = Duration::from_millis(50);
/// A batch under a rate limit may overdraw its credit by this much.
const MIN_CREDIT_BYTES: usize = 4 << 10;

/// Byte counts of frames, with their headers and without the overhead of TLS and TCP.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, derive_more::Add, derive_more::Sum)]
pub struct Traffic {
    /// The bytes written to connections.
    pub sent_bytes: u64,
    /// The bytes read from connections.
    pub received_bytes: u64,
    /// The part of `sent_bytes` that has arrived as datagrams.
    pub datagram_bytes: u64,
}

/// The source of a [`Traffic`].
#[derive(Default)]
pub(crate) struct TrafficCounters {
    pub(crate) sent_bytes: AtomicU64,
    pub(crate) received_bytes: AtomicU64,
    pub(crate) datagram_bytes: AtomicU64,
}

impl TrafficCounters {
    pub(crate) fn get_traffic(&self) -> Traffic {
        Traffic {
            sent_bytes: self.sent_bytes.load(Ordering::Relaxed),
            received_bytes: self.received_bytes.load(Ordering::Relaxed),
            datagram_bytes: self.datagram_bytes.load(Ordering::Relaxed),
        }
    }
}

/// Identifies and wakes the writer of one connection.
#[derive(Clone, Default)]
pub(crate) struct WriterHandle(pub(crate) Arc<Notify>);

impl PartialEq for WriterHandle {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

#[derive(Default)]
struct ChannelState {
    /// `None` while messages are dropped.
    queue: Option<SendQueue>,
    writer: Option<WriterHandle>,
    /// Whether the writer has taken frames that it has not flushed.
    is_writing: bool,
    has_overflowed: bool,
    /// What the rate limits still allow.
    credit_bytes: f64,
    round_trip_times: [Option<Duration>; 3],
}

/// A send queue with at most one writer. It starts closed.
#[derive(Default)]
pub(crate) struct Channel {
    /// Whether a part of an incomplete message has arrived.
    pub(crate) is_receiving: AtomicBool,
    pub(crate) received_bytes: AtomicU64,
    state: Mutex<ChannelState>,
    drained: Notify,
    reservation_changed: Notify,
    is_reserved_locally: AtomicBool,
    is_reserved_remotely: AtomicBool,
    ignores_reservations: AtomicBool,
    /// The rate limits in KiB per second that this end announces, and that it has got. They are 0 without one.
    local_limit_kib: AtomicU16,
    remote_limit_kib: AtomicU16,
    has_uplink_limit: AtomicBool,
}

impl Channel {
    /// Records whether this end has reserved its link. It then sends no bulk data but uploads and what
    /// a client waits for.
    pub(crate) fn set_local_reservation(&self, is_reserved: bool) {
        self.set_flag(&self.is_reserved_locally, is_reserved);
    }

    /// Records whether the remote end has reserved its link. It then gets only what a client waits for.
    pub(crate) fn set_remote_reservation(&self, is_reserved: bool) {
        self.set_flag(&self.is_reserved_remotely, is_reserved);
    }

    pub(crate) fn is_reserved_locally(&self) -> bool {
        self.is_reserved_locally.load(Ordering::Relaxed)
    }

    pub(crate) fn is_reserved_remotely(&self) -> bool {
        self.is_reserved_remotely.load(Ordering::Relaxed)
    }

    /// Sets the rate limit that the next keepalive announces.
    pub(crate) fn set_local_limit(&self, limit_kib: u16) {
        self.local_limit_kib.store(limit_kib, Ordering::Relaxed);
    }

    pub(crate) fn get_local_limit(&self) -> u16 {
        self.local_limit_kib.load(Ordering::Relaxed)
    }

    /// Limits the rate of all but what a client waits for. [`Self::add_credit`] then has to be called on every tick.
    pub(crate) fn set_remote_limit(&self, limit_kib: u16) {
        if self.remote_limit_kib.swap(limit_kib, Ordering::Relaxed) != limit_kib {
            self.wake_writer();
        }
    }

    pub(crate) fn has_remote_limit(&self) -> bool {
        self.remote_limit_kib.load(Ordering::Relaxed) > 0
    }

    /// Adds what the remote end's limit, and this channel's `uplink_rate` in bytes per second, allow in `duration`.
    /// The latter spares uploads.
    pub(crate) fn add_credit(&self, duration: Duration, uplink_rate: Option<u64>) {
        self.set_flag(&self.has_uplink_limit, uplink_rate.is_some());
        let remote_rate = 1024 * u64::from(self.remote_limit_kib.load(Ordering::Relaxed));
        let rates = uplink_rate
            .into_iter()
            .chain((remote_rate > 0).then_some(remote_rate));
        if let Some(rate) = rates.min().map(|rate| rate as f64) {
            let mut state = self.state.lock();
            state.credit_bytes = (state.credit_bytes + rate * duration.as_secs_f64())
                .min(rate * MAX_CREDIT_DURATION.as_secs_f64());
            drop(state);
            self.wake_writer();
        }
    }

    fn wake_writer(&self) {
        if let Some(writer) = &self.state.lock().writer {
            writer.0.notify_one();
        }
    }

    pub(crate) fn set_ignores_reservations(&self, is_ignoring: bool) {
        self.set_flag(&self.ignores_reservations, is_ignoring);
    }

    fn set_flag(&self, flag: &AtomicBool, value: bool) {
        if flag.swap(value, Ordering::Relaxed) == value {
            return;
        }
        self.reservation_changed.notify_waiters();
        self.wake_writer();
    }

    /// Returns whether the remote end's reservation holds messages back.
    pub(crate) fn is_held(&self) -> bool {
        self.is_reserved_remotely() && !self.ignores_reservations.load(Ordering::Relaxed)
    }

    pub(crate) async fn wait_until_held(&self) {
        loop {
            let changed = self.reservation_changed.notified();
            if self.is_held() {
                return;
            }
            changed.await;
        }
    }

    /// Returns whether a message that a client waits for is queued, or may be in the socket.
    pub(crate) fn has_awaited_data(&self) -> bool {
        (self.state.lock().queue.as_ref())
            .is_some_and(|queue| queue.has_sent_awaited_chunk || queue.has_awaited_message())
    }

    /// Records that all data in the socket has been acknowledged.
    pub(crate) fn record_empty_socket(&self) {
        let state = &mut *self.state.lock();
        if let Some(queue) = &mut state.queue {
            queue.has_sent_awaited_chunk &= state.is_writing;
        }
    }

    /// Starts to accept messages.
    pub(crate) fn open_queue(&self) {
        self.state.lock().queue.get_or_insert_default();
    }

    /// Drops the queued messages and all later ones.
    pub(crate) fn close_queue(&self) {
        *self.state.lock() = ChannelState::default();
        self.drained.notify_waiters();
    }

    /// Opens the queue and gives it to a new writer. The previous writer gets no more frames.
    pub(crate) fn attach_writer(&self) -> WriterHandle {
        let writer = WriterHandle::default();
        let mut state = self.state.lock();
        state.queue.get_or_insert_default().restart_messages();
        if let Some(previous) = state.writer.replace(writer.clone()) {
            previous.0.notify_one();
        }
        writer
    }

    /// Queues a message, unless the queue is closed.
    pub(crate) fn push_message(&self, pieces: Vec<Bytes>, delivery: Delivery) {
        let mut state = self.state.lock();
        let Some(queue) = &mut state.queue else {
            return;
        };
        if queue.push_message(pieces, delivery) > 0 && !state.has_overflowed {
            state.has_overflowed = true;
            tracing::warn!("a send queue is full, dropping its lowest-priority messages");
        }
        if !state.is_writing
            && let Some(writer) = state.writer.clone()
        {
            drop(state);
            writer.0.notify_one();
        }
    }

    /// Drops the messages whose tag matches.
    pub(crate) fn cancel_messages(&self, group: u64, sequences: &Range<u64>) {
        if let Some(queue) = &mut self.state.lock().queue {
            queue.cancel_messages(group, sequences);
        }
    }

    /// Appends frames to `batch`. Returns false if `writer` was replaced.
    pub(crate) fn fill_batch(
        &self,
        writer: &WriterHandle,
        batch: &mut Vec<u8>,
        limit_bytes: usize,
    ) -> bool {
        let mut state = self.state.lock();
        if state.writer.as_ref() != Some(writer) {
            return false;
        }
        let is_ignoring = self.ignores_reservations.load(Ordering::Relaxed);
        let is_limited = (self.has_remote_limit() || self.has_uplink_limit.load(Ordering::Relaxed))
            && !is_ignoring;
        let credit_bytes = state.credit_bytes;
        let has_credit = !is_limited || credit_bytes > 0.0;
        if let Some(queue) = &mut state.queue {
            queue.priority_limit =
                match self.is_reserved_remotely() || (!has_credit && self.has_remote_limit()) {
                    _ if is_ignoring => None,
                    true => Some(RANGE_PRIORITY - 1),
                    false => (self.is_reserved_locally() || !has_credit).then_some(RANGE_PRIORITY),
                };
            let limit_bytes = match is_limited && has_credit {
                true => limit_bytes.min(credit_bytes as usize + MIN_CREDIT_BYTES),
                false => limit_bytes,
            };
            queue.fill_batch(batch, limit_bytes);
        }
        if is_limited && has_credit {
            state.credit_bytes -= batch.len() as f64;
        }
        state.is_writing = !batch.is_empty();
        if !state.is_writing {
            state.has_overflowed = false;
            self.drained.notify_waiters();
        }
        true
    }

    /// Waits until every queued message is flushed or dropped.
    pub(crate) async fn wait_until_drained(&self) {
        loop {
            let drained = self.drained.notified();
            if self.get_queued_bytes() == 0 && !self.state.lock().is_writing {
                return;
            }
            drained.await;
        }
    }

    pub(crate) fn get_queued_bytes(&self) -> usize {
        let state = self.state.lock();
        state.queue.as_ref().map_or(0, SendQueue::get_queued_bytes)
    }

    pub(crate) fn record_round_trip_time(&self, sample: Duration) {
        let samples = &mut self.state.lock().round_trip_times;
        samples.rotate_right(1);
        samples[0] = Some(sample);
    }

    /// Returns the smallest recent sample, which ignores a single stall.
    pub(crate) fn get_round_trip_time(&self) -> Option<Duration> {
        self.state
            .lock()
            .round_trip_times
            .into_iter()
            .flatten()
            .min()
    }
}
