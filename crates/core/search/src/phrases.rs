//! The owner's synonyms and pins, in the form that the public page holds. They cost no lookup.

use serde::{Deserialize, Serialize};

use crate::text::{is_stop_word, stem_word};
use crate::token::Token;

/// The synonyms and pins of a table.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct PhraseRules {
    pub(crate) synonyms: Vec<PhraseRule>,
    /// Each has the key of its record. It has no phrases while that record is not searchable.
    pub(crate) pins: Vec<(PhraseRule, String)>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct PhraseRule {
    /// Results of [`fold_phrase`].
    pub phrases: Vec<String>,
    /// The meaning of a synonym, or the title of a pinned record.
    pub text: String,
}

/// Returns the stem and sign of each token, stop words included, each followed by a space.
pub(crate) fn fold_phrase(tokens: &[Token]) -> String {
    let mut phrase = String::new();
    for token in tokens {
        phrase.push_str(&stem_word(&token.text));
        phrase.extend(token.written_sign.into_iter().chain([' ']));
    }
    phrase
}

/// Returns each suffix of the folded `term` that starts with a word.
fn list_suffixes(term: &str) -> impl Iterator<Item = &str> {
    let offsets = term.match_indices(' ').map(|(offset, _)| offset + 1);
    [0].into_iter().chain(offsets).map(|offset| &term[offset..]).filter(|suffix| !suffix.is_empty())
}

impl PhraseRule {
    /// Returns the word count of the longest phrase that starts the folded `text`.
    fn match_prefix(&self, text: &str) -> Option<usize> {
        let phrases = self.phrases.iter().filter(|phrase| text.starts_with(phrase.as_str()));
        phrases.map(|phrase| phrase.matches(' ').count()).max().filter(|&word_count| word_count > 0)
    }
}

impl PhraseRules {
    /// Returns the key and the title of each record that is pinned to a phrase in one of `terms`.
    pub(crate) fn find_pins(&self, terms: &[&[Token]]) -> Vec<(&str, &str)> {
        let terms = Vec::from_iter(terms.iter().map(|tokens| fold_phrase(tokens)));
        let has_phrase = |rule: &PhraseRule| {
            terms.iter().flat_map(|term| list_suffixes(term)).any(|suffix| rule.match_prefix(suffix).is_some())
        };
        self.pins.iter().filter(|(rule, _)| has_phrase(rule)).map(|(rule, key)| (&**key, &*rule.text)).collect()
    }

    /// Returns the term with each phrase replaced by its meaning, and whether other content words remain. Returns
    /// `None` if it has no phrase.
    pub(crate) fn replace_synonyms(&self, tokens: &[Token]) -> Option<(String, bool)> {
        let term = fold_phrase(tokens);
        let (mut replaced, mut next_index, mut has_phrase, mut has_other_words) = (String::new(), 0, false, false);
        for (index, (suffix, token)) in list_suffixes(&term).zip(tokens).enumerate() {
            if index < next_index {
                continue;
            }
            let matches = self.synonyms.iter().filter_map(|rule| Some((rule.match_prefix(suffix)?, &rule.text)));
            if let Some((word_count, meaning)) = matches.rev().max_by_key(|&(word_count, _)| word_count) {
                replaced.push_str(meaning);
                (next_index, has_phrase) = (index + word_count, true);
            } else {
                replaced.push_str(&token.text);
                replaced.extend(token.written_sign);
                has_other_words |= !is_stop_word(&token.text);
            }
            replaced.push(' ');
        }
        has_phrase.then_some((replaced, has_other_words))
    }
}
