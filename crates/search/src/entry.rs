//! Index entries and their order.

use std::sync::Arc;

use crate::text::{select_indexed_words, split_words};

/// Precedes every word of a sort key but the first. It sorts before every byte of a word.
pub(crate) const WORD_SEPARATOR: u8 = b' ';

/// Separates the words of a sort key from the record key. It sorts a title before its extensions.
const TERMINATOR: u8 = 0;

/// Bounds sort keys, and so guarantees that a branch page holds at least two separators.
const MAX_ROTATION_BYTES: usize = 255;

/// One rotation of one record's title.
#[derive(Clone)]
pub(crate) struct Entry {
    /// The rotation, then the record key.
    pub sort_key: Vec<u8>,
    pub title: Arc<str>,
    /// Index, among the title's indexed words, of the word at which the rotation starts.
    pub word_index: u8,
}

impl Entry {
    /// Returns the entries of a record, in order of `word_index`.
    pub fn create_all(record_key: &[u8], title: &str) -> Vec<Self> {
        let words = split_words(title);
        let words = select_indexed_words(&words);
        let title: Arc<str> = title.into();
        (0..words.len() as u8).map(|index| Self::from_words(record_key, title.clone(), &words, index)).collect()
    }

    pub fn new(record_key: &[u8], title: &str, word_index: u8) -> Self {
        Self::from_words(record_key, title.into(), &select_indexed_words(&split_words(title)), word_index)
    }

    fn from_words(record_key: &[u8], title: Arc<str>, words: &[&str], word_index: u8) -> Self {
        Self { sort_key: [&encode_rotation(words, word_index.into()), record_key].concat(), title, word_index }
    }

    pub fn record_key(&self) -> &[u8] {
        self.sort_key.splitn(2, |&byte| byte == TERMINATOR).nth(1).unwrap_or_default()
    }
}

/// Returns the sort key prefix that all titles with these `words`, rotated to `start_index`, have in common.
pub(crate) fn encode_rotation(words: &[&str], start_index: usize) -> Vec<u8> {
    let mut rotation = Vec::with_capacity(MAX_ROTATION_BYTES + 1);
    for word in words.iter().cycle().skip(start_index).take(words.len()) {
        rotation.extend_from_slice(word.as_bytes());
        rotation.push(WORD_SEPARATOR);
    }
    rotation.pop();
    rotation.truncate(MAX_ROTATION_BYTES);
    rotation.push(TERMINATOR);
    rotation
}
