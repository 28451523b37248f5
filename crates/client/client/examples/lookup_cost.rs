//! Measures the client's CPU time and bytes per lookup, with TLS and system calls, at the reference geometry:
//! `cargo run --release -p tpir-client --example lookup_cost`.
//!
//! The table is empty, so every correct answer is zero and the loopback operators reply without
//! scanning. The client's work does not depend on the content.

use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::Result;
use axum::Router;
use axum::routing::post;
use bytes::Bytes;
use futures::future::try_join_all;
use rustix::time::{ClockId, clock_gettime};
use tpir_client::{ClientConfig, ClientFactory, ClientOptions, Traffic};
use tpir_fixtures::PortRange;
use tpir_fixtures::authority::CertificateAuthority;
use tpir_pir::OperatorId;
use tpir_protocol::deployment::{Deployment, OperatorDescriptor};
use tpir_protocol::lookup::{
    DirectoryContent, HEAD_PATH, HeadReply, METADATA_PATH, MetadataReply, MetadataUpdate, QUERY_PATH, QueryKind,
    QueryOutcome, QueryReply, QueryRequest, ServedRange, ServerStatus,
};
use tpir_protocol::{decode, encode};
use tpir_server_runtime::{Node, NodeConfig};
use tpir_table::SigningKey;
use tpir_transport::IdentityFiles;

use crate::empty_table::{TABLE_ID, create_empty_table};

#[path = "common/empty_table.rs"]
mod empty_table;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const LOOKUP_COUNT: u32 = 1600;

fn create_router(signing_key: &SigningKey, operator: OperatorId, is_liar: bool) -> Result<Router> {
    let (manifest, metadata) = create_empty_table(signing_key, 1_000_000, 1024)?;
    let create_status = |newest| ServerStatus {
        range: Some(ServedRange { oldest_version: 1, newest, is_feed_stalled: false }),
        is_draining: false,
        reports_fallbacks: false,
    };
    let geometry = manifest.matrices.records.geometry;
    let [quorum_reply, full_reply] = [geometry.answer_bytes(), geometry.full_answer_bytes()].map(|answer_bytes| {
        let mut answer = vec![0; answer_bytes];
        answer[operator.index()] = is_liar.into();
        Bytes::from(encode(&QueryReply { status: create_status(None), outcome: QueryOutcome::Answer(&answer) }))
    });
    let answer_query = move |body: Bytes| async move {
        let is_full = matches!(decode(&body), Ok(QueryRequest { kind: QueryKind::Full { .. }, .. }));
        if is_full { full_reply } else { quorum_reply }
    };
    let (manifest, directory) = (manifest.signed().clone(), DirectoryContent::Whole(metadata.directory.pack()));
    let replies = [
        (
            HEAD_PATH,
            encode(&HeadReply {
                status: create_status(Some(manifest.clone())),
                root_chain: Default::default(),
                endpoints: Vec::new(),
            }),
        ),
        (
            METADATA_PATH,
            encode(&MetadataReply::Ok(MetadataUpdate { manifest, directory, dictionary: None, public_page: None })),
        ),
    ];
    Ok(replies.into_iter().fold(Router::new().route(QUERY_PATH, post(answer_query)), |router, (path, reply)| {
        let reply = Bytes::from(reply);
        router.route(path, post(move |_: Bytes| async move { reply }))
    }))
}

async fn start_operators(directory: &Path, ports: &PortRange, liar_count: usize) -> Result<ClientConfig> {
    let signing_key = SigningKey::from_bytes(&[2; 32]);
    let deployment_file = directory.join("deployment.toml");
    let (mut operators, mut node_configs) = (Vec::new(), Vec::new());
    for id in OperatorId::all() {
        let authority = CertificateAuthority::generate("operator")?;
        let issued = authority.issue_identity(&[], 1)?;
        let files = IdentityFiles {
            certificate_file: directory.join(format!("{id}.crt")),
            key_file: directory.join(format!("{id}.key")),
        };
        fs::write(&files.certificate_file, issued.certificate_pem)?;
        fs::write(&files.key_file, issued.key_pem)?;
        let address = ports.get_address(id.get().into());
        node_configs.push(NodeConfig {
            log_filter: Some("warn".into()),
            ..NodeConfig::new(address, deployment_file.clone(), files)
        });
        operators.push(OperatorDescriptor {
            id,
            name: id.to_string(),
            mirror_address: "unused.invalid:1".into(),
            endpoints: vec![address.to_string()],
            browser_urls: Vec::new(),
            ca_certificate_pem: authority.certificate_pem().into(),
        });
    }
    let deployment = Deployment {
        table_id: TABLE_ID,
        publisher_key: (&signing_key).into(),
        root_chain: Default::default(),
        publishers: vec!["unused.invalid:1".into()],
        owner_ca_certificate_pem: CertificateAuthority::generate("owner")?.certificate_pem().into(),
        relay_urls: Vec::new(),
        relay_ca_certificate_pem: None,
        operators,
    };
    fs::write(deployment_file, toml::to_string(&deployment)?)?;
    for (id, config) in OperatorId::all().zip(node_configs) {
        let (node, router) =
            (Node::start("scan", &config).await?, create_router(&signing_key, id, id.index() < liar_count)?);
        tokio::spawn(async move { node.serve(router).await });
    }
    Ok(deployment.to_client_config(None))
}

fn get_thread_cpu_time() -> Result<Duration> {
    Ok(clock_gettime(ClockId::ThreadCPUTime).try_into()?)
}

async fn measure_lookups(config: &ClientConfig, is_cold: bool, concurrency: u32) -> Result<String> {
    let (factory, traffic) = (ClientFactory::new(config)?, Arc::new(Traffic::default()));
    let create_client =
        || factory.create_client(Arc::new(factory.create_transport(traffic.clone())), ClientOptions::default());
    let warm_client = create_client()?;
    warm_client.get("key").await?;
    let run_lookups = async |_| -> Result<()> {
        for _ in 0..LOOKUP_COUNT / concurrency {
            let client = if is_cold { create_client()? } else { warm_client.clone() };
            tokio::spawn(async move { client.get("key").await }).await??;
        }
        Ok(())
    };
    let initial_cpu_time = get_thread_cpu_time()?;
    try_join_all((0..concurrency).map(run_lookups)).await?;
    let cpu_time = (get_thread_cpu_time()? - initial_cpu_time) / LOOKUP_COUNT;
    let [sent, received] =
        [&traffic.sent, &traffic.received].map(|total| total.load(Ordering::Relaxed) / u64::from(LOOKUP_COUNT + 1));
    Ok(format!("{cpu_time:.2?} of CPU, {sent} B up, {received} B down"))
}

fn main() -> Result<()> {
    for (name, liar_count, is_cold) in [("warm", 0, false), ("warm, two liars", 2, false), ("cold", 0, true)] {
        let (directory, ports) = (tempfile::tempdir()?, PortRange::reserve());
        let server_runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
        let config = server_runtime.block_on(start_operators(directory.path(), &ports, liar_count))?;
        let client_runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        for concurrency in [1, 16] {
            let report = client_runtime.block_on(measure_lookups(&config, is_cold, concurrency))?;
            println!("{name}, {concurrency} concurrent: {report}");
        }
    }
    Ok(())
}
