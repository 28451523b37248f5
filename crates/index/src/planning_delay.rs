//! The delay that hides how long [`Search::new`] took.

use std::hint::black_box;
use std::time::Duration;

use crate::query::MAX_WORD_COUNT;
use crate::{Search, Vocabulary};

/// Operators learn the device's speed only in these steps.
const DELAY_STEP_MS: u64 = 10;

/// Covers terms that cost more than the reference term, and a device whose speed varies.
const SAFETY_FACTOR: u32 = 5;

/// Returns how long after the start of [`Search::new`] the lookups may be sent, so that their time does not depend on
/// the term. It times a reference term that resembles the costliest: many long, misspelt words.
///
/// `read_clock` returns the time since any fixed instant.
pub fn measure_planning_delay(vocabulary: &Vocabulary, read_clock: impl Fn() -> Duration) -> Duration {
    let mut long_words = vocabulary.words.iter().filter(|word| word.text.len() >= 9).step_by(16);
    let mut term = String::new();
    for _ in 0..MAX_WORD_COUNT {
        term.extend([long_words.next().map_or("interstitial", |word| &word.text), "ae "]);
    }
    let time_planning = || {
        let start = read_clock();
        black_box(Search::new(black_box(&term), vocabulary));
        read_clock().saturating_sub(start)
    };
    // The first run also pays for compilation and cache misses.
    let duration = time_planning().min(time_planning()) * SAFETY_FACTOR;
    Duration::from_millis((duration.as_millis() as u64 / DELAY_STEP_MS + 1) * DELAY_STEP_MS)
}
