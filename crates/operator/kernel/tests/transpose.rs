//! Compares each kernel's bit transposition with its definition.

use tpir_kernel::{BitTile, Kernel};

#[test]
fn every_bit_of_a_tile_moves_to_its_transposed_position() {
    for kernel in Kernel::supported() {
        for (row, matrix, column) in (0..64 * 8 * 64).map(|index| (index / 512, index / 64 % 8, index % 64)) {
            let [mut tile, mut expected]: [BitTile; 2] = [[[0; _]; _]; _];
            (tile[row][matrix], expected[column][matrix]) = (1 << column, 1 << row);
            kernel.transpose_tile(&mut tile);
            assert!(tile == expected, "{kernel}: row {row}, matrix {matrix}, column {column}");
        }
    }
}
