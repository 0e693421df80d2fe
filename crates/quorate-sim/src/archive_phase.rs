//! Lets some scenarios archive their jobs at once, and then repeat their faults.

use std::time::Duration;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::simulation::Simulation;

/// The stream of the generator, which leaves the other draws of a seed unchanged.
const RANDOM_STREAM: u64 = 0xA2C1;
const ARCHIVE_PROBABILITY: f64 = 0.2;
/// The recipient fetches every result at these times of the repeated faults.
const FETCH_DELAYS_SECONDS: [u64; 3] = [2, 5, 11];

/// Returns the `archive_delay` of `seed`, if it is not the default.
pub(crate) fn draw_archive_delay(seed: u64) -> Option<Duration> {
    let random = &mut ChaCha8Rng::seed_from_u64(seed);
    random.set_stream(RANDOM_STREAM);
    let seconds = *[0, 0, 3, 8].choose(random)?;
    (random.random_bool(ARCHIVE_PROBABILITY)).then(|| Duration::from_secs(seconds))
}

pub(crate) fn schedule_archive_fetches(simulation: &Simulation) {
    for seconds in FETCH_DELAYS_SECONDS {
        simulation.fetch_results(Duration::from_secs(seconds));
    }
}
