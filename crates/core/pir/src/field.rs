//! Branch-free arithmetic in GF(8) = GF(2)[z] / (z^3 + z + 1), scalar and bit-sliced.

use std::array;
use std::ops::{Add, Mul};

/// One field element. Bit `p` is the coefficient of `z^p`.
#[derive(Clone, Copy)]
pub(crate) struct Element(pub(crate) u8);

impl Element {
    pub(crate) const ZERO: Self = Self(0);
    pub(crate) const ONE: Self = Self(1);
    pub(crate) const Z: Self = Self(2);

    /// Returns the multiplicative inverse, `self^6`.
    pub(crate) fn invert(self) -> Self {
        let square = self * self;
        square * square * square
    }
}

impl Add for Element {
    type Output = Self;

    #[expect(clippy::suspicious_arithmetic_impl, reason = "addition in characteristic 2 is XOR")]
    fn add(self, other: Self) -> Self {
        Self(self.0 ^ other.0)
    }
}

impl Mul for Element {
    type Output = Self;

    fn mul(self, other: Self) -> Self {
        let Vector([[low], [middle], [high]]) = Span::from_mask(1) * self * other;
        Self((low | middle << 1 | high << 2) as u8)
    }
}

/// `64 * WORD_COUNT` field elements as three bit planes.
#[derive(Clone, Copy)]
pub(crate) struct Vector<const WORD_COUNT: usize>(pub(crate) [[u64; WORD_COUNT]; 3]);

/// The 64 symbols of one span of a share.
pub(crate) type Span = Vector<1>;
/// The 512 symbols of one block of a group or an answer.
pub(crate) type Block = Vector<{ crate::PLANE_BYTES / 8 }>;

impl Span {
    /// Returns the vector that is one at the set bits of `mask` and zero elsewhere.
    #[inline]
    pub(crate) fn from_mask(mask: u64) -> Self {
        Self([[mask], [0], [0]])
    }
}

impl<const WORD_COUNT: usize> Vector<WORD_COUNT> {
    pub(crate) const ZERO: Self = Self([[0; WORD_COUNT]; 3]);

    /// Reads a vector from the start of `bytes`.
    #[inline]
    pub(crate) fn load(bytes: &[u8]) -> Self {
        let words = &bytes.as_chunks().0[..3 * WORD_COUNT];
        Self(array::from_fn(|plane| array::from_fn(|word| u64::from_le_bytes(words[plane * WORD_COUNT + word]))))
    }

    /// Writes the vector to the start of `bytes`.
    #[inline]
    pub(crate) fn store(self, bytes: &mut [u8]) {
        for (target, word) in bytes.as_chunks_mut().0[..3 * WORD_COUNT].iter_mut().zip(self.0.as_flattened()) {
            *target = word.to_le_bytes();
        }
    }
}

impl<const WORD_COUNT: usize> Add for Vector<WORD_COUNT> {
    type Output = Self;

    #[inline]
    fn add(self, other: Self) -> Self {
        Self(array::from_fn(|plane| array::from_fn(|word| self.0[plane][word] ^ other.0[plane][word])))
    }
}

impl<const WORD_COUNT: usize> Mul<Element> for Vector<WORD_COUNT> {
    type Output = Self;

    #[inline]
    fn mul(self, scalar: Element) -> Self {
        let [m0, m1, m2] = [0, 1, 2].map(|bit| u64::from(scalar.0 >> bit & 1).wrapping_neg());
        let mut product = Self::ZERO;
        for word in 0..WORD_COUNT {
            let [v0, v1, v2] = [self.0[0][word], self.0[1][word], self.0[2][word]];
            // The columns of this matrix are scalar, z * scalar and z^2 * scalar.
            product.0[0][word] = v0 & m0 ^ v1 & m2 ^ v2 & m1;
            product.0[1][word] = v0 & m1 ^ v1 & (m0 ^ m2) ^ v2 & (m1 ^ m2);
            product.0[2][word] = v0 & m2 ^ v1 & m1 ^ v2 & (m0 ^ m2);
        }
        product
    }
}
