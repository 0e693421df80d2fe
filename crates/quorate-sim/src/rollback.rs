//! Rollbacks of more machines than the registers tolerate.
//!
//! Jobs then lose inputs and get a second plan, so only privacy and the masks are checked.

use std::time::Duration;

use quorate_types::ids::PartySet;
use rand::Rng;
use rand::seq::IteratorRandom;
use rand_chacha::ChaCha8Rng;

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
