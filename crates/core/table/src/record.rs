//! Records as editors write them and readers receive them, and their limits.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{TableError, serialize};

pub const MAX_KEY_BYTES: usize = 256;
pub const MAX_TITLE_BYTES: usize = 512;
/// The limit on the total length of a record's keywords, plus one for each.
pub const MAX_KEYWORD_BYTES: usize = 1024;
/// The upper bound on a table's `max_value_bytes`.
pub const MAX_VALUE_BYTES: u32 = 1 << 20;
pub const DEFAULT_MAX_VALUE_BYTES: u32 = 4096;
/// The limit on the value of a search index record, whatever the table's `max_value_bytes`.
pub const MAX_INDEX_VALUE_BYTES: usize = 6144;
/// The first byte of the keys of search index records. It never occurs in UTF-8, so never in a user's key.
pub const INDEX_KEY_PREFIX: u8 = 0xFF;
/// The first byte of the keys of editor credential records. It never occurs in UTF-8 either.
pub const CREDENTIAL_KEY_PREFIX: u8 = 0xFE;
/// The limit on [`Record::encode_content`], with room for its length fields.
pub(crate) const MAX_CONTENT_BYTES: usize = MAX_VALUE_BYTES as usize + MAX_TITLE_BYTES + MAX_KEYWORD_BYTES + 32;

/// Its `Debug` output omits the content, which shows what a reader fetched.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    #[serde(with = "serde_bytes")]
    pub key: Vec<u8>,
    pub title: Option<String>,
    #[serde(with = "serde_bytes")]
    pub value: Vec<u8>,
    pub hints: SearchHints,
}

/// What an editor adds so that searches find a record. Results do not show it, but it is as public as the table.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SearchHints {
    pub keywords: Vec<String>,
    /// Higher ranks come first among similar matches.
    pub rank: i16,
}

impl SearchHints {
    pub fn validate(&self) -> Result<(), TableError> {
        match self.keywords.iter().map(|keyword| keyword.len() + 1).sum() {
            0..=MAX_KEYWORD_BYTES => Ok(()),
            keyword_bytes => Err(TableError::KeywordsTooLarge(keyword_bytes)),
        }
    }
}

impl Record {
    /// Creates a record without a title or hints.
    pub fn new(key: impl Into<Vec<u8>>, value: impl Into<Vec<u8>>) -> Self {
        Self { key: key.into(), value: value.into(), ..Self::default() }
    }

    /// Checks every field against its limit.
    pub fn validate(&self, max_value_bytes: u32) -> Result<(), TableError> {
        validate_key(&self.key)?;
        if let Some(title) = self.title.as_ref().filter(|title| title.len() > MAX_TITLE_BYTES) {
            return Err(TableError::TitleTooLarge(title.len()));
        }
        self.hints.validate()?;
        if self.value.len() > max_value_bytes as usize {
            return Err(TableError::ValueTooLarge { value_bytes: self.value.len(), max_value_bytes });
        }
        Ok(())
    }

    /// Encodes everything except the key.
    pub(crate) fn encode_content(&self) -> Vec<u8> {
        [&serialize(&(&self.title, &self.hints))[..], &self.value].concat()
    }

    pub(crate) fn decode_content(key: &[u8], content: &[u8]) -> Result<Self, TableError> {
        let ((title, hints), value) = postcard::take_from_bytes(content)
            .map_err(|_| TableError::MalformedRecord("the title or the hints cannot be decoded"))?;
        let record = Self { key: key.to_vec(), title, value: value.to_vec(), hints };
        record.validate(MAX_VALUE_BYTES)?;
        Ok(record)
    }
}

impl fmt::Debug for Record {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Record").finish_non_exhaustive()
    }
}

/// Returns false for the keys of search index and credential records.
pub fn is_user_key(key: &[u8]) -> bool {
    !matches!(key, [INDEX_KEY_PREFIX | CREDENTIAL_KEY_PREFIX, ..])
}

/// Checks the length of `key`, and that it is UTF-8 if it is a user key.
pub fn validate_key(key: &[u8]) -> Result<(), TableError> {
    if !(1..=MAX_KEY_BYTES).contains(&key.len()) {
        return Err(TableError::InvalidKeyLength(key.len()));
    }
    if is_user_key(key) && str::from_utf8(key).is_err() {
        return Err(TableError::InvalidKeyEncoding);
    }
    Ok(())
}
