//! The kernel for CPUs without GFNI: the Method of Four Russians.
//!
//! For each form of the product, a lookup table holds all sums of `BITS` consecutive rows, and each query selects one entry
//! with `BITS` bits of its share. A strip is a whole plane, with its bits in their original order.
//!
//! A memory error in an entry reaches only the queries that select it, so whether it corrupts an answer depends on the
//! share. The tables are therefore read again after their use, and compared with the sum of what was written.

use bytemuck::{Pod, Zeroable};

use crate::{
    PLANE_BYTES, PLANE_COUNT, SHARE_GROUP_BYTES,
    algorithm::{Algorithm, BlockScanner, Scan, Update},
    band::Band,
    instruction_set::InstructionSet,
    prefetch::{BandPrefetcher, prefetch_later_answer, prefetch_offset},
    product::{Binary, Karatsuba, Product},
    transpose::{BitTile, transpose_tile},
};

/// One plane of one block.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
struct Plane([u8; PLANE_BYTES]);

pub(crate) struct FourRussians<I>(pub(crate) I);

impl<I: InstructionSet> Algorithm for FourRussians<I> {
    fn get_strip_width(&self) -> usize {
        PLANE_BYTES
    }

    /// Large batches amortize the tables, so this only bounds the size of [`crate::Scratch`].
    fn get_max_batch_size(&self) -> usize {
        1536
    }

    fn apply_update(&self, band: &mut Band, update: &Update) {
        let isa = self.0;
        isa.run_vectorized(
            #[inline(always)]
            || {
                let planes: &mut [Plane] = bytemuck::cast_slice_mut(&mut band.bytes);
                for block_index in update.block_indices.clone() {
                    for plane in (0..PLANE_COUNT).filter(|&plane| update.has_plane(plane)) {
                        let strip = &mut planes[(block_index * PLANE_COUNT + plane) * band.row_count..];
                        for row_index in update.row_indices.clone() {
                            let piece = &update.get_piece(row_index, block_index, plane)[..PLANE_BYTES];
                            strip[row_index] = xor_planes(isa, strip[row_index], bytemuck::pod_read_unaligned(piece));
                        }
                    }
                }
            },
        );
    }

    fn transpose_tile(&self, tile: &mut BitTile) {
        transpose_tile(self.0, tile);
    }

    fn start_mask_scan<'a>(&'a self, scan: Scan<'a, '_>) -> BlockScanner<'a> {
        start_scan::<I, Binary>(self.0, scan)
    }

    fn start_share_scan<'a>(&'a self, scan: Scan<'a, '_>) -> BlockScanner<'a> {
        start_scan::<I, Karatsuba>(self.0, scan)
    }
}

fn start_scan<'a, I: InstructionSet + 'a, P: Product>(isa: I, scan: Scan<'a, '_>) -> BlockScanner<'a> {
    // Larger tables cost more to build and need fewer lookups. Every tile fits in a 32 KiB L1 cache.
    match scan.shares.len() {
        ..10 => start_tiled_scan::<I, P, 2, 16>(isa, scan),
        10..128 => start_tiled_scan::<I, P, 4, 16>(isa, scan),
        128..256 => start_tiled_scan::<I, P, 5, 8>(isa, scan),
        256.. => start_tiled_scan::<I, P, 6, 8>(isa, scan),
    }
}

