//! Rollbacks of more machines than the registers tolerate.
//!
//! Jobs then lose inputs and get a second plan, so only privacy and the masks are checked.

use std::time::Duration;

use quorate_types::ids::PartySet;
use rand::Rng;
use rand::seq::IteratorRandom;
use rand_chacha::ChaCha8Rng;

use crate::checker::{Property, RESUME_TIMEOUT};
use crate::history::{FaultKind, History};
use crate::simulation::{RunError, Simulation};

/// Restores the backups of some machines, with their state files.
#[derive(Clone, Debug)]
pub struct Rollback {
    /// The time since the backup or the previous rollback.
    pub delay: Duration,
    /// The parties that keep running.
    pub survivors: PartySet,
    /// How long they are cut off from the restored parties.
    pub partition_duration: Duration,
}

impl Rollback {
    /// Draws a rollback of all parties, of all but one, or of any number.
    pub(crate) fn draw_rollback(party_count: usize, random: &mut ChaCha8Rng) -> Self {
        let survivor_count =
            [0, 0, 1, random.random_range(0..party_count)][random.random_range(0..4)];
        let parties = PartySet::with_all(party_count).iter();
        Self {
            delay: random.random_range(Duration::ZERO..Duration::from_secs(8)),
            survivors: PartySet::from_iter(parties.choose_multiple(random, survivor_count)),
            partition_duration: random.random_range(Duration::ZERO..Duration::from_secs(3)),
        }
    }
}

impl Simulation {
    /// Ends all clients at the time of `rollback`, and applies it.
    pub fn apply_rollback(&mut self, rollback: &Rollback) {
        self.run_for(rollback.delay);
        self.clients.cancel_tasks();
        self.observer.has_lost_decisions = true;
        let partition = self.start_fault(FaultKind::Partition, rollback.survivors);
        let parties = self.roster.get_parties() - rollback.survivors;
        let restore = self.start_fault(FaultKind::RestoredMachine, parties);
        self.end_fault(restore);
        self.run_for(rollback.partition_duration);
        self.end_fault(partition);
    }

    /// Runs until no party has a running job.
    pub fn run_until_jobs_end(&mut self) -> Result<(), RunError> {
        self.run_until("the restored jobs end", 4 * RESUME_TIMEOUT, |simulation| {
            (simulation.roster.get_parties().iter())
                .filter_map(|party| simulation.get_statistics(party))
                .all(|statistics| statistics.is_ready && statistics.engine.running_job_count == 0)
        })
    }

    /// Checks the properties that hold after any number of rollbacks.
    pub fn check_secrecy(&mut self) -> Result<History, RunError> {
        let (history, mut violations) = self.end_history();
        violations
            .retain(|found| matches!(found.property, Property::Privacy | Property::UniqueMask));
        match violations.is_empty() {
            true => Ok(history),
            false => Err(RunError::Violations(violations)),
        }
    }
}
