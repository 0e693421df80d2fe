//! Delays, limits and drops the packets of each member's TUN device, on a thread per device.

use std::collections::BTreeMap;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use quorate::cluster::{Links, PathConditions};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rustix::event::{PollFd, PollFlags, poll};
use tun_rs::SyncDevice;

use super::MTU_BYTES;
use crate::measurement::Measurement;

/// A packet that would wait longer in the first-in, first-out queue of a cap is dropped.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(100);
const LINKS_POLL_INTERVAL: Duration = Duration::from_millis(40);
/// A busy thread handles the packets of this interval together.
const MIN_SLEEP_DURATION: Duration = Duration::from_micros(250);
const MAX_READ_COUNT: usize = 256;
const IPV4_HEADER_BYTES: usize = 20;
const UDP_PROTOCOL: u8 = 17;

/// The UDP packets that a firewall drops.
#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum UdpBlock {
    /// Those of both directions of every link
    Both,
    /// Those from each organization to the later ones
    OneWay,
}

struct ForwarderState {
    started_at: Instant,
    links_path: PathBuf,
    loss_probability: f64,
    /// With the time from which it applies.
    udp_block: Mutex<Option<(UdpBlock, Instant)>>,
    /// By member, the time until which its inbound cap is in use.
    inbound_clocks: Vec<Mutex<Duration>>,
    is_stopped: AtomicBool,
    packet_count: AtomicU64,
    udp_count: AtomicU64,
    overflow_count: AtomicU64,
}

/// The threads of all devices. Dropping it ends them, which deletes the devices.
pub struct Forwarder {
    state: Arc<ForwarderState>,
    threads: Vec<JoinHandle<anyhow::Result<()>>>,
}

impl Forwarder {
    /// `devices` are indexed by member.
    pub(super) fn start_threads(
        devices: Vec<SyncDevice>,
        links_path: PathBuf,
        loss_percent: f64,
        seed: u64,
    ) -> io::Result<Self> {
        let state = Arc::new(ForwarderState {
            started_at: Instant::now(),
            links_path,
            loss_probability: loss_percent / 100.0,
            udp_block: Mutex::default(),
            inbound_clocks: devices.iter().map(|_| Mutex::default()).collect(),
            is_stopped: AtomicBool::new(false),
            packet_count: AtomicU64::new(0),
            udp_count: AtomicU64::new(0),
            overflow_count: AtomicU64::new(0),
        });
        let threads = devices.into_iter().enumerate().map(|(member, device)| {
            let mut random = ChaCha8Rng::seed_from_u64(seed);
            random.set_stream(member as u64);
            let uplink = Uplink {
                member,
                device,
                random,
                paths: Vec::new(),
                udp_block: None,
                clocks: vec![Duration::ZERO; state.inbound_clocks.len()],
                packets: BTreeMap::new(),
                packet_count: 0,
                state: state.clone(),
            };
            (std::thread::Builder::new().name("packets".into())).spawn(|| uplink.forward_packets())
        });
        Ok(Self {
            threads: threads.collect::<io::Result<_>>()?,
            state,
        })
    }

    /// Drops the packets of `block` from `time` on.
    pub fn block_udp(&self, block: UdpBlock, time: Instant) {
        *self.state.udp_block.lock() = Some((block, time));
    }

    /// Records the shares of all packets that were UDP, and that a full queue has dropped.
    pub fn measure_packets(&self, measurement: &mut Measurement) {
        let state = &self.state;
        let total = state.packet_count.load(Ordering::Relaxed) as f64;
        for (name, count) in [
            ("udp_percent", &state.udp_count),
            ("overflow_percent", &state.overflow_count),
        ] {
            measurement.add_to_mean(name, [100.0 * count.load(Ordering::Relaxed) as f64 / total]);
        }
    }
}

impl Drop for Forwarder {
    fn drop(&mut self) {
        self.state.is_stopped.store(true, Ordering::Relaxed);
        for thread in self.threads.drain(..) {
            if let Ok(Err(error)) = thread.join() {
                eprintln!("the forwarding of packets has failed: {error:#}");
            }
        }
    }
}

struct Packet {
    data: Vec<u8>,
    /// The member whose inbound cap it has yet to pass.
    receiver: Option<usize>,
}

/// The packets that one member sends.
struct Uplink {
    member: usize,
    device: SyncDevice,
    random: ChaCha8Rng,
    /// By receiver.
    paths: Vec<PathConditions>,
    udp_block: Option<UdpBlock>,
    /// By receiver, the time until which the link's cap is in use. The member's own entry is for its outbound cap.
    clocks: Vec<Duration>,
    /// By the time of their next step, and then in the order of sending.
    packets: BTreeMap<(Duration, u64), Packet>,
    packet_count: u64,
    state: Arc<ForwarderState>,
}

