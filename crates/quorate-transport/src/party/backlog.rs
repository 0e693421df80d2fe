//! Keeps the data in a bulk connection's socket from flooding a slow link.
//!
//! When a party reserves its link, each peer has tens of kilobytes in its socket, or megabytes if the link has just
//! become slow. They would keep its queue overflowing, and delay the heartbeats and the confirmations of the upload
//! by seconds (`journal/bugs/slow-link-collapses-over-tcp.md`).

use std::os::fd::OwnedFd;
use std::time::{Duration, Instant};

use super::overflow::{MIN_PERIOD, OverflowDetector};
use crate::channel::Channel;
use crate::connection::{BATCH_DURATION, MAX_BATCH_BYTES};
use crate::connector::{Restraint, has_bbr, set_restraint};
use crate::error::ConnectionError;
use crate::tcp_statistics::{PathStatistics, TcpStatistics, read_path_statistics, read_statistics};

/// The time between two samples while the channel is held back, or has data that a client waits for.
const SHORT_SAMPLE_INTERVAL: Duration = BATCH_DURATION.saturating_mul(2);

/// Restrains `socket`, which carries `channel`, while it floods a slow link. Returns if a client waits for a message
/// behind a large throttled backlog. Closing the socket then resets the connection.
pub(super) async fn restrain_backlog(
    socket: Option<&OwnedFd>,
    channel: &Channel,
) -> ConnectionError {
    let Some(socket) = socket else {
        return std::future::pending().await;
    };
    let (mut control, uses_bbr) = (BacklogControl::new(Instant::now()), has_bbr(socket));
    loop {
        if channel.is_held() || channel.has_awaited_data() {
            tokio::time::sleep(SHORT_SAMPLE_INTERVAL).await;
        } else {
            // The only error is the timeout.
            let _ = tokio::time::timeout(MIN_PERIOD, channel.wait_until_held()).await;
        }
        let tcp = read_statistics(socket).unwrap_or_default();
        let path = uses_bbr.then(|| read_path_statistics(socket)).flatten();
        let previous = control.restraint;
        if let Err(error) = control.apply_sample(Instant::now(), channel, tcp, path) {
            let outcome = socket2::SockRef::from(socket).set_linger(Some(Duration::ZERO));
            return outcome.map_or_else(Into::into, |()| error);
        }
        if control.restraint != previous
            && let Err(error) = set_restraint(socket, control.restraint, uses_bbr)
        {
            static WARNING: std::sync::Once = std::sync::Once::new();
            WARNING.call_once(|| {
                tracing::warn!(%error, "cannot limit a socket on a slow link; net.ipv4.tcp_allowed_congestion_control must list reno")
            });
        }
    }
}

struct BacklogControl {
    restraint: Restraint,
    detector: OverflowDetector,
}

impl BacklogControl {
    fn new(now: Instant) -> Self {
        Self {
            restraint: Restraint::None,
            detector: OverflowDetector::new(now),
        }
    }

