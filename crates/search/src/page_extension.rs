//! Text in the public page that readers without support for it ignore.
//!
//! Every reader of format 2 rejects trailing bytes and unknown fields, so the text is stored as words of the vocabulary.
//! They start with more spaces than a spelling correction can remove, so no term matches them.

const WORD_PREFIX: &str = "    ";
/// A sequence number of two ASCII characters follows the prefix, and keeps the words sorted.
const HEADER_BYTES: usize = WORD_PREFIX.len() + 2;

/// `text` has no control character, and at most 180,000 bytes.
#[cfg(not(target_family = "wasm"))]
pub(crate) fn encode_extension(mut text: &str) -> Vec<String> {
    let mut words = Vec::new();
    while !text.is_empty() {
        let chunk;
        (chunk, text) = text.split_at(text.floor_char_boundary(crate::text::MAX_WORD_BYTES - HEADER_BYTES));
        let [high, low] = [words.len() / 94, words.len() % 94].map(|digit| char::from(b'!' + digit as u8));
        words.push(format!("{WORD_PREFIX}{high}{low}{chunk}"));
    }
    words
}

/// Returns the part of the text that `word` holds, or `None` for an ordinary word.
pub(crate) fn decode_extension_chunk(word: &str) -> Option<&str> {
    word.get(HEADER_BYTES..).filter(|_| word.starts_with(WORD_PREFIX))
}
