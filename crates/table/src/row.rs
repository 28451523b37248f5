//! The row encoding and the row hash.
//!
//! A row is its records in ascending key order, then zero padding. Stored rows omit the padding.

use subtle::{Choice, ConstantTimeEq};

use crate::merkle::{hash_pair, select_hash};
use crate::{Hash, MAX_VALUE_BYTES, RECORD_HEADER_BYTES, RecordRef, TableError, ZERO_HASH};

const SEGMENT_BYTES: usize = 8192;
const CHAIN_DOMAIN: &[u8; 32] = b"tpir 1 row segment chain        ";

/// Encodes `records`, given in any order, without padding. They must be valid and have distinct keys.
pub fn encode_row<'a>(records: impl IntoIterator<Item = RecordRef<'a>>) -> Vec<u8> {
    let mut records: Vec<_> = records.into_iter().collect();
    records.sort_unstable_by_key(|record| record.key);
    let mut row = Vec::with_capacity(records.iter().map(RecordRef::encoded_bytes).sum());
    for record in records {
        row.extend((record.key.len() as u16).to_le_bytes());
        row.extend((record.title.map_or(0, |title| title.len() + 1) as u16).to_le_bytes());
        row.extend((record.value.len() as u32).to_le_bytes());
        row.extend_from_slice(record.key);
        row.extend_from_slice(record.title.unwrap_or_default().as_bytes());
        row.extend_from_slice(record.value);
    }
    row
}

/// Decodes a row, padded or not. Accepts only the output of [`encode_row`] followed by zero bytes.
pub fn decode_row(mut row: &[u8]) -> Result<Vec<RecordRef<'_>>, TableError> {
    let mut records: Vec<RecordRef> = Vec::new();
    while row.len() >= RECORD_HEADER_BYTES && row[..2] != [0, 0] {
        let record = decode_record(&mut row)?;
        if records.last().is_some_and(|previous| previous.key >= record.key) {
            return Err(TableError::MalformedRow("keys are not in strictly ascending order"));
        }
        records.push(record);
    }
    if !bool::from(is_zero(row)) {
        return Err(TableError::MalformedRow("padding is not zero"));
    }
    Ok(records)
}

/// Returns the record of `row` with `key`. Compares every record, wherever the match is.
pub fn find_record<'a>(row: &'a [u8], key: &[u8]) -> Result<Option<RecordRef<'a>>, TableError> {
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

pub(crate) fn is_zero(bytes: &[u8]) -> Choice {
    bytes.iter().fold(0, |union, byte| union | byte).ct_eq(&0)
}

fn decode_record<'a>(row: &mut &'a [u8]) -> Result<RecordRef<'a>, TableError> {
    let mut take_bytes =
        |length: usize| row.split_off(..length).ok_or(TableError::MalformedRow("a record extends past the row's end"));
    let header = take_bytes(RECORD_HEADER_BYTES)?;
    let key_bytes = usize::from(u16::from_le_bytes([header[0], header[1]]));
    let title_bytes = usize::from(u16::from_le_bytes([header[2], header[3]])).checked_sub(1);
    let value_bytes = u32::from_le_bytes([header[4], header[5], header[6], header[7]]) as usize;
    let key = take_bytes(key_bytes)?;
    let title = title_bytes.map(&mut take_bytes).transpose()?;
    let title = title.map(str::from_utf8).transpose().map_err(|_| TableError::MalformedRow("a title is not UTF-8"))?;
    let record = RecordRef { key, title, value: take_bytes(value_bytes)? };
    record.validate(MAX_VALUE_BYTES)?;
    Ok(record)
}
