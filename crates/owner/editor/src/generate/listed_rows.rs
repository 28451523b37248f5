//! Compares the input files of `generate nearby` with the lists that an earlier run wrote.

use std::collections::HashSet;

use anyhow::{Result, ensure};
use tpir_protocol::edit::UserRecord;
use tpir_table::Record;

use super::clinics::ClinicTable;
use crate::list_linked_keys;

/// The postcodes and the clinics that the table's lists have.
#[derive(Default)]
pub struct ListedRows {
    postcode_count: usize,
    clinic_keys: HashSet<String>,
}

impl ListedRows {
    /// Ignores a record that is no list below `prefix`.
    pub fn add_record(&mut self, UserRecord { key, declaration, value, .. }: UserRecord, prefix: &str) {
        let name = key.strip_prefix(prefix).unwrap_or_default();
        let is_postcode = name.starts_with("postcode/");
        if is_postcode || name.starts_with("cell/") {
            self.postcode_count += usize::from(is_postcode);
            self.clinic_keys.extend(list_linked_keys(&Record { declaration, ..Record::new(key, value) }));
        }
    }

    /// Fails if `table` has over `max_percent` fewer postcodes or clinics than the lists.
    pub fn check_removals(&self, table: &ClinicTable, max_percent: u64) -> Result<()> {
        for (name, listed_count, row_count) in [
            ("postcodes", self.postcode_count, table.postcodes.len()),
            ("clinics", self.clinic_keys.len(), table.clinics.len()),
        ] {
            let percent = (100 * listed_count.saturating_sub(row_count)).div_ceil(listed_count.max(1));
            ensure!(
                percent as u64 <= max_percent,
                "the lists have {listed_count} {name}, but the file has only {row_count} with a position. Nothing was \
                 written. If that is intended, pass --max-delete-percent {percent}"
            );
        }
        Ok(())
    }
}
