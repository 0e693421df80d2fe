//! The wall time that a party acts on: its own clock if t peers agree with it, or else the median
//! of a quorum's clocks. With at most t wrong clocks at a time, no party acts on a wrong time.

use std::collections::BTreeMap;
use std::time::Duration;

use quorate_types::ids::PartyId;
use quorate_types::time::Timestamp;

/// Two clocks agree if they differ by at most this, which includes the latency of a heartbeat.
const AGREEMENT_TOLERANCE: Duration = Duration::from_secs(2);
/// A larger difference from the wall time is an error of a clock, and a larger change is a step.
const MAX_CLOCK_ERROR: Duration = Duration::from_secs(5);
/// An error is reported after it has lasted this long. A step of all clocks causes shorter ones.
const REPORT_DELAY: Duration = Duration::from_secs(1);

/// The reading of a wall clock minus this process's monotonic time, in microseconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct ClockOffset(i64);

impl ClockOffset {
    /// Returns the offset of a clock that reads `wall_time` at the monotonic time `now`.
    pub fn new(now: Timestamp, wall_time: Timestamp) -> Self {
        Self(wall_time.0.wrapping_sub(now.0) as i64)
    }

    /// Returns the clock's reading at the monotonic `time`.
    pub fn to_wall_time(self, time: Timestamp) -> Timestamp {
        Timestamp(time.0.saturating_add_signed(self.0))
    }

    /// Returns whether more than skew and latency separate the two offsets.
    pub fn differs_from(self, other: Self) -> bool {
        self.get_distance(other) > MAX_CLOCK_ERROR
    }

    /// Returns the estimate of a peer's clock after a heartbeat, which gives this offset and was in
    /// transit for at most `max_transit_time`. A late heartbeat understates the offset, so the
    /// `previous` estimate, or else the host's clock, changes only as far as the heartbeat proves.
    pub(super) fn estimate_peer_offset(
        self,
        max_transit_time: Option<Duration>,
        previous: Option<Self>,
        host_offset: Self,
    ) -> Option<Self> {
        let Some(time) = max_transit_time else {
            let may_be_late =
                self < host_offset && self.get_distance(host_offset) > AGREEMENT_TOLERANCE;
            return (!may_be_late).then_some(self);
        };
        let max_offset = Self(self.0.saturating_add_unsigned(time.as_micros() as u64));
        Some(previous.unwrap_or(host_offset).clamp(self, max_offset))
    }

    fn get_distance(self, other: Self) -> Duration {
        Duration::from_micros(self.0.abs_diff(other.0))
    }
}

/// The clock of deadlines, series, retention and key epochs. It can step in both directions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct WallClock {
    /// Converts monotonic times.
    pub offset: ClockOffset,
    /// Only this host's clock supports `offset`, so nothing irreversible may follow from it.
    pub is_unconfirmed: bool,
    /// How much later than the wall time deadlines pass.
    pub deadline_delay: Duration,
}

/// Compares this host's clock with those of the peers.
pub struct ClockMonitor {
    party: PartyId,
    threshold: usize,
    host_offset: ClockOffset,
    /// The last offset that other clocks have supported.
    confirmed_offset: Option<ClockOffset>,
    /// Since when each wrong clock has been wrong, or `None` once it is reported.
    errors: BTreeMap<PartyId, Option<Timestamp>>,
}

impl ClockMonitor {
    /// Starts with a host clock that equals the monotonic time.
    pub fn new(party: PartyId, threshold: usize) -> Self {
        Self {
            party,
            threshold,
            host_offset: ClockOffset::default(),
            confirmed_offset: None,
            errors: BTreeMap::new(),
        }
    }

    /// Returns the clock that the party acts on.
    pub fn get_wall_clock(&self) -> WallClock {
        WallClock {
            offset: self.confirmed_offset.unwrap_or(self.host_offset),
            is_unconfirmed: self.confirmed_offset.is_none(),
            deadline_delay: Duration::ZERO,
        }
    }

