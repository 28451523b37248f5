//! The scan server's configuration file.

use std::num::{NonZeroU32, NonZeroUsize};
use std::path::Path;

use serde::{Deserialize, Serialize};
use tpir_device::DeviceName;
use tpir_files::ResolvePaths;
use tpir_protocol::feed::Shard;
use tpir_server_runtime::NodeConfig;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    #[serde(default)]
    pub scan: ScanSettings,
    pub node: NodeConfig,
}

/// The `[scan]` table. Every setting is optional.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ScanSettings {
    /// `host:port` of this operator's mirror. Default: the address in the deployment file.
    pub mirror_address: Option<String>,
    /// `host:port` that head replies advertise to clients. Default: not advertised.
    pub public_address: Option<String>,
    /// `host:port` at which this operator's other scan servers reach this one. Default: `public_address`.
    pub peer_address: Option<String>,
    /// Some of this operator's scan servers, from which the others are learned. Default: the operator's
    /// endpoints in the deployment file.
    pub seed_addresses: Option<Vec<String>>,
    /// Number of scan threads. Default: the number of cores.
    pub thread_count: Option<NonZeroUsize>,
    /// The number of cores that are this server's share of a host with other busy servers. Scan threads beyond it run
    /// only while there are few queries, which lowers the idle latency. Default: `thread_count`.
    pub core_share: Option<f64>,
    /// Name of the scan kernel. Default: the fastest that the CPU supports.
    pub kernel: Option<String>,
    /// `auto`, `cpu` or a GPU such as `cuda:0`. Default: [`DeviceName::default`].
    pub device: Option<DeviceName>,
    /// The delay in all of the server's queues above which it refuses queries. From 60% of it, clients are told to send less.
    pub max_backlog_ms: NonZeroU32,
    /// Bounds the shares and answers of the queries in progress.
    pub max_query_memory_mib: NonZeroU32,
    pub shard: Shard,
}

impl Default for ScanSettings {
    fn default() -> Self {
        Self {
            mirror_address: None,
            public_address: None,
            peer_address: None,
            seed_addresses: None,
            thread_count: None,
            core_share: None,
            kernel: None,
            device: None,
            max_backlog_ms: const { NonZeroU32::new(400).unwrap() },
            max_query_memory_mib: const { NonZeroU32::new(512).unwrap() },
            shard: Shard::WHOLE,
        }
    }
}

impl ResolvePaths for Config {
    fn resolve_paths(&mut self, base_directory: &Path) {
        self.node.resolve_paths(base_directory);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_sample_uses_every_core_and_the_fastest_kernel() {
        let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../deploy/samples/scan.toml");
        let Config { scan, .. } = tpir_files::load_config(&path).unwrap();
        assert_eq!((scan.kernel, scan.thread_count, scan.core_share), (None, None, None));
    }
}
