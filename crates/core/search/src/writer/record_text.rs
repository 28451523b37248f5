//! The title and the text of a record as readers see them.

use std::borrow::Cow;

use html5gum::{DefaultEmitter, State, Token, Tokenizer};
use tpir_table::{MAX_TITLE_BYTES, Record, ValueFormat};

/// Later bytes of a text are not read.
const MAX_TEXT_BYTES: usize = 4096;

/// The elements whose content no reader sees.
const HIDDEN_ELEMENTS: [&[u8]; 5] = [b"script", b"style", b"svg", b"template", b"title"];

/// The elements whose tags can be inside a word. Every other tag ends one.
const INLINE_ELEMENTS: [&[u8]; 13] =
    [b"a", b"abbr", b"b", b"code", b"em", b"font", b"i", b"mark", b"span", b"strong", b"sub", b"u", b"wbr"];

fn is_html(record: &Record) -> bool {
    record.declaration.format == Some(ValueFormat::Html)
}

/// Returns the title of `record`. That of an HTML record has its character references decoded.
pub(super) fn get_title(record: &Record) -> Option<Cow<'_, str>> {
    let title = record.title.as_deref()?;
    if !is_html(record) || !title.contains('&') {
        return Some(title.into());
    }
    let (mut tokenizer, mut decoded) = (Tokenizer::new(title), String::new());
    tokenizer.set_state(State::RcData);
    for token in tokenizer.flatten() {
        if let Token::String(text) = token {
            decoded.push_str(&String::from_utf8_lossy(&text));
        }
    }
    decoded.truncate(decoded.floor_char_boundary(MAX_TITLE_BYTES));
    Some(decoded.into())
}

/// Returns the beginning of the text of `record`, or an empty string if its value is not UTF-8.
pub(super) fn get_text(record: &Record) -> Cow<'_, str> {
    if is_html(record) {
        truncate_text(&extract_html_text(&record.value)).to_owned().into()
    } else {
        truncate_text(&record.value).into()
    }
}

fn truncate_text(value: &[u8]) -> &str {
    let beginning = &value[..value.len().min(MAX_TEXT_BYTES)];
    let text = beginning.utf8_chunks().next().map_or("", |chunk| chunk.valid());
    match value.len() - text.len() {
        0 => text,
        // The limit may have cut a character, and probably a word.
        _ if text.len() + 3 >= MAX_TEXT_BYTES => {
            text.trim_end_matches(|character: char| character.is_ascii_alphanumeric())
        }
        _ => "",
    }
}

/// Stops once it has more than [`MAX_TEXT_BYTES`].
fn extract_html_text(html: &[u8]) -> Vec<u8> {
    let mut emitter = DefaultEmitter::default();
    emitter.naively_switch_states(true);
    let (mut text, mut hidden_depth) = (Vec::new(), 0_usize);
    for token in Tokenizer::new_with_emitter(html, emitter).flatten() {
        let (name, depth_change) = match &token {
            Token::String(string) if hidden_depth == 0 => {
                text.extend_from_slice(string);
                (None, 0)
            }
            Token::StartTag(tag) => (Some(&tag.name[..]), isize::from(!tag.self_closing)),
            Token::EndTag(tag) => (Some(&tag.name[..]), -1),
            _ => (None, 0),
        };
        if name.is_some_and(|name| HIDDEN_ELEMENTS.contains(&name)) {
            hidden_depth = hidden_depth.saturating_add_signed(depth_change);
        }
        if name.is_some_and(|name| !INLINE_ELEMENTS.contains(&name)) {
            text.push(b' ');
        }
        // Indentation does not count towards the limit.
        text.truncate(text.len().min(text.trim_ascii_end().len() + 1));
        if text.len() > MAX_TEXT_BYTES {
            break;
        }
    }
    text
}
