//! What the commands that read privately have in common.

use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use tpir_client::{Client, ClientConfig, ClientFactory, ClientOptions, OUTDATED_CONFIG_MESSAGE, Refusal};

use crate::exit_code;
use crate::runtime::block_on_threads;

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

/// Runs `request` on a new client, closes the connections and passes the output to `report_output`.
///
/// `request` only fetches rows, as [`Client::fetch_row_before_close`] does. No wait may follow it, since another process
/// could return a higher version meanwhile. Parsing, ranking and printing take a time that depends on the key. Even on
/// another thread they could delay a close by taking its core, so they start only when nothing is left to send.
pub fn run_reader<T>(
    arguments: &ReaderArguments,
    request: impl AsyncFnOnce(&Client) -> T,
    report_output: impl FnOnce(T) -> Result<ExitCode>,
) -> Result<ExitCode> {
    let config: ClientConfig = tpir_files::load_config(&arguments.config)?;
    let config = if arguments.is_direct { config.without_relays() } else { config };
    let factory = ClientFactory::new(&config)?;
    let lookup_timeout = Duration::from_secs(arguments.timeout.into());
    let options = ClientOptions { lookup_timeout, floor_file: config.floor_file, ..ClientOptions::default() };
    let client = factory.create_client(Arc::new(factory.create_transport(Arc::default())), options)?;
    let (output, is_config_outdated) = block_on_threads(1, async move {
        let output = request(&client).await;
        Ok((output, client.is_config_outdated()))
    })?;
    let exit_code = report_output(output)?;
    // A refusal has said so already.
    if is_config_outdated && exit_code != exit_code::REFUSED.into() {
        eprintln!("warning: {OUTDATED_CONFIG_MESSAGE}");
    }
    Ok(exit_code)
}

pub fn describe_refusal(refusal: &Refusal) -> String {
    let advice = refusal.retry_after.map(|duration| format!("; retry after {:.1} s", duration.as_secs_f64()));
    format!("refused: {refusal}{}", advice.unwrap_or_default())
}

#[cfg(test)]
mod tests {
    use tpir_fixtures::deployment::TestDeployment;

    use super::*;

    #[test]
    fn the_output_is_reported_only_after_the_connections_have_closed() {
        let deployment = TestDeployment::generate();
        let config = deployment.directory.path().join("client.toml");
        std::fs::write(&config, toml::to_string(&deployment.deployment.to_client_config(None)).unwrap()).unwrap();
        // Like a connection, this task lasts as long as the runtime.
        let start_task = async |_: &Client| {
            let (sender, receiver) = std::sync::mpsc::channel::<()>();
            tokio::spawn(async move { (std::future::pending::<()>().await, sender) });
            (receiver, std::thread::current().id())
        };
        let report_output = |(receiver, runtime_thread): (std::sync::mpsc::Receiver<()>, _)| {
            assert_eq!(receiver.try_recv(), Err(std::sync::mpsc::TryRecvError::Disconnected));
            assert_eq!(std::thread::current().id(), runtime_thread);
            Ok(ExitCode::SUCCESS)
        };
        run_reader(&ReaderArguments { config, timeout: 1, is_direct: false }, start_task, report_output).unwrap();
    }
}
