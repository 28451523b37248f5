//! Groups edits into requests. The publisher paces rewritten rows, so the edits of a row are kept adjacent.

use tpir_protocol::edit::MAX_OPERATION_COUNT;
use tpir_table::Directory;

use super::plan::PendingEdit;

const MAX_BATCH_EDIT_COUNT: u64 = MAX_OPERATION_COUNT as u64 / TITLE_BATCH_SCALE;
const MAX_BATCH_CONTENT_BYTES: u64 = 1 << 20;
/// The limit on the total width of the rows that a request's keys map to.
const MAX_BATCH_ROW_BYTES: u64 = 2 << 20;
/// The limit on the estimated total width of the search index rows that a request rewrites. It is high because the
/// titles of one request share lists.
const MAX_BATCH_INDEX_BYTES: u64 = 48 << 20;
/// An upper estimate: a title has a posting in about 20 lists, but a full list rarely changes.
const INDEX_BYTES_PER_TITLE_CHANGE: u64 = 100_000;
/// The size of the whole index, for each record.
const INDEX_BYTES_PER_RECORD: u64 = 500;
/// Multiplies the other limits of a request whose cost is mostly that of the index.
const TITLE_BATCH_SCALE: u64 = 4;

/// Sorts `edits` by row and splits them. A batch ends with the edit that reaches a limit.
///
/// `record_count` includes the records that the import adds.
pub(super) fn split_into_batches<'a>(
    edits: &'a mut [PendingEdit],
    directory: &Directory,
    row_bytes: u64,
    record_count: u64,
) -> Vec<&'a [PendingEdit]> {
    let locate_edit = |edit: &PendingEdit| directory.locate_variable_time(edit.key.as_bytes());
    edits.sort_by_cached_key(locate_edit);
    let mut batches = Vec::new();
    let (mut size, mut last_row_index) = (BatchSize::default(), None);
    for (index, edit) in edits.iter().enumerate() {
        let row_index = locate_edit(edit);
        size.edit_count += 1;
        size.content_bytes += u64::from(edit.content_bytes);
        size.row_count += u64::from(last_row_index.replace(row_index) != Some(row_index));
        size.title_change_count += u64::from(edit.title_change_count);
        if size.is_full(row_bytes, record_count) || index + 1 == edits.len() {
            batches.push(&edits[index + 1 - size.edit_count..=index]);
            size = BatchSize::default();
        }
    }
    batches
}

#[derive(Default)]
struct BatchSize {
    edit_count: usize,
    content_bytes: u64,
    row_count: u64,
    title_change_count: u64,
}

impl BatchSize {
    fn is_full(&self, row_bytes: u64, record_count: u64) -> bool {
        let index_bytes =
            (self.title_change_count * INDEX_BYTES_PER_TITLE_CHANGE).min(record_count * INDEX_BYTES_PER_RECORD);
        let scale = if index_bytes > self.row_count * row_bytes { TITLE_BATCH_SCALE } else { 1 };
        self.edit_count as u64 >= scale * MAX_BATCH_EDIT_COUNT
            || self.content_bytes >= scale * MAX_BATCH_CONTENT_BYTES
            || self.row_count * row_bytes >= scale * MAX_BATCH_ROW_BYTES
            || index_bytes >= MAX_BATCH_INDEX_BYTES
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::import::plan::EditSource;

    #[test]
    fn batches_cover_every_edit_and_rarely_share_a_row() {
        let directory = Directory::new([3; 32], vec![tpir_table::OPEN_SEPARATOR; 1000]).unwrap();
        let mut edits = Vec::from_iter((0..20_000).map(|index| PendingEdit {
            key: format!("key-{index}").into(),
            source: EditSource::Deletion,
            is_addition: false,
            content_bytes: 1000,
            title_change_count: 0,
            added_quota_bytes: 0,
        }));
        let batches = split_into_batches(&mut edits, &directory, 20_000, 20_000);
        let keys = BTreeSet::from_iter(batches.iter().copied().flatten().map(|edit| &edit.key));
        assert_eq!(keys.len(), 20_000);
        let count_rows = |batch: &&[PendingEdit]| {
            BTreeSet::from_iter(batch.iter().map(|edit| directory.locate_variable_time(edit.key.as_bytes()))).len()
        };
        assert_eq!(batches.len(), 20);
        assert!(batches.iter().map(count_rows).sum::<usize>() < 1000 + batches.len());

        edits.iter_mut().for_each(|edit| edit.title_change_count = 2);
        assert_eq!(split_into_batches(&mut edits, &directory, 20_000, 1_000_000)[0].len(), 252);
        assert_eq!(split_into_batches(&mut edits, &directory, 20_000, 20_000).len(), 5);
    }
}
