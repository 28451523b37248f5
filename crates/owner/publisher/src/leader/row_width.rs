//! Refusing a record that would make every lookup much larger. Rows are as wide as the largest record needs, and every
//! lookup downloads five.

use tpir_protocol::edit::{ErrorCode, ErrorReply};
use tpir_table::{Geometry, MatrixSize};

/// A record needs confirmation if it raises the size of a lookup by more than both of these.
const MAX_INCREASE_RATIO: f64 = 0.25;
const MAX_INCREASE_BYTES: usize = 100_000;
/// Exceeds every record of a table with the default `max_value_bytes`.
const MAX_ORDINARY_RECORD_BYTES: usize = 8 << 10;

/// The effect of one request on the records matrix.
pub struct Growth {
    pub old_geometry: Geometry,
    pub new_geometry: Geometry,
    pub new_size: MatrixSize,
}

impl Growth {
    /// Fails if a record of the request with `stored_bytes` needs confirmation.
    pub fn check_record(&self, stored_bytes: usize) -> Result<(), ErrorReply> {
        let Some(new_bytes) = self.compute_lookup_bytes(stored_bytes) else { return Ok(()) };
        let base_bytes = self.compute_natural_lookup_bytes().max(self.old_geometry.lookup_bytes());
        let increase_bytes = new_bytes.saturating_sub(base_bytes);
        if increase_bytes <= MAX_INCREASE_BYTES || increase_bytes as f64 <= MAX_INCREASE_RATIO * base_bytes as f64 {
            return Ok(());
        }
        let message = self.describe_growth(stored_bytes) + "; split the record, or confirm with allow_wider_rows";
        Err(ErrorReply::new(ErrorCode::ConfirmationRequired, message))
    }

    /// The check for a credential with key prefixes. It disregards the present width, so steps do not add up.
    pub fn check_scoped_record(&self, stored_bytes: usize) -> Result<(), ErrorReply> {
        let max_bytes = (1.0 + MAX_INCREASE_RATIO) * self.compute_natural_lookup_bytes() as f64;
        let new_bytes = self.compute_lookup_bytes(stored_bytes);
        if stored_bytes <= MAX_ORDINARY_RECORD_BYTES || new_bytes.is_none_or(|bytes| bytes as f64 <= max_bytes) {
            return Ok(());
        }
        let message =
            self.describe_growth(stored_bytes) + "; split the record, or use a credential without key prefixes";
        Err(ErrorReply::new(ErrorCode::Forbidden, message))
    }

    /// Returns the size of a lookup with a record of `stored_bytes`, or `None` if that needs no wider rows.
    fn compute_lookup_bytes(&self, stored_bytes: usize) -> Option<usize> {
        let count_blocks =
            |largest_record_bytes| MatrixSize { largest_record_bytes, ..self.new_size }.compute_min_block_count();
        let required_block_count = count_blocks(stored_bytes as u32);
        if required_block_count <= self.old_geometry.row_block_count {
            return None;
        }
        // Placement may widen rows beyond the minimum. That is attributed to the request's largest record.
        let is_largest = required_block_count >= count_blocks(self.new_size.largest_record_bytes);
        let row_block_count = if is_largest { self.new_geometry.row_block_count } else { required_block_count };
        Some(Geometry { row_block_count, ..self.new_geometry }.lookup_bytes())
    }

    /// A request that adds many records widens rows whatever their sizes.
    fn compute_natural_lookup_bytes(&self) -> usize {
        let geometry = Geometry::choose(MatrixSize { largest_record_bytes: 0, ..self.new_size }, None);
        geometry.map_or(0, |geometry| geometry.lookup_bytes())
    }

    fn describe_growth(&self, stored_bytes: usize) -> String {
        format!(
            "a record of {stored_bytes} bytes after compression would widen rows from {} to {} bytes, and raise the \
             traffic of every lookup from {} to {} bytes",
            self.old_geometry.row_bytes(),
            self.new_geometry.row_bytes(),
            self.old_geometry.lookup_bytes(),
            self.new_geometry.lookup_bytes(),
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns whether a table of `record_count` records of `value_bytes` accepts one of `stored_bytes` unconfirmed.
    fn is_accepted(record_count: u64, value_bytes: u32, stored_bytes: u32) -> bool {
        let size = MatrixSize::from_uniform_records(record_count, 10, value_bytes);
        let new_size = MatrixSize { largest_record_bytes: stored_bytes, ..size };
        let old_geometry = Geometry::choose(size, None).unwrap();
        let row_block_count = old_geometry.row_block_count.max(new_size.compute_min_block_count());
        let new_geometry = Geometry { row_block_count, ..old_geometry };
        Growth { old_geometry, new_geometry, new_size }.check_record(stored_bytes as usize).is_ok()
    }

    #[test]
    fn a_record_needs_confirmation_only_beyond_both_limits() {
        assert!(is_accepted(5000, 1024, 15_000), "it triples a lookup, but adds less than 100 KB");
        assert!(!is_accepted(5000, 1024, 17_000));
        assert!(is_accepted(8_000_000, 4096, 76_000), "it adds over 100 KB, but less than a quarter");
        assert!(!is_accepted(8_000_000, 4096, 90_000));
    }
}
