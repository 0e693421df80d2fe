//! Messages that arrive before this party has learned their job's plan.

use std::collections::{BTreeMap, VecDeque};

use quorate_component::peers::timeouts::EARLY_MESSAGE_LIFETIME;
use quorate_types::ids::{PartyId, PartySet, PlanDigest};
use quorate_types::time::Timestamp;

use super::message::Message;
use super::progress::Progress;

const MAX_SIZE_BYTES: usize = 128 << 20;
/// What a message counts as besides its payload.
const OVERHEAD_BYTES: usize = 4096;

/// What the recent progress messages of the peers say about a job.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReportedState {
    /// A peer has a committed result.
    Finished,
    /// 2t peers have none.
    Unfinished,
    /// Fewer peers have reported, and they have none.
    Unknown,
}

struct Entry {
    sender: PartyId,
    message: Message,
    size_bytes: usize,
    received_at: Timestamp,
}

/// A queue bounded in size and age. A stale message never starts work, and a dropped one is pulled
/// again.
#[derive(Default)]
pub(crate) struct EarlyMessages {
    /// By plan, oldest first.
    entries: BTreeMap<PlanDigest, VecDeque<Entry>>,
    size_bytes: usize,
}

impl EarlyMessages {
    pub(crate) fn add_message(
        &mut self,
        now: Timestamp,
        plan: PlanDigest,
        sender: PartyId,
        message: Message,
    ) {
        let size_bytes = match &message {
            Message::Job { payload, .. } => OVERHEAD_BYTES + payload.len(),
            _ => OVERHEAD_BYTES,
        };
        if self.size_bytes + size_bytes <= MAX_SIZE_BYTES {
            self.size_bytes += size_bytes;
            self.entries.entry(plan).or_default().push_back(Entry {
                sender,
                message,
                size_bytes,
                received_at: now,
            });
        }
    }

    /// Returns the plans that peers have mentioned, with what they have reported.
    pub(crate) fn iter_plans(
        &self,
        quorum_size: usize,
    ) -> impl Iterator<Item = (PlanDigest, ReportedState)> {
        self.entries.iter().map(move |(&plan, entries)| {
            let (mut reporters, mut is_committed) = (PartySet::default(), false);
            for entry in entries {
                if let Message::Progress { jobs, .. } = &entry.message {
                    is_committed |= jobs.iter().any(|(_, job)| job.is_result_committed);
                    reporters.insert(entry.sender);
                }
            }
            match is_committed {
                true => (plan, ReportedState::Finished),
                false if reporters.len() + 1 >= quorum_size => (plan, ReportedState::Unfinished),
                false => (plan, ReportedState::Unknown),
            }
        })
    }

    /// Returns the plans that peers have mentioned.
    pub(super) fn iter_mentioned_plans(&self) -> impl Iterator<Item = PlanDigest> {
        self.entries.keys().copied()
    }

    /// Returns the peers with a recent report about `plan` that satisfies `predicate`.
    pub(super) fn find_peers(
        &self,
        plan: PlanDigest,
        predicate: impl Fn(&Progress) -> bool,
    ) -> PartySet {
        let is_selected = |entry: &&Entry| match &entry.message {
            Message::Progress { jobs, .. } => jobs.iter().any(|(_, job)| predicate(job)),
            _ => false,
        };
        let entries = self.entries.get(&plan).into_iter().flatten();
        entries
            .filter(is_selected)
            .map(|entry| entry.sender)
            .collect()
    }

    /// Returns the plans with a message that does not just report a committed result.
    pub(super) fn iter_requested_plans(&self) -> impl Iterator<Item = PlanDigest> {
        let is_request = |entry: &Entry| match &entry.message {
            Message::Progress { jobs, .. } => jobs.iter().any(|(_, job)| !job.is_result_committed),
            _ => true,
        };
        (self.entries.iter())
            .filter_map(move |(&plan, entries)| entries.iter().any(is_request).then_some(plan))
    }

    pub(crate) fn take_messages(&mut self, plan: PlanDigest) -> Vec<(PartyId, Message)> {
        let taken = self.entries.remove(&plan).unwrap_or_default();
        self.size_bytes -= taken.iter().map(|entry| entry.size_bytes).sum::<usize>();
        taken
            .into_iter()
            .map(|entry| (entry.sender, entry.message))
            .collect()
    }

    pub(crate) fn expire_messages(&mut self, now: Timestamp) {
        self.entries.retain(|_, entries| {
            while let Some(entry) =
                entries.pop_front_if(|entry| now - entry.received_at > EARLY_MESSAGE_LIFETIME)
            {
                self.size_bytes -= entry.size_bytes;
            }
            !entries.is_empty()
        });
    }
}

#[cfg(test)]
mod tests {
    use quorate_types::ids::Digest;

    use super::*;

    #[test]
    fn messages_are_returned_once_unless_they_have_expired() {
        let (mut messages, plan) = (EarlyMessages::default(), PlanDigest(Digest([1; 32])));
        for sender in [1, 2] {
            let message = Message::FaultReport(PartySet::default());
            messages.add_message(Timestamp(sender.into()), plan, PartyId(sender), message);
        }
        messages.expire_messages(Timestamp(2) + EARLY_MESSAGE_LIFETIME);
        assert!(matches!(
            messages.take_messages(plan)[..],
            [(PartyId(2), _)]
        ));
        assert!(messages.take_messages(plan).is_empty());
        assert_eq!(messages.size_bytes, 0);
    }
}
