//! One stripe's columns of one versioned matrix: bands at the newest version, and the recent deltas.

use std::borrow::Cow;

use tpir_kernel::{BAND_ROW_COUNT, Kernel, Scratch};
use tpir_pir::BLOCK_BYTES;
use tpir_protocol::feed::{BLOCK_CHECKSUM_BYTES, Shard};

use crate::checked::CheckedMatrix;
use crate::delta_log::DeltaLog;
use crate::known_answer::{CheckFailure, get_share_bytes};
use crate::query::Query;
use crate::update::{ChecksumDelta, Delta, InitialRows, MatrixUpdate, PieceDelta};

pub(crate) struct Section {
    kernel: Kernel,
    /// The blocks of the matrix that this section holds.
    columns: Shard,
    matrix_block_count: usize,
    bands: Vec<CheckedMatrix>,
    /// False if a device holds the content, so that only the deltas are here.
    has_bands: bool,
    pub delta_log: DeltaLog,
}

impl Section {
    pub fn new(kernel: Kernel, columns: Shard) -> Self {
        Self {
            kernel,
            columns,
            matrix_block_count: 0,
            bands: Vec::new(),
            has_bands: true,
            delta_log: DeltaLog::new(kernel),
        }
    }

    /// Creates a section that only logs deltas.
    pub fn without_bands(kernel: Kernel) -> Self {
        Self { has_bands: false, ..Self::new(kernel, Shard::WHOLE) }
    }

    pub fn columns(&self) -> Shard {
        self.columns
    }

    pub fn band_count(&self) -> usize {
        self.bands.len()
    }

    pub fn get_band_fraction(&self, band_index: usize) -> f64 {
        self.bands[band_index].content.byte_count() as f64 / self.byte_count() as f64
    }

    pub fn block_count(&self) -> usize {
        self.columns.get_block_indices(self.matrix_block_count).len()
    }

    pub fn byte_count(&self) -> usize {
        self.bands.iter().map(|band| band.content.byte_count()).sum()
    }

    /// Writes this section's columns of `rows`, without logging a delta.
    pub fn load_rows(&mut self, rows: &InitialRows) {
        let block_count = self.block_count();
        if block_count == 0 {
            return;
        }
        let blocks = self.columns.gather_items::<BLOCK_BYTES>(&rows.blocks.1, self.matrix_block_count);
        let (band, first_row_index) = self.locate_row(rows.blocks.0);
        band.content.xor_rows(first_row_index, &blocks);
        let checksums = self.columns.gather_items::<BLOCK_CHECKSUM_BYTES>(&rows.checksums.1, self.matrix_block_count);
        let (band, first_row_index) = self.locate_row(rows.checksums.0);
        for (row_index, checksums) in (first_row_index..).zip(checksums.chunks(block_count * BLOCK_CHECKSUM_BYTES)) {
            band.known_answers.add_row(row_index, checksums);
        }
    }

    /// Advances the bands to `version` and logs the deltas.
    pub fn apply_update(&mut self, version: u64, update: &MatrixUpdate) {
        self.matrix_block_count = update.block_count;
        let block_count = self.block_count();
        if block_count == 0 {
            return;
        }
        let pieces = Vec::from_iter(update.pieces.iter().map(|delta| delta.select_columns(self.columns)));
        let checksums = Vec::from_iter(update.checksums.iter().map(|delta| delta.select_columns(self.columns)));
        if self.has_bands {
            self.update_bands(update.row_count, &pieces, &checksums);
            self.delta_log.set_matrix_bytes(self.byte_count());
        }
        self.delta_log.append_deltas(version, block_count, pieces.into_iter().zip(checksums));
    }

    fn update_bands(&mut self, total_row_count: usize, pieces: &[PieceDelta], checksums: &[ChecksumDelta]) {
        let block_count = self.block_count();
        for (band_index, first_row_index) in (0..total_row_count).step_by(BAND_ROW_COUNT).enumerate() {
            let row_count = BAND_ROW_COUNT.min(total_row_count - first_row_index);
            match self.bands.get_mut(band_index) {
                Some(band) => band.grow(row_count, block_count),
                None => self.bands.push(CheckedMatrix::new(self.kernel, row_count, block_count)),
            }
        }
        for Delta { target, skipped_block_count, items } in pieces.iter().filter(|delta| !delta.items.is_empty()) {
            let row_indices = target.get_row_indices();
            let (band, first_row_index) = self.locate_row(row_indices.start);
            let row_indices = first_row_index..first_row_index + row_indices.len();
            band.content.xor_pieces(row_indices, target.plane_mask, *skipped_block_count, items);
        }
        for Delta { target, skipped_block_count, items } in checksums.iter().filter(|delta| !delta.items.is_empty()) {
            let (band, _) = self.locate_row(target.get_row_indices().start);
            band.known_answers.add_pieces(*target, *skipped_block_count, items);
        }
    }

    pub fn scan_band(
        &self,
        band_index: usize,
        queries: &mut [Query],
        scratch: &mut Scratch,
    ) -> Result<(), CheckFailure> {
        let band = &self.bands[band_index];
        let (start, length) = (get_share_bytes(band_index * BAND_ROW_COUNT), get_share_bytes(band.content.row_count()));
        let shares: Vec<_> = queries.iter().map(|query| slice_zero_extended(query.share, start, length)).collect();
        let queries = shares.iter().zip(queries).map(|(share, query)| (query.product, &**share, &mut *query.answer));
        band.accumulate(queries, scratch)
    }

    /// Returns the band that holds `row_index`, and the row's index in it.
    fn locate_row(&mut self, row_index: usize) -> (&mut CheckedMatrix, usize) {
        (&mut self.bands[row_index / BAND_ROW_COUNT], row_index % BAND_ROW_COUNT)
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
