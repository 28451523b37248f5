//! The row encoding and the row hash.
//!
//! A row is its records in ascending key order, then zero padding. Stored rows omit the padding.

use subtle::{Choice, ConstantTimeEq};

use crate::constant_time::{hash_pair, is_zero, select_hash};
use crate::{Hash, StoredRecordRef, TableError, ZERO_HASH};

const SEGMENT_BYTES: usize = 8192;
const CHAIN_DOMAIN: &[u8; 32] = b"tpir 1 row segment chain        ";

/// Encodes `records`, given in any order, without padding. They must be valid and have distinct keys.
pub fn encode_row<'a>(records: impl IntoIterator<Item = StoredRecordRef<'a>>) -> Vec<u8> {
    let mut records: Vec<_> = records.into_iter().collect();
    records.sort_unstable_by_key(|record| record.key);
    let row = Vec::with_capacity(records.iter().map(StoredRecordRef::encoded_bytes).sum());
    records.iter().fold(row, |row, record| postcard::to_io(record, row).expect("a vector accepts every write"))
}

/// Decodes a row, padded or not. Accepts only the output of [`encode_row`] followed by zero bytes.
pub fn decode_row(mut row: &[u8]) -> Result<Vec<StoredRecordRef<'_>>, TableError> {
    let mut records: Vec<StoredRecordRef> = Vec::new();
    // A record starts with its key's length, which is never zero.
    while row.first().is_some_and(|&byte| byte != 0) {
        let (record, remainder) = postcard::take_from_bytes::<StoredRecordRef>(row)
            .map_err(|_| TableError::MalformedRow("a record extends past the row's end"))?;
        record.validate()?;
        if row.len() - remainder.len() != record.encoded_bytes() {
            return Err(TableError::MalformedRow("a length is not in its shortest encoding"));
        }
        if records.last().is_some_and(|previous| previous.key >= record.key) {
            return Err(TableError::MalformedRow("keys are not in strictly ascending order"));
        }
        records.push(record);
        row = remainder;
    }
    if !bool::from(is_zero(row)) {
        return Err(TableError::MalformedRow("padding is not zero"));
    }
    Ok(records)
}

/// Returns the record of `row` with `key`. Compares every record, wherever the match is.
pub fn find_record<'a>(row: &'a [u8], key: &[u8]) -> Result<Option<StoredRecordRef<'a>>, TableError> {
    let records = decode_row(row)?.into_iter();
    Ok(records.fold(None, |found, record| if record.key.ct_eq(key).into() { Some(record) } else { found }))
}

/// Returns the Merkle leaf of `row`, in time that depends only on `row.len()`.
///
/// Trailing zero bytes do not affect the result, so widening the matrix changes no leaf. An empty row hashes to zero.
pub fn hash_row(row: &[u8]) -> Hash {
    let mut chain = ZERO_HASH;
    let mut is_padding = Choice::from(1);
    let (segments, remainder) = row.as_chunks::<SEGMENT_BYTES>();
    let mut last_segment = [0; SEGMENT_BYTES];
    last_segment[..remainder.len()].copy_from_slice(remainder);
    for segment in segments.iter().chain((!remainder.is_empty()).then_some(&last_segment)).rev() {
        is_padding &= is_zero(segment);
        let link = hash_pair(CHAIN_DOMAIN, blake3::hash(segment).as_bytes(), &chain);
        chain = select_hash(&link, &ZERO_HASH, is_padding);
    }
    chain
}
