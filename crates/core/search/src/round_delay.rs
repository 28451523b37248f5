//! The delay that hides how long a search's term-dependent work took.

use std::hint::black_box;
use std::time::Duration;

use crate::list::Entry;
use crate::query::{MAX_WORD_COUNT, Query};
use crate::ranking::{Candidate, rate_candidate};
use crate::vocabulary::{TitleFrequency, Vocabulary, Word, WordStatistics};

/// Operators learn the device's speed only in these steps.
const DELAY_STEP_MS: u64 = 25;

/// The costliest search takes about twice as long as the reference workload, and a device's speed varies.
const SAFETY_FACTOR: u32 = 8;

const REFERENCE_WORD_COUNT: u32 = 512;
const REFERENCE_TITLE_COUNT: usize = 24;

/// Returns how long after the start of [`crate::Search::new`] or [`crate::Search::rank_results`] anything observable
/// may happen, so that its time does not depend on the term. It times a fixed workload with the longest term.
///
/// `read_clock` returns the time since any fixed instant.
pub fn measure_round_delay(read_clock: impl Fn() -> Duration) -> Duration {
    // Words of two letters pass the letter masks, so that most comparisons compute an edit distance.
    let create_word = |number: u32| (0..10).rev().map(|bit| if number >> bit & 1 == 0 { 'e' } else { 's' }).collect();
    let statistics = WordStatistics { rarity: 8, title_frequency: TitleFrequency::Rare, shard_bits: 0 };
    let words = (0..REFERENCE_WORD_COUNT).map(|number| Word::new(create_word(number), statistics)).collect();
    let vocabulary = Vocabulary { words, ..Vocabulary::default() };
    let join_words = |count: usize, suffix: &str| -> String {
        vocabulary.words.iter().step_by(37).take(count).flat_map(|word| [&word.text, suffix]).collect()
    };
    let (term, title) = (join_words(MAX_WORD_COUNT, "x "), join_words(2, " "));
    let entry = Entry { title: &title, key: &[], keywords: "", rank: 0 };
    let time_workload = || {
        let start = read_clock();
        let query = Query::new(black_box(&term), &vocabulary);
        for _ in 0..REFERENCE_TITLE_COUNT {
            black_box(rate_candidate(
                &Candidate { entry, other_keywords: Vec::new(), text_matches: Vec::new() },
                &query,
                &vocabulary,
            ));
        }
        read_clock().saturating_sub(start)
    };
    // The first run also pays for compilation and cache misses.
    let duration = time_workload().min(time_workload()) * SAFETY_FACTOR;
    Duration::from_millis((duration.as_millis() as u64 / DELAY_STEP_MS + 1) * DELAY_STEP_MS)
}
