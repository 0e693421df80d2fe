//! Passes large live messages to their connections one after another, by priority.
//!
//! Connections that write at once share the uplink, so every copy of a layer would arrive as late as
//! the last one (`journal/copy-order.md`). A slow connection delays the others only by the time that
//! its message takes at [`MIN_BYTES_PER_MICROSECOND`].

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use quorate_types::delivery::{Delivery, MIN_PACED_BYTES, TrafficClass};
use quorate_types::ids::{PartyId, PartySet};
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

/// 1 Gbit/s.
const MIN_BYTES_PER_MICROSECOND: u64 = 125;
/// Beyond this size, messages do not wait. That bounds the delay on a faster link.
const MAX_QUEUED_BYTES: usize = 8 << 20;

/// The live messages that wait for the uplink.
#[derive(Default)]
pub(super) struct Pacer {
    state: Mutex<PacerState>,
    changed: Arc<Notify>,
}

#[derive(Default)]
struct PacerState {
    /// By priority, then by arrival.
    messages: BTreeMap<(u64, u64), PacedMessage>,
    message_count: u64,
    queued_bytes: usize,
    /// The last message that a connection has got, and the time after which the next does not wait for it.
    current: Option<(Weak<SendNotifier>, Instant)>,
    /// A message with a lower value overtakes `current`.
    current_priority: u64,
}

/// A message for one peer.
pub(super) struct PacedMessage {
    pub receiver: PartyId,
    pub pieces: Vec<Bytes>,
    pub delivery: Delivery,
    size_bytes: usize,
    queued_at: Instant,
}

/// Wakes the pacer when the connection drops the message, which it does once that is written or cancelled.
struct SendNotifier(Arc<Notify>);

struct NotifyingPiece {
    piece: Bytes,
    _notifier: Arc<SendNotifier>,
}

impl Drop for SendNotifier {
    fn drop(&mut self) {
        self.0.notify_one();
    }
}

impl AsRef<[u8]> for NotifyingPiece {
    fn as_ref(&self) -> &[u8] {
        &self.piece
    }
}

impl Pacer {
    /// Queues a live message that is large, or that would overtake a queued one for the same receiver.
    /// Returns the receivers for which it is not queued.
    pub(super) fn push_message(
        &self,
        receivers: PartySet,
        pieces: &[Bytes],
        delivery: Delivery,
    ) -> PartySet {
        let size_bytes = pieces.iter().map(Bytes::len).sum();
        let Delivery::Bulk {
            class: TrafficClass::Live,
            priority,
            ..
        } = delivery
        else {
            return receivers;
        };
        let (state, queued_at) = (&mut *self.state.lock(), Instant::now());
        let paced_receivers: PartySet = if size_bytes >= MIN_PACED_BYTES {
            receivers
        } else {
            (state.messages.range(..=(priority, u64::MAX)))
                .map(|(_, message)| message.receiver)
                .filter(|&receiver| receivers.contains(receiver))
                .collect()
        };
        for receiver in paced_receivers.iter() {
            state.message_count += 1;
            state.queued_bytes += size_bytes;
            let pieces = pieces.to_vec();
            let message = PacedMessage {
                receiver,
                pieces,
                delivery,
                size_bytes,
                queued_at,
            };
            state
                .messages
                .insert((priority, state.message_count), message);
        }
        if !paced_receivers.is_empty() {
            self.changed.notify_one();
        }
        receivers - paced_receivers
    }

    /// Drops the messages for `receivers` whose tag matches.
    pub(super) fn cancel_messages(&self, receivers: PartySet, group: u64, sequences: &Range<u64>) {
        let state = &mut *self.state.lock();
        let is_cancelled = |_: &_, message: &mut PacedMessage| {
            receivers.contains(message.receiver)
                && matches!(message.delivery, Delivery::Bulk { tag: Some(tag), .. }
                    if tag.group == group && sequences.contains(&tag.sequence))
        };
        for (_, message) in state.messages.extract_if(.., is_cancelled) {
            state.queued_bytes -= message.size_bytes;
        }
    }

    /// Passes each message to `send_message` when it is due.
    pub(super) async fn release_messages(&self, send_message: impl Fn(PacedMessage)) {
        loop {
            match self.release_due_messages(Instant::now(), &send_message) {
                Some(deadline) => drop(timeout_at(deadline, self.changed.notified()).await),
                None => self.changed.notified().await,
            }
        }
    }

