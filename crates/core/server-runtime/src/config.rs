//! The `[node]` table of every role's configuration file.

use std::net::SocketAddr;
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use tpir_files::{ResolvePaths, resolve_path};
use tpir_transport::IdentityFiles;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    /// The TLS listener. It may differ from the address that the deployment file advertises.
    pub listen: SocketAddr,
    pub deployment_file: PathBuf,
    /// This node's certificate, issued by its organisation's CA.
    pub identity: IdentityFiles,
    /// The plaintext listener for `/metrics`, `/healthz` and `/readyz`.
    pub metrics_listen: Option<SocketAddr>,
    /// A certificate from a public CA, presented to browsers.
    pub public_identity: Option<IdentityFiles>,
    /// An additional listener without TLS, for a page served from the same machine. Must be a loopback address.
    pub plaintext_listen: Option<SocketAddr>,
    /// How long the node keeps serving after SIGTERM, while reporting that it is not ready.
    #[serde(default, skip_serializing_if = "is_default")]
    pub drain_seconds: u32,
    /// For example `info` or `warn,tpir_scan=debug`.
    pub log_filter: Option<String>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub log_format: LogFormat,
    #[serde(default, skip_serializing_if = "is_default")]
    pub limits: Limits,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LogFormat {
    #[default]
    Json,
    Text,
}

/// Limits on anonymous connections.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Limits {
    /// Near this count, each new connection evicts an idle one. Lowered to under 3/4 of the limit on open files.
    pub max_connections: NonZeroU32,
    /// HTTP/2's limit on concurrent streams.
    pub max_requests_per_connection: NonZeroU32,
    /// Bounds the open requests, unfinished uploads and unread replies of all connections together.
    pub max_buffer_mib: NonZeroU32,
    /// Bounds the TLS handshake, each pause in a request body, and the protection of an unfinished lookup from eviction.
    pub read_timeout_seconds: NonZeroU32,
    /// A connection is closed after a whole period of this length in which its client does not read a reply.
    /// The default depends on the role.
    pub write_timeout_seconds: Option<NonZeroU32>,
    /// A connection is closed after a whole period of this length without an open request.
    pub idle_timeout_seconds: NonZeroU32,
}

impl Default for Limits {
    fn default() -> Self {
        const {
            Self {
                max_connections: NonZeroU32::new(20_000).unwrap(),
                max_requests_per_connection: NonZeroU32::new(1024).unwrap(),
                max_buffer_mib: NonZeroU32::new(1024).unwrap(),
                read_timeout_seconds: NonZeroU32::new(10).unwrap(),
                write_timeout_seconds: None,
                idle_timeout_seconds: NonZeroU32::new(60).unwrap(),
            }
        }
    }
}

impl NodeConfig {
    /// Fails for a setting with which the node would start on no host.
    pub fn check_settings(&self) -> anyhow::Result<()> {
        crate::logging::parse_log_filter(self)?;
        let listeners = self.list_listeners();
        for (index, first) in listeners.iter().enumerate() {
            for second in &listeners[index + 1..] {
                anyhow::ensure!(
                    !do_listeners_overlap(*first, *second),
                    "the listeners {first} and {second} share a port"
                );
            }
        }
        if let Some(address) = self.plaintext_listen {
            anyhow::ensure!(address.ip().is_loopback(), "plaintext_listen must be a loopback address, got {address}");
        }
        Ok(())
    }

    pub fn list_listeners(&self) -> Vec<SocketAddr> {
        [Some(self.listen), self.metrics_listen, self.plaintext_listen].into_iter().flatten().collect()
    }

    /// Returns a configuration with every optional setting at its default.
    pub fn new(listen: SocketAddr, deployment_file: PathBuf, identity: IdentityFiles) -> Self {
        Self {
            listen,
            deployment_file,
            identity,
            metrics_listen: None,
            public_identity: None,
            plaintext_listen: None,
            drain_seconds: 0,
            log_filter: None,
            log_format: LogFormat::default(),
            limits: Limits::default(),
        }
    }
}

impl ResolvePaths for NodeConfig {
    fn resolve_paths(&mut self, base_directory: &Path) {
        resolve_path(&mut self.deployment_file, base_directory);
        self.identity.resolve_paths(base_directory);
        if let Some(public_identity) = &mut self.public_identity {
            public_identity.resolve_paths(base_directory);
        }
    }
}

/// Returns whether no host can bind both addresses. The system chooses a free port in place of port 0.
pub fn do_listeners_overlap(first: SocketAddr, second: SocketAddr) -> bool {
    let has_wildcard = first.ip().is_unspecified() || second.ip().is_unspecified();
    first.port() == second.port()
        && first.port() != 0
        && (first.ip() == second.ip() || has_wildcard && first.is_ipv4() == second.is_ipv4())
}

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}
