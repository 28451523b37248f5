//! Transposition of rows into the layout that GFNI multiplies, and of its sums back into answers.

use bytemuck::Zeroable;

use super::{FormSums, GROUP_SIZE, StripVectors};
use crate::{
    BLOCK_BYTES, PLANE_BYTES, PLANE_COUNT, algorithm::Update, band::Band, instruction_set::x86::GfniInstructionSet,
    prefetch::prefetch_later_answer, product::Product,
};

/// Returns the number of strips in a plane.
pub(super) const fn get_strip_count<I: GfniInstructionSet>() -> usize {
    GROUP_SIZE * PLANE_BYTES / size_of::<StripVectors<I::Vector>>()
}

/// Rotates the 7-bit address of each byte (vector index, then index in its 128-bit lane) left by one bit.
#[inline(always)]
fn rotate_addresses<V: Copy>(vectors: [V; 8], interleave: impl Fn(V, V) -> [V; 2]) -> [V; 8] {
    let [v0, v1, v2, v3, v4, v5, v6, v7] = vectors;
    let [[r0, r1], [r2, r3], [r4, r5], [r6, r7]] =
        [interleave(v0, v4), interleave(v1, v5), interleave(v2, v6), interleave(v3, v7)];
    [r0, r1, r2, r3, r4, r5, r6, r7]
}

/// Moves byte `2v + w` of a lane of `vectors[j]` to byte `j` of word `w` of the same lane of vector `v`.
#[inline(always)]
pub(super) fn interleave_group<V: Copy>(vectors: [V; 8], interleave: impl Copy + Fn(V, V) -> [V; 2]) -> [V; 8] {
    rotate_addresses(rotate_addresses(rotate_addresses(vectors, interleave), interleave), interleave)
}

/// The inverse of [`interleave_group`]: three rotations and four more are the identity.
#[inline(always)]
fn deinterleave_group<I: GfniInstructionSet>(isa: I, vectors: [I::Vector; 8]) -> [I::Vector; 8] {
    let vectors = rotate_addresses(
        vectors,
        #[inline(always)]
        |even, odd| isa.interleave_bytes(even, odd),
    );
    interleave_group(
        vectors,
        #[inline(always)]
        |even, odd| isa.interleave_bytes(even, odd),
    )
}

/// XORs `update` into `band`, where a word holds 8 rows by 8 columns: bit `r` of byte `7 - c` is row `r`, column `c`.
#[inline(always)]
pub(super) fn apply_update<I: GfniInstructionSet>(isa: I, band: &mut Band, update: &Update) {
    /// Row groups per pass over the columns: long enough for sequential writes, short enough for cached reads.
    const CHUNK_GROUP_COUNT: usize = 32;

    let (row_indices, group_count) = (&update.row_indices, band.row_count / GROUP_SIZE);
    let offsets = update.block_indices.start * BLOCK_BYTES..update.block_indices.end * BLOCK_BYTES;
    let end_group = row_indices.end.div_ceil(GROUP_SIZE);
    let strips: &mut [StripVectors<I::Vector>] = bytemuck::cast_slice_mut(&mut band.bytes);
    let column_selectors = isa.broadcast_word(0x0102_0408_1020_4080);
    for first_group in (row_indices.start / GROUP_SIZE..end_group).step_by(CHUNK_GROUP_COUNT) {
        for offset in offsets.clone().step_by(I::VECTOR_BYTES) {
            let (block_index, plane) = (offset / BLOCK_BYTES, offset % BLOCK_BYTES / PLANE_BYTES);
            if !update.has_plane(plane) {
                continue;
            }
            let first_strip = (block_index * PLANE_BYTES + offset % PLANE_BYTES) * get_strip_count::<I>() / PLANE_BYTES;
            let strips = &mut strips[(first_strip * PLANE_COUNT + plane) * group_count..];
            for group_index in first_group..end_group.min(first_group + CHUNK_GROUP_COUNT) {
                let mut vectors = [I::Vector::zeroed(); GROUP_SIZE];
                for (index, vector) in vectors.iter_mut().rev().enumerate() {
                    let row_index = group_index * GROUP_SIZE + index;
                    if row_indices.contains(&row_index) {
                        *vector =
                            isa.load_bytes(&update.get_piece(row_index, block_index, plane)[offset % PLANE_BYTES..]);
                    }
                }
                let vectors = interleave_group(
                    vectors,
                    #[inline(always)]
                    |even, odd| isa.interleave_bytes(even, odd),
                );
                for (index, &vector) in vectors.iter().enumerate() {
                    let target = &mut strips[index / 2 * PLANE_COUNT * group_count + group_index][index % 2];
                    *target = isa.xor(*target, isa.multiply_bits(column_selectors, vector));
                }
            }
        }
    }
}

/// XORs `sums`, ordered by strip and form, into block `block_index` of `answers`.
#[inline(always)]
pub(super) fn add_sums_to_answers<I: GfniInstructionSet, P: Product>(
    isa: I,
    sums: &[FormSums<I::Vector>],
    block_index: usize,
    answers: &mut [&mut [u8]],
) {
    let (form_count, block_bytes) = (P::FORMS.len(), P::OUTPUT_PLANE_COUNT * PLANE_BYTES);
    let sums = &sums[..get_strip_count::<I>() * form_count];
    for group_index in 0..answers.len().div_ceil(GROUP_SIZE) {
        let answers = &mut answers[group_index * GROUP_SIZE..];
        for (vector_index, sums) in sums.chunks_exact(GROUP_SIZE / 2 * form_count).enumerate() {
            let mut planes = [[I::Vector::zeroed(); GROUP_SIZE]; PLANE_COUNT];
            for index in 0..GROUP_SIZE {
                let get_product = |form: usize| sums[index / 2 * form_count + form][group_index][index % 2];
                [planes[0][index], planes[1][index], planes[2][index]] = P::combine(isa, get_product);
            }
            // Written out, because a loop would move the 24 vectors from registers to the stack.
            let planes = [
                deinterleave_group(isa, planes[0]),
                deinterleave_group(isa, planes[1]),
                deinterleave_group(isa, planes[2]),
            ];
            for index in 0..GROUP_SIZE {
                prefetch_later_answer(answers, index, block_index * block_bytes, block_bytes);
                let Some(answer) = answers.get_mut(index) else { break };
                let block = &mut answer[block_index * block_bytes..][..block_bytes];
                for (target, plane) in block.chunks_exact_mut(PLANE_BYTES).zip(&planes) {
                    isa.xor_into_bytes(&mut target[vector_index * I::VECTOR_BYTES..], plane[index]);
                }
            }
        }
    }
}
