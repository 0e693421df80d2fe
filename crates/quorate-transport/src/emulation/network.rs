//! One member's view of the emulated network.

use std::collections::BTreeMap;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use quorate_types::ids::MemberId;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use super::limiter::Limiter;
use super::links::{Links, LinksError, PathConditions, attach_path};
use super::socket::{LoopbackSocket, SocketPoller};
use super::stream::EmulatedStream;
use crate::ticker::create_ticker;

/// How often the links file, and a cut link, are checked for a change.
pub(super) const POLL_INTERVAL: Duration = Duration::from_millis(40);
/// An endpoint that saves wake-ups checks the file this many times less often.
const SPARSE_POLL_FACTOR: u32 = 20;

/// Both directions of the link to one member.
#[derive(Clone, Copy)]
pub(super) struct LinkConditions {
    pub(super) outbound: PathConditions,
    pub(super) inbound: PathConditions,
}

/// The links of one member, kept equal to the links file.
pub(crate) struct EmulatedNetwork {
    path: PathBuf,
    pub(super) member: usize,
    pub(super) limiter: Limiter,
    poller: Arc<SocketPoller>,
    /// Whether this is one of hundreds of clients on the host, whose polling alone would saturate it.
    pub(crate) saves_wake_ups: bool,
    state: Mutex<LinkState>,
}

struct LinkState {
    links: Links,
    /// Caches the conditions of `links` by remote member.
    conditions: BTreeMap<usize, LinkConditions>,
}

impl LinkState {
    fn read_file(path: &Path) -> Result<Self, LinksError> {
        Ok(Self {
            links: Links::read_file(path)?,
            conditions: BTreeMap::new(),
        })
    }
}

impl EmulatedNetwork {
    pub(crate) fn open_file(path: PathBuf, member: MemberId) -> Result<Self, LinksError> {
        let clocks_path = path.with_extension("clocks");
        Ok(Self {
            state: Mutex::new(LinkState::read_file(&path)?),
            limiter: Limiter::open_file(&clocks_path).map_err(attach_path(&clocks_path))?,
            poller: Arc::new(SocketPoller::new().map_err(attach_path(&path))?),
            saves_wake_ups: false,
            path,
            member: member.0.into(),
        })
    }

    /// Polls the links file and the sockets, and never returns.
    pub(crate) async fn run_polling(self: Arc<Self>) {
        if self.saves_wake_ups {
            return self.watch_file(SPARSE_POLL_FACTOR * POLL_INTERVAL).await;
        }
        tokio::join!(self.watch_file(POLL_INTERVAL), self.poller.poll_sockets());
    }

    /// Applies every change of the links file.
    async fn watch_file(&self, interval: Duration) {
        let mut ticker = create_ticker(interval);
        let mut applied_version = None;
        loop {
            ticker.tick().await;
            let version = (std::fs::metadata(&self.path).ok()).map(|metadata| {
                (
                    metadata.ino(),
                    metadata.len(),
                    metadata.mtime(),
                    metadata.mtime_nsec(),
                )
            });
            if std::mem::replace(&mut applied_version, version) == version {
                continue;
            }
            match LinkState::read_file(&self.path) {
                Ok(state) => *self.state.lock() = state,
                Err(error) => tracing::warn!(%error, "keeping the previous link conditions"),
            }
        }
    }

    /// Takes as long as a TCP handshake with `remote`: one round trip after the link is whole.
    pub(crate) async fn delay_dial(&self, remote: MemberId) {
        loop {
            let LinkConditions { outbound, inbound } = self.get_conditions(remote.0.into());
            if !outbound.is_cut && !inbound.is_cut {
                return tokio::time::sleep(outbound.latency + inbound.latency).await;
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Tells the accepting end which link the socket stands for.
    pub(crate) async fn wrap_dialed_socket(
        self: &Arc<Self>,
        mut socket: TcpStream,
        remote: MemberId,
    ) -> io::Result<EmulatedStream> {
        socket.write_u16_le(self.member as u16).await?;
        self.wrap_socket(socket, remote.0.into())
    }

    /// Reads the index that the dialer sent. It selects the link and authenticates nothing.
    pub(crate) async fn wrap_accepted_socket(
        self: &Arc<Self>,
        mut socket: TcpStream,
    ) -> io::Result<EmulatedStream> {
        let remote = usize::from(socket.read_u16_le().await?);
        self.wrap_socket(socket, remote)
    }

    fn wrap_socket(
        self: &Arc<Self>,
        socket: TcpStream,
        remote: usize,
    ) -> io::Result<EmulatedStream> {
        let socket = LoopbackSocket::new(socket, self.poller.clone())?;
        Ok(EmulatedStream::new(socket, self.clone(), remote))
    }

    pub(super) fn get_conditions(&self, remote: usize) -> LinkConditions {
        let LinkState { links, conditions } = &mut *self.state.lock();
        *conditions.entry(remote).or_insert_with(|| LinkConditions {
            outbound: links.get_conditions(self.member, remote),
            inbound: links.get_conditions(remote, self.member),
        })
    }
}
