//! Runs every target on its seeds and on seeded mutations of them.

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const MUTATION_COUNT: usize = 3_000;

/// The largest postcard integers of 32 and 64 bits, and numbers that overflow as text.
const FRAGMENTS: [&[u8]; 5] = [
    b"\xff\xff\xff\xff\x0f",
    b"\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01",
    b"99999999999999999999",
    b"ZZZZZZZZ",
    b"0",
];

fn mutate_input(input: &mut Vec<u8>, random: &mut impl Rng) {
    // Tags and lengths are mostly near the start.
    let index_count = if random.random() { 128 } else { usize::MAX };
    let index = random.random_range(0..input.len().min(index_count));
    let end = input.len().min(index + random.random_range(1..16));
    match random.random_range(0..5) {
        0 => input[index] = random.random(),
        1 => input[index] ^= 1 << random.random_range(0..8),
        2 => drop(input.drain(index + 1..end)),
        3 => drop(input.splice(index..index, input[index..end].to_vec())),
        _ => {
            let fragment = FRAGMENTS[random.random_range(0..FRAGMENTS.len())];
            input.splice(index..=index, fragment.iter().copied());
        }
    }
}

#[test]
fn no_target_fails_on_mutated_seeds() {
    for target in &quorate_fuzz::TARGETS {
        println!("target {}", target.name);
        let seeds = (target.build_seeds)();
        seeds.iter().for_each(|seed| (target.run_input)(seed));
        let mut random = ChaCha8Rng::seed_from_u64(1);
        for _ in 0..MUTATION_COUNT {
            let mut input = seeds.choose(&mut random).unwrap().clone();
            (0..random.random_range(1..4)).for_each(|_| mutate_input(&mut input, &mut random));
            (target.run_input)(&input);
        }
    }
}
