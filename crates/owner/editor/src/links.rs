//! The links in Markdown and HTML values. A relative link names a key, by the rule of web/src/renderer/links.ts.

use std::ops::Range;

use html5gum::{DefaultEmitter, Token, Tokenizer};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_decode_str, utf8_percent_encode};
use pulldown_cmark::{Event, LinkType, Options, Parser, Tag, TagEnd};
use tpir_table::{Record, ValueFormat};

const ENCODED_CHARACTERS: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'.').remove(b'/').remove(b'_');

/// A link, and the source text that names its destination.
struct Link {
    destination: String,
    /// Replacing this range with `before`, another destination and `after` changes nothing else.
    range: Range<usize>,
    before: String,
    after: &'static str,
}

/// Returns the destination of a link to `key`. It needs no escaping in Markdown or HTML.
pub(crate) fn format_key_destination(key: &str) -> String {
    let path = utf8_percent_encode(key, ENCODED_CHARACTERS).to_string();
    // Two leading slashes would start a host name.
    path.strip_prefix('/').map_or_else(|| format!("/{path}"), |rest| format!("/%2F{rest}"))
}

/// Returns whether a value of `format` can have links.
pub(crate) fn is_markup(format: Option<ValueFormat>) -> bool {
    matches!(format, Some(ValueFormat::Html | ValueFormat::Markdown))
}

/// Returns the keys that the links of `record` name.
pub fn list_linked_keys(record: &Record) -> Vec<String> {
    let Ok(text) = str::from_utf8(&record.value) else { return Vec::new() };
    list_links(text, record.declaration.format).iter().filter_map(|link| parse_key(&link.destination)).collect()
}

/// Returns `text` with each destination for which `map_destination` returns another. That must need no escaping.
pub(crate) fn replace_destinations(
    text: &str,
    format: Option<ValueFormat>,
    mut map_destination: impl FnMut(&str) -> Option<String>,
) -> String {
    let (mut result, mut offset) = (String::with_capacity(text.len()), 0);
    for Link { destination, range, before, after } in list_links(text, format) {
        if let Some(destination) = map_destination(&destination) {
            result.extend([&text[offset..range.start], &before, &destination, after]);
            offset = range.end;
        }
    }
    result + &text[offset..]
}

/// Returns `text` unchanged if it does not decode to UTF-8.
pub(crate) fn decode_path(text: &str) -> String {
    percent_decode_str(text).decode_utf8().map_or_else(|_| text.into(), Into::into)
}

pub(crate) fn has_scheme(destination: &str) -> bool {
    destination.split_once(':').is_some_and(|(scheme, _)| {
        scheme.starts_with(|character: char| character.is_ascii_alphabetic())
            && scheme.chars().all(|character| character.is_ascii_alphanumeric() || "+-.".contains(character))
    })
}

fn parse_key(destination: &str) -> Option<String> {
    if has_scheme(destination)
        || destination.is_empty()
        || destination.starts_with('#')
        || destination.starts_with("//")
    {
        return None;
    }
    let path = destination.split('#').next().unwrap_or_default();
    Some(decode_path(path.strip_prefix("./").or(path.strip_prefix('/')).unwrap_or(path)))
}

/// The ranges of the links ascend, and do not overlap.
fn list_links(text: &str, format: Option<ValueFormat>) -> Vec<Link> {
    match format {
        Some(ValueFormat::Html) => list_html_links(text, 0..text.len()),
        Some(ValueFormat::Markdown) => list_markdown_links(text),
        _ => Vec::new(),
    }
}

fn list_html_links(text: &str, range: Range<usize>) -> Vec<Link> {
    let mut emitter = DefaultEmitter::<usize>::new_with_span();
    emitter.naively_switch_states(true);
    let convert_token = |token| {
        let Token::StartTag(mut tag) = token else { return None };
        let href = tag.attributes.remove(b"href".as_slice()).filter(|_| tag.name.as_slice() == b"a")?;
        let attributes = tag.attributes.iter().map(|(name, value)| {
            let value = String::from_utf8_lossy(value);
            format!(" {}=\"{}\"", String::from_utf8_lossy(name), html_escape::encode_double_quoted_attribute(&value))
        });
        Some(Link {
            destination: String::from_utf8_lossy(&href).trim().into(),
            range: range.start + tag.span.start..range.start + tag.span.end,
            before: format!("<a{} href=\"", String::from_iter(attributes)),
            after: "\">",
        })
    };
    Tokenizer::new_with_emitter(&text[range.clone()], emitter).flatten().filter_map(convert_token).collect()
}

fn list_markdown_links(text: &str) -> Vec<Link> {
    let (mut links, mut open_links, mut content_end) = (Vec::new(), Vec::new(), 0);
    let options = Options::ENABLE_TABLES | Options::ENABLE_FOOTNOTES;
    for (event, range) in Parser::new_ext(text, options).into_offset_iter() {
        let mut event_end = range.end;
        match event {
            Event::Start(Tag::HtmlBlock) | Event::InlineHtml(_) => links.extend(list_html_links(text, range)),
            Event::Start(Tag::Link { link_type, dest_url, .. }) => {
                open_links.push((link_type, dest_url));
                event_end = range.start + 1;
            }
            Event::End(TagEnd::Link) => {
                let Some((link_type, destination)) = open_links.pop() else { continue };
                // The parser's range leaves out the empty brackets of a collapsed reference.
                let has_brackets = link_type == LinkType::Collapsed && text[range.end..].starts_with("[]");
                let end = range.end + 2 * usize::from(has_brackets);
                let (start, before) = match link_type {
                    LinkType::Email => continue,
                    LinkType::Autolink => (range.start, format!("[{}](", escape_markdown(&destination))),
                    _ => match text[content_end..end].find(']') {
                        Some(offset) => (content_end + offset, "](".into()),
                        None => continue,
                    },
                };
                links.push(Link { destination: destination.into_string(), range: start..end, before, after: ")" });
            }
            _ => {}
        }
        content_end = event_end;
    }
    links
}

/// Returns Markdown that shows `text` on one line. It must not start a block.
pub(crate) fn escape_markdown(text: &str) -> String {
    let mut markdown = String::with_capacity(text.len());
    for character in text.trim().chars() {
        markdown.extend("\\`*_[]<>&~|#!".contains(character).then_some('\\'));
        markdown.push(if matches!(character, '\n' | '\r') { ' ' } else { character });
    }
    markdown
}
