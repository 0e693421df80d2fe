//! The times of the jobs without faults, with which P3 compares the others.

use std::time::Duration;

use quorate_sim::checker::DueCause;

use super::programs::FIRST_PROGRAM_CLASS;

/// A job starts up to three hops of 150 ms before its last submission returns. A shorter sample
/// measures only how early that was, and can be zero. It then counts from the date of that input.
const MAX_HEAD_START: Duration = Duration::from_millis(450);
/// Programs with equally many rounds differ in their sizes.
const MIN_PROGRAM_SAMPLE_COUNT: usize = 3;

struct Sample {
    class: usize,
    cause: DueCause,
    time: Duration,
    /// From the date of the last input to the result.
    time_since_input: Duration,
}

/// The samples of all classes of jobs.
#[derive(Default)]
pub struct NoFaultTimes(Vec<Sample>);

impl NoFaultTimes {
    pub fn add_sample(
        &mut self,
        class: usize,
        cause: DueCause,
        time: Duration,
        time_since_input: Duration,
    ) {
        // A job that ended before its deadline got its last input from a client that died.
        if cause == DueCause::LastInput || !time.is_zero() {
            self.0.push(Sample {
                class,
                cause,
                time,
                time_since_input,
            });
        }
    }

    pub fn iter_times(&self) -> impl Iterator<Item = Duration> {
        self.0.iter().map(|sample| sample.time)
    }

    /// Returns how many further samples a job of `class` needs to be compared with jobs of its `cause`.
    pub fn count_missing_samples(&self, class: usize, cause: DueCause) -> usize {
        let samples = self.list_samples(class, cause);
        let min_count = match cause {
            DueCause::Deadline => return self.find_time(class, cause).is_none().into(),
            DueCause::LastInput if class < FIRST_PROGRAM_CLASS => 1,
            DueCause::LastInput => MIN_PROGRAM_SAMPLE_COUNT,
        };
        let lacks_own_sample = samples.iter().all(|sample| sample.class != class);
        (min_count.saturating_sub(samples.len())).max(lacks_own_sample.into())
    }

    /// Returns the slowest sample of `class` that became due by `cause`. For a program, the samples
    /// with fewer rounds count too, because more rounds are never faster.
    pub fn find_time(&self, class: usize, cause: DueCause) -> Option<Duration> {
        let samples = self.list_samples(class, cause);
        let slowest = samples.iter().map(|sample| sample.time).max();
        match cause {
            // A job that is due by its deadline is never faster than one that is due by its last input.
            DueCause::Deadline => {
                let own_samples = self.0.iter().filter(|sample| sample.class == class);
                Some(slowest?.max(own_samples.map(|sample| sample.time).max()?))
            }
            DueCause::LastInput if self.count_missing_samples(class, cause) == 0 => {
                let deadline_time = self.find_time(class, DueCause::Deadline);
                let time_since_input =
                    samples.iter().map(|sample| sample.time_since_input).max()?;
                let max_head_start = MAX_HEAD_START.min(deadline_time.unwrap_or(MAX_HEAD_START));
                Some(slowest?.max(time_since_input.min(max_head_start)))
            }
            DueCause::LastInput => self.find_time(class, DueCause::Deadline),
        }
    }

    fn list_samples(&self, class: usize, cause: DueCause) -> Vec<&Sample> {
        let classes = class.min(FIRST_PROGRAM_CLASS)..=class;
        (self.0.iter())
            .filter(|sample| classes.contains(&sample.class) && sample.cause == cause)
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use quorate_sim::checker::DueCause::{Deadline, LastInput};

    use super::*;

    /// Returns the no-fault times of `class`, in milliseconds, for `LastInput` and `Deadline`.
    fn find_times_ms(samples: &[(usize, DueCause, u64)], class: usize) -> [Option<u128>; 2] {
        let mut times = NoFaultTimes::default();
        for &(class, cause, time_ms) in samples {
            let time = Duration::from_millis(time_ms);
            times.add_sample(class, cause, time, time + MAX_HEAD_START);
        }
        [LastInput, Deadline].map(|cause| Some(times.find_time(class, cause)?.as_millis()))
    }

    #[test]
    fn a_report_is_compared_with_those_of_its_size_and_due_cause() {
        let samples = [
            (1, LastInput, 200),
            (1, LastInput, 500),
            (1, Deadline, 700),
            (40, Deadline, 2000),
            (300, Deadline, 0),
        ];
        assert_eq!(find_times_ms(&samples, 1), [Some(500), Some(700)]);
        assert_eq!(find_times_ms(&samples, 40), [Some(2000); 2]);
        assert_eq!(find_times_ms(&samples, 300), [None; 2]);
    }

    #[test]
    fn a_job_that_ends_before_its_last_submission_returns_counts_as_its_head_start() {
        for (deadline_ms, expected_ms) in [(400, 400), (900, 450)] {
            let samples = [(1, LastInput, 0), (1, Deadline, deadline_ms)];
            assert_eq!(find_times_ms(&samples, 1)[0], Some(expected_ms));
        }
    }

    #[test]
    fn a_no_fault_time_never_exceeds_the_time_since_the_date_of_the_last_input() {
        let (mut times, time_since_input) = (NoFaultTimes::default(), Duration::from_millis(200));
        times.add_sample(1, LastInput, Duration::ZERO, time_since_input);
        assert_eq!(times.find_time(1, LastInput), Some(time_since_input));
    }

    #[test]
    fn a_program_is_compared_with_those_of_no_more_rounds() {
        let [short, long] = [1, 2].map(|round_count| FIRST_PROGRAM_CLASS + round_count);
        let samples = [
            (1, Deadline, 9000),
            (short, LastInput, 0),
            (short, LastInput, 460),
            (short, Deadline, 500),
            (long, LastInput, 100),
        ];
        assert_eq!(find_times_ms(&samples, short), [Some(500); 2]);
        assert_eq!(find_times_ms(&samples, long), [Some(460), Some(500)]);
        assert_eq!(find_times_ms(&samples, long + 1), [None; 2]);
    }
}
