//! A GF(8) product as six GF(2) products.

use crate::{PLANE_COUNT, instruction_set::InstructionSet};

pub(crate) const FORM_COUNT: usize = 6;

/// Product `f` multiplies the sums of planes `FORMS[f]` of both factors. The order delays the first use of each plane,
/// which shortens the prefetch distance.
pub(crate) const FORMS: [&[usize]; FORM_COUNT] = [&[0], &[0, 1], &[1], &[1, 2], &[2], &[0, 2]];

/// Returns the planes of the GF(8) product, given the products of [`FORMS`].
#[inline(always)]
pub(crate) fn combine_products<I: InstructionSet>(
    isa: I,
    products: [I::Vector; FORM_COUNT],
) -> [I::Vector; PLANE_COUNT] {
    let [p0, p01, p1, p12, p2, p02] = products;
    let common = isa.xor(p0, p12);
    [isa.xor3(common, p1, p2), isa.xor(common, p01), isa.xor3(p0, p1, p02)]
}
