//! Aligned tables on standard output.

use std::fmt::Display;
use std::io::{Write, stdout};

use anyhow::Result;
use tabwriter::TabWriter;

pub fn print_table<const N: usize>(header: [&str; N], rows: impl Iterator<Item = [String; N]>) -> Result<()> {
    let mut writer = TabWriter::new(stdout());
    for row in std::iter::once(header.map(String::from)).chain(rows) {
        writeln!(writer, "{}", row.join("\t"))?;
    }
    Ok(writer.flush()?)
}

pub fn format_optional(value: Option<impl Display>) -> String {
    value.map_or("-".into(), |value| value.to_string())
}
