//! Capacity planning for one operator, from this machine's measured scan rate.

use std::time::Duration;

use anyhow::{Result, ensure};
use serde::Serialize;
use tpir_kernel::{BAND_ROW_COUNT, Kernel};
use tpir_pir::BLOCK_BYTES;
use tpir_table::Geometry;

use crate::calibration::{ScanShape, measure_scan_rate};

/// The mean duration of a pass at which lookups still meet p99 <= 250 ms.
const PASS_SECONDS: f64 = 0.16;
/// A shard must be small enough that reading it from memory takes at most this fraction of a pass.
const MAX_READ_FRACTION: f64 = 0.6;
/// A scan server's memory is at most this multiple of its matrix, plus `PROCESS_BYTES`.
const MEMORY_FACTOR: f64 = 1.3;
const PROCESS_BYTES: f64 = 64e6;
/// CPU time of HTTP/2 and system calls for each client query.
const REQUEST_CPU_SECONDS: f64 = 50e-6;
/// Headers, framing and the signed manifest of one request and its reply.
const ENVELOPE_BYTES: f64 = 600.0;
/// Each thread's test matrix must exceed its part of the last-level cache.
const TEST_MATRIX_BYTES: usize = 64 << 20;
const TEST_DURATION: Duration = Duration::from_millis(400);
const MAX_TEST_BLOCK_COUNT: usize = 128;
const MAX_BATCH_SIZE: usize = 1024;

#[derive(Clone, Copy, Debug)]
pub struct Requirements {
    pub geometry: Geometry,
    pub lookups_per_second: f64,
    pub host_core_count: u32,
    pub host_memory_bytes: f64,
    /// Traffic, both directions together, that occupies one core with TLS and the network stack.
    pub network_bytes_per_core_second: f64,
}

/// What each operator needs. Every scan server has a host of its own.
#[derive(Clone, Debug, Serialize)]
pub struct Plan {
    pub shard_count: u32,
    pub replica_count: u32,
    /// Cores that the peak rate occupies, before rounding up to whole hosts.
    pub required_cores: f64,
    pub provisioned_cores: u64,
    /// Capacity of the provisioned cores.
    pub max_lookups_per_second: f64,
    pub batch_size: usize,
    /// Matrix bytes times queries, at `batch_size`.
    pub scan_bytes_per_core_second: f64,
    pub scan_server_memory_bytes: f64,
    pub ingress_bytes_per_second: f64,
    pub egress_bytes_per_second: f64,
    /// Traffic between the shards.
    pub internal_bytes_per_second: f64,
}

/// Measures the mean scan rate of a thread that holds `block_count` columns while every core of this machine scans.
pub fn measure_loaded_scan_rate(kernel: Kernel, block_count: usize, batch_size: usize) -> f64 {
    let block_count = block_count.min(MAX_TEST_BLOCK_COUNT);
    let band_count = TEST_MATRIX_BYTES.div_ceil(BAND_ROW_COUNT * block_count * BLOCK_BYTES);
    let measure = || measure_scan_rate(kernel, ScanShape { band_count, block_count, batch_size }, TEST_DURATION);
    let thread_count = std::thread::available_parallelism().map_or(1, usize::from);
    std::thread::scope(|scope| {
        let threads: Vec<_> = (0..thread_count).map(|_| scope.spawn(measure)).collect();
        let rates = threads.into_iter().map(|thread| thread.join().expect("the measurement does not panic"));
        rates.sum::<f64>() / thread_count as f64
    })
}

