//! Two parties on loopback, each behind a proxy that can drop and delay UDP.

use std::net::SocketAddr;
use std::sync::atomic::{AtomicU32, Ordering};

use ed25519_dalek::SigningKey;
use quorate_types::delivery::{SendTag, TrafficClass};
use quorate_types::ids::Digest;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tokio::net::{TcpListener, TcpStream, UdpSocket};
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};
use tokio::time::Instant;

use super::*;

const TIMEOUT: Duration = Duration::from_secs(60);
const RECEIVER: PartyId = PartyId(1);
const MESSAGE_BYTES: usize = 100_000;

/// What a test shares with its proxies.
#[derive(Default)]
struct ProxyState {
    /// The percentages of the dropped datagrams to the party behind a proxy, and from it.
    loss_rates: [AtomicU32; 2],
    /// The one-way delay of the datagrams.
    latency_ms: AtomicU32,
    /// The datagrams with QUIC's long header, which only a handshake has.
    handshake_packet_count: AtomicU32,
}

/// Returns a TCP and a UDP socket with the same port.
async fn bind_port() -> (TcpListener, UdpSocket) {
    loop {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        if let Ok(socket) = UdpSocket::bind(listener.local_addr().unwrap()).await {
            return (listener, socket);
        }
    }
}

/// Returns a listener that has both the TCP and the UDP port of its address.
///
/// It cannot take a port from [`bind_port`]: a child process of another test keeps a closed socket bound until its `exec`.
fn start_listener(member: MemberId) -> (Listener, SocketAddr) {
    loop {
        let socket = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let address = socket.local_addr().unwrap();
        let listener = Listener::start_accepting(socket, member, None).unwrap();
        if listener.get_sockets().get_datagram_endpoint().is_some() {
            return (listener, address);
        }
    }
}

async fn start_proxy(target: SocketAddr, state: Arc<ProxyState>) -> SocketAddr {
    let (listener, socket) = bind_port().await;
    let address = listener.local_addr().unwrap();
    socket2::SockRef::from(&socket)
        .set_recv_buffer_size(1 << 20)
        .unwrap();
    tokio::spawn(async move {
        while let Ok((mut inbound, _)) = listener.accept().await {
            tokio::spawn(async move {
                let mut outbound = TcpStream::connect(target).await?;
                tokio::io::copy_bidirectional(&mut inbound, &mut outbound).await
            });
        }
    });
    let (sender, mut delayed_datagrams) = unbounded_channel::<(Instant, Vec<u8>, SocketAddr)>();
    let socket = Arc::new(socket);
    let output_socket = socket.clone();
    tokio::spawn(async move {
        while let Some((time, datagram, destination)) = delayed_datagrams.recv().await {
            if time > Instant::now() {
                tokio::time::sleep_until(time).await;
            }
            output_socket.send_to(&datagram, destination).await.unwrap();
        }
    });
    tokio::spawn(async move {
        let (mut buffer, mut dialer, mut random) =
            ([0; 2000], target, ChaCha8Rng::seed_from_u64(1));
        while let Ok((size_bytes, source)) = socket.recv_from(&mut buffer).await {
            let destination = if source == target {
                dialer
            } else {
                dialer = source;
                target
            };
            (state.handshake_packet_count).fetch_add((buffer[0] >> 7).into(), Ordering::Relaxed);
            let percent = state.loss_rates[usize::from(source == target)].load(Ordering::Relaxed);
            if !random.random_ratio(percent, 100) {
                let latency =
                    Duration::from_millis(state.latency_ms.load(Ordering::Relaxed).into());
                let datagram = buffer[..size_bytes].to_vec();
                sender
                    .send((Instant::now() + latency, datagram, destination))
                    .unwrap();
            }
        }
    });
    address
}

struct Pair {
    /// The sender, and the receiver.
    endpoints: Vec<PartyEndpoint>,
    messages: UnboundedReceiver<Bytes>,
    proxy_state: Arc<ProxyState>,
    message_count: u8,
}

