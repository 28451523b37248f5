//! Reproducible records for benchmarks and tests.

use crate::Record;
use crate::probe::derive_word;

const KEY_PREFIX: &str = "key-";

/// Returns `key-<index>`.
pub fn generate_key(index: u64) -> String {
    format!("{KEY_PREFIX}{index}")
}

/// The inverse of [`generate_key`].
pub fn parse_key(key: &str) -> Option<u64> {
    key.strip_prefix(KEY_PREFIX)?.parse().ok().filter(|&index| generate_key(index) == key)
}

/// Returns `value_bytes` pseudorandom bytes that depend only on the arguments.
pub fn generate_value(index: u64, value_bytes: usize) -> Vec<u8> {
    let seed = derive_word(value_bytes as u64, index);
    let words: Vec<_> =
        (0..value_bytes.div_ceil(8) as u64).map(|offset| derive_word(seed, offset).to_le_bytes()).collect();
    let mut value = words.into_flattened();
    value.truncate(value_bytes);
    value
}

pub fn generate_record(index: u64, value_bytes: usize) -> Record {
    Record::new(generate_key(index), generate_value(index, value_bytes))
}