/// Scans in tiles of `TABLE_COUNT` tables of `BITS` rows each. A tile has at most 64 rows.
fn start_tiled_scan<'a, I: InstructionSet + 'a, P: Product, const BITS: usize, const TABLE_COUNT: usize>(
    isa: I,
    Scan { band, shares, answers, buffers }: Scan<'a, '_>,
) -> BlockScanner<'a> {
    let (batch_size, tile_count) = (shares.len(), band.row_count.div_ceil(BITS * TABLE_COUNT));
    let selectors = buffers.operands.reserve_slice(P::FORMS.len() * tile_count * batch_size);
    let tables = buffers.tile.reserve_slice(TABLE_COUNT << BITS);
    let has_memory_error = &mut buffers.has_memory_error;
    #[cfg(test)]
    let flipped_bit_index = buffers.flipped_bit_index;
    let sums = buffers.sums.reserve_slice(P::FORMS.len() * batch_size);
    extract_selectors::<P>(shares, BITS * TABLE_COUNT, tile_count, selectors);
    // The least distance that keeps the prefetcher ahead of the first use of every plane is one plane.
    let prefetch_distance = band.row_count * PLANE_BYTES * 9 / 8;
    Box::new(move |block_index| {
        let block: &[Plane] = bytemuck::cast_slice(band.get_block(block_index));
        let mut band_prefetcher =
            BandPrefetcher::new(band, block_index, prefetch_distance, P::FORMS.len() * tile_count * TABLE_COUNT * BITS);
        for (form_index, sums) in sums.chunks_exact_mut(batch_size).enumerate() {
            sums.fill(Plane::zeroed());
            let get_plane = |plane: &usize| &block[plane * band.row_count..][..band.row_count];
            let terms = [0, 1].map(|index| P::FORMS[form_index].get(index).map_or(&[][..], get_plane));
            for tile_index in 0..tile_count {
                let selectors = &selectors[(form_index * tile_count + tile_index) * batch_size..][..batch_size];
                isa.run_vectorized(
                    #[inline(always)]
                    || {
                        let checksum = build_tables::<I, BITS>(
                            isa,
                            terms,
                            tile_index * BITS * TABLE_COUNT,
                            tables,
                            &mut band_prefetcher,
                        );
                        #[cfg(test)]
                        if let Some(index) = flipped_bit_index {
                            bytemuck::cast_slice_mut::<_, u8>(tables)[index / 8] ^= 1 << (index % 8);
                        }
                        add_entries::<I, BITS, TABLE_COUNT>(isa, tables, selectors, sums);
                        *has_memory_error |= !matches_checksum(isa, tables, checksum);
                    },
                );
            }
        }
        isa.run_vectorized(
            #[inline(always)]
            || add_sums_to_answers::<I, P>(isa, sums, block_index, answers),
        );
    })
}

/// Writes the share bits for each form, tile and query, in that order. Bits above `tile_row_count` are unspecified.
fn extract_selectors<P: Product>(shares: &[&[u8]], tile_row_count: usize, tile_count: usize, selectors: &mut [u64]) {
    for (query_index, share) in shares.iter().enumerate() {
        let next_share = shares.get(query_index + 1).unwrap_or(share);
        let groups = share.as_chunks::<SHARE_GROUP_BYTES>().0;
        let read_word = |group_index: usize, plane: usize| {
            groups.get(group_index).map_or(0, |group| u128::from(u64::from_le_bytes(group.as_chunks().0[plane])))
        };
        for tile_index in 0..tile_count {
            let (group_index, shift) = (tile_index * tile_row_count / 64, tile_index * tile_row_count % 64);
            prefetch_offset(next_share, group_index * SHARE_GROUP_BYTES);
            let planes: [u64; PLANE_COUNT] = std::array::from_fn(|plane| {
                ((read_word(group_index, plane) | read_word(group_index + 1, plane) << 64) >> shift) as u64
            });
            for (form_index, form) in P::FORMS.iter().enumerate() {
                selectors[(form_index * tile_count + tile_index) * shares.len() + query_index] =
                    form.iter().fold(0, |sum, &plane| sum ^ planes[plane]);
            }
        }
    }
}

/// Fills `tables` from the rows of the sum of `terms`, starting at `first_row_index`. Missing rows count as zero.
/// Returns the sum of the entries as they were written.
#[inline(always)]
fn build_tables<I: InstructionSet, const BITS: usize>(
    isa: I,
    terms: [&[Plane]; 2],
    first_row_index: usize,
    tables: &mut [Plane],
    prefetcher: &mut BandPrefetcher,
) -> Plane {
    let (zero, mut checksum) = (Plane::zeroed(), Plane::zeroed());
    for (table_index, table) in tables.chunks_exact_mut(1 << BITS).enumerate() {
        table[0] = zero;
        for bit in 0..BITS {
            prefetcher.prefetch_next(1);
            let row_index = first_row_index + table_index * BITS + bit;
            let row =
                xor_planes(isa, *terms[0].get(row_index).unwrap_or(&zero), *terms[1].get(row_index).unwrap_or(&zero));
            for index in 0..1 << bit {
                let entry = xor_planes(isa, table[index], row);
                table[(1 << bit) + index] = entry;
                checksum = xor_planes(isa, checksum, entry);
            }
        }
    }
    checksum
}

