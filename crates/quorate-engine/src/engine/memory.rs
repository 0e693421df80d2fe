//! The memory budget of all jobs together. `docs/design/protocol.md` lists its shares.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use quorate_evaluation::evaluation::PreparedMasks;
use quorate_types::ids::JobDigest;
use quorate_types::time::Timestamp;

use super::EngineConfig;
use crate::job_order::{JobPosition, Priority};

/// Work starts only within this limit, so that it is rarely discarded at the full budget.
const START_PERCENT: usize = 88;
/// The limit for bundles and prepared values, and the part of it that open jobs may fill.
const PREPARATION_PERCENT: usize = 50;
const OPEN_PREPARATION_PERCENT: usize = 44;
/// While further open jobs wait, a PRSS preparation starts only within this limit. Its stage takes four times its
/// memory, so more of them would only wait for their stages, and leave room for fewer.
const QUEUED_PREPARATION_PERCENT: usize = 32;
/// What both limits are lower by in a cluster above [`MAX_SMALL_PARTY_COUNT`]. Its preparations take long to repeat, so
/// those of later jobs stay while the earlier jobs run, and must leave room for many stages.
const LARGE_CLUSTER_STAGE_PERCENT: usize = 20;
const MAX_SMALL_PARTY_COUNT: usize = 16;
/// Earlier jobs wait this long for the memory of a preparation. Jobs become due in another order than
/// that of their deadlines, and those that are prepared then run first.
const DISPLACEMENT_DELAY: Duration = Duration::from_secs(30);
/// The limit for the spooled preparations that are loaded for lagging peers.
const SERVED_PREPARATION_PERCENT: usize = PREPARATION_PERCENT - OPEN_PREPARATION_PERCENT;
/// Beside due jobs, the stage that prepares an open job starts only while all stages stay within this limit.
const BACKGROUND_PERCENT: usize = 20;
/// Touching a new page costs more than deriving the masks in it, so only the first jobs keep theirs.
const PREPARED_MASK_PERCENT: usize = 4;
/// The limit for the segments of open jobs.
const OPEN_POOL_PERCENT: usize = 25;
/// The limit for a job's uncertified stages before its last one. Small stages always run ahead.
const BACKLOG_PERCENT: usize = 2;
const MIN_BACKLOG_BYTES: usize = 1 << 20;

/// The preparations that uploads have displaced restart after the heap has fitted the budget for this long.
const RESTART_DELAY: Duration = Duration::from_secs(10);

/// The limits and the current use of memory.
#[derive(Default)]
pub struct MemoryBudget {
    budget_bytes: usize,
    buffer_budget_bytes: usize,
    /// [`LARGE_CLUSTER_STAGE_PERCENT`] or zero.
    stage_percent: usize,
    /// Whether [`QUEUED_PREPARATION_PERCENT`] applies. Without a spool, no preparation makes room for a later one.
    limits_queued_preparations: bool,
    /// The size of the retained pieces, values and corrections.
    buffered_bytes: usize,
    /// For each job that needs a preparation, when it last fitted with all earlier ones. `None` while
    /// it may have none.
    preparations: BTreeMap<JobDigest, Option<Timestamp>>,
    /// The size of those preparations, and of the input shares that were derived early.
    prepared_bytes: usize,
    /// The size of the preparations that are also in the spool, and yield to all others.
    idle_bytes: usize,
    /// The size of the segments of open jobs.
    open_pool_bytes: usize,
    /// The size of the decoded programs.
    program_bytes: usize,
    /// Finished preparations and their due jobs own these.
    prepared_masks: Vec<Weak<PreparedMasks>>,
    admission: Admission,
    /// The size of the process's buffers. It is zero unless uploads arrive.
    heap_bytes: usize,
    /// The size of the preparations that uploads leave room for, and the time of the latest excess.
    upload_limit: Option<(usize, Timestamp)>,
}

