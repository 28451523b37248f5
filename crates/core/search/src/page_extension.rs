//! The part of the public page that readers of revision 0 ignore.
//!
//! They reject trailing bytes and unknown fields, so it is stored as words of the vocabulary. These start with more
//! spaces than a spelling correction can remove, so no term matches them.

use serde::{Deserialize, Serialize};

use crate::editor_scopes::EditorScopes;
use crate::phrases::PhraseRules;

const WORD_PREFIX: &str = "    ";
/// A sequence number of two characters follows the prefix, and keeps the words sorted.
const HEADER_CHARACTER_COUNT: usize = WORD_PREFIX.len() + 2;

/// A later revision may append fields.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Extension {
    /// The [`crate::parameters::INDEX_REVISION`] of the index.
    pub revision: u8,
    /// Whether a search makes one lookup fewer.
    pub is_large: bool,
    /// The `shard_bits` of each frequent word, in order, in the low half of an ASCII character. It is empty if the index has no pair pages.
    pub shard_bits: Vec<u8>,
    /// Whether a short title is as certain to be in its pair page as in its title list.
    pub pages_have_short_titles: bool,
    pub rules: PhraseRules,
    pub scopes: EditorScopes,
    /// Whether a record had lay phrases when the index was built.
    pub has_lay_phrases: bool,
}

impl Extension {
    /// `words` are those for which [`is_extension_word`] holds.
    pub fn decode<'a>(words: impl Iterator<Item = &'a str>) -> Option<Self> {
        let mut bytes = Vec::new();
        for word in words {
            bytes.extend(word.chars().skip(HEADER_CHARACTER_COUNT).map(|character| character as u8));
        }
        // The fields that an earlier revision lacks decode from zeros as their defaults.
        bytes.extend([0; size_of::<Self>()]);
        postcard::from_bytes(&bytes).ok()
    }

    #[cfg(not(target_family = "wasm"))]
    pub fn encode(&self) -> Vec<String> {
        if *self == Self::default() {
            return Vec::new();
        }
        let mut bytes = postcard::to_stdvec(self).expect("a Vec has no limit");
        // The decoder supplies a last zero, so the page of a table without lay phrases stays as it was.
        bytes.pop_if(|byte| *byte == 0);
        // A word has no byte below 32, so those become the characters from U+0100.
        let convert_byte = |byte: u8| char::from_u32(u32::from(byte) + if byte < 32 { 0x100 } else { 0 });
        let text = String::from_iter(bytes.into_iter().flat_map(convert_byte));
        let (mut words, mut remainder) = (Vec::new(), &*text);
        while !remainder.is_empty() {
            let digits =
                [words.len() / 94, words.len() % 94].into_iter().flat_map(|digit| ('!'..=char::MAX).nth(digit));
            let header = String::from_iter(WORD_PREFIX.chars().chain(digits));
            let chunk;
            (chunk, remainder) =
                remainder.split_at(remainder.floor_char_boundary(crate::text::MAX_WORD_BYTES - header.len()));
            words.push(header + chunk);
        }
        words
    }
}

pub(crate) fn is_extension_word(word: &str) -> bool {
    word.starts_with(WORD_PREFIX)
}
