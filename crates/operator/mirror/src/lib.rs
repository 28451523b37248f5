//! An operator's durable copy of the table. It pulls versions from the publishers and the other mirrors, serves
//! them to both, and feeds its own operator's scan servers. `docs/replication.md` states the rules.

mod config;
mod download_slots;
mod feed;
pub mod feed_encoding;
mod follower;
mod listing;
mod metrics;
mod publisher_group;
mod replica;

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Instant;

use anyhow::{Context, Result};
use tpir_migration::{follow_repeated_migration, open_mirror_store};
use tpir_replication::{BulkShares, Evidence, Source, SourceStatus, retry_until_key_is_known, run_blocking};
use tpir_server_runtime::Node;
use tpir_store::{StoreOptions, locate_high_water_mark};

pub use crate::config::Config;
use crate::metrics::Metrics;
use crate::publisher_group::PublisherGroup;
use crate::replica::Replica;

/// Creates the data directory unless it exists. [`run`] never does, since a missing one is usually a missing mount.
pub fn initialize_data_directory(config: &Config) -> Result<()> {
    let path = &config.data_directory;
    let create_directory = || {
        std::fs::create_dir_all(path)?;
        tpir_files::sync_directory(&path.join(".."))
    };
    create_directory().with_context(|| format!("cannot create data directory {}", path.display()))
}

/// Runs a mirror until it is signalled to stop or a write fails.
pub async fn run(config: Config) -> Result<()> {
    let node = Node::start("mirror", &config.node).await?;
    let operator = node.get_operator_id()?;
    let (path, options) =
        (&config.data_directory, StoreOptions { history_version_count: config.history_version_count });
    let mark_path = locate_high_water_mark(config.high_water_mark_file.as_deref(), path)?;
    node.follow_root_durably(&mark_path)?;
    let open_store = retry_until_key_is_known(node.get_root_state(), || async {
        let mark_path = mark_path.clone();
        let (store, archived_data) = open_mirror_store(&config.node, node.verifier(), path, options).await?;
        anyhow::Ok((run_blocking(move || store.with_high_water_mark(&mark_path)).await?, archived_data))
    });
    let Some(result) = node.drain_token().run_until_cancelled(Box::pin(open_store)).await else { return Ok(()) };
    let (store, archived_data) = result.with_context(|| format!("cannot open the store in {}", path.display()))?;
    let _retirement = archived_data.map(|data| data.spawn_retirement(store.clone()));
    let _migration_tasks = follow_repeated_migration(&node, &store);
    let Evidence { head, high_water_mark } = Evidence::from(&store);
    let [version, high_water_mark] = [head, high_water_mark].map(|position| Some(position?.version));
    tracing::info!(version, high_water_mark, "opened the store");

    let group = PublisherGroup::open(&mark_path, node.deployment().table_id, node.deployment().publishers.clone())?;
    let group = Arc::new(group);
    let sources = follower::list_sources(&node, operator);
    let replica = Arc::new(Replica::new(store.clone(), sources.len()));
    let is_moved =
        node.get_own_descriptor(operator).mirror_address != node.deployment().get_operator(operator).mirror_address;
    replica.is_listed.store(!is_moved, Ordering::SeqCst);
    let metrics = Metrics::register(&node, replica.clone());
    let scan_servers = Arc::<feed::ScanServers>::default();
    let source = Source::new(store.clone(), {
        let (replica, scan_servers) = (replica.clone(), scan_servers.clone());
        move || {
            let draft_hash = replica.store.get_draft().map(|draft| draft.get_hash());
            std::future::ready(SourceStatus {
                is_confirmed_leader: false,
                is_disk_intact: replica.is_disk_intact(),
                ready_draft_hash: draft_hash.filter(|&hash| scan_servers.have_loaded_draft(hash, Instant::now())),
            })
        }
    });
    let bulk_shares = Arc::<BulkShares>::default();
    let _followers = follower::spawn_followers(sources, replica.clone(), group.clone(), bulk_shares.clone(), metrics);
    let feed_router = feed::build_router(&node, operator, replica.clone(), scan_servers, bulk_shares);
    tokio::select! {
        result = node.serve(source.build_router().merge(feed_router)) => result,
        error = store.wait_for_failure() => Err(error.into()),
        error = group.wait_for_failure() => Err(error),
        error = listing::follow_listing(&node, operator, &source, &replica.is_listed) => Err(error),
    }
}
