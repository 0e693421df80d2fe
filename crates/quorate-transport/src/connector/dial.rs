//! Connects to whichever address of a host answers first, as in RFC 8305.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use futures_util::stream::{FuturesUnordered, StreamExt};
use tokio::net::TcpStream;

use super::HANDSHAKE_TIMEOUT;

/// The longest time before the next address is tried beside the pending ones.
const MAX_ATTEMPT_DELAY: Duration = Duration::from_millis(250);

/// Connects to one of the `addresses` of a host.
pub(super) async fn connect_host(addresses: &[SocketAddr]) -> io::Result<TcpStream> {
    match addresses {
        [address] => TcpStream::connect(address).await,
        _ => race_addresses(addresses, TcpStream::connect, |_| false).await,
    }
}

/// Returns the first success of `connect_address`, or else the last error, unless an earlier one `is_preferred`.
pub(super) async fn race_addresses<T, E: From<io::Error>, F>(
    addresses: &[SocketAddr],
    connect_address: impl Fn(SocketAddr) -> F,
    is_preferred: impl Fn(&E) -> bool,
) -> Result<T, E>
where
    F: Future<Output = Result<T, E>>,
{
    // The last attempt still gets half of the timeout.
    let attempt_delay =
        MAX_ATTEMPT_DELAY.min(HANDSHAKE_TIMEOUT / 2 / addresses.len().max(1) as u32);
    let (mut attempts, mut addresses) = (FuturesUnordered::new(), addresses.iter());
    let mut last_error = E::from(io::Error::new(
        io::ErrorKind::NotFound,
        "the host has no address",
    ));
    loop {
        if let Some(&address) = addresses.next() {
            attempts.push(connect_address(address));
        }
        tokio::select! {
            outcome = attempts.next() => match outcome {
                Some(Ok(socket)) => return Ok(socket),
                Some(Err(_)) if is_preferred(&last_error) => {}
                Some(Err(error)) => last_error = error,
                None => return Err(last_error),
            },
            () = tokio::time::sleep(attempt_delay), if addresses.len() > 0 => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SILENT_PORT: u16 = 1;
    const CLOSED_PORT: u16 = 2;

    async fn race_ports(ports: &[u16]) -> Result<u16, io::ErrorKind> {
        let addresses = Vec::from_iter(ports.iter().map(|&port| ([127, 0, 0, 1], port).into()));
        let connect_mock = |address: SocketAddr| async move {
            match address.port() {
                SILENT_PORT => std::future::pending().await,
                CLOSED_PORT => Err(io::ErrorKind::ConnectionRefused.into()),
                port => Ok(port),
            }
        };
        race_addresses(&addresses, connect_mock, |_: &io::Error| false)
            .await
            .map_err(|error| error.kind())
    }

    #[tokio::test]
    async fn a_silent_or_closed_address_does_not_block_the_next() {
        assert_eq!(race_ports(&[SILENT_PORT, CLOSED_PORT, 3]).await, Ok(3));
        assert_eq!(
            race_ports(&[CLOSED_PORT; 2]).await,
            Err(io::ErrorKind::ConnectionRefused)
        );
        assert_eq!(race_ports(&[]).await, Err(io::ErrorKind::NotFound));
    }
}
