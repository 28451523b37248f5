//! One node's table in an organisation's file, and the configuration that results from it.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use serde::de::DeserializeOwned;
use toml::{Table, Value};
use tpir_files::{ResolvePaths, parse_setting};
use tpir_server_runtime::do_listeners_overlap;
use tpir_transport::IdentityFiles;

use super::public_certificate::PublicCertificate;
use crate::addresses::is_loopback_host;
use crate::node_directory::create_node_config;
use crate::{Role, RoleConfig, RoleOptions};

/// These follow from the rest of the organisation's file.
const DERIVED_SETTINGS: [&str; 5] =
    ["replica_index", "signing_key_file", "node.deployment_file", "node.identity", "scan.public_address"];

/// The keys of a node's table that have not been taken yet. Those that remain are settings of its `config.toml`.
pub(super) struct NodeTable(Table);

/// Everything that a node directory holds, except for what comes from the key directory and the deployment file.
pub(super) struct NodePlan {
    pub name: String,
    pub role: Role,
    /// The host of the node's address or URL, in canonical form.
    pub host: String,
    pub config: RoleConfig,
    pub public_certificate: Option<PublicCertificate>,
    /// The node lacks a public certificate, and its table does not say that it needs none.
    pub lacks_public_certificate: bool,
}

impl NodeTable {
    pub fn new(defaults: &Table, table: Table) -> Self {
        let mut merged = defaults.clone();
        merge_tables(&mut merged, table);
        Self(merged)
    }

    pub fn take_required<T: DeserializeOwned>(&mut self, key: &str) -> Result<T> {
        self.take_optional(key)?.with_context(|| format!("`{key}` is missing"))
    }

    pub fn take_optional<T: DeserializeOwned>(&mut self, key: &str) -> Result<Option<T>> {
        self.0.remove(key).as_ref().map(parse_setting).transpose().with_context(|| format!("`{key}` is invalid"))
    }

    /// `host` and `port` are those that the node advertises. `base_directory` holds the organisation's file.
    pub fn into_plan(
        mut self,
        name: String,
        options: RoleOptions,
        (host, port): (String, u16),
        base_directory: &Path,
    ) -> Result<NodePlan> {
        let is_valid_byte = |byte: u8| byte.is_ascii_alphanumeric() || b"-_".contains(&byte);
        ensure!(
            !name.is_empty() && name.bytes().all(is_valid_byte),
            "the name {name:?} must consist of ASCII letters, digits, `-` and `_`"
        );
        let needs_public_certificate = self.take_optional("needs_public_certificate")?.unwrap_or(true);
        let public_certificate = self.take_optional("public_certificate")?.map(|mut files: IdentityFiles| {
            files.resolve_paths(base_directory);
            PublicCertificate::load(&files)
        });
        let public_certificate = public_certificate.transpose()?;
        for path in DERIVED_SETTINGS {
            ensure!(!self.has_setting(path), "`{path}` cannot be set here, since it follows from the other settings");
        }
        let (role, mut node) = (options.get_role(), create_node_config(choose_listen_address(&host, port)));
        if public_certificate.is_some() {
            ensure!(
                !self.has_setting("node.public_identity"),
                "set either `public_certificate` or `node.public_identity`"
            );
            node.public_identity = Some(PublicCertificate::get_copy_paths());
        }
        let mut table = Table::try_from(options.into_config(node)?)?;
        merge_tables(&mut table, self.0);
        let config = RoleConfig::from_table(role, table)?;
        config.check_settings()?;
        let lacks_public_certificate = needs_public_certificate && config.get_node_config().public_identity.is_none();
        Ok(NodePlan { name, role, host, config, public_certificate, lacks_public_certificate })
    }

    /// `path` has one key, or two with a dot between them.
    fn has_setting(&self, path: &str) -> bool {
        match path.split_once('.') {
            Some((table, key)) => self.0.get(table).is_some_and(|table| table.get(key).is_some()),
            None => self.0.contains_key(path),
        }
    }
}

/// Plans each of `tables`, which are the array `array_name` of the file. `plan_node` also receives the index.
pub(super) fn plan_nodes<T>(
    array_name: &str,
    defaults: &Table,
    tables: Vec<Table>,
    plan_node: impl Fn(usize, NodeTable) -> Result<T>,
) -> Result<Vec<T>> {
    let plans = tables.into_iter().enumerate().map(|(index, table)| {
        plan_node(index, NodeTable::new(defaults, table)).with_context(|| format!("{array_name}[{index}]"))
    });
    plans.collect()
}

/// Fails if two of `plans` have the same name, listen on the same port of one host, or if only one has a loopback host.
pub(super) fn check_distinct_nodes(plans: &[NodePlan]) -> Result<()> {
    let list_listeners = |plan: &NodePlan| plan.config.get_node_config().list_listeners();
    for (index, plan) in plans.iter().enumerate() {
        for earlier in &plans[..index] {
            ensure!(earlier.name != plan.name, "two nodes have the name {:?}", plan.name);
            ensure!(
                is_loopback_host(&earlier.host) == is_loopback_host(&plan.host),
                "{} has the host {} and {} has {}, but other machines cannot reach a loopback host",
                earlier.name,
                earlier.host,
                plan.name,
                plan.host
            );
            // Relays on different hosts may share the URL of a load balancer.
            if earlier.host == plan.host && plan.role != Role::Relay {
                let shared = list_listeners(plan).into_iter().find(|&address| {
                    list_listeners(earlier).into_iter().any(|other| do_listeners_overlap(address, other))
                });
                if let Some(address) = shared {
                    bail!("{} and {} both listen on {address} of {}", earlier.name, plan.name, plan.host);
                }
            }
        }
    }
    Ok(())
}

/// An advertised address may belong to a NAT or a load balancer, so a node listens on every interface.
fn choose_listen_address(host: &str, port: u16) -> SocketAddr {
    let address = match host.parse::<IpAddr>() {
        parsed if is_loopback_host(host) => parsed.unwrap_or(Ipv4Addr::LOCALHOST.into()),
        Ok(IpAddr::V6(_)) => Ipv6Addr::UNSPECIFIED.into(),
        _ => Ipv4Addr::UNSPECIFIED.into(),
    };
    SocketAddr::new(address, port)
}

fn merge_tables(base: &mut Table, overrides: Table) {
    for (key, value) in overrides {
        match (base.get_mut(&key), value) {
            (Some(Value::Table(base)), Value::Table(overrides)) => merge_tables(base, overrides),
            (_, value) => drop(base.insert(key, value)),
        }
    }
}
