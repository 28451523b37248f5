//! Decides whether a new matrix may go to the device.

use std::time::{Duration, Instant};

use tpir_device::{BAND_ROW_COUNT, DeviceError, MAX_BLOCK_COUNT};
use tpir_pir::BLOCK_BYTES;
use tpir_protocol::feed::Shard;

use super::Failure;
use super::bands::count_tier_blocks;
use crate::part::count_blocks;
use crate::version::MatrixVersion;

const FAILURE_WINDOW: Duration = Duration::from_secs(3600);
/// For the buffers of the passes.
pub(super) const RESERVED_BYTES: u64 = 512 << 20;

#[derive(Clone, Copy)]
pub(crate) struct FaultPolicy {
    /// This many failed checks or allocations within [`FAILURE_WINDOW`] make the device faulty.
    pub max_failure_count: usize,
    /// A task that runs for this long, not counting pauses of the process, means that the device is lost.
    pub task_timeout: Duration,
}

impl Default for FaultPolicy {
    fn default() -> Self {
        Self { max_failure_count: 3, task_timeout: Duration::from_secs(20) }
    }
}

#[derive(Default)]
pub(super) struct Health {
    /// A CUDA context stays unusable after most errors.
    has_driver_error: bool,
    failure_times: Vec<Instant>,
}

impl Health {
    pub fn record_failure(&mut self, failure: &Failure) {
        self.has_driver_error |= matches!(failure, Failure::Device(DeviceError::Driver(_)));
        self.failure_times.retain(|time| time.elapsed() < FAILURE_WINDOW);
        self.failure_times.push(Instant::now());
    }

    pub fn is_faulty(&self, policy: FaultPolicy) -> bool {
        let failure_count = self.failure_times.iter().filter(|time| time.elapsed() < FAILURE_WINDOW).count();
        self.has_driver_error || failure_count >= policy.max_failure_count
    }
}

/// A matrix does not fit on the device.
#[derive(Debug, thiserror::Error)]
#[error("device {device_name} is too small: {reason}; use more shards, a larger GPU or device = \"cpu\"")]
pub struct DeviceTooSmall {
    device_name: String,
    reason: String,
}

pub(super) fn check_capacity(
    device_name: &str,
    free_bytes: u64,
    shard: Shard,
    matrices: &[MatrixVersion],
) -> Result<(), DeviceTooSmall> {
    let create_error = |reason| Err(DeviceTooSmall { device_name: device_name.into(), reason });
    let mut required_bytes = RESERVED_BYTES;
    for MatrixVersion { geometry, .. } in matrices {
        let block_count = count_tier_blocks(shard) + count_blocks(shard, *geometry);
        if block_count > MAX_BLOCK_COUNT {
            return create_error(format!("a row has {block_count} blocks, and the limit is {MAX_BLOCK_COUNT}"));
        }
        let row_count = (geometry.group_count as usize).next_multiple_of(BAND_ROW_COUNT);
        required_bytes += (row_count * block_count * BLOCK_BYTES) as u64;
    }
    if required_bytes > free_bytes {
        let [required_mib, free_mib] = [required_bytes.div_ceil(1 << 20), free_bytes >> 20];
        return create_error(format!("the table needs {required_mib} MiB, and {free_mib} MiB are free"));
    }
    Ok(())
}
