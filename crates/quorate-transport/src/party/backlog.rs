//! Cancels the data that TCP still has to deliver to a reserved link.
//!
//! When a link becomes slow, every peer has a window of megabytes in flight on it. Their retransmissions
//! would fill its queue for many seconds (`journal/slow-bank.md`), and only a reset ends them.

use std::os::fd::OwnedFd;
use std::time::Duration;

use crate::channel::Channel;
use crate::connection::{KEEPALIVE_INTERVAL, MAX_BATCH_BYTES};
use crate::error::ConnectionError;
use crate::tcp_statistics::{TcpStatistics, read_statistics};

/// Returns once `socket` floods the link for which `channel` is held back. Closing the socket then resets the
/// connection.
pub(super) async fn discard_backlog(
    socket: Option<&OwnedFd>,
    channel: &Channel,
) -> ConnectionError {
    let Some(socket) = socket else {
        return std::future::pending().await;
    };
    let size_bytes = wait_for_flood(channel, || read_statistics(socket).unwrap_or_default()).await;
    let outcome = socket2::SockRef::from(socket).set_linger(Some(Duration::ZERO));
    outcome.map_or_else(Into::into, |()| ConnectionError::Backlog(size_bytes))
}

/// Returns the size of a backlog that has needed retransmissions for [`KEEPALIVE_INTERVAL`] while `channel` was
/// held back. A fast link delivers it sooner.
async fn wait_for_flood(channel: &Channel, read_statistics: impl Fn() -> TcpStatistics) -> u64 {
    const SAMPLE_COUNT: u32 = 8;
    let mut flooded_count = 0;
    loop {
        if !channel.is_held() {
            flooded_count = 0;
            channel.wait_until_held().await;
        }
        let statistics = read_statistics();
        let is_flooded =
            statistics.lost_bytes > 0 && statistics.unacknowledged_bytes > MAX_BATCH_BYTES as u64;
        flooded_count = if is_flooded { flooded_count + 1 } else { 0 };
        if flooded_count > SAMPLE_COUNT {
            return statistics.unacknowledged_bytes;
        }
        tokio::time::sleep(KEEPALIVE_INTERVAL / SAMPLE_COUNT).await;
    }
}

#[cfg(test)]
mod tests {
    use futures_util::future::join_all;

    use super::*;

    #[tokio::test]
    async fn only_a_large_lossy_backlog_to_a_reserved_link_is_discarded() {
        let is_discarded = async |(is_reserved, is_needed, unacknowledged_bytes, lost_bytes)| {
            let channel = Channel::default();
            channel.set_remote_reservation(is_reserved);
            channel.set_ignores_reservations(is_needed);
            let flood = wait_for_flood(&channel, || TcpStatistics {
                unacknowledged_bytes,
                lost_bytes,
                ..TcpStatistics::default()
            });
            // Timers of the same length keep the outcome independent of the host's load.
            let wait_longer = async {
                for _ in 0..16 {
                    tokio::time::sleep(KEEPALIVE_INTERVAL / 8).await;
                }
            };
            tokio::select! {
                _ = flood => true,
                () = wait_longer => false,
            }
        };
        let cases = [
            (true, false, 500_000, 1),
            (false, false, 500_000, 1),
            (true, true, 500_000, 1),
            (true, false, 50_000, 1),
            (true, false, 500_000, 0),
        ];
        assert_eq!(
            join_all(cases.map(is_discarded)).await,
            [true, false, false, false, false]
        );
    }
}
