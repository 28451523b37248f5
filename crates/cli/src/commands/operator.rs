//! `tpir operator`: an operator's keys.

use std::path::PathBuf;
use std::process::ExitCode;

use tpir_deploy::apply::apply_operator_file;
use tpir_deploy::{CertificateOptions, OperatorOptions, Role, create_operator, file_names, install_benchmark_chain};
use tpir_pir::OperatorId;

#[derive(clap::Subcommand)]
pub enum Arguments {
    /// Create or update the keys, the descriptor and every node directory that an operator's file describes.
    Apply(super::apply::Arguments),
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
    /// Give a scan server or a relay a certificate chain of public size, for `tpir bench --browser`. Browsers do not trust it.
    BenchmarkChain {
        /// The key directory of the operator, or of the relays.
        #[arg(long = "keys", value_name = "DIR")]
        key_directory: PathBuf,
        /// The node's directory, made by `tpir node create`.
        #[arg(long = "dir", value_name = "DIR")]
        node_directory: PathBuf,
        /// scan or relay.
        #[arg(long, default_value = "scan")]
        role: Role,
        /// The host of the node's URL.
        #[arg(long = "host-name", value_name = "HOST", required = true, value_delimiter = ',')]
        host_names: Vec<String>,
    },
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    match arguments {
        Arguments::Apply(arguments) => arguments.run(apply_operator_file)?,
        Arguments::Init { key_directory, id, name, mirror_address, endpoints, browser_urls } => {
            let id = OperatorId::new(id)?;
            create_operator(&key_directory, OperatorOptions { id, name, mirror_address, endpoints, browser_urls })?;
            eprintln!("Send {} to the table's owner.", key_directory.join(file_names::DESCRIPTOR).display());
        }
        Arguments::BenchmarkChain { key_directory, node_directory, role, host_names } => {
            let validity_days = CertificateOptions::DEFAULT_VALIDITY_DAYS;
            install_benchmark_chain(
                &node_directory,
                role,
                &CertificateOptions { key_directory, host_names, validity_days },
            )?;
            eprintln!("The node presents the chain from its next start.");
        }
    }
    Ok(ExitCode::SUCCESS)
}
