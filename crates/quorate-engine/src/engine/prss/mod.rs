//! Randomness from PRSS. A party derives any mask at any time, so one copy of a certified snapshot
//! is all that it needs to continue a job.
//!
//! A retry that continues from a snapshot derives the masks of that snapshot's attempt, as a restarted party
//! does. It opens the same values and certifies the same snapshots, so the parties need no agreement on its base.

mod packed_source;
mod slot;
mod source;

use std::time::Duration;

use quorate_circuit::machine::BitShares;
use quorate_types::ids::PartySet;

use super::job::JobState;
use super::mode::{ModeEvent, ModeProperties, RandomnessMode, Transition};
use super::progress::Position;
use super::resources::JobContext;
use super::task::SnapshotSource;
use crate::engine::context::Context;

/// The constants of PRSS.
pub const PROPERTIES: ModeProperties = ModeProperties {
    always_has_epochs: false,
    keeps_masks: true,
    snapshot_slot_count: 1,
    always_relays: false,
    interleaves_jobs: true,
    layer_announcement_interval: Duration::ZERO,
    bit_shares: BitShares::Subfield,
};

/// The mode has no state of its own.
pub(crate) struct PrssMode;

impl RandomnessMode for PrssMode {
    fn handle_event(
        &mut self,
        _context: &mut JobContext,
        job: &mut JobState,
        event: ModeEvent,
    ) -> Option<Transition> {
        match event {
            // The next epoch has another preparation, and starts from the inputs.
            ModeEvent::EpochEnding if !job.has_resumable_cache(job.attempt) => {
                job.commit.discard_snapshot()
            }
            ModeEvent::RunChanged if job.phase.get_run()?.executor.get_base_layer() == 0 => {
                let cache =
                    (job.commit.get_cache()).filter(|_| job.has_resumable_cache(job.attempt))?;
                let certified = Box::new((**cache).clone());
                return Some(Transition::Adopt(SnapshotSource::OwnExecution, certified));
            }
            ModeEvent::Snapshot(SnapshotSource::Peer(_), _, None) => {
                job.phase.get_run_mut()?.source.require_whole_snapshots();
            }
            ModeEvent::Snapshot(source, _, Some(certified)) => {
                let (position, commit) = (certified.snapshot.position, &job.commit);
                let is_current = job.is_running()
                    && (position.attempt >= job.attempt
                        || job.may_resume_from(&certified, job.attempt));
                let is_reload =
                    commit.get_cache().is_none() && commit.get_stored() == Some(position);
                let is_new = Some(position) > commit.get_certified() || is_reload;
                return ((position.is_result || is_current) && is_new)
                    .then_some(Transition::Adopt(source, certified));
            }
            _ => {}
        }
        None
    }

    fn find_target(&self, context: &Context, job: &JobState) -> Option<Position> {
        let is_later = |&position: &Position| Some(position) > job.commit.get_certified();
        (job.reports.find_corroborated_position(context, is_later))
            .filter(|&position| job.is_snapshot_needed(position))
    }

    /// A snapshot that too few peers report is fetched while this party computes.
    fn find_snapshot_sources(&self, context: &Context, job: &JobState) -> PartySet {
        let target = self.find_target(context, job);
        job.reports.find_peers(context.responsive_peers, |peer| {
            peer.certified > job.commit.get_certified()
                && peer.certified >= target
                && (peer.certified).is_some_and(|position| job.is_snapshot_needed(position))
        })
    }

    fn may_execute(&self, context: &Context, job: &JobState) -> bool {
        !job.lacks_dealers() && self.find_target(context, job).is_none()
    }
}