    /// Updates the restraint, or fails if the backlog has to be discarded. Only a socket with BBR has a `path`.
    fn apply_sample(
        &mut self,
        now: Instant,
        channel: &Channel,
        tcp: TcpStatistics,
        path: Option<PathStatistics>,
    ) -> Result<(), ConnectionError> {
        if tcp.unacknowledged_bytes == 0 {
            channel.record_empty_socket();
        }
        let is_held = channel.is_held();
        let may_throttle = is_held && !channel.has_awaited_data();
        if let Some(path) = path.filter(|_| may_throttle) {
            self.detector.record_reserved_loss(tcp, path);
        }
        if self.restraint == Restraint::Throttled {
            if may_throttle {
                return Ok(());
            }
            if is_held && tcp.unacknowledged_bytes > MAX_BATCH_BYTES as u64 {
                return Err(ConnectionError::Backlog(tcp.unacknowledged_bytes));
            }
        } else if may_throttle && tcp.lost_bytes > 0 {
            self.restraint = Restraint::Throttled;
            return Ok(());
        }
        if let Some(path) = path {
            self.detector.apply_sample(now, tcp, path);
        }
        self.restraint = match self.detector.is_overflowing {
            true => Restraint::LossBased,
            false => Restraint::None,
        };
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use quorate_types::delivery::{Delivery, TrafficClass};

    use super::*;

    /// Returns the restraint after a sample, or `None` if the backlog is discarded.
    fn apply_sample(
        control: &mut BacklogControl,
        channel: &Channel,
        (unacknowledged_bytes, lost_bytes): (u64, u64),
    ) -> Option<Restraint> {
        let tcp = TcpStatistics {
            unacknowledged_bytes,
            lost_bytes,
            round_trip_time: Duration::from_millis(100),
            ..TcpStatistics::default()
        };
        let outcome = control.apply_sample(Instant::now(), channel, tcp, Some(Default::default()));
        outcome.ok().map(|()| control.restraint)
    }

    fn push_awaited_message(channel: &Channel) {
        let delivery = Delivery::Bulk {
            class: TrafficClass::CatchUp,
            priority: 0,
            tag: None,
        };
        channel.push_message(vec![Bytes::from_static(b"list")], delivery);
    }

    fn create_held_channel() -> (BacklogControl, Channel) {
        let channel = Channel::default();
        channel.open_queue();
        channel.set_remote_reservation(true);
        (BacklogControl::new(Instant::now()), channel)
    }

    #[test]
    fn only_a_lossy_backlog_to_a_reserved_link_is_throttled() {
        let cases = [
            (true, false, 1),
            (false, false, 1),
            (true, true, 1),
            (true, false, 0),
        ];
        for size_bytes in [30_000, 500_000] {
            let outcomes = cases.map(|(is_reserved, is_needed, lost_bytes)| {
                let (mut control, channel) = create_held_channel();
                channel.set_remote_reservation(is_reserved);
                channel.set_ignores_reservations(is_needed);
                apply_sample(&mut control, &channel, (size_bytes, lost_bytes))
            });
            let expected = [
                Restraint::Throttled,
                Restraint::None,
                Restraint::None,
                Restraint::None,
            ];
            assert_eq!(outcomes, expected.map(Some), "{size_bytes} bytes");
        }
    }

    #[test]
    fn a_backlog_stays_throttled_until_the_reservation_ends() {
        let (mut control, channel) = create_held_channel();
        for lost_bytes in [1, 50_000, 0] {
            let restraint = apply_sample(&mut control, &channel, (500_000, lost_bytes));
            assert_eq!(restraint, Some(Restraint::Throttled));
        }
        channel.set_remote_reservation(false);
        let restraint = apply_sample(&mut control, &channel, (500_000, 0));
        assert_eq!(restraint, Some(Restraint::LossBased));
    }

    #[test]
    fn an_awaited_message_ends_the_throttling_and_discards_a_large_backlog() {
        for (size_bytes, expected) in [(50_000, Some(Restraint::LossBased)), (500_000, None)] {
            let (mut control, channel) = create_held_channel();
            apply_sample(&mut control, &channel, (size_bytes, size_bytes / 10));
            push_awaited_message(&channel);
            assert_eq!(
                apply_sample(&mut control, &channel, (size_bytes, 1)),
                expected
            );
        }
    }

    #[test]
    fn an_awaited_message_in_the_socket_is_neither_throttled_nor_discarded() {
        let (mut control, channel) = create_held_channel();
        push_awaited_message(&channel);
        let writer = channel.attach_writer();
        for _ in 0..2 {
            channel.fill_batch(&writer, &mut Vec::new(), MAX_BATCH_BYTES);
        }
        let restraints = [(500_000, 1), (0, 0), (30_000, 1)]
            .map(|sizes| apply_sample(&mut control, &channel, sizes).unwrap());
        assert_eq!(
            restraints,
            [Restraint::None, Restraint::None, Restraint::Throttled]
        );
    }
}
