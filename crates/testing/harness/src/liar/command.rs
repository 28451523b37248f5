//! `tpir-harness lie`.

use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use tpir_bench::load::options::parse_operator;
use tpir_deploy::file_names::CLIENT_CONFIG;
use tpir_deploy::local::Cluster;
use tpir_pir::OperatorId;
use tpir_protocol::deployment::ClientConfig;

use super::{Liar, Lie};
use crate::proxy::impersonate_operator;

const OUTPUT_FILE: &str = "client-with-liars.toml";

#[derive(clap::Args)]
pub struct Arguments {
    /// The directory given to `tpir cluster up`
    #[arg(long = "dir", value_name = "DIR")]
    directory: PathBuf,
    /// The operators that lie
    #[arg(long, required = true, value_name = "IDS", value_delimiter = ',', value_parser = parse_operator)]
    operators: Vec<OperatorId>,
    /// How they lie
    #[arg(long, default_value = "random-errors")]
    lie: Lie,
    /// The loopback port of each proxy [default: free ports]
    #[arg(long, value_name = "PORTS", value_delimiter = ',')]
    ports: Vec<u16>,
}

/// Serves until the process is interrupted.
pub async fn run_liars(Arguments { directory, operators, lie, ports }: Arguments) -> Result<()> {
    let cluster = Cluster::open(&directory)?;
    // The relays of a running cluster keep their links to the real scan servers.
    let mut client_config = tpir_files::load_toml::<ClientConfig>(&directory.join(CLIENT_CONFIG))?.without_relays();
    let mut liars = Vec::new();
    for (index, &operator) in operators.iter().enumerate() {
        ensure!(!operators[index + 1..].contains(&operator), "--operators lists {operator} twice");
        let address = SocketAddr::from((Ipv4Addr::LOCALHOST, ports.get(index).copied().unwrap_or(0)));
        let address =
            TcpListener::bind(address).with_context(|| format!("cannot listen on {address}"))?.local_addr()?;
        liars.push(Liar::new(&cluster, impersonate_operator(&cluster, operator, address).await?, lie, &operators)?);
        client_config.operators[operator.index()].endpoints = vec![address.to_string()];
    }
    let path = directory.join(OUTPUT_FILE);
    std::fs::write(&path, toml::to_string(&client_config)?)
        .with_context(|| format!("cannot write {}", path.display()))?;
    println!("Clients that use {} reach the liars. Press Ctrl-C to stop.", path.display());
    futures::future::try_join_all(liars.into_iter().map(Liar::serve)).await.map(drop)
}
