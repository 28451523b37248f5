//! The faults that a benchmark asks a relay to inject into the answers to one of its own requests.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tpir_pir::{OperatorId, OperatorSet};

use crate::{decode, encode};

/// Holds an encoded [`InjectedFaults`] in hexadecimal. A relay refuses it unless it sets `accepts_injected_faults`.
pub const INJECTED_FAULTS_HEADER: &str = "tpir-injected-faults";

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct InjectedFaults {
    /// The fraction of the operators' replies that reach the relay `stall_duration` late.
    pub stall_share: f64,
    pub stall_duration: Duration,
    pub corrupt_operators: OperatorSet,
}

impl InjectedFaults {
    pub fn format_header(&self) -> String {
        hex::encode(encode(self))
    }

    pub fn parse_header(value: &[u8]) -> Option<Self> {
        decode(&hex::decode(value).ok()?).ok()
    }

    /// If `operator` is corrupt, flips the bit with its index in the byte that `draw_number` selects. Decoding never
    /// combines different bits of a byte, so the errors of several operators cannot cancel.
    pub fn corrupt_answer(&self, operator: OperatorId, answer: &mut [u8], draw_number: impl FnOnce() -> u32) {
        if self.corrupt_operators.contains(operator) && !answer.is_empty() {
            answer[draw_number() as usize % answer.len()] ^= 1 << operator.index();
        }
    }
}
