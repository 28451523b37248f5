//! The stems of the vocabulary's words, so that indexing rarely runs the stemmer.

use std::borrow::Cow;

use foldhash::HashMap;

use crate::text::{STOP_WORDS, stem_word};
use crate::vocabulary::{Vocabulary, WordStatistics};

/// A word's stem, and what the vocabulary says of it.
pub(super) struct Term<'a> {
    pub stem: Cow<'a, str>,
    pub statistics: Option<WordStatistics>,
}

pub(super) struct TermTable {
    /// The stem and statistics of each word; `None` for a stop word.
    words: HashMap<Box<str>, Option<(Box<str>, WordStatistics)>>,
    stems: HashMap<Box<str>, WordStatistics>,
    /// That of a term without statistics.
    pub unknown_rarity: u8,
}

impl TermTable {
    pub fn new(vocabulary: &Vocabulary) -> Self {
        let (mut words, mut stems) = (HashMap::default(), HashMap::default());
        for word in &vocabulary.words {
            let stem: Box<str> = stem_word(&word.text).into();
            stems.insert(stem.clone(), word.statistics);
            words.insert(word.text.as_str().into(), Some((stem, word.statistics)));
        }
        words.extend(STOP_WORDS.map(|word| (word.into(), None)));
        Self { words, stems, unknown_rarity: vocabulary.parameters.unknown_rarity }
    }

    /// Returns `None` for a stop word.
    pub fn find_text_term(&self, word: &str) -> Option<Term<'_>> {
        let Some(known) = self.words.get(word) else { return Some(self.stem_unknown_word(word)) };
        known.as_ref().map(|(stem, statistics)| Term { stem: Cow::from(&**stem), statistics: Some(*statistics) })
    }

    pub fn find_title_term(&self, word: &str) -> Term<'_> {
        self.find_text_term(word).unwrap_or_else(|| self.stem_unknown_word(word))
    }

    fn stem_unknown_word(&self, word: &str) -> Term<'_> {
        let stem = stem_word(word).into_owned();
        Term { statistics: self.stems.get(&*stem).copied(), stem: stem.into() }
    }
}
