//! Operator identifiers, sets of them, and their evaluation points.

use std::fmt;
use std::ops::{BitAnd, BitOr, BitOrAssign, Sub};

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

/// A set of operators. `|`, `&` and `-` are union, intersection and difference.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "u8")]
pub struct OperatorSet(pub(crate) u8);

impl OperatorSet {
    pub const ALL: Self = Self((1 << OPERATOR_COUNT) - 1);

    pub fn contains(self, operator: OperatorId) -> bool {
        self.0 >> operator.index() & 1 == 1
    }

    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    /// Iterates over the members in increasing order.
    pub fn iter(self) -> impl Iterator<Item = OperatorId> {
        OperatorId::all().filter(move |&operator| self.contains(operator))
    }

    /// Returns the members that satisfy `predicate`.
    #[must_use]
    pub fn filter(self, mut predicate: impl FnMut(OperatorId) -> bool) -> Self {
        self.iter().filter(|&operator| predicate(operator)).collect()
    }
}

/// Bit `i` stands for the operator with index `i`.
impl TryFrom<u8> for OperatorSet {
    type Error = InvalidOperatorId;

    fn try_from(bits: u8) -> Result<Self, Self::Error> {
        if bits <= Self::ALL.0 { Ok(Self(bits)) } else { Err(InvalidOperatorId(OPERATOR_COUNT as u8 + 1)) }
    }
}

impl FromIterator<OperatorId> for OperatorSet {
    fn from_iter<I: IntoIterator<Item = OperatorId>>(operators: I) -> Self {
        Self(operators.into_iter().fold(0, |bits, operator| bits | 1 << operator.index()))
    }
}

impl BitOr for OperatorSet {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl BitOrAssign for OperatorSet {
    fn bitor_assign(&mut self, other: Self) {
        self.0 |= other.0;
    }
}

impl BitAnd for OperatorSet {
    type Output = Self;

    fn bitand(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }
}

impl Sub for OperatorSet {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }
}
