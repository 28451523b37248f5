//! Conversion between logical and stored records.

use serde::{Deserialize, Serialize};

use crate::{Blob, Record, StoredRecord, StoredRecordRef, TableError};

pub const MAX_DICTIONARY_BYTES: usize = 64 << 10;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Dictionary(Blob);

impl Dictionary {
    pub fn as_blob(&self) -> &Blob {
        &self.0
    }

    pub fn encode_record(&self, record: &Record) -> Result<StoredRecord, TableError> {
        record.validate(crate::MAX_VALUE_BYTES)?;
        Ok(StoredRecord { key: record.key.clone(), saved_bytes: 0, payload: record.encode_content() })
    }

    pub fn decode_record(&self, record: StoredRecordRef) -> Result<Record, TableError> {
        record.validate()?;
        Record::decode_content(record.key, record.payload)
    }
}
