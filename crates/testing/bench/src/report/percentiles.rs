//! Exact nearest-rank percentiles.

use serde::Serialize;

/// Every field is `None` if there are no samples.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Percentiles {
    pub p50_ms: Option<f64>,
    pub p95_ms: Option<f64>,
    pub p99_ms: Option<f64>,
    pub p999_ms: Option<f64>,
    pub max_ms: Option<f64>,
}

impl Percentiles {
    pub fn from_microseconds(samples: impl IntoIterator<Item = u64>) -> Self {
        let mut samples: Vec<_> = samples.into_iter().collect();
        samples.sort_unstable();
        let select = |per_mille: usize| {
            let index = (samples.len() * per_mille).div_ceil(1000).checked_sub(1)?;
            Some(samples[index] as f64 / 1e3)
        };
        Self {
            p50_ms: select(500),
            p95_ms: select(950),
            p99_ms: select(990),
            p999_ms: select(999),
            max_ms: select(1000),
        }
    }
}
