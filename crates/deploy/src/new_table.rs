//! A deployment has one table. With a second one, version numbers would recur with other content.

use std::path::Path;

use anyhow::{Result, bail};
use futures::future::join_all;
use tpir_protocol::deployment::Deployment;

use crate::root_publication::{create_scan_clients, fetch_manifest};

/// Fails if a scan server serves a signed version of the table of `deployment_file`. Ignores servers that do not reply.
pub async fn check_table_is_unused(deployment_file: &Path) -> Result<()> {
    let deployment: Deployment = tpir_files::load_toml(deployment_file)?;
    let (clients, verifier) = (create_scan_clients(&deployment, &(&deployment).into())?, deployment.create_verifier());
    for (client, manifest) in clients.iter().zip(join_all(clients.iter().map(fetch_manifest)).await) {
        if let Some(manifest) = manifest.and_then(|manifest| verifier.verify(&manifest).ok()) {
            bail!(
                "this deployment already has a table, of which {} serves version {}. If a mirror or a publisher still has \
                 it, follow \"Recover the publisher\" in the runbook, and otherwise \"Restore after a total loss\"",
                client.address(),
                manifest.version
            );
        }
    }
    Ok(())
}
