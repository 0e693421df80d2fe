//! Both windows, joined by a lossy path and a reliable one, under a fake clock.

use std::collections::VecDeque;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::super::receive_window::ReceiveWindow;
use super::super::shard::Shard;
use super::*;
use crate::connection::MAX_BATCH_BYTES;

const STEP: Duration = Duration::from_millis(10);
const LATENCY: Duration = Duration::from_millis(100);

struct Link {
    now: Instant,
    sender: SendWindow,
    receiver: ReceiveWindow,
    random: ChaCha8Rng,
    datagram_bytes: usize,
    /// Of the shards, and of the acknowledgements.
    loss_rates: [f64; 2],
    max_jitter: Duration,
    is_reader_blocked: bool,
    shards: Vec<(Instant, Bytes)>,
    acknowledgements: Vec<(Instant, Bytes)>,
    tcp_blocks: VecDeque<(Instant, (u64, Bytes))>,
    /// The blocks that have not been read, with the times at which they were pushed.
    expected_blocks: VecDeque<(Instant, Bytes)>,
    tcp_count: usize,
    /// The time that each block took.
    delays: Vec<Duration>,
}

impl Link {
    fn new(seed: u64, loss_rate: f64) -> Self {
        let mut sender = SendWindow::default();
        sender.set_round_trip_time(Some(2 * LATENCY));
        Self {
            now: Instant::now(),
            sender,
            receiver: ReceiveWindow::default(),
            random: ChaCha8Rng::seed_from_u64(seed),
            datagram_bytes: 1400,
            loss_rates: [loss_rate; 2],
            max_jitter: Duration::ZERO,
            is_reader_blocked: false,
            shards: Vec::new(),
            acknowledgements: Vec::new(),
            tcp_blocks: VecDeque::new(),
            expected_blocks: VecDeque::new(),
            tcp_count: 0,
            delays: Vec::new(),
        }
    }

    /// Pushes a block of a random size in each of `step_count` steps, if there is room.
    fn send_blocks(&mut self, step_count: usize) {
        for _ in 0..step_count {
            if self.sender.has_room(usize::MAX) {
                let max_bytes = MAX_BATCH_BYTES >> self.random.random_range(0..10);
                let mut data = vec![0; self.random.random_range(1..=max_bytes)];
                self.random.fill(&mut data[..]);
                self.expected_blocks
                    .push_back((self.now, data.clone().into()));
                self.sender.push_block(self.now, data.into(), true);
            }
            self.advance_time();
        }
    }

    fn finish_blocks(&mut self) {
        (0..200).for_each(|_| self.advance_time());
        assert_eq!((self.expected_blocks.len(), self.sender.size_bytes), (0, 0));
    }

    /// Returns when a datagram in `direction` arrives, unless it is lost.
    fn draw_arrival(&mut self, direction: usize) -> Option<Instant> {
        let time = self.now + LATENCY + self.max_jitter.mul_f64(self.random.random());
        (!self.random.random_bool(self.loss_rates[direction])).then_some(time)
    }

    fn advance_time(&mut self) {
        while let Some(block) = self.sender.take_tcp_block(self.now) {
            self.tcp_blocks.push_back((self.now + LATENCY, block));
            self.tcp_count += 1;
        }
        while let Some(transmission) = self.sender.take_transmission(self.now, self.datagram_bytes)
        {
            for datagram in transmission.encode_datagrams(false) {
                let arrival = self
                    .draw_arrival(0)
                    .filter(|_| datagram.len() <= self.datagram_bytes);
                self.shards.extend(arrival.zip(Some(datagram)));
            }
        }
        self.now += STEP;
        let now = self.now;
        let shards = Vec::from_iter(self.shards.extract_if(.., |entry| entry.0 <= now));
        for (_, datagram) in &shards {
            self.receiver
                .insert_shard(&Shard::from_datagram(datagram).unwrap());
        }
        if let Some(time) = self.draw_arrival(1).filter(|_| !shards.is_empty()) {
            self.acknowledgements
                .push((time, self.receiver.build_acknowledgement().to_datagram()));
        }
        for (_, datagram) in self.acknowledgements.extract_if(.., |entry| entry.0 <= now) {
            self.sender
                .handle_acknowledgement(now, &Acknowledgement::from_datagram(&datagram).unwrap());
        }
        while !self.is_reader_blocked {
            if let Some(block) = self.receiver.take_block() {
                let (pushed_at, expected) = self.expected_blocks.pop_front().unwrap();
                assert!(block == expected);
                self.delays.push(now - pushed_at);
            } else if let Some((_, (sequence, data))) =
                self.tcp_blocks.pop_front_if(|entry| entry.0 <= now)
            {
                assert!(self.receiver.insert_block(sequence, data.into()));
            } else {
                break;
            }
        }
    }

