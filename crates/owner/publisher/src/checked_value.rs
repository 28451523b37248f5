//! The values of the publisher's redb files: a format version byte, the encoded item, and the BLAKE3 hash of both.

use std::io::ErrorKind;

use anyhow::{Result, ensure};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tpir_protocol::StorageFormat;

const VALUE_FORMAT: StorageFormat = StorageFormat(2);

#[derive(Debug, thiserror::Error)]
#[error("the file is corrupt: {0}")]
pub struct Corruption(pub &'static str);

pub fn is_corruption(error: &anyhow::Error) -> bool {
    match error.downcast_ref() {
        Some(redb::Error::Io(error)) => matches!(error.kind(), ErrorKind::InvalidData | ErrorKind::UnexpectedEof),
        Some(redb::Error::Corrupted(_) | redb::Error::UpgradeRequired(_)) => true,
        _ => error.is::<Corruption>(),
    }
}

pub fn encode_value(item: &impl Serialize) -> Vec<u8> {
    let mut value = VALUE_FORMAT.encode(item);
    let checksum = blake3::hash(&value);
    value.extend_from_slice(checksum.as_bytes());
    value
}

pub fn decode_value<T: DeserializeOwned>(value: &[u8]) -> Result<T> {
    let (bytes, checksum) = value.split_last_chunk::<32>().ok_or(Corruption("a value is truncated"))?;
    ensure!(blake3::hash(bytes) == *checksum, Corruption("a checksum does not match"));
    Ok(VALUE_FORMAT.decode(bytes)?)
}
