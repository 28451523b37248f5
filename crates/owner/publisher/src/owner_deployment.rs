//! The deployment that the owner's commands act on.

use anyhow::Result;
use tpir_protocol::deployment::Deployment;
use tpir_server_runtime::fetch_newest_deployment;
use tpir_store::locate_high_water_mark;

use crate::config::Config;

/// Returns the deployment of the replica with `config`, with the newest root document. Publishing a document, such as a
/// revocation, does not change the replica's deployment file.
pub async fn fetch_owner_deployment(config: &Config) -> Result<Deployment> {
    let mark_path = locate_high_water_mark(config.high_water_mark_file.as_deref(), &config.data_directory)?;
    fetch_newest_deployment(&config.node, &mark_path).await
}
