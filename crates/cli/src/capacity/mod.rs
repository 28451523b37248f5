//! Measures this machine's scan rate, and derives the hardware that an operator and the relays need. See `docs/capacity.md`.

mod calibration;
mod costs;
mod device;
mod egress;
mod plan;
mod relay;
mod sample;

pub use calibration::measure_scan_rate;
pub use costs::DIRECTORY_BYTES_PER_ROW;
pub use device::measure_device;
pub use egress::{MonthlyEgress, Volume, compute_monthly_egress, list_senders};
pub use plan::{Faults, Plan, Requirements, compute_plan};
pub use relay::{RelayPlan, compute_relay_plan};
pub use sample::{estimate_index_size, estimate_table_size};
