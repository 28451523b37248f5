//! Reads the rows of the two files of `tpir generate nearby`, each with its own options.

use std::path::Path;

use anyhow::{Context, Error, Result, anyhow, bail};
use encoding_rs::Encoding;
use serde_json::{Map, Value};
use tpir_table::{MAX_VALUE_BYTES, Record};

use crate::table_file::{FileFormat, Quoting, find_field_index, parse_delimiter, parse_encoding};
use crate::{TableFile, TableFileArgs};

/// Defines the options of `tpir import` that describe a file's syntax, with `$prefix` before their names.
macro_rules! define_syntax_arguments {
    ($name:ident, $prefix:literal, $file:literal) => {
        define_syntax_arguments! {
            $name, $prefix, $file,
            format: Option<FileFormat> = "format", "FORMAT", ();
            delimiter: Option<u8> = "delimiter", "CHARACTER", (value_parser = parse_delimiter);
            encoding: Option<&'static Encoding> = "encoding", "NAME", (value_parser = parse_encoding);
            quoting: Option<Quoting> = "quoting", "QUOTING", ();
            header_line: Option<u64> = "header-line", "NUMBER", (value_parser = clap::value_parser!(u64).range(1..));
            field_names: Vec<String> = "field-names", "NAMES",
                (value_delimiter = ',', conflicts_with = concat!($prefix, "header-line"));
            array_fields: Vec<String> = "array-field", "NAME",
                (conflicts_with_all = [concat!($prefix, "header-line"), concat!($prefix, "field-names")]);
        }
    };
    (
        $name:ident, $prefix:literal, $file:literal,
        $($field:ident: $wrapper:ident<$type:ty> = $option:literal, $value_name:literal, ($($setting:tt)*);)*
    ) => {
        #[derive(Clone, Debug, clap::Args)]
        pub struct $name {
            $(
                #[arg(
                    id = concat!($prefix, $option),
                    long = concat!($prefix, $option),
                    value_name = $value_name,
                    help = concat!("The --", $option, " of `tpir import`, for ", $file),
                    $($setting)*
                )]
                $field: $wrapper<$type>,
            )*
        }

        impl $name {
            pub(super) fn to_file_arguments(&self) -> TableFileArgs {
                TableFileArgs { $($field: self.$field.clone(),)* ..TableFileArgs::default() }
            }

            /// Replaces the options of `tpir import` in `error`. `field_option` has the names of one more, there and here.
            pub(super) fn rename_options(error: Error, field_option: [&str; 2]) -> Error {
                let options = [$([concat!("--", $option), concat!("--", $prefix, $option)],)* field_option];
                anyhow!(options.iter().fold(format!("{error:#}"), |message, [from, to]| message.replace(from, to)))
            }
        }
    };
}

define_syntax_arguments!(ClinicSyntaxArgs, "", "CLINICS");
define_syntax_arguments!(PostcodeSyntaxArgs, "postcodes-", "--postcodes");

pub(super) struct Row(Map<String, Value>);

impl Row {
    /// Returns the text of the field `name`, or without one of the first of `default_names` that the row has.
    pub fn find_text(&self, name: &Option<String>, default_names: &[&str]) -> Result<Option<String>> {
        let names = name.as_deref().map_or_else(|| default_names.to_vec(), |name| vec![name]);
        for name in names {
            let Some(index) = find_field_index(self.0.keys().map(String::as_str), name)? else { continue };
            return Ok(match self.0.values().nth(index) {
                Some(Value::String(text)) => Some(text.trim().to_owned()).filter(|text| !text.is_empty()),
                Some(Value::Number(number)) => Some(number.to_string()),
                Some(Value::Null) | None => None,
                Some(value) => bail!("field {name:?} is {value}, expected text or a number"),
            });
        }
        name.as_ref().map_or(Ok(None), |name| bail!("the row has no field {name:?}"))
    }
}

/// Passes the key, the title and the fields of each row to `visit`. Returns the first error.
pub(super) fn scan_rows(
    path: &Path,
    arguments: TableFileArgs,
    warnings: &mut Vec<String>,
    mut visit: impl FnMut(&str, Option<String>, Row) -> Result<()>,
) -> Result<()> {
    let file = TableFile::open(path, &TableFileArgs { whole_row: true, no_keywords: true, ..arguments })?;
    let mut visit_record = |Record { key, title, value, .. }| {
        let key = String::from_utf8_lossy(&key);
        visit(&key, title, Row(serde_json::from_slice(&value)?)).with_context(|| format!("{}: {key:?}", path.display()))
    };
    let mut result = Ok(());
    let summary = file.scan(MAX_VALUE_BYTES, |_, record| {
        if result.is_ok() {
            result = visit_record(record);
        }
    })?;
    warnings.extend(summary.warnings);
    result
}