/// The totals of one pass over the jobs in their order.
#[derive(Clone, Copy, Default)]
pub(crate) struct Admission {
    pub job_count: usize,
    pub admitted_bytes: usize,
    has_due_job: bool,
    /// The size of the masks, checkpoints and segments that no admitted stage accounts for.
    held_bytes: usize,
    /// The first job whose stage does not fit.
    first_waiting: Option<JobPosition>,
}

/// What a job needs to compute its current stage.
#[derive(Clone, Copy)]
pub(crate) struct MemoryDemand {
    pub position: JobPosition,
    pub size_bytes: usize,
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

    pub(crate) fn with_party_count(mut self, party_count: usize) -> Self {
        self.stage_percent =
            LARGE_CLUSTER_STAGE_PERCENT * usize::from(party_count > MAX_SMALL_PARTY_COUNT);
        self
    }

    pub(crate) fn with_queued_preparation_limit(self, limits_queued_preparations: bool) -> Self {
        Self {
            limits_queued_preparations,
            ..self
        }
    }

    /// Records the measured size of all buffers of the process while uploads arrive, and otherwise zero.
    /// Uploads also occupy the transport's queues, which no estimate covers.
    pub(crate) fn set_upload_heap_bytes(&mut self, heap_bytes: usize) {
        self.heap_bytes = heap_bytes;
    }

    /// Returns the part of the budget in which no work starts, and what everything except
    /// `upload_bytes` leaves of the rest.
    pub(crate) fn compute_upload_limits(&self, upload_bytes: usize) -> (usize, usize) {
        let other_bytes = (self.heap_bytes.saturating_sub(upload_bytes)).max(self.get_used_bytes());
        (
            self.get_share_bytes(100 - START_PERCENT),
            (self.get_share_bytes(START_PERCENT)).saturating_sub(other_bytes),
        )
    }

    /// Returns the size of the preparations above which open jobs lose theirs to uploads.
    fn update_upload_limit(&mut self, now: Timestamp, started_bytes: usize) -> usize {
        let excess_bytes = self.heap_bytes.saturating_sub(self.budget_bytes);
        if excess_bytes > 0 {
            self.upload_limit = Some((started_bytes.saturating_sub(excess_bytes), now));
        }
        (self.upload_limit).take_if(|(_, time)| now - *time >= RESTART_DELAY);
        self.upload_limit.map_or(usize::MAX, |(bytes, _)| bytes)
    }

