//! Compiling the owner's synonyms and pins into the public page.

use tpir_table::Record;

use crate::list::OwnedEntry;
use crate::phrases::{PhraseRule, PhraseRules, fold_phrase};
use crate::vocabulary::Vocabulary;

impl PhraseRules {
    /// A term that contains one of `phrases` is also searched with `meaning` in its place.
    pub fn add_synonym(&mut self, phrases: &[String], meaning: &str) {
        self.synonyms.push(create_rule(phrases, meaning.to_owned()));
    }

    /// A term that contains one of `phrases` lists `record`, the current record of `key`, first.
    pub fn add_pin(&mut self, phrases: &[String], key: &str, record: Option<&Record>) {
        let title = record.and_then(OwnedEntry::new).map(|entry| entry.title.into());
        let phrases = if title.is_some() { phrases } else { &[] };
        self.pins.push((create_rule(phrases, title.unwrap_or_default()), key.to_owned()));
    }

    /// Returns the pinned keys without a searchable record.
    pub fn list_missing_keys(&self) -> Vec<String> {
        self.pins.iter().filter(|(rule, _)| rule.phrases.is_empty()).map(|(_, key)| key.clone()).collect()
    }
}

impl Vocabulary {
    /// Returns whether an edit of `key` can change the rules' titles.
    pub fn is_pinned(&self, key: &[u8]) -> bool {
        self.extension.rules.pins.iter().any(|(_, other)| other.as_bytes() == key)
    }

    /// Returns a copy with `rules`, or `None` if it already has them.
    pub fn with_rules(&self, rules: PhraseRules) -> Option<Self> {
        (rules != self.extension.rules).then(|| {
            let mut vocabulary = self.clone();
            vocabulary.extension.rules = rules;
            vocabulary
        })
    }
}

fn create_rule(phrases: &[String], text: String) -> PhraseRule {
    PhraseRule { phrases: phrases.iter().map(|phrase| fold_phrase(phrase)).collect(), text }
}
