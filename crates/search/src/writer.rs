//! Builds the index and keeps it current.

use std::iter::once;

use rayon::prelude::*;

use crate::entry::Entry;
use crate::page::{EncodedPage, ROOT_KEY, Separator, decode_level, decode_page, derive_page_key, encode_pages};
use crate::{IndexError, MAX_KEY_AND_TITLE_BYTES};

/// A record of the index. It has no title.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct IndexRecord {
    pub key: Vec<u8>,
    pub value: Vec<u8>,
}

/// A change to one record of the index.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct IndexEdit {
    pub key: Vec<u8>,
    /// `None` deletes the record.
    pub value: Option<Vec<u8>>,
}

/// A record's title before and after an edit. `None` means that the record is absent or has no title.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TitleChange {
    pub key: Vec<u8>,
    pub old_title: Option<String>,
    pub new_title: Option<String>,
}

/// Returns the index records for `(key, title)` pairs with distinct keys. No titles give no records.
pub fn build_index(titles: impl IntoIterator<Item = (Vec<u8>, String)>) -> Result<Vec<IndexRecord>, IndexError> {
    let changes: Vec<TitleChange> =
        titles.into_iter().map(|(key, title)| TitleChange { key, old_title: None, new_title: Some(title) }).collect();
    let edits = update_index::<IndexError>(&changes, |_| Ok(None))?;
    Ok(edits.into_iter().filter_map(|edit| Some(IndexRecord { key: edit.key, value: edit.value? })).collect())
}

/// Returns the edits, at most one for each index key, that apply `changes` in order.
///
/// `read_value` returns the current value of an index record. The edits must be committed in the same version as the
/// records that they describe. Changes that keep their title cost nothing.
pub fn update_index<E: From<IndexError> + Send>(
    changes: &[TitleChange],
    read_value: impl Fn(&[u8]) -> Result<Option<Vec<u8>>, E> + Sync,
) -> Result<Vec<IndexEdit>, E> {
    let operations = create_operations(changes)?;
    if operations.is_empty() {
        return Ok(Vec::new());
    }
    let old_root = read_value(&ROOT_KEY)?;
    let mut level = decode_level(old_root.as_deref())?;
    let root = Page { level, lower_bound: &[], value: old_root.as_deref(), is_root: true };
    let Rewrite { mut pages, mut edits, .. } = rewrite_page(root, &operations, &read_value)?;
    while pages.len() > 1 {
        let separators = store_pages(Page { level, value: None, is_root: false, ..root }, pages, &mut edits);
        level += 1;
        pages = encode_pages(level, &separators);
    }
    store_pages(root, pages, &mut edits);
    Ok(edits)
}

/// The insertion or removal of an entry.
struct Operation {
    entry: Entry,
    is_insertion: bool,
}

/// A page as it is stored before the update.
#[derive(Clone, Copy)]
struct Page<'a> {
    level: u8,
    lower_bound: &'a [u8],
    value: Option<&'a [u8]>,
    is_root: bool,
}

/// The outcome of applying operations to a subtree.
struct Rewrite {
    /// The pages that replace the subtree's top page.
    pages: Vec<EncodedPage>,
    /// Edits to the pages of lower levels.
    edits: Vec<IndexEdit>,
    /// Whether the subtree has no records left.
    is_empty: bool,
}

/// Returns the last operation on each sort key, in sort key order.
fn create_operations(changes: &[TitleChange]) -> Result<Vec<Operation>, IndexError> {
    let mut byte_counts = changes.iter().filter_map(|change| Some(change.key.len() + change.new_title.as_ref()?.len()));
    if let Some(byte_count) = byte_counts.find(|&byte_count| byte_count > MAX_KEY_AND_TITLE_BYTES) {
        return Err(IndexError::TitleTooLong(byte_count));
    }
    // Later operations come first, so that the stable sort and the deduplication keep them.
    let mut operations: Vec<Operation> = changes
        .par_iter()
        .rev()
        .filter(|change| change.old_title != change.new_title)
        .flat_map_iter(|change| {
            [(&change.new_title, true), (&change.old_title, false)].into_iter().flat_map(|(title, is_insertion)| {
                let entries = title.iter().flat_map(|title| Entry::create_all(&change.key, title));
                entries.map(move |entry| Operation { entry, is_insertion })
            })
        })
        .collect();
    operations.par_sort_by(|left, right| left.entry.sort_key.cmp(&right.entry.sort_key));
    operations.dedup_by(|left, right| left.entry.sort_key == right.entry.sort_key);
    Ok(operations)
}