    /// Records a reading of this host's clock.
    pub fn set_host_offset(&mut self, offset: ClockOffset) {
        self.host_offset = offset;
    }

    /// Returns by how many seconds this host's clock is ahead, or 0 unless it is reported as wrong.
    pub fn get_host_error_seconds(&self) -> i64 {
        match self.errors.get(&self.party) {
            Some(None) => self.compute_error_seconds(self.host_offset),
            _ => 0,
        }
    }

    /// Selects the wall time, given the recent readings of the peers' clocks. Without enough of
    /// them, it advances with the monotonic time.
    pub fn compare_clocks(&mut self, now: Timestamp, mut offsets: Vec<(PartyId, ClockOffset)>) {
        offsets.push((self.party, self.host_offset));
        offsets.sort_by_key(|&(_, offset)| offset);
        let agreeing_count = (offsets.iter())
            .filter(|(_, offset)| offset.get_distance(self.host_offset) <= AGREEMENT_TOLERANCE)
            .count();
        let selected_offset = if agreeing_count > self.threshold {
            self.host_offset
        } else if offsets.len() > 2 * self.threshold {
            offsets[offsets.len() / 2].1
        } else {
            return;
        };
        self.confirmed_offset = Some(selected_offset);
        for (party, offset) in offsets {
            if !offset.differs_from(selected_offset) {
                if self.errors.remove(&party) == Some(None) {
                    tracing::info!(%party, "the clock of a party agrees with the others again");
                }
            } else if (self.errors.entry(party).or_insert(Some(now)))
                .take_if(|since| now - *since >= REPORT_DELAY)
                .is_some()
            {
                let error_seconds = self.compute_error_seconds(offset);
                tracing::warn!(%party, error_seconds, "the clock of a party differs from the others");
            }
        }
    }

    fn compute_error_seconds(&self, offset: ClockOffset) -> i64 {
        (offset.0.saturating_sub(self.get_wall_clock().offset.0) as f64 / 1e6).round() as i64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the selected offset. `offsets_seconds` starts with that of the host.
    fn compare_clocks(
        monitor: &mut ClockMonitor,
        now_seconds: u64,
        offsets_seconds: &[i64],
    ) -> i64 {
        let to_offset = |seconds: &i64| ClockOffset(seconds * 1_000_000);
        monitor.set_host_offset(to_offset(&offsets_seconds[0]));
        let peers = (1..)
            .map(PartyId)
            .zip(offsets_seconds[1..].iter().map(to_offset));
        monitor.compare_clocks(Timestamp(now_seconds * 1_000_000), peers.collect());
        monitor.get_wall_clock().offset.0 / 1_000_000
    }

    #[test]
    fn t_wrong_clocks_never_set_the_time_and_are_reported() {
        for error_seconds in [-900, 900] {
            let monitor = &mut ClockMonitor::new(PartyId(0), 2);
            let offsets = [error_seconds, error_seconds, 0, 0, 0];
            compare_clocks(monitor, 0, &offsets[..4]);
            assert!(monitor.get_wall_clock().is_unconfirmed);
            assert_eq!(compare_clocks(monitor, 1, &offsets), 0);
            assert_eq!(monitor.get_host_error_seconds(), 0);
            assert_eq!(compare_clocks(monitor, 2, &offsets), 0);
            assert_eq!(monitor.get_host_error_seconds(), error_seconds);
            assert_eq!(compare_clocks(monitor, 3, &offsets[..2]), 0);
            assert_eq!(compare_clocks(monitor, 4, &[0; 3]), 0);
            assert_eq!(monitor.get_host_error_seconds(), 0);
        }
    }

    #[test]
    fn common_step_is_followed_in_both_directions() {
        let monitor = &mut ClockMonitor::new(PartyId(0), 2);
        for offset_seconds in [0, 900, -900] {
            assert_eq!(
                compare_clocks(monitor, 0, &[offset_seconds; 3]),
                offset_seconds
            );
        }
    }
}
