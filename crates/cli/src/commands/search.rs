//! `tpir search`: one private search.

use std::io::{self, Write};
use std::process::ExitCode;

use anyhow::Context;
use serde_json::json;
use tpir_client::{FetchedSearch, KeySelection, Refusal, SearchError, SearchFilter, SearchResults};

use crate::exit_code;
use crate::reader::{ReaderArguments, describe_refusal, run_reader};

#[derive(clap::Args)]
pub struct Arguments {
    /// A topic, a question, or words of a title or their beginnings.
    #[arg(required = true)]
    words: Vec<String>,
    /// List only pinned records and those whose keys start with this text. Repeat it for several prefixes.
    #[arg(long = "prefix", value_name = "TEXT")]
    prefixes: Vec<String>,
    /// Leave out the keys that start with this text, unless they are pinned. Repeatable.
    #[arg(long = "exclude-prefix", value_name = "TEXT")]
    excluded_prefixes: Vec<String>,
    /// Among similar matches, list the keys that start with this text first. Repeatable.
    #[arg(long = "prefer-prefix", value_name = "TEXT")]
    preferred_prefixes: Vec<String>,
    #[command(flatten)]
    reader: ReaderArguments,
    /// Print {status, hits: [{key, title}], is_exhaustive, is_approximate, is_weak} instead of KEY<TAB>TITLE lines.
    #[arg(long)]
    json: bool,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let filter = SearchFilter {
        only: KeySelection { prefixes: arguments.prefixes, excluded_prefixes: arguments.excluded_prefixes },
        prefer: KeySelection { prefixes: arguments.preferred_prefixes, excluded_prefixes: Vec::new() },
    };
    let report_output = |fetched: Result<FetchedSearch, Refusal>| {
        let rank_titles = |fetched: FetchedSearch| fetched.rank_filtered_titles(filter.clone());
        let (code, print_result) = match fetched.map_err(SearchError::from).and_then(rank_titles) {
            Ok(results) => {
                let code = if results.hits.is_empty() { exit_code::NOT_FOUND.into() } else { ExitCode::SUCCESS };
                (code, if arguments.json { print_json(&results) } else { print_lines(&results) })
            }
            Err(SearchError::Refused(refusal)) => (exit_code::REFUSED.into(), print_refusal(&refusal, arguments.json)),
            Err(SearchError::Index(error)) => return Err(error.into()),
        };
        print_result.context("cannot write to standard output")?;
        Ok(code)
    };
    let term = arguments.words.join(" ");
    run_reader(&arguments.reader, async |client| client.fetch_search_before_close(&term).await, report_output)
}

fn print_lines(results: &SearchResults) -> io::Result<()> {
    for hit in &results.hits {
        // With a space in place of a character, the key could be that of another record. So could a literal `\u`.
        let key = escape_layout_characters(&escape_literal_escapes(&String::from_utf8_lossy(&hit.key)));
        writeln!(io::stdout(), "{key}\t{}", hit.title.replace(changes_layout, " "))?;
    }
    describe_results(results).into_iter().for_each(|notice| eprintln!("{notice}"));
    Ok(())
}

/// Returns whether a terminal or a program may take `character` for a command, a line break or a change of direction.
fn changes_layout(character: char) -> bool {
    character.is_control() || matches!(character, '\u{2028}'..='\u{202E}' | '\u{2066}'..='\u{2069}')
}

/// Escapes each backslash that starts the form `\u0009`, and no other.
fn escape_literal_escapes(text: &str) -> String {
    let escape_character = |(offset, character): (usize, char)| match text.as_bytes().get(offset..offset + 6) {
        Some([b'\\', b'u', digits @ ..]) if digits.iter().all(u8::is_ascii_hexdigit) => "\\u005c".to_owned(),
        _ => character.to_string(),
    };
    text.char_indices().map(escape_character).collect()
}

fn escape_layout_characters(text: &str) -> String {
    let escape_character = |character: char| match changes_layout(character) {
        true => format!("\\u{:04x}", u32::from(character)),
        false => character.to_string(),
    };
    text.chars().map(escape_character).collect()
}

/// Only an exhaustive search shows that the table has no matching title.
fn describe_results(results: &SearchResults) -> Option<&'static str> {
    Some(match (results.hits.is_empty(), results.is_approximate, results.is_exhaustive) {
        (true, _, true) => "no titles found",
        (true, _, false) => "no titles found among those searched; one may still exist, so type more of it",
        _ if results.is_weak => "these match only a small part of the term, and may be on other subjects",
        (_, true, true) => "approximate: the first title does not have all the words, numbers and signs as typed",
        (_, true, false) => {
            "approximate: the first title does not have all the words, numbers and signs as typed, but another may"
        }
        (_, false, false) => "more titles may match; type more of the title",
        (_, false, true) => return None,
    })
}

fn print_json(results: &SearchResults) -> io::Result<()> {
    let hits = results.hits.iter().map(|hit| {
        let mut report = json!({"key": String::from_utf8_lossy(&hit.key), "title": hit.title});
        if !hit.distinction.is_empty() {
            report["distinction"] = hit.distinction.as_str().into();
        }
        report
    });
    let report = json!({
        "status": if results.hits.is_empty() { "not_found" } else { "found" },
        "hits": hits.collect::<Vec<_>>(),
        "is_exhaustive": results.is_exhaustive,
        "is_approximate": results.is_approximate,
        "is_weak": results.is_weak,
    });
    writeln!(io::stdout(), "{}", escape_layout_characters(&report.to_string()))
}

fn print_refusal(refusal: &Refusal, as_json: bool) -> io::Result<()> {
    if !as_json {
        return writeln!(io::stderr(), "{}", describe_refusal(refusal));
    }
    let report = json!({
        "status": "refused",
        "code": refusal.reason.get_code(),
        "reason": refusal.to_string(),
        "retry_after_ms": refusal.retry_after.map(|duration| duration.as_millis()),
    });
    writeln!(io::stdout(), "{report}")
}
