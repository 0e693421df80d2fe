//! Messages that arrive before this party has learned their job's plan.

use std::collections::VecDeque;
use std::time::Duration;

use super::message::Message;
use crate::ids::{Digest, PartyId};
use crate::time::Timestamp;

const MAX_AGE: Duration = Duration::from_secs(3);
const MAX_SIZE_BYTES: usize = 128 << 20;
/// What a message counts as besides its payload.
const OVERHEAD_BYTES: usize = 4096;

struct Entry {
    plan: Digest,
    sender: PartyId,
    message: Message,
    size_bytes: usize,
    received_at: Timestamp,
}

/// A queue bounded in size and age. A stale message never starts work, and a dropped one is pulled
/// again.
#[derive(Default)]
pub struct EarlyMessages {
    entries: VecDeque<Entry>,
    size_bytes: usize,
}

impl EarlyMessages {
    pub fn add_message(&mut self, now: Timestamp, plan: Digest, sender: PartyId, message: Message) {
        let size_bytes = match &message {
            Message::Job { payload, .. } => OVERHEAD_BYTES + payload.len(),
            _ => OVERHEAD_BYTES,
        };
        if self.size_bytes + size_bytes <= MAX_SIZE_BYTES {
            self.size_bytes += size_bytes;
            self.entries.push_back(Entry {
                plan,
                sender,
                message,
                size_bytes,
                received_at: now,
            });
        }
    }

    pub fn take_messages(&mut self, plan: Digest) -> Vec<(PartyId, Message)> {
        let (taken, kept): (VecDeque<_>, _) =
            self.entries.drain(..).partition(|entry| entry.plan == plan);
        self.entries = kept;
        self.size_bytes -= taken.iter().map(|entry| entry.size_bytes).sum::<usize>();
        taken
            .into_iter()
            .map(|entry| (entry.sender, entry.message))
            .collect()
    }

    pub fn expire_messages(&mut self, now: Timestamp) {
        while let Some(entry) = self
            .entries
            .pop_front_if(|entry| now - entry.received_at > MAX_AGE)
        {
            self.size_bytes -= entry.size_bytes;
        }
    }
}
