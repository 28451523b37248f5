//! The generator from which a seed derives everything.

use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::IndexedRandom;

/// A generator whose output is stable across releases of `rand`, so that a seed keeps its schedule.
pub type SeededRng = Xoshiro256PlusPlus;

pub fn choose_one<T: Copy>(rng: &mut SeededRng, choices: &[T]) -> T {
    *choices.choose(rng).expect("choices is not empty")
}
