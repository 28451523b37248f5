//! The four roles and their configuration files.

use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::str::FromStr;

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use tpir_device::DeviceName;
use tpir_files::{load_settings, parse_setting};
use tpir_kernel::Kernel;
use tpir_protocol::feed::Shard;
use tpir_relay::RelaySettings;
use tpir_scan::ScanSettings;
use tpir_server_runtime::{NodeConfig, ProxyConfig};

use crate::addresses::parse_advertised_address;
use crate::file_names::{DATA_DIRECTORY, SIGNING_KEY};

/// Long enough for busy clients and the operator's other scan servers to learn of a drain.
const SCAN_DRAIN_SECONDS: u32 = 3;
/// Long enough for a load balancer to see that the relay is not ready.
const RELAY_DRAIN_SECONDS: u32 = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Publisher,
    Mirror,
    Scan,
    Relay,
}

impl Role {
    /// The role's subcommand.
    pub fn name(self) -> &'static str {
        match self {
            Self::Publisher => "publisher",
            Self::Mirror => "mirror",
            Self::Scan => "scan",
            Self::Relay => "relay",
        }
    }

    pub fn has_data_directory(self) -> bool {
        matches!(self, Self::Publisher | Self::Mirror)
    }
}

impl FromStr for Role {
    type Err = anyhow::Error;

    fn from_str(name: &str) -> Result<Self> {
        let mut roles = [Self::Publisher, Self::Mirror, Self::Scan, Self::Relay].into_iter();
        roles.find(|role| role.name() == name).context("expected publisher, mirror, scan or relay")
    }
}

/// The role-specific settings of a new node. `None` selects the default.
pub enum RoleOptions {
    Publisher {
        replica_index: usize,
        data_directory: Option<PathBuf>,
    },
    Mirror {
        data_directory: Option<PathBuf>,
    },
    Scan {
        shard: Shard,
        thread_count: Option<NonZeroUsize>,
        core_share: Option<f64>,
        kernel: Option<Kernel>,
        device: Option<DeviceName>,
        advertised_address: Option<String>,
    },
    Relay(RelaySettings),
}

impl RoleOptions {
    pub fn get_role(&self) -> Role {
        match self {
            Self::Publisher { .. } => Role::Publisher,
            Self::Mirror { .. } => Role::Mirror,
            Self::Scan { .. } => Role::Scan,
            Self::Relay(_) => Role::Relay,
        }
    }

    pub(crate) fn into_config(self, node: NodeConfig) -> Result<RoleConfig> {
        Ok(match self {
            Self::Publisher { replica_index, data_directory } => {
                let data_directory = data_directory.unwrap_or(DATA_DIRECTORY.into());
                RoleConfig::Publisher(tpir_publisher::Config::new(
                    node,
                    replica_index,
                    data_directory,
                    SIGNING_KEY.into(),
                ))
            }
            Self::Mirror { data_directory } => {
                RoleConfig::Mirror(tpir_mirror::Config::new(node, data_directory.unwrap_or(DATA_DIRECTORY.into())))
            }
            Self::Scan { shard, thread_count, core_share, kernel, device, advertised_address } => {
                ensure!(shard.is_valid(), "shard index {} must be below the shard count {}", shard.index, shard.count);
                ensure!(
                    advertised_address.is_some() || !node.listen.ip().is_unspecified(),
                    "a scan server that listens on {} needs an address to advertise",
                    node.listen
                );
                let public_address = advertised_address.unwrap_or(node.listen.to_string());
                parse_advertised_address(&public_address)?;
                let scan = ScanSettings {
                    shard,
                    thread_count,
                    core_share,
                    kernel: kernel.map(|kernel| kernel.name().into()),
                    device,
                    public_address: Some(public_address),
                    ..ScanSettings::default()
                };
                RoleConfig::Scan(tpir_scan::Config {
                    scan,
                    node: NodeConfig { drain_seconds: SCAN_DRAIN_SECONDS, ..node },
                })
            }
            Self::Relay(relay) => RoleConfig::Relay(tpir_relay::Config {
                relay,
                node: NodeConfig { drain_seconds: RELAY_DRAIN_SECONDS, ..node },
            }),
        })
    }
}

