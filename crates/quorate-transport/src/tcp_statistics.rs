//! What the kernel knows about a TCP connection.

use std::os::fd::OwnedFd;
use std::time::Duration;

/// The kernel's statistics of a TCP socket.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct TcpStatistics {
    pub(crate) retransmission_count: u32,
    pub(crate) round_trip_time: Duration,
    pub(crate) window_bytes: u64,
    pub(crate) unacknowledged_bytes: u64,
    /// The part of `unacknowledged_bytes` that has to be retransmitted.
    pub(crate) lost_bytes: u64,
    /// The time since the received stream last grew.
    pub(crate) receive_pause: Duration,
}

#[cfg(target_os = "linux")]
pub(crate) fn read_statistics(socket: &OwnedFd) -> Option<TcpStatistics> {
    use std::mem::offset_of;

    use nix::libc::{self, tcp_info};
    use nix::{getsockopt_impl, sockopt_impl};

    /// The prefix of `tcp_info` that every kernel has.
    type Words = [u32; offset_of!(tcp_info, tcpi_total_retrans) / 4 + 1];
    // The macro expands to an `unsafe` call that the `unsafe_code` lint does not report. It is sound because the
    // kernel writes at most the size of `Words`, every bit pattern is valid, and nix asserts the written length.
    sockopt_impl!(TcpInfo, GetOnly, libc::IPPROTO_TCP, libc::TCP_INFO, Words);

    let words = nix::sys::socket::getsockopt(socket, TcpInfo).ok()?;
    let get_field = |offset: usize| u64::from(words[offset / 4]);
    let segment_bytes = get_field(offset_of!(tcp_info, tcpi_snd_mss));
    Some(TcpStatistics {
        unacknowledged_bytes: get_field(offset_of!(tcp_info, tcpi_unacked)) * segment_bytes,
        lost_bytes: get_field(offset_of!(tcp_info, tcpi_lost)) * segment_bytes,
        receive_pause: Duration::from_millis(get_field(offset_of!(tcp_info, tcpi_last_data_recv))),
        retransmission_count: *words.last()?,
        round_trip_time: Duration::from_micros(get_field(offset_of!(tcp_info, tcpi_rtt))),
        window_bytes: get_field(offset_of!(tcp_info, tcpi_snd_cwnd)) * segment_bytes,
    })
}

#[cfg(not(target_os = "linux"))]
pub(crate) fn read_statistics(_: &OwnedFd) -> Option<TcpStatistics> {
    None
}
