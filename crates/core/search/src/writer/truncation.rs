//! Which postings a full list keeps.

use std::cmp::Reverse;

use foldhash::HashMap;
use tpir_table::MAX_INDEX_VALUE_BYTES;

use crate::editor_scopes::EditorScopes;
use crate::list::{ABBREVIATION_STRENGTH, Entry, LAY_STRENGTHS, ListKey, ListKind, Posting};

/// The capacity of every list but a title list, before compression.
pub(super) const LIST_BYTES: usize = 4096;

/// The group of a title's posting in the title list of another spelling. A full list drops it like a copy of a title.
pub(super) const TITLE_VARIANT_GROUP: u8 = 1;

const HEADER_BYTES: usize = 2;

/// Bounds the reader's work, and fits the one-byte count.
const MAX_POSTING_COUNT: usize = 255;

/// Further postings of texts would not be shown, and would only cause rewrites.
const MAX_TEXT_POSTING_COUNT: usize = 20;

/// The title and keyword postings that a full term list keeps for each posting of a text.
const TITLE_POSTINGS_PER_TEXT_POSTING: usize = 3;

/// Returns the encoded size of a posting.
pub(super) fn measure_posting(entry: &Entry) -> usize {
    let measure_varint = |value: usize| value.max(1).ilog2() as usize / 7 + 1;
    let lengths = [entry.title.len(), entry.key.len(), entry.keywords.len()];
    let field_bytes: usize = lengths.into_iter().map(|length| length + measure_varint(length)).sum();
    field_bytes + measure_varint(2 * usize::from(entry.rank.unsigned_abs())) + 3
}

pub(super) fn is_text_posting(posting: &Posting) -> bool {
    (1..=ABBREVIATION_STRENGTH).contains(&posting.relevance.text_strength)
}

fn is_lay_posting(posting: &Posting) -> bool {
    LAY_STRENGTHS.contains(&posting.relevance.text_strength)
}

/// Returns whether a title or a keyword caused `posting`.
pub(super) fn is_title_posting(posting: &Posting) -> bool {
    !is_text_posting(posting) && !is_lay_posting(posting)
}

pub(super) struct Selection {
    /// Whether each posting is kept.
    pub is_kept: Vec<bool>,
    /// Whether a posting of a title or keyword is dropped.
    pub is_truncated: bool,
    /// Whether a title list drops a title of which it keeps no copy.
    pub loses_title: bool,
}

/// Selects the best `postings` of each group in turn, until the list `key` is full.
pub(super) fn select_postings(key: &ListKey, postings: &[Posting], scopes: &EditorScopes) -> Selection {
    let is_title_list = key.has_kind(ListKind::Title);
    let mut order: Vec<usize> = (0..postings.len()).collect();
    order.sort_unstable_by_key(|&index| {
        let Posting { entry, relevance } = &postings[index];
        (Reverse((relevance.weight, entry.rank)), entry.title.len(), entry.key)
    });
    scopes.limit_shares(&mut order, |&index| postings[index].entry);
    let mut group_sizes: HashMap<(u8, bool, bool, &str), usize> = HashMap::default();
    let mut turns: Vec<(usize, usize)> = Vec::with_capacity(postings.len());
    for index in order {
        let posting = &postings[index];
        let (is_text, is_lay) = (is_text_posting(posting), is_lay_posting(posting));
        let group = (posting.relevance.group, is_text, is_lay, if is_title_list { posting.entry.title } else { "" });
        let group_size = group_sizes.entry(group).or_default();
        if is_title_list && posting.relevance.group == TITLE_VARIANT_GROUP {
            turns.extend((*group_size == 0).then_some((1, index)));
        } else if !is_text {
            turns.push((*group_size, index));
        } else if *group_size < MAX_TEXT_POSTING_COUNT {
            turns.push((*group_size * TITLE_POSTINGS_PER_TEXT_POSTING, index));
        }
        *group_size += 1;
    }
    turns.sort_by_key(|&(turn, _)| turn);
    // One scope may have most of the groups.
    scopes.limit_shares(&mut turns, |&(_, index)| postings[index].entry);

    // A title list is built about a third full, so that a distinct title practically always fits.
    let capacity = if is_title_list { MAX_INDEX_VALUE_BYTES } else { LIST_BYTES };
    let mut selection = Selection { is_kept: vec![false; postings.len()], is_truncated: false, loses_title: false };
    let (mut list_bytes, mut posting_count, mut accepts_copies) = (HEADER_BYTES, 0, true);
    for (turn, index) in turns {
        let posting_bytes = measure_posting(&postings[index].entry);
        // Copies of a title do not take the reserve of a title list, since the largest list sets the row width.
        let is_copy = is_title_list && turn > 0;
        accepts_copies &= list_bytes + posting_bytes <= LIST_BYTES;
        if is_copy && !accepts_copies {
            selection.is_truncated = true;
            continue;
        }
        (list_bytes, posting_count) = (list_bytes + posting_bytes, posting_count + 1);
        if list_bytes <= capacity && posting_count <= MAX_POSTING_COUNT {
            selection.is_kept[index] = true;
        } else {
            selection.is_truncated |= is_title_posting(&postings[index]);
            selection.loses_title |= is_title_list && turn == 0;
        }
    }
    selection
}

impl Selection {
    pub fn apply<T>(&self, postings: &mut Vec<T>) {
        let mut is_kept = self.is_kept.iter();
        postings.retain(|_| is_kept.next() == Some(&true));
    }
}
