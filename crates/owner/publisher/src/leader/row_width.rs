//! Refusing a record that would make every lookup or the matrix much larger. Rows are as wide as the largest record needs, and every
//! lookup downloads five.

use tpir_protocol::edit::{ErrorCode, ErrorReply};
use tpir_table::{Geometry, MatrixSize, PLANE_BYTES};

use crate::config::EditSettings;

/// A record needs confirmation if it raises the size of a lookup by more than both of these.
const MAX_INCREASE_RATIO: f64 = 0.25;
const MAX_INCREASE_BYTES: usize = 100_000;
/// Exceeds every record of a table with the default `max_value_bytes`.
const MAX_ORDINARY_RECORD_BYTES: usize = 8 << 10;
/// Records of this mean size never need confirmation.
const MAX_UNCONFIRMED_RECORD_BYTES: u64 = 13_000;
/// Widening keeps the number of rows. It may add this much to a matrix, or half of its size. No record of
/// [`MAX_UNCONFIRMED_RECORD_BYTES`] adds more at the automatic width.
const MAX_PADDING_BYTES: u64 = 512 << 20;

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
        self.check_lookup_bytes(new_bytes, stored_bytes)
    }

    /// Like [`Self::check_record`], also if only the mean size of the reserved records widens the rows.
    pub fn check_reservation(&self) -> Result<(), ErrorReply> {
        if self.new_geometry.row_block_count == self.old_geometry.row_block_count {
            return Ok(());
        }
        self.check_lookup_bytes(self.new_geometry.lookup_bytes(), self.new_size.largest_record_bytes as usize)
    }

    /// Fails if widening the rows for the largest record would multiply the memory of every scan server. No option
    /// confirms that, since only a relayout lets the operators load a matrix before it is used.
    pub fn check_matrix(&self) -> Result<(), ErrorReply> {
        let row_block_count = self.count_required_blocks(self.new_size.largest_record_bytes);
        let required = Geometry { row_block_count, ..self.new_geometry };
        if required.row_block_count <= self.old_geometry.row_block_count {
            return Ok(());
        }
        // Capacity may be reserved or freed. At the automatic width, a row has a byte for every four rows; unlike the
        // present width, that keeps steps from adding up.
        let capacity_bytes = self.old_geometry.matrix_bytes().min((self.old_geometry.row_count() as u64).pow(2) / 4);
        let natural = Geometry::choose(MatrixSize { largest_record_bytes: 0, ..self.new_size }, None);
        let base_bytes = natural.map_or(0, |geometry| geometry.matrix_bytes()).max(capacity_bytes);
        if required.matrix_bytes() <= base_bytes + MAX_PADDING_BYTES.max(base_bytes / 2) {
            return Ok(());
        }
        let message = format!(
            "a record of {} bytes after compression would widen all {} rows, and raise the matrix that the scan \
             servers hold from {} to {} bytes; {}",
            self.new_size.largest_record_bytes,
            self.new_geometry.row_count(),
            self.old_geometry.matrix_bytes(),
            self.new_geometry.matrix_bytes(),
            self.suggest_relayout(),
        );
        Err(ErrorReply::new(ErrorCode::TableFull, message))
    }

    /// Fails if the matrix grows beyond `edits.max_table_bytes`.
    pub fn check_limit(&self, settings: &EditSettings) -> Result<(), ErrorReply> {
        if self.new_geometry == self.old_geometry {
            return Ok(());
        }
        settings.check_table_bytes(self.new_geometry.matrix_bytes()).map_err(|error| {
            let is_widened =
                self.count_required_blocks(self.new_size.largest_record_bytes) > self.old_geometry.row_block_count;
            let advice = if is_widened { format!("; {}", self.suggest_relayout()) } else { String::new() };
            ErrorReply::new(ErrorCode::TableFull, format!("{error}{advice}"))
        })
    }

    /// Returns the width that a record of `largest_record_bytes` causes. Rows of a fixed width may hold it in less than
    /// the automatic minimum.
    fn count_required_blocks(&self, largest_record_bytes: u32) -> u32 {
        let size = MatrixSize { largest_record_bytes, ..self.new_size };
        size.compute_min_block_count().min(self.new_geometry.row_block_count)
    }

    fn suggest_relayout(&self) -> String {
        let row_bytes = self.new_size.compute_min_block_count() as usize * PLANE_BYTES;
        // A new dictionary may compress the record less.
        let row_bytes = (row_bytes + row_bytes / 8).next_multiple_of(PLANE_BYTES);
        format!(
            "split the record, or first run `tpir table relayout --row-bytes {row_bytes}` for fewer and wider rows, \
             with which every lookup downloads {} bytes",
            tpir_pir::QUORUM_SIZE * row_bytes
        )
    }

    fn check_lookup_bytes(&self, new_bytes: usize, stored_bytes: usize) -> Result<(), ErrorReply> {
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
        let required_block_count = self.count_required_blocks(stored_bytes as u32);
        if required_block_count <= self.old_geometry.row_block_count {
            return None;
        }
        // Placement may widen rows beyond the minimum. That is attributed to the request's largest record.
        let is_largest = required_block_count >= self.count_required_blocks(self.new_size.largest_record_bytes);
        let row_block_count = if is_largest { self.new_geometry.row_block_count } else { required_block_count };
        Some(Geometry { row_block_count, ..self.new_geometry }.lookup_bytes())
    }

    /// A request that adds many bytes widens rows whatever the sizes of its records.
    fn compute_natural_lookup_bytes(&self) -> usize {
        let record_count = self.new_size.record_count.max(self.new_size.record_bytes / MAX_UNCONFIRMED_RECORD_BYTES);
        let geometry = Geometry::choose(MatrixSize { largest_record_bytes: 0, record_count, ..self.new_size }, None);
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
    fn widening_never_multiplies_a_large_matrix_and_always_admits_13_kb() {
        for record_count in (0..24).map(|exponent| 1 << exponent) {
            let size = MatrixSize::from_uniform_records(record_count, 10, 500);
            let (mut old_geometry, mut largest_record_bytes) = (Geometry::choose(size, None).unwrap(), 13_000);
            let max_bytes = 2 * old_geometry.matrix_bytes() + MAX_PADDING_BYTES;
            while largest_record_bytes < 1 << 20 {
                let new_size = MatrixSize { largest_record_bytes, ..size };
                let row_block_count = old_geometry.row_block_count.max(new_size.compute_min_block_count());
                let new_geometry = Geometry { row_block_count, ..old_geometry };
                if (Growth { old_geometry, new_geometry, new_size }).check_matrix().is_err() {
                    assert!(largest_record_bytes > 13_000, "{record_count}");
                    break;
                }
                assert!(new_geometry.matrix_bytes() <= max_bytes, "{record_count}: {new_geometry:?}");
                (old_geometry, largest_record_bytes) = (new_geometry, largest_record_bytes + 5000);
            }
        }
    }

    #[test]
    fn a_record_that_leaves_the_width_unchanged_is_accepted() {
        let size = MatrixSize::from_uniform_records(1_000_000, 10, 2000);
        let geometry = Geometry::choose(size, Some(1 << 17)).unwrap();
        let new_size = MatrixSize { largest_record_bytes: 130_000, ..size };
        let growth = Growth { old_geometry: geometry, new_geometry: geometry, new_size };
        assert!(growth.check_matrix().is_ok());
        assert!(growth.check_scoped_record(130_000).is_ok());
    }

    #[test]
    fn a_record_needs_confirmation_only_beyond_both_limits() {
        assert!(is_accepted(5000, 1024, 15_000), "it triples a lookup, but adds less than 100 KB");
        assert!(!is_accepted(5000, 1024, 17_000));
        assert!(is_accepted(8_000_000, 4096, 76_000), "it adds over 100 KB, but less than a quarter");
        assert!(!is_accepted(8_000_000, 4096, 90_000));
    }
}
