//! The rules by which both back ends estimate the scan time of one query.

use std::time::Duration;

/// A batch of this many binary queries takes about as long as reading the matrix, so a smaller one is no faster.
pub const MEMORY_BOUND_BATCH_COST: usize = 128;
/// One pass counts as at most this many times the estimate, so that a pause of the process sheds no load.
const MAX_COST_INCREASE: u32 = 2;

/// Returns the value with which one pass's `sample` enters `estimate`, which is zero before the first pass.
pub(crate) fn limit_cost_sample(estimate: Duration, sample: Duration) -> Duration {
    if estimate.is_zero() { sample } else { sample.min(estimate * MAX_COST_INCREASE) }
}
