//! Groups edits into requests. The publisher paces rewritten rows, so the edits of a row are kept adjacent.

use tpir_table::Directory;

use super::plan::PendingEdit;

const MAX_BATCH_EDIT_COUNT: usize = 2000;
const MAX_BATCH_CONTENT_BYTES: u64 = 1 << 20;
/// The limit on the total width of the rows that a request's keys map to.
const MAX_BATCH_ROW_BYTES: u64 = 2 << 20;

/// Sorts `edits` by row and splits them. A batch ends with the edit that reaches a limit.
pub(super) fn split_into_batches<'a>(
    edits: &'a mut [PendingEdit],
    directory: &Directory,
    row_bytes: u64,
) -> Vec<&'a [PendingEdit]> {
    let locate_edit = |edit: &PendingEdit| directory.locate_variable_time(edit.key.as_bytes());
    edits.sort_by_cached_key(locate_edit);
    let mut batches = Vec::new();
    let (mut start, mut content_bytes, mut row_count, mut last_row_index) = (0, 0, 0, None);
    for (index, edit) in edits.iter().enumerate() {
        let row_index = Some(locate_edit(edit));
        row_count += u64::from(row_index != last_row_index);
        content_bytes += u64::from(edit.content_bytes);
        last_row_index = row_index;
        let batch = &edits[start..=index];
        let is_full = batch.len() >= MAX_BATCH_EDIT_COUNT
            || content_bytes >= MAX_BATCH_CONTENT_BYTES
            || row_count * row_bytes >= MAX_BATCH_ROW_BYTES;
        if is_full || index + 1 == edits.len() {
            batches.push(batch);
            (start, content_bytes, row_count, last_row_index) = (index + 1, 0, 0, None);
        }
    }
    batches
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn batches_cover_every_edit_and_rarely_share_a_row() {
        let directory = Directory::new([3; 32], vec![tpir_table::OPEN_SEPARATOR; 1000]).unwrap();
        let mut edits = Vec::from_iter((0..20_000).map(|index| PendingEdit {
            key: format!("key-{index}").into(),
            location: None,
            content_bytes: 1000,
        }));
        let batches = split_into_batches(&mut edits, &directory, 20_000);
        let keys = BTreeSet::from_iter(batches.iter().copied().flatten().map(|edit| &edit.key));
        assert_eq!(keys.len(), 20_000);
        let count_rows = |batch: &&[PendingEdit]| {
            BTreeSet::from_iter(batch.iter().map(|edit| directory.locate_variable_time(edit.key.as_bytes()))).len()
        };
        assert_eq!(batches.len(), 20);
        assert!(batches.iter().map(count_rows).sum::<usize>() < 1000 + batches.len());
    }
}
