//! Software prefetching, spread evenly over the computation so that DRAM transfers overlap it.

use crate::{
    band::Band,
    buffer::CACHE_LINE_BYTES,
    instruction_set::{prefetch_distant_line, prefetch_line},
};

/// Covers the latency of DRAM at the bandwidth of one core.
const MIN_DISTANCE: usize = 8192;

/// A cursor that moves through a band ahead of the scan.
#[derive(Clone, Copy)]
pub(crate) struct BandPrefetcher {
    address: *const u8,
    stride: usize,
}

impl BandPrefetcher {
    /// Creates a cursor that starts `distance` bytes into a block and advances by one block in `call_count` calls of
    /// [`Self::prefetch_next`].
    #[inline(always)]
    pub(crate) fn new(band: &Band, block_index: usize, distance: usize, call_count: usize) -> Self {
        let block = band.get_block(block_index);
        Self {
            address: block.as_ptr().wrapping_add(distance.max(MIN_DISTANCE)),
            stride: block.len().div_ceil(call_count),
        }
    }

    /// Prefetches `line_count` cache lines, which should cover the stride. Repeating a line is cheaper than a branch.
    #[inline(always)]
    pub(crate) fn prefetch_next(&mut self, line_count: usize) {
        for line_index in 0..line_count {
            prefetch_distant_line(self.address.wrapping_add(line_index * CACHE_LINE_BYTES));
        }
        self.address = self.address.wrapping_add(self.stride);
    }
}

/// Prefetches the cache line at `offset` in `bytes`. The offset may be out of range.
#[inline(always)]
pub(crate) fn prefetch_offset(bytes: &[u8], offset: usize) {
    prefetch_line(bytes.as_ptr().wrapping_add(offset));
}

/// Prefetches `byte_count` bytes from `start` of an answer that is updated a DRAM latency after that of `query_index`.
#[inline(always)]
pub(crate) fn prefetch_later_answer(answers: &[&mut [u8]], query_index: usize, start: usize, byte_count: usize) {
    const QUERY_DISTANCE: usize = 16;

    if let Some(answer) = answers.get(query_index + QUERY_DISTANCE) {
        for offset in (0..byte_count).step_by(CACHE_LINE_BYTES).chain([byte_count - 1]) {
            prefetch_offset(answer, start + offset);
        }
    }
}
