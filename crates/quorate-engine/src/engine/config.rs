//! Settings of the engine. None affects safety.

use serde::{Deserialize, Serialize};

const MIB: usize = 1 << 20;

/// The `[engine]` table of a party's configuration.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct EngineConfig {
    /// Number of parties that hold a job's live state, from 2t+1 to n. The default is n.
    pub committee_size: Option<usize>,
    /// Memory for all open and running jobs: preparations, dealt randomness, checkpoints and stages.
    /// The first job in the order always runs.
    pub memory_budget_bytes: usize,
    /// Disk space for the randomness of open jobs. With 0, only the jobs that fit the memory are prepared.
    pub spool_budget_bytes: u64,
    /// Memory for received shares and retained opened values, across all jobs.
    pub buffer_budget_bytes: usize,
    /// Catch-up data that may be requested and not yet received, across all jobs.
    pub catch_up_window_bytes: usize,
    /// A layer of a report takes the two-hop coded form if that saves more than this many bytes, or
    /// twice as many while no other job runs. A larger value trades traffic for time (`journal/wire-forms.md`).
    pub coding_threshold_bytes: usize,
    /// What the party can send in the time of one hop without faults. The part that coded layers
    /// would leave idle is spent on direct ones.
    pub hop_bytes: usize,
    /// How much later each layer ranks than the one before it. With zero, jobs run strictly in the
    /// order in which they became due, which lowers the median job time of a burst and raises its
    /// p99 (`journal/scheduling.md`). All parties should use the same value.
    pub layer_rank_ms: u16,
    /// With dealt randomness, the rows per polynomial of a packed preparation, whatever the length of the list. Each
    /// further one takes two more responsive parties, and 1 turns packing off. The default depends on n and on the list
    /// (`journal/packed-preparation.md`). Jobs are prepared unpacked unless enough parties use the same value.
    pub packed_lane_count: Option<usize>,
}

impl Default for EngineConfig {
    fn default() -> Self {
        Self {
            committee_size: None,
            memory_budget_bytes: 1024 * MIB,
            spool_budget_bytes: 8 << 30,
            buffer_budget_bytes: 1024 * MIB,
            catch_up_window_bytes: 64 * MIB,
            coding_threshold_bytes: 1_700_000,
            hop_bytes: 8 * MIB,
            layer_rank_ms: 200,
            packed_lane_count: None,
        }
    }
}
