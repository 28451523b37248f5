//! One stripe's columns of one versioned matrix: bands at the newest version, and the recent deltas.

use std::borrow::Cow;

use tpir_kernel::{BAND_ROW_COUNT, Kernel, Scratch};
use tpir_pir::{BLOCK_BYTES, GROUP_PAIR_COUNT};
use tpir_protocol::feed::Shard;

use super::checked::{CheckFailure, CheckedMatrix, MAX_ROW_COUNT, get_share_bytes};
use super::delta_log::DeltaLog;

/// Some rows of one share group: bit `i` of `mask` is row `64 * group_index + i`.
#[derive(Clone, Copy, Debug)]
pub(super) struct RowSet {
    pub group_index: usize,
    pub mask: u64,
}

impl RowSet {
    /// `row_count` must be a power of two below 64 that divides `first_row_index`.
    pub fn from_range(first_row_index: usize, row_count: usize) -> Self {
        let mask = ((1 << row_count) - 1) << (first_row_index % GROUP_PAIR_COUNT);
        Self { group_index: first_row_index / GROUP_PAIR_COUNT, mask }
    }

    fn get_first_row_index(self) -> usize {
        self.group_index * GROUP_PAIR_COUNT + self.mask.trailing_zeros() as usize
    }
}

/// Blocks to XOR into each of `rows`, after the first `skipped_block_count` blocks.
pub(super) struct RowDelta {
    pub rows: RowSet,
    pub skipped_block_count: usize,
    pub blocks: Vec<u8>,
}

/// The dimensions of a matrix at one version, and its difference from the previous version.
pub(super) struct MatrixUpdate {
    pub row_count: usize,
    pub block_count: usize,
    pub deltas: Vec<RowDelta>,
}

/// A query in progress, as one section sees it.
pub(super) struct Query<'a> {
    pub version: u64,
    /// The group at which the query joined the circular scan; `usize::MAX` if it has scanned nothing yet.
    pub first_group_index: usize,
    /// Counts as zero-extended if the matrix has grown since `version`.
    pub share: &'a [u8],
    /// At least [`Section::row_bytes`] long.
    pub answer: &'a mut [u8],
}

pub(super) struct Section {
    kernel: Kernel,
    /// The blocks of the matrix that this section holds.
    columns: Shard,
    matrix_block_count: usize,
    bands: Vec<CheckedMatrix>,
    pub delta_log: DeltaLog,
}

impl Section {
    pub fn new(kernel: Kernel, columns: Shard) -> Self {
        Self { kernel, columns, matrix_block_count: 0, bands: Vec::new(), delta_log: DeltaLog::new(kernel) }
    }

    pub fn columns(&self) -> Shard {
        self.columns
    }

    pub fn band_count(&self) -> usize {
        self.bands.len()
    }

    pub fn row_bytes(&self) -> usize {
        self.columns.get_block_indices(self.matrix_block_count).len() * BLOCK_BYTES
    }

    pub fn byte_count(&self) -> usize {
        self.bands.iter().map(CheckedMatrix::byte_count).sum()
    }

    /// Writes this section's columns of whole matrix `rows`, which lie in one band, without logging a delta.
    pub fn load_rows(&mut self, first_row_index: usize, rows: &[u8]) {
        if self.columns == Shard::WHOLE {
            self.xor_rows(first_row_index, rows);
        } else if self.row_bytes() > 0 {
            let mut selected_rows = Vec::new();
            for row in rows.chunks_exact(self.matrix_block_count * BLOCK_BYTES) {
                self.append_columns(0, row, &mut selected_rows);
            }
            self.xor_rows(first_row_index, &selected_rows);
        }
    }

    /// Advances the bands to `version` and logs the deltas.
    pub fn apply_update(&mut self, version: u64, update: &MatrixUpdate) {
        self.matrix_block_count = update.block_count;
        let row_bytes = self.row_bytes();
        if row_bytes == 0 {
            return;
        }
        for (band_index, first_row_index) in (0..update.row_count).step_by(BAND_ROW_COUNT).enumerate() {
            let row_count = BAND_ROW_COUNT.min(update.row_count - first_row_index);
            match self.bands.get_mut(band_index) {
                Some(band) => band.grow(row_count, row_bytes / BLOCK_BYTES),
                None => self.bands.push(CheckedMatrix::new(self.kernel, row_count, row_bytes / BLOCK_BYTES)),
            }
        }
        for deltas in update.deltas.chunks(MAX_ROW_COUNT) {
            let mut rows = Vec::with_capacity(deltas.len() * row_bytes);
            for delta in deltas {
                self.append_columns(delta.skipped_block_count, &delta.blocks, &mut rows);
                let repeated_rows = rows[rows.len() - row_bytes..].repeat(delta.rows.mask.count_ones() as usize);
                self.xor_rows(delta.rows.get_first_row_index(), &repeated_rows);
            }
            let row_sets: Vec<_> = deltas.iter().map(|delta| delta.rows).collect();
            self.delta_log.append_rows(version, &row_sets, &rows);
        }
    }

    pub fn scan_band(
        &self,
        band_index: usize,
        queries: &mut [Query],
        scratch: &mut Scratch,
    ) -> Result<(), CheckFailure> {
        let band = &self.bands[band_index];
        let (start, length) = (get_share_bytes(band_index * BAND_ROW_COUNT), get_share_bytes(band.row_count()));
        let shares: Vec<_> = queries.iter().map(|query| slice_zero_extended(query.share, start, length)).collect();
        band.accumulate(shares.iter().zip(queries).map(|(share, query)| (&**share, &mut *query.answer)), scratch)
    }

    fn xor_rows(&mut self, first_row_index: usize, rows: &[u8]) {
        if !rows.is_empty() {
            self.bands[first_row_index / BAND_ROW_COUNT].xor_rows(first_row_index % BAND_ROW_COUNT, rows);
        }
    }

    /// Appends this section's columns of the matrix row that is zero except for `blocks`.
    fn append_columns(&self, skipped_block_count: usize, blocks: &[u8], target: &mut Vec<u8>) {
        let blocks = blocks.as_chunks::<BLOCK_BYTES>().0;
        for block_index in self.columns.get_block_indices(self.matrix_block_count) {
            let block = block_index.checked_sub(skipped_block_count).and_then(|index| blocks.get(index));
            target.extend_from_slice(block.unwrap_or(&[0; BLOCK_BYTES]));
        }
    }
}

fn slice_zero_extended(bytes: &[u8], start: usize, length: usize) -> Cow<'_, [u8]> {
    let suffix = bytes.get(start..).unwrap_or_default();
    suffix.get(..length).map(Cow::Borrowed).unwrap_or_else(|| {
        let mut extended = suffix.to_vec();
        extended.resize(length, 0);
        Cow::Owned(extended)
    })
}
