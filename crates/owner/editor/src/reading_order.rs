//! Finds the numbers beside right-to-left text that a reader could take in either order. The page draws them on
//! separate lines, by the same grammar.

mod blocks;

use std::collections::HashMap;
use std::sync::LazyLock;

use fancy_regex::{Captures, Regex};
use serde::Deserialize;
use tpir_table::{Declaration, ValueFormat};

use self::blocks::list_blocks;

const GRAMMAR_JSON: &str = include_str!("../../../../web/src/renderer/grammar.json");
const MAX_WARNING_COUNT: usize = 20;
const MAX_EXCERPT_LENGTH: usize = 60;

static GRAMMAR: LazyLock<Grammar> = LazyLock::new(Grammar::compile);

/// The patterns of grammar.json with these names.
struct Grammar {
    rtl: Regex,
    strong: Regex,
    marked: Regex,
    run: Regex,
    piece: Regex,
    number: Regex,
    number_list: Regex,
    sentence: Regex,
}

#[derive(Deserialize)]
struct GrammarFile {
    patterns: HashMap<String, Vec<String>>,
}

impl GrammarFile {
    fn compile_pattern(&self, name: &str) -> Regex {
        let reference = Regex::new(r"<(\w+)>").expect("the pattern is valid");
        Regex::new(&self.expand_pattern(name, &reference)).expect("the patterns of grammar.json are valid")
    }

    fn expand_pattern(&self, name: &str, reference: &Regex) -> String {
        let source = self.patterns[name].concat();
        reference.replace_all(&source, |captures: &Captures| self.expand_pattern(&captures[1], reference)).into()
    }
}

impl Grammar {
    fn compile() -> Self {
        let file: GrammarFile = serde_json::from_str(GRAMMAR_JSON).expect("grammar.json is valid");
        Self {
            rtl: file.compile_pattern("rtl"),
            strong: file.compile_pattern("strong"),
            marked: file.compile_pattern("marked"),
            run: file.compile_pattern("run"),
            piece: file.compile_pattern("piece"),
            number: file.compile_pattern("number"),
            number_list: file.compile_pattern("numberList"),
            sentence: file.compile_pattern("sentence"),
        }
    }

    /// Returns whether the first letter of `text` is right-to-left, if it has a letter.
    fn starts_right_to_left(&self, text: &str) -> Option<bool> {
        self.strong.find(text).ok()?.map(|letter| has_match(&self.rtl, letter.as_str()))
    }

    /// `run` is a match of the `run` pattern in `line`.
    fn has_two_readings(&self, run: &str, line: &str, is_right_to_left: bool) -> bool {
        let is_left_to_right_text = || match is_right_to_left {
            true => run == line && has_match(&self.sentence, run),
            false => run == line || has_match(&self.strong, run),
        };
        has_match(&self.number, run)
            && run.trim().chars().any(|character| !character.is_numeric())
            && !(has_match(&self.marked, run) || has_match(&self.number_list, run) || is_left_to_right_text())
            && self.piece.find_iter(run).nth(1).is_some()
    }
}

/// A search that exceeds the limit on backtracking counts as no match.
fn has_match(pattern: &Regex, text: &str) -> bool {
    pattern.is_match(text).unwrap_or(false)
}

/// Returns the line number and text of each run of `value` that has two readings, up to `max_count` of them.
fn list_ambiguous_runs(value: &str, declaration: Declaration, max_count: usize) -> Vec<(usize, String)> {
    // Every right-to-left letter is outside ASCII, and most values need no compiled grammar.
    if value.is_ascii() || !has_match(&GRAMMAR.rtl, value) {
        return Vec::new();
    }
    let blocks = list_blocks(value, declaration.format);
    let directions = Vec::from_iter(blocks.iter().map(|block| GRAMMAR.starts_right_to_left(&block.text)));
    // The page takes the direction from the language's script, which most blocks of a record also start with.
    let count_blocks = |direction| directions.iter().filter(|&&other| other == Some(direction)).count();
    let is_mostly_right_to_left = count_blocks(true) >= count_blocks(false);
    let runs = blocks.iter().zip(&directions).flat_map(|(block, direction)| {
        let is_right_to_left = direction.filter(|_| declaration.language.is_none()).unwrap_or(is_mostly_right_to_left);
        let runs = GRAMMAR.run.find_iter(&block.text).map_while(Result::ok);
        runs.filter(move |run| GRAMMAR.has_two_readings(run.as_str(), &block.text, is_right_to_left))
            .map(|run| (block.get_line_number(run.start()), run.as_str().trim().to_owned()))
    });
    runs.take(max_count).collect()
}

/// Collects the warnings of `put`, `import` and `preview` about numbers with two readings.
#[derive(Default)]
pub struct ReadingOrderCheck {
    warnings: Vec<String>,
    has_markup: bool,
}