    /// Selects the jobs that may have a preparation, from their sorted `demands` and its size. The
    /// first always may. `input_bytes` is the size of the input shares that were derived early.
    /// Returns the memory that remains for idle preparations, which [`Self::set_idle_bytes`] must count again.
    pub(crate) fn admit_preparations(
        &mut self,
        now: Timestamp,
        demands: &[(JobPosition, usize)],
        input_bytes: usize,
    ) -> usize {
        let previous = std::mem::take(&mut self.preparations);
        let get_fit_time = |position: JobPosition| previous.get(&position.job).copied().flatten();
        let started = (demands.iter()).filter(|demand| get_fit_time(demand.0).is_some());
        self.prepared_bytes = input_bytes + started.map(|(_, bytes)| bytes).sum::<usize>();
        let idle_bytes = std::mem::take(&mut self.idle_bytes);
        let upload_limit_bytes =
            self.update_upload_limit(now, self.prepared_bytes - input_bytes + idle_bytes);
        let [limit_bytes, open_limit_bytes] = [PREPARATION_PERCENT, OPEN_PREPARATION_PERCENT]
            .map(|percent| self.get_share_bytes(percent - self.stage_percent));
        let has_queue = demands.iter().map(|(_, bytes)| bytes).sum::<usize>() > open_limit_bytes;
        let start_limit_bytes = match has_queue && self.limits_queued_preparations {
            true => self.get_share_bytes(QUEUED_PREPARATION_PERCENT),
            false => open_limit_bytes,
        };
        let (mut total_bytes, mut admitted_bytes) = (0, 0);
        for &(position, size_bytes) in demands {
            total_bytes += size_bytes;
            let fits = total_bytes <= open_limit_bytes
                || (total_bytes <= limit_bytes && position.priority.is_due());
            // Waiting stages take all memory that becomes free, so an earlier job uses the headroom.
            let limit_percent = match (position.priority, self.admission.first_waiting) {
                (Priority::Upcoming(_), _) if demands[0].0.priority.is_due() => 0,
                (_, Some(waiting)) if waiting.priority.is_due() => {
                    100 * usize::from(position < waiting)
                }
                _ => START_PERCENT,
            };
            let has_room = self.prepared_bytes - input_bytes + size_bytes <= limit_bytes
                && self.get_used_bytes() + size_bytes <= self.get_share_bytes(limit_percent);
            let fit_time = match get_fit_time(position) {
                _ if self.preparations.is_empty() => Some(now),
                _ if !position.priority.is_due()
                    && admitted_bytes + size_bytes > upload_limit_bytes =>
                {
                    None
                }
                Some(_) if fits => Some(now),
                Some(time) => (now - time < DISPLACEMENT_DELAY
                    && admitted_bytes + size_bytes <= limit_bytes)
                    .then_some(time),
                None if total_bytes > start_limit_bytes && !position.priority.is_due() => None,
                None => (fits && has_room).then_some(now),
            };
            admitted_bytes += fit_time.map_or(0, |_| size_bytes);
            self.prepared_bytes += fit_time.map_or(0, |_| size_bytes);
            self.prepared_bytes -= get_fit_time(position).map_or(0, |_| size_bytes);
            self.preparations.insert(position.job, fit_time);
        }
        if (self.admission.first_waiting).is_some_and(|position| position.priority.is_due()) {
            return 0;
        }
        (start_limit_bytes.min(upload_limit_bytes))
            .saturating_sub(admitted_bytes)
            .min(self.budget_bytes.saturating_sub(self.get_used_bytes()))
    }

    /// Records that `job` has its preparation in memory, although it may have been idle.
    pub(crate) fn record_preparation(&mut self, now: Timestamp, job: JobDigest) {
        self.preparations.entry(job).or_insert(Some(now));
    }

    /// Records that `job` needs a preparation, and is too far back in the order to be a demand.
    pub(crate) fn record_queued_job(&mut self, job: JobDigest) {
        self.preparations.insert(job, None);
    }

    pub(crate) fn set_idle_bytes(&mut self, idle_bytes: usize) {
        self.idle_bytes = idle_bytes;
    }

    /// Returns whether a further preparation may be loaded for a peer, beside those of `served_bytes`.
    pub(crate) fn may_serve_preparation(&self, served_bytes: usize) -> bool {
        served_bytes <= self.get_share_bytes(SERVED_PREPARATION_PERCENT)
    }

    /// Returns whether a preparation of `size_bytes` is admitted only as the first one.
    pub(crate) fn exceeds_preparation_limit(&self, size_bytes: usize) -> bool {
        size_bytes > self.get_share_bytes(PREPARATION_PERCENT)
    }

    /// Returns whether `job` needs a preparation and has no memory for it.
    pub(crate) fn is_preparation_waiting(&self, job: JobDigest) -> bool {
        self.preparations.get(&job) == Some(&None)
    }

    /// Starts a pass. `held_bytes` is the size of the checkpoints and segments of all jobs.
    pub(crate) fn restart_admission(&mut self, held_bytes: usize) {
        self.admission = Admission {
            held_bytes: held_bytes + self.count_prepared_mask_bytes(),
            ..Admission::default()
        };
    }

    /// Returns whether the stage of the next job in the order fits. The first always does.
    pub(crate) fn admit_stage(&mut self, demand: MemoryDemand) -> bool {
        let total_bytes = self.get_used_bytes() + demand.size_bytes;
        let stage_bytes = self.admission.admitted_bytes + demand.size_bytes;
        let is_admitted = match demand.is_evaluating {
            _ if self.admission.job_count == 0 => true,
            true => total_bytes <= self.budget_bytes,
            false => {
                !self.has_waiting_stage()
                    && total_bytes <= self.get_share_bytes(START_PERCENT)
                    && (demand.position.priority.is_due()
                        || !self.admission.has_due_job
                        || stage_bytes <= self.get_share_bytes(BACKGROUND_PERCENT))
            }
        };
        if is_admitted {
            self.admission.job_count += 1;
            self.admission.has_due_job |= demand.position.priority.is_due();
            self.admission.admitted_bytes += demand.size_bytes;
        } else {
            self.admission.first_waiting.get_or_insert(demand.position);
        }
        is_admitted
    }

