//! The device interface on NVIDIA GPUs. Rust code generates the kernels as PTX, which the driver compiles at start.

mod driver;
mod matrix;
mod ptx;
mod workspace;

use std::sync::Arc;

use parking_lot::Mutex;

use self::driver::{Context, Function, Module, Result};
use self::matrix::CudaMatrix;
use self::ptx::Variant;
use self::workspace::Workspace;
use crate::interface::{Device, DeviceError, DeviceMatrix};
use crate::self_test::{TestCase, compare_with_cpu_kernel};

/// Launches every variant, with a partial last tile, on more bands than any ring buffer has stages.
const SELF_TEST: TestCase =
    TestCase { seed: 0, band_count: 19, block_count: 3, batch_sizes: &[(3, 9), (70, 60), (0, 300), (0, 500)] };

/// The tensor instruction that a scan uses.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CudaKernel {
    /// For compute capability 9.0 (Hopper) only.
    Wgmma,
    /// For compute capability 8.0 (Ampere) and later.
    Mma,
}

/// Opens a GPU with `kernel`, or else with the fastest one that it supports, and tests it against the CPU kernel.
pub fn open_cuda_device(ordinal: u16, kernel: Option<CudaKernel>) -> Result<Arc<dyn Device>> {
    let context = Context::open(ordinal)?;
    let (model, capability @ (major, minor)) = (context.get_model()?, context.get_compute_capability()?);
    let kernel = match (kernel, capability) {
        (None | Some(CudaKernel::Wgmma), (9, 0)) => CudaKernel::Wgmma,
        (None | Some(CudaKernel::Mma), (8.., _)) => CudaKernel::Mma,
        _ => {
            let expected = if kernel == Some(CudaKernel::Wgmma) { "9.0" } else { "8.0 or later" };
            let message =
                format!("cuda:{ordinal} ({model}) has compute capability {major}.{minor}, expected {expected}");
            return Err(DeviceError::Unavailable(message));
        }
    };
    let device = CudaDevice {
        name: format!("cuda:{ordinal}"),
        description: format!("{model}, {} kernel", format!("{kernel:?}").to_lowercase()),
        resources: Arc::new(Resources::load(context, kernel)?),
    };
    compare_with_cpu_kernel(&device, TestCase { seed: rand::random(), ..SELF_TEST })?;
    Ok(Arc::new(device))
}

struct CudaDevice {
    name: String,
    description: String,
    resources: Arc<Resources>,
}

impl Device for CudaDevice {
    fn name(&self) -> &str {
        &self.name
    }

    fn description(&self) -> &str {
        &self.description
    }

    fn get_free_bytes(&self) -> Result<u64> {
        self.resources.context.get_free_bytes()
    }

    fn create_matrix(&self) -> Box<dyn DeviceMatrix> {
        Box::new(CudaMatrix::new(self.resources.clone()))
    }
}

/// The two kernels of a [`Variant`].
struct ScanFunctions {
    variant: Variant,
    expand_shares: Function,
    scan_matrix: Function,
}

/// What the matrices of one device share.
struct Resources {
    context: Context,
    xor_pieces: Function,
    /// In the order of [`Variant::list`].
    scans: Vec<ScanFunctions>,
    idle_workspaces: Mutex<Vec<Workspace>>,
    _modules: Vec<Module>,
}

impl Resources {
    fn load(context: Context, kernel: CudaKernel) -> Result<Self> {
        let mut modules = vec![Module::compile(context, ptx::generate_update())?];
        let xor_pieces = modules[0].get_function("xor_pieces", ptx::UPDATE_THREAD_COUNT, 0)?;
        let mut scans = Vec::new();
        for variant in Variant::list(kernel) {
            let module = Module::compile(context, variant.generate_ptx())?;
            let (thread_count, shared_memory_bytes) = variant.get_scan_resources();
            scans.push(ScanFunctions {
                variant,
                expand_shares: module.get_function("expand_shares", variant.get_expansion_thread_count(), 0)?,
                scan_matrix: module.get_function("scan_matrix", thread_count, shared_memory_bytes)?,
            });
            modules.push(module);
        }
        Ok(Self { context, xor_pieces, scans, idle_workspaces: Mutex::default(), _modules: modules })
    }

    /// Returns the fastest variant for `query_count` queries.
    fn select_scan(&self, method: &ptx::Method, query_count: usize) -> &ScanFunctions {
        let candidates = self.scans.iter().filter(|scan| scan.variant.method == method);
        candidates.min_by_key(|scan| scan.variant.estimate_cost(query_count)).expect("every method has a variant")
    }
}