    /// Returns the time at which the next message is due at the latest.
    fn release_due_messages(
        &self,
        now: Instant,
        mut send_message: impl FnMut(PacedMessage),
    ) -> Option<Instant> {
        // The lock keeps a cancellation from missing a message between the two queues.
        let state = &mut *self.state.lock();
        loop {
            let entry = state.messages.first_entry()?;
            let (mut start_at, priority) = (now, entry.key().0);
            if let Some((notifier, deadline)) = &state.current
                && notifier.strong_count() > 0
                && priority >= state.current_priority
            {
                if now < *deadline && state.queued_bytes <= MAX_QUEUED_BYTES {
                    return Some(*deadline);
                }
                // A late timer does not lower the rate.
                start_at = now.min(*deadline).max(entry.get().queued_at);
            }
            let mut message = entry.remove();
            state.queued_bytes -= message.size_bytes;
            let notifier = Arc::new(SendNotifier(self.changed.clone()));
            let duration =
                Duration::from_micros(message.size_bytes as u64 / MIN_BYTES_PER_MICROSECOND);
            state.current_priority = priority;
            state.current = Some((Arc::downgrade(&notifier), start_at + duration));
            let piece = std::mem::take(&mut message.pieces[0]);
            message.pieces[0] = Bytes::from_owner(NotifyingPiece {
                piece,
                _notifier: notifier,
            });
            send_message(message);
        }
    }
}

#[cfg(test)]
mod tests {
    use quorate_types::delivery::SendTag;

    use super::*;

    /// Returns a pacer with a message for each of 4 peers, whose index is its priority and its sequence.
    fn create_pacer(size_bytes: usize) -> (Pacer, Instant) {
        let pacer = Pacer::default();
        for index in [2, 0, 3, 1] {
            let delivery = Delivery::Bulk {
                class: TrafficClass::Live,
                priority: index.into(),
                tag: Some(SendTag {
                    group: 7,
                    sequence: index.into(),
                }),
            };
            let receivers = PartySet::from_iter([PartyId(index)]);
            let push_message =
                |size_bytes| pacer.push_message(receivers, &[vec![0; size_bytes].into()], delivery);
            assert_eq!(push_message(100), receivers);
            assert!(push_message(size_bytes).is_empty());
        }
        (pacer, Instant::now())
    }

    fn expect_receivers(pacer: &Pacer, now: Instant, expected: &[u8]) -> Vec<PacedMessage> {
        let mut messages = Vec::new();
        pacer.release_due_messages(now, |message| messages.push(message));
        assert_eq!(
            Vec::from_iter(messages.iter().map(|message| message.receiver.0)),
            expected
        );
        messages
    }

    #[test]
    fn a_message_waits_until_the_one_before_it_is_written_or_overdue() {
        let (pacer, now) = create_pacer(125_000);
        let first = expect_receivers(&pacer, now, &[0]);
        expect_receivers(&pacer, now, &[]);
        drop(first);
        let _stalled = expect_receivers(&pacer, now, &[1]);
        expect_receivers(&pacer, now + Duration::from_micros(999), &[]);
        expect_receivers(&pacer, now + Duration::from_millis(2), &[2, 3]);
    }

    #[test]
    fn a_small_message_overtakes_only_less_urgent_ones_for_its_receiver() {
        let (pacer, now) = create_pacer(125_000);
        let delivery = Delivery::Bulk {
            class: TrafficClass::Live,
            priority: 1,
            tag: None,
        };
        let unpaced_receivers =
            pacer.push_message(PartySet::with_all(3), &[vec![0; 100].into()], delivery);
        assert_eq!(unpaced_receivers, PartySet::from_iter([PartyId(2)]));
        let _stalled = expect_receivers(&pacer, now, &[0]);
        expect_receivers(&pacer, now + Duration::from_secs(3600), &[1, 0, 1, 2, 3]);
    }

    #[test]
    fn a_cancelled_message_is_dropped_and_a_full_queue_does_not_wait() {
        let (pacer, now) = create_pacer(MAX_QUEUED_BYTES);
        pacer.cancel_messages(PartySet::with_all(2), 7, &(1..4));
        drop(expect_receivers(&pacer, now, &[0, 2]));
        expect_receivers(&pacer, now, &[3]);
    }
}
