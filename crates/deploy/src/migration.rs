//! Building the format 2 table of a deployment that release 0.1.0 ran. See [`tpir_migration`].

use std::cmp::Reverse;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use tpir_migration::succession::{Succession, check_second_migration};
use tpir_migration::{ArchivedData, Format1Files, Head, Peer, Table, lock_directory};
use tpir_protocol::deployment::Deployment;
use tpir_publisher::{Config, INDEX_REVISION, RecordSource, TablePlan};
use tpir_store::{Store, locate_high_water_mark};
use tpir_table::{LayoutId, ManifestVerifier, VerifiedManifest};

#[derive(Default)]
pub struct MigrationOptions {
    /// Format 1 data directories of any nodes, besides the replica's own. The newest version in all of them is migrated.
    pub source_directories: Vec<PathBuf>,
    /// Overrides the automatic row width.
    pub row_bytes: Option<u32>,
}

pub struct MigrationReport {
    pub source_path: PathBuf,
    pub source_version: u64,
    pub manifest: VerifiedManifest,
}

/// A format 1 table directory.
struct Candidate {
    path: PathBuf,
    head: Head,
    is_mirror: bool,
}

/// Writes the migrated table into the data directory of a stopped replica. A crash leaves all of it or none. Blocks.
///
/// `list_existing_manifests` returns the format 2 versions on other nodes, as [`fetch_existing_manifests`] does. It
/// runs while the directory is locked.
pub fn migrate_table(
    config: &Config,
    options: &MigrationOptions,
    list_existing_manifests: impl FnOnce() -> Result<Vec<VerifiedManifest>>,
) -> Result<MigrationReport> {
    let deployment: Deployment = tpir_files::load_toml(&config.node.deployment_file)?;
    let (signer, verifier) = (config.load_signer(&deployment.create_verifier())?, deployment.create_verifier());
    let lock = lock_directory(&config.data_directory)?;
    let existing_manifests = list_existing_manifests()?;
    let candidates = list_candidates(&config.data_directory, &options.source_directories, &verifier)?;
    let (candidate, source) = open_newest_table(&candidates, &verifier)?;
    let check_manifest =
        |existing: &VerifiedManifest| check_second_migration(existing, &source.get_head(), candidate.is_mirror);
    existing_manifests.iter().try_for_each(check_manifest)?;
    drop(lock);

    let _archived_data = ArchivedData::create(&config.data_directory, &verifier)?;
    let store = open_store(config, verifier)?;
    let own_manifest = store.get_view().ok().map(|view| view.get_manifest().clone());
    own_manifest.iter().chain(&store.get_high_water_mark()).try_for_each(check_manifest)?;

    let records = RecordSource { chunk_count: source.get_row_count(), read_chunk: &|index| source.read_records(index) };
    let plan = TablePlan::new(&records, &[], INDEX_REVISION, options.row_bytes.into(), &config.data_directory)?;
    let mut builder = store.create_table_builder()?;
    let succession = Succession::new(&source, &mut builder)?;
    let table = plan.write_table(builder, |matrices| {
        Ok(signer.sign(succession.create_manifest(LayoutId(rand::random()), matrices)?)?)
    })?;
    let manifest = table.get_manifest().clone();
    ensure!(store.install(table)?, "the replica already has version {} or a newer one", manifest.version);
    Ok(MigrationReport { source_path: candidate.path.clone(), source_version: source.get_head().version, manifest })
}

/// Returns the format 2 versions of all other replicas, and of the mirrors that reply.
///
/// Since every other replica must reply, none of them runs release 0.1.0, and none is migrating too.
pub async fn fetch_existing_manifests(config: &Config) -> Result<Vec<VerifiedManifest>> {
    let mut peers = Peer::list_all(&config.node, &tpir_files::load_toml(&config.node.deployment_file)?)?;
    peers.retain(|peer| peer.replica_index != Some(config.replica_index));
    let mut manifests = Vec::new();
    for (peer, result) in peers.iter().zip(Peer::fetch_all_manifests(&peers).await) {
        match (result, peer.replica_index) {
            (Err(error), Some(index)) => {
                let address = peer.client.address();
                return Err(error.context(format!("first start replica {index} at {address} with this release")));
            }
            (result, _) => manifests.extend(result.unwrap_or_default()),
        }
    }
    Ok(manifests)
}

/// Returns the newest first, and a mirror's before a publisher's of the same version.
fn list_candidates(
    own_directory: &Path,
    source_directories: &[PathBuf],
    verifier: &ManifestVerifier,
) -> Result<Vec<Candidate>> {
    let find_source_files = |path: &PathBuf| {
        Format1Files::find(path)?.with_context(|| format!("{} is no format 1 data directory", path.display()))
    };
    let mut directories = source_directories.iter().map(find_source_files).collect::<Result<Vec<_>>>()?;
    directories.extend(Format1Files::find(own_directory)?);
    let mut candidates = Vec::new();
    for files in directories {
        let (heads, is_mirror) = (files.read_heads(verifier)?, !files.has_raft_log());
        candidates.extend(heads.into_iter().map(|(path, head)| Candidate { path, head, is_mirror }));
    }
    candidates.sort_by_key(|candidate| Reverse((candidate.head.version, candidate.is_mirror)));
    Ok(candidates)
}

/// Falls back from a damaged table only to one with the same content.
fn open_newest_table<'a>(candidates: &'a [Candidate], verifier: &ManifestVerifier) -> Result<(&'a Candidate, Table)> {
    let newest = candidates.first().context("found no readable format 1 table; name a data directory with --from")?;
    let Head { version, content_hash, .. } = newest.head;
    let (copies, others): (Vec<_>, Vec<_>) =
        candidates.iter().partition(|other| other.head.content_hash == content_hash);
    if let Some(other) = others.iter().find(|other| other.head.version == version) {
        bail!("{} and {} hold version {version} with different contents", newest.path.display(), other.path.display());
    }
    let mut reasons = Vec::new();
    for candidate in copies {
        match Table::open(&candidate.path, verifier) {
            Ok(table) => return Ok((candidate, table)),
            Err(error) => reasons.push(format!("{error:#}")),
        }
    }
    bail!("no copy of the newest version, {version}, is intact:\n{}", reasons.join("\n"))
}

/// Creates no high-water mark, since this process may lack the service's `$TPIR_STATE_DIRECTORY`.
fn open_store(config: &Config, verifier: ManifestVerifier) -> Result<Store> {
    let store = Store::open(&config.data_directory, verifier)?;
    let mark_path = locate_high_water_mark(config.high_water_mark_file.as_deref(), &config.data_directory)?;
    Ok(if mark_path.exists() { store.with_high_water_mark(&mark_path)? } else { store })
}