impl Uplink {
    fn forward_packets(mut self) -> anyhow::Result<()> {
        let (started_at, mut next_poll_time) = (self.state.started_at, Duration::ZERO);
        while !self.state.is_stopped.load(Ordering::Relaxed) {
            let now = started_at.elapsed();
            if now >= next_poll_time {
                next_poll_time = now + LINKS_POLL_INTERVAL;
                self.read_conditions()?;
            }
            let read_count = self.read_packets(now)?;
            self.advance_packets(now)?;
            if read_count == 0 {
                let next_time = self
                    .packets
                    .keys()
                    .next()
                    .map_or(next_poll_time, |key| key.0.min(next_poll_time));
                let timeout = next_time
                    .saturating_sub(started_at.elapsed())
                    .max(MIN_SLEEP_DURATION);
                match poll(
                    &mut [PollFd::new(&self.device, PollFlags::IN)],
                    Some(&timeout.try_into()?),
                ) {
                    Ok(_) | Err(rustix::io::Errno::INTR) => {}
                    Err(error) => return Err(error.into()),
                }
            } else if read_count < MAX_READ_COUNT {
                std::thread::sleep(MIN_SLEEP_DURATION);
            }
        }
        Ok(())
    }

    fn read_conditions(&mut self) -> anyhow::Result<()> {
        let links = Links::read_file(&self.state.links_path)?;
        self.paths =
            Vec::from_iter((0..self.clocks.len()).map(|to| links.get_conditions(self.member, to)));
        let block = *self.state.udp_block.lock();
        self.udp_block = block.and_then(|(block, time)| (Instant::now() >= time).then_some(block));
        Ok(())
    }

    /// Returns the number of packets that the device had.
    fn read_packets(&mut self, now: Duration) -> io::Result<usize> {
        let (mut buffer, mut read_count, mut udp_count) = ([0; MTU_BYTES], 0, 0);
        while read_count < MAX_READ_COUNT {
            let data = match self.device.recv(&mut buffer) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => break,
                outcome => &mut buffer[..outcome?],
            };
            read_count += 1;
            if let Some(receiver) = reflect_packet(data).filter(|&to| to < self.paths.len()) {
                let is_udp = data[9] == UDP_PROTOCOL;
                udp_count += u64::from(is_udp);
                let is_blocked = (self.udp_block).is_some_and(|block| {
                    is_udp && (block == UdpBlock::Both || receiver > self.member)
                });
                if !is_blocked {
                    self.send_packet(now, receiver, data.to_vec());
                }
            }
        }
        self.state
            .packet_count
            .fetch_add(read_count as u64, Ordering::Relaxed);
        self.state.udp_count.fetch_add(udp_count, Ordering::Relaxed);
        Ok(read_count)
    }

    fn send_packet(&mut self, now: Duration, receiver: usize, data: Vec<u8>) {
        let path = self.paths[receiver];
        let [outbound_mbit, link_mbit, _] = path.bandwidths_mbit;
        let Some(time) = (self.state.pass_cap(
            &mut self.clocks[self.member],
            now,
            outbound_mbit,
            data.len(),
        ))
        .and_then(|time| {
            self.state
                .pass_cap(&mut self.clocks[receiver], time, link_mbit, data.len())
        }) else {
            return;
        };
        if !path.is_cut && !self.random.random_bool(self.state.loss_probability) {
            self.packet_count += 1;
            let receiver = Some(receiver);
            self.packets.insert(
                (time + path.latency, self.packet_count),
                Packet { data, receiver },
            );
        }
    }

    fn advance_packets(&mut self, now: Duration) -> io::Result<()> {
        while let Some(entry) = self
            .packets
            .first_entry()
            .filter(|entry| entry.key().0 <= now)
        {
            let ((time, number), mut packet) = entry.remove_entry();
            let Some(receiver) = packet.receiver.take() else {
                self.device.send(&packet.data)?;
                continue;
            };
            let (state, cap_mbit) = (&self.state, self.paths[receiver].bandwidths_mbit[2]);
            let time = state.pass_cap(
                &mut state.inbound_clocks[receiver].lock(),
                time,
                cap_mbit,
                packet.data.len(),
            );
            self.packets
                .extend(time.map(|time| ((time, number), packet)));
        }
        Ok(())
    }
}

impl ForwarderState {
    /// Returns when a packet that reaches a cap at `time` has passed it, or `None` if its queue is full.
    fn pass_cap(
        &self,
        clock: &mut Duration,
        time: Duration,
        cap_mbit: Option<f64>,
        size_bytes: usize,
    ) -> Option<Duration> {
        let Some(cap_mbit) = cap_mbit else {
            return Some(time);
        };
        if *clock > time + MAX_QUEUE_DELAY {
            self.overflow_count.fetch_add(1, Ordering::Relaxed);
            return None;
        }
        *clock = time.max(*clock)
            + Duration::from_secs_f64(crate::floors::compute_transfer_seconds(
                size_bytes as f64,
                cap_mbit,
            ));
        Some(*clock)
    }
}

/// Turns an IPv4 packet for `10.I.0.J` into one from `10.J.0.I` for its source, and returns J. The same
/// bytes stay at even and at odd offsets, so all checksums stay valid.
fn reflect_packet(data: &mut [u8]) -> Option<usize> {
    let header = data.first_chunk_mut::<IPV4_HEADER_BYTES>()?;
    (header[0] >> 4 == 4).then(|| {
        header.swap(17, 19);
        header[12..].rotate_left(4);
        header[13].into()
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_packet_returns_from_the_address_under_which_its_receiver_knows_its_sender() {
        let mut packet = [&[0x45; 12][..], &[10, 255, 0, 1], &[10, 3, 0, 7]].concat();
        assert_eq!(reflect_packet(&mut packet), Some(7));
        assert_eq!(packet[12..], [10, 7, 0, 3, 10, 255, 0, 1]);
        assert_eq!(reflect_packet(&mut [0x60; 40]), None);
    }
}
