//! The sets of operators whose answers determine a row.

use std::array;

use crate::field::Element;
use crate::{OPERATOR_COUNT, OperatorId, OperatorSet, QUORUM_SIZE};

/// Five distinct operators, in increasing order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Quorum([OperatorId; QUORUM_SIZE]);

impl From<Quorum> for OperatorSet {
    fn from(quorum: Quorum) -> Self {
        quorum.0.into_iter().collect()
    }
}

impl Quorum {
    /// Returns `None` unless `operators` has five members.
    pub fn new(operators: OperatorSet) -> Option<Self> {
        let mut members = operators.iter();
        (operators.len() == QUORUM_SIZE).then(|| Self(array::from_fn(|_| members.next().expect("five members"))))
    }

    /// Iterates over the 21 quorums in a fixed order.
    pub fn all() -> impl Iterator<Item = Self> {
        (0..1 << OPERATOR_COUNT).filter_map(|bits| Self::new(OperatorSet(bits)))
    }

    /// Returns the five operators.
    pub fn members(self) -> [OperatorId; QUORUM_SIZE] {
        self.0
    }

    pub(crate) fn multiply_points(self) -> Element {
        self.0.iter().fold(Element::ONE, |product, member| product * member.to_point())
    }

    /// Returns the weight of `member`'s value in the `x^4` coefficient of the interpolating polynomial.
    pub(crate) fn compute_weight(self, member: OperatorId) -> Element {
        let others = self.0.iter().filter(|&&other| other != member);
        others.fold(Element::ONE, |product, other| product * (other.to_point() + member.to_point())).invert()
    }
}
