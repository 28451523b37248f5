//! A to Z pages: a tree of records whose leaves link to every titled record.
//!
//! The keys' hashes choose where a long list is split, so an edit changes only the pages near it and their ancestors.

use tpir_protocol::edit::UserRecord;
use tpir_table::{LAY_PHRASES_PREFIX, ValueFormat};
use unicode_normalization::UnicodeNormalization;
use unicode_normalization::char::is_combining_mark;

use super::{create_markdown_record, format_key_link};
use crate::links::escape_markdown;

/// With its heading, a page stays below the least limit that a table has on a value, which is 4 KiB.
const MAX_LIST_BYTES: usize = 3500;
/// Each end of a range is shortened to this, so that a page has room for several ranges.
const MAX_LABEL_BYTES: usize = 60;
const ROOT_NAME: &str = "start";
const ROOT_HEADING: &str = "A–Z";
/// The initial of the titles that start with a digit, or have no letter.
const OTHER_INITIAL: char = '0';

/// A record that the index lists. The order of the fields is that of the index.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub struct TitleEntry {
    initial: char,
    sort_key: String,
    title: String,
    key: String,
}

/// A link to a record or to a page.
struct Item {
    markdown: String,
    /// Identifies the first record that the link leads to.
    id: u64,
    first_label: String,
    last_label: String,
}

impl TitleEntry {
    /// Returns `None` if `record` has no title. With `uses_keyword`, its first keyword precedes a different title.
    pub fn from_record(record: UserRecord, uses_keyword: bool) -> Option<Self> {
        let mut title = record.title.filter(|title| !title.trim().is_empty())?;
        if record.declaration.format == Some(ValueFormat::Html) {
            title = html_escape::decode_html_entities(&title).into();
        }
        let first_keyword = record.keywords.iter().find(|keyword| !keyword.starts_with(LAY_PHRASES_PREFIX));
        if uses_keyword && let Some(keyword) = first_keyword.filter(|&keyword| *keyword != title) {
            title = format!("{keyword}: {title}");
        }
        let folded_title = title.nfkd().filter(|&character| !is_combining_mark(character)).flat_map(char::to_lowercase);
        let sort_key = String::from_iter(folded_title.skip_while(|character| !character.is_alphanumeric()).nfc());
        let initial = sort_key.chars().next().filter(|character| character.is_alphabetic()).unwrap_or(OTHER_INITIAL);
        Some(Self { initial, sort_key, title, key: record.key })
    }
}

/// Returns the pages, whose keys start with `prefix`. The last is the root.
pub fn generate_index_records(mut entries: Vec<TitleEntry>, prefix: &str) -> Vec<UserRecord> {
    entries.sort_unstable();
    let (mut pages, mut initial_items) = (Vec::new(), Vec::new());
    for group in entries.chunk_by(|left, right| left.initial == right.initial) {
        let initial = group[0].initial;
        let label = if initial == OTHER_INITIAL { "0–9".into() } else { initial.to_uppercase().to_string() };
        let key = format!("{prefix}{initial}");
        let equal_entries = group.chunk_by(|left, right| left.title == right.title);
        let items = equal_entries.flat_map(|entries| entries.iter().map(|entry| create_item(entry, entries.len() > 1)));
        add_pages(&mut pages, &key, &label, items.collect());
        let markdown = format!("{}\u{2003}\n", format_key_link(&label, &key));
        initial_items.push(Item { markdown, id: hash_key(&key), first_label: label.clone(), last_label: label });
    }
    add_pages(&mut pages, &format!("{prefix}{ROOT_NAME}"), ROOT_HEADING, initial_items);
    pages
}

fn create_item(entry: &TitleEntry, shows_key: bool) -> Item {
    let suffix = if shows_key { format!(" ({})", escape_markdown(&entry.key)) } else { String::new() };
    let label = shorten_label(&entry.title);
    Item {
        markdown: format!("- {}{suffix}\n", format_key_link(&entry.title, &entry.key)),
        id: hash_key(&entry.key),
        first_label: label.clone(),
        last_label: label,
    }
}

/// Adds the page `key`, after the pages below it if `items` do not fit one.
fn add_pages(pages: &mut Vec<UserRecord>, key: &str, heading: &str, mut items: Vec<Item>) {
    let create_page = |key: String, items: &[Item]| {
        let list = String::from_iter(items.iter().map(|item| item.markdown.as_str()));
        create_markdown_record(key, format!("# {heading}\n\n{list}"))
    };
    for level in 1.. {
        let mut parts = Vec::new();
        split_items(&items, &mut parts);
        if parts.len() == 1 {
            break;
        }
        let add_part = |part: &[Item]| {
            let (first, last) = (&part[0], &part[part.len() - 1]);
            let part_key = format!("{key}/{level}-{:016x}", first.id);
            let link = format_key_link(&format!("{} — {}", first.first_label, last.last_label), &part_key);
            pages.push(create_page(part_key, part));
            let (first_label, last_label) = (first.first_label.clone(), last.last_label.clone());
            Item { markdown: format!("- {link}\n"), id: first.id, first_label, last_label }
        };
        items = parts.into_iter().map(add_part).collect();
    }
    pages.push(create_page(key.into(), &items));
}

/// Splits `items` before the one with the least id in their middle half, until each part fits a page.
fn split_items<'a>(items: &'a [Item], parts: &mut Vec<&'a [Item]>) {
    if items.len() <= 1 || items.iter().map(|item| item.markdown.len()).sum::<usize>() <= MAX_LIST_BYTES {
        return parts.push(items);
    }
    let margin = items.len().div_ceil(4);
    let index = (margin..=items.len() - margin).min_by_key(|&index| items[index].id).unwrap_or(1);
    split_items(&items[..index], parts);
    split_items(&items[index..], parts);
}

fn hash_key(key: &str) -> u64 {
    u64::from_le_bytes(blake3::hash(key.as_bytes()).as_bytes().as_chunks().0[0])
}

/// Cuts at a space if there is one, so that no number loses digits.
fn shorten_label(title: &str) -> String {
    if title.len() <= MAX_LABEL_BYTES {
        return title.into();
    }
    let beginning = &title[..title.floor_char_boundary(MAX_LABEL_BYTES)];
    format!("{}…", beginning.rsplit_once(' ').map_or(beginning, |(words, _)| words))
}
