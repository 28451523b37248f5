//! Records and their limits.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::TableError;

pub const MAX_KEY_BYTES: usize = 256;
pub const MAX_TITLE_BYTES: usize = 512;
/// The upper bound on a table's `max_value_bytes`.
pub const MAX_VALUE_BYTES: u32 = 1 << 20;
pub const DEFAULT_MAX_VALUE_BYTES: u32 = 4096;
/// The first byte of the keys of search index records. It never occurs in UTF-8, so never in a user's key.
pub const INDEX_KEY_PREFIX: u8 = 0xFF;
/// The first byte of the keys of editor credential records. It never occurs in UTF-8 either.
pub const CREDENTIAL_KEY_PREFIX: u8 = 0xFE;
/// The size of the three length fields that precede a record in a row.
pub const RECORD_HEADER_BYTES: usize = 8;

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    #[serde(with = "serde_bytes")]
    pub key: Vec<u8>,
    pub title: Option<String>,
    #[serde(with = "serde_bytes")]
    pub value: Vec<u8>,
}

/// A record borrowed from an encoded row or from a [`Record`].
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct RecordRef<'a> {
    pub key: &'a [u8],
    pub title: Option<&'a str>,
    pub value: &'a [u8],
}

/// Omits every field, since each identifies what a reader requested.
impl fmt::Debug for Record {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Record").finish_non_exhaustive()
    }
}

/// Omits every field, as for [`Record`].
impl fmt::Debug for RecordRef<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("RecordRef").finish_non_exhaustive()
    }
}

impl Record {
    pub fn to_ref(&self) -> RecordRef<'_> {
        RecordRef { key: &self.key, title: self.title.as_deref(), value: &self.value }
    }

    /// See [`RecordRef::encoded_bytes`].
    pub fn encoded_bytes(&self) -> usize {
        self.to_ref().encoded_bytes()
    }

    /// See [`RecordRef::validate`].
    pub fn validate(&self, max_value_bytes: u32) -> Result<(), TableError> {
        self.to_ref().validate(max_value_bytes)
    }
}

impl RecordRef<'_> {
    pub fn to_record(&self) -> Record {
        Record { key: self.key.to_vec(), title: self.title.map(str::to_owned), value: self.value.to_vec() }
    }

    /// The number of bytes that the record occupies in a row.
    pub fn encoded_bytes(&self) -> usize {
        RECORD_HEADER_BYTES + self.key.len() + self.title.map_or(0, str::len) + self.value.len()
    }

    /// Checks the key, the title and the value against their limits.
    pub fn validate(&self, max_value_bytes: u32) -> Result<(), TableError> {
        validate_key(self.key)?;
        if let Some(title) = self.title.filter(|title| title.len() > MAX_TITLE_BYTES) {
            return Err(TableError::TitleTooLarge(title.len()));
        }
        if self.value.len() > max_value_bytes as usize {
            return Err(TableError::ValueTooLarge { value_bytes: self.value.len(), max_value_bytes });
        }
        Ok(())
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

/// Returns the encoded size of the largest record that `max_value_bytes` admits.
pub fn compute_max_record_bytes(max_value_bytes: u32) -> usize {
    (RECORD_HEADER_BYTES + MAX_KEY_BYTES + MAX_TITLE_BYTES).saturating_add(max_value_bytes as usize)
}
