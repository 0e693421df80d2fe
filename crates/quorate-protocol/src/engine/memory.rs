//! The memory budgets of all jobs together.

use std::sync::{Arc, Weak};

use super::EngineConfig;
use crate::evaluation::PreparedMasks;

/// The fraction of the budget for preparations that no due job waits for. The uploads that arrive
/// meanwhile need memory too.
const BACKGROUND_DIVISOR: usize = 2;
/// The fraction for the segments of open jobs.
const OPEN_JOB_DIVISOR: usize = 2;
/// The fraction for the masks of finished preparations.
const PREPARED_MASK_DIVISOR: usize = 3;

/// The limits and the current use of memory.
#[derive(Default)]
pub(crate) struct MemoryBudget {
    budget_bytes: usize,
    buffer_budget_bytes: usize,
    /// The size of the retained pieces, values and corrections.
    buffered_bytes: usize,
    admission: Admission,
    /// Finished preparations and their due jobs own these.
    prepared_masks: Vec<Weak<PreparedMasks>>,
}

/// The totals of one pass over the jobs in rank order.
#[derive(Clone, Copy, Default)]
pub(crate) struct Admission {
    pub job_count: usize,
    pub admitted_bytes: usize,
    requested_bytes: usize,
    /// How many of `job_count` were admitted regardless of their rank.
    reserved_job_count: usize,
}

/// What a job needs to compute its current stage.
#[derive(Clone, Copy)]
pub(crate) struct MemoryDemand {
    pub size_bytes: usize,
    pub is_background: bool,
    /// Whether a preemption would discard work.
    pub is_evaluating: bool,
}

impl MemoryBudget {
    pub(crate) fn new(config: &EngineConfig) -> Self {
        Self {
            budget_bytes: config.memory_budget_bytes,
            buffer_budget_bytes: config.buffer_budget_bytes,
            ..Self::default()
        }
    }

    pub(crate) fn restart_admission(&mut self) {
        self.admission = Admission::default();
    }

    /// Admits a job regardless of its rank and size. Must precede [`Self::admit_job`] in a pass.
    pub(crate) fn reserve_memory(&mut self, demand: MemoryDemand) {
        let admission = &mut self.admission;
        admission.job_count += 1;
        admission.reserved_job_count += 1;
        admission.requested_bytes += demand.size_bytes;
        admission.admitted_bytes = admission.requested_bytes;
    }

    /// Returns whether the next job in rank order fits. The first job is admitted at every party, so
    /// it always has a quorum. A running job is preempted only at one and a half times the budget,
    /// which avoids repeating work when the order changes slightly.
    pub(crate) fn admit_job(&mut self, demand: MemoryDemand) -> bool {
        let mut limit_bytes = self.budget_bytes;
        if demand.is_background {
            limit_bytes /= BACKGROUND_DIVISOR;
        }
        if demand.is_evaluating {
            limit_bytes = limit_bytes.saturating_add(limit_bytes / 2);
        }
        let admission = &mut self.admission;
        admission.requested_bytes += demand.size_bytes;
        let is_admitted = admission.job_count == admission.reserved_job_count
            || admission.requested_bytes <= limit_bytes;
        if is_admitted {
            admission.job_count += 1;
            admission.admitted_bytes = admission.requested_bytes;
        }
        is_admitted
    }

    pub(crate) fn get_admission(&self) -> Admission {
        self.admission
    }

    /// Returns the memory for the segments of all open jobs.
    pub(crate) fn get_open_job_bytes(&self) -> usize {
        self.budget_bytes / OPEN_JOB_DIVISOR
    }

    /// Returns whether the due jobs leave [`Self::get_open_job_bytes`] free.
    pub(crate) fn admits_open_jobs(&self) -> bool {
        self.admission.requested_bytes <= self.budget_bytes - self.get_open_job_bytes()
    }

    /// Returns the part of the budget that neither admitted jobs nor prepared masks need.
    pub(crate) fn get_free_bytes(&self) -> usize {
        let used_bytes = self.admission.admitted_bytes + self.count_prepared_mask_bytes();
        self.budget_bytes.saturating_sub(used_bytes)
    }

    /// Returns `masks` if they fit, and counts them until they are dropped.
    pub(crate) fn admit_prepared_masks(
        &mut self,
        masks: PreparedMasks,
    ) -> Option<Arc<PreparedMasks>> {
        self.prepared_masks.retain(|masks| masks.strong_count() > 0);
        let total_bytes = self.count_prepared_mask_bytes() + masks.get_size_bytes();
        let is_admitted = total_bytes <= self.budget_bytes / PREPARED_MASK_DIVISOR;
        let masks = is_admitted.then(|| Arc::new(masks))?;
        self.prepared_masks.push(Arc::downgrade(&masks));
        Some(masks)
    }

    pub(crate) fn get_buffered_bytes(&self) -> usize {
        self.buffered_bytes
    }

    /// Starts a new count, to which every job adds its buffers.
    pub(crate) fn reset_buffered_bytes(&mut self) {
        self.buffered_bytes = 0;
    }

    pub(crate) fn add_buffered_bytes(&mut self, size_bytes: usize) {
        self.buffered_bytes += size_bytes;
    }

    pub(crate) fn is_buffer_full(&self) -> bool {
        self.buffered_bytes > self.buffer_budget_bytes
    }

    fn count_prepared_mask_bytes(&self) -> usize {
        let masks = self.prepared_masks.iter().filter_map(Weak::upgrade);
        masks.map(|masks| masks.get_size_bytes()).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn admit_jobs(sizes_bytes: [usize; 3], is_background: bool, is_evaluating: bool) -> [bool; 3] {
        let mut budget = MemoryBudget {
            budget_bytes: 100,
            ..MemoryBudget::default()
        };
        sizes_bytes.map(|size_bytes| {
            budget.admit_job(MemoryDemand {
                size_bytes,
                is_background,
                is_evaluating,
            })
        })
    }

    #[test]
    fn first_job_is_always_admitted_and_no_job_overtakes_a_rejected_one() {
        assert_eq!(admit_jobs([500, 1, 1], false, false), [true, false, false]);
        assert_eq!(admit_jobs([40, 70, 1], false, false), [true, false, false]);
    }

    #[test]
    fn reserved_job_counts_toward_the_budget_but_does_not_displace_the_first_job() {
        let mut budget = MemoryBudget {
            budget_bytes: 100,
            ..MemoryBudget::default()
        };
        let [reserved, first, second] = [90, 20, 1].map(|size_bytes| MemoryDemand {
            size_bytes,
            is_background: false,
            is_evaluating: false,
        });
        budget.reserve_memory(reserved);
        assert!(budget.admit_job(first));
        assert!(!budget.admit_job(second));
    }

    #[test]
    fn limit_is_higher_for_evaluating_jobs_and_lower_for_background_jobs() {
        assert_eq!(admit_jobs([50; 3], false, false), [true, true, false]);
        assert_eq!(admit_jobs([50; 3], false, true), [true; 3]);
        assert_eq!(admit_jobs([50; 3], true, false), [true, false, false]);
    }
}
