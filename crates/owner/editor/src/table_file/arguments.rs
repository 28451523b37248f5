//! The command-line options of every command that reads a table file.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Result, bail, ensure};
use encoding_rs::Encoding;

use super::DeclarationArgs;
use super::source::has_gzip_extension;

/// Extensions that promise a format which is neither read nor written.
const UNSUPPORTED_EXTENSIONS: [&str; 20] = [
    "7z", "bz2", "db", "docx", "gz", "html", "numbers", "ods", "parquet", "pdf", "sqlite", "tar", "tgz", "xls", "xlsm",
    "xlsx", "xml", "xz", "zip", "zst",
];

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum FileFormat {
    Csv,
    Tsv,
    #[value(alias = "json")]
    Jsonl,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Quoting {
    /// Quotes enclose a cell, as in RFC 4180
    Standard,
    /// Quotes are ordinary characters
    None,
}

/// Field names match regardless of letter case, and spaces, `_` and `-` in them are equivalent.
#[derive(Clone, Debug, Default, clap::Args)]
#[command(about = None, long_about = None)]
pub struct TableFileArgs {
    /// Table file format [default: from the file extension]
    #[arg(long)]
    pub format: Option<FileFormat>,
    /// CSV delimiter [default: the most frequent of comma, semicolon, tab and | in the header; with --field-names, the
    /// only one that fits]
    #[arg(long, value_name = "CHARACTER", value_parser = parse_delimiter)]
    pub delimiter: Option<u8>,
    /// Text encoding, such as windows-1252 or utf-16 [default: utf-8]
    #[arg(long, value_name = "NAME", value_parser = parse_encoding)]
    pub encoding: Option<&'static Encoding>,
    /// Meaning of quotes in CSV and TSV [default: standard; a TSV file with ambiguous quotes is refused]
    #[arg(long)]
    pub quoting: Option<Quoting>,
    /// Line number of the CSV or TSV header; earlier lines are skipped
    #[arg(long, value_name = "NUMBER", value_parser = clap::value_parser!(u64).range(1..))]
    pub header_line: Option<u64>,
    /// Comma-separated field names for a CSV or TSV file without a header
    #[arg(long, value_name = "NAMES", value_delimiter = ',', conflicts_with = "header_line")]
    pub field_names: Vec<String>,
    /// Field of a JSON object that holds the array of records; repeat it to descend into nested objects
    #[arg(long = "array-field", value_name = "NAME", conflicts_with_all = ["header_line", "field_names"])]
    pub array_fields: Vec<String>,
    /// Field that holds the key [default: key, id, or the only name that ends in "id"]
    #[arg(long, value_name = "NAME")]
    pub key_field: Option<String>,
    /// Text to put before each key of the file, such as clinics/
    #[arg(long, value_name = "TEXT")]
    pub key_prefix: Option<String>,
    /// Field that holds the value; repeat it to store several as a JSON object [default: value, value_base64,
    /// answer, body, text, content, or else the whole row]
    #[arg(long = "value-field", value_name = "NAME")]
    pub value_fields: Vec<String>,
    /// Store all fields as the value, as a JSON object
    #[arg(long, conflicts_with = "value_fields")]
    pub whole_row: bool,
    /// Field that holds the searchable title; repeat it to append others, such as a town, after commas [default: title,
    /// question, name, or the only name that ends in "name"]
    #[arg(long = "title-field", value_name = "NAME")]
    pub title_fields: Vec<String>,
    /// Store no titles
    #[arg(long, conflicts_with = "title_fields")]
    pub no_title: bool,
    /// Field with further words that find the record, such as a town; repeatable [default: keywords]
    #[arg(long = "keywords-field", value_name = "NAME")]
    pub keyword_fields: Vec<String>,
    /// Store no keywords
    #[arg(long, conflicts_with = "keyword_fields")]
    pub no_keywords: bool,
    /// TOML file with a list of everyday phrases for each topic; they find the first row of that topic
    #[arg(long, value_name = "FILE", conflicts_with = "no_keywords")]
    pub lay_phrases: Option<PathBuf>,
    /// Field whose value names a row's topic in --lay-phrases [default: the title]
    #[arg(long, value_name = "NAME", requires = "lay_phrases")]
    pub topic_field: Option<String>,
    /// Field with an integer; a higher one comes first among similar search results [default: search_rank]
    #[arg(long, value_name = "NAME")]
    pub rank_field: Option<String>,
    #[command(flatten)]
    pub declaration: DeclarationArgs,
    /// Field with each value's format; --value-format applies where it is empty [default: value_format]
    #[arg(long, value_name = "NAME")]
    pub value_format_field: Option<String>,
    /// Field with each value's language tag; --language applies where it is empty [default: value_language]
    #[arg(long, value_name = "NAME")]
    pub language_field: Option<String>,
    /// Make each Markdown or HTML link that starts with URL a link to KEY_PREFIX and the rest of its path; repeatable
    #[arg(long = "link-prefix", num_args = 2, value_names = ["URL", "KEY_PREFIX"])]
    pub link_prefixes: Vec<String>,
    /// Field with the URL of each value's page, against which its relative links are resolved
    #[arg(long, value_name = "NAME")]
    pub url_field: Option<String>,
    /// Query parameter that selects no page, such as utm_source, and that --link-prefix removes; repeatable
    #[arg(long = "ignore-link-parameter", value_name = "NAME", requires = "link_prefixes")]
    pub ignored_link_parameters: Vec<String>,
    /// CSS to append to each HTML value: the rules of your site that strike out, hide or raise text, and `[class]{}`
    #[arg(long = "style-sheet", value_name = "FILE", value_parser = read_style_element)]
    pub style_element: Option<String>,
}

impl FileFormat {
    /// Returns `None` for an unknown extension, and fails for that of an unsupported format.
    pub fn from_path(path: &Path) -> Result<Option<Self>> {
        let extension = path.extension().unwrap_or_default().to_string_lossy().to_ascii_lowercase();
        Ok(match extension.as_str() {
            "csv" | "txt" => Some(Self::Csv),
            "tsv" | "tab" => Some(Self::Tsv),
            "jsonl" | "ndjson" | "json" => Some(Self::Jsonl),
            other if UNSUPPORTED_EXTENSIONS.contains(&other) => {
                bail!("the file extension .{other} names an unsupported format; use .csv, .tsv or .jsonl")
            }
            _ => None,
        })
    }

    /// Like [`Self::from_path`], but ignores a final `.gz`.
    pub(super) fn from_input_path(path: &Path) -> Result<Option<Self>> {
        if has_gzip_extension(path) { Self::from_path(&path.with_extension("")) } else { Self::from_path(path) }
    }
}

pub(crate) fn parse_encoding(label: &str) -> Result<&'static Encoding, &'static str> {
    Encoding::for_label_no_replacement(label.as_bytes())
        .ok_or("expected a WHATWG encoding label, such as windows-1252, utf-16 or shift_jis")
}

fn read_style_element(path: &str) -> Result<String> {
    let text = fs::read_to_string(path)?;
    ensure!(!text.to_ascii_lowercase().contains("</style"), "expected CSS without the tags of a style element");
    Ok(format!("<style>{}</style>", text.trim_start_matches('\u{FEFF}').trim()))
}

pub(crate) fn parse_delimiter(text: &str) -> Result<u8, &'static str> {
    match text.as_bytes() {
        b"\\t" | b"tab" => Ok(b'\t'),
        &[delimiter] if !b"\"\r\n ".contains(&delimiter) => Ok(delimiter),
        _ => Err("expected `tab` or one ASCII character other than a quote, a space or a line break"),
    }
}
