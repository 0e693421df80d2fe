//! Prioritized messages over mutual TLS, with optional link emulation.
//!
//! A [`PartyEndpoint`] keeps a control and a bulk connection to every other party, and accepts
//! clients. A [`ClientEndpoint`] keeps one connection to every party. Messages are opaque bytes, and
//! are lost when a connection fails, a send queue overflows or the sender cancels them.
//! Endpoints with different fingerprints can share one [`Listener`].
//! `docs/design/transport.md` describes the wire format, the timeouts and the limits.

mod chain;
mod chain_upload;
mod channel;
mod client;
mod config;
mod connection;
mod connector;
mod datagrams;
mod descriptors;
mod emulation;
mod error;
mod frame;
mod inbound;
mod listener;
pub mod membership;
mod party;
mod queue;
mod reassembly;
mod releases;
mod tcp_statistics;
mod ticker;
mod tls;

pub use chain::{ChainReader, ChainServer, DownloadLimiter, FetchError, fetch_chain};
pub use chain_upload::{ChainReceiver, upload_chain};
pub use channel::Traffic;
pub use client::{ClientEndpoint, ClientEvent, Dialing};
pub use config::{MAX_CLIENT_CONNECTIONS_PER_MEMBER, MAX_MESSAGE_BYTES, TransportConfig};
pub use descriptors::compute_descriptor_share;
pub use emulation::{LinkChange, LinkSelection, Links, LinksError, PathConditions};
pub use error::{
    HELLO_REFUSAL_REASON, KEY_REFUSAL_REASON, RELEASE_REFUSAL_PREFIX, TransportError,
    WRONG_PARTY_REASON,
};
pub use inbound::InboundFrame;
pub use listener::Listener;
pub use party::{FENCE_REASON, PartyEndpoint, PartyEvent, PeerStatus};
pub use reassembly::decode_stream;
pub use releases::{ReleaseDialer, ReleaseServer};
pub use ticker::create_ticker;
