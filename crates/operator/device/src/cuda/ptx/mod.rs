//! Generates the kernels. Their code depends on no geometry.
//!
//! A thread block of a scan multiplies one *column tile* (128 columns) by one tile of queries, with the matrix as
//! operand A and the shares as operand B. Each *step* consumes one band, whose address comes from a table. A band is
//! ordered by column tile, plane, thread and register of the A fragment; a register holds one column of 32 rows.
//!
//! `ptxas` can serialize `wgmma` with only an informational message, so run `scripts/test-gpu` after a change.

#![deny(unsafe_code)]

/// Appends one formatted line to a `String`.
macro_rules! emit {
    ($code:expr, $($argument:tt)*) => {{
        $code.push_str(&format!($($argument)*));
        $code.push('\n');
    }};
}

mod mma;
mod update;
mod variant;
mod wgmma;

use std::ops::Range;

use tpir_pir::PLANE_COUNT;

pub(super) use self::update::{UPDATE_RECORD_BYTES, UPDATE_THREAD_COUNT, encode_records, generate_update};
pub(super) use self::variant::{KARATSUBA, MASK, Method, Variant};
use crate::interface::BAND_ROW_COUNT;

/// A scan reads at most this many entries past the end of the band table, and does not use them.
pub(super) const BAND_TABLE_PADDING_COUNT: usize = 8;

const BLOCK_TILE_COUNT: usize = 4;
/// The size of one plane of one column tile of a band.
const PLANE_STEP_BYTES: usize = 128 * BAND_ROW_COUNT / 8;
const MATRIX_STEP_BYTES: usize = PLANE_COUNT * PLANE_STEP_BYTES;

const FORM_COUNT: usize = 6;
/// Forms 0 to 2 are the planes, and each other form is the sum of two earlier forms.
const FORM_SUMMANDS: [Option<[usize; 2]>; FORM_COUNT] = [None, None, None, Some([0, 2]), Some([1, 2]), Some([3, 4])];

/// The band table and its length, the expanded shares, the answers and the length of one answer.
const SCAN_SIGNATURE: &str = ".visible .entry scan_matrix(.param .u64 bands, .param .u64 step_count, \
    .param .u64 forms, .param .u64 answers, .param .u64 answer_bytes)";

/// Returns a vector operand such as `{%a0, %a1}`.
fn format_registers(prefix: &str, indices: Range<usize>) -> String {
    format!("{{{}}}", Vec::from_iter(indices.map(|index| format!("%{prefix}{index}"))).join(", "))
}

fn format_header(target: &str) -> String {
    format!(".version 8.0\n.target {target}\n.address_size 64")
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::process::{Command, Stdio};

    use super::*;
    use crate::CudaKernel;

    #[test]
    #[ignore = "needs ptxas, from the CUDA toolkit"]
    fn every_kernel_assembles_without_spills_or_serialization() {
        let targets = [("sm_90a", CudaKernel::Wgmma), ("sm_80", CudaKernel::Mma), ("sm_89", CudaKernel::Mma)];
        for (target, kernel) in targets {
            for ptx in Variant::list(kernel).map(Variant::generate_ptx).chain([generate_update()]) {
                let mut command = Command::new("ptxas");
                command.args(["--verbose", "--gpu-name", target, "--output-file", "/dev/null", "-"]);
                let mut child = command.stdin(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
                child.stdin.take().unwrap().write_all(ptx.as_bytes()).unwrap();
                let output = child.wait_with_output().unwrap();
                let report = String::from_utf8_lossy(&output.stderr);
                let has_spills = report.matches(" 0 bytes spill stores").count() < ptx.matches(".entry").count();
                assert!(output.status.success() && !has_spills && !report.contains("(C75"), "{report}");
            }
        }
    }
}
