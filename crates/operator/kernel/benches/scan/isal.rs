//! The textbook server: ISA-L's GF(256) matrix product over the unpaired table, with no padding, proofs or deltas.

use std::{ffi::c_int, path::Path};

use anyhow::Context;
use libloading::Library;
use tpir_kernel::Kernel;

use crate::{check_result, generate_bytes, timing::Timer, xor_bytes};

type InitTables = unsafe extern "C" fn(c_int, c_int, *const u8, *mut u8);
type EncodeData = unsafe extern "C" fn(c_int, c_int, c_int, *const u8, *const *const u8, *const *mut u8);

/// The largest lookup table that ISA-L builds for one coefficient.
const LOOKUP_TABLE_BYTES: usize = 32;
/// ISA-L's widest inner loop computes this many outputs.
const OUTPUT_COUNT: usize = 6;
const ALIGNMENT: usize = 64;
const FINALIST_COUNT: usize = 6;
const TUNING_SECONDS: f64 = 0.04;

pub struct Isal {
    pub name: &'static str,
    /// The kernel that this code path is compared with.
    pub peer_name: &'static str,
    init_tables: InitTables,
    encode_data: EncodeData,
}

/// The table is stored as contiguous tiles of `row_count` rows by `width` bytes, each multiplied by the whole batch.
#[derive(Clone, Copy)]
pub struct Blocking {
    pub batch_size: usize,
    pub row_count: usize,
    pub width: usize,
}

impl Isal {
    /// Returns the library's AVX2 code path and the one that it selects for this CPU.
    pub fn load_variants(path: &Path) -> anyhow::Result<Vec<Self>> {
        // SAFETY: the user names an ISA-L library, which has no initializers with preconditions.
        let library = unsafe { Library::new(path) }.with_context(|| format!("cannot load {}", path.display()))?;
        let library = Box::leak(Box::new(library));
        let load_variant = |name, peer_name, init_symbol: &str, encode_symbol: &str| -> anyhow::Result<Self> {
            // SAFETY: the types match erasure_code.h, and the library is never unloaded.
            let (init_tables, encode_data) =
                unsafe { (*library.get(init_symbol.as_bytes())?, *library.get(encode_symbol.as_bytes())?) };
            Ok(Self { name, peer_name, init_tables, encode_data })
        };
        Ok(vec![
            load_variant("isa-l avx2", "avx2", "ec_init_tables_base", "ec_encode_data_avx2")?,
            load_variant("isa-l", Kernel::detect().name(), "ec_init_tables", "ec_encode_data")?,
        ])
    }

    /// Tries a grid of blockings briefly and the fastest few for `seconds` each. Returns the best of those, with its
    /// rate in table bytes times queries per second.
    pub fn measure_best_rate(&self, table: &[u8], row_bytes: usize, timer: &Timer, seconds: f64) -> (Blocking, f64) {
        let table = &table[table.as_ptr().align_offset(ALIGNMENT)..];
        let measure = |blocking, seconds| (blocking, self.measure_rate(table, row_bytes, blocking, timer, seconds));
        let mut results = Vec::new();
        // An odd number of cache lines per row avoids cache set conflicts.
        for batch_size in [36, 96, 240, 600] {
            for row_count in [32, 64, 96, 128, 256] {
                for width in [1, 3, 5, 9, 17].map(|line_count| line_count * ALIGNMENT) {
                    results.push(measure(Blocking { batch_size, row_count, width }, TUNING_SECONDS));
                }
            }
        }
        results.sort_by(|left, right| right.1.total_cmp(&left.1));
        let finalists = results[..FINALIST_COUNT].iter().map(|&(blocking, _)| measure(blocking, seconds));
        finalists.max_by(|left, right| left.1.total_cmp(&right.1)).unwrap()
    }

