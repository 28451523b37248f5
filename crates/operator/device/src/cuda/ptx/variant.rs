//! What both scan kernels share: the methods, the tile sizes, the expansion of shares and the epilogue.

use tpir_pir::PLANE_BYTES;

use super::{BLOCK_TILE_COUNT, FORM_SUMMANDS, format_header, mma, wgmma};
use crate::cuda::CudaKernel;
use crate::interface::BAND_SHARE_BYTES;

/// Reading a column tile for one more query tile takes about as long as this many binary products.
const TILE_OVERHEAD_PRODUCT_COUNT: usize = 192;

/// A query as a list of binary products.
#[derive(PartialEq)]
pub struct Method {
    /// The matrix form, share form and accumulator of each product, sorted by matrix form.
    pub products: &'static [[usize; 3]],
    share_form_count: usize,
    pub accumulator_count: usize,
    /// The accumulators whose sum is each answer plane.
    pub outputs: &'static [&'static [usize]],
}

pub const MASK: Method = Method {
    products: &[[0, 0, 0], [1, 1, 0], [2, 2, 0]],
    share_form_count: 3,
    accumulator_count: 1,
    outputs: &[&[0]],
};

pub const KARATSUBA: Method = Method {
    products: &[[0, 0, 0], [1, 1, 1], [2, 2, 2], [3, 3, 3], [4, 4, 4], [5, 5, 5]],
    share_form_count: 6,
    accumulator_count: 6,
    outputs: &[&[0, 1, 2, 4], &[0, 4, 5], &[0, 1, 3]],
};

/// One compiled scan.
#[derive(Clone, Copy)]
pub struct Variant {
    kernel: CudaKernel,
    pub method: &'static Method,
    /// A power of two from 16. The accumulators limit it to 256 for [`MASK`] and 64 for [`KARATSUBA`].
    pub tile_query_count: usize,
    /// The number of thread blocks that receive one multicast copy of the shares.
    pub(super) cluster_size: usize,
}

