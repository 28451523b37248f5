//! `tpir owner`: the owner's keys and the deployment file.

use std::path::PathBuf;
use std::process::ExitCode;

use tpir_deploy::{create_owner, file_names, update_deployment};

#[derive(clap::Subcommand)]
pub enum Arguments {
    /// Generate the owner's keys, deployment.toml, client.toml and editor.toml from seven descriptors.
    Init {
        /// The addresses of the publisher replicas, normally three, in replica order.
        #[arg(long = "publisher", value_name = "HOST:PORT", required = true, value_delimiter = ',')]
        publishers: Vec<String>,
        #[command(flatten)]
        files: FileArguments,
    },
    /// Replace operators' descriptors in deployment.toml and client.toml.
    Update(FileArguments),
}

#[derive(clap::Args)]
pub struct FileArguments {
    /// The owner's key directory.
    #[arg(long = "keys", value_name = "DIR")]
    key_directory: PathBuf,
    /// Files written by `tpir operator init`.
    #[arg(value_name = "DESCRIPTOR", required = true)]
    descriptor_files: Vec<PathBuf>,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let (Arguments::Init { files, .. } | Arguments::Update(files)) = &arguments;
    let FileArguments { key_directory, descriptor_files } = files;
    let operators = descriptor_files.iter().map(|path| tpir_net::load_toml(path)).collect::<Result<_, _>>()?;
    match &arguments {
        Arguments::Init { publishers, .. } => create_owner(key_directory, publishers.clone(), operators)?,
        Arguments::Update(_) => update_deployment(key_directory, operators)?,
    }
    eprintln!(
        "Send {} to the operators and publish {} to readers.",
        key_directory.join(file_names::DEPLOYMENT).display(),
        key_directory.join(file_names::CLIENT_CONFIG).display()
    );
    Ok(ExitCode::SUCCESS)
}
