//! The back end that scans on a [`tpir_device::Device`]. `docs/architecture.md` describes the design.

mod bands;
mod health;
mod host_sections;
mod pool;
mod queue;
mod recent_deltas;
mod scan;

use tpir_device::DeviceError;

pub use self::health::DeviceTooSmall;
pub(crate) use self::health::FaultPolicy;
pub(crate) use self::pool::{DevicePool, DeviceQueueHandle};
use crate::known_answer::CheckFailure;

/// Why a matrix on a device answers nothing more.
#[derive(Debug)]
enum Failure {
    Check,
    Device(DeviceError),
}

impl From<CheckFailure> for Failure {
    fn from(_: CheckFailure) -> Self {
        Self::Check
    }
}

impl From<DeviceError> for Failure {
    fn from(error: DeviceError) -> Self {
        Self::Device(error)
    }
}
