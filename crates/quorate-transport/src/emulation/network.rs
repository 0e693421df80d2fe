//! One member's view of the emulated network.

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
    /// Indexed by remote member.
    conditions: Vec<Mutex<LinkConditions>>,
}

impl EmulatedNetwork {
    pub(crate) fn open_file(
        path: PathBuf,
        member: MemberId,
        member_count: usize,
    ) -> Result<Self, LinksError> {
        let member = usize::from(member.0);
        let conditions = read_conditions(&path, member, member_count)?;
        let clocks_path = path.with_extension("clocks");
        Ok(Self {
            limiter: Limiter::open_file(&clocks_path, member_count)
                .map_err(attach_path(&clocks_path))?,
            poller: Arc::new(SocketPoller::new().map_err(attach_path(&path))?),
            path,
            member,
            conditions: conditions.into_iter().map(Mutex::new).collect(),
        })
    }

    /// Polls the links file and the sockets, and never returns.
    pub(crate) async fn run_polling(self: Arc<Self>) {
        tokio::join!(self.watch_file(), self.poller.poll_sockets());
    }

    /// Applies every change of the links file.
    async fn watch_file(&self) {
        let mut ticker = create_ticker(POLL_INTERVAL);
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
            match read_conditions(&self.path, self.member, self.conditions.len()) {
                Ok(conditions) => {
                    for (current, changed) in self.conditions.iter().zip(conditions) {
                        *current.lock() = changed;
                    }
                }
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
        if remote >= self.conditions.len() {
            return Err(io::Error::other(
                "the dialer does not use the same links file",
            ));
        }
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
        *self.conditions[remote].lock()
    }
}

fn read_conditions(
    path: &Path,
    member: usize,
    member_count: usize,
) -> Result<Vec<LinkConditions>, LinksError> {
    let links = Links::read_file(path)?;
    if links.get_member_count() != member_count {
        return Err(LinksError::Format);
    }
    let conditions = (0..member_count).map(|remote| LinkConditions {
        outbound: links.get_conditions(member, remote),
        inbound: links.get_conditions(remote, member),
    });
    Ok(conditions.collect())
}
