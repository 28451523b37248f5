//! The tokio driver of [`tpir_search::Search`].

use std::time::Instant;

use futures::future::join_all;
use tpir_search::{IndexError, Search, SearchResults, SearchStep, measure_round_delay};

use crate::{Client, Refusal};

/// A search that ended without results.
#[derive(Debug, thiserror::Error)]
pub enum SearchError {
    #[error(transparent)]
    Refused(#[from] Refusal),
    #[error(transparent)]
    Index(#[from] IndexError),
}

impl Client {
    /// Privately searches the titles. The number and timing of its lookups do not depend on `term`.
    pub async fn search(&self, term: &str) -> Result<SearchResults, SearchError> {
        let started_at = Instant::now();
        let round_delay = measure_round_delay(|| started_at.elapsed());
        let mut search = Search::new(term);
        let mut keys = search.list_keys();
        loop {
            let outcomes = join_all(keys.iter().map(|key| self.get(key))).await;
            let delay = tokio::time::sleep(round_delay);
            let values = outcomes.into_iter().map(|outcome| Ok(outcome?.into_record().map(|record| record.value)));
            match search.advance(&values.collect::<Result<Vec<_>, Refusal>>()?)? {
                SearchStep::Continue(next) => search = next,
                SearchStep::Done(results) => return Ok(results),
            }
            keys = search.list_keys();
            delay.await;
        }
    }
}
