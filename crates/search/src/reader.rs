//! The reader's side of a search.

use std::collections::BTreeSet;
use std::fmt;
use std::iter::once;

use crate::IndexError;
use crate::entry::Entry;
use crate::page::{ROOT_KEY, Separator, decode_level, decode_page, derive_page_key};
use crate::query::{KeyRange, Query};

/// Lookups in every round after the first, which fetches only the root.
pub const LOOKUPS_PER_LEVEL: usize = 3;

/// Most hits that a search returns.
pub const MAX_HIT_COUNT: usize = 50;

/// A record whose title matches the term.
#[derive(Clone, PartialEq, Eq)]
pub struct SearchHit {
    pub key: Vec<u8>,
    pub title: String,
}

/// The outcome of a search.
pub struct SearchResults {
    /// Best match first.
    pub hits: Vec<SearchHit>,
    /// Whether `hits` has every title in the table that matches all words of the term.
    pub is_exhaustive: bool,
    /// Whether `hits` match only some of the words, because no fetched title matches all.
    pub is_approximate: bool,
}

/// Omits the key and the title.
impl fmt::Debug for SearchHit {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("SearchHit").finish_non_exhaustive()
    }
}

/// Omits every field, since each depends on the term.
impl fmt::Debug for SearchResults {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("SearchResults").finish_non_exhaustive()
    }
}

/// Returns whether a search ends after it has read the root, whose value is `root`.
pub fn is_only_page(root: Option<&[u8]>) -> bool {
    !matches!(decode_level(root), Ok(1..))
}

/// What follows a round of lookups.
pub enum SearchStep {
    Continue(Search),
    Done(SearchResults),
}

/// A search in progress: look up every key of [`Search::list_keys`] at one version, then call [`Search::advance`].
///
/// The number of rounds and of keys in each depends only on the root record, which is the same for every term.
pub struct Search {
    query: Query,
    /// Level of the pages in `ranges`; `None` until the root has been read.
    level: Option<u8>,
    ranges: Vec<KeyRange>,
    /// Which pages are read depends on the term, so a malformed page is reported only after the last round.
    deferred_error: Option<IndexError>,
}

impl Search {
    pub fn new(term: &str) -> Self {
        Self { query: Query::new(term), level: None, ranges: vec![KeyRange::default()], deferred_error: None }
    }

    /// Returns the keys of this round. All must be looked up, duplicates included.
    pub fn list_keys(&self) -> Vec<Vec<u8>> {
        let Some(level) = self.level else { return vec![ROOT_KEY.to_vec()] };
        let get_lower_bound = |index: usize| self.ranges.get(index).map_or(&[][..], |range| &range.lower_bound);
        (0..LOOKUPS_PER_LEVEL).map(|index| derive_page_key(level, get_lower_bound(index))).collect()
    }

    /// Returns whether this round reads the leaves below the root, and so is the last.
    pub fn is_at_leaf_level(&self) -> bool {
        self.level == Some(0)
    }

    /// Consumes the value of each key of [`Search::list_keys`], in order; `None` for a key that was not found.
    pub fn advance(mut self, values: &[Option<Vec<u8>>]) -> Result<SearchStep, IndexError> {
        let level = match self.level {
            Some(level) => level,
            None => decode_level(values.first().and_then(Option::as_deref))?,
        };
        if level == 0 {
            return self.collect_results(values).map(SearchStep::Done);
        }
        let mut children = Vec::new();
        for (range, value) in self.ranges.into_iter().zip(values) {
            let separators: Vec<Separator> = decode_page(level, value.as_deref()).unwrap_or_else(|error| {
                self.deferred_error = Some(error);
                Vec::new()
            });
            let lower_bounds = once(range.lower_bound).chain(separators.clone());
            let bounds = lower_bounds.zip(separators.into_iter().map(Some).chain(once(range.upper_bound)));
            children.extend(bounds.map(|(lower_bound, upper_bound)| KeyRange { lower_bound, upper_bound }));
        }
        self.ranges = self.query.select_ranges(&children, LOOKUPS_PER_LEVEL);
        self.level = Some(level - 1);
        Ok(SearchStep::Continue(self))
    }

    fn collect_results(self, values: &[Option<Vec<u8>>]) -> Result<SearchResults, IndexError> {
        if let Some(error) = self.deferred_error {
            return Err(error);
        }
        let mut matches = BTreeSet::new();
        for value in values.iter().take(self.ranges.len()) {
            for entry in decode_page::<Entry>(0, value.as_deref())? {
                if let Some(rank) = self.query.rank_title(&entry.title) {
                    matches.insert((rank, entry.title.to_string(), entry.record_key().to_vec()));
                }
            }
        }
        let missing_word_count = matches.first().map_or(0, |(rank, ..)| rank.missing_word_count);
        let mut best_matches =
            matches.into_iter().take_while(|(rank, ..)| rank.missing_word_count == missing_word_count);
        let hits = best_matches.by_ref().take(MAX_HIT_COUNT).map(|(_, title, key)| SearchHit { key, title }).collect();
        let is_approximate = missing_word_count > 0;
        let is_exhaustive = self.query.is_covered_by(&self.ranges) && (is_approximate || best_matches.next().is_none());
        Ok(SearchResults { hits, is_exhaustive, is_approximate })
    }
}
