//! Compares the CUDA kernels with the CPU kernel. `scripts/test-gpu` runs these tests.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tpir_device::{CudaKernel, TestCase, compare_with_cpu_kernel, open_cuda_device};

/// Eight threads share the device, as the passes of an engine do.
fn compare_random_geometries(kernel: Option<CudaKernel>) {
    let device = open_cuda_device(0, kernel).unwrap();
    let compare_case = |seed| {
        let mut rng = StdRng::seed_from_u64(seed);
        let mut draw_count = |max_exponent| {
            let exponent = rng.random_range(0..=max_exponent);
            rng.random_range(1..=1_usize << exponent)
        };
        let (band_count, block_count) = (draw_count(6), draw_count(7));
        let batch_sizes = [(0, draw_count(10)), (draw_count(8), 0), (draw_count(8), draw_count(10))];
        let case = TestCase { seed, band_count, block_count, batch_sizes: &batch_sizes };
        compare_with_cpu_kernel(&*device, case).unwrap();
    };
    std::thread::scope(|scope| {
        for thread_index in 0..8 {
            scope.spawn(move || (thread_index..200).step_by(8).for_each(compare_case));
        }
    });
}

#[test]
#[ignore = "needs a GPU"]
fn the_fastest_kernel_equals_the_cpu_kernel_on_random_geometries_and_edits() {
    compare_random_geometries(None);
}

#[test]
#[ignore = "needs a GPU"]
fn the_portable_kernel_equals_the_cpu_kernel_on_random_geometries_and_edits() {
    compare_random_geometries(Some(CudaKernel::Mma));
}
