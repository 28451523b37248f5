//! One stripe's columns of one versioned matrix: bands at the newest version, and the recent deltas.

use std::borrow::Cow;
use std::ops::Range;

use tpir_kernel::{BAND_ROW_COUNT, Kernel, Scratch};
use tpir_pir::BLOCK_BYTES;
use tpir_protocol::feed::{CHECKSUM_BYTES, Shard};

use crate::checked::CheckedMatrix;
use crate::delta_log::{DeltaLog, Query};
use crate::known_answer::{CheckFailure, get_share_bytes};
use crate::update::{InitialRows, MatrixUpdate};

pub(crate) struct Section {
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

    /// Writes this section's columns of `rows`, without logging a delta.
    pub fn load_rows(&mut self, rows: &InitialRows) {
        let block_count = self.row_bytes() / BLOCK_BYTES;
        if block_count == 0 {
            return;
        }
        self.xor_blocks(rows.blocks.0, 0..block_count, &self.gather_columns::<BLOCK_BYTES>(&rows.blocks.1));
        let checksums = self.gather_columns::<CHECKSUM_BYTES>(&rows.checksums.1);
        for (row_index, checksums) in (rows.checksums.0..).zip(checksums.chunks_exact(block_count * CHECKSUM_BYTES)) {
            self.add_checksums(row_index, 0, checksums);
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
        let blocks = Vec::from_iter(update.blocks.iter().map(|delta| delta.select_columns(self.columns)));
        for delta in &blocks {
            let row_indices = delta.rows.get_row_indices();
            let rows = match row_indices.len() {
                1 => Cow::from(&delta.items),
                row_count => delta.items.repeat(row_count).into(),
            };
            self.xor_blocks(row_indices.start, delta.get_block_indices(), &rows);
        }
        let checksums = Vec::from_iter(update.checksums.iter().map(|delta| delta.select_columns(self.columns)));
        for delta in checksums.iter().filter(|delta| !delta.items.is_empty()) {
            for row_index in delta.rows.get_row_indices() {
                self.add_checksums(row_index, delta.skipped_block_count, &delta.items);
            }
        }
        self.delta_log.append_deltas(version, row_bytes / BLOCK_BYTES, blocks.into_iter().zip(checksums));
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

    /// Returns this section's columns of whole matrix `rows`, which have one item for each block.
    fn gather_columns<'a, const ITEM_BYTES: usize>(&self, rows: &'a [u8]) -> Cow<'a, [u8]> {
        if self.columns == Shard::WHOLE {
            return rows.into();
        }
        let mut items = Vec::new();
        for row in rows.as_chunks::<ITEM_BYTES>().0.chunks_exact(self.matrix_block_count) {
            items.extend(self.columns.get_block_indices(self.matrix_block_count).map(|index| row[index]));
        }
        items.into_flattened().into()
    }

    fn add_checksums(&mut self, row_index: usize, skipped_block_count: usize, checksums: &[u8]) {
        let known_answers = &mut self.bands[row_index / BAND_ROW_COUNT].known_answers;
        known_answers.add_checksums(row_index % BAND_ROW_COUNT, skipped_block_count, checksums);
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
