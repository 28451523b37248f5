//! Recent row deltas. A version correction expands them to temporary matrices, so that it runs on the batched kernel.

use std::collections::VecDeque;

use tpir_kernel::{Kernel, Scratch};
use tpir_pir::{GROUP_BYTES, GROUP_PAIR_COUNT, fold_groups};

use crate::checked::CheckedMatrix;
use crate::known_answer::{CheckFailure, KnownAnswers, get_share_bytes};
use crate::update::{BlockDelta, ChecksumDelta, RowSet};

/// A chunk with fewer rows than this also takes the next version's rows, which amortises the cost of a kernel call.
const MIN_CHUNK_ROW_COUNT: usize = 32;
/// Bounds the temporary matrix, which has whole rows and so is several times the size of its deltas.
const MAX_CHUNK_ROW_COUNT: usize = 384;

/// A query in progress, as one section sees it.
pub(crate) struct Query<'a> {
    pub version: u64,
    /// The group at which the query joined the circular scan; `usize::MAX` if it has scanned nothing yet.
    pub first_group_index: usize,
    /// Counts as zero-extended if the matrix has grown since `version`.
    pub share: &'a [u8],
    /// At least as long as one of the section's rows.
    pub answer: &'a mut [u8],
}

#[derive(Default)]
struct Chunk {
    /// Never empty.
    deltas: Vec<BlockDelta>,
    /// For each delta, the version that introduced it and the rows that it changed.
    entries: Vec<(u64, RowSet)>,
    /// The known answers cover only `deltas`, so `entries` needs a check of its own.
    entry_parity: u64,
    known_answers: KnownAnswers,
    byte_count: usize,
}

/// Returns `parity` with one more entry. An error in any one field of any entry changes the result.
fn extend_parity(parity: u64, &(version, rows): &(u64, RowSet)) -> u64 {
    parity.rotate_left(1) ^ version ^ rows.group_index as u64 ^ rows.mask
}

impl Chunk {
    fn verify_entries(&self) -> Result<(), CheckFailure> {
        if self.entries.iter().fold(0, extend_parity) == self.entry_parity { Ok(()) } else { Err(CheckFailure) }
    }

    fn get_newest_version(&self) -> u64 {
        self.entries.last().map_or(0, |&(version, _)| version)
    }

    /// Appends the share that selects the deltas between the version that `query` scanned and the one it names.
    fn append_coefficients(&self, query: &Query, previous_version: u64, coefficients: &mut Vec<u8>) {
        let groups = query.share.as_chunks::<GROUP_BYTES>().0;
        for entries in self.entries.chunks(GROUP_PAIR_COUNT) {
            coefficients.extend(fold_groups(entries.iter().map(|&(version, rows)| {
                let is_scanned = version <= previous_version || rows.group_index < query.first_group_index;
                let is_requested = version <= query.version;
                let mask = if is_scanned == is_requested { 0 } else { rows.mask };
                (groups.get(rows.group_index).unwrap_or(&[0; GROUP_BYTES]), mask)
            })));
        }
    }
}

pub(crate) struct DeltaLog {
    kernel: Kernel,
    chunks: VecDeque<Chunk>,
}

impl DeltaLog {
    pub fn new(kernel: Kernel) -> Self {
        Self { kernel, chunks: VecDeque::new() }
    }

    pub fn byte_count(&self) -> usize {
        self.chunks.iter().map(|chunk| chunk.byte_count).sum()
    }

    /// Appends the deltas of `version`, at which a row has `block_count` blocks.
    pub fn append_deltas(
        &mut self,
        version: u64,
        block_count: usize,
        deltas: impl Iterator<Item = (BlockDelta, ChecksumDelta)>,
    ) {
        let has_capacity = |chunk: &mut Chunk| {
            chunk.deltas.len()
                < if chunk.get_newest_version() == version { MAX_CHUNK_ROW_COUNT } else { MIN_CHUNK_ROW_COUNT }
        };
        for (delta, checksums) in deltas.filter(|(delta, checksums)| delta.items.len() + checksums.items.len() > 0) {
            let mut chunk = self.chunks.pop_back_if(has_capacity).unwrap_or_default();
            chunk.known_answers.grow(block_count);
            chunk.known_answers.add_checksums(chunk.deltas.len(), checksums.skipped_block_count, &checksums.items);
            chunk.entry_parity = extend_parity(chunk.entry_parity, &(version, checksums.rows));
            chunk.entries.push((version, delta.rows));
            chunk.byte_count += delta.items.len();
            chunk.deltas.push(delta);
            self.chunks.push_back(chunk);
        }
    }

