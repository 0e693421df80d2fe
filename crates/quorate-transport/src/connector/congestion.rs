//! Selects the congestion control of sockets.

use std::io;
use std::os::fd::OwnedFd;
use std::sync::OnceLock;

use socket2::SockRef;

/// Linux's default, CUBIC, shrinks its window at every lost packet (`journal/congestion-control.md`).
const ALGORITHM: &str = "bbr";

/// Halves its window at a loss. Every Linux kernel has it, but `tcp_allowed_congestion_control` can forbid it.
const LOSS_BASED_ALGORITHM: &str = "reno";
/// A few segments per keepalive interval, so that a throttled connection does not count as silent.
const THROTTLED_BYTES_PER_SECOND: u32 = 4000;

/// How a socket spares a slow link.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Restraint {
    #[default]
    None,
    /// It uses [`LOSS_BASED_ALGORITHM`].
    LossBased,
    /// It also sends at most [`THROTTLED_BYTES_PER_SECOND`], retransmissions included.
    Throttled,
}

/// The congestion control of one endpoint's sockets.
pub(crate) struct CongestionControl {
    algorithm: &'static str,
    /// The first failure. It is kept because the socket that had it may still be open.
    error: OnceLock<String>,
}

impl Default for CongestionControl {
    fn default() -> Self {
        Self {
            algorithm: ALGORITHM,
            error: OnceLock::new(),
        }
    }
}

impl CongestionControl {
    /// Selects the algorithm for `socket`, which keeps the host's default after a failure. Call it
    /// after the TCP handshake, in which the `congctl` of a route overrides the socket option.
    pub(crate) fn configure_socket(&self, socket: SockRef<'_>) {
        if let Err(error) = select_algorithm(&socket, self.algorithm) {
            self.error.get_or_init(|| self.describe_error(&error));
        }
    }

    /// Returns why a socket has kept the host's default algorithm.
    pub(crate) fn get_error(&self) -> Option<&str> {
        self.error.get().map(String::as_str)
    }

    fn describe_error(&self, error: &io::Error) -> String {
        let algorithm = self.algorithm;
        match error.kind() {
            io::ErrorKind::NotFound => format!("the kernel module tcp_{algorithm} is not loaded"),
            io::ErrorKind::PermissionDenied => {
                format!("net.ipv4.tcp_allowed_congestion_control does not list {algorithm}")
            }
            _ => format!("cannot set TCP_CONGESTION to {algorithm}: {error}"),
        }
    }
}

/// Applies `restraint` to `socket`. Only one that started with BBR, as `uses_bbr` says, changes its algorithm.
/// BBR then starts anew, so it does not take the throttled rate for the path's capacity.
pub(crate) fn set_restraint(
    socket: &OwnedFd,
    restraint: Restraint,
    uses_bbr: bool,
) -> io::Result<()> {
    let (algorithm, bytes_per_second) = match restraint {
        Restraint::None => (ALGORITHM, u32::MAX),
        Restraint::LossBased => (LOSS_BASED_ALGORITHM, u32::MAX),
        Restraint::Throttled => (LOSS_BASED_ALGORITHM, THROTTLED_BYTES_PER_SECOND),
    };
    // A change of the algorithm disables pacing, so the rate comes second.
    let outcome = match uses_bbr {
        true => select_algorithm(&socket.into(), algorithm),
        false => Ok(()),
    };
    outcome.and(set_max_pacing_rate(socket, bytes_per_second))
}

#[cfg(target_os = "linux")]
pub(crate) fn has_bbr(socket: &OwnedFd) -> bool {
    (SockRef::from(socket).tcp_congestion())
        .is_ok_and(|name| name.starts_with(ALGORITHM.as_bytes()))
}

#[cfg(not(target_os = "linux"))]
pub(crate) fn has_bbr(_: &OwnedFd) -> bool {
    false
}

#[cfg(target_os = "linux")]
fn set_max_pacing_rate(socket: &OwnedFd, bytes_per_second: u32) -> io::Result<()> {
    use nix::{libc, setsockopt_impl, sockopt_impl};

    // The macro expands to an `unsafe` call that the `unsafe_code` lint does not report. It is sound because the
    // kernel only reads the `u32`.
    sockopt_impl!(
        MaxPacingRate,
        SetOnly,
        libc::SOL_SOCKET,
        libc::SO_MAX_PACING_RATE,
        u32
    );

    Ok(nix::sys::socket::setsockopt(
        socket,
        MaxPacingRate,
        &bytes_per_second,
    )?)
}

#[cfg(not(target_os = "linux"))]
fn set_max_pacing_rate(_: &OwnedFd, _: u32) -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}

#[cfg(target_os = "linux")]
fn select_algorithm(socket: &SockRef<'_>, algorithm: &str) -> io::Result<()> {
    socket.set_tcp_congestion(algorithm.as_bytes())
}

#[cfg(not(target_os = "linux"))]
fn select_algorithm(_: &SockRef<'_>, _: &str) -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn a_socket_returns_to_its_algorithm_after_each_restraint() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let socket: OwnedFd = (std::net::TcpStream::connect(listener.local_addr().unwrap()))
            .unwrap()
            .into();
        CongestionControl::default().configure_socket((&socket).into());
        let get_algorithm = || SockRef::from(&socket).tcp_congestion().unwrap();
        let (uses_bbr, first_algorithm) = (has_bbr(&socket), get_algorithm());
        for restraint in [Restraint::Throttled, Restraint::LossBased] {
            set_restraint(&socket, restraint, uses_bbr).unwrap();
            assert!(!has_bbr(&socket));
            set_restraint(&socket, Restraint::None, uses_bbr).unwrap();
            assert_eq!(get_algorithm(), first_algorithm);
        }
    }

    #[test]
    fn a_missing_algorithm_names_its_kernel_module() {
        let control = CongestionControl {
            algorithm: "missing",
            ..CongestionControl::default()
        };
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        control.configure_socket((&listener).into());
        assert_eq!(
            control.get_error(),
            Some("the kernel module tcp_missing is not loaded")
        );
    }
}
