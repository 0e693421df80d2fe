//! One party's content store, with the test acting as its peers and its disk.

use super::*;
use crate::action::Outbox;
use crate::ids::PartySet;
use crate::time::TICK_INTERVAL;

struct Harness {
    content: Content,
    outbox: Outbox,
    now: Timestamp,
    /// The `Fetch` messages that the test has not taken yet.
    requests: Vec<(PartyId, Digest)>,
}

impl Harness {
    fn new() -> Self {
        let now = Timestamp(1);
        Self {
            content: Content::new(now, &StoredState::default()),
            outbox: Outbox::default(),
            now,
            requests: Vec::new(),
        }
    }

    fn run_event(&mut self, handle: impl FnOnce(&mut Content, &mut Context)) {
        let peers = PartySet::with_all(4).without_party(PartyId(0));
        let context = &mut Context {
            now: self.now,
            party: PartyId(0),
            peers,
            responsive_peers: peers,
            outbox: &mut self.outbox,
        };
        handle(&mut self.content, context);
        while let Some(action) = context.outbox.poll_action() {
            match action {
                Action::Send {
                    receivers,
                    message:
                        crate::message::Message::Directory(directory::Message::Content(Message::Fetch(
                            digest,
                            _,
                        ))),
                    ..
                } => self
                    .requests
                    .extend(receivers.iter().map(|peer| (peer, digest))),
                Action::WriteBlob { id, .. } => self.content.handle_written(context, id, &Ok(())),
                Action::Compute(task) => match (task.run)() {
                    action::TaskOutput::Directory(output) => {
                        self.content.handle_computed(context, output.into_content());
                    }
                    _ => panic!("expected a directory task"),
                },
                _ => {}
            }
        }
    }

    fn advance_time(&mut self, duration: Duration) {
        let end = self.now + duration;
        while self.now < end {
            self.now = self.now + TICK_INTERVAL;
            self.run_event(Content::handle_tick);
        }
    }

    fn load_blob(&mut self, id: ContentId, priority: u64) {
        self.content.add_reference(id, Timestamp(u64::MAX));
        self.run_event(|content, context| content.load_blob(context, id.digest, priority));
    }

    fn take_request(&mut self) -> (PartyId, Digest) {
        assert_eq!(self.requests.len(), 1, "{:?}", self.requests);
        self.requests.remove(0)
    }

    fn deliver_message(&mut self, peer: PartyId, message: Message) {
        self.run_event(|content, context| content.handle_message(context, peer, message));
    }
}

/// Returns a blob that claims `size_bytes`, which is all that the request window looks at.
fn build_blob(index: u8, size_bytes: u64) -> (ContentId, Bytes) {
    let digest = Digest::from_bytes(&[index]);
    (ContentId { digest, size_bytes }, vec![index].into())
}

#[test]
fn a_fetch_skips_unresponsive_empty_and_corrupted_peers() {
    let mut harness = Harness::new();
    let (id, data) = build_blob(1, 1);
    harness.load_blob(id, 0);
    let (unresponsive, _) = harness.take_request();
    harness.advance_time(Duration::from_millis(1100));
    let (empty, _) = harness.take_request();
    harness.deliver_message(empty, Message::Missing(id.digest));
    let (corrupted, _) = harness.take_request();
    assert_eq!(
        PartySet::from_iter([unresponsive, empty, corrupted]).len(),
        3
    );
    harness.deliver_message(
        corrupted,
        Message::Data(id.digest, Bytes::from_static(b"wrong")),
    );
    assert_eq!(harness.content.poll_event(), None);

    harness.advance_time(Duration::from_secs(1));
    harness.take_request();
    harness.deliver_message(unresponsive, Message::Data(id.digest, data.clone()));
    assert_eq!(
        harness.content.poll_event(),
        Some(Event::Loaded(id.digest, data))
    );
    assert!(harness.content.is_durable(id.digest));
    harness.advance_time(Duration::from_secs(4));
    assert_eq!(
        (harness.requests.len(), harness.content.get_missing_count()),
        (0, 0)
    );
}

#[test]
fn a_full_window_is_refilled_in_job_order_and_repair_comes_last() {
    let mut harness = Harness::new();
    let blobs: Vec<_> = (0..4).map(|index| build_blob(index, 64 << 20)).collect();
    harness.load_blob(blobs[0].0, 9);
    harness.content.add_reference(blobs[3].0, harness.now);
    harness.load_blob(blobs[2].0, 7);
    harness.load_blob(blobs[1].0, 3);
    for (id, data) in blobs {
        harness.advance_time(TICK_INTERVAL);
        let (peer, digest) = harness.take_request();
        assert_eq!(digest, id.digest);
        harness.deliver_message(peer, Message::Data(digest, data));
    }
}

#[test]
fn repair_waits_for_an_upload_in_flight() {
    let mut harness = Harness::new();
    let [(uploaded, data), (lost, _)] = [1, 2].map(|index| build_blob(index, 1));
    for id in [uploaded, lost] {
        harness
            .content
            .add_reference(id, harness.now + Duration::from_secs(2));
    }
    harness.advance_time(Duration::from_secs(1));
    harness.run_event(|content, context| {
        content.store_blob(context, uploaded.digest, data, context.now)
    });
    assert_eq!(harness.requests, []);
    harness.advance_time(Duration::from_secs(1));
    assert_eq!(harness.take_request().1, lost.digest);
}

#[test]
fn a_sweep_keeps_referenced_and_pinned_blobs_and_unrequested_data_is_dropped() {
    let mut harness = Harness::new();
    let blobs = [0, 1, 2, 3].map(|index| build_blob(index, 1));
    for ((id, data), pinned_until) in blobs.clone().into_iter().zip([10, 30, 10]) {
        harness.run_event(|content, context| {
            content.store_blob(context, id.digest, data, Timestamp(pinned_until))
        });
    }
    harness.content.add_reference(blobs[0].0, harness.now);
    harness.run_event(|content, context| content.sweep_blobs(context, Timestamp(20)));
    harness.deliver_message(
        PartyId(1),
        Message::Data(blobs[3].0.digest, blobs[3].1.clone()),
    );
    assert_eq!(
        blobs.map(|(id, _)| harness.content.is_durable(id.digest)),
        [true, true, false, false]
    );
}
