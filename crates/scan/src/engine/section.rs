//! One stripe's columns of one versioned matrix: bands at the newest version, and the recent deltas.

use std::borrow::Cow;
use std::ops::Range;

use tpir_kernel::{BAND_ROW_COUNT, Kernel, Scratch};
use tpir_pir::BLOCK_BYTES;
use tpir_protocol::feed::Shard;

use super::checked::{CheckFailure, CheckedMatrix, get_share_bytes};
use super::delta_log::{DeltaLog, Query};
use super::update::MatrixUpdate;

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

    pub fn get_band_fraction(&self, band_index: usize) -> f64 {
        self.bands[band_index].row_count() as f64
            / self.bands.iter().map(CheckedMatrix::row_count).sum::<usize>() as f64
    }

    pub fn row_bytes(&self) -> usize {
        self.columns.get_block_indices(self.matrix_block_count).len() * BLOCK_BYTES
    }

    pub fn byte_count(&self) -> usize {
        self.bands.iter().map(CheckedMatrix::byte_count).sum()
    }

    /// Writes this section's columns of whole matrix `rows`, which lie in one band, without logging a delta.
    pub fn load_rows(&mut self, first_row_index: usize, rows: &[u8]) {
        let block_indices = self.columns.get_block_indices(self.matrix_block_count);
        if self.columns == Shard::WHOLE {
            self.xor_blocks(first_row_index, 0..block_indices.len(), rows);
        } else if self.row_bytes() > 0 {
            let mut blocks = Vec::new();
            for row in rows.as_chunks::<BLOCK_BYTES>().0.chunks_exact(self.matrix_block_count) {
                blocks.extend(block_indices.clone().map(|index| row[index]));
            }
            self.xor_blocks(first_row_index, 0..block_indices.len(), blocks.as_flattened());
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
        let deltas: Vec<_> = update.deltas.iter().filter_map(|delta| delta.select_columns(self.columns)).collect();
        for delta in &deltas {
            let rows = match delta.rows.mask.count_ones() {
                1 => Cow::from(&delta.blocks),
                row_count => delta.blocks.repeat(row_count as usize).into(),
            };
            self.xor_blocks(delta.rows.get_first_row_index(), delta.get_block_indices(), &rows);
        }
        self.delta_log.append_deltas(version, row_bytes / BLOCK_BYTES, deltas);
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

    fn xor_blocks(&mut self, first_row_index: usize, block_indices: Range<usize>, rows: &[u8]) {
        if !rows.is_empty() {
            let band = &mut self.bands[first_row_index / BAND_ROW_COUNT];
            band.xor_blocks(first_row_index % BAND_ROW_COUNT, block_indices, rows);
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
