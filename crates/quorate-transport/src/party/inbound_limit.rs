//! Divides the rate that a slow downlink can take among the peers that send bulk data.

use std::time::{Duration, Instant};

/// A peer is active if it has used half of an equal share during the last such period.
const PERIOD: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Default)]
struct Usage {
    /// The total of the received bytes at the start of the period.
    received_bytes: u64,
    is_active: bool,
}

pub(super) struct InboundLimit {
    period_started_at: Instant,
    /// Indexed by party.
    usages: Vec<Usage>,
}

impl InboundLimit {
    pub(super) fn new(now: Instant, party_count: usize) -> Self {
        Self {
            period_started_at: now,
            usages: vec![Usage::default(); party_count],
        }
    }

    /// Yields each party's share of `bytes_per_second`, given the totals of its `received_bytes`. The active ones
    /// divide all of it. Any other has an equal share of all parties, so the sum stays below twice the limit.
    pub(super) fn divide_rate(
        &mut self,
        now: Instant,
        bytes_per_second: u64,
        received_bytes: impl Iterator<Item = u64>,
    ) -> impl Iterator<Item = u64> {
        let equal_rate = bytes_per_second / self.usages.len() as u64;
        let duration = now - self.period_started_at;
        if duration >= PERIOD {
            self.period_started_at = now;
            for (usage, total_bytes) in self.usages.iter_mut().zip(received_bytes) {
                let size_bytes =
                    total_bytes - std::mem::replace(&mut usage.received_bytes, total_bytes);
                usage.is_active =
                    size_bytes as f64 > equal_rate as f64 * duration.as_secs_f64() / 2.0;
            }
        }
        let active_count = self.usages.iter().filter(|usage| usage.is_active).count();
        self.usages.iter().map(move |usage| match usage.is_active {
            true => bytes_per_second / active_count as u64,
            false => equal_rate,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_peers_that_use_their_shares_divide_the_limit() {
        let start = Instant::now();
        let mut limit = InboundLimit::new(start, 4);
        let mut divide_rate = |period_count, totals: [u64; 4]| {
            let now = start + PERIOD * period_count;
            Vec::from_iter(limit.divide_rate(now, 1200, totals.into_iter()))
        };
        assert_eq!(divide_rate(0, [0; 4]), [300; 4]);
        assert_eq!(divide_rate(1, [0, 150, 150, 10]), [300, 600, 600, 300]);
        assert_eq!(divide_rate(2, [0, 150, 450, 20]), [300, 300, 1200, 300]);
    }
}