fn rewrite_page<E: From<IndexError> + Send>(
    page: Page,
    operations: &[Operation],
    read_value: &(impl Fn(&[u8]) -> Result<Option<Vec<u8>>, E> + Sync),
) -> Result<Rewrite, E> {
    let Some(child_level) = page.level.checked_sub(1) else { return Ok(rewrite_leaf(page.value, operations)?) };
    let old_separators: Vec<Separator> = decode_page(page.level, page.value)?;
    let lower_bounds: Vec<&[u8]> = once(page.lower_bound).chain(old_separators.iter().map(Vec::as_slice)).collect();
    let find_start = |bound: &[u8]| operations.partition_point(|operation| *operation.entry.sort_key < *bound);

    // Returns the lower bounds of the non-empty subtrees that replace a child, and their edits.
    let rewrite_child = |(child_index, &lower_bound): (usize, &&[u8])| -> Result<(Vec<Separator>, Vec<IndexEdit>), E> {
        let end = old_separators.get(child_index).map_or(operations.len(), |bound| find_start(bound));
        let child_operations = operations.get(find_start(lower_bound)..end).ok_or(IndexError::MalformedPage)?;
        if child_operations.is_empty() {
            return Ok((vec![lower_bound.to_vec()], Vec::new()));
        }
        let value = read_value(&derive_page_key(child_level, lower_bound))?;
        let child = Page { level: child_level, lower_bound, value: value.as_deref(), is_root: false };
        let Rewrite { pages, mut edits, is_empty } = rewrite_page(child, child_operations, read_value)?;
        let separators = store_pages(child, pages, &mut edits);
        Ok(((!is_empty).then(|| lower_bound.to_vec()).into_iter().chain(separators).collect(), edits))
    };
    let (separators, edits): (Vec<_>, Vec<_>) =
        lower_bounds.par_iter().enumerate().with_min_len(16).map(rewrite_child).collect::<Result<_, E>>()?;

    let mut separators: Vec<Separator> = separators.into_iter().flatten().collect();
    let is_empty = separators.is_empty();
    separators.retain(|separator| separator != page.lower_bound);
    if page.is_root && separators.is_empty() && !is_empty {
        // The root holds the height of the tree, so it needs an item to remain stored.
        separators.extend(old_separators.first().cloned());
    }
    Ok(Rewrite { pages: encode_pages(page.level, &separators), edits: edits.into_iter().flatten().collect(), is_empty })
}

fn rewrite_leaf(value: Option<&[u8]>, operations: &[Operation]) -> Result<Rewrite, IndexError> {
    let mut entries: Vec<Entry> = decode_page(0, value)?;
    entries.retain(|entry| operations.binary_search_by(|other| other.entry.sort_key.cmp(&entry.sort_key)).is_err());
    entries
        .extend(operations.iter().filter(|operation| operation.is_insertion).map(|operation| operation.entry.clone()));
    entries.sort_by(|left, right| left.sort_key.cmp(&right.sort_key));
    Ok(Rewrite { pages: encode_pages(0, &entries), edits: Vec::new(), is_empty: entries.is_empty() })
}

/// Appends the edits that replace `old_page` with `pages`, and returns the separators between `pages`.
fn store_pages(old_page: Page, pages: Vec<EncodedPage>, edits: &mut Vec<IndexEdit>) -> Vec<Separator> {
    let mut separators = Vec::new();
    for EncodedPage { separator, value } in pages {
        let (key, old_value) = match &separator {
            Some(lower_bound) => (derive_page_key(old_page.level, lower_bound), None),
            None if old_page.is_root => (ROOT_KEY.to_vec(), old_page.value),
            None => (derive_page_key(old_page.level, old_page.lower_bound), old_page.value),
        };
        if value.as_deref() != old_value {
            edits.push(IndexEdit { key, value });
        }
        separators.extend(separator);
    }
    separators
}
