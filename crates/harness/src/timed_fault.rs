//! When a fault starts, and how long it lasts.

use std::time::Duration;

use crate::fault::Fault;

#[derive(Debug, PartialEq)]
pub struct TimedFault {
    pub step: Option<RelayoutStep>,
    /// From `step`, or else from the start of the episode.
    pub delay: Duration,
    pub duration: Duration,
    pub fault: Fault,
}

/// A moment in a relayout, recognised by the first node that logs it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum RelayoutStep {
    Build,
    Download,
    /// The pause and the commit follow at the leader's next poll.
    Load,
    Switch,
    End,
}

impl RelayoutStep {
    pub const ALL: [Self; 5] = [Self::Build, Self::Download, Self::Load, Self::Switch, Self::End];

    pub fn get_log_pattern(self) -> &'static str {
        match self {
            Self::Build => "starting a relayout",
            Self::Download => "downloaded the draft",
            Self::Load => r#""is_draft":true"#,
            Self::Switch => "switching to a new layout",
            Self::End => "the relayout has ended",
        }
    }
}
