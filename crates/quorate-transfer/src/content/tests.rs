//! One party's content store, with the test acting as its peers and its disk.

use std::ops::Range;

use quorate_api::stored_list::ListEncoder;
use quorate_component::action::Outbox;
use quorate_types::ids::PartySet;
use quorate_types::time::TICK_INTERVAL;

use super::*;

struct Harness {
    content: Content,
    outbox: Outbox<Message, TaskOutput>,
    now: Timestamp,
    /// The `Fetch` messages that the test has not taken yet.
    requests: Vec<(PartyId, Digest, Range<u32>)>,
    /// All other messages that the party has sent.
    messages: Vec<(PartyId, Message)>,
    read_count: usize,
    deletion_count: usize,
    write_outcome: Result<(), WriteError>,
    peer_view: quorate_component::peers::PeerView<'static>,
}

impl Harness {
    fn new() -> Self {
        let now = Timestamp(1);
        Self {
            content: Content::new(now, &StoredState::default()),
            outbox: Outbox::default(),
            now,
            requests: Vec::new(),
            messages: Vec::new(),
            read_count: 0,
            deletion_count: 0,
            write_outcome: Ok(()),
            peer_view: Default::default(),
        }
    }

    fn run_event(&mut self, handle: impl FnOnce(&mut Content, &mut Context)) {
        let peers = PartySet::with_all(4).without_party(PartyId(0));
        let context = &mut quorate_component::context::Context {
            wall_clock: Default::default(),
            now: self.now,
            party: PartyId(0),
            peers,
            responsive_peers: peers,
            peer_view: self.peer_view,
            outbox: &mut self.outbox,
        };
        handle(&mut self.content, context);
        while let Some(action) = context.outbox.poll_action() {
            match action {
                Action::Send {
                    receivers, message, ..
                } => {
                    let peer = receivers.iter().next().unwrap();
                    match message {
                        Message::Fetch(digest, chunks, _) => {
                            self.requests.push((peer, digest, chunks))
                        }
                        message => self.messages.push((peer, message)),
                    }
                }
                Action::ReadBlob(_) => self.read_count += 1,
                Action::DeleteBlob(_) => self.deletion_count += 1,
                Action::WriteBlob { id, .. } => {
                    self.content
                        .handle_written(context, id, &self.write_outcome)
                }
                Action::Compute(task) => self.content.handle_computed(context, (task.run)()),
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

    fn add_need(&mut self, id: ContentId, repair_at: Timestamp) {
        (self.content).add_need(Need::new(BlobKind::Public, id), self.now, repair_at);
    }

    fn count_missing_blobs(&self) -> usize {
        let blobs = self.content.iter_missing_blobs();
        blobs.filter(|blob| !blob.is_lost).count()
    }

    fn load_blob(&mut self, id: ContentId, priority: u64) {
        self.add_need(id, Timestamp(u64::MAX));
        self.run_event(|content, context| content.load_blob(context, id.digest, priority));
    }

    fn take_request(&mut self) -> (PartyId, Digest) {
        assert_eq!(self.requests.len(), 1, "{:?}", self.requests);
        let (peer, digest, _) = self.requests.remove(0);
        (peer, digest)
    }

    fn deliver_message(&mut self, peer: PartyId, message: Message) {
        self.run_event(|content, context| content.handle_message(context, peer, message));
    }

    /// Serves `data` until the fetch ends, and returns the elapsed time and the transmitted bytes.
    /// `get_rate` maps a peer and the number of busy peers to its bytes per second.
    fn transfer_blob(
        &mut self,
        data: &Bytes,
        get_rate: impl Fn(PartyId, usize) -> usize,
    ) -> (Duration, usize) {
        let (started_at, digest) = (self.now, Digest::from_bytes(data));
        let get_chunk = |index| data.slice(get_byte_range(index..index + 1, data.len() as u64));
        // Per peer, the queued chunks with their untransmitted bytes.
        let mut queues = BTreeMap::<PartyId, VecDeque<(u32, usize)>>::new();
        let mut transmitted_bytes = 0;
        while self.content.fetcher.contains_blob(digest) {
            assert!(self.now - started_at < Duration::from_secs(1000));
            self.advance_time(TICK_INTERVAL);
            for (peer, message) in std::mem::take(&mut self.messages) {
                if let Message::Cancel(_, chunks) = message {
                    (queues.entry(peer).or_default()).retain(|(index, _)| !chunks.contains(index));
                }
            }
            for (peer, _, chunks) in std::mem::take(&mut self.requests) {
                (queues.entry(peer).or_default())
                    .extend(chunks.map(|index| (index, get_chunk(index).len())));
            }
            queues.retain(|_, queue| !queue.is_empty());
            let busy_count = queues.len();
            for (&peer, queue) in &mut queues {
                let mut budget_bytes =
                    get_rate(peer, busy_count) * TICK_INTERVAL.as_millis() as usize / 1000;
                while budget_bytes > 0
                    && let Some((index, remaining_bytes)) = queue.pop_front()
                {
                    let size_bytes = remaining_bytes.min(budget_bytes);
                    budget_bytes -= size_bytes;
                    transmitted_bytes += size_bytes;
                    if size_bytes < remaining_bytes {
                        queue.push_front((index, remaining_bytes - size_bytes));
                    } else {
                        self.deliver_message(
                            peer,
                            Message::Data((digest, index), get_chunk(index)),
                        );
                    }
                }
            }
        }
        (self.now - started_at, transmitted_bytes)
    }
}

fn build_blob(index: u8, size_bytes: usize) -> (ContentId, Bytes) {
    let data: Bytes = (0..size_bytes)
        .map(|offset| (offset % 251) as u8 ^ index)
        .collect();
    (ContentId::from_bytes(&data), data)
}

#[test]
fn a_party_on_a_reserved_link_requests_from_at_most_two_peers_at_once() {
    let mut harness = Harness::new();
    harness.content.reserve_link_until(Timestamp(u64::MAX));
    harness.advance_time(TICK_INTERVAL);
    (0..3).for_each(|index| harness.load_blob(ContentId::from_bytes(&[index; 100_000]), 0));
    let sources = PartySet::from_iter(harness.requests.iter().map(|request| request.0));
    assert!(sources.len() <= 2, "source_count={}", sources.len());
}

#[test]
fn a_more_urgent_blob_gets_a_third_source_on_a_slow_link() {
    let mut harness = Harness::new();
    harness.content.set_slow_link_until(Timestamp(u64::MAX));
    let mut count_sources = |indices: Range<u8>, priority| {
        indices.for_each(|index| harness.load_blob(build_blob(index, 100_000).0, priority));
        PartySet::from_iter(harness.requests.iter().map(|request| request.0)).len()
    };
    assert_eq!([count_sources(0..5, 1), count_sources(5..6, 0)], [2, 3]);
}

#[test]
fn a_request_over_a_slow_link_lasts_while_its_source_delivers() {
    let mut harness = Harness::new();
    harness.content.set_slow_link_until(Timestamp(u64::MAX));
    harness.peer_view.healthy_parties = PartySet::from_iter([PartyId(1)]);
    let (id, data) = build_blob(1, 10 * CHUNK_BYTES as usize);
    harness.load_blob(id, 0);
    harness.load_blob(build_blob(2, 1).0, 0);
    for index in 0..5 {
        harness.advance_time(Duration::from_secs(2));
        let chunk = data.slice(get_byte_range(index..index + 1, id.size_bytes));
        harness.deliver_message(PartyId(1), Message::Data((id.digest, index), chunk));
    }
    assert_eq!((harness.requests.len(), harness.messages.len()), (2, 0));
    // Only the request without a chunk may have been lost while the source was silent.
    harness.run_event(|content, context| content.handle_peer_returned(context, PartyId(1)));
    assert_eq!(harness.requests.len(), 3);
    let is_cancellation = |(_, message): &(PartyId, Message)| matches!(message, Message::Cancel(digest, _) if *digest == id.digest);
    assert!(!harness.messages.iter().any(is_cancellation));
    harness.advance_time(Duration::from_secs(6));
    assert!(harness.messages.iter().any(is_cancellation));
}

#[test]
fn a_needed_blob_is_requested_from_a_healthy_and_near_peer() {
    let mut harness = Harness::new();
    harness.peer_view.healthy_parties = PartySet::with_all(4).without_party(PartyId(1));
    harness.peer_view.distant_peers = PartySet::from_iter([PartyId(2)]);
    for index in 0..3 {
        harness.load_blob(ContentId::from_bytes(&[index]), 0);
        assert_eq!(harness.take_request().0, PartyId(3));
    }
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
        Message::Data((id.digest, 0), Bytes::from_static(b"x")),
    );
    assert_eq!(harness.content.poll_event(), None);

    harness.advance_time(Duration::from_secs(1));
    harness.take_request();
    harness.deliver_message(unresponsive, Message::Data((id.digest, 0), data.clone()));
    assert_eq!(
        harness.content.poll_event(),
        Some(Event::Loaded(id.digest, data))
    );
    assert!(harness.content.is_durable(id.digest));
    harness.advance_time(Duration::from_secs(4));
    assert_eq!(
        (harness.requests.len(), harness.count_missing_blobs()),
        (0, 0)
    );
}

#[test]
fn a_peer_with_a_saturated_link_is_asked_only_after_all_others() {
    for slow_peer in (1..4).map(PartyId) {
        let mut harness = Harness::new();
        harness.peer_view.self_suspects.insert(slow_peer);
        let (id, _) = build_blob(1, 1);
        harness.load_blob(id, 0);
        for request_index in 0..3 {
            let (peer, _) = harness.take_request();
            assert_eq!(peer == slow_peer, request_index == 2);
            harness.deliver_message(peer, Message::Missing(id.digest));
        }
    }
}

#[test]
fn a_full_window_is_refilled_in_job_order_and_repair_comes_last() {
    let mut harness = Harness::new();
    let blobs: Vec<_> = (0..4).map(|index| build_blob(index, 40 << 20)).collect();
    harness.load_blob(blobs[0].0, 1);
    harness.add_need(blobs[3].0, harness.now);
    harness.load_blob(blobs[2].0, 7);
    harness.load_blob(blobs[1].0, 3);
    harness.advance_time(TICK_INTERVAL);
    let mut order = Vec::new();
    while !harness.requests.is_empty() {
        let (peer, digest, chunks) = harness.requests.remove(0);
        let position = blobs
            .iter()
            .position(|(id, _)| id.digest == digest)
            .unwrap();
        order.push(position);
        let (id, data) = &blobs[position];
        for index in chunks {
            let chunk = data.slice(get_byte_range(index..index + 1, id.size_bytes));
            harness.deliver_message(peer, Message::Data((digest, index), chunk));
        }
    }
    order.dedup();
    assert_eq!(order, [0, 1, 2, 3]);
    assert_eq!(harness.count_missing_blobs(), 0);
}

#[test]
fn a_blob_crosses_a_slow_link_about_once() {
    for bytes_per_second in [12_500, 125_000, 1_250_000] {
        let mut harness = Harness::new();
        let (id, data) = build_blob(1, 4_000_000);
        harness.add_need(id, harness.now);
        let (time, transmitted_bytes) =
            harness.transfer_blob(&data, |_, busy_count| bytes_per_second / busy_count);
        assert!(harness.content.is_durable(id.digest));
        assert!(
            transmitted_bytes < 5_000_000,
            "{transmitted_bytes} at {bytes_per_second}"
        );
        assert!(
            time.as_secs_f64() < 5e6 / bytes_per_second as f64,
            "{time:?} at {bytes_per_second}"
        );
    }
}

#[test]
fn a_slow_source_delays_a_blob_by_one_timeout() {
    let mut harness = Harness::new();
    let (id, data) = build_blob(1, 10_000_000);
    harness.load_blob(id, 0);
    let (time, _) = harness.transfer_blob(&data, |peer, _| match peer {
        PartyId(1) => 125_000,
        _ => 50_000_000,
    });
    assert!(time < Duration::from_millis(1200), "{time:?}");
}

#[test]
fn a_volatile_blob_comes_from_its_sources_and_is_served_until_it_is_dropped() {
    let mut harness = Harness::new();
    let ((id, data), source) = (build_blob(1, 200_000), PartyId(2));
    harness.run_event(|content, context| {
        content.fetch_volatile_blob(
            context,
            id,
            PartySet::from_iter([source]),
            Urgency::Ahead(0),
        )
    });
    assert_eq!(harness.count_missing_blobs(), 0);
    assert_eq!(harness.requests, [(source, id.digest, 0..4)]);
    harness.transfer_blob(&data, |_, _| 50_000_000);
    assert_eq!(
        harness.content.poll_event(),
        Some(Event::Loaded(id.digest, data))
    );
    assert!(!harness.content.is_stored(id.digest));

    let fetch = Message::Fetch(id.digest, 3..9, Urgency::Ahead(0));
    harness.deliver_message(PartyId(1), fetch.clone());
    harness.run_event(|content, context| content.drop_volatile_blob(context, id.digest));
    harness.deliver_message(PartyId(1), fetch);
    assert!(matches!(
        harness.messages[..],
        [(_, Message::Data((_, 3), _)), (_, Message::Missing(_))]
    ));
}

#[test]
fn a_reserved_link_carries_only_needed_blobs() {
    let mut harness = Harness::new();
    let [(repaired, _), (needed, data)] = [1, 2].map(|index| build_blob(index, 1));
    harness
        .content
        .reserve_link_until(harness.now + Duration::from_secs(5));
    harness.add_need(repaired, harness.now);
    harness.advance_time(TICK_INTERVAL);
    harness.load_blob(needed, 0);
    let (peer, digest) = harness.take_request();
    harness.deliver_message(peer, Message::Data((digest, 0), data));
    harness.deliver_message(peer, Message::Fetch(digest, 0..1, Urgency::LOWEST));
    assert!(matches!(
        harness.messages[..],
        [(_, Message::Unavailable(_))]
    ));
    harness.advance_time(Duration::from_secs(5));
    assert_eq!(harness.take_request().1, repaired.digest);
}

#[test]
fn an_unreadable_blob_is_kept_and_is_not_reported_as_missing_to_peers() {
    let mut harness = Harness::new();
    let (id, data) = build_blob(1, 100_000);
    harness.run_event(|content, context| {
        let now = context.now;
        content.store_blob(context, id.digest, data.clone(), now)
    });
    harness.add_need(id, harness.now);
    let build_fetch = |chunks| Message::Fetch(id.digest, chunks, Urgency::LOWEST);
    harness.deliver_message(PartyId(1), build_fetch(0..1));
    let failure = Err(ReadError::Failed("input/output error".into()));
    harness.run_event(|content, context| content.handle_read(context, id.digest, failure));
    assert!(matches!(
        harness.messages[..],
        [(_, Message::Unavailable(_))]
    ));
    assert_eq!(harness.take_request().1, id.digest);

    harness.run_event(|content, context| content.handle_read(context, id.digest, Ok(data.clone())));
    assert!(harness.content.is_durable(id.digest));
    assert_eq!(
        (harness.count_missing_blobs(), harness.deletion_count),
        (0, 0)
    );

    // One further read serves both requests.
    harness.deliver_message(PartyId(1), build_fetch(0..1));
    harness.run_event(|content, context| content.handle_read(context, id.digest, Ok(data)));
    harness.deliver_message(PartyId(1), build_fetch(1..2));
    assert!(matches!(
        harness.messages.last(),
        Some((_, Message::Data((_, 1), _)))
    ));
    assert_eq!(harness.read_count, 2);
}

#[test]
fn a_blob_is_lost_only_if_every_peer_says_that_it_has_no_copy() {
    let (id, _) = build_blob(1, 1);
    let missing = Message::Missing(id.digest);
    for (last_answer, is_lost) in [
        (None, false),
        (Some(Message::Unavailable(id.digest)), false),
        (Some(missing.clone()), true),
    ] {
        let mut harness = Harness::new();
        harness.load_blob(id, 0);
        for _ in 0..3000 {
            harness.advance_time(TICK_INTERVAL);
            while let Some((peer, ..)) = harness.requests.pop() {
                if peer != PartyId(3) {
                    harness.deliver_message(peer, missing.clone());
                } else if let Some(answer) = &last_answer {
                    harness.deliver_message(peer, answer.clone());
                }
            }
        }
        assert_eq!(harness.content.is_lost(id.digest), is_lost);
    }
}

#[test]
fn repair_waits_for_an_upload_in_flight() {
    let mut harness = Harness::new();
    let [(uploaded, data), (lost, _)] = [1, 2].map(|index| build_blob(index, 1));
    for id in [uploaded, lost] {
        harness.add_need(id, harness.now + Duration::from_secs(2));
    }
    harness.advance_time(Duration::from_secs(1));
    harness.run_event(|content, context| {
        let now = context.now;
        content.store_blob(context, uploaded.digest, data, now)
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
    harness.add_need(blobs[0].0, harness.now);
    harness.run_event(|content, context| content.sweep_blobs(context, Timestamp(20), false));
    harness.deliver_message(
        PartyId(1),
        Message::Data((blobs[3].0.digest, 0), blobs[3].1.clone()),
    );
    assert_eq!(
        blobs.map(|(id, _)| harness.content.is_durable(id.digest)),
        [true, true, false, false]
    );
}

/// A write that fails in the `fsync` of its directory leaves the file.
#[test]
fn a_sweep_deletes_a_blob_whose_write_has_failed() {
    let mut harness = Harness::new();
    harness.write_outcome = Err(WriteError::DiskFull);
    let (id, data) = build_blob(1, 100);
    harness.run_event(|content, context| {
        content.store_blob_with_priority(context, id.digest, data, Timestamp(1), 0);
    });
    harness.run_event(|content, context| content.sweep_blobs(context, Timestamp(2), false));
    assert_eq!(harness.deletion_count, 1);
}

#[test]
fn a_request_is_replaced_once_when_its_job_becomes_due() {
    let mut harness = Harness::new();
    let ((id, _), source) = (build_blob(1, 200_000), PartyId(2));
    for urgency in [Urgency::Ahead(1), Urgency::InJobOrder(1)] {
        harness.run_event(|content, context| {
            content.fetch_volatile_blob(context, id, PartySet::from_iter([source]), urgency)
        });
        harness.advance_time(3 * TICK_INTERVAL);
        assert_eq!(harness.take_request(), (source, id.digest));
    }
    assert!(matches!(harness.messages[..], [(_, Message::Cancel(..))]));
}

#[test]
fn chunks_are_kept_before_their_manifest_is_read_and_until_it_is_released() {
    let name = "n".repeat(3 << 20);
    let list = ListEncoder::new(3, |_| ("A", name.as_str(), None)).encode_list(None);
    let mut stored = StoredState::default();
    let names = list
        .iter_blobs()
        .map(|(id, _)| BlobName::Content(id.digest));
    stored
        .blobs
        .extend(names.chain([BlobName::Content(Digest([1; 32]))]));
    let (harness, (root, manifest)) = (&mut Harness::new(), list.root);
    let sweep_blobs = |harness: &mut Harness| {
        harness
            .run_event(|content, context| content.sweep_blobs(context, Timestamp(u64::MAX), false));
        (harness.deletion_count, harness.count_missing_blobs())
    };
    harness.content = Content::new(harness.now, &stored);
    let need = Need::from_upload(root);
    (0..2).for_each(|_| harness.content.add_need(need, harness.now, harness.now));
    assert_eq!(sweep_blobs(harness), (0, 1));
    harness.advance_time(TICK_INTERVAL);
    assert_eq!(harness.read_count, 1);
    for (result, expected) in [(Err(ReadError::Corrupted), (0, 1)), (Ok(manifest), (1, 0))] {
        harness.run_event(|content, context| {
            assert!(!content.check_list(context, root));
            content.handle_read(context, root.digest, result)
        });
        assert_eq!(sweep_blobs(harness), expected);
    }
    for expected in [(1, 0), (4, 0)] {
        harness.run_event(|content, context| {
            assert!(content.check_list(context, root));
            content.remove_need(context, need)
        });
        assert_eq!(sweep_blobs(harness), expected);
    }
}

#[test]
fn a_postponed_input_is_requested_only_after_its_postponement() {
    let mut harness = Harness::new();
    let (header, (part, _)) = (Digest([7; 32]), build_blob(1, 100));
    (harness.content).postpone_repair(header, harness.now + Duration::from_secs(1));
    let need = Need::new(BlobKind::Input, part).with_header(header);
    harness.content.add_need(need, harness.now, harness.now);
    harness.run_event(|content, context| content.load_blob(context, part.digest, 0));
    harness.advance_time(Duration::from_millis(900));
    assert_eq!(harness.requests, []);
    harness.advance_time(Duration::from_millis(200));
    assert_eq!(harness.take_request().1, part.digest);
}

#[test]
fn a_derived_blob_is_served_and_written_again_after_a_refused_write() {
    let mut harness = Harness::new();
    let (id, data) = build_blob(1, 100);
    harness.write_outcome = Err(WriteError::DiskFull);
    harness.add_need(id, harness.now);
    harness.run_event(|content, context| content.store_derived_blob(context, id.digest, data));
    harness.deliver_message(PartyId(1), Message::Fetch(id.digest, 0..1, Urgency::LOWEST));
    assert!(matches!(harness.messages[..], [(_, Message::Data(..))]));
    assert_eq!(harness.count_missing_blobs(), 1);
    harness.write_outcome = Ok(());
    harness.advance_time(SCRUB_INTERVAL);
    assert_eq!(harness.count_missing_blobs(), 0);
}

#[test]
fn a_share_is_kept_before_its_header_is_resolved_and_until_that_is_released() {
    let mut harness = Harness::new();
    let [(header, data), (share, share_data)] = [1, 2].map(|index| build_blob(index, 100));
    let (need, absent_share) = (Need::new(BlobKind::Header, header), Digest([3; 32]));
    harness.run_event(|content, context| {
        content.store_blob(context, header.digest, data.clone(), Timestamp(u64::MAX));
        content.store_blob(context, share.digest, share_data, Timestamp::default());
        content.add_need(need, context.now, context.now);
    });
    let sweep_blobs = |harness: &mut Harness| {
        harness
            .run_event(|content, context| content.sweep_blobs(context, Timestamp(u64::MAX), false));
        (harness.deletion_count, harness.count_missing_blobs())
    };
    assert_eq!(sweep_blobs(&mut harness), (0, 1));
    harness.advance_time(TICK_INTERVAL);
    harness.run_event(|content, context| {
        content.handle_read(context, header.digest, Ok(data.clone()));
        let last_event = std::iter::from_fn(|| content.poll_event()).last();
        assert_eq!(last_event, Some(Event::Loaded(header.digest, data)));
        content.resolve_shares(
            context,
            header.digest,
            Some(vec![share.digest, absent_share]),
        );
    });
    assert_eq!(sweep_blobs(&mut harness), (0, 1));
    assert!(harness.content.iter_missing_shares().eq([absent_share]));
    assert_eq!((harness.read_count, harness.requests.len()), (1, 0));
    harness.run_event(|content, context| {
        content.replace_input_pin(header.digest, Timestamp::default());
        content.remove_need(context, need);
    });
    assert_eq!(sweep_blobs(&mut harness), (2, 0));
}
