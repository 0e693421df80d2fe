use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use quorate_types::delivery::TrafficClass;

use super::*;
use crate::error::ConnectionError;
use crate::reassembly::{Reassembler, Received};

/// A queue and the reassembler at the other end of its connection.
#[derive(Default)]
struct Pipe {
    queue: SendQueue,
    reassembler: Reassembler,
}

impl Pipe {
    fn push_bulk(&mut self, data: impl Into<Bytes>, class: TrafficClass, priority: u64) -> usize {
        let tag = Some(SendTag {
            group: 1,
            sequence: priority,
        });
        self.queue.push_message(
            vec![data.into()],
            Delivery::Bulk {
                class,
                priority,
                tag,
            },
        )
    }

    async fn transfer_bytes(&mut self, limit_bytes: usize) -> Vec<Bytes> {
        let mut batch = Vec::new();
        self.queue.fill_batch(&mut batch, limit_bytes);
        decode_frames(&mut self.reassembler, &batch).await.unwrap()
    }

    async fn transfer_first_bytes(&mut self, limit_bytes: usize) -> Vec<u8> {
        self.transfer_bytes(limit_bytes)
            .await
            .iter()
            .map(|message| message[0])
            .collect()
    }
}

async fn decode_frames(
    reassembler: &mut Reassembler,
    mut input: &[u8],
) -> Result<Vec<Bytes>, ConnectionError> {
    let mut messages = Vec::new();
    while !input.is_empty() {
        if let (Received::Message(message), _) = reassembler.read_frame(&mut input).await? {
            messages.push(message);
        }
    }
    Ok(messages)
}

#[tokio::test]
async fn urgent_messages_overtake_a_started_one() {
    let mut pipe = Pipe::default();
    pipe.push_bulk(vec![3; 100_000], TrafficClass::Live, 9);
    assert!(pipe.transfer_bytes(20_000).await.is_empty());
    pipe.push_bulk(vec![2; 50_000], TrafficClass::Live, 1);
    pipe.queue
        .push_message(vec![vec![1].into()], Delivery::Control);
    assert_eq!(pipe.transfer_first_bytes(usize::MAX).await, [1, 2, 3]);
    assert_eq!(pipe.queue.get_queued_bytes(), 0);
}

#[tokio::test]
async fn backlogged_classes_get_their_shares_without_credit_for_idle_time() {
    let mut pipe = Pipe::default();
    pipe.push_bulk(vec![0; 5_000_000], TrafficClass::Repair, 0);
    assert_eq!(pipe.transfer_bytes(5_100_000).await.len(), 1);
    for (marker, (class, priority)) in (0..).zip([
        (TrafficClass::Live, 0),
        (TrafficClass::CatchUp, RANGE_PRIORITY + 1),
        (TrafficClass::Repair, 0),
        (TrafficClass::CatchUp, RANGE_PRIORITY),
    ]) {
        for _ in 0..3000 {
            pipe.push_bulk(vec![marker; 1000], class, priority);
        }
    }
    let markers = pipe
        .transfer_first_bytes(3000 * (1000 + HEADER_BYTES))
        .await;
    for (marker, expected_count) in [(0, 600), (1, 350), (2, 50), (3, 2000)] {
        let count = markers.iter().filter(|&&other| other == marker).count();
        assert!(
            count.abs_diff(expected_count) <= 10,
            "class {marker}: {count}"
        );
    }
}

#[tokio::test]
async fn cancellation_frees_the_reassembly_of_started_messages() {
    let mut pipe = Pipe::default();
    for _ in 0..2 * MAX_PARTIAL_MESSAGES {
        pipe.push_bulk(vec![1; 50_000], TrafficClass::Live, 1);
        assert!(pipe.transfer_bytes(1000).await.is_empty());
        pipe.queue.cancel_messages(1, &(0..2));
    }
    pipe.push_bulk(vec![2], TrafficClass::Live, 2);
    pipe.queue.cancel_messages(1, &(0..2));
    pipe.queue.cancel_messages(7, &(0..9));
    assert_eq!(pipe.transfer_first_bytes(usize::MAX).await, [2]);
}

#[tokio::test]
async fn preemption_stays_within_the_reassembly_limit() {
    let mut pipe = Pipe::default();
    let mut received_count = 0;
    for priority in (0..200).rev() {
        pipe.push_bulk(vec![0; 5000], TrafficClass::Live, priority);
        received_count += pipe.transfer_bytes(1000).await.len();
    }
    assert_eq!(
        received_count + pipe.transfer_bytes(usize::MAX).await.len(),
        200
    );
}

