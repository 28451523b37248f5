//! `tpir get`: one private lookup.

use std::io::{self, Write};
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use base64::prelude::{BASE64_STANDARD, Engine};
use serde_json::json;
use tokio::time::{Instant, timeout_at};
use tpir_client::{ClientConfig, ClientFactory, ClientOptions, Outcome, Refusal, RefusalReason};

use crate::exit_code;

#[derive(clap::Args)]
pub struct Arguments {
    /// The key of the record.
    key: String,
    /// The client configuration, such as DIR/client.toml.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Print {status, version, value_base64} instead of the raw value.
    #[arg(long)]
    json: bool,
    /// Wait for this version or a later one, such as the version that `put` printed.
    #[arg(long, value_name = "VERSION", default_value_t = 0)]
    min_version: u64,
    /// Refuse after this long without a verified result.
    #[arg(long, value_name = "SECONDS", value_parser = clap::value_parser!(u32).range(1..))]
    #[arg(default_value_t = ClientOptions::default().lookup_timeout.as_secs() as u32)]
    timeout: u32,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let config: ClientConfig = tpir_net::load_config(&arguments.config)?;
    let factory = ClientFactory::new(&config)?;
    let lookup_timeout = Duration::from_secs(arguments.timeout.into());
    let options = ClientOptions { lookup_timeout, floor_file: config.floor_file, ..ClientOptions::default() };
    let client = factory.create_client(Arc::new(factory.create_transport(Arc::default())), options)?;
    crate::runtime::block_on(async {
        let started_at = Instant::now();
        let result = client.get_with_min_version(&arguments.key, arguments.min_version).await;
        let code = match &result {
            Ok(outcome) if outcome.record().is_some() => ExitCode::SUCCESS,
            Ok(_) => exit_code::NOT_FOUND.into(),
            Err(refusal) if refusal.reason == RefusalReason::InvalidKey => return Err(refusal.clone().into()),
            Err(_) => exit_code::REFUSED.into(),
        };
        // Exiting cancels the outstanding requests. If some never finish, exit on a whole second from the start,
        // so that the time of cancellation does not show when the result verified or how long it took to print.
        let exit_deadline = started_at + Duration::from_secs(started_at.elapsed().as_secs() + 1);
        let print_result = if arguments.json { print_json(&result) } else { print_value(&result) };
        _ = timeout_at(exit_deadline, client.wait_until_idle()).await;
        print_result.context("cannot write to standard output")?;
        Ok(code)
    })
}

fn print_value(result: &Result<Outcome, Refusal>) -> io::Result<()> {
    match result.as_ref().map(|outcome| (outcome.record(), outcome.version())) {
        Ok((Some(record), _)) => io::stdout().write_all(&record.value)?,
        Ok((None, version)) => eprintln!("not found in version {version}"),
        Err(refusal) => eprintln!("refused: {refusal}"),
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
        }),
        Ok((None, version)) => json!({"status": "not_found", "version": version, "value_base64": null}),
        Err(refusal) => json!({
            "status": "refused",
            "version": null,
            "value_base64": null,
            "code": refusal.reason.get_code(),
            "reason": refusal.to_string(),
        }),
    };
    writeln!(io::stdout(), "{report}")
}
