//! A server that holds an operator's identity, taken from a local cluster's directory.

use std::net::SocketAddr;

use anyhow::{Context, Result};
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use tpir_deploy::Role;
use tpir_deploy::file_names::DEPLOYMENT;
use tpir_deploy::local::Cluster;
use tpir_pir::OperatorId;
use tpir_protocol::replication::MAX_VERSIONS_REPLY_BYTES;
use tpir_server_runtime::{Node, NodeConfig, PeerIdentity};
use tpir_transport::HttpClient;

/// A failure of the real server behind the proxy, reported as status 502.
pub struct UpstreamError(anyhow::Error);

/// Returns the configuration of the first node of `operator` with `role`.
pub fn load_node_config(cluster: &Cluster, role: Role, operator: Option<OperatorId>) -> Result<NodeConfig> {
    let process = cluster.processes.iter().find(|process| process.role == role && process.operator == operator);
    let config = process.with_context(|| format!("the cluster lacks a {}", role.name()))?.load_config()?;
    Ok(config.get_node_config().clone())
}

/// Returns a node that authenticates as `operator` and knows the real addresses of the other nodes.
pub async fn impersonate_operator(cluster: &Cluster, operator: OperatorId, listen: SocketAddr) -> Result<Node> {
    let identity = load_node_config(cluster, Role::Mirror, Some(operator))?.identity;
    let config = NodeConfig::new(listen, cluster.directory.join(DEPLOYMENT), identity);
    let node = Node::start("proxy", &NodeConfig { log_filter: Some("error".into()), ..config }).await?;
    node.deployment()
        .publishers
        .iter()
        .for_each(|address| node.follow_root(PeerIdentity::Owner, node.create_owner_client(address)));
    Ok(node)
}

/// Returns the reply of the first of `upstreams` that gives one.
pub async fn forward_request(upstreams: &[HttpClient], path: &str, body: Bytes) -> Result<Bytes> {
    for upstream in upstreams {
        if let Ok(reply) = upstream.post(path, body.clone(), MAX_VERSIONS_REPLY_BYTES).await {
            return Ok(reply);
        }
    }
    anyhow::bail!("no upstream server replied to {path}")
}

impl<E: Into<anyhow::Error>> From<E> for UpstreamError {
    fn from(error: E) -> Self {
        Self(error.into())
    }
}

impl IntoResponse for UpstreamError {
    fn into_response(self) -> Response {
        (StatusCode::BAD_GATEWAY, self.0.to_string()).into_response()
    }
}
