//! Groups edits into requests. The publisher paces rewritten rows, so the edits of a row are kept adjacent.

use tpir_protocol::edit::{MAX_OPERATION_COUNT, compute_part_title_change_count};
use tpir_table::Directory;

use super::plan::PendingEdit;

const MAX_BATCH_EDIT_COUNT: usize = MAX_OPERATION_COUNT / TITLE_BATCH_SCALE as usize;
const MAX_BATCH_CONTENT_BYTES: u64 = 1 << 20;
/// The limit on the total width of the rows that a request's keys map to.
const MAX_BATCH_ROW_BYTES: u64 = 2 << 20;
/// An upper estimate of the search index rows that an added or removed title rewrites.
const INDEX_BYTES_PER_TITLE_CHANGE: u64 = 100_000;
/// The size of the whole index, for each record.
const INDEX_BYTES_PER_RECORD: u64 = 500;
/// Multiplies the limits above for a request whose cost is mostly that of the index, since its titles share lists.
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
        size.title_change_count += usize::from(edit.title_change_count);
        size.text_change_count += usize::from(edit.title_change_count == 0 && !edit.is_addition);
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
    title_change_count: usize,
    /// The words of a replaced text are in the search index too, so it counts towards the limit on title changes.
    text_change_count: usize,
}

impl BatchSize {
    fn is_full(&self, row_bytes: u64, record_count: u64) -> bool {
        let index_bytes =
            (self.title_change_count as u64 * INDEX_BYTES_PER_TITLE_CHANGE).min(record_count * INDEX_BYTES_PER_RECORD);
        let scale = if index_bytes > self.row_count * row_bytes { TITLE_BATCH_SCALE } else { 1 };
        self.edit_count >= scale as usize * MAX_BATCH_EDIT_COUNT
            || self.content_bytes >= scale * MAX_BATCH_CONTENT_BYTES
            || self.row_count * row_bytes >= scale * MAX_BATCH_ROW_BYTES
            || self.title_change_count + self.text_change_count >= compute_part_title_change_count(record_count)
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
            is_addition: true,
            content_bytes: 1000,
            title_change_count: 0,
            replaces_indexed_text: false,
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

        // A replaced text counts as one title change, and a replaced title as two.
        for (record_count, is_addition, title_change_count, expected_edit_count) in [
            (1_000_000, true, 1, 400),
            (1_000_000, false, 0, 400),
            (1_000_000, false, 2, 200),
            (100_000, false, 2, 200),
            (62_500, false, 2, 1311),
            (50_000, false, 2, 2000),
            (25_000, false, 2, 2000),
            // The limit on the content ends this request.
            (25_000, false, 0, 1049),
        ] {
            for edit in &mut edits {
                (edit.is_addition, edit.title_change_count) = (is_addition, title_change_count);
            }
            let batches = split_into_batches(&mut edits, &directory, 20_000, record_count);
            assert_eq!(batches.iter().map(|batch| batch.len()).max(), Some(expected_edit_count));
        }
    }
}
