//! The values that lookups and searches return.
//!
//! The generated code copies a result on the caller's thread, just before the caller's next request. Each result
//! therefore travels with padding, so that every copy is the same work. `uniffi.toml` drops the padding afterwards.

use tpir_client::{MAX_HIT_COUNT, MAX_KEY_BYTES, MAX_LANGUAGE_BYTES, MAX_TITLE_BYTES, Outcome, Record};

/// A verified record, or its verified absence, as of `version`.
#[derive(uniffi::Record)]
pub struct LookupResult {
    pub version: u64,
    /// Absent if the version has no record with the key.
    pub value: Option<Vec<u8>>,
    pub title: Option<String>,
    /// `text`, `markdown`, `html` or `json`, if an editor has declared it. Nothing has checked the value against it.
    #[uniffi(default = None)]
    pub format: Option<String>,
    /// The BCP 47 tag of the value's language, if an editor has declared it.
    #[uniffi(default = None)]
    pub language: Option<String>,
}

/// For the generated code only. `result` and `padding` together have a size that does not depend on the key.
#[derive(uniffi::Record)]
pub struct PaddedLookupResult {
    pub result: LookupResult,
    pub padding: LookupResult,
}

/// For the generated code only. `results` and `padding` together have a size that does not depend on the term.
#[derive(uniffi::Record)]
pub struct PaddedSearchResults {
    pub results: SearchResults,
    pub padding: Vec<SearchHit>,
}

/// Crosses the interface as a [`PaddedLookupResult`], and reaches the caller as a [`LookupResult`].
pub struct LookupReply(pub PaddedLookupResult);
uniffi::custom_newtype!(LookupReply, PaddedLookupResult);

/// Crosses the interface as a [`PaddedSearchResults`], and reaches the caller as a [`SearchResults`].
pub struct SearchReply(pub PaddedSearchResults);
uniffi::custom_newtype!(SearchReply, PaddedSearchResults);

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
    /// Whether the first hit is neither pinned nor has every typed word, number and sign in its title or keywords.
    pub is_approximate: bool,
    /// Whether the hits are approximate and the first matches less than half of the term. Tell the reader.
    pub is_weak: bool,
}

/// Zero bytes would come from pages that the process has not touched yet, which are slower to read.
const PADDING_CHARACTER: &str = "x";
const MAX_FORMAT_BYTES: usize = "markdown".len();

impl LookupReply {
    pub(crate) fn from_outcome(outcome: Outcome, max_value_bytes: u32) -> Self {
        Self::from_record(outcome.version(), outcome.into_record(), max_value_bytes)
    }

    fn from_record(version: u64, record: Option<Record>, max_value_bytes: u32) -> Self {
        let declaration = record.as_ref().map(|record| record.declaration).unwrap_or_default();
        let format = declaration.format.map(|format| format.to_string());
        let language = declaration.language.map(|language| language.to_string());
        let (value, title) = record.map_or((None, None), |record| (Some(record.value), record.title));
        let pad_text =
            |max_bytes, text: &Option<String>| Some(create_padding(max_bytes, text.as_ref().map_or(0, String::len)));
        let padding = LookupResult {
            version,
            value: Some(create_padding(max_value_bytes as usize, value.as_ref().map_or(0, Vec::len)).into_bytes()),
            title: pad_text(MAX_TITLE_BYTES, &title),
            format: pad_text(MAX_FORMAT_BYTES, &format),
            language: pad_text(MAX_LANGUAGE_BYTES, &language),
        };
        Self(PaddedLookupResult { result: LookupResult { version, value, title, format, language }, padding })
    }
}

impl SearchReply {
    pub(crate) fn from_results(results: tpir_client::SearchResults) -> Self {
        let tpir_client::SearchResults { hits, is_exhaustive, is_approximate, is_weak } = results;
        let hits = Vec::from_iter(
            hits.into_iter().map(|hit| SearchHit { key: String::from_utf8_lossy(&hit.key).into(), title: hit.title }),
        );
        let text_bytes = hits.iter().map(|hit| hit.key.len() + hit.title.len()).sum();
        let mut padding =
            Vec::from_iter((hits.len()..MAX_HIT_COUNT).map(|_| SearchHit { key: String::new(), title: String::new() }));
        let title = create_padding(MAX_HIT_COUNT * (MAX_KEY_BYTES + MAX_TITLE_BYTES), text_bytes);
        padding.push(SearchHit { key: String::new(), title });
        Self(PaddedSearchResults { results: SearchResults { hits, is_exhaustive, is_approximate, is_weak }, padding })
    }
}

fn create_padding(total_bytes: usize, used_bytes: usize) -> String {
    PADDING_CHARACTER.repeat(total_bytes.saturating_sub(used_bytes))
}

#[cfg(test)]
mod tests {
    use uniffi::Lower;

    use super::*;

    #[test]
    fn found_records_cross_the_interface_with_one_size_whatever_they_declare() {
        let sizes = [("text", "ar"), ("markdown", "zh-Hant-TW")].map(|(format, language)| {
            let declaration = tpir_client::Declaration { format: format.parse().ok(), language: language.parse().ok() };
            let record = Record { declaration, ..Record::new("key", format) };
            let mut bytes = Vec::new();
            <LookupReply as Lower<crate::UniFfiTag>>::write(LookupReply::from_record(1, Some(record), 100), &mut bytes);
            bytes.len()
        });
        assert_eq!(sizes[0], sizes[1]);
    }

    #[test]
    fn search_results_cross_the_interface_with_one_size_and_hit_count() {
        let sizes = [0, 1, MAX_HIT_COUNT].map(|hit_count| {
            let create_hit = |index| tpir_client::SearchHit {
                key: vec![b'k'; index],
                title: "é".repeat(index),
                distinction: String::new(),
            };
            let hits = (0..hit_count).map(create_hit).collect();
            let results =
                tpir_client::SearchResults { hits, is_exhaustive: true, is_approximate: false, is_weak: false };
            let (reply, mut bytes) = (SearchReply::from_results(results), Vec::new());
            assert_eq!((reply.0.results.hits.len(), reply.0.padding.len()), (hit_count, MAX_HIT_COUNT + 1 - hit_count));
            <SearchReply as Lower<crate::UniFfiTag>>::write(reply, &mut bytes);
            bytes.len()
        });
        assert_eq!(sizes, [sizes[0]; 3]);
    }
}
