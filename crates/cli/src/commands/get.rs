//! `tpir get`: one private lookup.

use std::io::{self, Write};
use std::process::ExitCode;

use anyhow::Context;
use base64::prelude::{BASE64_STANDARD, Engine};
use serde_json::json;
use tpir_client::{FetchedRow, Outcome, Refusal, RefusalReason};

use crate::exit_code;
use crate::reader::{ReaderArguments, describe_refusal, run_reader};

#[derive(clap::Args)]
pub struct Arguments {
    /// The key of the record.
    #[arg(allow_hyphen_values = true)]
    key: String,
    #[command(flatten)]
    reader: ReaderArguments,
    /// Print {status, version, value_base64, title, format, language} instead of the raw value.
    #[arg(long)]
    json: bool,
    /// Wait for this version or a later one, such as the version that `put` printed.
    #[arg(long, value_name = "VERSION", default_value_t = 0)]
    min_version: u64,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    run_reader(
        &arguments.reader,
        async |client| client.fetch_row_before_close(&arguments.key, arguments.min_version).await,
        |row| {
            let result = row.and_then(FetchedRow::find_record);
            let code = match &result {
                Ok(outcome) if outcome.record().is_some() => ExitCode::SUCCESS,
                Ok(_) => exit_code::NOT_FOUND.into(),
                Err(refusal) if refusal.reason == RefusalReason::InvalidKey => return Err(refusal.clone().into()),
                Err(_) => exit_code::REFUSED.into(),
            };
            let print_result = if arguments.json { print_json(&result) } else { print_value(&result) };
            print_result.context("cannot write to standard output")?;
            Ok(code)
        },
    )
}

fn print_value(result: &Result<Outcome, Refusal>) -> io::Result<()> {
    match result.as_ref().map(|outcome| (outcome.record(), outcome.version())) {
        Ok((Some(record), _)) => io::stdout().write_all(&record.value)?,
        Ok((None, version)) => eprintln!("not found in version {version}"),
        Err(refusal) => eprintln!("{}", describe_refusal(refusal)),
    }
    io::stdout().flush()
}

fn print_json(result: &Result<Outcome, Refusal>) -> io::Result<()> {
    let report = match result.as_ref().map(|outcome| (outcome.record(), outcome.version())) {
        Ok((Some(record), version)) => json!({
            "status": "found",
            "version": version,
            "value_base64": BASE64_STANDARD.encode(&record.value),
            "title": record.title,
            "format": record.declaration.format,
            "language": record.declaration.language,
        }),
        Ok((None, version)) => json!({"status": "not_found", "version": version, "value_base64": null}),
        Err(refusal) => json!({
            "status": "refused",
            "version": null,
            "value_base64": null,
            "code": refusal.reason.get_code(),
            "reason": refusal.to_string(),
            "retry_after_ms": refusal.retry_after.map(|duration| duration.as_millis()),
        }),
    };
    writeln!(io::stdout(), "{report}")
}
