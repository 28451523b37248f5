//! The moments at which a fault can start.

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
