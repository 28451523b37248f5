//! The planner's view of one row: the records it holds and the records it rejected.

use tpir_table::{Hash, KeyHash, OPEN_SEPARATOR, StoredRecordRef};

/// All that placement needs to know about a record.
///
/// Records with equal key hashes always share a row, so the layout merges them into one item.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Item {
    pub(crate) key_hash: KeyHash,
    pub(crate) byte_count: u32,
}

impl Item {
    /// `seed` is the directory's, and `encoded_bytes` is [`tpir_table::StoredRecord::encoded_bytes`].
    pub fn new(seed: &Hash, key: &[u8], encoded_bytes: usize) -> Self {
        Self { key_hash: KeyHash::new(seed, key), byte_count: encoded_bytes.try_into().unwrap_or(u32::MAX) }
    }

    pub fn from_record(seed: &Hash, record: StoredRecordRef) -> Self {
        Self::new(seed, record.key, record.encoded_bytes())
    }
}

/// A probe that reached the row because all the item's earlier probes were rejected.
#[derive(Clone, Copy)]
pub(crate) struct Candidate {
    pub signature: u8,
    pub probe_index: u8,
    pub key_hash: KeyHash,
    pub byte_count: u32,
}

impl Candidate {
    pub fn to_item(self) -> Item {
        Item { key_hash: self.key_hash, byte_count: self.byte_count }
    }

    fn get_sort_key(&self) -> (u8, KeyHash, u8) {
        (self.signature, self.key_hash, self.probe_index)
    }
}

#[derive(Clone)]
pub(crate) struct Row {
    pub separator: u8,
    /// In signature order. The row holds those below the separator.
    candidates: Vec<Candidate>,
    resident_bytes: usize,
}

impl Row {
    pub fn new() -> Self {
        Self { separator: OPEN_SEPARATOR, candidates: Vec::new(), resident_bytes: 0 }
    }

    pub fn candidates(&self) -> &[Candidate] {
        &self.candidates
    }

    pub fn add_candidate(&mut self, candidate: Candidate) {
        match self.find_candidate(&candidate) {
            Ok(index) => self.candidates[index].byte_count += candidate.byte_count,
            Err(index) => self.candidates.insert(index, candidate),
        }
        if candidate.signature < self.separator {
            self.resident_bytes += candidate.byte_count as usize;
        }
    }

    /// Returns `None` if the row has no such candidate.
    pub fn remove_candidate(&mut self, candidate: Candidate) -> Option<()> {
        let index = self.find_candidate(&candidate).ok()?;
        match self.candidates[index].byte_count.checked_sub(candidate.byte_count)? {
            0 => _ = self.candidates.remove(index),
            remaining_bytes => self.candidates[index].byte_count = remaining_bytes,
        }
        if candidate.signature < self.separator {
            self.resident_bytes -= candidate.byte_count as usize;
        }
        Some(())
    }

    /// Returns the items that the row would gain or lose with `new_separator`.
    pub fn list_affected_items(&self, new_separator: u8) -> impl Iterator<Item = Item> {
        let [old_end, new_end] = [self.separator, new_separator].map(|separator| self.count_accepted(separator));
        self.candidates[old_end.min(new_end)..old_end.max(new_end)].iter().map(|candidate| candidate.to_item())
    }

    /// Returns the largest separator that accepts at most `row_bytes`.
    pub fn compute_max_separator(&self, row_bytes: usize) -> u8 {
        let (start, mut total_bytes) = if self.is_overflowing(row_bytes) {
            (0, 0)
        } else {
            (self.count_accepted(self.separator), self.resident_bytes)
        };
        for candidate in &self.candidates[start..] {
            total_bytes += candidate.byte_count as usize;
            if total_bytes > row_bytes {
                return candidate.signature;
            }
        }
        OPEN_SEPARATOR
    }

    /// Of the separators that accept the same candidates as the current one, returns that with most trailing one bits.
    /// A few values then make up most of a directory, which compresses better.
    pub fn round_separator(&self) -> u8 {
        let (accepted, rejected) = self.candidates.split_at(self.count_accepted(self.separator));
        let min_separator = accepted.last().map_or(0, |candidate| candidate.signature + 1);
        let max_separator = rejected.first().map_or(OPEN_SEPARATOR, |candidate| candidate.signature);
        (min_separator..=max_separator).max_by_key(|separator| separator.trailing_ones()).unwrap_or(self.separator)
    }

    pub fn is_overflowing(&self, row_bytes: usize) -> bool {
        self.resident_bytes > row_bytes
    }

    /// Returns whether lack of space stops the row from accepting its next candidate.
    pub fn is_saturated(&self, row_bytes: usize) -> bool {
        let max_separator = self.compute_max_separator(row_bytes);
        max_separator != OPEN_SEPARATOR && self.count_accepted(max_separator) <= self.count_accepted(self.separator)
    }

    fn count_accepted(&self, separator: u8) -> usize {
        self.candidates.partition_point(|candidate| candidate.signature < separator)
    }

    fn find_candidate(&self, candidate: &Candidate) -> Result<usize, usize> {
        self.candidates.binary_search_by_key(&candidate.get_sort_key(), Candidate::get_sort_key)
    }
}