#[inline(always)]
fn matches_checksum<I: InstructionSet>(isa: I, tables: &[Plane], mut checksum: Plane) -> bool {
    // The compiler could otherwise use the values that it has written.
    for &[first, second, third, fourth] in std::hint::black_box(tables).as_chunks().0 {
        let sum = xor_planes(isa, xor_planes(isa, first, second), xor_planes(isa, third, fourth));
        checksum = xor_planes(isa, checksum, sum);
    }
    checksum.0 == [0; PLANE_BYTES]
}

#[inline(always)]
fn add_entries<I: InstructionSet, const BITS: usize, const TABLE_COUNT: usize>(
    isa: I,
    tables: &[Plane],
    selectors: &[u64],
    sums: &mut [Plane],
) {
    let tables = &tables[..TABLE_COUNT << BITS];
    for (target, &selector) in sums.iter_mut().zip(selectors) {
        let mut sum = *target;
        for table_index in 0..TABLE_COUNT {
            let entry_index = (selector >> (table_index * BITS)) as usize % (1 << BITS);
            sum = xor_planes(isa, sum, tables[(table_index << BITS) + entry_index]);
        }
        *target = sum;
    }
}

#[inline(always)]
fn add_sums_to_answers<I: InstructionSet, P: Product>(
    isa: I,
    sums: &[Plane],
    block_index: usize,
    answers: &mut [&mut [u8]],
) {
    let (batch_size, block_bytes) = (answers.len(), P::OUTPUT_PLANE_COUNT * PLANE_BYTES);
    for query_index in 0..batch_size {
        prefetch_later_answer(answers, query_index, block_index * block_bytes, block_bytes);
        let block = &mut answers[query_index][block_index * block_bytes..][..block_bytes];
        for offset in (0..PLANE_BYTES).step_by(I::VECTOR_BYTES) {
            let get_product = |form: usize| isa.load_bytes(&sums[form * batch_size + query_index].0[offset..]);
            for (plane, vector) in P::combine(isa, get_product).into_iter().take(P::OUTPUT_PLANE_COUNT).enumerate() {
                isa.xor_into_bytes(&mut block[plane * PLANE_BYTES + offset..], vector);
            }
        }
    }
}

#[inline(always)]
fn xor_planes<I: InstructionSet>(isa: I, mut left: Plane, right: Plane) -> Plane {
    for index in 0..PLANE_BYTES / I::VECTOR_BYTES {
        let offset = index * I::VECTOR_BYTES;
        isa.xor_into_bytes(&mut left.0[offset..], isa.load_bytes(&right.0[offset..]));
    }
    left
}

#[cfg(test)]
mod tests {
    use crate::{Kernel, Matrix, Scratch};

    #[test]
    fn a_flipped_bit_in_any_table_entry_is_reported_even_if_no_query_selects_it() {
        for kernel in Kernel::supported().into_iter().filter(|kernel| !kernel.name().contains("gfni")) {
            let mut matrix = Matrix::new(kernel, 64, 1);
            matrix.xor_rows(0, &Vec::from_iter((0..64 * 192).map(|index| (index % 251) as u8)));
            for (query_count, entry_count) in [(1, 64), (10, 256), (128, 256), (256, 512)] {
                let (masks, mut answers) = (vec![&[0; 24][..]; query_count], vec![0; 64 * query_count]);
                let mut scratch = Scratch::default();
                for bit_index in (0..entry_count).map(|index| Some(512 * index + index * 37 % 512)).chain([None]) {
                    scratch.masks.flipped_bit_index = bit_index;
                    matrix.accumulate_masks(&masks, &mut Vec::from_iter(answers.chunks_mut(64)), &mut scratch);
                    assert_eq!(scratch.take_memory_error(), bit_index.is_some(), "{} {bit_index:?}", kernel.name());
                }
            }
        }
    }
}
