//! Recent row deltas, stored as matrices so that version corrections run on the batched kernel.

use std::collections::VecDeque;

use tpir_kernel::{Kernel, Scratch};
use tpir_pir::{BLOCK_BYTES, GROUP_BYTES, GROUP_PAIR_COUNT};

use super::checked::{CheckFailure, CheckedMatrix, MAX_ROW_COUNT, get_share_bytes};
use super::section::{Query, RowSet};

/// A chunk with fewer rows than this also takes the next version's rows, which amortises the cost of a kernel call.
const MIN_CHUNK_ROW_COUNT: usize = 32;

struct Chunk {
    matrix: CheckedMatrix,
    /// For each matrix row, the version that introduced the delta and the rows that it changed. Never empty.
    entries: Vec<(u64, RowSet)>,
}

impl Chunk {
    fn get_newest_version(&self) -> u64 {
        self.entries.last().map_or(0, |&(version, _)| version)
    }

    /// Appends the share that selects the deltas between the version that `query` scanned and the one it names.
    fn append_coefficients(&self, query: &Query, previous_version: u64, coefficients: &mut Vec<u8>) {
        let groups = query.share.as_chunks::<GROUP_BYTES>().0;
        for entries in self.entries.chunks(GROUP_PAIR_COUNT) {
            let mut planes = [0u64; 3];
            for (bit, &(version, rows)) in entries.iter().enumerate() {
                let is_scanned = version <= previous_version || rows.group_index < query.first_group_index;
                let is_requested = version <= query.version;
                if is_scanned != is_requested
                    && let Some(group) = groups.get(rows.group_index)
                {
                    for (plane, word) in planes.iter_mut().zip(group.as_chunks().0) {
                        *plane |= u64::from((u64::from_le_bytes(*word) & rows.mask).count_ones() & 1) << bit;
                    }
                }
            }
            coefficients.extend_from_slice(planes.map(u64::to_le_bytes).as_flattened());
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
        self.chunks.iter().map(|chunk| chunk.matrix.byte_count()).sum()
    }

    /// Appends between 1 and [`MAX_ROW_COUNT`] deltas of `version`: one equal-width row of `rows` per row set.
    pub fn append_rows(&mut self, version: u64, row_sets: &[RowSet], rows: &[u8]) {
        let block_count = rows.len() / row_sets.len() / BLOCK_BYTES;
        let max_length = MIN_CHUNK_ROW_COUNT.min(MAX_ROW_COUNT - row_sets.len());
        let mut chunk = self.chunks.pop_back_if(|chunk| chunk.entries.len() < max_length).unwrap_or_else(|| Chunk {
            matrix: CheckedMatrix::new(self.kernel, row_sets.len(), block_count),
            entries: Vec::new(),
        });
        chunk.matrix.grow(chunk.entries.len() + row_sets.len(), block_count);
        chunk.matrix.xor_rows(chunk.entries.len(), rows);
        chunk.entries.extend(row_sets.iter().map(|&rows| (version, rows)));
        self.chunks.push_back(chunk);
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
            let is_affected = |query: &Query| query.version.min(previous_version) < chunk.get_newest_version();
            coefficients.clear();
            for query in queries.iter().filter(|query| is_affected(query)) {
                chunk.append_coefficients(query, previous_version, &mut coefficients);
            }
            if coefficients.is_empty() {
                break;
            }
            let shares = coefficients.chunks_exact(get_share_bytes(chunk.entries.len()));
            let answers = queries.iter_mut().filter(|query| is_affected(query)).map(|query| &mut *query.answer);
            chunk.matrix.accumulate(shares.zip(answers), scratch)?;
        }
        Ok(())
    }
}
