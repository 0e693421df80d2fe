//! One member's view of the emulated network.

use std::collections::BTreeMap;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use quorate_types::ids::MemberId;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use super::limiter::Limiter;
use super::links::{Links, LinksError, PathConditions, attach_path};
use super::socket::{LoopbackSocket, SocketPoller};
use super::stream::EmulatedStream;

/// How often the links file, and a cut link, are checked for a change.
pub(super) const POLL_INTERVAL: Duration = Duration::from_millis(40);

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
    /// Whether [`Self::poll_sockets`] runs. That saves wake-ups only for an endpoint that ticks anyway.
    pub(super) polls_sockets: bool,
    state: Mutex<LinkState>,
}

/// The inode, the size and the modification time.
type FileVersion = (u64, u64, i64, i64);

struct LinkState {
    links: Links,
    /// Caches the conditions of `links` by remote member.
    conditions: BTreeMap<usize, LinkConditions>,
    version: Option<FileVersion>,
    checked_at: Instant,
}

impl LinkState {
    fn read_file(path: &Path) -> Result<Self, LinksError> {
        Ok(Self {
            version: read_version(path),
            links: Links::read_file(path)?,
            conditions: BTreeMap::new(),
            checked_at: Instant::now(),
        })
    }

    /// Applies a change of the file, at most once per [`POLL_INTERVAL`].
    fn follow_file(&mut self, path: &Path) {
        if self.checked_at.elapsed() < POLL_INTERVAL {
            return;
        }
        self.checked_at = Instant::now();
        let version = read_version(path);
        if std::mem::replace(&mut self.version, version) != version {
            match Self::read_file(path) {
                Ok(state) => *self = state,
                Err(error) => tracing::warn!(%error, "keeping the previous link conditions"),
            }
        }
    }
}

fn read_version(path: &Path) -> Option<FileVersion> {
    let metadata = std::fs::metadata(path).ok()?;
    Some((
        metadata.ino(),
        metadata.len(),
        metadata.mtime(),
        metadata.mtime_nsec(),
    ))
}

impl EmulatedNetwork {
    pub(crate) fn open_file(
        path: PathBuf,
        member: MemberId,
        polls_sockets: bool,
    ) -> Result<Self, LinksError> {
        let clocks_path = path.with_extension("clocks");
        Ok(Self {
            state: Mutex::new(LinkState::read_file(&path)?),
            limiter: Limiter::open_file(&clocks_path).map_err(attach_path(&clocks_path))?,
            poller: Arc::new(SocketPoller::new().map_err(attach_path(&path))?),
            polls_sockets,
            path,
            member: member.0.into(),
        })
    }

    /// Wakes the readers of the polled sockets, and never returns.
    pub(crate) async fn poll_sockets(self: Arc<Self>) {
        self.poller.poll_sockets().await;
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
        let mut state = self.state.lock();
        state.follow_file(&self.path);
        let LinkState {
            links, conditions, ..
        } = &mut *state;
        *conditions.entry(remote).or_insert_with(|| LinkConditions {
            outbound: links.get_conditions(self.member, remote),
            inbound: links.get_conditions(remote, self.member),
        })
    }
}
