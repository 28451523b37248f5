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
    /// The fraction of those operators' answers that are wrong.
    pub corrupt_share: f64,
}

impl InjectedFaults {
    pub fn format_header(&self) -> String {
        hex::encode(encode(self))
    }

    pub fn parse_header(value: &[u8]) -> Option<Self> {
        decode(&hex::decode(value).ok()?).ok()
    }

    /// If `operator` is corrupt, then with probability `corrupt_share` flips the bit with its index in a random byte.
    /// Decoding never combines different bits of a byte, so the errors of several operators cannot cancel.
    pub fn corrupt_answer(&self, operator: OperatorId, answer: &mut [u8], mut draw_number: impl FnMut() -> u32) {
        if self.corrupt_operators.contains(operator)
            && !answer.is_empty()
            && f64::from(draw_number()) < self.corrupt_share * 2f64.powi(32)
        {
            answer[draw_number() as usize % answer.len()] ^= 1 << operator.index();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn corrupt_share_is_the_fraction_of_wrong_answers() {
        let operator = OperatorId::new(3).unwrap();
        for (corrupt_share, expected_count) in [(0.0, 0), (0.25, 64), (1.0, 256)] {
            let corrupt_operators = OperatorSet::from_iter([operator]);
            let faults = InjectedFaults { corrupt_operators, corrupt_share, ..InjectedFaults::default() };
            let is_corrupted = |&index: &u32| {
                let mut answer = [0; 4];
                faults.corrupt_answer(operator, &mut answer, || index << 24 | 0xff_ffff);
                answer != [0; 4]
            };
            assert_eq!((0..256).filter(is_corrupted).count(), expected_count, "corrupt_share {corrupt_share}");
        }
    }
}
