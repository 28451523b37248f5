//! Transposition of bit matrices.

use bytemuck::Zeroable;

use crate::instruction_set::InstructionSet;

/// Eight 64 x 64 bit matrices side by side: word `j` of element `i` is row `i` of matrix `j`.
pub type BitTile = [[u64; 8]; 64];

pub(crate) fn transpose_tile<I: InstructionSet>(isa: I, tile: &mut BitTile) {
    isa.run_vectorized(
        #[inline(always)]
        || {
            transpose_squares::<I, 8>(isa, tile);
            transpose_squares::<I, 1>(isa, tile);
        },
    );
}

/// Transposes every aligned 8 x 8 matrix whose elements are squares of `SIZE` x `SIZE` bits.
#[inline(always)]
fn transpose_squares<I: InstructionSet, const SIZE: usize>(isa: I, tile: &mut BitTile) {
    let tile: &mut [[u8; 64]; 64] = bytemuck::cast_mut(tile);
    for first_row_index in (0..8).map(|index| index * 8 / SIZE) {
        for offset in (0..tile[0].len()).step_by(I::VECTOR_BYTES) {
            let mut rows = [I::Vector::zeroed(); 8];
            for (index, row) in rows.iter_mut().enumerate() {
                *row = isa.load_bytes(&tile[first_row_index + index * SIZE][offset..]);
            }
            swap_quarters(isa, &mut rows, 4, 4 * SIZE);
            swap_quarters(isa, &mut rows, 2, 2 * SIZE);
            swap_quarters(isa, &mut rows, 1, SIZE);
            for (index, row) in rows.iter().enumerate() {
                tile[first_row_index + index * SIZE][offset..][..I::VECTOR_BYTES]
                    .copy_from_slice(bytemuck::bytes_of(row));
            }
        }
    }
}

/// In each run of `2 * bit_count` bits, exchanges a row's upper half with the lower half of the row `distance` later.
#[inline(always)]
fn swap_quarters<I: InstructionSet>(isa: I, rows: &mut [I::Vector; 8], distance: usize, bit_count: usize) {
    let mask = isa.load_bytes(bytemuck::bytes_of(&[u64::MAX / ((1 << bit_count) + 1); 8]));
    for pair_index in 0..rows.len() / 2 {
        let index = pair_index / distance * 2 * distance + pair_index % distance;
        let difference = isa.and(isa.xor(isa.shift_right(rows[index], bit_count as i64), rows[index + distance]), mask);
        rows[index] = isa.xor(rows[index], isa.shift_left(difference, bit_count as i64));
        rows[index + distance] = isa.xor(rows[index + distance], difference);
    }
}
