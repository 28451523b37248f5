//! An operator's durable copy of the table. It pulls versions from the publishers and the other mirrors, serves
//! them to both, and feeds its own operator's scan servers. `docs/replication.md` states the rules.

mod config;
mod feed;
mod follower;
mod metrics;
mod replica;

use std::sync::Arc;

use anyhow::{Context, Result};
use tpir_node::Node;
use tpir_replication::{Evidence, Source, SourceStatus, run_blocking};
use tpir_store::{Store, StoreOptions, locate_high_water_mark};

pub use crate::config::Config;
use crate::metrics::Metrics;
use crate::replica::Replica;

/// Creates the data directory unless it exists. [`run`] never does, since a missing one is usually a missing mount.
pub fn initialize_data_directory(config: &Config) -> Result<()> {
    let path = &config.data_directory;
    let create_directory = || {
        std::fs::create_dir_all(path)?;
        std::fs::File::open(path.join(".."))?.sync_all()
    };
    create_directory().with_context(|| format!("cannot create data directory {}", path.display()))
}

/// Runs a mirror until it is signalled to stop or a write fails.
pub async fn run(config: Config) -> Result<()> {
    let node = Node::start("mirror", &config.node).await?;
    let operator = node.get_operator_id()?;
    let verifier = node.deployment().create_verifier();
    let (path, options) =
        (config.data_directory.clone(), StoreOptions { history_version_count: config.history_version_count });
    let mark_path = locate_high_water_mark(config.high_water_mark_file.as_deref(), &path)?;
    let open_store = move || Store::open_with_options(&path, verifier, options)?.with_high_water_mark(&mark_path);
    let store = run_blocking(open_store)
        .await
        .with_context(|| format!("cannot open the store in {}", config.data_directory.display()))?;
    let Evidence { head, high_water_mark } = Evidence::from(&store);
    let [version, high_water_mark] = [head, high_water_mark].map(|position| Some(position?.version));
    tracing::info!(version, high_water_mark, "opened the store");

    let sources = follower::list_sources(&node, operator);
    let replica = Arc::new(Replica::new(store.clone(), sources.len()));
    let metrics = Metrics::register(&node, replica.clone());
    let source = Source::new(store.clone(), {
        let replica = replica.clone();
        move || std::future::ready(SourceStatus { is_disk_intact: replica.is_disk_intact(), ..SourceStatus::default() })
    });
    let _followers = follower::spawn_followers(sources, replica.clone(), metrics);
    tokio::select! {
        result = node.serve(source.build_router().merge(feed::build_router(operator, replica))) => result,
        error = store.wait_for_failure() => Err(error.into()),
    }
}
