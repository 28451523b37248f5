//! The word that a number, or "positive" or "negative", qualifies: the nearest one before it.
//!
//! A title can have every typed token and still say something else. "Type 1 diabetes under 2" gives "type" another number
//! than `type 2` does, and "ER negative HER2 positive" gives "ER" another sign than `ER positive`.

use std::sync::Arc;

use crate::text::is_single_character_word;
use crate::token::{Token, parse_sign_word};

/// Whether the qualifier is a number, and the text of the word that it qualifies.
type LabelKey = (bool, String);

/// Empty for a token that is no qualifier.
#[derive(Clone, Default)]
pub(crate) struct Label {
    key: Option<LabelKey>,
    /// The next token, unless that is a stop word, a number or this number's unit. The qualifier may belong to it instead.
    next_word: Option<String>,
    /// The keys of all qualifiers in the same text, sorted.
    text_keys: Option<Arc<[LabelKey]>>,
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

/// Sets the label of each qualifier among the `tokens` of the normalised `text`. Their units must be set.
pub(crate) fn assign_labels(text: &str, tokens: &mut [Token]) {
    let is_qualifier = |token: &Token| token.is_number() || parse_sign_word(&token.text).is_some();
    let (mut keys, mut word_index, mut number_index) = (Vec::new(), None::<usize>, None::<usize>);
    for index in 0..tokens.len() {
        let token = &tokens[index];
        if !is_qualifier(token) {
            let is_unit = number_index.is_some_and(|number| number + 1 == index && !tokens[number].unit.is_empty());
            if !token.is_stop_word && !is_unit {
                (word_index, number_index) = (Some(index), None);
            }
            continue;
        }
        // The numbers of "5 mg or 10 mg" qualify one word. The second of "U-100 500 units" or "50 mg 100 tablets" does not.
        if token.is_number() && number_index.replace(index).is_some() && !token.continues_numbers {
            let previous = &tokens[index - 1];
            let has_only_spaces = text[previous.span.end..token.span.start].trim().is_empty();
            word_index.take_if(|_| has_only_spaces && !previous.is_stop_word);
        }
        let key = word_index.map(|word| (token.is_number(), spell_name(&tokens[..=word])));
        let next =
            tokens.get(index + 1).filter(|next| token.unit.is_empty() && !next.is_stop_word && !next.is_number());
        keys.extend(key.clone());
        tokens[index].label = Label { key, next_word: next.map(|next| next.text.clone()), text_keys: None };
    }
    if !keys.is_empty() {
        keys.sort_unstable();
        let keys = Arc::<[LabelKey]>::from(keys);
        tokens
            .iter_mut()
            .filter(|token| is_qualifier(token))
            .for_each(|token| token.label.text_keys = Some(keys.clone()));
    }
}

/// Returns the last of `tokens`. Where each character is a token, one says too little, so it returns the last two.
fn spell_name(tokens: &[Token]) -> String {
    let is_character = |token: &&Token| token.text.starts_with(is_single_character_word);
    let token_count = tokens.iter().rev().take(2).take_while(is_character).count().max(1);
    tokens[tokens.len() - token_count..].iter().map(|token| &*token.text).collect()
}