    pub(crate) fn get_admission(&self) -> Admission {
        self.admission
    }

    pub(crate) fn has_waiting_stage(&self) -> bool {
        self.admission.first_waiting.is_some()
    }

    /// Returns whether a due stage waits for the only admitted one, and the checkpoints leave room for
    /// that of a further job.
    pub(crate) fn may_share_stage_memory(&self) -> bool {
        let admission = &self.admission;
        admission.job_count == 1
            && (admission.first_waiting).is_some_and(|position| position.priority.is_due())
            && admission.held_bytes < self.get_share_bytes(START_PERCENT)
    }

    /// Returns everything that counts toward the budget.
    pub(crate) fn get_used_bytes(&self) -> usize {
        let admission = &self.admission;
        self.program_bytes
            + self.prepared_bytes
            + self.idle_bytes
            + self.open_pool_bytes
            + admission.held_bytes
            + admission.admitted_bytes
    }

    pub(crate) fn set_program_bytes(&mut self, program_bytes: usize) {
        self.program_bytes = program_bytes;
    }

    /// Returns the size of a job's uncertified stages above which it starts no further one.
    pub(crate) fn get_backlog_limit_bytes(&self) -> usize {
        self.get_share_bytes(BACKLOG_PERCENT).max(MIN_BACKLOG_BYTES)
    }

    /// Records the size of the segments of all open jobs, and returns their limit.
    pub(crate) fn update_open_pools(&mut self, open_pool_bytes: usize) -> usize {
        self.open_pool_bytes = open_pool_bytes;
        self.get_share_bytes(OPEN_POOL_PERCENT)
    }

