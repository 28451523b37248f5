//! The stored form of the tree's pages.
//!
//! A value is the format version, the page's level (0 for a leaf) and a DEFLATE stream of its items in postcard
//! encoding. A leaf's items are entries. A branch's items are separators: the lower bounds of all its children but
//! the first, which has the branch's own lower bound. A page's key follows from its level and lower bound, so
//! branches store no pointers. An absent record is a page without items.

use rayon::prelude::*;

use crate::entry::Entry;
use crate::{INDEX_KEY_PREFIX, IndexError, MAX_INDEX_VALUE_BYTES, MAX_KEY_AND_TITLE_BYTES};

const FORMAT_VERSION: u8 = 1;
const COMPRESSION_LEVEL: u8 = 4;
const MAX_UNCOMPRESSED_BYTES: usize = 64 * 1024;
const MAX_SEPARATOR_BYTES: usize = 2000;

/// Bounds the reader's work on one page.
pub(crate) const MAX_ITEM_COUNT: usize = 1024;

/// Bounds the number of rounds of a search.
const MAX_LEVEL: u8 = 15;

/// Size that a split aims for. The parts of a page compress less well than the whole.
const TARGET_VALUE_BYTES: usize = MAX_INDEX_VALUE_BYTES * 13 / 16;

/// The record key of the root page, which every search reads first.
pub const ROOT_KEY: [u8; 2] = [INDEX_KEY_PREFIX, b's'];

pub(crate) type Separator = Vec<u8>;

/// Returns the record key of a page other than the root.
pub(crate) fn derive_page_key(level: u8, lower_bound: &[u8]) -> Vec<u8> {
    [&ROOT_KEY[..], &[level], &blake3::hash(lower_bound).as_bytes()[..20]].concat()
}

/// Returns the level in the header of a page.
pub(crate) fn decode_level(value: Option<&[u8]>) -> Result<u8, IndexError> {
    match value {
        None => Ok(0),
        Some(&[FORMAT_VERSION, level @ 0..=MAX_LEVEL, ..]) => Ok(level),
        Some([] | [FORMAT_VERSION, ..]) => Err(IndexError::MalformedPage),
        Some(&[format_version, ..]) => Err(IndexError::UnsupportedFormat(format_version)),
    }
}

/// Returns the items of a page that is expected at `level`.
pub(crate) fn decode_page<T: Item>(level: u8, value: Option<&[u8]>) -> Result<Vec<T>, IndexError> {
    let Some(bytes) = value else { return Ok(Vec::new()) };
    if decode_level(value)? != level {
        return Err(IndexError::MalformedPage);
    }
    miniz_oxide::inflate::decompress_to_vec_with_limit(&bytes[2..], MAX_UNCOMPRESSED_BYTES)
        .ok()
        .and_then(|body| T::deserialize_all(&body))
        .ok_or(IndexError::MalformedPage)
}

/// A page that [`encode_pages`] produced.
pub(crate) struct EncodedPage {
    /// The page's lower bound; `None` for the first page, whose lower bound is that of the input.
    pub separator: Option<Separator>,
    /// `None` if the page has no items.
    pub value: Option<Vec<u8>>,
}

/// Encodes sorted `items` as one page, or as several if they exceed the limits of one.
pub(crate) fn encode_pages<T: Item>(level: u8, items: &[T]) -> Vec<EncodedPage> {
    if items.is_empty() {
        return vec![EncodedPage { separator: None, value: None }];
    }
    let part_count = match compress_page(level, items) {
        Some(value) if value.len() <= MAX_INDEX_VALUE_BYTES => {
            return vec![EncodedPage { separator: None, value: Some(value) }];
        }
        Some(value) => value.len().div_ceil(TARGET_VALUE_BYTES).min(items.len()),
        None => 2,
    };
    let encode_part = |part_index: usize| {
        let start = items.len() * part_index / part_count;
        let part = &items[start..items.len() * (part_index + 1) / part_count];
        let Some(previous) = items[..start].last() else { return encode_pages(level, part) };
        let (separator, part) = T::extract_separator(previous, part);
        let mut pages = encode_pages(level, part);
        pages[0].separator = Some(separator);
        pages
    };
    (0..part_count).into_par_iter().flat_map_iter(encode_part).collect()
}

