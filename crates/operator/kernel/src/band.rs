//! Storage for at most [`BAND_ROW_COUNT`](crate::BAND_ROW_COUNT) rows.

use crate::{BLOCK_BYTES, buffer::Buffer};

/// Bands are padded with zero rows to a multiple of this count.
pub(crate) const ROW_ALIGNMENT: usize = 16;

/// Rows stored by block, then strip, then plane, then row. A strip is a range of a block's columns; its width and
/// the order of its bits within [`ROW_ALIGNMENT`] rows depend on the kernel.
#[derive(Default)]
pub(crate) struct Band {
    pub(crate) bytes: Buffer,
    /// Includes the padding.
    pub(crate) row_count: usize,
    pub(crate) block_count: usize,
}

impl Band {
    /// Extends the band with zeros. A strip holds `strip_width` bytes of each row.
    pub(crate) fn grow(&mut self, row_count: usize, block_count: usize, strip_width: usize) {
        let row_count = row_count.next_multiple_of(ROW_ALIGNMENT);
        let byte_count = row_count * block_count * BLOCK_BYTES;
        if row_count == self.row_count || self.bytes.is_empty() {
            self.bytes.grow(byte_count);
        } else {
            let previous = std::mem::replace(&mut self.bytes, Buffer::new(byte_count));
            let sources = previous.chunks_exact(self.row_count * strip_width);
            for (source, target) in sources.zip(self.bytes.chunks_exact_mut(row_count * strip_width)) {
                target[..source.len()].copy_from_slice(source);
            }
        }
        (self.row_count, self.block_count) = (row_count, block_count);
    }

    /// Returns one block of all rows.
    #[inline]
    pub(crate) fn get_block(&self, block_index: usize) -> &[u8] {
        &self.bytes[block_index * BLOCK_BYTES * self.row_count..][..BLOCK_BYTES * self.row_count]
    }
}