impl Variant {
    pub fn list(kernel: CudaKernel) -> impl Iterator<Item = Self> {
        let variants: &[(&'static Method, usize, usize)] = match kernel {
            CudaKernel::Wgmma => &[
                (&MASK, 16, 1),
                (&MASK, 64, 1),
                (&MASK, 128, 1),
                (&MASK, 256, 2),
                (&KARATSUBA, 16, 1),
                (&KARATSUBA, 64, 2),
            ],
            CudaKernel::Mma => {
                &[(&MASK, 16, 1), (&MASK, 64, 1), (&MASK, 128, 1), (&KARATSUBA, 16, 1), (&KARATSUBA, 64, 1)]
            }
        };
        (variants.iter()).map(move |&(method, tile_query_count, cluster_size)| Self {
            kernel,
            method,
            tile_query_count,
            cluster_size,
        })
    }

    /// Returns a number that is proportional to the time for `query_count` queries.
    pub fn estimate_cost(self, query_count: usize) -> usize {
        let product_count = self.tile_query_count * self.method.products.len();
        query_count.div_ceil(self.tile_query_count) * (product_count + TILE_OVERHEAD_PRODUCT_COUNT)
    }

    /// Returns the size of the expanded shares of one query tile in one step.
    pub fn get_share_step_bytes(self) -> usize {
        self.method.share_form_count * self.tile_query_count * 32
    }

    /// Returns the size of an answer for each block.
    pub fn get_item_bytes(self) -> usize {
        self.method.outputs.len() * PLANE_BYTES
    }

    pub fn get_expansion_thread_count(self) -> usize {
        self.tile_query_count * 4
    }

    /// Returns the thread count and the shared memory size of `scan_matrix`.
    pub fn get_scan_resources(self) -> (usize, usize) {
        match self.kernel {
            CudaKernel::Wgmma => (wgmma::THREAD_COUNT, wgmma::SHARED_MEMORY_BYTES),
            CudaKernel::Mma => (mma::THREAD_COUNT, mma::STAGE_COUNT * mma::get_stage_bytes(self)),
        }
    }

    /// Thread blocks that read one column tile run concurrently, and share it through the L2 cache.
    pub fn get_scan_grid(self, query_tile_count: usize, block_count: usize) -> [usize; 3] {
        [self.cluster_size, query_tile_count, block_count * BLOCK_TILE_COUNT / self.cluster_size]
    }

    /// Returns a module with `expand_shares(shares, forms)` and `scan_matrix`.
    pub fn generate_ptx(self) -> String {
        let (target, scan) = match self.kernel {
            CudaKernel::Wgmma => ("sm_90a", wgmma::generate_scan(self)),
            CudaKernel::Mma => ("sm_80", mma::generate_scan(self)),
        };
        format!("{}\n{}\n{scan}\n", format_header(target), self.generate_expansion())
    }

    /// Converts shares to B operands, ordered by query tile, step and form. The grid is (steps, query tiles), and each
    /// thread converts 64 rows of one query.
    fn generate_expansion(self) -> String {
        let (tile_query_count, share_step_bytes) = (self.tile_query_count, self.get_share_step_bytes());
        let mut body = String::new();
        for (form, summands) in FORM_SUMMANDS[..self.method.share_form_count].iter().enumerate() {
            match summands {
                Some([left, right]) => emit!(body, "xor.b64 %form{form}, %form{left}, %form{right};"),
                None => emit!(body, "ld.global.b64 %form{form}, [%source + {}];", form * 8),
            }
            emit!(body, "st.global.b64 [%destination + {}], %form{form};", form * tile_query_count * 32);
        }
        format!(
            ".visible .entry expand_shares(.param .u64 shares, .param .u64 forms) {{
                .reg .b32 %thread, %step, %step_count, %tile, %query, %word, %t;
                .reg .b64 %source, %destination, %form<6>;
                mov.u32 %thread, %tid.x;
                mov.u32 %step, %ctaid.x;
                mov.u32 %step_count, %nctaid.x;
                mov.u32 %tile, %ctaid.y;
                // Bits 0 and 4 of the thread index select the word, and the other bits select the query.
                and.b32 %word, %thread, 1;
                bfe.u32 %t, %thread, 4, 1;
                mad.lo.u32 %word, %t, 2, %word;
                mad.lo.u32 %word, %step, 4, %word;
                bfe.u32 %query, %thread, 1, 3;
                shr.u32 %t, %thread, 5;
                mad.lo.u32 %query, %t, 8, %query;
                mad.lo.u32 %query, %tile, {tile_query_count}, %query;
                ld.param.u64 %source, [shares];
                mul.lo.u32 %t, %query, %step_count;
                mad.wide.u32 %source, %t, {BAND_SHARE_BYTES}, %source;
                mad.wide.u32 %source, %word, 24, %source;
                ld.param.u64 %destination, [forms];
                mad.lo.u32 %t, %tile, %step_count, %step;
                mad.wide.u32 %destination, %t, {share_step_bytes}, %destination;
                mad.wide.u32 %destination, %thread, 8, %destination;
                {body}
                ret;
            }}"
        )
    }

    /// Packs and stores the parities of one warp: `fragment_count` fragments of 16 columns from `%first_fragment`, by
    /// `query_count` queries from `%first_query`. Registers `%d` are ordered by fragment, accumulator and query.
    pub(super) fn generate_epilogue(self, fragment_count: usize, query_count: usize) -> String {
        let item_bytes = self.get_item_bytes();
        let mut code = format!(
            ".reg .b32 %answer_bytes;
            ld.param.u32 %answer_bytes, [answer_bytes];
            // Lanes 0 to 7 each store query `2 * (lane % 4) + lane / 4` of every 8 queries.
            shr.u32 %quad, %lane, 2;
            shl.b32 %shift, %quad, 4;
            and.b32 %t, %lane, 3;
            mad.lo.u32 %t, %t, 2, %quad;
            add.u32 %t, %t, %first_query;
            mad.wide.u32 %answer, %t, %answer_bytes, %answer;
            shr.u32 %t, %column_tile, 2;
            mad.wide.u32 %answer, %t, {item_bytes}, %answer;
            and.b32 %t, %column_tile, 3;
            mad.wide.u32 %answer, %t, 16, %answer;
            mad.wide.u32 %answer, %first_fragment, 2, %answer;
            setp.lt.u32 %p, %lane, 8;\n"
        );
        for (query_group, fragment) in
            (0..query_count / 8 * fragment_count).map(|index| (index / fragment_count, index % fragment_count))
        {
            for (plane, accumulators) in self.method.outputs.iter().enumerate() {
                emit!(code, "mov.b32 %packed, 0;");
                // Bit 0 of `index` selects one of two queries, and bit 1 selects column `%quad` or `%quad + 8`.
                for (index, shift) in [0, 16, 8, 24].into_iter().enumerate() {
                    emit!(code, "mov.b32 %t, 0;");
                    for accumulator in *accumulators {
                        let start = (fragment * self.method.accumulator_count + accumulator) * query_count / 2;
                        emit!(code, "xor.b32 %t, %t, %d{};", start + query_group * 4 + index);
                    }
                    emit!(code, "bfi.b32 %packed, %t, %packed, {shift}, 1;");
                }
                emit!(code, "shl.b32 %packed, %packed, %quad;");
                for lane_mask in [4, 8, 16] {
                    emit!(code, "shfl.sync.bfly.b32 %t, %packed, {lane_mask}, 31, -1; or.b32 %packed, %packed, %t;");
                }
                let offset = plane * PLANE_BYTES + fragment * 2;
                emit!(code, "shr.u32 %packed, %packed, %shift; @%p st.global.u16 [%answer + {offset}], %packed;");
            }
            if fragment + 1 == fragment_count {
                emit!(code, "mad.wide.u32 %answer, %answer_bytes, 8, %answer;");
            }
        }
        code
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::cuda::SELF_TEST;

    #[test]
    fn the_self_test_launches_every_variant() {
        for kernel in [CudaKernel::Wgmma, CudaKernel::Mma] {
            let batches = SELF_TEST.batch_sizes.iter();
            let batches = batches.flat_map(|&(full_count, mask_count)| [(&KARATSUBA, full_count), (&MASK, mask_count)]);
            let mut indices = Vec::from_iter(batches.filter(|&(_, count)| count > 0).map(|(method, count)| {
                let variants = Variant::list(kernel).enumerate().filter(|(_, variant)| variant.method == method);
                variants.min_by_key(|(_, variant)| variant.estimate_cost(count)).unwrap().0
            }));
            indices.sort();
            indices.dedup();
            assert_eq!(indices.len(), Variant::list(kernel).count(), "{kernel:?} launches only {indices:?}");
        }
    }
}
