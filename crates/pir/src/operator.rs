//! Operator identifiers and their evaluation points.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::OPERATOR_COUNT;
use crate::field::Element;

/// Identifier of an operator, in `1..=7`. Its bit pattern is the operator's point in GF(8).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "u8", into = "u8")]
pub struct OperatorId(u8);

/// An operator identifier outside `1..=7`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("operator id {0} is outside the range 1 to {OPERATOR_COUNT}")]
pub struct InvalidOperatorId(pub u8);

impl OperatorId {
    /// Validates that `id` is in `1..=7`.
    pub const fn new(id: u8) -> Result<Self, InvalidOperatorId> {
        if id >= 1 && id as usize <= OPERATOR_COUNT { Ok(Self(id)) } else { Err(InvalidOperatorId(id)) }
    }

    /// Returns the identifier, in `1..=7`.
    pub const fn get(self) -> u8 {
        self.0
    }

    /// Returns the zero-based array index, in `0..7`.
    pub const fn index(self) -> usize {
        self.0 as usize - 1
    }

    /// Iterates over the seven operators in increasing order.
    pub fn all() -> impl DoubleEndedIterator<Item = Self> + ExactSizeIterator + Clone {
        (1..OPERATOR_COUNT as u8 + 1).map(Self)
    }

    pub(crate) const fn to_point(self) -> Element {
        Element(self.0)
    }
}

impl TryFrom<u8> for OperatorId {
    type Error = InvalidOperatorId;

    fn try_from(id: u8) -> Result<Self, Self::Error> {
        Self::new(id)
    }
}

impl From<OperatorId> for u8 {
    fn from(operator: OperatorId) -> Self {
        operator.0
    }
}

impl fmt::Display for OperatorId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}
