//! Recent row deltas. A version correction expands them to temporary matrices, so that it runs on the batched kernel.

use std::collections::VecDeque;

use tpir_kernel::{Kernel, Scratch};
use tpir_pir::{GROUP_BYTES, GROUP_PAIR_COUNT, fold_groups};

use super::checked::{CheckFailure, CheckedMatrix, KnownAnswer, get_share_bytes};
use super::update::{RowDelta, RowSet};

/// A chunk with fewer rows than this also takes the next version's rows, which amortises the cost of a kernel call.
const MIN_CHUNK_ROW_COUNT: usize = 32;
/// Bounds the temporary matrix, which has whole rows and so is several times the size of its deltas.
const MAX_CHUNK_ROW_COUNT: usize = 384;

/// A query in progress, as one section sees it.
pub(super) struct Query<'a> {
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
    deltas: Vec<RowDelta>,
    /// For each delta, the version that introduced it and the rows that it changed.
    entries: Vec<(u64, RowSet)>,
    known_answer: KnownAnswer,
    byte_count: usize,
}

impl Chunk {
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

pub(super) struct DeltaLog {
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
    pub fn append_deltas(&mut self, version: u64, block_count: usize, deltas: Vec<RowDelta>) {
        let has_capacity = |chunk: &mut Chunk| {
            chunk.deltas.len()
                < if chunk.get_newest_version() == version { MAX_CHUNK_ROW_COUNT } else { MIN_CHUNK_ROW_COUNT }
        };
        for delta in deltas {
            let mut chunk = self.chunks.pop_back_if(has_capacity).unwrap_or_default();
            chunk.known_answer.grow(block_count);
            chunk.known_answer.xor_blocks(chunk.deltas.len(), delta.get_block_indices(), &delta.blocks);
            chunk.entries.push((version, delta.rows));
            chunk.byte_count += delta.blocks.len();
            chunk.deltas.push(delta);
            self.chunks.push_back(chunk);
        }
    }

    /// Drops the deltas that no query at `oldest_version` or later needs.
    pub fn prune_deltas(&mut self, oldest_version: u64) {
        while self.chunks.pop_front_if(|chunk| chunk.get_newest_version() <= oldest_version).is_some() {}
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
            if coefficients.is_empty() {
                break;
            }
            let shares = coefficients.chunks_exact(get_share_bytes(chunk.entries.len()));
            let answers = queries.iter_mut().filter(|query| is_affected(query)).map(|query| &mut *query.answer);
            CheckedMatrix::from_deltas(self.kernel, &chunk.deltas, chunk.known_answer.clone())
                .accumulate(shares.zip(answers), scratch)?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use tpir_pir::BLOCK_BYTES;

    use super::*;

    /// Version 1 changes the last of three blocks in more rows than one chunk holds.
    fn create_log() -> DeltaLog {
        let create_delta = |row_index: usize| RowDelta {
            rows: RowSet::from_range(row_index, 1),
            skipped_block_count: 2,
            blocks: vec![(row_index / 2) as u8; BLOCK_BYTES],
        };
        let mut log = DeltaLog::new(Kernel::detect());
        log.append_deltas(1, 3, (0..512).map(create_delta).collect());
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
        let expected = [[0; BLOCK_BYTES], [0; BLOCK_BYTES], [3 ^ 224; BLOCK_BYTES]].concat();
        assert_eq!(compute_correction(&log).unwrap(), expected);
    }

    #[test]
    fn a_flipped_bit_in_a_logged_delta_fails_the_check() {
        let mut log = create_log();
        log.chunks[0].deltas[40].blocks[7] ^= 1;
        assert!(compute_correction(&log).is_err());
    }
}
