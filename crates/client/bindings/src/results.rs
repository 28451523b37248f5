//! The values that lookups and searches return.

use tpir_client::Outcome;

/// A verified record, or its verified absence, as of `version`.
#[derive(uniffi::Record)]
pub struct LookupResult {
    pub version: u64,
    /// Absent if the version has no record with the key.
    pub value: Option<Vec<u8>>,
    pub title: Option<String>,
}

#[derive(uniffi::Record)]
pub struct SearchHit {
    pub key: String,
    pub title: String,
}

#[derive(uniffi::Record)]
pub struct SearchResults {
    /// At most 50 records, best match first.
    pub hits: Vec<SearchHit>,
    /// Whether `hits` has every title in the table that matches all words of the term.
    pub is_exhaustive: bool,
    /// Whether every hit lacks a word of the term, or has it only after a spelling correction.
    pub is_approximate: bool,
    /// Whether the hits are approximate and the first matches less than half of the term. Tell the reader.
    pub is_weak: bool,
}

impl From<Outcome> for LookupResult {
    fn from(outcome: Outcome) -> Self {
        let version = outcome.version();
        let (value, title) = outcome.into_record().map_or((None, None), |record| (Some(record.value), record.title));
        Self { version, value, title }
    }
}

impl From<tpir_client::SearchResults> for SearchResults {
    fn from(results: tpir_client::SearchResults) -> Self {
        let tpir_client::SearchResults { hits, is_exhaustive, is_approximate, is_weak } = results;
        let hits =
            hits.into_iter().map(|hit| SearchHit { key: String::from_utf8_lossy(&hit.key).into(), title: hit.title });
        Self { hits: hits.collect(), is_exhaustive, is_approximate, is_weak }
    }
}
