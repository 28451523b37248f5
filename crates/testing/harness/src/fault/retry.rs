//! Repetition of a procedure's step while concurrent faults make it fail.

use std::time::Duration;

use anyhow::{Context, Result};
use tokio::time::{Instant, sleep};

/// Longer than the concurrent faults.
const STEP_TIMEOUT: Duration = Duration::from_secs(60);
const RETRY_DELAY: Duration = Duration::from_millis(100);

pub async fn retry_step<T, F: Future<Output = Result<T>>>(step: impl Fn() -> F) -> Result<T> {
    let deadline = Instant::now() + STEP_TIMEOUT;
    loop {
        match step().await {
            Err(_) if Instant::now() < deadline => sleep(RETRY_DELAY).await,
            result => return result.with_context(|| format!("no success within {STEP_TIMEOUT:?}")),
        }
    }
}
