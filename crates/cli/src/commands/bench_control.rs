//! `tpir bench-control`: the server of a control run.

use std::path::PathBuf;
use std::process::ExitCode;

use tpir_deploy::{Role, RoleConfig};

use crate::runtime::{block_on, run_as_server};

#[derive(clap::Args)]
pub struct Arguments {
    /// A scan server's or a relay's configuration, whose certificates and limits apply.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// scan or relay.
    #[arg(long, default_value = "scan")]
    role: Role,
    /// The port to use instead of that node's.
    #[arg(long)]
    port: u16,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let mut node = RoleConfig::load(arguments.role, &arguments.config)?.get_node_config().clone();
    node.listen.set_port(arguments.port);
    (node.metrics_listen, node.plaintext_listen, node.drain_seconds) = (None, None, 0);
    Ok(run_as_server(|| block_on(tpir_bench::control_server::serve_padding(&node))))
}
