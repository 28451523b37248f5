//! Makes the generator's heap resident before the load starts.
//!
//! On a virtual machine, first use of a page can cost 10 µs. A generator that pays this while it ramps up falls behind,
//! needs still more memory, and reports its own delay as the service's. See `journal/io-cost.md`.

use super::LoadOptions;

const EXPECTED_LATENCY_SECONDS: f64 = 0.25;
/// The memory of one lookup in progress on the reference table.
const WARM_LOOKUP_BYTES: f64 = 250e3;
const COLD_LOOKUP_EXTRA_BYTES: f64 = 1e6;
const MAX_PREFAULT_BYTES: usize = 1 << 30;
const CHUNK_BYTES: usize = 32 << 20;

/// Writes and frees as much memory as the load will use. This has an effect only if the allocator keeps freed memory.
pub(super) fn prefault_heap(options: &LoadOptions) {
    let lookup_count = options.get_peak_rate() * EXPECTED_LATENCY_SECONDS;
    let byte_count = lookup_count * (WARM_LOOKUP_BYTES + options.cold_share * COLD_LOOKUP_EXTRA_BYTES);
    let chunk_count = MAX_PREFAULT_BYTES.min(byte_count as usize) / CHUNK_BYTES;
    let mut chunks: Vec<Vec<u8>> = (0..chunk_count).map(|_| Vec::with_capacity(CHUNK_BYTES)).collect();
    std::thread::scope(|scope| {
        for chunk in &mut chunks {
            scope.spawn(|| chunk.resize(CHUNK_BYTES, 1));
        }
    });
}