    fn measure_rate(&self, table: &[u8], row_bytes: usize, blocking: Blocking, timer: &Timer, seconds: f64) -> f64 {
        let Blocking { batch_size, row_count, width } = blocking;
        let row_bytes = row_bytes.next_multiple_of(width);
        let coefficients = generate_bytes(batch_size * row_count);
        let mut lookup_tables = vec![0; coefficients.len() * LOOKUP_TABLE_BYTES];
        let mut products = vec![0; OUTPUT_COUNT * width + ALIGNMENT];
        let offset = products.as_ptr().align_offset(ALIGNMENT);
        let products = &mut products[offset..][..OUTPUT_COUNT * width];
        let [length, source_count, output_count] = [width, row_count, OUTPUT_COUNT].map(|count| count as c_int);
        let group_table_bytes = OUTPUT_COUNT * row_count * LOOKUP_TABLE_BYTES;
        let mut scan_band = |band: &[u8], answers: &mut [u8]| {
            let coefficient_groups = coefficients.chunks_exact(OUTPUT_COUNT * row_count);
            for (coefficients, tables) in coefficient_groups.zip(lookup_tables.chunks_exact_mut(group_table_bytes)) {
                // SAFETY: both buffers have the sizes that the two counts imply.
                unsafe { (self.init_tables)(source_count, output_count, coefficients.as_ptr(), tables.as_mut_ptr()) };
            }
            for (tile, answers) in
                band.chunks_exact(row_count * width).zip(answers.chunks_exact_mut(batch_size * width))
            {
                let sources: Vec<_> = tile.chunks_exact(width).map(<[u8]>::as_ptr).collect();
                let mut tile_parts = tile.chunks(tile.len().div_ceil(batch_size / OUTPUT_COUNT));
                for (tables, answers) in
                    lookup_tables.chunks_exact(group_table_bytes).zip(answers.chunks_exact_mut(products.len()))
                {
                    prefetch_ahead(tile_parts.next().unwrap_or_default(), tile.len());
                    let first_output = products.as_mut_ptr();
                    let outputs: [_; OUTPUT_COUNT] =
                        std::array::from_fn(|index| first_output.wrapping_add(index * width));
                    let (tables, sources, outputs) = (tables.as_ptr(), sources.as_ptr(), outputs.as_ptr());
                    // SAFETY: there are `source_count` sources and `output_count` outputs of `length` bytes each.
                    unsafe { (self.encode_data)(length, source_count, output_count, tables, sources, outputs) };
                    xor_bytes(answers, products);
                }
            }
            band.len() * batch_size
        };

        let mut bands = table.chunks_exact(row_count * row_bytes).cycle();
        let mut answers = vec![0; batch_size * row_bytes];
        scan_band(bands.next().expect("the table is smaller than one band"), &mut answers);
        for (query_index, coefficients) in coefficients.chunks_exact(row_count).enumerate() {
            let column = rand::random_range(0..width);
            let terms = coefficients.iter().zip(table[column..].iter().step_by(width));
            let expected = terms.fold(0, |sum, (&left, &right)| sum ^ multiply_bytes(left, right));
            check_result(answers[query_index * width + column] == expected, self.name);
        }
        bands.nth(rand::random_range(0..table.len() / (row_count * row_bytes)));
        timer.measure_rate(seconds, || scan_band(bands.next().unwrap(), &mut answers))
    }
}

/// Prefetches the memory `distance` bytes after `bytes`. ISA-L's own loops do not reach into the next tile.
#[cfg_attr(not(target_arch = "x86_64"), expect(unused_variables))]
fn prefetch_ahead(bytes: &[u8], distance: usize) {
    #[cfg(target_arch = "x86_64")]
    for line in bytes.chunks(ALIGNMENT) {
        use std::arch::x86_64::{_MM_HINT_T1, _mm_prefetch};
        // SAFETY: SSE is part of x86-64, and a prefetch never faults.
        unsafe { _mm_prefetch::<_MM_HINT_T1>(line.as_ptr().wrapping_add(distance).cast()) };
    }
}

/// Multiplies in ISA-L's field, GF(2)[x] / (x^8 + x^4 + x^3 + x^2 + 1).
fn multiply_bytes(left: u8, right: u8) -> u8 {
    (0..8).rev().fold(0, |product, bit| (product << 1) ^ ((product >> 7) * 0x1D) ^ ((left >> bit & 1) * right))
}
