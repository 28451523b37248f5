//! When a fault starts, and how long it lasts.

use std::time::Duration;

use anyhow::{Context, Result};
use tokio::time::{sleep, timeout};

use crate::fault::{Fault, Injector};
use crate::step::Step;

const STEP_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Debug, PartialEq)]
pub struct TimedFault {
    pub step: Option<Step>,
    /// From `step`, or else from the start of the episode.
    pub delay: Duration,
    pub duration: Duration,
    pub fault: Fault,
}

impl TimedFault {
    /// Waits for the step and the delay, and then applies, holds and removes the fault.
    pub async fn run_fault(&self, injector: &Injector<'_>) -> Result<()> {
        let (Self { step, delay, duration, fault }, log) = (self, &injector.cluster.log);
        if let Some(step) = step {
            let line = log.wait_for_line(step.get_log_pattern());
            timeout(STEP_TIMEOUT, line).await.with_context(|| format!("no command reached the step {step:?}"))?;
        }
        if !delay.is_zero() {
            sleep(*delay).await;
        }
        log.write_line("harness", format_args!("begin {fault:?}"));
        injector.inject_fault(fault, *duration).await.with_context(|| format!("{fault:?}"))?;
        log.write_line("harness", format_args!("end {fault:?}"));
        Ok(())
    }
}
