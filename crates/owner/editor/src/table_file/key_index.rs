//! Detects keys that are equal, or that only look equal.

use std::collections::HashMap;

use anyhow::{Result, ensure};
use unicode_normalization::{UnicodeNormalization, is_nfc};

#[derive(Default)]
pub(super) struct KeyIndex {
    line_numbers: HashMap<Box<str>, u64>,
    /// The NFC form and the line number of each key that is not in NFC.
    normalized_keys: Vec<(String, u64)>,
}

impl KeyIndex {
    pub fn insert(&mut self, key: &str, line_number: u64) -> Result<()> {
        let key_count = self.line_numbers.len();
        let first_line_number = *self.line_numbers.entry(key.into()).or_insert(line_number);
        ensure!(self.line_numbers.len() > key_count, "duplicate key {key:?}, first on line {first_line_number}");
        if !key.is_ascii() && !is_nfc(key) {
            self.normalized_keys.push((key.nfc().collect(), line_number));
        }
        Ok(())
    }

    pub fn len(&self) -> usize {
        self.line_numbers.len()
    }

    /// Returns a warning for each key that differs from another only in Unicode normalisation.
    pub fn describe_equivalent_keys(&self) -> impl Iterator<Item = String> {
        let mut first_line_numbers = HashMap::new();
        self.normalized_keys.iter().filter_map(move |(key, line_number)| {
            let other = self
                .line_numbers
                .get(key.as_str())
                .copied()
                .or_else(|| first_line_numbers.insert(key, *line_number))?;
            Some(format!(
                "line {} and line {} have keys that both display as \"{}\", but differ in Unicode normalisation; they \
                 are separate records",
                other.min(*line_number),
                other.max(*line_number),
                key.escape_debug()
            ))
        })
    }
}
