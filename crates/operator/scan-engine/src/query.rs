//! What the scan and the version correction need of a query.

use crate::part::Product;

/// A query in progress, as one section sees it.
pub(crate) struct Query<'a> {
    pub product: Product,
    pub version: u64,
    /// The span at which the query joined the circular scan; `u32::MAX` if it has scanned nothing yet.
    pub first_span_index: u32,
    /// Counts as zero-extended if the matrix has grown since `version`.
    pub share: &'a [u8],
    /// Has an item for at least each of the section's blocks.
    pub answer: &'a mut [u8],
}
