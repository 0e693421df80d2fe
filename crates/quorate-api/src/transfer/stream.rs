//! One payload on its way to one receiver.
//!
//! No timer repeats data, because a slow link would then carry it twice. A timer only queues an empty
//! range behind the data, from which the receiver can tell whether anything was lost.

use std::time::Duration;

use bytes::Bytes;
use quorate_types::time::Timestamp;

use super::message::{Purpose, TransferId, TransferRange, TransferStatus};
use super::timeouts::{MAX_INTERVAL, QUERY_INTERVAL};

pub(super) struct Stream {
    payload: Bytes,
    purpose: Purpose,
    pub sent_bytes: u64,
    pub confirmed_bytes: u64,
    /// What the receiver has granted, or what may leave without a grant.
    limit_bytes: u64,
    /// The answers to earlier ranges are no reason to rewind again.
    first_sequence: u64,
    /// When the stream was opened, or last confirmed to grow.
    pub changed_at: Timestamp,
    pub query_at: Timestamp,
    query_interval: Duration,
}

impl Stream {
    /// The first `unscheduled_bytes` need no grant.
    pub(super) fn new(
        now: Timestamp,
        payload: Bytes,
        purpose: Purpose,
        unscheduled_bytes: u64,
    ) -> Self {
        Self {
            limit_bytes: unscheduled_bytes.min(payload.len() as u64),
            payload,
            purpose,
            sent_bytes: 0,
            confirmed_bytes: 0,
            first_sequence: 0,
            changed_at: now,
            query_at: now,
            query_interval: QUERY_INTERVAL,
        }
    }

    /// Lets the first `unscheduled_bytes` leave without a grant, unless the receiver has rejected a range.
    pub(super) fn raise_unscheduled_limit(&mut self, unscheduled_bytes: u64) {
        if self.first_sequence == 0 {
            let limit_bytes = unscheduled_bytes.min(self.get_size_bytes());
            self.limit_bytes = self.limit_bytes.max(limit_bytes);
        }
    }

    pub(super) fn get_size_bytes(&self) -> u64 {
        self.payload.len() as u64
    }

    pub(super) fn get_unsent_bytes(&self) -> u64 {
        self.get_size_bytes() - self.sent_bytes
    }

    pub(super) fn is_confirmed(&self) -> bool {
        self.confirmed_bytes == self.get_size_bytes()
    }

    pub(super) fn is_sendable(&self) -> bool {
        self.sent_bytes < self.limit_bytes
    }

    /// Treats the unconfirmed ranges as unsent.
    pub(super) fn rewind_stream(&mut self, next_sequence: u64) {
        (self.sent_bytes, self.first_sequence) = (self.confirmed_bytes, next_sequence);
    }

    /// Applies `status`, and returns whether the queued ranges are obsolete.
    pub(super) fn apply_status(
        &mut self,
        now: Timestamp,
        status: &TransferStatus,
        next_sequence: u64,
    ) -> bool {
        let [received_bytes, granted_bytes] = [status.received_bytes, status.granted_bytes]
            .map(|size_bytes| size_bytes.min(self.get_size_bytes()));
        if received_bytes > self.confirmed_bytes {
            (self.confirmed_bytes, self.changed_at) = (received_bytes, now);
            self.sent_bytes = self.sent_bytes.max(received_bytes);
            (self.query_at, self.query_interval) = (now + QUERY_INTERVAL, QUERY_INTERVAL);
        }
        self.limit_bytes = self.limit_bytes.max(granted_bytes);
        let is_misaligned = status.is_misaligned && status.sequence >= self.first_sequence;
        if is_misaligned {
            (self.confirmed_bytes, self.limit_bytes) = (received_bytes, granted_bytes);
            self.rewind_stream(next_sequence);
        }
        is_misaligned
    }

    /// Returns the next range, of at most `max_bytes`. An empty one is a query.
    pub(super) fn take_range(
        &mut self,
        now: Timestamp,
        id: &TransferId,
        max_bytes: u64,
    ) -> TransferRange {
        let offset = self.sent_bytes;
        self.sent_bytes = self.limit_bytes.clamp(offset, offset + max_bytes);
        self.query_at = now + self.query_interval;
        if self.sent_bytes == offset {
            self.query_interval = (2 * self.query_interval).min(MAX_INTERVAL);
        }
        TransferRange {
            purpose: self.purpose,
            offset,
            data: (self.payload).slice(offset as usize..self.sent_bytes as usize),
            ..TransferRange::new_query(id.clone(), self.get_size_bytes())
        }
    }
}
