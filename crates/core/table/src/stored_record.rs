//! Records as rows hold them. [`crate::Dictionary`] converts between these and [`crate::Record`].

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::record::MAX_CONTENT_BYTES;
use crate::{Record, TableError, validate_key};

/// The typical size of the length fields of a stored record, for estimates.
pub const RECORD_HEADER_BYTES: usize = 8;

/// Its `Debug` output omits the content.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredRecord {
    #[serde(with = "serde_bytes")]
    pub key: Vec<u8>,
    /// The length of the content less that of `payload`. Zero if `payload` is the content itself.
    pub saved_bytes: u32,
    /// The title, the hints and the value, compressed if that shrinks them.
    #[serde(with = "serde_bytes")]
    pub payload: Vec<u8>,
}

/// A record borrowed from an encoded row or from a [`StoredRecord`].
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredRecordRef<'a> {
    #[serde(with = "serde_bytes")]
    pub key: &'a [u8],
    pub saved_bytes: u32,
    #[serde(with = "serde_bytes")]
    pub payload: &'a [u8],
}

impl StoredRecord {
    /// Stores `record` as it is, which is valid with any dictionary.
    pub fn from_uncompressed(record: &Record) -> Self {
        Self { key: record.key.clone(), saved_bytes: 0, payload: record.encode_content() }
    }

    pub fn to_ref(&self) -> StoredRecordRef<'_> {
        StoredRecordRef { key: &self.key, saved_bytes: self.saved_bytes, payload: &self.payload }
    }

    /// The number of bytes that the record occupies in a row.
    pub fn encoded_bytes(&self) -> usize {
        self.to_ref().encoded_bytes()
    }
}

impl StoredRecordRef<'_> {
    pub fn to_record(&self) -> StoredRecord {
        StoredRecord { key: self.key.to_vec(), saved_bytes: self.saved_bytes, payload: self.payload.to_vec() }
    }

    /// See [`StoredRecord::encoded_bytes`].
    pub fn encoded_bytes(&self) -> usize {
        postcard::serialize_with_flavor(self, postcard::ser_flavors::Size::default()).expect("counting cannot fail")
    }

    /// The length of the title, the hints and the value before compression.
    pub fn content_bytes(&self) -> usize {
        self.payload.len().saturating_add(self.saved_bytes as usize)
    }

    /// Checks the key and the lengths, without decoding the payload.
    pub fn validate(&self) -> Result<(), TableError> {
        validate_key(self.key)?;
        if self.content_bytes() > MAX_CONTENT_BYTES {
            return Err(TableError::MalformedRecord("the content exceeds the largest value limit"));
        }
        Ok(())
    }
}

impl fmt::Debug for StoredRecord {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.to_ref().fmt(formatter)
    }
}

impl fmt::Debug for StoredRecordRef<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("StoredRecord").finish_non_exhaustive()
    }
}
