//! A roster on loopback ports, and endpoints whose events can be awaited.

use std::net::TcpListener;
use std::path::PathBuf;
use std::time::Duration;

use bytes::Bytes;
use ed25519_dalek::SigningKey;
use quorate_transport::{
    LinkChange, LinkSelection, Links, Listener, PartyEndpoint, PartyEvent, TransportConfig,
    TransportError,
};
use quorate_types::delivery::{Delivery, SendTag, TrafficClass};
use quorate_types::ids::{Digest, MemberId, PartyId, PartySet};
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};

const EVENT_TIMEOUT: Duration = Duration::from_secs(60);

pub fn create_key(member: usize) -> SigningKey {
    SigningKey::from_bytes(&[member as u8; 32])
}

pub fn bind_listener() -> TcpListener {
    TcpListener::bind("127.0.0.1:0").expect("a free port")
}

pub fn build_bulk_delivery(priority: u64) -> Delivery {
    Delivery::Bulk {
        class: TrafficClass::Live,
        priority,
        tag: Some(SendTag {
            group: 1,
            sequence: priority,
        }),
    }
}

/// Skips events until `select` accepts one.
pub async fn wait_for_event<E, T>(
    events: &mut UnboundedReceiver<E>,
    mut select: impl FnMut(E) -> Option<T>,
) -> T {
    let search = async {
        loop {
            if let Some(value) = select(events.recv().await.expect("the endpoint is running")) {
                return value;
            }
        }
    };
    tokio::time::timeout(EVENT_TIMEOUT, search)
        .await
        .expect("the event arrives")
}

/// Polls `condition` until it holds.
pub async fn wait_until(mut condition: impl FnMut() -> bool) {
    let poll_condition = async {
        while !condition() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(EVENT_TIMEOUT, poll_condition)
        .await
        .expect("the condition holds");
}

/// Parties and one more member. The ports stay bound while parties restart.
pub struct Cluster {
    listeners: Vec<TcpListener>,
    links_file: Option<PathBuf>,
    directory: tempfile::TempDir,
}

impl Cluster {
    pub fn new(party_count: usize) -> Self {
        Self {
            listeners: (0..party_count).map(|_| bind_listener()).collect(),
            links_file: None,
            directory: tempfile::tempdir().expect("a temporary directory"),
        }
    }

    pub fn with_links(party_count: usize, latency_ms: f64, bandwidth_mbit: Option<f64>) -> Self {
        let cluster = Self::new(party_count);
        let path = cluster.directory.path().join("links.json");
        let links = Links::new(
            party_count,
            party_count + 1,
            latency_ms..=latency_ms,
            bandwidth_mbit,
            1,
        );
        links.write_file(&path).expect("valid links");
        Self {
            links_file: Some(path),
            ..cluster
        }
    }

    pub fn change_links(&self, member: u16, is_one_way: bool, change: LinkChange) {
        let selection = LinkSelection {
            member: MemberId(member),
            peer: None,
            is_one_way,
        };
        Links::change_file(
            self.links_file.as_ref().expect("emulation"),
            selection,
            change,
        )
        .expect("a valid change");
    }

    pub fn build_config(&self, member: usize) -> TransportConfig {
        let format_address =
            |listener: &TcpListener| listener.local_addr().expect("an address").to_string();
        TransportConfig {
            signing_key: create_key(member),
            member_keys: (0..=self.listeners.len())
                .map(|index| {
                    (
                        MemberId(index as u16),
                        create_key(index).verifying_key().to_bytes(),
                    )
                })
                .collect(),
            party_members: (0..self.listeners.len() as u16).map(MemberId).collect(),
            party_addresses: self.listeners.iter().map(format_address).collect(),
            roster_fingerprint: Digest([1; 32]),
            links_file: self.links_file.clone(),
        }
    }

    pub fn start_party(&self, party: usize) -> Party {
        Party::start_endpoint(self.build_config(party), self.clone_listener(party))
    }

    /// Starts a process of `party` that does not listen at the party's address.
    pub fn start_moved_party(&self, party: usize) -> Party {
        Party::start_endpoint(self.build_config(party), bind_listener())
    }

    pub fn clone_listener(&self, party: usize) -> TcpListener {
        self.listeners[party]
            .try_clone()
            .expect("a file descriptor")
    }

    /// Starts all parties and waits until each is connected to all others.
    pub async fn start_parties<const N: usize>(&self) -> [Party; N] {
        let mut parties = std::array::from_fn(|party| self.start_party(party));
        for party in &mut parties {
            let mut peers = PartySet::default();
            while peers.len() < N - 1 {
                peers.insert(party.wait_for_change(true).await);
            }
        }
        parties
    }
}

pub fn start_listener(config: &TransportConfig, socket: TcpListener) -> Listener {
    let member = config.find_own_member().expect("the key of a member");
    Listener::start_accepting(socket, member, config.links_file.clone()).expect("a listener")
}

pub struct Party {
    pub endpoint: PartyEndpoint,
    pub events: UnboundedReceiver<PartyEvent>,
}

impl Party {
    pub fn start_endpoint(config: TransportConfig, listener: TcpListener) -> Self {
        let listener = start_listener(&config, listener);
        Self::attach_endpoint(config, &listener).expect("a valid configuration")
    }

    pub fn attach_endpoint(
        config: TransportConfig,
        listener: &Listener,
    ) -> Result<Self, TransportError> {
        let (sender, events) = unbounded_channel();
        let handle_event = move |event| drop(sender.send(event));
        let endpoint = PartyEndpoint::start_listening(config, listener, handle_event)?;
        Ok(Self { endpoint, events })
    }

    pub fn send_message(&self, receiver: u8, data: impl Into<Bytes>, delivery: Delivery) {
        self.endpoint.send_message(
            PartySet::from_iter([PartyId(receiver)]),
            &[data.into()],
            delivery,
        );
    }

    pub async fn wait_for_change(&mut self, expected: bool) -> PartyId {
        wait_for_event(&mut self.events, |event| match event {
            PartyEvent::ConnectionChange { peer, is_connected } if is_connected == expected => {
                Some(peer)
            }
            _ => None,
        })
        .await
    }

    /// Returns the next message. Fails if a connection is lost first.
    pub async fn receive_message(&mut self) -> (PartyId, Bytes) {
        wait_for_event(&mut self.events, |event| match event {
            PartyEvent::Message { from, frame } => Some((from, frame.into_bytes())),
            PartyEvent::ConnectionChange {
                peer,
                is_connected: false,
            } => panic!("lost {peer}"),
            _ => None,
        })
        .await
    }
}
