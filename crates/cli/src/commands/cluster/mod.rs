//! `tpir cluster`: a whole deployment on this machine.

mod status;
mod up;

use std::path::PathBuf;
use std::process::ExitCode;

use tpir_deploy::local::Cluster;

#[derive(clap::Subcommand)]
pub enum Arguments {
    /// Create a cluster, or start whatever is not running in an existing one.
    Up(Box<up::Arguments>),
    /// List the processes.
    Status(status::Arguments),
    /// Stop every process. The data stays.
    Down {
        #[arg(long = "dir", value_name = "DIR")]
        directory: PathBuf,
    },
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    match arguments {
        Arguments::Up(arguments) => up::run(*arguments)?,
        Arguments::Status(arguments) => status::run(arguments)?,
        Arguments::Down { directory } => Cluster::open(&directory)?.stop()?,
    }
    Ok(ExitCode::SUCCESS)
}
