//! Measures this machine's scan rate, and derives the hardware that an operator needs. See `docs/deployment.md`.

mod calibration;
mod device;
mod egress;
mod plan;
mod sample;

pub use calibration::measure_scan_rate;
pub use device::measure_device;
pub use egress::{MonthlyEgress, Volume, compute_monthly_egress, list_direct_senders};
pub use plan::{Faults, Requirements, compute_plan};
pub use sample::{estimate_index_size, estimate_table_size};
