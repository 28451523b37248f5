//! When the leader starts a relayout by itself: to train a dictionary, to rebuild the search index, or to give up
//! space that is mostly empty.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use tokio::time::sleep;
use tpir_protocol::relayout::{LayoutFigures, RelayoutPhase};
use tpir_replication::run_blocking;
use tpir_search::INDEX_REVISION;
use tpir_store::{Store, View};
use tpir_table::{Dictionary, Geometry, Manifest, MatrixId, MatrixSize, Record, is_user_key};

use crate::index::{choose_index_revision, is_index_outdated};
use crate::local_table::read_row_records;
use crate::replica::Replica;
use crate::session::RequestQueue;

const CHECK_INTERVAL: Duration = Duration::from_secs(3);
/// Above this rate of changed rows or added records, an import is running. Production edits change about 25 rows.
const MAX_CHANGES_PER_SECOND: u64 = 200;
/// A smaller table is not worth a dictionary's download.
const MIN_RECORD_BYTES: u64 = 256 << 10;
/// The content that the trial dictionary is trained on, and again the content that it is measured on.
const TRIAL_SAMPLE_BYTES: usize = 1 << 20;
/// A relayout must leave at most this share of the bytes.
const MAX_SIZE_RATIO: f64 = 0.9;
/// A matrix is wasteful at this multiple of the size that its records need.
const WASTE_RATIO: u64 = 2;
/// Capacity that was just added may be reserved for an import.
const RESERVATION_LIFETIME: Duration = Duration::from_secs(600);
/// Finding out that one large record needs the space costs a whole build.
const WASTE_CHECK_INTERVAL: Duration = Duration::from_secs(6 * 3600);
/// Limits the relayouts of a small table whose titles change constantly.
const MIN_INDEX_LIFETIME: Duration = Duration::from_secs(60);
const FIRST_RETRY_DELAY: Duration = Duration::from_secs(30);

pub struct RelayoutPolicy {
    /// The size of the stored records when a new dictionary was last found not to help, or 0.
    evaluated_record_bytes: u64,
    geometry: Geometry,
    next_waste_check_at: Instant,
    next_index_check_at: Instant,
    next_attempt_at: Instant,
    retry_delay: Duration,
}

pub fn is_worth_switching(old: LayoutFigures, new: LayoutFigures) -> bool {
    new.operator_bytes as f64 <= MAX_SIZE_RATIO * old.operator_bytes as f64
}

/// Watches the records matrix for [`CHECK_INTERVAL`]. The index is no measure: one title rewrites dozens of its rows.
/// An import of titles may change few records a second, so its requests in `queue` count whatever their rate.
pub async fn is_edit_rate_low(store: &Store, queue: &RequestQueue) -> Result<bool> {
    let read_leaves = || {
        let store = store.clone();
        run_blocking(move || {
            let (view, leaves) = store.read_leaf_hashes()?;
            anyhow::Ok((view.get_manifest().matrices.records.record_count, leaves.records))
        })
    };
    let old_step_count = queue.count_import_steps();
    let (old_record_count, old_leaves) = read_leaves().await?;
    sleep(CHECK_INTERVAL).await;
    let (record_count, leaves) = read_leaves().await?;
    let unchanged_row_count = std::iter::zip(&old_leaves, &leaves).filter(|(old, new)| old == new).count();
    let change_count = record_count.abs_diff(old_record_count).max((leaves.len() - unchanged_row_count) as u64);
    Ok(queue.count_import_steps() == old_step_count
        && !queue.has_deferring_load()
        && change_count <= MAX_CHANGES_PER_SECOND * CHECK_INTERVAL.as_secs())
}

impl RelayoutPolicy {
    pub fn new(replica: &Replica) -> Result<Self> {
        let (geometry, now) =
            (replica.table.store.get_view()?.get_manifest().matrices.records.geometry, Instant::now());
        Ok(Self {
            evaluated_record_bytes: 0,
            geometry,
            next_waste_check_at: now + RESERVATION_LIFETIME,
            next_index_check_at: now,
            next_attempt_at: now,
            retry_delay: FIRST_RETRY_DELAY,
        })
    }

