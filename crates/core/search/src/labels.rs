//! The words that a number, a single letter, or "positive" or "negative" qualifies: the nearest one before it, and the next.
//!
//! A title can have every typed token and still say something else. "Type 1 diabetes under 2" gives "type" another number
//! than `type 2` does, "6 months to 2 years" gives "months" another than `2 months`, and "ER negative HER2 positive" gives
//! "ER" another sign than `ER positive`.

use std::sync::Arc;

use crate::token::{Token, parse_sign_word, spell_name};

/// Whether the qualifier is a number, and the text of the word that it qualifies.
pub(crate) type LabelKey = (bool, String);

/// Empty for a token that is no qualifier.
#[derive(Clone, Default)]
pub(crate) struct Label {
    /// The word before the qualifier. One that starts its text or a clause qualifies the word after it instead.
    key: Option<LabelKey>,
    /// The next token, unless that is a stop word, a number or this number's unit.
    next_key: Option<LabelKey>,
    /// The `key`s and the `next_key`s of all qualifiers in the same text, each sorted.
    text_keys: Option<Arc<[Vec<LabelKey>; 2]>>,
}

impl Label {
    /// Takes the labels of a typed token and of an equal one. Returns whether the first qualifies no word, or the same as `other`.
    pub fn has_same_word(&self, other: &Self) -> bool {
        self.key.is_none() || self.key == other.key
    }

    /// Takes the labels of a typed qualifier and of an equal token. Returns whether the text of `other` has a word of the
    /// typed qualifier with a qualifier, but not with this one.
    pub fn conflicts_with(&self, other: &Self) -> bool {
        let Some([keys, next_keys]) = other.text_keys.as_deref() else { return false };
        let is_taken =
            |key: &Option<LabelKey>, keys: &[LabelKey]| key.as_ref().is_some_and(|key| keys.binary_search(key).is_ok());
        let has_same_next_key = self.next_key.is_some() && self.next_key == other.next_key;
        !has_same_next_key
            && ((self.key != other.key && is_taken(&self.key, keys)) || is_taken(&self.next_key, next_keys))
    }
}

/// Sets the label of each qualifier among the `tokens` of the normalised `text`. Their units must be set.
pub(crate) fn assign_labels(text: &str, tokens: &mut [Token]) {
    let is_qualifier = |token: &Token| token.is_number() || parse_sign_word(&token.text).is_some();
    let is_word = |token: &Token| !is_qualifier(token) && !token.is_stop_word && token.unit_symbol.is_none();
    if !tokens.iter().any(is_qualifier) {
        return;
    }
    let (mut word_index, mut has_number) = (tokens.iter().position(is_word), false);
    let mut text_keys = [Vec::new(), Vec::new()];
    for index in 0..tokens.len() {
        let token = &tokens[index];
        if is_word(token) {
            (word_index, has_number) = (Some(index), false);
        }
        if !is_qualifier(token) {
            continue;
        }
        // The numbers of "5 mg or 10 mg" qualify one word. The second of "U-100 500 units" or "50 mg 100 tablets" does not.
        if token.is_number() && std::mem::replace(&mut has_number, true) && !token.continues_numbers {
            let previous = &tokens[index - 1];
            let has_only_spaces = text[previous.span.end..token.span.start].trim().is_empty();
            word_index.take_if(|_| has_only_spaces && !previous.is_stop_word);
        }
        let next_index = index + 1 + usize::from(tokens.get(index + 1).is_some_and(|next| next.unit_symbol.is_some()));
        if token.starts_clause && tokens.get(next_index).is_some_and(is_word) {
            word_index = Some(next_index);
        }
        let key = word_index.map(|word| (token.is_number(), spell_name(&tokens[..=word])));
        let next =
            tokens.get(index + 1).filter(|next| token.unit.is_empty() && !next.is_stop_word && !next.is_number());
        let next_key = next.map(|next| (token.is_number(), next.text.clone()));
        text_keys[0].extend(key.clone());
        text_keys[1].extend(next_key.clone());
        tokens[index].label = Label { key, next_key, text_keys: None };
    }
    text_keys.iter_mut().for_each(|keys| keys.sort_unstable());
    let text_keys = Arc::new(text_keys);
    tokens
        .iter_mut()
        .filter(|token| is_qualifier(token))
        .for_each(|token| token.label.text_keys = Some(text_keys.clone()));
}

/// Returns whether `title` follows the word before the typed letter at `index` with that letter, or else with another one.
/// The result is `None` if it gives that word no letter.
pub(crate) fn compare_letter(typed: &[Token], index: usize, title: &[Token]) -> Option<bool> {
    let word = typed[..index].last().filter(|word| !word.is_stop_word)?;
    let letter = Some(&typed[index]).filter(|token| token.is_letter() || token.text == "a")?;
    let starts = (1..title.len()).filter(|&start| title[start - 1].text == word.text && title[start].is_letter());
    // "Hepatitis B and C" gives the word both letters.
    let list_letters =
        |start| title[start..].iter().take_while(|token: &&Token| token.is_letter() || token.is_stop_word);
    starts.map(|start| list_letters(start).any(|other| other.is_letter() && other.text == letter.text)).max()
}
