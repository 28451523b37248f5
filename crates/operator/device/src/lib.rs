//! Matrices in the memory of an accelerator, and their products with batches of queries.
//!
//! A [`Device`] knows nothing of versions, proofs or known answers; `tpir-scan-engine` builds those on it. Rows, shares and
//! answers have the layouts of `tpir-kernel`. There are two implementations: NVIDIA GPUs, whose driver is loaded at run
//! time, and an emulator on the CPU kernel, for tests on machines without a GPU.

#![warn(missing_docs, clippy::undocumented_unsafe_blocks)]

#[allow(unsafe_code)]
mod cuda;
mod emulator;
mod interface;
mod name;
mod self_test;

pub use cuda::{CudaKernel, open_cuda_device};
pub use emulator::Emulator;
pub use interface::{
    BAND_ROW_COUNT, BAND_SHARE_BYTES, BandId, Device, DeviceError, DeviceMatrix, MAX_BLOCK_COUNT, Pass, PassPlan,
    PieceUpdate,
};
pub use name::{DeviceName, ParseDeviceNameError};
pub use self_test::{TestCase, compare_with_cpu_kernel};
