//! The two steps of a search that read the term. Neither runs on a thread that serves connections.

use tpir_protocol::{decode, encode};
use tpir_search::{IndexError, Search, SearchFilter, SearchResults, Vocabulary};
use tpir_table::Blob;

use super::FetchedRow;
use crate::{Refusal, RefusalReason};

/// A search that ended without results.
#[derive(Debug, thiserror::Error)]
pub enum SearchError {
    #[error(transparent)]
    Refused(#[from] Refusal),
    #[error(transparent)]
    Index(#[from] IndexError),
}

/// The keys that a search looks up. They depend on the term, so they are opaque.
#[derive(Clone)]
pub struct SearchKeys(pub(super) Vec<Vec<u8>>);

/// The decoded public page of one version. The timeout of both steps is [`tpir_search::measure_round_delay`].
pub struct TitleSearch {
    vocabulary: Vocabulary,
    /// Applies to [`Self::rank_titles`].
    pub filter: SearchFilter,
}

impl TitleSearch {
    /// This work is the same for every term, so it precedes the timeout.
    pub fn new(public_page: FetchedRow) -> Result<Self, SearchError> {
        let vocabulary = Vocabulary::decode(&find_value(public_page)?.unwrap_or_default())?;
        Ok(Self { vocabulary, filter: SearchFilter::default() })
    }

    pub fn choose_keys(&self, term: &str) -> SearchKeys {
        SearchKeys(Search::new(term, &self.vocabulary).list_keys())
    }

    /// Fails with [`RefusalReason::DecodingTimedOut`] if `rows` answer dummy queries instead of the keys of `term`.
    pub fn rank_titles(&self, term: &str, rows: Vec<FetchedRow>) -> Result<SearchResults, SearchError> {
        let search = Search::new(term, &self.vocabulary);
        if !rows.iter().map(|row| &row.key).eq(&search.list_keys()) {
            return Err(Refusal::new(RefusalReason::DecodingTimedOut, 0).into());
        }
        let values = rows.into_iter().map(find_value).collect::<Result<Vec<_>, _>>()?;
        Ok(search.rank_filtered_results(&values, &self.vocabulary, &self.filter)?)
    }
}

impl SearchKeys {
    /// Serialises the keys for a thread that shares no memory with this one, such as a Web Worker.
    pub fn to_bytes(&self) -> Vec<u8> {
        encode(&self.0)
    }

    /// Restores the output of [`Self::to_bytes`].
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        decode(bytes).ok().map(Self)
    }
}

/// Returns the number of keys of [`TitleSearch::choose_keys`], without the term.
pub(super) fn count_lookups(public_page: FetchedRow) -> usize {
    Vocabulary::count_lookups(&find_value(public_page).ok().flatten().unwrap_or_default())
}

/// Like [`count_lookups`], for a page that no lookup has returned yet.
pub(super) fn count_page_lookups(public_page: &Blob) -> usize {
    Vocabulary::count_lookups(&public_page.unpack().unwrap_or_default())
}

fn find_value(row: FetchedRow) -> Result<Option<Vec<u8>>, Refusal> {
    Ok(row.find_record()?.into_record().map(|record| record.value))
}
