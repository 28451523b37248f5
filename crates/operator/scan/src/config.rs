//! The scan server's configuration file.

use std::num::{NonZeroU32, NonZeroUsize};
use std::path::Path;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use tpir_device::DeviceName;
use tpir_files::ResolvePaths;
use tpir_kernel::Kernel;
use tpir_protocol::deployment::split_address;
use tpir_protocol::feed::Shard;
use tpir_server_runtime::NodeConfig;

const CORE_SHARE_RANGE: std::ops::RangeInclusive<f64> = 0.01..=4096.0;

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

impl ScanSettings {
    /// Fails for a setting that is invalid on every host.
    pub fn check_settings(&self) -> Result<()> {
        let single_addresses = [&self.mirror_address, &self.public_address, &self.peer_address].into_iter().flatten();
        for address in single_addresses.chain(self.seed_addresses.iter().flatten()) {
            split_address(address)?;
        }
        let shard = self.shard;
        ensure!(shard.is_valid(), "shard.index {} must be less than shard.count {}", shard.index, shard.count);
        if let Some(core_share) = self.core_share {
            ensure!(CORE_SHARE_RANGE.contains(&core_share), "core_share {core_share} must be in {CORE_SHARE_RANGE:?}");
        }
        if let Some(kernel) = self.kernel.as_deref() {
            ensure!(
                Kernel::NAMES.contains(&kernel),
                "kernel {kernel:?} is unknown, expected one of {:?}",
                Kernel::NAMES
            );
        }
        Ok(())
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
