//! The sizes of the log's entries, from which compaction is planned.

use std::collections::VecDeque;

#[derive(Default)]
pub(crate) struct EntrySizes {
    /// Each entry's version number, with the size of all entries ever pushed up to and including it.
    totals: VecDeque<(u64, u64)>,
    removed_bytes: u64,
}

impl EntrySizes {
    pub fn push(&mut self, version: u64, byte_count: u64) {
        let total = self.totals.back().map_or(self.removed_bytes, |&(_, total)| total);
        self.totals.push_back((version, total + byte_count));
    }

    pub fn remove_through(&mut self, version: u64) {
        self.removed_bytes += self.sum_bytes_through(version);
        self.totals.drain(..self.count_through(version));
    }

    pub fn sum_bytes_through(&self, version: u64) -> u64 {
        self.count_through(version).checked_sub(1).map_or(0, |index| self.totals[index].1 - self.removed_bytes)
    }

    /// Returns the newest version that is followed by `entry_count` entries or by more than `byte_count` bytes.
    pub fn find_version_before(&self, entry_count: usize, byte_count: u64) -> Option<u64> {
        let &(_, newest_total) = self.totals.back()?;
        let count_by_bytes = self.totals.partition_point(|&(_, total)| newest_total - total > byte_count);
        let count = count_by_bytes.max(self.totals.len().saturating_sub(entry_count));
        Some(self.totals[count.checked_sub(1)?].0)
    }

    fn count_through(&self, version: u64) -> usize {
        self.totals.partition_point(|&(entry_version, _)| entry_version <= version)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn history_is_limited_by_count_and_by_size() {
        let mut sizes = EntrySizes::default();
        (2..=9).for_each(|version| sizes.push(version, 10));
        sizes.remove_through(3);
        assert_eq!([3, 4, 100].map(|version| sizes.sum_bytes_through(version)), [0, 10, 60]);
        assert_eq!(sizes.find_version_before(2, 1000), Some(7));
        assert_eq!(sizes.find_version_before(100, 25), Some(6));
        assert_eq!(sizes.find_version_before(6, 1000), None);
    }
}
