//! The relay's configuration file.

use std::num::{NonZeroU32, NonZeroUsize};
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use tpir_files::{ResolvePaths, resolve_path};
use tpir_server_runtime::{ClientLimits, NodeConfig, ProxyConfig};

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    #[serde(default)]
    pub relay: RelaySettings,
    pub node: NodeConfig,
}

/// The `[relay]` table. Every setting is optional.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RelaySettings {
    /// Default: the number of cores.
    pub thread_count: Option<NonZeroUsize>,
    /// Bounds the sealed queries and padded answers of the lookups in progress.
    pub max_query_memory_mib: NonZeroU32,
    /// Lets a request ask for stalled or corrupted answers to itself, which `tpir bench --stall-share` and
    /// `--corrupt-operators` need. It is off by default, because any reader could then make the relay resend queries and
    /// avoid operators. Turn it on only for a benchmark. See `journal/relay.md`.
    pub accepts_injected_faults: bool,
    /// The output of `tpir web export`, which the relay then serves at `/`. It is read once, at the start.
    pub page_directory: Option<PathBuf>,
    pub client_limits: ClientLimits,
    /// The proxies that may state a client's address.
    pub proxy: Option<ProxyConfig>,
}

impl Default for RelaySettings {
    fn default() -> Self {
        let max_query_memory_mib = const { NonZeroU32::new(1024).unwrap() };
        Self {
            thread_count: None,
            max_query_memory_mib,
            accepts_injected_faults: false,
            page_directory: None,
            client_limits: ClientLimits::default(),
            proxy: None,
        }
    }
}

impl ResolvePaths for Config {
    fn resolve_paths(&mut self, base_directory: &Path) {
        self.node.resolve_paths(base_directory);
        if let Some(directory) = &mut self.relay.page_directory {
            resolve_path(directory, base_directory);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_sample_uses_every_core_and_accepts_no_injected_faults() {
        let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../deploy/samples/relay.toml");
        let Config { relay, .. } = tpir_files::load_config(&path).unwrap();
        assert_eq!((relay.thread_count, relay.accepts_injected_faults), (None, false));
    }
}
