//! A stage with its schedule, so that its memory estimate and its evaluations validate and schedule it once.

use std::sync::{Arc, OnceLock};

use super::schedule::Schedule;
use super::subgraphs::MIN_SUBGRAPH_BYTES;
use super::{BitShares, StageError};
use crate::stage::Stage;

/// A stage, and the schedules that have been computed for it. A clone shares them.
#[derive(Clone, derive_more::Deref)]
pub struct ScheduledStage {
    #[deref]
    stage: Arc<Stage>,
    min_subgraph_bytes: usize,
    /// By [`BitShares`].
    schedules: [OnceLock<Result<Arc<Schedule>, StageError>>; 3],
}

impl<Source: Into<Arc<Stage>>> From<Source> for ScheduledStage {
    fn from(stage: Source) -> Self {
        Self {
            stage: stage.into(),
            min_subgraph_bytes: MIN_SUBGRAPH_BYTES,
            schedules: Default::default(),
        }
    }
}

impl ScheduledStage {
    /// Returns `stage`, with a thread for each independent part that stores `min_subgraph_bytes`.
    pub fn with_min_subgraph_bytes(stage: Arc<Stage>, min_subgraph_bytes: usize) -> Self {
        Self {
            min_subgraph_bytes,
            ..stage.into()
        }
    }

    pub(super) fn get_schedule(&self, bit_shares: BitShares) -> Result<Arc<Schedule>, StageError> {
        let build_schedule = || {
            self.validate_graph()?;
            Ok(Schedule::from_stage(self, bit_shares, self.min_subgraph_bytes).into())
        };
        self.schedules[bit_shares as usize]
            .get_or_init(build_schedule)
            .clone()
    }
}
