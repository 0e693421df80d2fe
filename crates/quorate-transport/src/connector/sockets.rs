//! Creates the byte streams below TLS, over real or emulated links.

use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsFd, BorrowedFd};
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};

use quorate_types::ids::MemberId;
use tokio::io::{AsyncRead, AsyncWrite, BufReader};
use tokio::net::TcpStream;
use tokio_util::sync::{CancellationToken, DropGuard};

use super::congestion::CongestionControl;
use super::dial::connect_host;
use crate::datagrams::DatagramEndpoint;
use crate::emulation::{EmulatedNetwork, EmulatedStream};
use crate::error::TransportError;

/// rustls reads 4 KiB at a time, which would cost a system call each.
const READ_BUFFER_BYTES: usize = 128 << 10;

/// The byte stream below TLS.
pub(crate) trait Socket: AsyncRead + AsyncWrite + Unpin + Send {
    /// Returns the TCP socket, unless its link is emulated.
    fn get_real_socket(&self) -> Option<BorrowedFd<'_>>;
}

impl Socket for BufReader<TcpStream> {
    fn get_real_socket(&self) -> Option<BorrowedFd<'_>> {
        Some(self.get_ref().as_fd())
    }
}

impl Socket for EmulatedStream {
    fn get_real_socket(&self) -> Option<BorrowedFd<'_>> {
        None
    }
}

/// Configures the sockets of one member. All endpoints of a [`crate::Listener`] share it.
pub(crate) struct SocketFactory {
    pub(crate) member: MemberId,
    pub(crate) congestion_control: CongestionControl,
    network: Option<Arc<EmulatedNetwork>>,
    datagram_endpoint: OnceLock<Arc<DatagramEndpoint>>,
    _polling: DropGuard,
}

impl SocketFactory {
    pub(crate) fn new(
        member: MemberId,
        links_file: Option<PathBuf>,
        polls_sockets: bool,
    ) -> Result<Arc<Self>, TransportError> {
        let network = links_file
            .map(|path| EmulatedNetwork::open_file(path, member, polls_sockets))
            .transpose()?
            .map(Arc::new);
        let polling = CancellationToken::new();
        if let Some(network) = network.clone().filter(|_| polls_sockets) {
            tokio::spawn((polling.clone()).run_until_cancelled_owned(network.poll_sockets()));
        }
        Ok(Arc::new(Self {
            member,
            congestion_control: CongestionControl::default(),
            network,
            datagram_endpoint: OnceLock::new(),
            _polling: polling.drop_guard(),
        }))
    }

    /// Binds the UDP port `address`, unless the links are emulated and therefore lose no packet.
    pub(crate) fn bind_datagram_port(&self, address: SocketAddr) -> io::Result<()> {
        if self.network.is_none() {
            let endpoint = DatagramEndpoint::bind_address(address)?;
            self.datagram_endpoint.get_or_init(|| Arc::new(endpoint));
        }
        Ok(())
    }

    pub(crate) fn get_datagram_endpoint(&self) -> Option<&Arc<DatagramEndpoint>> {
        self.datagram_endpoint.get()
    }

    /// Connects to `remote` at one of its `addresses`, and also returns that one.
    pub(crate) async fn connect_socket(
        &self,
        remote: MemberId,
        addresses: &[SocketAddr],
    ) -> io::Result<(Box<dyn Socket>, SocketAddr)> {
        if let Some(network) = &self.network {
            network.delay_dial(remote).await;
        }
        let socket = connect_host(addresses).await?;
        let address = socket.peer_addr()?;
        self.configure_socket(&socket)?;
        let socket: Box<dyn Socket> = match &self.network {
            Some(network) => Box::new(network.wrap_dialed_socket(socket, remote).await?),
            None => wrap_real_socket(socket)?,
        };
        Ok((socket, address))
    }

    pub(crate) async fn wrap_accepted_socket(
        &self,
        socket: TcpStream,
    ) -> io::Result<Box<dyn Socket>> {
        self.configure_socket(&socket)?;
        match &self.network {
            Some(network) => Ok(Box::new(network.wrap_accepted_socket(socket).await?)),
            None => wrap_real_socket(socket),
        }
    }

    fn configure_socket(&self, socket: &TcpStream) -> io::Result<()> {
        self.congestion_control.configure_socket(socket.into());
        socket.set_nodelay(true)
    }
}

fn wrap_real_socket(socket: TcpStream) -> io::Result<Box<dyn Socket>> {
    // Unsent data in the kernel can no longer be cancelled or overtaken.
    #[cfg(target_os = "linux")]
    socket2::SockRef::from(&socket).set_tcp_notsent_lowat(32 << 10)?;
    Ok(Box::new(BufReader::with_capacity(
        READ_BUFFER_BYTES,
        socket,
    )))
}
