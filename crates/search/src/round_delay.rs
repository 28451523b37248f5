//! The delay that hides the term-dependent work between the rounds of a search. See `journal/search.md`.

use std::hint::black_box;
use std::time::Duration;

use crate::LOOKUPS_PER_LEVEL;
use crate::entry::encode_rotation;
use crate::page::MAX_ITEM_COUNT;
use crate::query::{KeyRange, Query};
use crate::text::MAX_INDEXED_WORD_COUNT;

/// Every delay is a multiple of this, so operators learn little about the device's speed.
const DELAY_STEP: Duration = Duration::from_millis(50);

/// The delay exceeds this multiple of the reference workload's duration.
const SAFETY_FACTOR: u32 = 4;

/// Returns the time from the end of one round's lookups to the start of the next round's, for this device.
///
/// The duration of [`crate::Search::advance`] depends on the term. A driver hides it by starting a timer of this
/// length before the call. The length comes from timing a fixed workload with the monotonic clock `get_time`, so it is
/// independent of the term. Blocks for a few milliseconds.
pub fn measure_round_delay(mut get_time: impl FnMut() -> Duration) -> Duration {
    let mut measure_workload = || {
        let start_time = get_time();
        run_reference_workload();
        get_time().saturating_sub(start_time)
    };
    // One run may include JIT compilation or preemption.
    let duration = measure_workload().min(measure_workload());
    DELAY_STEP * (1 + (duration * SAFETY_FACTOR).div_duration_f64(DELAY_STEP) as u32)
}

/// Selects among the most ranges that a round can have, for a term with the most indexed words.
fn run_reference_workload() {
    let words = Vec::from_iter((0..MAX_INDEXED_WORD_COUNT).map(|index| format!("word{index:x}")));
    let words = Vec::from_iter(words.iter().map(String::as_str));
    let rotation = encode_rotation(&words, 0);
    let create_bound = |index: usize| [&rotation[..], &index.to_be_bytes()].concat();
    let create_range =
        |index| KeyRange { lower_bound: create_bound(index), upper_bound: Some(create_bound(index + 1)) };
    let ranges = Vec::from_iter((0..LOOKUPS_PER_LEVEL * (MAX_ITEM_COUNT + 1)).map(create_range));
    black_box(Query::new(&words.join(" ")).select_ranges(black_box(&ranges), LOOKUPS_PER_LEVEL));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_delay_grows_in_steps_with_the_faster_run() {
        for (first_ms, second_ms, expected_ms) in [(0, 0, 50), (3, 3, 50), (9000, 3, 50), (60, 60, 250), (61, 900, 250)]
        {
            let mut times = [0, first_ms, first_ms, first_ms + second_ms].map(Duration::from_millis).into_iter();
            assert_eq!(measure_round_delay(|| times.next().unwrap()), Duration::from_millis(expected_ms));
        }
    }
}
