//! A linear checksum of one piece: 64 bytes of a row, or one plane of a block.

use tpir_pir::{OperatorId, PLANE_BYTES, PLANE_COUNT};

use crate::feed::{BLOCK_CHECKSUM_BYTES, CHECKSUM_BYTES};

/// Returns the CRC-32 of `piece`, without the initial and final inversions.
///
/// It is linear over GF(2), and a scan only XORs pieces. So the checksum of an answer's piece is the same XOR of the
/// rows' checksums.
pub fn compute_checksum(piece: &[u8; PLANE_BYTES]) -> u32 {
    let mut hasher = crc32fast::Hasher::new_with_initial(u32::MAX);
    hasher.update(piece);
    !hasher.finalize()
}

/// Returns the planes to which `operator` adds the row at `position` of a group: bit `p` stands for plane `p`.
pub fn get_plane_mask(operator: OperatorId, position: usize) -> u8 {
    let multiply_by_z = |element: u8| element << 1 ^ if element & 4 == 0 { 0 } else { 0b1011 };
    (0..position % PLANE_COUNT).fold([1, operator.get()][position / PLANE_COUNT], |element, _| multiply_by_z(element))
}

/// Like [`tpir_pir::add_row`], where `target` holds only the checksums of each block's planes. `row` is a whole number
/// of pieces.
pub fn add_row_checksums(operator: OperatorId, position: usize, row: &[u8], target: &mut [u8]) {
    let plane_mask = get_plane_mask(operator, position);
    for (piece, target) in row.as_chunks().0.iter().zip(target.as_chunks_mut::<BLOCK_CHECKSUM_BYTES>().0) {
        let checksum = compute_checksum(piece);
        for (plane, word) in target.as_chunks_mut::<CHECKSUM_BYTES>().0.iter_mut().enumerate() {
            *word = (u32::from_le_bytes(*word) ^ (checksum * u32::from(plane_mask >> plane & 1))).to_le_bytes();
        }
    }
}

#[cfg(test)]
mod tests {
    use tpir_pir::{BLOCK_BYTES, GROUP_ROW_COUNT, add_row};
    use tpir_table::synthetic::generate_value;

    use super::*;

    #[test]
    fn combining_the_checksums_gives_the_checksums_of_the_combined_block() {
        for operator in OperatorId::all() {
            let (mut block, mut checksums) = ([0; BLOCK_BYTES], [0; BLOCK_CHECKSUM_BYTES]);
            for position in 0..GROUP_ROW_COUNT {
                let row = generate_value(position as u64, PLANE_BYTES);
                add_row(operator, position, &row, &mut block);
                add_row_checksums(operator, position, &row, &mut checksums);
            }
            let expected = block.as_chunks().0.iter().flat_map(|piece| compute_checksum(piece).to_le_bytes());
            assert_eq!(checksums.to_vec(), Vec::from_iter(expected));
        }
    }

    #[test]
    fn every_error_in_one_byte_has_a_nonzero_checksum() {
        assert_eq!(compute_checksum(&[0; PLANE_BYTES]), 0);
        for (index, value) in (0..PLANE_BYTES).flat_map(|index| (1..=u8::MAX).map(move |value| (index, value))) {
            let mut error = [0; PLANE_BYTES];
            error[index] = value;
            assert_ne!(compute_checksum(&error), 0);
        }
    }
}
