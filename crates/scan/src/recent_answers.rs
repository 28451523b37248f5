//! The answers to recent masks, so that a resend after a stalled reply costs a round trip instead of a second pass.
//!
//! A resend that arrives during the first pass waits for that pass, so a slow server is not slowed further by the resends
//! that it provokes. `journal/national-peak.md` has the measurements.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::OnceCell;

/// Five operators' answers together reveal a row, so none is kept for longer than a resend can take.
pub(crate) const RETENTION: Duration = Duration::from_secs(1);
const MAX_RETAINED_BYTES: usize = 64 << 20;

/// Empty until a computation has succeeded.
pub(crate) type AnswerCell = Arc<OnceCell<Bytes>>;

#[derive(Default)]
pub(crate) struct RecentAnswers(Mutex<State>);

#[derive(Default)]
struct State {
    cells: HashMap<blake3::Hash, AnswerCell>,
    /// The key, insertion time and answer size of each cell, oldest first.
    insertions: VecDeque<(blake3::Hash, Instant, usize)>,
    retained_bytes: usize,
}

impl RecentAnswers {
    /// Returns the cell of the query with `query_hash`, whose answer has `answer_bytes`.
    pub fn get_or_insert_cell(&self, query_hash: blake3::Hash, answer_bytes: usize, now: Instant) -> AnswerCell {
        let mut state = self.0.lock();
        state.evict_cells(now);
        if let Some(cell) = state.cells.get(&query_hash) {
            return cell.clone();
        }
        state.insertions.push_back((query_hash, now, answer_bytes));
        state.retained_bytes += answer_bytes;
        state.cells.entry(query_hash).or_default().clone()
    }

    pub fn evict_cells(&self, now: Instant) {
        self.0.lock().evict_cells(now);
    }
}

impl State {
    fn evict_cells(&mut self, now: Instant) {
        while let Some((query_hash, _, answer_bytes)) = (self.insertions).pop_front_if(|(_, inserted_at, _)| {
            now >= *inserted_at + RETENTION || self.retained_bytes > MAX_RETAINED_BYTES
        }) {
            self.cells.remove(&query_hash);
            self.retained_bytes -= answer_bytes;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cell_is_shared_until_it_is_too_old_or_displaced() {
        let (answers, start) = (RecentAnswers::default(), Instant::now());
        let get_cell = |query: &[u8], answer_bytes, age| {
            answers.get_or_insert_cell(blake3::hash(query), answer_bytes, start + age)
        };
        let first = get_cell(b"a", 1, Duration::ZERO);
        assert!(Arc::ptr_eq(&first, &get_cell(b"a", 1, RETENTION / 2)));
        assert!(!Arc::ptr_eq(&first, &get_cell(b"b", 1, RETENTION / 2)));
        let second = get_cell(b"a", 1, RETENTION);
        assert!(!Arc::ptr_eq(&first, &second));
        get_cell(b"c", MAX_RETAINED_BYTES, RETENTION);
        assert!(!Arc::ptr_eq(&second, &get_cell(b"a", 1, RETENTION)));
    }
}
