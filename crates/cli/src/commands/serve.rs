//! `tpir publisher`, `tpir mirror`, `tpir scan` and `tpir relay`: one node in the foreground.

use std::path::PathBuf;
use std::process::ExitCode;

use tpir_deploy::{Role, RoleConfig};

use crate::runtime::{block_on, block_on_threads, run_as_server};

/// A mirror hashes and reads on blocking threads, so more I/O threads only cost memory (journal/storage.md).
const MIRROR_IO_THREAD_COUNT: usize = 4;

#[derive(clap::Args)]
pub struct Arguments {
    /// The node's configuration, the config.toml of its node directory.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

pub fn run(role: Role, arguments: Arguments) -> anyhow::Result<ExitCode> {
    Ok(run_as_server(|| run_node(role, arguments)))
}

fn run_node(role: Role, arguments: Arguments) -> anyhow::Result<()> {
    match RoleConfig::load(role, &arguments.config)? {
        RoleConfig::Publisher(config) => block_on(tpir_publisher::run(config))?,
        RoleConfig::Mirror(config) => block_on_threads(MIRROR_IO_THREAD_COUNT, tpir_mirror::run(config))?,
        RoleConfig::Relay(config) => tpir_relay::run(config)?,
        RoleConfig::Scan(config) => tpir_scan::run(config)?,
    }
    Ok(())
}
