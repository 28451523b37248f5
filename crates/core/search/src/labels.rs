//! The word that a number, or "positive" or "negative", qualifies: the nearest one before it.
//!
//! A title can have every typed token and still say something else. "Type 1 diabetes under 2" gives "type" another number
//! than `type 2` does, and "ER negative HER2 positive" gives "ER" another sign than `ER positive`.

use std::sync::Arc;

/// Whether the qualifier is a number, and the text of the word that it qualifies.
pub(crate) type LabelKey = (bool, String);

/// Empty for a token that is no qualifier.
#[derive(Clone, Default)]
pub(crate) struct Label {
    pub key: Option<LabelKey>,
    /// The next token, unless that is a stop word, a number or this number's unit. The qualifier may belong to it instead.
    pub next_word: Option<String>,
    /// The keys of all qualifiers in the same text, sorted.
    pub text_keys: Option<Arc<[LabelKey]>>,
}

impl Label {
    /// Takes the labels of a typed qualifier and of an equal token. Returns whether the text of `other` has the typed word
    /// with a qualifier, but not with this one.
    pub fn conflicts_with(&self, other: &Self) -> bool {
        let (Some(key), Some(other_keys)) = (&self.key, &other.text_keys) else { return false };
        self.key != other.key
            && other_keys.binary_search(key).is_ok()
            && (self.next_word.is_none() || self.next_word != other.next_word)
    }
}
