//! Runs every fuzz target on its seeds and on seeded mutations of them.

use std::panic::catch_unwind;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use tpir_fuzzing::TARGETS;

fn mutate_input(input: &mut Vec<u8>, rng: &mut StdRng) {
    let index = rng.random_range(0..input.len());
    match rng.random_range(0..6) {
        0 | 1 => input[index] ^= 1 << rng.random_range(0..8),
        2 => input[index] = *[0, 1, 0x7F, 0x80, 0xFF].choose(rng).unwrap(),
        3 => input.insert(index, rng.random()),
        4 => input.truncate(index + 1),
        _ => input.extend_from_within(index..),
    }
}

#[test]
fn decoders_hold_their_properties_on_mutated_inputs() {
    for target in TARGETS {
        let mut rng = StdRng::seed_from_u64(1);
        let seeds = (target.create_seeds)();
        seeds.iter().for_each(|seed| (target.check_input)(seed));
        // These targets fsync for every input.
        let case_count = if ["snapshots", "segment_files"].contains(&target.name) { 40 } else { 2000 };
        for _ in 0..case_count {
            let mut input = seeds.choose(&mut rng).unwrap().clone();
            for _ in 0..rng.random_range(1..=3) {
                mutate_input(&mut input, &mut rng);
            }
            assert!(catch_unwind(|| (target.check_input)(&input)).is_ok(), "{}: input {input:?}", target.name);
        }
    }
}
