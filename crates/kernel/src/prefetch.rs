//! Software prefetching, spread evenly over the computation so that DRAM transfers overlap it.

use crate::{BLOCK_BYTES, band::Band, buffer::CACHE_LINE_BYTES, instruction_set::prefetch_line};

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
    /// [`Self::prefetch_next`], each of which covers at most two cache lines.
    #[inline(always)]
    pub(crate) fn new(band: &Band, block_index: usize, distance: usize, call_count: usize) -> Self {
        let block_bytes = BLOCK_BYTES * band.row_count;
        let address = band.bytes.as_ptr().wrapping_add(block_index * block_bytes + distance.max(MIN_DISTANCE));
        Self { address, stride: block_bytes.div_ceil(call_count) }
    }

    #[inline(always)]
    pub(crate) fn prefetch_next(&mut self) {
        if self.address.addr() % (2 * CACHE_LINE_BYTES) < self.stride {
            prefetch_line(self.address);
            prefetch_line(self.address.wrapping_add(CACHE_LINE_BYTES));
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

/// Prefetches block `block_index` of the answers in `indices` that exist.
#[inline(always)]
pub(crate) fn prefetch_blocks(answers: &[&mut [u8]], indices: std::ops::Range<usize>, block_index: usize) {
    for answer in answers.iter().take(indices.end).skip(indices.start) {
        for offset in [0, CACHE_LINE_BYTES, 2 * CACHE_LINE_BYTES, BLOCK_BYTES - 1] {
            prefetch_line(answer.as_ptr().wrapping_add(block_index * BLOCK_BYTES + offset));
        }
    }
}
