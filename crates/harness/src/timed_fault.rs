//! When a fault starts, and how long it lasts.

use std::time::Duration;

use anyhow::{Context, Result};
use tokio::time::{sleep, timeout};

use crate::fault::{Fault, Injector};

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

/// A moment in a relayout or another command, recognised by the first log line about it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Build,
    Download,
    /// The pause and the commit follow at the leader's next poll.
    Load,
    Switch,
    End,
    SecondImport,
    Revert,
    Conversion,
    MirrorPreparation,
    MirrorRestart,
    ScanRestart,
    Suspension,
}

impl Step {
    pub const RELAYOUT: [Self; 5] = [Self::Build, Self::Download, Self::Load, Self::Switch, Self::End];
    pub const MIGRATION: [Self; 4] =
        [Self::Conversion, Self::MirrorPreparation, Self::MirrorRestart, Self::ScanRestart];

    pub fn get_log_pattern(self) -> &'static str {
        match self {
            Self::Build => "starting a relayout",
            Self::Download => "downloaded the draft",
            Self::Load => r#""is_draft":true"#,
            Self::Switch => "switching to a new layout",
            Self::End => "the relayout has ended",
            Self::SecondImport => "starting the second import",
            Self::Revert => "starting the revert",
            Self::Conversion => "converting the format 1 table",
            Self::MirrorPreparation => "preparing the old mirrors",
            Self::MirrorRestart => "restarting the old mirrors",
            Self::ScanRestart => "restarting the old scan servers",
            Self::Suspension => "readers follow the suspension",
        }
    }
}
