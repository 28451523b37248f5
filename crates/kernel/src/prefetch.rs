//! Software prefetching, spread evenly over the computation so that DRAM transfers overlap it.

use crate::{BLOCK_BYTES, PLANE_BYTES, band::Band, buffer::CACHE_LINE_BYTES, instruction_set::prefetch_line};

/// A cursor that moves through a band ahead of the scan.
#[derive(Clone, Copy)]
pub(crate) struct BandPrefetcher {
    address: *const u8,
    stride: usize,
}

impl BandPrefetcher {
    /// Creates a cursor that covers one block's bytes in `call_count` calls of [`Self::prefetch_next`]. It starts 1.25
    /// planes into the block, the least distance that keeps it ahead of the first use of every plane.
    #[inline(always)]
    pub(crate) fn new(band: &Band, block_index: usize, call_count: usize) -> Self {
        let offset = (block_index * BLOCK_BYTES + PLANE_BYTES * 5 / 4) * band.row_count;
        let byte_count = (BLOCK_BYTES * band.row_count).min(band.bytes.len() - offset);
        Self { address: band.bytes[offset..].as_ptr(), stride: byte_count.div_ceil(call_count) }
    }

    #[inline(always)]
    pub(crate) fn prefetch_next(&mut self) {
        // Requesting a line that is already in flight is as slow as requesting a new one.
        if self.address.addr() % CACHE_LINE_BYTES < self.stride {
            prefetch_line(self.address);
        }
        self.address = self.address.wrapping_add(self.stride);
    }
}

/// Prefetches every cache line that overlaps `bytes`.
#[inline(always)]
pub(crate) fn prefetch_bytes(bytes: &[u8]) {
    for byte in bytes.iter().step_by(CACHE_LINE_BYTES) {
        prefetch_line(byte);
    }
    if let Some(byte) = bytes.last() {
        prefetch_line(byte);
    }
}

/// A cursor over one block of every answer.
pub(crate) struct AnswerPrefetcher<'a> {
    chunks: std::slice::Chunks<'a, &'a mut [u8]>,
    block_index: usize,
}

impl<'a> AnswerPrefetcher<'a> {
    /// Creates a cursor that covers all `answers` in `call_count` calls of [`Self::prefetch_next`].
    #[inline(always)]
    pub(crate) fn new(answers: &'a [&'a mut [u8]], block_index: usize, call_count: usize) -> Self {
        Self { chunks: answers.chunks(answers.len().div_ceil(call_count)), block_index }
    }

    #[inline(always)]
    pub(crate) fn prefetch_next(&mut self) {
        for answer in self.chunks.next().unwrap_or_default() {
            prefetch_bytes(&answer[self.block_index * BLOCK_BYTES..][..BLOCK_BYTES]);
        }
    }
}
