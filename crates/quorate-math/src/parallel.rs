//! Divides the keystreams of one large computation among several cores.
//!
//! The result never depends on the division. A process has no helper threads until it sets their number, and
//! only the work inside [`run_with_helper_threads`] uses them, because a short task gains less than a wake-up costs.

use std::cell::Cell;
use std::sync::OnceLock;

use rayon_core::{ThreadPool, ThreadPoolBuilder};

/// More threads would get parts that are too short, or exhaust the memory bandwidth.
const MAX_HELPER_COUNT: usize = 7;
/// A part generates at least this much keystream, which takes about 0.1 ms.
const MIN_PART_COST_BYTES: usize = 2 << 20;
/// Parts start at multiples of this offset, which holds whole elements and whole groups of keystream.
const PART_ALIGNMENT_BYTES: usize = 4096;

static HELPER_COUNT: OnceLock<usize> = OnceLock::new();
/// Starts on first use. It is `None` if there are no helpers, or if their threads cannot start.
static HELPERS: OnceLock<Option<ThreadPool>> = OnceLock::new();

thread_local! {
    static USES_HELPERS: Cell<bool> = const { Cell::new(false) };
}

/// Lets [`run_with_helper_threads`] use up to `thread_count` cores. Only the first call has an effect.
pub fn set_parallel_thread_count(thread_count: usize) {
    HELPER_COUNT.get_or_init(|| thread_count.saturating_sub(1).min(MAX_HELPER_COUNT));
}

/// Runs `compute` on this thread, with the helper threads for its long keystreams.
pub fn run_with_helper_threads<T>(compute: impl FnOnce() -> T) -> T {
    let used_helpers = USES_HELPERS.replace(true);
    let result = compute();
    USES_HELPERS.set(used_helpers);
    result
}

fn get_helpers() -> Option<&'static ThreadPool> {
    let &helper_count = HELPER_COUNT.get().filter(|&&count| count > 0)?;
    let start_helpers = || {
        let builder = ThreadPoolBuilder::new().num_threads(helper_count);
        (builder.thread_name(|_| "compute-helper".to_owned()).build()).ok()
    };
    HELPERS.get_or_init(start_helpers).as_ref()
}

/// Passes disjoint parts that cover `output` to `write_part`, each with its offset in bytes. All of `output`
/// takes `cost_bytes` of keystream.
pub(crate) fn write_parts(
    output: &mut [u8],
    cost_bytes: usize,
    write_part: impl Fn(usize, &mut [u8]) + Sync,
) {
    let max_part_count = cost_bytes / MIN_PART_COST_BYTES;
    let is_divided = max_part_count > 1 && USES_HELPERS.get();
    let Some(helpers) = is_divided.then(get_helpers).flatten() else {
        return write_part(0, output);
    };
    let part_count = max_part_count.min(helpers.current_num_threads() + 1);
    let part_bytes = (output.len().div_ceil(part_count)).next_multiple_of(PART_ALIGNMENT_BYTES);
    let (own_part, other_parts) = output.split_at_mut(part_bytes.min(output.len()));
    helpers.in_place_scope(|scope| {
        for (index, part) in other_parts.chunks_mut(part_bytes).enumerate() {
            let write_part = &write_part;
            scope.spawn(move |_| write_part((index + 1) * part_bytes, part));
        }
        write_part(0, own_part);
    });
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use rand::{RngCore, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::{Field, PrssDealer, SharingParameters};

    fn count_parts(cost_bytes: usize) -> usize {
        let part_count = AtomicUsize::new(0);
        write_parts(&mut [0; 100_000], cost_bytes, |_, _| {
            part_count.fetch_add(1, Relaxed);
        });
        part_count.into_inner()
    }

    #[test]
    fn only_long_keystreams_of_a_large_computation_are_divided() {
        set_parallel_thread_count(4);
        let costs_bytes = [1, 3, 100].map(|count| count * MIN_PART_COST_BYTES);
        let part_counts = run_with_helper_threads(|| costs_bytes.map(count_parts));
        assert_eq!(part_counts, [1, 3, 4]);
        assert_eq!(costs_bytes.map(count_parts), [1; 3]);
    }

    #[test]
    fn helper_threads_give_the_same_shares() {
        set_parallel_thread_count(4);
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        let dealer = PrssDealer::generate_seeds(SharingParameters::new(11, 3).unwrap(), &mut rng);
        let keys = dealer.unwrap().build_party_keys(2).unwrap();
        let mut masked = vec![0; 500_008];
        rng.fill_bytes(&mut masked);
        let derive_shares = || {
            let mut shares = [(); 6].map(|()| vec![0; masked.len()]);
            keys.add_random_elements(Field::Binary, 1, 77, &mut shares[0]);
            keys.add_random_elements(Field::Prime, 2, 77, &mut shares[1]);
            keys.add_zero_shares(Field::Binary, 3, 77, &mut shares[2]);
            keys.add_zero_shares(Field::Prime, 4, 77, &mut shares[3]);
            keys.fill_bit_nibbles(5, 72, None, &mut shares[4][1..]);
            keys.fill_bit_nibbles(6, 72, Some(&masked), &mut shares[5][3..]);
            shares
        };
        assert!(run_with_helper_threads(derive_shares) == derive_shares());
    }
}
