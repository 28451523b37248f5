//! Seven mock operators for measuring a client at production geometry (2M records of 4 KiB) without holding 8 GB.
//!
//! Every row is empty, so the correct answer to any query is all zeros. Messages have their real sizes, and the client
//! does its full constant-time work to verify "not found". This overwrites the publisher key in `DIR/client.toml`.
//!
//! ```text
//! tpir cluster up --dir DIR --no-start
//! cargo run -p tpir-node --example empty_operators -- DIR/client.toml DIR/*scan*/config.toml
//! ```

use std::path::PathBuf;

use anyhow::{Context, Result};
use axum::Router;
use axum::routing::post;
use bytes::Bytes;
use tpir_net::ResolvePaths;
use tpir_node::{Node, NodeConfig};
use tpir_protocol::deployment::ClientConfig;
use tpir_protocol::encode;
use tpir_protocol::lookup::*;
use tpir_table::{Directory, Geometry, OPEN_SEPARATOR, SignedManifest, SigningKey, TableSize, TableState};

#[tokio::main]
async fn main() -> Result<()> {
    let mut paths = std::env::args_os().skip(1).map(PathBuf::from);
    let client_path = paths.next().context("usage: empty_operators CLIENT_CONFIG SCAN_CONFIG...")?;
    let signing_key = SigningKey::from_bytes(&[1; 32]);
    let config = ClientConfig { publisher_key: (&signing_key).into(), ..tpir_net::load_config(&client_path)? };
    std::fs::write(client_path, toml::to_string(&config)?)?;

    let size = TableSize::from_uniform_records(2_000_000, 11, 4096);
    let geometry = Geometry::choose(size, None)?;
    println!("{geometry:?}: {} share bytes, {} answer bytes", geometry.share_bytes(), geometry.answer_bytes());
    let directory = Directory::new([0; 32], vec![OPEN_SEPARATOR; geometry.row_count()])?;
    let state = TableState::create_genesis(config.table_id, geometry, size, directory.clone(), &[])?;
    let router = create_router(SignedManifest::sign(state.manifest().clone(), &signing_key), directory);

    futures::future::try_join_all(paths.map(|path| serve_operator(path, router.clone()))).await?;
    Ok(())
}

fn create_router(manifest: SignedManifest, directory: Directory) -> Router {
    let answer = vec![0; manifest.get_unverified().geometry.answer_bytes()];
    let range = ServedRange { oldest_version: 1, newest: manifest.clone() };
    let status = ServerStatus { range: Some(range), is_draining: false };
    let directory_reply: DirectoryReply = Ok(DirectoryUpdate { manifest, content: DirectoryContent::Whole(directory) });
    let replies = [
        (HEAD_PATH, encode(&HeadReply { status: status.clone(), endpoints: Vec::new() })),
        (DIRECTORY_PATH, encode(&directory_reply)),
        (QUERY_PATH, encode(&QueryReply { status, outcome: QueryOutcome::Answer(&answer) })),
    ];
    replies.into_iter().fold(Router::new(), |router, (path, reply)| {
        let reply = Bytes::from(reply);
        router.route(path, post(move |_request: Bytes| async { reply }))
    })
}

async fn serve_operator(scan_config_path: PathBuf, router: Router) -> Result<()> {
    let mut scan_config: toml::Table = std::fs::read_to_string(&scan_config_path)?.parse()?;
    let mut config: NodeConfig = scan_config.remove("node").context("the [node] table is missing")?.try_into()?;
    config.resolve_paths(scan_config_path.parent().context("SCAN_CONFIG must name a file")?);
    Node::start("scan", &config).await?.serve(router).await
}
