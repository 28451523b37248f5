//! The command-line options of every command that reads a table file.

use std::path::Path;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum FileFormat {
    Csv,
    Tsv,
    Jsonl,
}

/// Field names match regardless of letter case, and spaces, `_` and `-` in them are equivalent.
#[derive(Clone, Debug, Default, clap::Args)]
#[command(about = None, long_about = None)]
pub struct TableFileArgs {
    /// Table file format [default: from the file extension]
    #[arg(long)]
    pub format: Option<FileFormat>,
    /// CSV delimiter [default: the most frequent of comma, semicolon, tab and | in the header]
    #[arg(long, value_name = "CHARACTER", value_parser = parse_delimiter)]
    pub delimiter: Option<u8>,
    /// Field that holds the key [default: key, id, or the only name that ends in "id"]
    #[arg(long, value_name = "NAME")]
    pub key_field: Option<String>,
    /// Field that holds the value; repeat it to store several as a JSON object [default: value, value_base64,
    /// answer, body, text, content, or else the whole row]
    #[arg(long = "value-field", value_name = "NAME")]
    pub value_fields: Vec<String>,
    /// Store all fields as the value, as a JSON object
    #[arg(long, conflicts_with = "value_fields")]
    pub whole_row: bool,
    /// Field that holds the searchable title [default: title, question, name, or the only name that ends in "name"]
    #[arg(long, value_name = "NAME")]
    pub title_field: Option<String>,
    /// Store no titles
    #[arg(long, conflicts_with = "title_field")]
    pub no_title: bool,
}

impl FileFormat {
    pub fn from_path(path: &Path) -> Option<Self> {
        match path.extension()?.to_ascii_lowercase().to_str()? {
            "csv" | "txt" => Some(Self::Csv),
            "tsv" | "tab" => Some(Self::Tsv),
            "jsonl" | "ndjson" | "json" => Some(Self::Jsonl),
            _ => None,
        }
    }
}

fn parse_delimiter(text: &str) -> Result<u8, &'static str> {
    match text.as_bytes() {
        b"\\t" | b"tab" => Ok(b'\t'),
        &[delimiter] if !b"\"\r\n ".contains(&delimiter) => Ok(delimiter),
        _ => Err("expected `tab` or one ASCII character other than a quote, a space or a line break"),
    }
}
