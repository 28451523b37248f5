//! What a search returns.

use std::fmt;

/// Most hits that a search returns.
pub const MAX_HIT_COUNT: usize = 50;

/// A record that matches the term. Its `Debug` output omits every field.
#[derive(Clone, PartialEq, Eq)]
pub struct SearchHit {
    pub key: Vec<u8>,
    pub title: String,
    /// If another hit has the same title, some of this record's keywords, such as its town. Otherwise it is empty.
    pub distinction: String,
}

/// The outcome of a search. Its `Debug` output omits every field, since each depends on the term.
pub struct SearchResults {
    /// Best match first.
    pub hits: Vec<SearchHit>,
    /// Whether `hits` has every title in the table that matches all words of the term.
    pub is_exhaustive: bool,
    /// Whether the first hit is no pin and no exact match. An exact match has the typed tokens themselves in its title
    /// or keywords, and in a row if a number, a sign, a letter or a negation is involved. Unless `is_exhaustive`, one may still exist.
    pub is_approximate: bool,
    /// Whether no hit has all words of the term, and the first matches less than half of it, so that none may be on its
    /// subject.
    pub is_weak: bool,
}

impl fmt::Debug for SearchHit {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("SearchHit").finish_non_exhaustive()
    }
}

impl fmt::Debug for SearchResults {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("SearchResults").finish_non_exhaustive()
    }
}
