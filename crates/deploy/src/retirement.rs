//! Finding the manifest at which the owner retires signing keys.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures::future::{join_all, try_join_all};
use tokio::time::{sleep, timeout};
use tpir_protocol::decode;
use tpir_protocol::deployment::Deployment;
use tpir_protocol::replication::{Position, SIGNER_PATH, SignerReply};
use tpir_store::Store;
use tpir_table::PublisherKey;
use tpir_transport::HttpClient;

use crate::file_names::DEPLOYMENT;
use crate::root_publication::{REQUEST_TIMEOUT, create_clients, create_scan_clients, fetch_manifest};

/// How long the operators may take to serve the publishers' newest version.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(200);
const MAX_SIGNER_REPLY_BYTES: usize = 1024;

/// Returns a manifest after which no publisher has signed, or will sign, with an older key than the newest.
///
/// A signed retirement reaches the nodes with every copy of the deployment file, so no later check could stop it.
pub async fn fetch_retirement_position(key_directory: &Path) -> Result<Position> {
    let deployment: Deployment = tpir_files::load_toml(&key_directory.join(DEPLOYMENT))?;
    let [_, .., newest] = deployment.verify_root()?.delegations[..] else {
        anyhow::bail!("there is one signing key; run `tpir owner rotate-signing-key` first");
    };
    let scan_servers = create_scan_clients(&deployment, &(&deployment).into())?;
    let mut position = fetch_served_position(&deployment, &scan_servers, newest.key).await?;
    let min_version = fetch_publisher_version(&deployment, newest.key).await?;
    let deadline = Instant::now() + CATCH_UP_TIMEOUT;
    while position.version < min_version {
        ensure!(
            Instant::now() < deadline,
            "the publishers have version {min_version}, but the operators serve only version {} with the newest signing \
             key; make one edit",
            position.version
        );
        sleep(POLL_INTERVAL).await;
        position = fetch_served_position(&deployment, &scan_servers, newest.key).await?;
    }
    Ok(position)
}

/// Returns the newest manifest with the signature of `key` that an operator serves. An older key may be stolen, so its
/// manifests do not count.
async fn fetch_served_position(
    deployment: &Deployment,
    scan_servers: &[HttpClient],
    key: PublisherKey,
) -> Result<Position> {
    let (verifier, manifests) = (deployment.create_verifier(), join_all(scan_servers.iter().map(fetch_manifest)).await);
    ensure!(
        manifests.iter().any(Option::is_some),
        "no operator has replied; run `tpir owner find-manifest` on a host that reaches them, and pass its output with --manifest"
    );
    let manifests = manifests.iter().flatten().filter(|signed| signed.get_claimed_key() == Some(&key.to_bytes()));
    let positions = manifests.filter_map(|signed| Some(Position::from(&verifier.verify(signed).ok()?)));
    positions
        .max_by_key(|position| position.version)
        .context("no operator serves a version of the newest signing key; give it to every publisher and make one edit")
}

/// Returns the highest version of any publisher. Fails unless all of them sign with `key`: each replica signs every version
/// by itself, and the mirrors take a version from any replica.
async fn fetch_publisher_version(deployment: &Deployment, key: PublisherKey) -> Result<u64> {
    let publishers = create_clients(&deployment.owner_ca_certificate_pem, &deployment.publishers, &deployment.into())?;
    let check_publisher = async |(index, client): (usize, &HttpClient)| {
        let fetch_reply = async {
            let body = timeout(REQUEST_TIMEOUT, client.get(SIGNER_PATH, MAX_SIGNER_REPLY_BYTES)).await??;
            anyhow::Ok(decode::<SignerReply>(&body)?)
        };
        let address = client.address();
        let reply = fetch_reply.await.with_context(|| {
            format!("cannot ask publisher {address} for its signing key; every publisher must run, with release 0.4.1 or later")
        })?;
        ensure!(reply.replica_index == index, "{address} leads to replica {}; expected {index}", reply.replica_index);
        ensure!(reply.key == key, "publisher {address} signs with an older key; apply, restart it, and make one edit");
        Ok(reply.newest_version)
    };
    Ok(try_join_all(publishers.iter().enumerate().map(check_publisher)).await?.into_iter().max().unwrap_or(0))
}

/// Returns the head of the table in a stopped node's `data_directory`, after verifying every row. An earlier retirement
/// may have disowned it by mistake.
pub fn read_retirement_position(key_directory: &Path, data_directory: &Path) -> Result<Position> {
    let deployment: Deployment = tpir_files::load_toml(&key_directory.join(DEPLOYMENT))?;
    let store = Store::open(data_directory, deployment.create_verifier().ignore_retirements())?;
    store.get_position().with_context(|| format!("{} has no valid table", data_directory.display()))
}
