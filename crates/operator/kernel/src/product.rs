//! The two kinds of query, each as a sum of GF(2) products.

use crate::{PLANE_COUNT, instruction_set::InstructionSet};

pub(crate) trait Product {
    /// Binary product `f` multiplies the sums of planes `FORMS[f]` of both factors.
    const FORMS: &[&[usize]];
    /// The planes in one block of an answer.
    const OUTPUT_PLANE_COUNT: usize;

    /// Returns the first [`Self::OUTPUT_PLANE_COUNT`] planes of the answer, given the product of each form.
    fn combine<I: InstructionSet>(isa: I, get_product: impl Fn(usize) -> I::Vector) -> [I::Vector; PLANE_COUNT];
}

/// The XOR of the planes that a mask names.
pub(crate) struct Binary;

/// The product over GF(8), by Karatsuba's method.
pub(crate) struct Karatsuba;

impl Product for Binary {
    const FORMS: &[&[usize]] = &[&[0], &[1], &[2]];
    const OUTPUT_PLANE_COUNT: usize = 1;

    #[inline(always)]
    fn combine<I: InstructionSet>(isa: I, get_product: impl Fn(usize) -> I::Vector) -> [I::Vector; PLANE_COUNT] {
        [isa.xor3(get_product(0), get_product(1), get_product(2)); PLANE_COUNT]
    }
}

impl Product for Karatsuba {
    /// The order delays the first use of each plane, which shortens the prefetch distance.
    const FORMS: &[&[usize]] = &[&[0], &[0, 1], &[1], &[1, 2], &[2], &[0, 2]];
    const OUTPUT_PLANE_COUNT: usize = PLANE_COUNT;

    #[inline(always)]
    fn combine<I: InstructionSet>(isa: I, get_product: impl Fn(usize) -> I::Vector) -> [I::Vector; PLANE_COUNT] {
        let [p0, p01, p1, p12, p2, p02] = std::array::from_fn(get_product);
        let common = isa.xor(p0, p12);
        [isa.xor3(common, p1, p2), isa.xor(common, p01), isa.xor3(p0, p1, p02)]
    }
}
