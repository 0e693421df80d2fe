//! Reads the queues of a connection within this host from the kernel's tables of TCP sockets.

use std::net::{IpAddr, SocketAddr};

pub(crate) const SOCKET_TABLE_PATHS: &[&str] = &["/proc/net/tcp", "/proc/net/tcp6"];

/// Returns how many bytes `sender` has written and `receiver` has not read, or `None` unless the tables
/// at `paths` have both ends.
pub(crate) fn count_unread_bytes(
    paths: &[&str],
    sender: SocketAddr,
    receiver: SocketAddr,
) -> Option<u64> {
    let tables = (paths.iter()).filter_map(|path| std::fs::read_to_string(path).ok());
    let tables = String::from_iter(tables);
    let find_socket = |ends: [SocketAddr; 2]| {
        let ends = ends.map(|end| (end.ip().to_canonical(), end.port()));
        (tables.lines().filter_map(parse_row)).find(|socket| socket.ends == ends)
    };
    Some(
        find_socket([sender, receiver])?.send_queue_bytes
            + find_socket([receiver, sender])?.receive_queue_bytes,
    )
}

struct SocketRow {
    /// The local and the remote address, with their ports.
    ends: [(IpAddr, u16); 2],
    send_queue_bytes: u64,
    receive_queue_bytes: u64,
}

/// The columns are an index, both ends, the state and the queues.
fn parse_row(line: &str) -> Option<SocketRow> {
    let mut columns = line.split_whitespace().skip(1);
    let ends = [parse_end(columns.next()?)?, parse_end(columns.next()?)?];
    let (send_queue, receive_queue) = columns.nth(1)?.split_once(':')?;
    Some(SocketRow {
        ends,
        send_queue_bytes: u64::from_str_radix(send_queue, 16).ok()?,
        receive_queue_bytes: u64::from_str_radix(receive_queue, 16).ok()?,
    })
}

/// An address is printed as 32-bit words in the host's byte order.
fn parse_end(text: &str) -> Option<(IpAddr, u16)> {
    let (address, port) = text.split_once(':')?;
    let mut bytes = hex::decode(address).ok()?;
    for word in bytes.as_chunks_mut().0 {
        *word = u32::from_be_bytes(*word).to_ne_bytes();
    }
    let address = (<[u8; 4]>::try_from(&bytes[..]).map(IpAddr::from))
        .or_else(|_| <[u8; 16]>::try_from(&bytes[..]).map(IpAddr::from));
    let port = u16::from_str_radix(port, 16).ok()?;
    Some((address.ok()?.to_canonical(), port))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The receiver has an IPv6 socket with an IPv4-mapped address, as Java clients do.
    #[test]
    #[cfg(target_endian = "little")]
    fn both_ends_are_found_in_either_address_family() {
        let mapped = "0000000000000000FFFF00000100007F";
        let table = format!(
            "  sl  local_address rem_address   st tx_queue rx_queue tr\n\
             0: 0100007F:0050 0100007F:1000 01 00000100:00000007 00:00000000\n\
             0: {mapped}:1000 {mapped}:0050 01 00000009:00000020 00:00000000\n"
        );
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, table).unwrap();
        let count_bytes = |port| {
            let [sender, receiver] = [80, port].map(|port| ([127, 0, 0, 1], port).into());
            count_unread_bytes(&[file.path().to_str().unwrap()], sender, receiver)
        };
        assert_eq!([0x1000, 0x1001].map(count_bytes), [Some(0x120), None]);
    }
}
