//! The configuration file of a publisher replica.

use std::num::{NonZeroU32, NonZeroU64};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tpir_files::{ResolvePaths, resolve_path};
use tpir_pir::{OPERATOR_COUNT, QUORUM_SIZE};
use tpir_protocol::deployment::Deployment;
use tpir_server_runtime::NodeConfig;
use tpir_table::{ManifestSigner, ManifestVerifier, SigningKey};

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// This replica's index, from 0, in the deployment's `publishers`.
    pub replica_index: usize,
    pub data_directory: PathBuf,
    /// Records the newest version ever stored, outside `data_directory`. See [`tpir_store::locate_high_water_mark`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub high_water_mark_file: Option<PathBuf>,
    /// The Ed25519 seed that signs manifests, as 64 hexadecimal digits. All replicas hold the same one.
    pub signing_key_file: PathBuf,
    pub node: NodeConfig,
    #[serde(default)]
    pub edits: EditSettings,
    #[serde(default)]
    pub history: HistorySettings,
    #[serde(default)]
    pub raft: RaftSettings,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct EditSettings {
    /// The number of mirror receipts, 5 to 7, after which an edit is acknowledged.
    pub ack_quorum: usize,
    pub max_versions_per_second: NonZeroU32,
    /// Versions exceed that cap while they carry fewer small requests a second than this, so that an editor which waits
    /// for each acknowledgment reaches this rate.
    pub sequential_edits_per_second: NonZeroU32,
    /// The cap on the size of the changed rows, which is what an edit costs a scan server.
    pub max_changed_bytes_per_second: NonZeroU64,
    /// The same cap for requests of up to 16 operations, whose senders wait for the acknowledgment.
    pub max_interactive_bytes_per_second: NonZeroU64,
    /// A request that would grow the table beyond this size is rejected, because only a relayout shrinks it.
    pub max_table_bytes: u64,
    /// Bulk requests are rejected while the leader's disk has less room, and single edits below a quarter of it. By
    /// default it is 1 GiB, or a quarter of a smaller file system than 4 GiB.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub min_free_disk_bytes: Option<u64>,
    /// A request that is not acknowledged within this time gets the error `outcome_unknown`.
    pub timeout_ms: NonZeroU32,
    /// The leader starts a relayout when a new dictionary or geometry would shrink the table.
    pub automatic_relayout: bool,
}

/// The oldest history expires when it exceeds either limit.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct HistorySettings {
    pub retention_days: NonZeroU32,
    pub max_bytes: NonZeroU64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RaftSettings {
    /// A follower campaigns after 1.5 to 2 times this period without a message from the leader.
    pub leader_lease_ms: u32,
    /// The log is compacted each time it has grown by this many entries, and this many are kept.
    pub retained_entry_count: NonZeroU64,
}

impl Default for EditSettings {
    fn default() -> Self {
        const {
            Self {
                ack_quorum: QUORUM_SIZE,
                max_versions_per_second: NonZeroU32::new(5).unwrap(),
                sequential_edits_per_second: NonZeroU32::new(20).unwrap(),
                max_changed_bytes_per_second: NonZeroU64::new(32_000_000).unwrap(),
                max_interactive_bytes_per_second: NonZeroU64::new(64_000_000).unwrap(),
                max_table_bytes: 32_000_000_000,
                min_free_disk_bytes: None,
                timeout_ms: NonZeroU32::new(20_000).unwrap(),
                automatic_relayout: true,
            }
        }
    }
}

impl Default for HistorySettings {
    fn default() -> Self {
        const { Self { retention_days: NonZeroU32::new(90).unwrap(), max_bytes: NonZeroU64::new(600_000_000_000).unwrap() } }
    }
}

impl Default for RaftSettings {
    fn default() -> Self {
        const { Self { leader_lease_ms: 900, retained_entry_count: NonZeroU64::new(16).unwrap() } }
    }
}

impl EditSettings {
    /// Fails if `table_bytes` exceeds [`Self::max_table_bytes`].
    pub fn check_table_bytes(&self, table_bytes: u64) -> Result<()> {
        let limit = self.max_table_bytes;
        ensure!(table_bytes <= limit, "the table would have {table_bytes} bytes; edits.max_table_bytes is {limit}");
        Ok(())
    }
}

impl Config {
    /// Returns a configuration with every optional setting at its default.
    pub fn new(node: NodeConfig, replica_index: usize, data_directory: PathBuf, signing_key_file: PathBuf) -> Self {
        let (edits, history, raft) = Default::default();
        Self { replica_index, data_directory, high_water_mark_file: None, signing_key_file, node, edits, history, raft }
    }

    pub(crate) fn validate(&self, deployment: &Deployment) -> Result<()> {
        let (replica_index, replica_count) = (self.replica_index, deployment.publishers.len());
        ensure!(
            replica_index < replica_count,
            "replica_index is {replica_index}, but the deployment has {replica_count} publishers"
        );
        self.check_settings()
    }

    /// Fails for a setting that is invalid in every deployment.
    pub fn check_settings(&self) -> Result<()> {
        let ack_quorum = self.edits.ack_quorum;
        ensure!(
            (QUORUM_SIZE..=OPERATOR_COUNT).contains(&ack_quorum),
            "edits.ack_quorum is {ack_quorum}; expected {QUORUM_SIZE} to {OPERATOR_COUNT}"
        );
        let leader_lease_ms = self.raft.leader_lease_ms;
        ensure!(leader_lease_ms >= 100, "raft.leader_lease_ms is {leader_lease_ms}; the minimum is 100");
        Ok(())
    }

    /// Reads `signing_key_file`, and checks that the root document of `verifier` delegates to it.
    pub fn load_signer(&self, verifier: &ManifestVerifier) -> Result<ManifestSigner> {
        let (signer, root) = (ManifestSigner::new(load_signing_key(&self.signing_key_file)?), verifier.get_root());
        ensure!(
            root.delegations.iter().any(|entry| entry.key == signer.get_publisher_key() && !entry.is_retired),
            "the key in {} does not match a valid key of root document {}; install the owner's newest signing.key and \
             deployment.toml",
            self.signing_key_file.display(),
            root.serial
        );
        Ok(signer)
    }
}

/// Reads a signing key or a root key.
pub fn load_signing_key(path: &Path) -> Result<SigningKey> {
    let text = tpir_files::read_key_file(path).with_context(|| format!("cannot read {}", path.display()))?;
    let mut seed = [0; 32];
    ensure!(hex::decode_to_slice(text.trim(), &mut seed).is_ok(), "{} must hold 64 hexadecimal digits", path.display());
    Ok(SigningKey::from_bytes(&seed))
}

impl ResolvePaths for Config {
    fn resolve_paths(&mut self, base_directory: &Path) {
        self.node.resolve_paths(base_directory);
        resolve_path(&mut self.data_directory, base_directory);
        if let Some(path) = &mut self.high_water_mark_file {
            resolve_path(path, base_directory);
        }
        resolve_path(&mut self.signing_key_file, base_directory);
    }
}
