//! The order in which jobs get memory. It is the same at every party, and does not change while a
//! plan runs, so the first job always has a quorum.

use std::time::Duration;

use quorate_circuit::Program;
use quorate_types::ids::JobDigest;
use quorate_types::time::Timestamp;

/// How long after its deadline the work for an open job ranks, which is after every due job.
const RANK_DELAY: Duration = Duration::from_secs(24 * 3600);
/// About the rate at which a job processes its vectors.
const BYTES_PER_MICROSECOND: u64 = 20;
/// About the size of a report's vectors.
const BYTES_PER_COUNTERPARTY: u64 = 400;

/// The state of a job, and the time that orders the jobs in that state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Priority {
    /// See [`Self::from_due_time`].
    Due(Timestamp),
    /// The job collects inputs until this deadline.
    Open(Timestamp),
    /// The job has this deadline, and has not opened yet.
    Upcoming(Timestamp),
}

/// The key of the order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct JobPosition {
    /// The primary sort key.
    pub priority: Priority,
    /// Orders the jobs of equal priority.
    pub job: JobDigest,
}

impl Priority {
    /// Delays `due_at` by the size of `program`. A large job therefore yields to smaller ones, but
    /// only to those that are due a bounded time after it.
    pub fn from_due_time(due_at: Timestamp, program: &Program) -> Self {
        Self::Due(due_at + compute_size_delay(program))
    }

    /// Returns whether the job is due.
    pub fn is_due(self) -> bool {
        matches!(self, Self::Due(_))
    }

    /// Returns the priority of the job's tasks and messages.
    pub fn to_rank(self) -> Timestamp {
        match self {
            Self::Due(time) => time,
            Self::Open(deadline) | Self::Upcoming(deadline) => deadline + RANK_DELAY,
        }
    }
}

/// Returns what the job order adds to the due time of a job with `program`.
pub fn compute_size_delay(program: &Program) -> Duration {
    let size_bytes = match program {
        Program::Report(report) => report.counterparty_count as u64 * BYTES_PER_COUNTERPARTY,
        Program::Custom(program) => program.get_vector_bytes(),
        Program::ReportSet(_) => 0,
    };
    Duration::from_micros(size_bytes / BYTES_PER_MICROSECOND)
}

/// Returns what the rank of a dealt job adds to its due time or deadline, so that jobs with the same one
/// keep their order. Each takes two ranks, for its openings and its corrections. The first 12 bits of the digest
/// make ties rare, and reorder only jobs that are due within about 8 ms.
pub(crate) fn compute_order_rank(job: JobDigest) -> u64 {
    2 * u64::from(u16::from_be_bytes([job.0.0[0], job.0.0[1]]) >> 4)
}

#[cfg(test)]
impl JobPosition {
    /// Returns the position of the due job with `index`.
    pub(crate) fn from_index(index: u8) -> Self {
        Self {
            priority: Priority::Due(Timestamp(index.into())),
            job: JobDigest(quorate_types::ids::Digest([index; 32])),
        }
    }
}

#[cfg(test)]
mod tests {
    use quorate_circuit::report::ReportParameters;

    use super::*;

    #[test]
    fn a_large_job_yields_only_to_small_ones_that_are_due_soon_after_it() {
        let get_priority = |time_s: u64, row_count| {
            let program = Program::Report(ReportParameters::new(row_count, 200));
            Priority::from_due_time(Timestamp(time_s * 1_000_000), &program)
        };
        assert!(get_priority(7, 500) < get_priority(0, 400_000));
        assert!(get_priority(0, 400_000) < get_priority(8, 500));
        assert!(get_priority(8, 1_000_000) < Priority::Open(Timestamp(0)));
    }
}
