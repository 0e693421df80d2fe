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

/// The statistics that Linux has since 4.6, and therefore for every socket with BBR.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct PathStatistics {
    /// Segments with data, retransmissions included.
    pub(crate) sent_segment_count: u32,
    pub(crate) segment_bytes: u32,
    pub(crate) unsent_bytes: u32,
    /// The minimum of about 5 minutes.
    pub(crate) min_round_trip_time: Duration,
}

/// Panics on a kernel before 4.6.
#[cfg(target_os = "linux")]
pub(crate) fn read_path_statistics(socket: &OwnedFd) -> Option<PathStatistics> {
    use nix::{getsockopt_impl, libc, sockopt_impl};

    /// `tcp_info` of `linux/tcp.h` up to `tcpi_data_segs_out`. The C library's ends earlier.
    type Words = [u32; 40];
    // This is sound for the reasons that `read_statistics` gives.
    sockopt_impl!(TcpInfo, GetOnly, libc::IPPROTO_TCP, libc::TCP_INFO, Words);

    let words = nix::sys::socket::getsockopt(socket, TcpInfo).ok()?;
    let [.., unsent_bytes, min_round_trip_us, _, sent_segment_count] = words;
    Some(PathStatistics {
        sent_segment_count,
        segment_bytes: words[std::mem::offset_of!(libc::tcp_info, tcpi_snd_mss) / 4],
        unsent_bytes,
        min_round_trip_time: Duration::from_micros(min_round_trip_us.into()),
    })
}

#[cfg(not(target_os = "linux"))]
pub(crate) fn read_path_statistics(_: &OwnedFd) -> Option<PathStatistics> {
    None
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