    /// Returns the newest version once a relayout is likely to pay and to succeed.
    pub async fn wait_until_due(&mut self, replica: &Arc<Replica>, queue: &RequestQueue) -> Result<View> {
        loop {
            let is_quiet = is_edit_rate_low(&replica.table.store, queue).await?;
            let (view, now) = (replica.table.store.get_view()?, Instant::now());
            let matrix = view.get_manifest().matrices.records.clone();
            if std::mem::replace(&mut self.geometry, matrix.geometry) != matrix.geometry {
                self.next_waste_check_at = self.next_waste_check_at.max(now + RESERVATION_LIFETIME);
                // An import may have begun too recently to show in the rate.
                continue;
            }
            if !replica.can_relayout() {
                // The missing operator may have caused the failures.
                (self.next_attempt_at, self.retry_delay) = (now, FIRST_RETRY_DELAY);
                continue;
            }
            if !is_quiet || now < self.next_attempt_at || choose_index_revision(replica, &view).await? != INDEX_REVISION
            {
                continue;
            }
            if now >= self.next_waste_check_at && is_wasteful(view.get_manifest()) {
                return Ok(view);
            }
            if now >= self.next_index_check_at {
                let index_view = view.clone();
                if run_blocking(move || is_index_outdated(&index_view)).await? {
                    return Ok(view);
                }
            }
            if matrix.record_bytes >= MIN_RECORD_BYTES.max(2 * self.evaluated_record_bytes) {
                let trial_view = view.clone();
                if run_blocking(move || does_new_dictionary_help(&trial_view)).await? {
                    return Ok(view);
                }
                self.evaluated_record_bytes = matrix.record_bytes;
            }
        }
    }

    /// `manifest` is the newest version after a job that was no dry run.
    pub fn record_outcome(&mut self, phase: &RelayoutPhase, manifest: &Manifest) {
        let now = Instant::now();
        if let RelayoutPhase::Failed { .. } = phase {
            self.next_attempt_at = now + self.retry_delay;
            self.retry_delay = (2 * self.retry_delay).min(WASTE_CHECK_INTERVAL);
        } else {
            self.evaluated_record_bytes = manifest.matrices.records.record_bytes;
            self.next_waste_check_at =
                now + if *phase == RelayoutPhase::Planned { WASTE_CHECK_INTERVAL } else { RESERVATION_LIFETIME };
            self.next_index_check_at = now + MIN_INDEX_LIFETIME;
            self.retry_delay = FIRST_RETRY_DELAY;
        }
    }
}

/// Takes all records to be of mean size, which the build then checks.
fn is_wasteful(manifest: &Manifest) -> bool {
    let (record_count, record_bytes) = (manifest.matrices.records.record_count, manifest.matrices.records.record_bytes);
    let largest_record_bytes = record_bytes.div_ceil(record_count.max(1)) as u32;
    let size = MatrixSize { matrix: MatrixId::Records, record_count, record_bytes, largest_record_bytes };
    let is_much_smaller = |geometry: Geometry| {
        manifest.matrices.records.geometry.matrix_bytes() >= WASTE_RATIO * geometry.matrix_bytes().max(MIN_RECORD_BYTES)
    };
    Geometry::choose(size, None).is_ok_and(is_much_smaller)
}

/// Trains on the first rows and measures on the last ones. Placement is by hash, so both are random samples. Blocks.
fn does_new_dictionary_help(view: &View) -> Result<bool> {
    let row_count = view.get_metadata().records.directory.row_count() as usize;
    let training_records = sample_records(view, 0..row_count / 2)?;
    let test_records = sample_records(view, (row_count / 2..row_count).rev())?;
    let measure_bytes = |dictionary: &Dictionary| -> Result<f64> {
        test_records.iter().map(|record| Ok(dictionary.encode_record(record)?.encoded_bytes() as f64)).sum()
    };
    let dictionary = Dictionary::train(&training_records);
    Ok(!dictionary.is_empty()
        && measure_bytes(&dictionary)? < MAX_SIZE_RATIO * measure_bytes(&view.get_metadata().records.dictionary)?)
}

fn sample_records(view: &View, mut row_indices: impl Iterator<Item = usize>) -> Result<Vec<Record>> {
    let (mut records, mut byte_count) = (Vec::new(), 0);
    while byte_count < TRIAL_SAMPLE_BYTES
        && let Some(row_index) = row_indices.next()
    {
        for record in read_row_records(view, row_index)?.into_iter().filter(|record| is_user_key(&record.key)) {
            byte_count += record.key.len() + record.value.len();
            records.push(record);
        }
    }
    Ok(records)
}

#[cfg(test)]
mod tests {
    use tpir_fixtures::table::TestTable;
    use tpir_placement::Edit;
    use tpir_table::synthetic::generate_key;

    use super::*;

    #[test]
    fn a_table_is_wasteful_once_most_of_its_records_are_deleted() {
        let mut table = TestTable::new(3000);
        let mut delete_keys = |indices: std::ops::Range<u64>| {
            is_wasteful(
                &table.apply_edits(indices.map(|index| Edit::Delete(generate_key(index).into_bytes()))).manifest,
            )
        };
        assert_eq!([0..600, 600..2700].map(&mut delete_keys), [false, true]);
    }
}
