//! A search over fetched rows.

use tpir_search::{IndexError, Search, SearchResults, Vocabulary};

use super::{FetchedRow, PUBLIC_PAGE_KEY};
use crate::Refusal;

/// A search that ended without results.
#[derive(Debug, thiserror::Error)]
pub enum SearchError {
    #[error(transparent)]
    Refused(#[from] Refusal),
    #[error(transparent)]
    Index(#[from] IndexError),
}

/// The keys of a search's first round, which sends no query.
pub const FIRST_SEARCH_KEYS: [[u8; 1]; 1] = [PUBLIC_PAGE_KEY];

/// A search whose lookups are chosen. Under one [`super::VersionPin`], the driver fetches [`FIRST_SEARCH_KEYS`] for
/// [`Self::new`], and then [`Self::list_keys`] for [`Self::rank_titles`].
///
/// `new` and `rank_titles` take a time that depends on the term. They must run off the I/O thread, and the driver must
/// continue [`tpir_search::measure_round_delay`] after it started either.
pub struct TitleSearch {
    vocabulary: Vocabulary,
    search: Search,
}

impl TitleSearch {
    /// Whether it fails does not depend on `term`.
    pub fn new(term: &str, first_rows: Vec<FetchedRow>) -> Result<Self, SearchError> {
        let public_page = find_values(first_rows)?.pop().flatten().unwrap_or_default();
        let vocabulary = Vocabulary::decode(&public_page)?;
        Ok(Self { search: Search::new(term, &vocabulary), vocabulary })
    }

    /// Returns the keys of the private round. All must be looked up, duplicates included.
    pub fn list_keys(&self) -> Vec<Vec<u8>> {
        self.search.list_keys()
    }

    /// Consumes the row of each of [`Self::list_keys`], in order.
    pub fn rank_titles(self, rows: Vec<FetchedRow>) -> Result<SearchResults, SearchError> {
        Ok(self.search.rank_results(&find_values(rows)?, &self.vocabulary)?)
    }
}

fn find_values(rows: Vec<FetchedRow>) -> Result<Vec<Option<Vec<u8>>>, Refusal> {
    rows.into_iter().map(|row| Ok(row.find_record()?.into_record().map(|record| record.value))).collect()
}
