//! Measures this machine's scan rate, and derives the hardware that an operator needs. See `docs/capacity.md`.

#![forbid(unsafe_code)]

mod calibration;
mod plan;

pub use calibration::{ScanShape, measure_scan_rate};
pub use plan::{Plan, Requirements, compute_plan, measure_loaded_scan_rate};
