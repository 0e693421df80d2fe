//! Carries the frames of a connection between parties as QUIC datagrams with parity, while TCP loses packets.
//!
//! A batch of frames becomes a numbered *block*. Each block travels either as datagrams or on the TCP
//! connection, and the receiver reads them in order. A block that the datagrams do not deliver in time
//! is repeated on TCP, so nothing depends on UDP. The QUIC keys derive from the TLS session, and the QUIC
//! connections end with it. `journal/packet-loss.md` has the measurements.

mod acknowledgement;
mod congestion;
mod endpoint;
mod loss;
mod receive_window;
mod receiver;
mod send_window;
mod sender;
mod shard;

use std::os::fd::OwnedFd;
use std::sync::Arc;

pub(crate) use self::endpoint::DatagramEndpoint;
pub(crate) use self::loss::LinkState;
use self::receiver::BlockReceiver;
use self::sender::BlockSender;
use crate::channel::TrafficCounters;
use crate::connector::Stream;
use crate::tls::SessionKey;

/// The most blocks that a sender has without an acknowledgement, and that a receiver has not read.
const MAX_WINDOW_BLOCK_COUNT: u64 = 1024;
/// The same for their size. It covers 500 Mbit/s to one peer at a round-trip time of 260 ms.
const MAX_WINDOW_BYTES: usize = 16 << 20;

/// The datagrams of both directions of one TCP connection.
pub(crate) struct DatagramPath {
    pub(crate) sender: BlockSender,
    pub(crate) receiver: BlockReceiver,
}

impl DatagramPath {
    /// `socket` is below `stream`, whose handshake must be complete.
    pub(crate) fn new(
        endpoint: &Arc<DatagramEndpoint>,
        stream: &Stream,
        socket: Arc<OwnedFd>,
        link: Arc<LinkState>,
        counters: Arc<TrafficCounters>,
    ) -> Option<Self> {
        let [outbound_key, inbound_key] = SessionKey::export_keys(stream).ok()?;
        Some(Self {
            sender: BlockSender::new(endpoint.clone(), outbound_key, socket, link, counters),
            receiver: BlockReceiver::new(endpoint.clone(), inbound_key),
        })
    }
}
