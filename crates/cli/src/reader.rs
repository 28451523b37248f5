//! What the commands that read privately have in common.

use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use tokio::time::{Instant, timeout_at};
use tpir_client::{Client, ClientConfig, ClientFactory, ClientOptions, OUTDATED_CONFIG_MESSAGE, Refusal};

use crate::exit_code;
use crate::runtime::block_on_threads;

const CLOSE_INTERVAL: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
pub struct ReaderArguments {
    /// The client configuration, such as DIR/client.toml.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Refuse a lookup after this long without a verified result.
    #[arg(long, value_name = "SECONDS", value_parser = clap::value_parser!(u32).range(1..))]
    #[arg(default_value_t = ClientOptions::default().lookup_timeout.as_secs() as u32)]
    timeout: u32,
    /// Skip the configuration's relays and contact the operators, who then see this host's address.
    #[arg(long = "direct")]
    is_direct: bool,
}

/// Runs `request` on a new client, passes its output to `report_output`, and lets outstanding requests finish.
///
/// `request` only fetches rows. Parsing, ranking and printing take a time that depends on the key, and printing blocks
/// on a full pipe. `report_output` therefore does them on another thread, and the connections close without waiting.
pub fn run_reader<T: Send>(
    arguments: &ReaderArguments,
    request: impl AsyncFnOnce(&Client) -> T,
    report_output: impl FnOnce(T) -> Result<ExitCode> + Send,
) -> Result<ExitCode> {
    let config: ClientConfig = tpir_files::load_config(&arguments.config)?;
    let config = if arguments.is_direct { config.without_relays() } else { config };
    let factory = ClientFactory::new(&config)?;
    let lookup_timeout = Duration::from_secs(arguments.timeout.into());
    let options = ClientOptions { lookup_timeout, floor_file: config.floor_file, ..ClientOptions::default() };
    let client = factory.create_client(Arc::new(factory.create_transport(Arc::default())), options)?;
    std::thread::scope(|scope| {
        let (report_thread, is_config_outdated) = block_on_threads(1, async move {
            let started_at = Instant::now();
            let output = request(&client).await;
            // Closing cancels the outstanding requests. If some never finish, close a whole number of intervals from the start,
            // so that the time of cancellation does not show when the result verified.
            let close_deadline =
                started_at + CLOSE_INTERVAL * (started_at.elapsed().div_duration_f64(CLOSE_INTERVAL) as u32 + 1);
            let report_thread = scope.spawn(|| report_output(output));
            _ = timeout_at(close_deadline, client.wait_until_idle()).await;
            Ok((report_thread, client.is_config_outdated()))
        })?;
        let exit_code = report_thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))?;
        // A refusal has said so already.
        if is_config_outdated && exit_code != exit_code::REFUSED.into() {
            eprintln!("warning: {OUTDATED_CONFIG_MESSAGE}");
        }
        Ok(exit_code)
    })
}

pub fn describe_refusal(refusal: &Refusal) -> String {
    let advice = refusal.retry_after.map(|duration| format!("; retry after {:.1} s", duration.as_secs_f64()));
    format!("refused: {refusal}{}", advice.unwrap_or_default())
}