impl Pair {
    async fn start_parties() -> Self {
        let keys = [1, 2].map(|byte| SigningKey::from_bytes(&[byte; 32]));
        let (mut listeners, mut addresses, proxy_state) =
            (Vec::new(), Vec::new(), Arc::<ProxyState>::default());
        for member in [0, 1].map(MemberId) {
            let (listener, address) = start_listener(member);
            listeners.push(listener);
            addresses.push(start_proxy(address, proxy_state.clone()).await.to_string());
        }
        let (sender, messages) = unbounded_channel();
        let endpoints = keys.iter().zip(&listeners).map(|(key, listener)| {
            let config = TransportConfig {
                signing_key: key.clone(),
                member_keys: (0..)
                    .map(MemberId)
                    .zip(keys.iter().map(|key| key.verifying_key().to_bytes()))
                    .collect(),
                party_members: vec![MemberId(0), MemberId(1)],
                party_addresses: addresses.clone(),
                roster_fingerprint: Digest([1; 32]),
                links_file: None,
            };
            let sender = sender.clone();
            let handle_event = move |event| {
                if let PartyEvent::Message { frame, .. } = event {
                    let _ = sender.send(frame.into_bytes());
                }
            };
            PartyEndpoint::start_listening(config, listener, handle_event).unwrap()
        });
        let pair = Self {
            endpoints: endpoints.collect(),
            messages,
            proxy_state,
            message_count: 0,
        };
        // By the second keepalive, the simultaneous dials have been resolved.
        let connection = async {
            while pair.get_status().round_trip_time.is_none() || !pair.get_status().is_connected {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        };
        tokio::time::timeout(TIMEOUT, connection).await.unwrap();
        pair
    }

    fn get_status(&self) -> PeerStatus {
        self.endpoints[0].get_peer_status(RECEIVER)
    }

    fn set_loss_rates(&self, percentages: [u32; 2]) {
        for (rate, percent) in self.proxy_state.loss_rates.iter().zip(percentages) {
            rate.store(percent, Ordering::Relaxed);
        }
    }

    /// Stands for a retransmission of TCP, which loopback does not have.
    fn report_loss(&self) {
        self.endpoints[0].shared.peers[RECEIVER.to_index()]
            .link
            .record_packets(0, true);
    }

    fn send_message(&self, data: Vec<u8>, priority: u64) {
        let delivery = Delivery::Bulk {
            class: TrafficClass::Live,
            priority,
            tag: Some(SendTag {
                group: priority,
                sequence: 0,
            }),
        };
        self.endpoints[0].send_message(PartySet::from_iter([RECEIVER]), &[data.into()], delivery);
    }

    async fn receive_message(&mut self) -> Bytes {
        tokio::time::timeout(TIMEOUT, self.messages.recv())
            .await
            .unwrap()
            .unwrap()
    }

    /// Checks that `count` bulk and control messages arrive whole, once and in the order of their lanes.
    async fn exchange_messages(&mut self, count: u8) {
        let values = Vec::from_iter((0..count).map(|index| self.message_count.wrapping_add(index)));
        self.message_count = self.message_count.wrapping_add(count);
        for &value in &values {
            self.send_message(vec![value; MESSAGE_BYTES], 0);
            self.endpoints[0].send_message(
                PartySet::from_iter([RECEIVER]),
                &[vec![value].into()],
                Delivery::Control,
            );
        }
        let mut lanes = [Vec::new(), Vec::new()];
        for _ in 0..2 * values.len() {
            let message = self.receive_message().await;
            assert!(message.len() == 1 || message == vec![message[0]; MESSAGE_BYTES]);
            lanes[usize::from(message.len() > 1)].push(message[0]);
        }
        assert_eq!(lanes, [values.clone(), values]);
    }

    async fn exchange_until_datagrams_arrive(&mut self) {
        let min_bytes = self.get_status().traffic.datagram_bytes + 5 * MESSAGE_BYTES as u64;
        let exchange = async {
            while self.get_status().traffic.datagram_bytes < min_bytes {
                self.report_loss();
                self.exchange_messages(1).await;
                tokio::time::sleep(Duration::from_millis(5)).await;
            }
        };
        tokio::time::timeout(TIMEOUT, exchange).await.unwrap();
    }
}

#[tokio::test]
async fn datagrams_carry_the_messages_only_after_a_loss() {
    let mut pair = Pair::start_parties().await;
    pair.exchange_messages(30).await;
    assert_eq!(pair.get_status().traffic.datagram_bytes, 0);
    pair.set_loss_rates([3, 3]);
    pair.exchange_until_datagrams_arrive().await;
    pair.exchange_messages(50).await;
}

#[tokio::test]
async fn a_party_behind_a_tcp_proxy_gets_all_messages_after_a_loss() {
    let mut pair = Pair::start_parties().await;
    pair.set_loss_rates([100, 100]);
    pair.report_loss();
    pair.exchange_messages(30).await;
    assert_eq!(pair.get_status().traffic.datagram_bytes, 0);
}

#[tokio::test]
async fn no_message_is_lost_when_either_direction_starts_to_drop_udp() {
    let mut pair = Pair::start_parties().await;
    for percentages in [[100, 0], [0, 100]] {
        pair.exchange_until_datagrams_arrive().await;
        pair.set_loss_rates(percentages);
        pair.exchange_messages(1).await;
        pair.exchange_messages(30).await;
        pair.set_loss_rates([0, 0]);
    }
    pair.exchange_until_datagrams_arrive().await;
}

#[tokio::test]
async fn a_message_in_datagrams_can_be_overtaken_and_cancelled() {
    let mut pair = Pair::start_parties().await;
    pair.set_loss_rates([1, 1]);
    pair.exchange_until_datagrams_arrive().await;
    let sent_bytes = pair.get_status().traffic.sent_bytes;
    pair.send_message(vec![0; 200 << 20], 1);
    let transmission = async {
        while pair.get_status().traffic.sent_bytes < sent_bytes + MESSAGE_BYTES as u64 {
            tokio::task::yield_now().await;
        }
    };
    tokio::time::timeout(TIMEOUT, transmission).await.unwrap();
    pair.exchange_messages(1).await;
    pair.endpoints[0].cancel_sends(PartySet::from_iter([RECEIVER]), 1, 0..1);
    pair.send_message(vec![7], 2);
    assert_eq!(pair.receive_message().await, [7][..]);
}

#[tokio::test]
async fn a_link_without_further_loss_returns_to_tcp() {
    let mut pair = Pair::start_parties().await;
    pair.exchange_until_datagrams_arrive().await;
    let exchange = async {
        let mut previous_bytes = 0;
        while std::mem::replace(
            &mut previous_bytes,
            pair.get_status().traffic.datagram_bytes,
        ) != previous_bytes
        {
            for _ in 0..30 {
                pair.exchange_messages(1).await;
            }
        }
    };
    tokio::time::timeout(TIMEOUT, exchange).await.unwrap();
}

#[tokio::test]
#[ignore = "second tier"]
async fn a_lasting_increase_of_the_latency_replaces_the_quic_connection() {
    let mut pair = Pair::start_parties().await;
    pair.exchange_until_datagrams_arrive().await;
    pair.exchange_until_datagrams_arrive().await;
    let state = pair.proxy_state.clone();
    state.latency_ms.store(40, Ordering::Relaxed);
    state.handshake_packet_count.store(0, Ordering::Relaxed);
    let exchange = async {
        while state.handshake_packet_count.load(Ordering::Relaxed) == 0 {
            pair.report_loss();
            pair.exchange_messages(3).await;
        }
    };
    tokio::time::timeout(TIMEOUT, exchange).await.unwrap();
    pair.exchange_until_datagrams_arrive().await;
}
