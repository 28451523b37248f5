//! Finds the words of a rule's phrase in another order, or with fillers between them: "my heart is racing".

use std::ops::Range;

use crate::text::{is_stop_word, stem_word};
use crate::token::{Token, parse_sign_word};

/// English words that can stand between the words of a phrase. None negates, or starts another clause.
#[rustfmt::skip]
const FILLERS: [&str; 37] = [
    "a", "always", "am", "an", "are", "been", "feel", "feels", "got", "has", "have", "her", "his", "in", "is", "just",
    "keep", "keeps", "m", "my", "of", "on", "our", "quite", "really", "s", "so", "still", "suddenly", "the", "their",
    "too", "ve", "very", "was", "were", "your",
];

/// Later tokens are not reordered. It bounds the work that depends on the term.
const MAX_TOKEN_COUNT: usize = 48;

/// The first tokens of a term, each with its stem unless its position is part of its meaning.
pub(crate) struct ReorderableTerm<'a> {
    tokens: &'a [Token],
    stems: Vec<Option<String>>,
}

impl<'a> ReorderableTerm<'a> {
    /// A number, a sign and a negation each belong to the word beside them, so none is reordered or skipped.
    pub fn new(tokens: &'a [Token]) -> Self {
        let is_movable =
            |token: &Token| !token.is_literal() && !token.is_negated && parse_sign_word(&token.text).is_none();
        let stems =
            tokens.iter().take(MAX_TOKEN_COUNT).map(|token| is_movable(token).then(|| stem_word(&token.text).into()));
        Self { tokens, stems: stems.collect() }
    }

    /// Returns the first run of tokens that has each word of the folded `phrase` once, and otherwise only fillers.
    pub fn find_phrase(&self, phrase: &str) -> Option<Range<usize>> {
        let (first_word, other_words) = phrase.split_once(' ')?;
        if other_words.is_empty() || !self.stems.iter().any(|stem| stem.as_deref() == Some(first_word)) {
            return None;
        }
        let words = Vec::from_iter(phrase.split_terminator(' '));
        // "The pill" is not in "a pill in the morning".
        if words.iter().filter(|word| !is_stop_word(word)).count() < 2 {
            return None;
        }
        let starts = (0..self.stems.len())
            .filter(|&start| self.stems[start].as_deref().is_some_and(|stem| words.contains(&stem)));
        starts.into_iter().find_map(|start| Some(start..self.find_end(start, words.clone())?))
    }

    fn find_end(&self, start: usize, mut missing_words: Vec<&str>) -> Option<usize> {
        for (index, stem) in self.stems.iter().enumerate().skip(start) {
            let stem = stem.as_deref()?;
            match missing_words.iter().position(|&word| word == stem) {
                Some(_) if missing_words.len() == 1 => return Some(index + 1),
                Some(position) => _ = missing_words.swap_remove(position),
                None if FILLERS.contains(&&*self.tokens[index].text) => {}
                None => return None,
            }
        }
        None
    }
}
