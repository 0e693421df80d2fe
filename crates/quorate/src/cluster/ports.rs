//! Loopback ports that stay free while their party is stopped.
//!
//! The ports lie outside the ephemeral range, so no outgoing connection takes one. A cursor in a shared
//! file hands them out in rotation, so clusters that start together or later get different ones.

use std::fs::{File, OpenOptions};
use std::io;
use std::net::{Ipv4Addr, SocketAddr, TcpListener, UdpSocket};
use std::ops::RangeInclusive;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};

use super::ClusterError;

const FIRST_PORT: u16 = 10_000;
/// By default, Linux starts its ephemeral range at 32,768, and other systems above that.
const PORT_COUNT: u16 = 22_000;
const MIN_PORT_COUNT: usize = 1000;
const EPHEMERAL_RANGE_PATH: &str = "/proc/sys/net/ipv4/ip_local_port_range";

/// Returns `count` loopback addresses that nothing listens on.
pub fn allocate_addresses(count: usize) -> Result<Vec<SocketAddr>, ClusterError> {
    // Without the cursor, a random start still makes a collision unlikely.
    let cursor_file = lock_cursor_file().ok();
    let mut cursor: [u8; 2] = rand::random();
    if let Some(file) = &cursor_file {
        let _ = file.read_exact_at(&mut cursor, 0);
    }
    let start = u16::from_le_bytes(cursor) % PORT_COUNT;
    let excluded_ports =
        find_excluded_ports(&std::fs::read_to_string(EPHEMERAL_RANGE_PATH).unwrap_or_default());
    let addresses: Vec<_> = (1..=PORT_COUNT)
        .map(|step| {
            SocketAddr::from((
                Ipv4Addr::LOCALHOST,
                FIRST_PORT + (start + step) % PORT_COUNT,
            ))
        })
        .filter(|address| {
            !excluded_ports
                .as_ref()
                .is_some_and(|ports| ports.contains(&address.port()))
        })
        .filter(is_address_free)
        .take(count)
        .collect();
    if let (Some(file), Some(last)) = (&cursor_file, addresses.last()) {
        let _ = file.write_all_at(&(last.port() - FIRST_PORT).to_le_bytes(), 0);
    }
    if addresses.len() < count {
        return Err(ClusterError::NoFreePorts(count));
    }
    Ok(addresses)
}

/// A party binds both the TCP and the UDP port of its address.
fn is_address_free(address: &SocketAddr) -> bool {
    TcpListener::bind(address).is_ok() && UdpSocket::bind(address).is_ok()
}

/// Parses the system's ephemeral range. Returns `None` if avoiding it would leave too few ports.
fn find_excluded_ports(range_text: &str) -> Option<RangeInclusive<u16>> {
    let mut bounds = range_text.split_whitespace().map(str::parse);
    let ports = bounds.next()?.ok()?..=bounds.next()?.ok()?;
    let free_ports = (FIRST_PORT..FIRST_PORT + PORT_COUNT).filter(|port| !ports.contains(port));
    (free_ports.count() >= MIN_PORT_COUNT).then_some(ports)
}

fn lock_cursor_file() -> io::Result<File> {
    let user_id = rustix::process::geteuid().as_raw();
    let file = OpenOptions::new()
        .read(true)
        .write(true)
        .create(true)
        .truncate(false)
        .mode(0o600)
        .custom_flags(rustix::fs::OFlags::NOFOLLOW.bits() as i32)
        .open(std::env::temp_dir().join(format!("quorate-port-cursor-{user_id}")))?;
    if file.metadata()?.uid() != user_id {
        return Err(io::ErrorKind::PermissionDenied.into());
    }
    file.lock()?;
    Ok(file)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn a_lowered_ephemeral_range_is_avoided_if_ports_remain() {
        assert_eq!(find_excluded_ports("16384\t32767\n"), Some(16_384..=32_767));
        assert_eq!(find_excluded_ports("1024\t65535\n"), None);
        assert_eq!(find_excluded_ports(""), None);
    }

    #[test]
    fn an_address_with_a_bound_udp_port_is_not_free() {
        let socket = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
        assert!(!is_address_free(&socket.local_addr().unwrap()));
    }

    #[test]
    fn concurrent_allocations_are_disjoint_although_nothing_listens() {
        let threads: Vec<_> = (0..20)
            .map(|_| std::thread::spawn(|| allocate_addresses(26).unwrap()))
            .collect();
        let addresses: BTreeSet<_> = threads
            .into_iter()
            .flat_map(|thread| thread.join().unwrap())
            .collect();
        assert_eq!(addresses.len(), 20 * 26);
    }
}