    /// Drops the deltas that no query at `oldest_version` or later needs.
    pub fn prune_deltas(&mut self, oldest_version: u64) -> Result<(), CheckFailure> {
        while let Some(chunk) = self.chunks.pop_front_if(|chunk| chunk.get_newest_version() <= oldest_version) {
            chunk.verify_entries()?;
        }
        Ok(())
    }

    /// Corrects each answer to its query's version. A query has scanned the groups from `first_group_index` on at
    /// `previous_version`, and will scan the earlier groups with every logged delta applied.
    pub fn correct_answers(
        &self,
        queries: &mut [Query],
        previous_version: u64,
        scratch: &mut Scratch,
    ) -> Result<(), CheckFailure> {
        let mut coefficients = Vec::new();
        for chunk in self.chunks.iter().rev() {
            let newest_version = chunk.get_newest_version();
            let is_affected = |query: &Query| query.version.min(previous_version) < newest_version;
            coefficients.clear();
            for query in queries.iter().filter(|query| is_affected(query)) {
                chunk.append_coefficients(query, previous_version, &mut coefficients);
            }
            chunk.verify_entries()?;
            if coefficients.is_empty() {
                break;
            }
            let shares = coefficients.chunks_exact(get_share_bytes(chunk.entries.len()));
            let answers = queries.iter_mut().filter(|query| is_affected(query)).map(|query| &mut *query.answer);
            CheckedMatrix::from_deltas(self.kernel, &chunk.deltas, chunk.known_answers.clone())
                .accumulate(shares.zip(answers), scratch)?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use tpir_pir::BLOCK_BYTES;

    use super::*;
    use crate::update::tests::create_checksum_delta;

    /// Version 1 changes the last of three blocks in more rows than one chunk holds.
    fn create_log() -> DeltaLog {
        let create_delta = |row_index: usize| BlockDelta {
            rows: RowSet::from_range(row_index, 1),
            skipped_block_count: 2,
            items: vec![(row_index / 2) as u8 | 1; BLOCK_BYTES],
        };
        let mut log = DeltaLog::new(Kernel::detect());
        let deltas = (0..512).map(|index| (create_delta(index), create_checksum_delta(&create_delta(index))));
        log.append_deltas(1, 3, deltas);
        log
    }

    /// Returns the difference between versions 0 and 1 of the sum of rows 6 and 448.
    fn compute_correction(log: &DeltaLog) -> Result<Vec<u8>, CheckFailure> {
        let (mut share, mut answer) = ([0; 8 * GROUP_BYTES], vec![0; 3 * BLOCK_BYTES]);
        (share[0], share[7 * GROUP_BYTES]) = (1 << 6, 1);
        let query = Query { version: 0, first_group_index: usize::MAX, share: &share, answer: &mut answer };
        log.correct_answers(&mut [query], 1, &mut Scratch::default()).map(|()| answer)
    }

    #[test]
    fn the_log_holds_only_changed_blocks_and_corrects_across_chunks() {
        let log = create_log();
        assert_eq!(log.byte_count(), 512 * BLOCK_BYTES);
        let expected = [[0; BLOCK_BYTES], [0; BLOCK_BYTES], [3 ^ 225; BLOCK_BYTES]].concat();
        assert_eq!(compute_correction(&log).unwrap(), expected);
    }

    #[test]
    fn a_corrupt_byte_in_any_logged_delta_or_entry_fails_the_check() {
        let corruptions: [fn(&mut Chunk, usize); 5] = [
            |chunk, index| chunk.deltas[index].items[index % BLOCK_BYTES] ^= index as u8 | 1,
            |chunk, index| chunk.deltas[index].skipped_block_count ^= 2,
            |chunk, index| chunk.entries[index].0 ^= 1 << (index % 64),
            |chunk, index| chunk.entries[index].1.group_index ^= 1 << (index % 32),
            |chunk, index| chunk.entries[index].1.mask ^= 1 << (index * 7 % 64),
        ];
        let mut log = create_log();
        for (index, corrupt_chunk) in (0..MAX_CHUNK_ROW_COUNT).flat_map(|index| corruptions.map(|item| (index, item))) {
            corrupt_chunk(&mut log.chunks[0], index);
            assert!(compute_correction(&log).is_err(), "index {index}");
            corrupt_chunk(&mut log.chunks[0], index);
        }
        assert!(compute_correction(&log).is_ok());
    }

    #[test]
    fn a_chunk_that_a_corrupt_version_would_skip_or_prune_fails_the_check() {
        let mut log = create_log();
        log.chunks.iter_mut().for_each(|chunk| chunk.entries.last_mut().unwrap().0 = 0);
        assert!(compute_correction(&log).is_err());
        assert!(log.prune_deltas(0).is_err());
    }
}
