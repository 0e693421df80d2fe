//! Keeps concurrent creations and amendments within the limit of active jobs.
//!
//! A client proposes only after 2t+1 of the n parties have reserved capacity for it. A party reserves at
//! most (2t+1)/n of the free capacity, so all reservations that reach a quorum fit together. It may
//! instead reserve all of it for one request, which then excludes every other quorum.
//! A party that may not know all active jobs reserves provisionally, and one member of the quorum must know them.

use std::collections::BTreeMap;
use std::time::Duration;

use itertools::Itertools;
use quorate_api::job_id::JobId;
use quorate_api::limits::MAX_ACTIVE_JOB_COUNT;
use quorate_api::request::ReservationState;
use quorate_circuit::report::MAX_REPORT_COUNT;
use quorate_types::time::Timestamp;

use crate::directory::{Directory, Job, JobRegister, JobRegisters};
use crate::runs::Runs;

/// A reservation ends after this time unless its job is being decided.
const RESERVATION_TIMEOUT: Duration = Duration::from_secs(15);

#[derive(Clone, Copy)]
struct Reservation {
    job_count: usize,
    is_granted: bool,
    expires_at: Timestamp,
}

/// The reservations whose jobs this party does not count as active yet, by job or series.
#[derive(Default)]
pub(super) struct Reservations(BTreeMap<JobId, Reservation>);

impl Reservations {
    /// Reserves capacity for `id` to count as `job_count` jobs, in place of its earlier reservation.
    /// A proposal cannot be withdrawn, so it keeps at least the capacity that it has.
    pub(super) fn reserve_jobs(
        &mut self,
        now: Timestamp,
        (directory, runs): (&Directory, &Runs),
        id: &JobId,
        job_count: usize,
    ) -> ReservationState {
        let earlier =
            (self.0.remove(id)).filter(|entry| entry.is_granted && is_proposed(directory, id));
        let state = self.add_reservation(now, (directory, runs), id, job_count);
        if let Some(earlier) = earlier {
            let entry = self.0.entry(id.clone()).or_insert(earlier);
            entry.is_granted = true;
            entry.job_count = entry.job_count.max(earlier.job_count);
        }
        state
    }

    fn add_reservation(
        &mut self,
        now: Timestamp,
        (directory, runs): (&Directory, &Runs),
        id: &JobId,
        job_count: usize,
    ) -> ReservationState {
        let added_count = job_count.saturating_sub(count_jobs(directory, id));
        if added_count == 0 {
            return ReservationState::Granted;
        }
        let free_count = count_free_jobs(directory, runs);
        let reserved_count = self.count_reserved_jobs(now, directory);
        let parameters = directory.get_roster().get_parameters();
        let share = free_count * parameters.get_quorum_size() / parameters.party_count;
        let state = if added_count > free_count {
            return ReservationState::Full;
        } else if reserved_count == 0 || reserved_count + added_count <= share {
            ReservationState::Granted
        } else {
            ReservationState::Contended
        };
        let reservation = Reservation {
            job_count,
            is_granted: state == ReservationState::Granted,
            expires_at: now + RESERVATION_TIMEOUT,
        };
        self.0.insert(id.clone(), reservation);
        let is_uncertain = || {
            !directory.has_caught_up(now)
                || reserved_count
                    + added_count
                    + count_unknown_reports(directory, runs)
                    + runs.iter_uncounted_jobs(directory).count()
                    > free_count
        };
        match state {
            ReservationState::Granted if is_uncertain() => ReservationState::Provisional,
            state => state,
        }
    }

    /// Counts the job `id`, for which a quorum has reserved capacity. Returns false if this party has no
    /// record of that. Its own free capacity proves nothing, since a peer may give that to another job.
    pub(super) fn admit_job(&mut self, now: Timestamp, id: &JobId) -> bool {
        let entry = self.0.get_mut(id).filter(|entry| now < entry.expires_at);
        entry.map(|entry| entry.is_granted = true).is_some()
    }

    /// Drops the reservations that have ended, and returns the number of jobs that the granted ones add.
    fn count_reserved_jobs(&mut self, now: Timestamp, directory: &Directory) -> usize {
        let mut reserved_count = 0;
        self.0.retain(|id, entry| {
            let added_count = entry.job_count.saturating_sub(count_jobs(directory, id));
            let is_kept = added_count > 0 && (now < entry.expires_at || is_proposed(directory, id));
            reserved_count += added_count * usize::from(is_kept && entry.is_granted);
            is_kept
        });
        reserved_count
    }
}

fn is_proposed(directory: &Directory, id: &JobId) -> bool {
    let key = id.to_register_key(JobRegister::Definition);
    directory.get_registers().is_pending(&key)
}

/// Returns the number of jobs in memory that the job, or the last occurrence of the series, `id` has.
fn count_opened_jobs(directory: &Directory, id: &JobId) -> usize {
    let last = directory.iter_occurrences(id).next_back().map(|(id, _)| id);
    let id = last.unwrap_or(id);
    (directory.get_job(id)).map_or(0, |_| directory.iter_reports(id).count().max(1))
}

/// Like [`count_opened_jobs`], with the reports that amendments give to later occurrences.
fn count_jobs(directory: &Directory, id: &JobId) -> usize {
    count_opened_jobs(directory, id).max(directory.count_amended_reports(id))
}

/// Returns how many more jobs the unended ones can count as, once this party knows their programs.
fn count_unknown_reports(directory: &Directory, runs: &Runs) -> usize {
    let jobs = (runs.iter_active_jobs()).filter_map(|id| directory.get_job(id));
    let may_be_set = |job: &&Job| {
        job.get_report().is_none()
            && !job.is_program_known()
            && job.instance.get_specification().is_report()
    };
    let jobs = jobs.chain(runs.iter_uncounted_jobs(directory));
    jobs.filter(may_be_set)
        .unique_by(|job| job.get_id())
        .count()
        * (MAX_REPORT_COUNT - 1)
}

/// A series counts as its largest occurrence that is active or that an amendment has defined.
fn count_free_jobs(directory: &Directory, runs: &Runs) -> usize {
    let occurrences = (runs.iter_counted_jobs(directory))
        .map(|id| id.with_report(None))
        .dedup_with_count();
    let open_series = (directory.iter_open_jobs().map(|(id, _)| id))
        .filter(|id| id.get_occurrence().is_some() && id.get_report().is_none())
        .filter(|id| !directory.has_series_ended(id))
        .map(|id| (count_jobs(directory, &id.with_occurrence(None)), id.clone()));
    let mut job_counts = BTreeMap::new();
    for (job_count, id) in occurrences.chain(open_series) {
        let largest_count = job_counts.entry(id.with_occurrence(None)).or_insert(0);
        *largest_count = job_count.max(*largest_count);
    }
    MAX_ACTIVE_JOB_COUNT.saturating_sub(job_counts.values().sum())
}
