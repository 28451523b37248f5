//! `tpir operator`: an operator's keys.

use std::path::PathBuf;
use std::process::ExitCode;

use tpir_deploy::{OperatorOptions, create_operator, file_names};
use tpir_pir::OperatorId;

#[derive(clap::Subcommand)]
pub enum Arguments {
    /// Generate the operator's CA and its public descriptor.
    Init {
        /// The key directory to create.
        #[arg(long = "keys", value_name = "DIR")]
        key_directory: PathBuf,
        /// The id, 1 to 7, that the owner assigned.
        #[arg(long)]
        id: u8,
        /// The organisation's name.
        #[arg(long)]
        name: String,
        /// The address at which other nodes reach the mirror.
        #[arg(long = "mirror", value_name = "HOST:PORT")]
        mirror_address: String,
        /// Scan servers that clients contact first. More can be added later without being listed.
        #[arg(long = "endpoint", value_name = "HOST:PORT", required = true, value_delimiter = ',')]
        endpoints: Vec<String>,
        /// Base URLs at which browsers reach the scan servers.
        #[arg(long = "browser-url", value_name = "URL", value_delimiter = ',')]
        browser_urls: Vec<String>,
    },
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let Arguments::Init { key_directory, id, name, mirror_address, endpoints, browser_urls } = arguments;
    let id = OperatorId::new(id)?;
    create_operator(&key_directory, OperatorOptions { id, name, mirror_address, endpoints, browser_urls })?;
    eprintln!("Send {} to the table's owner.", key_directory.join(file_names::DESCRIPTOR).display());
    Ok(ExitCode::SUCCESS)
}