impl ReadingOrderCheck {
    /// `name` is the key or the path by which the author knows `value`.
    pub fn check_value(&mut self, name: &str, value: &[u8], declaration: Declaration) {
        let max_count = MAX_WARNING_COUNT - self.warnings.len();
        let Some(value) = (max_count > 0).then(|| str::from_utf8(value).ok()).flatten() else { return };
        for (line_number, run) in list_ambiguous_runs(value, declaration, max_count) {
            let excerpt = String::from_iter(run.chars().take(MAX_EXCERPT_LENGTH));
            self.warnings.push(format!(
                "{name:?}, line {line_number}: {excerpt:?} can be read from either end, so its parts are drawn on \
                 separate lines"
            ));
            self.has_markup |= matches!(declaration.format, Some(ValueFormat::Markdown | ValueFormat::Html));
        }
    }

    /// The last warning says how to mark the order.
    pub fn into_warnings(mut self) -> Vec<String> {
        if self.warnings.is_empty() {
            return self.warnings;
        }
        let limit_notice = if self.warnings.len() == MAX_WARNING_COUNT { "the check stopped here; " } else { "" };
        let (left_to_right_marks, right_to_left_mark) =
            if self.has_markup { ("<span dir=\"ltr\"> and </span>", "&rlm;") } else { ("U+2066 and U+2069", "U+200F") };
        self.warnings.push(format!(
            "{limit_notice}to keep such parts on one line, enclose them in {left_to_right_marks} if they read from the \
             left, as a ratio does, or put {right_to_left_mark} between them if they read from the right"
        ));
        self.warnings
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_runs(value: &str, format: Option<ValueFormat>, language: Option<&str>) -> Vec<String> {
        let declaration = Declaration { format, language: language.map(|tag| tag.parse().unwrap()) };
        let runs = list_ambiguous_runs(value, declaration, usize::MAX);
        runs.into_iter().map(|(line_number, run)| format!("{line_number}: {run}")).collect()
    }

    #[test]
    fn finds_two_readings_in_exactly_the_shared_vectors() {
        let vectors: serde_json::Value =
            serde_json::from_str(include_str!("../../../../web/test/grammar-vectors.json")).unwrap();
        for (name, is_ambiguous) in [("oneReading", false), ("twoReadings", true)] {
            let lines = vectors[name].as_array().unwrap();
            assert!(lines.len() > 20);
            for line in lines.iter().map(|line| line.as_str().unwrap().replace(['{', '}'], "")) {
                for format in [ValueFormat::Text, ValueFormat::Markdown, ValueFormat::Html] {
                    assert_eq!(!list_runs(&line, Some(format), None).is_empty(), is_ambiguous, "{format}: {line}");
                }
            }
        }
    }

    #[test]
    fn names_the_source_line_and_takes_no_syntax_for_a_separator() {
        let markdown = "---\nages: 1 - 2\n---\n# جرعة\n\n1. 500 ملغ\n\n| عمر | جرعة |\n|--|--|\n| 12 | 250 |\n| 1 - 2 | 5 |\n\n\
                        > نص\n> يوم **1** : [2](a/3) قرص <span dir=\"ltr\">1 : 1000</span> أو 1 &rlm;- 2\n";
        assert_eq!(list_runs(markdown, Some(ValueFormat::Markdown), None), ["11: 1 - 2", "14: 1 : 2"]);
        assert_eq!(list_runs(markdown, None, None), ["11: 1 - 2", "14: 1 : 2"]);
        let html = "<style>p { margin: 1 2 }</style><!-- 1 - 2 -->\n<table><tr><td>عمر<td>12<td>250</table>\n<p title=\"1 - 2\">\n\
                    نص <bdi dir=ltr><b>1</b> : 2</bdi> نص\n<b>3</b>&nbsp;=\n4 نص";
        assert_eq!(list_runs(html, Some(ValueFormat::Html), None), ["5: 3\u{a0}= 4"]);
        let json = "{\"عمر\": 12, \"1\": 2,\n\"جرعة\": \"نص\\n\\u064a 1 - 2\"}";
        assert_eq!(list_runs(json, None, None), ["2: 1 - 2"]);
        assert_eq!(list_runs("دواء  12  250\r\nيوم 1 - 2", Some(ValueFormat::Text), None), ["2: 1 - 2"]);
    }

    #[test]
    fn left_to_right_text_has_one_reading_unless_the_language_reverses_it() {
        let text = "جرعة\nنص\nIbuprofen: 5 mg بجرعة\nTake 2 tablets, then 1 more.";
        assert_eq!(list_runs(text, Some(ValueFormat::Text), None), [""; 0]);
        assert_eq!(list_runs(text, Some(ValueFormat::Text), Some("ar")), ["3: Ibuprofen: 5 mg"]);
        assert_eq!(list_runs("Days 1 - 2: 5 mg", Some(ValueFormat::Text), None), [""; 0]);
    }

    #[test]
    fn limits_its_warnings_and_says_how_to_mark_the_order() {
        let mut check = ReadingOrderCheck::default();
        for _ in 0..2 {
            check.check_value("fever", "يوم 1 - 2\n".repeat(15).as_bytes(), Declaration::default());
        }
        let warnings = check.into_warnings();
        assert_eq!(warnings.len(), MAX_WARNING_COUNT + 1);
        assert!(warnings[1].starts_with("\"fever\", line 2: \"1 - 2\" can be read from either end"));
        assert!(warnings[MAX_WARNING_COUNT].contains("U+2066 and U+2069"));
        assert_eq!(ReadingOrderCheck::default().into_warnings(), [""; 0]);
    }
}