/// `get_scan_rate` takes a thread's block count and the batch size, as [`measure_loaded_scan_rate`] does.
pub fn compute_plan(requirements: Requirements, get_scan_rate: impl Fn(usize, usize) -> f64) -> Result<Plan> {
    let Requirements { geometry, lookups_per_second, host_core_count, host_memory_bytes, .. } = requirements;
    let (matrix_bytes, host_cores) = (geometry.matrix_bytes() as f64 / 2.0, f64::from(host_core_count));
    let read_limit_bytes = get_scan_rate(MAX_TEST_BLOCK_COUNT, 1) * host_cores * PASS_SECONDS * MAX_READ_FRACTION;
    let max_shard_bytes = read_limit_bytes.min((host_memory_bytes - PROCESS_BYTES) / MEMORY_FACTOR);
    let shards = (matrix_bytes / max_shard_bytes).ceil();
    ensure!(
        (1.0..=f64::from(geometry.row_block_count)).contains(&shards),
        "a host with {host_core_count} cores and {host_memory_bytes} bytes of memory is too small for this table"
    );

    let (share_bytes, answer_bytes) = (geometry.share_bytes() as f64, geometry.answer_bytes() as f64 + ENVELOPE_BYTES);
    let internal_bytes = (shards - 1.0) * (share_bytes + answer_bytes / shards);
    let transferred_bytes = share_bytes + answer_bytes + 2.0 * internal_bytes;
    let network_seconds = REQUEST_CPU_SECONDS + transferred_bytes / requirements.network_bytes_per_core_second;

    // The batch is what one replica's cores complete in a pass, and the scan rate rises with the batch.
    let replica_cores = shards * host_cores;
    let block_count = (f64::from(geometry.row_block_count) / replica_cores).ceil() as usize;
    let (mut batch_size, mut scan_rate, mut query_seconds) = (0, 0.0, 0.0);
    for _ in 0..4 {
        batch_size = ((PASS_SECONDS * replica_cores / query_seconds) as usize).clamp(1, MAX_BATCH_SIZE);
        scan_rate = get_scan_rate(block_count, batch_size);
        query_seconds = matrix_bytes / scan_rate + network_seconds;
    }

    let required_cores = lookups_per_second * query_seconds;
    let replicas = (required_cores / replica_cores).ceil();
    Ok(Plan {
        shard_count: shards as u32,
        replica_count: replicas as u32,
        required_cores,
        provisioned_cores: (replicas * replica_cores) as u64,
        max_lookups_per_second: replicas * replica_cores / query_seconds,
        batch_size,
        scan_bytes_per_core_second: scan_rate,
        scan_server_memory_bytes: matrix_bytes / shards * MEMORY_FACTOR + PROCESS_BYTES,
        ingress_bytes_per_second: lookups_per_second * share_bytes,
        egress_bytes_per_second: lookups_per_second * answer_bytes,
        internal_bytes_per_second: lookups_per_second * internal_bytes,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// An operator scans 4.9152 GB.
    const REQUIREMENTS: Requirements = Requirements {
        geometry: Geometry { group_count: 64_000, row_block_count: 400 },
        lookups_per_second: 10_000.0,
        host_core_count: 8,
        host_memory_bytes: 32e9,
        network_bytes_per_core_second: 1e9,
    };

    fn get_scan_rate(_: usize, batch_size: usize) -> f64 {
        (10e9 * batch_size as f64).min(1e12)
    }

    #[test]
    fn cores_cover_the_scan_and_the_network() {
        let plan = compute_plan(REQUIREMENTS, get_scan_rate).unwrap();
        assert!((plan.required_cores - (49.152 + 0.5 + 1.01976)).abs() < 1e-6, "{plan:?}");
        assert_eq!((plan.shard_count, plan.replica_count, plan.provisioned_cores), (1, 7, 56));
    }

    #[test]
    fn too_little_memory_or_memory_bandwidth_adds_shards() {
        let count_shards = |requirements| compute_plan(requirements, get_scan_rate).map(|plan| plan.shard_count);
        assert_eq!(count_shards(Requirements { host_memory_bytes: 2e9, ..REQUIREMENTS }).unwrap(), 4);
        assert_eq!(count_shards(Requirements { host_core_count: 2, ..REQUIREMENTS }).unwrap(), 3);
        assert!(count_shards(Requirements { host_memory_bytes: 1e6, ..REQUIREMENTS }).is_err());
    }
}
