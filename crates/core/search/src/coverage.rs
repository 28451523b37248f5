//! Which words of the term a record has, and the order that follows from it whatever the scores are.

use crate::query::MAX_WORD_COUNT;

/// Sets of the query's words, one bit for each.
#[derive(Clone, Copy, Default)]
pub(crate) struct Coverage {
    /// The title or a keyword has the word or an inflection, with its sign.
    pub whole_words: u16,
    /// The title or a keyword has only something like the word, such as a longer or a joined word.
    pub resembled_words: u16,
    /// The title or a keyword has the word, also as a beginning, an inner word or a joined word.
    pub entry_words: u16,
    /// `entry_words`, and the words of the text.
    pub literal_words: u16,
    /// The record has only a correction, a guessed stem, another sign or another number.
    pub substituted_words: u16,
    /// The title or a keyword has the word only as a qualifier of another word.
    pub misplaced_words: u16,
    /// The title has the number after the typed word, but only with a hyphen that was not typed: "COVID-19".
    pub hyphenated_words: u16,
    /// The title has the number as typed, after the typed word. No other number precedes one of `hyphenated_words`.
    pub adjacent_words: u16,
    /// The stop words and detached signs of the term that have a meaning in the title, as "im" has in "Adrenaline IM".
    pub designation_count: u8,
    /// Whether the title has some word only joined, split, respelled or misplaced.
    pub has_joined_word: bool,
}

fn contains_all(set: u16, subset: u16) -> bool {
    set & subset == subset
}

impl Coverage {
    /// Adds one more word, which a record lacks if it `is_opposite`: only one side negates some word.
    pub fn add_polarity(&mut self, is_opposite: bool) {
        let bit = 1 << MAX_WORD_COUNT;
        if is_opposite {
            self.substituted_words |= bit;
        } else {
            [&mut self.whole_words, &mut self.entry_words, &mut self.literal_words]
                .into_iter()
                .for_each(|set| *set |= bit);
        }
    }

    /// Returns whether this record must precede `other`: it has all words that `other` matches, and its title or
    /// keywords have as typed those that `other` only approximates. The relation has no cycle.
    pub fn precedes(&self, other: &Self) -> bool {
        let has_substituted = other.substituted_words != 0 && contains_all(self.entry_words, other.substituted_words);
        let has_resembled = other.resembled_words != 0
            && contains_all(self.whole_words, other.whole_words | other.resembled_words)
            && contains_all(self.adjacent_words, other.hyphenated_words);
        let has_designation =
            self.designation_count > other.designation_count && contains_all(self.whole_words, other.literal_words);
        let has_misplaced = self.misplaced_words != other.misplaced_words
            && contains_all(other.misplaced_words, self.misplaced_words)
            && contains_all(self.whole_words, other.whole_words);
        contains_all(self.literal_words, other.literal_words)
            && (has_substituted || has_resembled || has_designation || has_misplaced)
    }
}