    /// Returns `masks` if they fit, and counts them until they are dropped.
    pub(crate) fn admit_prepared_masks(
        &mut self,
        masks: PreparedMasks,
    ) -> Option<Arc<PreparedMasks>> {
        self.prepared_masks.retain(|masks| masks.strong_count() > 0);
        let total_bytes = self.count_prepared_mask_bytes() + masks.get_size_bytes();
        let is_admitted = total_bytes <= self.get_share_bytes(PREPARED_MASK_PERCENT);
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

    fn get_share_bytes(&self, percent: usize) -> usize {
        self.budget_bytes / 100 * percent
    }

    fn count_prepared_mask_bytes(&self) -> usize {
        let masks = self.prepared_masks.iter().filter_map(Weak::upgrade);
        masks.map(|masks| masks.get_size_bytes()).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_budget() -> MemoryBudget {
        MemoryBudget {
            budget_bytes: 100,
            ..MemoryBudget::default()
        }
    }

    /// Runs a pass over `stages`, each a job's index, a size and whether it is being evaluated.
    fn admit_stages<const N: usize>(
        budget: &mut MemoryBudget,
        held_bytes: usize,
        stages: [(u8, usize, bool); N],
    ) -> [bool; N] {
        budget.restart_admission(held_bytes);
        stages.map(|(index, size_bytes, is_evaluating)| {
            budget.admit_stage(MemoryDemand {
                position: JobPosition::from_index(index),
                size_bytes,
                is_evaluating,
            })
        })
    }

    /// Returns which of `demands`, each a job's index and a size, may have a preparation.
    fn admit_preparations<const N: usize>(
        budget: &mut MemoryBudget,
        demands: [(u8, usize); N],
    ) -> [bool; N] {
        let demands = demands.map(|(index, bytes)| (JobPosition::from_index(index), bytes));
        budget.admit_preparations(Timestamp(0), &demands, 0);
        demands.map(|(position, _)| !budget.is_preparation_waiting(position.job))
    }

    #[test]
    fn first_job_is_always_admitted_and_no_job_overtakes_a_waiting_one() {
        for [first, second] in [[500, 1], [40, 70]] {
            let stages = [(0, first, false), (1, second, false), (2, 1, false)];
            let expected = [true, false, false];
            assert_eq!(admit_stages(&mut create_budget(), 0, stages), expected);
            let demands = [(0, first), (1, second), (2, 1)];
            assert_eq!(admit_preparations(&mut create_budget(), demands), expected);
        }
    }

    #[test]
    fn stages_get_what_preparations_inputs_pools_and_checkpoints_leave() {
        let mut budget = create_budget();
        budget.admit_preparations(Timestamp(0), &[(JobPosition::from_index(0), 40)], 10);
        assert_eq!(budget.update_open_pools(10), 25);
        let stages = [(0, 10, false), (1, 8, false), (2, 1, false)];
        assert_eq!(admit_stages(&mut budget, 10, stages), [true, true, false]);
        assert_eq!(budget.get_used_bytes(), 88);
    }

    #[test]
    fn preparations_leave_half_of_the_budget_to_the_stages_of_a_large_cluster() {
        let mut budget = create_budget().with_party_count(100);
        admit_preparations(&mut budget, [0, 1, 2, 3, 4].map(|index| (index, 10)));
        let stages = [0, 1, 2, 3, 4].map(|index| (index, 10, false));
        assert_eq!(admit_stages(&mut budget, 0, stages), [true; 5]);
    }

    #[test]
    fn a_stage_is_preempted_only_above_the_budget() {
        let stages = [(0, 60, false), (1, 40, true), (2, 1, true)];
        assert_eq!(
            admit_stages(&mut create_budget(), 0, stages),
            [true, true, false]
        );
    }

    #[test]
    fn a_stage_above_the_budget_runs_alone_and_discards_no_preparation() {
        let mut budget = create_budget();
        admit_preparations(&mut budget, [(1, 10), (2, 10)]);
        let stages = [(0, 150, false), (1, 1, true)];
        assert_eq!(admit_stages(&mut budget, 0, stages), [true, false]);
        let demands = [(1, 10), (2, 10), (3, 10)];
        assert_eq!(
            admit_preparations(&mut budget, demands),
            [true, true, false]
        );
    }

    #[test]
    fn a_waiting_stage_delays_only_the_preparations_of_later_jobs() {
        let mut budget = create_budget();
        admit_stages(&mut budget, 0, [(2, 85, true), (3, 10, false)]);
        let demands = [(0, 5), (1, 5), (4, 1)];
        assert_eq!(
            admit_preparations(&mut budget, demands),
            [true, true, false]
        );
    }

    #[test]
    fn earlier_jobs_displace_a_preparation_only_after_a_delay() {
        let mut budget = create_budget();
        admit_preparations(&mut budget, [(2, 20), (3, 20)]);
        let demands = [(0, 10), (1, 10), (2, 20), (3, 20)];
        assert_eq!(
            admit_preparations(&mut budget, demands),
            [true, false, true, true]
        );
        let positions = demands.map(|(index, bytes)| (JobPosition::from_index(index), bytes));
        budget.admit_preparations(Timestamp(0) + DISPLACEMENT_DELAY, &positions, 0);
        assert_eq!(
            admit_preparations(&mut budget, demands),
            [true, true, true, false]
        );
        assert_eq!(budget.get_used_bytes(), 40);
    }

    #[test]
    fn the_first_job_displaces_a_preparation_at_once() {
        let mut budget = create_budget();
        admit_preparations(&mut budget, [(1, 25), (2, 25)]);
        let demands = [(0, 1), (1, 25), (2, 25)];
        assert_eq!(
            admit_preparations(&mut budget, demands),
            [true, true, false]
        );
    }

    #[test]
    fn open_jobs_beside_a_due_one_compute_in_a_fifth_of_the_budget_while_later_ones_get_their_bundles()
     {
        let mut budget = create_budget();
        let positions = [0, 1, 2, 3].map(|index| JobPosition {
            priority: Priority::Open(Timestamp(0)),
            ..JobPosition::from_index(index)
        });
        for due_count in [0, 1] {
            budget.restart_admission(0);
            (0..due_count).for_each(|_| _ = admit_stages(&mut budget, 0, [(0, 0, false)]));
            let admissions = [0, 1, 2].map(|index| {
                budget.admit_stage(MemoryDemand {
                    position: positions[index],
                    size_bytes: 10,
                    is_evaluating: false,
                })
            });
            assert_eq!(admissions, [true, true, due_count == 0]);
        }
        budget.admit_preparations(Timestamp(0), &positions.map(|position| (position, 10)), 0);
        assert!(!budget.is_preparation_waiting(positions[3].job));
    }

    #[test]
    fn uploads_displace_the_last_open_jobs_until_the_heap_has_fitted_for_a_delay() {
        let mut budget = create_budget();
        let demands = [0, 1, 2, 3].map(|index| {
            let mut position = JobPosition::from_index(index);
            if index >= 2 {
                position.priority = Priority::Open(Timestamp(0));
            }
            (position, 10)
        });
        let mut count_preparations = |delay, heap_bytes| {
            budget.set_upload_heap_bytes(heap_bytes);
            budget.admit_preparations(Timestamp(0) + delay, &demands, 0);
            budget.get_used_bytes() / 10
        };
        assert_eq!(count_preparations(Duration::ZERO, 100), 4);
        assert_eq!(count_preparations(Duration::ZERO, 105), 3);
        assert_eq!(count_preparations(Duration::ZERO, 95), 3);
        assert_eq!(count_preparations(Duration::ZERO, 500), 2);
        assert_eq!(count_preparations(RESTART_DELAY / 2, 0), 2);
        assert_eq!(count_preparations(RESTART_DELAY, 0), 4);
    }

    #[test]
    fn a_queue_of_open_jobs_leaves_more_memory_to_the_stages_of_the_first() {
        let admit_open_jobs = |job_count: u8| {
            let mut budget = create_budget().with_queued_preparation_limit(true);
            let demands = Vec::from_iter((0..job_count).map(|index| {
                let (priority, job) = (
                    Priority::Open(Timestamp(0)),
                    JobPosition::from_index(index).job,
                );
                (JobPosition { priority, job }, 4)
            }));
            let idle_limit_bytes = budget.admit_preparations(Timestamp(0), &demands, 0);
            (budget.get_used_bytes(), idle_limit_bytes)
        };
        assert_eq!(
            [5, 11, 12].map(admit_open_jobs),
            [(20, 24), (44, 0), (32, 0)]
        );
    }

    #[test]
    fn idle_preparations_yield_to_all_others() {
        let mut budget = create_budget();
        budget.set_idle_bytes(44);
        let demands = [0, 1].map(|index| (JobPosition::from_index(index), 20));
        assert_eq!(budget.admit_preparations(Timestamp(0), &demands, 0), 4);
        assert_eq!(budget.get_used_bytes(), 40);
        admit_stages(&mut budget, 0, [(0, 59, false)]);
        assert_eq!(budget.admit_preparations(Timestamp(0), &demands, 0), 1);
    }

    #[test]
    fn an_upcoming_job_waits_while_a_due_job_needs_a_preparation() {
        let upcoming = JobPosition {
            priority: Priority::Upcoming(Timestamp(0)),
            ..JobPosition::from_index(1)
        };
        let (mut budget, demands) = (
            create_budget(),
            [(JobPosition::from_index(0), 1), (upcoming, 1)],
        );
        budget.admit_preparations(Timestamp(0), &demands, 0);
        assert!(budget.is_preparation_waiting(upcoming.job));
        budget.admit_preparations(Timestamp(0), &demands[1..], 0);
        assert!(!budget.is_preparation_waiting(upcoming.job));
    }
}