    fn get_max_delay(&self) -> Duration {
        *self.delays.iter().max().unwrap()
    }
}

#[test]
fn one_percent_of_loss_delays_hardly_any_block() {
    let mut link = Link::new(1, 0.01);
    link.send_blocks(3000);
    link.finish_blocks();
    let delayed_count = link.delays.iter().filter(|&&delay| delay > LATENCY).count();
    assert!(delayed_count < 60, "{delayed_count}");
    assert_eq!(link.tcp_count, 0);
}

#[test]
fn a_burst_of_losses_is_repaired_in_one_round_trip() {
    let mut link = Link::new(1, 1.0);
    link.send_blocks(3);
    link.loss_rates = [0.0; 2];
    link.send_blocks(30);
    link.finish_blocks();
    assert_eq!(
        (link.get_max_delay(), link.tcp_count),
        (3 * LATENCY + 3 * STEP, 0)
    );
}

#[test]
fn a_blocked_direction_costs_one_timeout_and_datagrams_resume_after_it() {
    for loss_rates in [[1.0, 0.0], [0.0, 1.0], [1.0; 2]] {
        let mut link = Link::new(1, 0.0);
        link.send_blocks(50);
        link.loss_rates = loss_rates;
        link.send_blocks(100);
        assert!(link.get_max_delay() <= link.sender.get_timeout() + LATENCY);
        link.delays.clear();
        link.send_blocks(300);
        link.loss_rates = [0.0; 2];
        link.send_blocks(40);
        link.tcp_count = 0;
        link.send_blocks(100);
        link.finish_blocks();
        assert_eq!((link.get_max_delay(), link.tcp_count), (LATENCY, 0));
    }
}

#[test]
fn a_path_that_loses_most_datagrams_is_tried_ever_more_rarely() {
    let mut link = Link::new(1, 0.6);
    link.send_blocks(6000);
    link.finish_blocks();
    let delayed_count = link.delays.iter().filter(|&&delay| delay > LATENCY).count();
    assert!(delayed_count < 600, "{delayed_count}");
}

#[test]
fn a_blocked_reader_keeps_a_bounded_window_and_leaves_the_rest_to_tcp() {
    let mut link = Link::new(1, 0.0);
    link.is_reader_blocked = true;
    let data = Bytes::from(vec![1; MAX_BATCH_BYTES]);
    for _ in 0..400 {
        link.expected_blocks.push_back((link.now, data.clone()));
        link.sender.push_block(link.now, data.clone(), true);
        link.advance_time();
    }
    link.send_blocks(1000);
    let acknowledgement = link.receiver.build_acknowledgement();
    assert_eq!(
        acknowledgement.incomplete_blocks[0].0 as usize,
        MAX_WINDOW_BYTES / MAX_BATCH_BYTES
    );
    link.is_reader_blocked = false;
    link.finish_blocks();
}

#[test]
fn a_block_on_tcp_after_a_gap_is_refused() {
    let mut window = ReceiveWindow::default();
    assert!(!window.insert_block(1, vec![1]));
    assert!(window.insert_block(0, vec![0]) && window.insert_block(0, vec![2]));
    assert_eq!(
        [window.take_block(), window.take_block()],
        [Some(vec![0]), None]
    );
}

#[test]
fn every_block_arrives_once_and_in_order_under_random_faults() {
    for seed in 0..20 {
        let mut link = Link::new(seed, 0.0);
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        for _ in 0..30 {
            link.loss_rates = [(); 2].map(|()| [0.0, 0.02, 0.3, 1.0][random.random_range(0..4)]);
            link.max_jitter = LATENCY * random.random_range(0..3);
            link.datagram_bytes = random.random_range(1000..1500);
            link.is_reader_blocked = random.random_bool(0.1);
            link.sender
                .set_round_trip_time(random.random_bool(0.9).then_some(2 * LATENCY));
            if random.random_bool(0.2) {
                link.sender.move_to_tcp();
                link.sender.failure_count = 0;
            }
            link.send_blocks(random.random_range(1..80));
        }
        link.is_reader_blocked = false;
        link.finish_blocks();
        assert!((1..link.delays.len()).contains(&link.tcp_count));
    }
}
