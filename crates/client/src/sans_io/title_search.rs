//! A title search over fetched rows.

use tpir_search::{IndexError, ROOT_KEY, Search, SearchResults, SearchStep, is_only_page};

use super::FetchedRow;
use crate::Refusal;

/// A search that ended without results.
#[derive(Debug, thiserror::Error)]
pub enum SearchError {
    #[error(transparent)]
    Refused(#[from] Refusal),
    #[error(transparent)]
    Index(#[from] IndexError),
}

/// A search in progress. In each round the driver fetches the rows of [`Self::keys`] under one
/// [`super::VersionPin`]. It passes them to [`Self::finish`] if [`Self::is_last_round`], and else to [`Self::advance`].
///
/// Only `advance` and `finish` take a time that depends on the term. They must run off the I/O thread, and the next
/// round must start [`tpir_search::measure_round_delay`] after the end of the previous one.
pub struct TitleSearch {
    state: State,
    keys: Vec<Vec<u8>>,
    /// Which rows are read depends on the term, so a malformed one is reported only after the last round.
    deferred_refusal: Option<Refusal>,
}

enum State {
    AwaitingRoot { term: String },
    AwaitingPages(Search),
    Ended(Result<SearchResults, IndexError>),
}

impl TitleSearch {
    /// Only copies `term`.
    pub fn new(term: &str) -> Self {
        Self { state: State::AwaitingRoot { term: term.into() }, keys: vec![ROOT_KEY.into()], deferred_refusal: None }
    }

    /// Returns the keys of this round. All must be looked up, duplicates included.
    pub fn keys(&self) -> &[Vec<u8>] {
        &self.keys
    }

    /// Returns whether `rows` are the last that the search needs. It parses only the root, which every search reads.
    pub fn is_last_round(&self, rows: &[FetchedRow]) -> bool {
        match &self.state {
            State::AwaitingRoot { .. } => {
                let root = rows.first().and_then(|row| row.clone().find_record().ok()?.into_record());
                is_only_page(root.as_ref().map(|record| &record.value[..]))
            }
            State::AwaitingPages(search) => search.is_at_leaf_level(),
            State::Ended(_) => true,
        }
    }

    /// Consumes the row of each of [`Self::keys`], in order, and selects the next keys.
    #[must_use]
    pub fn advance(mut self, rows: Vec<FetchedRow>) -> Self {
        let search = match self.state {
            State::AwaitingRoot { term } => Search::new(&term),
            State::AwaitingPages(search) => search,
            State::Ended(_) => return self,
        };
        let mut find_value = |row: FetchedRow| {
            let outcome = row.find_record().map_err(|refusal| self.deferred_refusal = Some(refusal)).ok()?;
            Some(outcome.into_record()?.value)
        };
        let values: Vec<_> = rows.into_iter().map(&mut find_value).collect();
        (self.keys, self.state) = match search.advance(&values) {
            Ok(SearchStep::Continue(search)) => (search.list_keys(), State::AwaitingPages(search)),
            Ok(SearchStep::Done(results)) => (Vec::new(), State::Ended(Ok(results))),
            Err(error) => (Vec::new(), State::Ended(Err(error))),
        };
        self
    }

    /// Ranks the titles in `rows`.
    ///
    /// # Panics
    ///
    /// If [`Self::is_last_round`] is `false` for `rows`.
    pub fn finish(self, rows: Vec<FetchedRow>) -> Result<SearchResults, SearchError> {
        match self.advance(rows) {
            Self { deferred_refusal: Some(refusal), .. } => Err(refusal.into()),
            Self { state: State::Ended(result), .. } => Ok(result?),
            _ => panic!("finish was called before the last round"),
        }
    }
}