/// Returns `None` if `items` exceed the limits that apply before compression.
fn compress_page<T: Item>(level: u8, items: &[T]) -> Option<Vec<u8>> {
    let body = (items.len() <= MAX_ITEM_COUNT).then(|| T::serialize_all(items))?;
    let stream = (body.len() <= MAX_UNCOMPRESSED_BYTES)
        .then(|| miniz_oxide::deflate::compress_to_vec(&body, COMPRESSION_LEVEL))?;
    Some([&[FORMAT_VERSION, level], &stream[..]].concat())
}

/// What a page holds.
pub(crate) trait Item: Sized + Sync {
    fn serialize_all(items: &[Self]) -> Vec<u8>;

    fn deserialize_all(body: &[u8]) -> Option<Vec<Self>>;

    /// For a page boundary between `previous` and the non-empty `items`, returns the separator and the items that
    /// remain in the second page.
    fn extract_separator<'a>(previous: &Self, items: &'a [Self]) -> (Separator, &'a [Self]);
}

/// Word indexes, titles and record keys. Columns compress better than rows.
type LeafColumns<'a> = (&'a [u8], Vec<&'a str>, Vec<&'a [u8]>);

impl Item for Entry {
    fn serialize_all(entries: &[Self]) -> Vec<u8> {
        let word_indexes: Vec<u8> = entries.iter().map(|entry| entry.word_index).collect();
        let titles = entries.iter().map(|entry| &*entry.title).collect();
        let columns: LeafColumns = (&word_indexes, titles, entries.iter().map(Entry::record_key).collect());
        postcard::to_stdvec(&columns).expect("serializing byte strings to a vector cannot fail")
    }

    fn deserialize_all(body: &[u8]) -> Option<Vec<Self>> {
        let ((word_indexes, titles, keys), []) = postcard::take_from_bytes::<LeafColumns>(body).ok()? else {
            return None;
        };
        if keys.len() > MAX_ITEM_COUNT || keys.len() != titles.len() || keys.len() != word_indexes.len() {
            return None;
        }
        let create_entry = |((key, title), &word_index): ((&[u8], &str), &u8)| {
            (key.len() + title.len() <= MAX_KEY_AND_TITLE_BYTES).then(|| Entry::new(key, title, word_index))
        };
        keys.into_iter().zip(titles).zip(word_indexes).map(create_entry).collect()
    }

    fn extract_separator<'a>(previous: &Self, entries: &'a [Self]) -> (Separator, &'a [Self]) {
        let sort_key = &entries[0].sort_key;
        let common_length = previous.sort_key.iter().zip(sort_key).take_while(|(left, right)| left == right).count();
        (sort_key.iter().copied().take(common_length + 1).collect(), entries)
    }
}

impl Item for Separator {
    fn serialize_all(separators: &[Self]) -> Vec<u8> {
        postcard::to_stdvec(separators).expect("serializing byte strings to a vector cannot fail")
    }

    fn deserialize_all(body: &[u8]) -> Option<Vec<Self>> {
        let (separators, []) = postcard::take_from_bytes::<Vec<&[u8]>>(body).ok()? else { return None };
        let is_valid = separators.len() <= MAX_ITEM_COUNT
            && separators.is_sorted_by(|left, right| left < right)
            && separators.iter().all(|separator| separator.len() <= MAX_SEPARATOR_BYTES);
        is_valid.then(|| separators.into_iter().map(<[u8]>::to_vec).collect())
    }

    fn extract_separator<'a>(_previous: &Self, separators: &'a [Self]) -> (Separator, &'a [Self]) {
        (separators[0].clone(), &separators[1..])
    }
}
