//! The late results of a client. An exception names one by a number, so that it can be copied and pickled.

use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Instant;

use tpir_client::{LateResult, Refusal, RefusalReason, SearchError};

use crate::error::TpirError;

#[derive(Default)]
pub(crate) struct LateResults(Mutex<Entries>);

#[derive(Default)]
struct Entries {
    last_id: u64,
    /// Each result with its id and the time of its refusal.
    results: Vec<(u64, Instant, LateResult)>,
}

impl LateResults {
    /// Keeps the late result of `error`, if it has one, and names it in the exception.
    pub(crate) fn convert_error(&self, error: SearchError) -> TpirError {
        let SearchError::Refused(Refusal { late_result: Some(late_result), .. }) = &error else { return error.into() };
        let mut entries = self.lock_entries();
        entries.results.retain(|(_, refused_at, _)| refused_at.elapsed() < LateResult::LIFETIME);
        entries.last_id += 1;
        let id = entries.last_id;
        entries.results.push((id, Instant::now(), late_result.clone()));
        let mut error = TpirError::from(error);
        if let TpirError::Refused { late_result_id, .. } = &mut error {
            *late_result_id = Some(id);
        }
        error
    }

    pub(crate) fn take_result(&self, id: u64) -> Result<LateResult, Refusal> {
        let results = &mut self.lock_entries().results;
        let index = results.iter().position(|&(other_id, ..)| other_id == id);
        Ok(results.swap_remove(index.ok_or(Refusal::new(RefusalReason::DecodingTimedOut, 0))?).2)
    }

    fn lock_entries(&self) -> MutexGuard<'_, Entries> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
