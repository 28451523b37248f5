//! What a command that acts with a node's certificate must know of revocations and moved operators.

use std::fs::File;
use std::path::Path;
use std::sync::Arc;

use anyhow::Result;
use tpir_protocol::deployment::Deployment;

use crate::{NodeConfig, RootState};

/// Returns the node's deployment with the newest root document of its files and of the publishers and mirrors that reply,
/// and stores that document beside the deployment file. `mark_path` is the node's high-water mark.
pub async fn fetch_newest_deployment(config: &NodeConfig, mark_path: &Path) -> Result<Deployment> {
    let state = Arc::new(RootState::new(&tpir_files::load_toml(&config.deployment_file)?)?);
    let node_file = mark_path.with_added_extension("root");
    // The file belongs to the node's account, which may not be the caller's.
    if File::open(&node_file).is_ok() {
        state.load_file(&node_file)?;
    }
    state.attach_cache_file(config.deployment_file.with_extension("root"))?;
    state.create_anonymous_sources()?.into_iter().for_each(|source| state.add_source(source));
    state.clone().refresh().await;
    Ok(state.get_newest_deployment())
}
