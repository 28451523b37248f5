//! The relay: gives a reader one connection for a lookup. It forwards sealed queries to the operators' scan servers, and
//! returns the XOR of their padded answers.
//!
//! It stores nothing, and sees only ciphertext. `docs/relay.md` describes the design.

mod admission;
mod audit;
mod avoidance;
mod config;
mod forwarding;
mod known_root;
mod latency;
mod link;
mod metrics;
mod operator_balance;
mod operators;
mod page;
mod query_limits;
mod replica_choice;
mod routes;
mod sampler;
mod state;
mod view;
mod work_budget;

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use tokio::time::Instant;
use tpir_server_runtime::{Node, PeerIdentity};

use crate::admission::Admission;
pub use crate::config::{Config, RelaySettings};
use crate::metrics::Metrics;
use crate::operators::Operators;
pub use crate::page::{PAGE_HEADERS, check_page_directory};
use crate::page::{add_parts_header, load_page};
use crate::query_limits::QueryMemory;
use crate::routes::create_router;
use crate::sampler::Sampler;
use crate::state::Relay;
use crate::view::ViewPublisher;

/// Runs a relay until it is told to shut down.
pub fn run(config: Config) -> Result<()> {
    let thread_count = config.relay.thread_count.map_or_else(std::thread::available_parallelism, Ok)?;
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    let runtime = builder.worker_threads(thread_count.get()).enable_all().build();
    let runtime = runtime.context("cannot start the async runtime")?;
    let result = runtime.block_on(serve(config));
    // A name resolution in progress must not delay the exit.
    runtime.shutdown_background();
    result
}

async fn serve(Config { relay: settings, node }: Config) -> Result<()> {
    let page = settings.page_directory.as_deref().map(|directory| {
        load_page(directory).with_context(|| format!("cannot serve relay.page_directory {}", directory.display()))
    });
    let page = page.transpose()?.unwrap_or_default();
    let node = Node::start("relay", &node).await?;
    let identity = node.own_identity();
    ensure!(
        identity == PeerIdentity::Relay,
        "a relay needs a certificate from the relay CA, but node.identity belongs to {identity}"
    );
    let metrics = Metrics::register(&node);
    let operators = Operators::new(node.get_root_state());
    let admission = Admission::new(operators.clone(), node.load_controller().clone());
    let publisher = ViewPublisher::new(node.clone(), operators.clone(), admission.clone(), metrics.clone());
    let views = publisher.get_views();
    // These end with the runtime. The queries that are open when the shutdown token is cancelled still need them.
    tokio::spawn(operators.clone().maintain_links(node.clone()));
    tokio::spawn(publisher.publish_views());
    tokio::spawn(admission.clone().monitor_backlog());

    let relay = Relay {
        operators,
        views: views.clone(),
        metrics,
        sampler: Sampler::new(Instant::now()),
        audit_lock: Default::default(),
        admission,
        query_memory: QueryMemory::new(settings.max_query_memory_mib),
        accepts_injected_faults: settings.accepts_injected_faults,
    };
    let page = add_parts_header(page, views.clone());
    node.set_readiness_check(move || views.get_current().is_usable());
    let relay = Arc::new(relay);
    tokio::spawn(relay.clone().serve_queue());
    let router = create_router(relay).merge(page);
    node.serve_with_client_limits(router, &settings.client_limits, settings.proxy.as_ref()).await
}
