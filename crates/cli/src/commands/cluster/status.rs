//! `tpir cluster status`.

use std::io::{Write, stdout};
use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::Result;
use serde::Serialize;
use tpir_deploy::local::{Cluster, Process};

use crate::output::{format_optional, print_table};

#[derive(clap::Args)]
pub struct Arguments {
    #[arg(long = "dir", value_name = "DIR")]
    directory: PathBuf,
    /// Print {"processes": [{name, role, operator, pid, address, data_dir, ...}]}. A stopped process has a null pid.
    #[arg(long)]
    json: bool,
}

#[derive(Serialize)]
struct ProcessStatus<'a> {
    #[serde(flatten)]
    process: &'a Process,
    pid: Option<i32>,
    address: SocketAddr,
    metrics_address: Option<SocketAddr>,
    data_dir: Option<PathBuf>,
    config: PathBuf,
    log: PathBuf,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let cluster = Cluster::open(&arguments.directory)?;
    let statuses = cluster.processes.iter().map(get_status).collect::<Result<Vec<_>>>()?;
    if arguments.json {
        return Ok(writeln!(stdout(), "{}", serde_json::json!({ "processes": serde_json::to_value(statuses)? }))?);
    }
    let rows = statuses.iter().map(|status| {
        [
            status.process.name.clone(),
            status.pid.map_or("stopped".into(), |pid| pid.to_string()),
            status.address.to_string(),
            format_optional(status.metrics_address),
        ]
    });
    print_table(["NAME", "PID", "ADDRESS", "METRICS"], rows)
}

fn get_status(process: &Process) -> Result<ProcessStatus<'_>> {
    let config = process.load_config()?;
    Ok(ProcessStatus {
        process,
        pid: process.find_pid()?,
        address: config.get_node_config().listen,
        metrics_address: config.get_node_config().metrics_listen,
        data_dir: config.get_data_directory().map(PathBuf::from),
        config: process.get_config_file(),
        log: process.get_log_file(),
    })
}
