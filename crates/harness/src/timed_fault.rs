//! When a fault starts, and how long it lasts.

use std::time::Duration;

use crate::fault::Fault;

#[derive(Debug, PartialEq)]
pub struct TimedFault {
    pub step: Option<Step>,
    /// From `step`, or else from the start of the episode.
    pub delay: Duration,
    pub duration: Duration,
    pub fault: Fault,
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
}

impl Step {
    pub const RELAYOUT: [Self; 5] = [Self::Build, Self::Download, Self::Load, Self::Switch, Self::End];

    pub fn get_log_pattern(self) -> &'static str {
        match self {
            Self::Build => "starting a relayout",
            Self::Download => "downloaded the draft",
            Self::Load => r#""is_draft":true"#,
            Self::Switch => "switching to a new layout",
            Self::End => "the relayout has ended",
            Self::SecondImport => "starting the second import",
            Self::Revert => "starting the revert",
        }
    }
}
