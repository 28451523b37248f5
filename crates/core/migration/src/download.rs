//! How a mirror with format 1 data obtains a table that may replace it.
//!
//! The download goes into `prepared/`, a store within the data directory that release 0.1.0 ignores. It can therefore
//! run beside the old mirror, and until it succeeds the format 1 files are untouched.

use std::fs;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use tokio::time::{Instant, sleep};
use tpir_protocol::deployment::Deployment;
use tpir_replication::{SourceClient, run_blocking};
use tpir_server_runtime::NodeConfig;
use tpir_store::{Store, StoreOptions};
use tpir_table::{Manifest, ManifestVerifier};

use crate::files::{TABLE_PREFIX, has_format_2_table, list_entries, lock_directory, rename_durably};
use crate::succession::check_replacement;
use crate::{ArchivedData, Format1Files, Head, Peer};

const PREPARED_DIRECTORY: &str = "prepared";
const RETRY_DELAY: Duration = Duration::from_millis(200);
const WARNING_INTERVAL: Duration = Duration::from_secs(10);

/// Downloads the migrated table while the old mirror may still be running. Returns its version.
pub async fn prepare_mirror(node: &NodeConfig, data_directory: &Path) -> Result<u64> {
    let download = Download::new(node)?;
    ensure!(!has_format_2_table(data_directory)?, "{} has been migrated", data_directory.display());
    let heads = download.read_heads(data_directory).await?;
    let heads = heads.with_context(|| format!("{} has no format 1 data", data_directory.display()))?;
    // An earlier download may be of a migration that the owner has replaced.
    remove_prepared_directory(data_directory)?;
    download.pull_replacement(&download.open_prepared_store(data_directory).await?, &heads).await
}

/// Opens a mirror's store. If the directory has format 1 data, waits without a timeout until the store has a table that
/// may replace it; the mirror must not listen before that. The caller retires the returned data.
pub async fn open_mirror_store(
    node: &NodeConfig,
    verifier: &ManifestVerifier,
    data_directory: &Path,
    options: StoreOptions,
) -> Result<(Store, Option<ArchivedData>)> {
    let download = Download::new(node)?.with_verifier(verifier);
    if !has_format_2_table(data_directory)? && !has_format_2_table(&data_directory.join(PREPARED_DIRECTORY))? {
        let _lock = lock_directory(data_directory)?;
        if let Some(heads) = download.read_heads(data_directory).await? {
            download.wait_for_replacement(&download.open_prepared_store(data_directory).await?, &heads).await?;
        }
    }
    let (path, verifier) = (data_directory.to_path_buf(), verifier.clone());
    let open_store = move || {
        let archived_data = ArchivedData::create(&path, &verifier)?;
        promote_prepared_table(&path)?;
        anyhow::Ok((Store::open_with_options(&path, verifier, options)?, archived_data))
    };
    let (store, archived_data) = run_blocking(open_store).await?;
    // The old mirror may have received versions after the download.
    if let Some(archived_data) = &archived_data {
        download.wait_for_replacement(&store, &archived_data.heads).await?;
    }
    Ok((store, archived_data))
}

struct Download {
    verifier: ManifestVerifier,
    peers: Vec<Peer>,
}

impl Download {
    fn new(node: &NodeConfig) -> Result<Self> {
        let deployment: Deployment = tpir_files::load_toml(&node.deployment_file)?;
        Ok(Self { verifier: deployment.create_verifier(), peers: Peer::list_all(node, &deployment)? })
    }

    /// Uses a running node's `verifier`, which follows newer root documents than the deployment file's.
    fn with_verifier(mut self, verifier: &ManifestVerifier) -> Self {
        self.peers.iter_mut().for_each(|peer| peer.verifier = verifier.clone());
        Self { verifier: verifier.clone(), ..self }
    }

    /// Returns `None` if there are no format 1 files.
    async fn read_heads(&self, data_directory: &Path) -> Result<Option<Vec<Head>>> {
        let (path, verifier) = (data_directory.to_path_buf(), self.verifier.clone());
        let read_heads = move || Format1Files::find(&path)?.map(|files| files.read_heads(&verifier)).transpose();
        Ok(run_blocking(read_heads).await?.map(|heads| heads.into_iter().map(|(_, head)| head).collect()))
    }

    async fn open_prepared_store(&self, data_directory: &Path) -> Result<Store> {
        let (path, verifier) = (data_directory.join(PREPARED_DIRECTORY), self.verifier.clone());
        fs::create_dir_all(&path).with_context(|| format!("cannot create {}", path.display()))?;
        Ok(run_blocking(move || Store::open(&path, verifier)).await?)
    }

    async fn wait_for_replacement(&self, store: &Store, heads: &[Head]) -> Result<()> {
        let wait_for_table = async {
            let mut next_warning_at = Instant::now();
            while check_store(store, heads).is_err()
                && let Err(error) = self.pull_replacement(store, heads).await
            {
                if Instant::now() >= next_warning_at {
                    tracing::warn!(
                        error = format!("{error:#}"),
                        "the mirror has format 1 data and does not listen yet"
                    );
                    next_warning_at = Instant::now() + WARNING_INTERVAL;
                }
                sleep(RETRY_DELAY).await;
            }
        };
        tokio::select! {
            () = wait_for_table => Ok(()),
            error = store.wait_for_failure() => Err(error.into()),
        }
    }

    /// Tries each peer once, and returns the stored version.
    async fn pull_replacement(&self, store: &Store, heads: &[Head]) -> Result<u64> {
        let mut reasons = Vec::new();
        for peer in &self.peers {
            let pull_table = async {
                check_heads(peer.fetch_manifests().await?.first().context("it has no table")?, heads)?;
                SourceClient::new(peer.client.clone()).pull(store, |_| false, |_| {}).await?;
                check_store(store, heads)
            };
            match pull_table.await {
                Ok(version) => return Ok(version),
                Err(error) if peer.replica_index.is_some() => {
                    reasons.push(format!("{}: {error:#}", peer.client.address()))
                }
                Err(error) => tracing::debug!(mirror = peer.client.address(), %error, "cannot download the table"),
            }
        }
        bail!("no publisher or mirror has a table that replaces the format 1 data:\n{}", reasons.join("\n"))
    }
}

/// Returns the stored version.
fn check_store(store: &Store, heads: &[Head]) -> Result<u64> {
    let view = store.get_view()?;
    check_heads(view.get_manifest(), heads).map(|()| view.get_position().version)
}

fn check_heads(manifest: &Manifest, heads: &[Head]) -> Result<()> {
    heads.iter().try_for_each(|head| check_replacement(manifest, head))
}

/// The format 1 files have been archived, so the table's name is unused.
fn promote_prepared_table(data_directory: &Path) -> Result<()> {
    let _lock = lock_directory(data_directory)?;
    let prepared_path = data_directory.join(PREPARED_DIRECTORY);
    if prepared_path.try_exists()? && !has_format_2_table(data_directory)? {
        let _prepared_lock = lock_directory(&prepared_path)?;
        for path in list_entries(&prepared_path, TABLE_PREFIX)? {
            rename_durably(&path, &data_directory.join(path.file_name().unwrap_or_default()))?;
        }
    }
    remove_prepared_directory(data_directory)
}

fn remove_prepared_directory(data_directory: &Path) -> Result<()> {
    let path = data_directory.join(PREPARED_DIRECTORY);
    if path.try_exists()? {
        let _lock = lock_directory(&path)?;
        fs::remove_dir_all(&path).with_context(|| format!("cannot remove {}", path.display()))?;
    }
    Ok(())
}
