//! Divides a value into the blocks of text that the page orders separately, without their syntax.

use std::sync::LazyLock;

use fancy_regex::Regex;
use pulldown_cmark::{Event, Options, Parser, Tag, TagEnd};
use serde::de::IgnoredAny;
use tpir_table::ValueFormat;

/// Stands for an element whose direction the author has declared.
const OBJECT_REPLACEMENT_CHARACTER: &str = "\u{fffc}";
const INLINE_TAGS: [&str; 14] =
    ["a", "abbr", "b", "code", "del", "em", "i", "mark", "s", "small", "span", "strong", "sub", "sup"];

/// A comment, a tag whose name it captures, or text. This serves a warning, and need not follow HTML's error recovery.
static HTML_TOKEN_PATTERN: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r#"(?s)<!--.*?-->|</?([a-zA-Z][a-zA-Z0-9]*)(?:"[^"]*"|[^">])*>|[^\n][^<\n]*\n?|\n"#)
        .expect("it is valid")
});
static JSON_STRING_PATTERN: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r#""(?:[^"\\]|\\.)*""#).expect("it is valid"));

/// A paragraph, cell or line. It has no line break.
#[derive(Default)]
pub struct Block {
    pub text: String,
    /// The offset in `text` and the line number of each of its parts.
    line_numbers: Vec<(usize, usize)>,
}

impl Block {
    /// Returns the line of the first character from `offset` on that is not white space.
    pub fn get_line_number(&self, offset: usize) -> usize {
        let offset = self.text.len() - self.text[offset..].trim_start().len();
        self.line_numbers[self.line_numbers.partition_point(|&(start, _)| start <= offset) - 1].1
    }
}

#[derive(Default)]
struct BlockCollector {
    /// The offset of each line feed of the value.
    line_ends: Vec<usize>,
    blocks: Vec<Block>,
    block: Block,
    /// The tag whose end the text resumes after.
    skipped_tag: Option<String>,
}

/// An undeclared value may have a declaration in the table. Reading it as Markdown, line by line, suits every format.
pub fn list_blocks(value: &str, format: Option<ValueFormat>) -> Vec<Block> {
    let line_ends = value.match_indices('\n').map(|(offset, _)| offset).collect();
    let mut collector = BlockCollector { line_ends, ..BlockCollector::default() };
    match format {
        None | Some(ValueFormat::Json) if serde_json::from_str::<IgnoredAny>(value).is_ok() => {
            collector.add_json(value)
        }
        None | Some(ValueFormat::Markdown) => collector.add_markdown(value, format.is_some()),
        Some(ValueFormat::Html) => collector.add_html(value, 0),
        Some(ValueFormat::Text | ValueFormat::Json) => collector.add_lines(value, |offset| offset),
    }
    collector.end_block();
    collector.blocks
}

impl BlockCollector {
    fn add_text(&mut self, text: &str, offset: usize) {
        if self.skipped_tag.is_none() {
            let line_number = 1 + self.line_ends.partition_point(|&end| end < offset);
            self.block.line_numbers.push((self.block.text.len(), line_number));
            self.block.text.push_str(text);
        }
    }

    fn end_block(&mut self) {
        self.blocks.extend(Some(std::mem::take(&mut self.block)).filter(|block| !block.text.trim().is_empty()));
    }

    /// Adds each cell of each line as a block. `locate` maps an offset in `text` to one in the value.
    fn add_lines(&mut self, text: &str, locate: impl Fn(usize) -> usize) {
        let mut offset = 0;
        for line in text.split_inclusive('\n') {
            for cell in line.trim_end().split(['\t', '\r']).flat_map(|part| part.split("  ")) {
                self.add_text(cell, locate(offset));
                self.end_block();
            }
            offset += line.len();
        }
    }

    fn add_json(&mut self, value: &str) {
        for literal in JSON_STRING_PATTERN.find_iter(value).map_while(Result::ok) {
            self.add_lines(&serde_json::from_str::<String>(literal.as_str()).unwrap_or_default(), |_| literal.start());
        }
    }

    fn add_html(&mut self, html: &str, html_offset: usize) {
        for captures in HTML_TOKEN_PATTERN.captures_iter(html).map_while(Result::ok) {
            let token = captures.get(0).expect("every match has group 0");
            let (text, offset) = (token.as_str(), html_offset + token.start());
            match captures.get(1) {
                Some(name) => self.add_tag(&name.as_str().to_ascii_lowercase(), text, offset),
                None if text.starts_with("<!--") => {}
                None => {
                    let is_line_start = html[..token.start()].ends_with('\n');
                    let text = if is_line_start { text.trim_ascii_start() } else { text };
                    self.add_text(
                        &html_escape::decode_html_entities(&text.replace('\r', "").replace('\n', " ")),
                        offset,
                    );
                }
            }
        }
    }

    fn add_tag(&mut self, name: &str, tag: &str, offset: usize) {
        let is_end_tag = tag.starts_with("</");
        if self.skipped_tag.is_some() {
            self.skipped_tag.take_if(|skipped_name| is_end_tag && skipped_name == name);
            return;
        }
        let is_inline = INLINE_TAGS.contains(&name) || name == "bdi";
        let is_marked = tag.replace(['"', '\''], "").contains("dir=ltr") || tag.contains("\"tel:");
        if !is_end_tag && ((is_inline && is_marked) || ["script", "style"].contains(&name)) {
            self.add_text(OBJECT_REPLACEMENT_CHARACTER, offset);
            self.skipped_tag = Some(name.into());
        } else if !is_inline {
            self.end_block();
        }
    }

    fn add_markdown(&mut self, value: &str, joins_lines: bool) {
        let options = Options::ENABLE_TABLES
            | Options::ENABLE_STRIKETHROUGH
            | Options::ENABLE_TASKLISTS
            | Options::ENABLE_FOOTNOTES
            | Options::ENABLE_GFM;
        let front_matter = if value.starts_with("---") { Options::ENABLE_YAML_STYLE_METADATA_BLOCKS } else { options };
        let mut is_code = false;
        for (event, range) in Parser::new_ext(value, options | front_matter).into_offset_iter() {
            match event {
                Event::Text(text) if is_code => self.add_lines(&text, |offset| range.start + offset),
                Event::Text(text) | Event::Code(text) => self.add_text(&text, range.start),
                Event::Html(html) | Event::InlineHtml(html) => self.add_html(&html, range.start),
                Event::SoftBreak if joins_lines => self.add_text(" ", range.start),
                Event::Start(Tag::MetadataBlock(_)) => self.add_tag("style", "<style>", range.start),
                Event::End(TagEnd::MetadataBlock(_)) => self.add_tag("style", "</style>", range.start),
                Event::Start(Tag::Link { dest_url, .. }) => self.add_tag("a", &format!("\"{dest_url}"), range.start),
                Event::End(TagEnd::Link) => self.add_tag("a", "</a>", range.start),
                Event::Start(Tag::Emphasis | Tag::Strong | Tag::Strikethrough)
                | Event::End(TagEnd::Emphasis | TagEnd::Strong | TagEnd::Strikethrough) => {}
                event => {
                    is_code = matches!(event, Event::Start(Tag::CodeBlock(_)));
                    self.end_block();
                }
            }
        }
    }
}