#[derive(Serialize)]
#[serde(untagged)]
pub enum RoleConfig {
    Publisher(tpir_publisher::Config),
    Mirror(tpir_mirror::Config),
    Scan(tpir_scan::Config),
    Relay(tpir_relay::Config),
}

impl RoleConfig {
    pub fn load(role: Role, path: &Path) -> Result<Self> {
        Ok(match role {
            Role::Publisher => Self::Publisher(load_settings(path)?),
            Role::Mirror => Self::Mirror(load_settings(path)?),
            Role::Scan => Self::Scan(load_settings(path)?),
            Role::Relay => Self::Relay(load_settings(path)?),
        })
    }

    /// Leaves relative paths as they are.
    pub(crate) fn from_table(role: Role, table: toml::Table) -> Result<Self> {
        let table = table.into();
        Ok(match role {
            Role::Publisher => Self::Publisher(parse_setting(&table)?),
            Role::Mirror => Self::Mirror(parse_setting(&table)?),
            Role::Scan => Self::Scan(parse_setting(&table)?),
            Role::Relay => Self::Relay(parse_setting(&table)?),
        })
    }

    /// Fails for a setting with which the node would start on no host.
    pub(crate) fn check_settings(&self) -> Result<()> {
        self.get_node_config().check_settings()?;
        match self {
            Self::Publisher(config) => {
                check_mark_path(config.high_water_mark_file.as_deref(), &config.data_directory)?;
                config.check_settings()
            }
            Self::Mirror(config) => check_mark_path(config.high_water_mark_file.as_deref(), &config.data_directory),
            Self::Scan(config) => config.scan.check_settings(),
            Self::Relay(config) => config.relay.proxy.iter().try_for_each(ProxyConfig::check_settings),
        }
    }

    pub fn get_node_config(&self) -> &NodeConfig {
        match self {
            Self::Publisher(config) => &config.node,
            Self::Mirror(config) => &config.node,
            Self::Scan(config) => &config.node,
            Self::Relay(config) => &config.node,
        }
    }

    pub fn get_data_directory(&self) -> Option<&Path> {
        match self {
            Self::Publisher(config) => Some(&config.data_directory),
            Self::Mirror(config) => Some(&config.data_directory),
            Self::Scan(_) | Self::Relay(_) => None,
        }
    }

    pub(crate) fn locate_high_water_mark(&self) -> Result<Option<PathBuf>> {
        let (configured_path, data_directory) = match self {
            Self::Publisher(config) => (&config.high_water_mark_file, &config.data_directory),
            Self::Mirror(config) => (&config.high_water_mark_file, &config.data_directory),
            Self::Scan(_) | Self::Relay(_) => return Ok(None),
        };
        Ok(Some(tpir_store::locate_high_water_mark(configured_path.as_deref(), data_directory)?))
    }

    /// Creates an empty store, which the node fills from the other nodes.
    pub fn initialize_data_directory(&self) -> Result<()> {
        match self {
            Self::Publisher(config) => tpir_publisher::initialize_data_directory(config),
            Self::Mirror(config) => tpir_mirror::initialize_data_directory(config),
            Self::Scan(_) => bail!("a scan server has no data directory"),
            Self::Relay(_) => bail!("a relay has no data directory"),
        }
    }
}

/// Compares the paths as written, since only the node's host can resolve their links.
fn check_mark_path(mark_path: Option<&Path>, data_directory: &Path) -> Result<()> {
    let Some(mark_path) = mark_path else { return Ok(()) };
    // Joining removes a leading `.` from the components, and keeps an absolute path.
    let [full_mark_path, full_data_path] = [mark_path, data_directory].map(|path| Path::new("node").join(path));
    let is_inside = full_mark_path.strip_prefix(full_data_path).is_ok_and(|rest| rest.iter().all(|name| name != ".."));
    ensure!(
        !is_inside,
        "high_water_mark_file {} is inside data_directory {}",
        mark_path.display(),
        data_directory.display()
    );
    Ok(())
}
