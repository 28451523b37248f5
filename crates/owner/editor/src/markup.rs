//! Finds markup in values, and warns of undeclared ones, which readers would see as typed. It decides no format.

use std::collections::BTreeMap;

use html5gum::{DefaultEmitter, Token, Tokenizer};
use pulldown_cmark::{CodeBlockKind, Event, Options, Parser, Tag};
use serde::de::IgnoredAny;
use tpir_table::{Record, ValueFormat};

/// The number of undeclared values with each kind of markup, and the smallest of their keys.
#[derive(Default)]
pub struct UndeclaredMarkup(BTreeMap<&'static str, (u64, String)>);

impl UndeclaredMarkup {
    pub fn add_record(&mut self, record: &Record) {
        if record.declaration.format.is_none() {
            self.add_value(&String::from_utf8_lossy(&record.key), find_markup(&record.value));
        }
    }

    /// `format` is the result of [`find_markup`].
    pub(crate) fn add_value(&mut self, key: &str, format: Option<ValueFormat>) {
        let Some(format) = format else { return };
        let (value_count, first_key) = self.0.entry(format.as_str()).or_insert_with(|| (0, key.into()));
        *value_count += 1;
        if key < first_key.as_str() {
            *first_key = key.into();
        }
    }

    pub(crate) fn contains_format(&self, format: ValueFormat) -> bool {
        self.0.contains_key(format.as_str())
    }

    pub fn list_warnings(&self) -> impl Iterator<Item = String> {
        self.0.iter().map(|(format, (value_count, key))| {
            format!(
                "{value_count} values without a declared format, such as that of {key:?}, may be {format}. Readers \
                 see them as plain text, with every tag and marker. Pass --value-format {format}, or --value-format \
                 text if that is intended; a value_format field declares single rows"
            )
        })
    }
}

/// Returns the format whose markup `value` contains. Readers see JSON as fields, and binary data as a file.
pub(crate) fn find_markup(value: &[u8]) -> Option<ValueFormat> {
    // Every construct below needs one of these bytes, and most plain values have none.
    let has_marker = |line: &[u8]| matches!(line.trim_ascii_start(), [b'-' | b'+' | b'=', ..]);
    let has_symbol = value.iter().fold(false, |is_found, byte| is_found | b"<>#*_|[`".contains(byte));
    if !has_symbol && !has_marker(value) && !memchr::memchr_iter(b'\n', value).any(|index| has_marker(&value[index..]))
    {
        return None;
    }
    let text = str::from_utf8(value).ok().filter(|text| serde_json::from_str::<IgnoredAny>(text).is_err())?;
    // The tags of plain text, such as "<your name>", are never closed.
    let is_html = |html: &str| html.contains("</") || html.get(..3).is_some_and(|tag| tag.eq_ignore_ascii_case("<br"));
    // A bullet reads the same in plain text, unless it could be the sign of a number.
    let precedes_number = |item: &str| item.trim_start()[1..].trim_start().starts_with(char::is_numeric);
    Parser::new_ext(text, Options::ENABLE_TABLES).into_offset_iter().find_map(|(event, range)| match event {
        Event::Start(Tag::Item) if text[range.clone()].trim_start().starts_with(['-', '+']) => {
            precedes_number(&text[range]).then_some(ValueFormat::Markdown)
        }
        Event::Html(html) | Event::InlineHtml(html) => is_html(&html).then_some(ValueFormat::Html),
        // Plain text has these too.
        Event::Start(
            Tag::Paragraph | Tag::HtmlBlock | Tag::List(_) | Tag::Item | Tag::CodeBlock(CodeBlockKind::Indented),
        ) => None,
        Event::Start(_) | Event::Code(_) => Some(ValueFormat::Markdown),
        _ => None,
    })
}

/// Returns the ascending offsets of the start tags in `html` that are exactly `<style>`.
pub(crate) fn list_style_offsets(html: &str) -> Vec<usize> {
    let mut emitter = DefaultEmitter::<usize>::new_with_span();
    emitter.naively_switch_states(true);
    let get_offset = |token| match token {
        Token::<usize>::StartTag(tag) if html.get(tag.span.start..tag.span.end) == Some("<style>") => {
            Some(tag.span.start)
        }
        _ => None,
    };
    Tokenizer::new_with_emitter(html, emitter).flatten().filter_map(get_offset).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn markup_is_found_and_plain_text_json_and_binary_values_have_none() {
        let markdown =
            ["# Dose", "Dose\n====", "Take **two**", "Store:\n- 25 °C", "> 8 tablets", "a|b\n-|-\n1|2", "[NHS](/a)"];
        let html = ["<p>Take two</p>", "Take <b>two</b>", "One<BR>two", "<!doctype html>\n<html>\n<h1>Dose</h1>"];
        let plain = [
            "",
            "a < b, c > d",
            "Dear <your name>",
            "2*5 ml",
            "-20 °C",
            "1. Rest\n\n    2 mg",
            "Signs:\n- pain  - fever\n* rash",
            "-",
            r#"{"a":"<b>c</b>"}"#,
        ];
        for (values, expected) in
            [(&markdown[..], Some(ValueFormat::Markdown)), (&html, Some(ValueFormat::Html)), (&plain, None)]
        {
            values.iter().for_each(|value| assert_eq!(find_markup(value.as_bytes()), expected, "{value}"));
        }
        assert_eq!(find_markup(b"# \xFF"), None);
    }
}
