use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use tpir_files::{ResolvePaths, resolve_path};
use tpir_server_runtime::NodeConfig;
use tpir_store::StoreOptions;

/// The configuration file of `tpir mirror`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// Must exist. If it is empty, the mirror downloads the table.
    pub data_directory: PathBuf,
    /// Records the newest version ever stored, outside `data_directory`. See [`tpir_store::locate_high_water_mark`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub high_water_mark_file: Option<PathBuf>,
    /// A scan server or mirror that is at most this many versions behind catches up without reloading the table.
    #[serde(default = "get_default_history_version_count")]
    pub history_version_count: NonZeroUsize,
    pub node: NodeConfig,
}

impl Config {
    /// Returns a configuration with every optional setting at its default.
    pub fn new(node: NodeConfig, data_directory: PathBuf) -> Self {
        Self {
            data_directory,
            high_water_mark_file: None,
            history_version_count: get_default_history_version_count(),
            node,
        }
    }
}

impl ResolvePaths for Config {
    fn resolve_paths(&mut self, base_directory: &Path) {
        resolve_path(&mut self.data_directory, base_directory);
        if let Some(path) = &mut self.high_water_mark_file {
            resolve_path(path, base_directory);
        }
        self.node.resolve_paths(base_directory);
    }
}

fn get_default_history_version_count() -> NonZeroUsize {
    StoreOptions::default().history_version_count
}
