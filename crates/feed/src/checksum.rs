//! A linear checksum of one block.

use std::array;

use tpir_pir::{BLOCK_BYTES, OperatorId, PLANE_BYTES};
use tpir_protocol::feed::CHECKSUM_BYTES;

/// The CRC-32 of each plane of a block, without the initial and final inversions.
///
/// It is linear over GF(2) and treats all planes alike, so it commutes with every product that a scan computes: the
/// checksum of an answer is the same combination of the rows' checksums.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Checksum(pub [u32; 3]);

impl Checksum {
    pub fn compute(block: &[u8; BLOCK_BYTES]) -> Self {
        Self(array::from_fn(|plane| {
            let mut hasher = crc32fast::Hasher::new_with_initial(u32::MAX);
            hasher.update(&block[plane * PLANE_BYTES..][..PLANE_BYTES]);
            !hasher.finalize()
        }))
    }

    pub fn from_bytes(bytes: &[u8; CHECKSUM_BYTES]) -> Self {
        Self(array::from_fn(|plane| u32::from_le_bytes(bytes.as_chunks().0[plane])))
    }

    /// Returns the checksums of the block times 1, z and z^2.
    pub fn compute_multiples(self) -> [Self; 3] {
        let multiply_by_z = |Self([low, middle, high])| Self([high, low ^ high, middle]);
        [self, multiply_by_z(self), multiply_by_z(multiply_by_z(self))]
    }

    /// Adds this checksum of a block of row `half` of a pair to `target`, the checksum of the operator's block.
    pub(crate) fn add_half(self, operator: OperatorId, half: usize, target: &mut [u8; CHECKSUM_BYTES]) {
        let factor = [1, operator.get()][half];
        for (bit, Self(planes)) in self.compute_multiples().into_iter().enumerate() {
            for (word, plane) in target.as_chunks_mut().0.iter_mut().zip(planes) {
                *word = (u32::from_le_bytes(*word) ^ (plane * u32::from(factor >> bit & 1))).to_le_bytes();
            }
        }
    }
}

/// Like [`tpir_pir::add_half`], where `target` holds only the checksum of each block.
pub fn add_half_checksums(operator: OperatorId, half: usize, blocks: &[u8], target: &mut [u8]) {
    for (block, target) in blocks.as_chunks().0.iter().zip(target.as_chunks_mut().0) {
        Checksum::compute(block).add_half(operator, half, target);
    }
}

#[cfg(test)]
mod tests {
    use tpir_pir::add_half;
    use tpir_table::synthetic::generate_value;

    use super::*;

    #[test]
    fn pairing_the_checksums_gives_the_checksum_of_the_paired_block() {
        for operator in OperatorId::all() {
            let (mut block, mut checksum) = ([0; BLOCK_BYTES], [0; CHECKSUM_BYTES]);
            for half in 0..2 {
                let source = generate_value(half as u64, BLOCK_BYTES);
                add_half(operator, half, &source, &mut block);
                add_half_checksums(operator, half, &source, &mut checksum);
            }
            assert_eq!(Checksum::from_bytes(&checksum), Checksum::compute(&block));
        }
    }

    #[test]
    fn every_error_in_one_byte_has_a_nonzero_checksum() {
        assert_eq!(Checksum::compute(&[0; BLOCK_BYTES]), Checksum::default());
        for (index, value) in (0..BLOCK_BYTES).flat_map(|index| (1..=u8::MAX).map(move |value| (index, value))) {
            let mut error = [0; BLOCK_BYTES];
            error[index] = value;
            assert_ne!(Checksum::compute(&error), Checksum::default());
        }
    }
}
