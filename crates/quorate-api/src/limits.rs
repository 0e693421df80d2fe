//! The limits that parties and clients enforce. `docs/design/jobs.md` lists them.

use std::time::Duration;

/// The longest job name.
pub const MAX_JOB_NAME_BYTES: usize = 64;
/// The most recipients of one job.
pub const MAX_RECIPIENT_COUNT: usize = 128;
/// The largest encoded program.
pub const MAX_PROGRAM_BYTES: u64 = 16 << 20;
/// The largest table of a report, and the largest list that releases up to 0.3.0 stored as one blob.
pub const MAX_COUNTERPARTY_LIST_BYTES: u64 = 160 << 20;
/// The largest chunk or manifest of a counterparty list.
pub const MAX_LIST_CHUNK_BYTES: u64 = 8 << 20;
/// The largest total size of a list's chunks: 1 GiB of text, and the lengths of its cells.
pub const MAX_CHUNKED_LIST_BYTES: u64 = (1 << 30) + (64 << 20);
/// The largest input bundle, all parts together.
pub const MAX_BUNDLE_BYTES: u64 = 192 << 20;
/// The largest encoding of a bundle, with the lengths of its parts.
pub const MAX_TRANSFER_BYTES: u64 = MAX_BUNDLE_BYTES + (4 << 10);
/// The most parts of one input bundle: 256 arrays, their range proof and its witness.
pub const MAX_BUNDLE_PART_COUNT: usize = 256 + 2;
/// The most inputs that one bank can save for one job, replacements included.
pub const MAX_REVISION_COUNT: u32 = 16;
/// The most successful submissions of one bank for one job, repeated amounts included.
pub const MAX_SUBMISSION_COUNT: u32 = 1024;
/// The most bytes of bundles that a party stores for one bank and job, abandoned ones included.
pub const MAX_UPLOADED_BYTES: u64 = 64 * MAX_BUNDLE_BYTES;
/// A smaller bundle counts as this size toward [`MAX_UPLOADED_BYTES`].
pub const MIN_CHARGED_UPLOAD_BYTES: u64 = 1 << 20;
/// The most amendments that start with one occurrence. A further one starts with the next.
pub const MAX_AMENDMENT_COUNT: u32 = 15;
/// The most successful amendment requests for one occurrence, repetitions included.
pub const MAX_AMENDMENT_REQUEST_COUNT: u32 = 16_384;
/// The most restatements of one occurrence. Each lets the correcting bank choose rows to be reported.
pub const MAX_RESTATEMENT_COUNT: u32 = 4;
/// The most jobs that are collecting inputs or running.
pub const MAX_ACTIVE_JOB_COUNT: usize = 1024;
/// The most unanswered requests of one client connection.
pub const MAX_PENDING_REQUEST_COUNT: usize = 4096;
/// The most jobs in one answer to a list request.
pub const MAX_LISTED_JOB_COUNT: usize = 1000;
/// The longest deadline, period or input age.
pub const MAX_DURATION: Duration = Duration::from_secs(366 * 24 * 3600);
/// The shortest period of a series.
pub const MIN_PERIOD: Duration = Duration::from_secs(1);
/// The largest difference between the clocks of a job's creator and a party.
pub const MAX_CLOCK_SKEW: Duration = Duration::from_secs(300);
