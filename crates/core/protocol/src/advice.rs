//! What a scan server advises clients in a header of each reply. Nothing authenticates it but the connection, so it
//! only affects which operators a client asks, and when.

use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tpir_pir::{MAX_FAULT_COUNT, OperatorId, OperatorSet};

/// Holds an [`Advice`], such as `min-priority=170, delay-ms=140, suspect=2`.
pub const ADVICE_HEADER: &str = "tpir-advice";
/// [`Suspension`], from the owner only. Answered with `()`.
pub const SUSPEND_PATH: &str = "/v1/suspend";
const MAX_SUSPENSION_DURATION: Duration = Duration::from_secs(7 * 24 * 60 * 60);

/// Makes a scan server name `operators` as suspects for `duration`. It replaces any earlier suspension.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Suspension {
    pub operators: Vec<OperatorId>,
    pub duration: Duration,
}

impl Suspension {
    pub fn is_valid(&self) -> bool {
        self.operators.len() <= MAX_FAULT_COUNT && self.duration <= MAX_SUSPENSION_DURATION
    }
}

/// The default stands for a server that sends no header.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Advice {
    /// The client should send this server no query with a lower [`crate::lookup::QueryRequest::priority`].
    pub min_priority: u8,
    /// The time that a query currently spends in the server.
    pub delay: Duration,
    /// At most two operators that the owner has suspended, or whose answers readers have reported as wrong.
    pub suspects: OperatorSet,
}

impl Advice {
    /// Ignores unknown and malformed items, so that a later release can add some.
    pub fn parse_header(header: &str) -> Self {
        let mut advice = Self::default();
        for item in header.split(',') {
            let Some((name, Ok(value))) = item.trim().split_once('=').map(|(name, text)| (name, text.parse::<u16>()))
            else {
                continue;
            };
            match (name, u8::try_from(value)) {
                ("min-priority", Ok(priority)) => advice.min_priority = priority,
                ("delay-ms", _) => advice.delay = Duration::from_millis(value.into()),
                ("suspect", Ok(id)) if advice.suspects.len() < MAX_FAULT_COUNT => {
                    advice.suspects |= OperatorId::new(id).into_iter().collect();
                }
                _ => {}
            }
        }
        advice
    }
}

impl fmt::Display for Advice {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let delay_ms = self.delay.as_millis().min(u16::MAX.into());
        write!(formatter, "min-priority={}, delay-ms={delay_ms}", self.min_priority)?;
        self.suspects.iter().try_for_each(|suspect| write!(formatter, ", suspect={suspect}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn header_round_trips_and_unknown_malformed_or_excess_items_are_ignored() {
        let suspects = OperatorId::all().skip(5).collect();
        let advice = Advice { min_priority: 170, delay: Duration::from_millis(1400), suspects };
        assert_eq!(advice.to_string(), "min-priority=170, delay-ms=1400, suspect=6, suspect=7");
        assert_eq!(Advice::parse_header(&format!("suspect=9, new=1,{advice}, suspect=1, min-priority=256,=")), advice);
        assert_eq!(Advice::parse_header(""), Advice::default());
    }
}
