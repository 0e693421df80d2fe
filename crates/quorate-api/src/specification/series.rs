//! The schedule of a recurring job.

use std::time::Duration;

use quorate_types::time::Timestamp;
use serde::{Deserialize, Serialize};

/// The upper bound of [`Series::get_timer_tolerance`].
const MAX_TIMER_TOLERANCE: Duration = Duration::from_secs(5);

/// How a job recurs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Series {
    /// The time between two boundaries. Each boundary starts the period of one occurrence.
    pub period: Duration,
    /// An input is carried into occurrences that open at most this long after its own.
    pub max_input_age: Duration,
    /// Where the boundaries are.
    pub(super) alignment: Alignment,
}

/// Where the period boundaries of a series are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Alignment {
    /// The creation time is the first boundary. Release 0.1.0 created only such series.
    Creation,
    /// The boundaries are the multiples of the period in Unix time.
    Clock,
    /// This time is a boundary, and no occurrence opens before it.
    StartAt(Timestamp),
}

impl Series {
    /// Returns a series whose boundaries are the multiples of `period` in Unix time.
    pub fn new(period: Duration, max_input_age: Duration) -> Self {
        Self {
            period,
            max_input_age,
            alignment: Alignment::Clock,
        }
    }

    /// Makes `start_at` a boundary, before which no occurrence opens.
    pub fn with_start_time(self, start_at: Timestamp) -> Self {
        let alignment = Alignment::StartAt(start_at);
        Self { alignment, ..self }
    }

    /// Makes the creation time the first boundary.
    pub fn with_start_at_creation(self) -> Self {
        let alignment = Alignment::Creation;
        Self { alignment, ..self }
    }

    /// Returns how long before a boundary a timer may fire and still reach the next occurrence.
    pub fn get_timer_tolerance(self) -> Duration {
        MAX_TIMER_TOLERANCE.min(self.period / 4)
    }

    /// Returns the start of the period of the one-based `occurrence`. The first period contains
    /// `created_at`, unless the series starts later.
    pub(super) fn get_period_start(self, created_at: Timestamp, occurrence: u32) -> Timestamp {
        let boundary = match self.alignment {
            Alignment::Creation => created_at,
            Alignment::Clock => Timestamp::default(),
            Alignment::StartAt(start_at) => start_at,
        };
        let skipped_us = self.count_periods(created_at - boundary) * self.get_period_us();
        boundary
            + Duration::from_micros(skipped_us)
            + self.period.saturating_mul(occurrence.saturating_sub(1))
    }

    /// Returns the one-based occurrence that is `elapsed` after the start of the first period.
    pub(super) fn find_occurrence(self, elapsed: Duration) -> Option<u32> {
        u32::try_from(self.count_periods(elapsed))
            .ok()?
            .checked_add(1)
    }

    fn count_periods(self, elapsed: Duration) -> u64 {
        (Timestamp::default() + elapsed).0 / self.get_period_us()
    }

    fn get_period_us(self) -> u64 {
        (Timestamp::default() + self.period).0.max(1)
    }
}
