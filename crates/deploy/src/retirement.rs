//! Finding the manifest at which the owner retires signing keys.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use tpir_protocol::deployment::Deployment;
use tpir_protocol::replication::Position;
use tpir_store::Store;

use crate::file_names::DEPLOYMENT;
use crate::root_publication::{create_scan_clients, fetch_manifest};

/// Returns the newest manifest with the newest key's signature that an operator serves. An older key may be stolen, so
/// its manifests do not count.
pub async fn fetch_retirement_position(key_directory: &Path) -> Result<Position> {
    let deployment: Deployment = tpir_files::load_toml(&key_directory.join(DEPLOYMENT))?;
    let (verifier, delegations) = (deployment.create_verifier(), deployment.verify_root()?.delegations);
    let [_, .., newest] = delegations[..] else {
        anyhow::bail!("there is one signing key; run `tpir owner rotate-signing-key` first");
    };
    let manifests = join_all(create_scan_clients(&deployment, &(&deployment).into())?.iter().map(fetch_manifest)).await;
    ensure!(
        manifests.iter().any(Option::is_some),
        "no operator has replied; run `tpir owner find-manifest` on a host that reaches them, and pass its output with --manifest"
    );
    let manifests =
        manifests.iter().flatten().filter(|signed| signed.get_claimed_key() == Some(&newest.key.to_bytes()));
    let positions = manifests.filter_map(|signed| Some(Position::from(&verifier.verify(signed).ok()?)));
    positions
        .max_by_key(|position| position.version)
        .context("no operator serves a version of the newest signing key; give it to every publisher and make one edit")
}

/// Returns the head of the table in a stopped node's `data_directory`, after verifying every row. An earlier retirement
/// may have disowned it by mistake.
pub fn read_retirement_position(key_directory: &Path, data_directory: &Path) -> Result<Position> {
    let deployment: Deployment = tpir_files::load_toml(&key_directory.join(DEPLOYMENT))?;
    let store = Store::open(data_directory, deployment.create_verifier().ignore_retirements())?;
    store.get_position().with_context(|| format!("{} has no valid table", data_directory.display()))
}
