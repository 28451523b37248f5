//! The shares of the public page. Their sum is its limit, so no accepted change to one part can overflow it.

use tpir_table::{MAX_BLOB_BYTES, MAX_TITLE_BYTES};

use crate::page_extension::Extension;
use crate::phrases::PhraseRules;
use crate::vocabulary::Vocabulary;

/// For the words, their pair pages' sizes and the parameters.
pub(super) const MAX_WORDS_BYTES: usize = 80 << 10;
const MAX_SCOPES_BYTES: usize = 48 << 10;
/// The rest, less a margin for the ends of the parts.
pub const MAX_RULES_BYTES: usize = MAX_BLOB_BYTES - MAX_WORDS_BYTES - MAX_SCOPES_BYTES - (1 << 10);

fn measure_extension(extension: Extension) -> usize {
    Vocabulary { extension, ..Vocabulary::default() }.encode_whole().len()
}

impl PhraseRules {
    /// Adds a pin as large as it can become, whatever title its record gets.
    pub fn add_largest_pin(&mut self, phrases: &[String], key: &str) {
        let record =
            tpir_table::Record { title: Some("é".repeat(MAX_TITLE_BYTES / 2)), ..tpir_table::Record::new("key", "") };
        self.add_pin(phrases, key, Some(&record));
    }

    /// Returns their size in the public page.
    pub fn measure_page_bytes(self) -> usize {
        measure_extension(Extension { rules: self, ..Extension::default() })
    }
}

impl Vocabulary {
    /// Limits the share of the records under `prefixes`, those of one credential, in every list and result. Returns
    /// `false` if the public page has no room for them.
    pub fn add_scope(&mut self, prefixes: &[String]) -> bool {
        self.extension.scopes.add_scope(prefixes, |scopes| {
            measure_extension(Extension { scopes: scopes.clone(), ..Extension::default() }) <= MAX_SCOPES_BYTES
        })
    }

    /// Returns the public page.
    ///
    /// An earlier release may have stored parts that exceed their shares. If they then exceed the page too, it omits
    /// the last synonyms, and after them the last pins.
    pub fn encode(&self) -> Vec<u8> {
        let (mut page, mut reduced) = (self.encode_whole(), None);
        while page.len() > MAX_BLOB_BYTES {
            let vocabulary: &mut Self = reduced.get_or_insert_with(|| self.clone());
            let PhraseRules { synonyms, pins } = &mut vocabulary.extension.rules;
            if !synonyms.is_empty() {
                synonyms.truncate(synonyms.len() * 15 / 16);
            } else if pins.pop().is_none() {
                break;
            }
            page = vocabulary.encode_whole();
        }
        page
    }
}