#[tokio::test]
async fn a_new_connection_gets_started_messages_from_their_beginning() {
    let mut pipe = Pipe::default();
    let data: Bytes = (0..50_000u32).map(|index| (index % 251) as u8).collect();
    pipe.push_bulk(data.clone(), TrafficClass::Live, 0);
    pipe.transfer_bytes(20_000).await;
    pipe.queue.restart_messages();
    pipe.reassembler = Reassembler::default();
    assert_eq!(pipe.transfer_bytes(usize::MAX).await, [data]);
}

#[test]
fn overflow_drops_the_lowest_priority_of_the_class_furthest_above_its_share() {
    let mut pipe = Pipe::default();
    let data = Bytes::from(vec![0; 100 << 20]);
    assert_eq!(pipe.push_bulk(data.clone(), TrafficClass::Repair, 0), 0);
    let dropped_counts =
        [5, 9, 1, 2].map(|priority| pipe.push_bulk(data.clone(), TrafficClass::Live, priority));
    assert_eq!(dropped_counts, [0, 0, 1, 1]);
    let ranks = pipe
        .queue
        .classes
        .iter()
        .flat_map(|queue| queue.messages.keys());
    assert_eq!(ranks.map(|rank| rank.0).collect::<Vec<_>>(), [1, 2, 5]);
    assert_eq!(pipe.queue.push_message(vec![data; 3], Delivery::Control), 1);
}

#[tokio::test]
async fn random_messages_arrive_intact() {
    let mut generator = ChaCha8Rng::seed_from_u64(1);
    let mut pipe = Pipe::default();
    let (mut expected, mut received) = (Vec::new(), Vec::new());
    for _ in 0..500 {
        let pieces: Vec<Bytes> = (0..generator.random_range(0..4))
            .map(|_| {
                let size_bytes = (1 << generator.random_range(0..16)) - 1;
                (0..size_bytes).map(|_| generator.random::<u8>()).collect()
            })
            .collect();
        expected.push(Bytes::from(pieces.concat()));
        let class = [
            TrafficClass::Live,
            TrafficClass::CatchUp,
            TrafficClass::Repair,
        ][generator.random_range(0..3)];
        pipe.queue.push_message(
            pieces,
            Delivery::Bulk {
                class,
                priority: generator.random(),
                tag: None,
            },
        );
        received.extend(pipe.transfer_bytes(generator.random_range(0..10_000)).await);
    }
    received.extend(pipe.transfer_bytes(usize::MAX).await);
    expected.sort();
    received.sort();
    assert!(received == expected);
}

#[tokio::test]
async fn headers_past_the_reassembly_limits_are_refused() {
    let too_many = (0..=MAX_PARTIAL_MESSAGES as u32)
        .map(|message_id| (message_id, 9, 0))
        .collect();
    let max_bytes = MAX_MESSAGE_BYTES as u32;
    for headers in [
        vec![(1, max_bytes + 1, 0)],
        vec![(1, max_bytes, 0), (2, max_bytes, 0)],
        vec![(1, max_bytes, MAX_CHUNK_BYTES as u32 + 1)],
        vec![(1, 5, 6)],
        vec![(1, 5, 0), (1, 6, 0)],
        too_many,
    ] {
        let mut input = Vec::new();
        for (message_id, message_bytes, chunk_bytes) in headers {
            Header::Chunk {
                message_id,
                message_bytes,
                chunk_bytes,
            }
            .encode_into(&mut input);
        }
        let result = decode_frames(&mut Reassembler::default(), &input).await;
        assert!(
            matches!(result, Err(ConnectionError::Violation(_))),
            "{result:?}"
        );
    }
}

#[tokio::test]
async fn mutated_frames_never_panic_or_yield_more_than_their_size() {
    let mut pipe = Pipe::default();
    let mut original = Vec::new();
    for priority in (0..20).rev() {
        pipe.push_bulk(vec![7; 30], TrafficClass::Live, priority);
        let limit_bytes = original.len() + 30;
        pipe.queue.fill_batch(&mut original, limit_bytes);
    }
    pipe.queue.cancel_messages(1, &(0..5));
    pipe.queue.fill_batch(&mut original, usize::MAX);
    let mut generator = ChaCha8Rng::seed_from_u64(2);
    let mut refused_count = 0;
    for _ in 0..20_000 {
        let mut input = original.clone();
        for _ in 0..generator.random_range(1..4) {
            input[generator.random_range(0..original.len())] = generator.random();
        }
        match decode_frames(&mut Reassembler::default(), &input).await {
            Ok(messages) => assert!(messages.concat().len() < input.len()),
            Err(_) => refused_count += 1,
        }
    }
    assert!((1..20_000).contains(&refused_count));
}
