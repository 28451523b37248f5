//! Every stored value ends in a CRC-32, because redb verifies its own checksums only when it opens a file.

use serde::{Deserialize, Serialize};

use crate::{Result, StoreError};

pub(crate) const CHECKSUM_BYTES: usize = 4;

pub(crate) fn compute_checksum(bytes: &[u8]) -> [u8; CHECKSUM_BYTES] {
    crc32fast::hash(bytes).to_le_bytes()
}

/// Returns `bytes` without the trailing checksum.
pub(crate) fn verify_checksum(bytes: &[u8]) -> Result<&[u8]> {
    match bytes.split_last_chunk() {
        Some((content, checksum)) if compute_checksum(content) == *checksum => Ok(content),
        _ => Err(StoreError::from_damage("checksum mismatch")),
    }
}

pub(crate) fn encode_checked<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    let mut bytes = postcard::to_stdvec(value).expect("sequences of known length always serialise");
    bytes.extend(compute_checksum(&bytes));
    bytes
}

pub(crate) fn decode_checked<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T> {
    postcard::from_bytes(verify_checksum(bytes)?).map_err(StoreError::from_damage)
}
