//! Publishing the table that [`crate::create_table`] wrote, unless the deployment already has one.
//!
//! No other node can copy the table before that, so a second version 1 never reaches a mirror. Publishing sets the
//! high-water mark to version 1, which lets the first leader start with five empty mirrors. It needs a marker file
//! that is valid only in the inode that `create_table` wrote and is then deleted, so a backup cannot restore it.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use anyhow::{Result, bail};
use axum::Extension;
use axum::extract::{Request, State};
use axum::http::StatusCode;
use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout};
use tpir_pir::QUORUM_SIZE;
use tpir_protocol::replication::EVIDENCE_PATH;
use tpir_replication::{Evidence, Position, SourceClient, run_blocking};
use tpir_server_runtime::PeerIdentity;
use tpir_store::Store;
use tpir_table::GENESIS_VERSION;

use crate::catch_up::{HEAD_TIMEOUT, RETRY_DELAY, WARNING_INTERVAL};
use crate::replica::Replica;

const MARKER_FILE_NAME: &str = "new-table";

/// Durably marks the table in `store` as created here.
pub fn mark_new_table(store: &Store, data_directory: &Path) -> Result<()> {
    // A publisher has no other use for this flag. Unlike the marker, it survives a copy.
    store.mark_intact(store.get_damage_count())?;
    let mut file = File::create_new(data_directory.join(MARKER_FILE_NAME))?;
    file.write_all(describe_inode(&file)?.as_bytes())?;
    file.sync_all()?;
    Ok(tpir_files::sync_directory(data_directory)?)
}

/// Returns the position of a version 1 that was created in this data directory, or its original, and never published.
pub fn find_unpublished_genesis(store: &Store) -> Option<Position> {
    let head = store.get_view().ok().filter(|view| view.is_intact())?.get_position();
    (head.version == GENESIS_VERSION && Evidence::from(store).high_water_mark != Some(head)).then_some(head)
}

/// Returns once the replica may serve its table. Fails if that is a second version 1.
pub async fn publish_table(replica: &Replica) -> Result<()> {
    let (store, marker_path) = (replica.table.store.clone(), replica.config.data_directory.join(MARKER_FILE_NAME));
    let is_new = is_marker_original(&marker_path);
    if let Some(genesis) = find_unpublished_genesis(&store) {
        match find_other_version(replica, genesis).await {
            None if is_new => {
                run_blocking(move || store.complete_high_water_mark().and_then(|()| store.record_high_water_mark()))
                    .await?
            }
            Some((holder, Position { version, .. })) if is_new || version == GENESIS_VERSION => bail!(
                "`tpir table create` wrote a new table to {}, but the deployment already has one: {holder} holds \
                 version {version} of it. Nothing was published. To join that table, empty the directory and run \
                 `tpir node init publisher`",
                replica.config.data_directory.display()
            ),
            // The directory is a copy. If the table has advanced, it is an old disk like any other.
            _ => {}
        }
    }
    if marker_path.exists() {
        fs::remove_file(&marker_path)?;
    }
    replica.is_table_published.store(true, Ordering::SeqCst);
    Ok(())
}

/// Middleware for the replication routes. Other replicas may see an unpublished manifest, in case they hold one too.
pub async fn hide_unpublished_table(
    State(replica): State<Arc<Replica>>,
    Extension(identity): Extension<PeerIdentity>,
    request: Request,
) -> Result<Request, (StatusCode, &'static str)> {
    let is_replica_check = identity == PeerIdentity::Owner && request.uri().path() == EVIDENCE_PATH;
    if is_replica_check || replica.is_table_published.load(Ordering::SeqCst) {
        return Ok(request);
    }
    Err((StatusCode::SERVICE_UNAVAILABLE, "the new table is not published until five mirrors have replied"))
}

/// Returns a signed version other than `genesis` with its holder, or `None` once five mirrors and a majority of the
/// replicas have none. Any five mirrors include an honest one that holds a table which is in use.
async fn find_other_version(replica: &Replica, genesis: Position) -> Option<(String, Position)> {
    let (sources, store) = (&replica.sources, &replica.table.store);
    let find_other = |evidence: Evidence| evidence.list_positions().find(|&position| position != genesis);
    if let Some(position) = find_other(Evidence::from(store)) {
        return Some(("this replica's high-water mark".into(), position));
    }
    let fetch_report =
        async |source: &SourceClient| timeout(HEAD_TIMEOUT, source.fetch_report(store)).await.unwrap_or_default();
    let mut next_warning_at = Instant::now() + WARNING_INTERVAL;
    loop {
        let all_sources = || sources.mirrors.iter().chain(&sources.publishers);
        let reports = join_all(all_sources().map(fetch_report)).await;
        for (source, (_, evidence)) in all_sources().zip(&reports) {
            if let Some(position) = find_other(*evidence) {
                return Some((source.address().into(), position));
            }
        }
        let (mirror_reports, replica_reports) = reports.split_at(sources.mirrors.len());
        let [mirror_count, replica_count] = [mirror_reports, replica_reports].map(|reports| {
            let replies = reports.iter().filter_map(|(reply, _)| reply.as_ref());
            replies.filter(|reply| reply.position.is_none_or(|position| position == genesis)).count()
        });
        if mirror_count >= QUORUM_SIZE && 2 * replica_count >= sources.publishers.len() {
            return None;
        }
        if Instant::now() >= next_warning_at {
            tracing::warn!(mirror_count, replica_count, "the new table waits for five mirrors and most replicas");
            next_warning_at = Instant::now() + WARNING_INTERVAL;
        }
        sleep(RETRY_DELAY).await;
    }
}

fn is_marker_original(path: &Path) -> bool {
    let compare_inode = || io::Result::Ok(fs::read_to_string(path)? == describe_inode(&File::open(path)?)?);
    compare_inode().unwrap_or(false)
}

/// File systems reuse inode numbers, but no copy can set a file's birth time.
pub fn describe_inode(file: &File) -> io::Result<String> {
    let metadata = file.metadata()?;
    let birth_time = metadata.created().ok().and_then(|time| time.duration_since(std::time::UNIX_EPOCH).ok());
    Ok(format!("{} {}\n", metadata.ino(), birth_time.unwrap_or_default().as_nanos()))
}
