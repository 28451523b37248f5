//! What the postings of a record carry: its title as readers see it, and its keywords.

use tpir_table::{LAY_PHRASES_PREFIX, Record, is_user_key};

use super::record_text::get_title;
use crate::list::OwnedEntry;
use crate::notation::{normalize_characters, parse_unit};
use crate::text::{select_content_words, split_words};
use crate::token::{Token, split_normalized_tokens};

/// Every posting repeats this much of the keywords. Later ones are only in their own lists.
const MAX_ENTRY_KEYWORD_BYTES: usize = 64;

/// No sign, unit or negation reaches across it.
pub(super) const KEYWORD_SEPARATOR: char = '\n';

/// Returns whether `record` is in the index. One with keywords and no title is listed under its key.
pub fn is_searchable(record: &Record) -> bool {
    is_user_key(&record.key) && (record.title.is_some() || !record.hints.keywords.is_empty())
}

impl OwnedEntry {
    /// Returns `None` for a record that is not searchable.
    pub fn new(record: &Record) -> Option<Self> {
        is_searchable(record).then(|| Self {
            title: get_title(record).unwrap_or_else(|| String::from_utf8_lossy(&record.key)).into(),
            key: record.key.as_slice().into(),
            keywords: join_keywords(&list_keyword_pieces(record)).into(),
            rank: record.hints.rank,
        })
    }
}

/// Returns the keywords of `record` other than its lay phrases, which no entry carries.
fn list_keywords(record: &Record) -> impl Iterator<Item = &String> {
    record.hints.keywords.iter().filter(|keyword| !keyword.starts_with(LAY_PHRASES_PREFIX))
}

/// Returns the content index words of each keyword of `record`.
pub(super) fn list_keyword_words(record: &Record) -> Vec<String> {
    let list_words = |keyword: &String| -> Vec<String> {
        select_content_words(&split_words(keyword)).into_iter().map(str::to_owned).collect()
    };
    list_keywords(record).flat_map(list_words).collect()
}

/// Splits the keywords of `record` into the shortest pieces that give the same tokens by themselves.
pub(super) fn list_keyword_pieces(record: &Record) -> Vec<String> {
    let mut pieces = Vec::new();
    for keyword in list_keywords(record) {
        let normalized = normalize_characters(keyword);
        let tokens = split_normalized_tokens(&normalized);
        if tokens.is_empty() {
            pieces.extend(split_words(keyword));
        }
        for piece in tokens.chunk_by(|previous, token| depends_on_previous(&normalized, previous, token)) {
            let (first, last) = (&piece[0], &piece[piece.len() - 1]);
            let mut text = normalized[first.signed_span.start..last.signed_span.end].to_owned();
            if let Some(sign) = first.detached_sign.filter(|_| first.is_number()) {
                text = format!("{sign} {text}");
            } else if piece.len() == 2
                && first.named_sign.is_some()
                && first.get_sign().or(first.detached_sign).is_none()
            {
                // Readers of release 0.3.1 split the keywords at each space before they read "O negative".
                text = text.replacen(' ', "-", 1);
            }
            text.extend((last.unit == "%").then_some('%'));
            pieces.push(text);
        }
    }
    pieces
}

fn depends_on_previous(normalized: &str, previous: &Token, token: &Token) -> bool {
    let is_denominator =
        parse_unit(&previous.text).is_some() && normalized[previous.span.end..token.span.start].trim() == "/";
    token.is_stop_word
        || token.is_negated
        || token.unelided_text.is_some()
        || token.continues_numbers
        || token.follows_hyphen
        || token.ends_range
        || is_denominator
        || !previous.unit.is_empty()
        || previous.named_sign.is_some()
        || (previous.detached_sign.is_some() && !previous.is_number())
}

/// Joins those of `pieces` that fit in [`MAX_ENTRY_KEYWORD_BYTES`]. An empty piece replaces the first that does not.
pub(super) fn join_keywords(pieces: &[String]) -> String {
    let (mut keywords, mut has_gap) = (String::new(), false);
    for piece in pieces {
        if keywords.len() - usize::from(has_gap) + piece.len() <= MAX_ENTRY_KEYWORD_BYTES {
            keywords.push_str(piece);
            keywords.push(KEYWORD_SEPARATOR);
        } else if !has_gap {
            keywords.push(KEYWORD_SEPARATOR);
            has_gap = true;
        }
    }
    keywords.pop();
    keywords
}
