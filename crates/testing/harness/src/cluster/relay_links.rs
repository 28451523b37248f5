//! Routes the links from relays to scan servers through the harness's network.

use std::collections::HashMap;
use std::fs;

use anyhow::{Context, Result};
use tpir_deploy::Role;
use tpir_files::load_toml;
use tpir_protocol::deployment::Deployment;

use super::TestCluster;

impl TestCluster {
    /// Returns the indices of the relays. It is empty for a cluster whose readers take the direct path.
    pub fn find_relays(&self) -> Vec<usize> {
        (0..self.nodes.len()).filter(|&index| self.nodes[index].layout.role == Role::Relay).collect()
    }

    /// A relay also links to every address that a scan server advertises, so each advertises its forwarder. All relays
    /// share that forwarder, and count as the first one in the network's rules.
    pub(super) async fn route_relay_links(&mut self) -> Result<()> {
        let relays = self.find_relays();
        let Some(&source) = relays.first() else { return Ok(()) };
        let mut forwarders = HashMap::new();
        for (target, node) in self.nodes.iter().enumerate().filter(|(_, node)| node.layout.role == Role::Scan) {
            let address = self.network.add_link(source, target, node.get_address()).await?;
            let mut config: toml::Table = load_toml(&node.layout.get_config_file())?;
            let settings = config.entry("scan").or_insert_with(|| toml::Table::new().into()).as_table_mut();
            let settings = settings.context("`scan` is not a table")?;
            settings.insert("public_address".into(), address.clone().into());
            settings.insert("peer_address".into(), node.get_address().to_string().into());
            fs::write(node.layout.get_config_file(), toml::to_string(&config)?)?;
            forwarders.insert(node.get_address().to_string(), address);
        }
        for index in relays {
            let path = &self.nodes[index].config.get_node_config().deployment_file;
            let mut deployment: Deployment = load_toml(path)?;
            for endpoint in deployment.operators.iter_mut().flat_map(|operator| &mut operator.endpoints) {
                *endpoint = forwarders[endpoint].clone();
            }
            fs::write(path, toml::to_string(&deployment)?)?;
        }
        self.client_routes.bypass_forwarders(forwarders.into_iter().map(|(server, forwarder)| (forwarder, server)));
        Ok(())
    }
}
