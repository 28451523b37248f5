//! The operations that every device implements.

use std::ops::Range;

use tpir_pir::{BLOCK_BYTES, PLANE_BYTES, SPAN_BYTES, SPAN_GROUP_COUNT};

/// The rows of one band, which is what one binary tensor instruction consumes.
pub const BAND_ROW_COUNT: usize = 256;
/// The part of a share that covers one band.
pub const BAND_SHARE_BYTES: usize = BAND_ROW_COUNT / SPAN_GROUP_COUNT * SPAN_BYTES;
/// The widest row that one launch covers.
pub const MAX_BLOCK_COUNT: usize = u16::MAX as usize / 4;
/// The rows of a [`PieceUpdate`] lie within one aligned run of this many.
pub(crate) const WORD_ROW_COUNT: usize = 32;

/// Why a device cannot be opened or used.
#[derive(Clone, Debug, thiserror::Error)]
pub enum DeviceError {
    /// The device or its driver is missing or unsupported.
    #[error("{0}")]
    Unavailable(String),
    /// An allocation failed. The device remains usable.
    #[error("the device is out of memory")]
    OutOfMemory,
    /// A driver call failed, or the device is lost.
    #[error("driver error: {0}")]
    Driver(String),
    /// The device's answers differ from those of the CPU kernel.
    #[error("self-test failed: {0}")]
    SelfTest(String),
}

/// An accelerator that this process has opened.
pub trait Device: Send + Sync {
    /// Returns the name in configuration files, such as `cuda:0`.
    fn name(&self) -> &str;

    /// Returns the model and the kernel, for logs.
    fn description(&self) -> &str;

    /// Returns the device memory that no process has allocated.
    fn get_free_bytes(&self) -> Result<u64, DeviceError>;

    /// Creates a matrix without bands, whose rows have one block.
    fn create_matrix(&self) -> Box<dyn DeviceMatrix>;
}

/// Identifies a band in its matrix.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct BandId(pub(crate) u64);

/// A set of bands of [`BAND_ROW_COUNT`] rows, all of one width. Any number of passes may run at once.
///
/// Every method panics if its arguments name a band, row or block that does not exist. After an error from any method
/// except [`Self::add_band`], the content is unspecified.
pub trait DeviceMatrix: Send + Sync {
    /// Extends every row with zeros to `block_count` blocks. A smaller count has no effect.
    fn widen_rows(&mut self, block_count: usize) -> Result<(), DeviceError>;

    /// Adds a band of zeros.
    fn add_band(&mut self) -> Result<BandId, DeviceError>;

    /// Frees a band.
    fn remove_band(&mut self, band: BandId);

    /// Applies `updates`, which may overlap.
    fn xor_pieces(&mut self, updates: &[PieceUpdate]) -> Result<(), DeviceError>;

    /// Starts to multiply a batch by the concatenation of `plan.bands`. `write_shares` must fill its argument with the
    /// full queries' shares and then the masks, each of [`PassPlan::share_bytes`].
    fn start_pass(
        &self,
        plan: PassPlan,
        write_shares: &mut dyn FnMut(&mut [u8]),
    ) -> Result<Box<dyn Pass + '_>, DeviceError>;
}

/// A product that the device is computing.
pub trait Pass {
    /// Returns the answers in the order of the shares: 192 bytes a block for a full query, and 64 for a mask.
    /// The result does not borrow the matrix, which may therefore change while the caller reads it.
    fn wait_for_answers(self: Box<Self>) -> Result<Box<dyn AsRef<[u8]>>, DeviceError>;
}

/// The bands and the batch size of one pass.
#[derive(Clone, Copy)]
pub struct PassPlan<'a> {
    /// Not empty.
    pub bands: &'a [BandId],
    /// The number of products over GF(8).
    pub full_query_count: usize,
    /// The number of binary products.
    pub mask_count: usize,
}

impl PassPlan<'_> {
    /// Returns the length of one share or mask.
    pub fn share_bytes(self) -> usize {
        self.bands.len() * BAND_SHARE_BYTES
    }

    pub(crate) fn get_input_bytes(self) -> usize {
        (self.full_query_count + self.mask_count) * self.share_bytes()
    }

    /// Returns the total size of the answers to the full queries, and of those to the masks.
    pub(crate) fn get_answer_bytes(self, block_count: usize) -> [usize; 2] {
        [self.full_query_count * block_count * BLOCK_BYTES, self.mask_count * block_count * PLANE_BYTES]
    }
}

/// Bytes to XOR into some planes of some rows of a band.
pub struct PieceUpdate<'a> {
    /// The band to change.
    pub band: BandId,
    /// Rows of the band. The range is not empty and crosses no multiple of 32.
    pub row_indices: Range<usize>,
    /// Bit `p` names plane `p`.
    pub plane_mask: u8,
    /// The block that receives the first piece.
    pub first_block_index: usize,
    /// 64 bytes for each block.
    pub pieces: &'a [u8],
}

impl PieceUpdate<'_> {
    pub(crate) fn assert_in_bounds(&self, block_count: usize) {
        let Self { row_indices: Range { start, end }, first_block_index, pieces, .. } = *self;
        assert!(
            start < end && end <= BAND_ROW_COUNT && start / WORD_ROW_COUNT == (end - 1) / WORD_ROW_COUNT,
            "row_indices {start}..{end} is empty, exceeds the band or crosses a multiple of {WORD_ROW_COUNT}"
        );
        assert!(
            pieces.len().is_multiple_of(PLANE_BYTES)
                && first_block_index.saturating_add(pieces.len() / PLANE_BYTES) <= block_count,
            "{} bytes from first_block_index {first_block_index} do not fit block_count {block_count}",
            pieces.len()
        );
    }
}
