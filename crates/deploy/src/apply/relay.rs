//! The relays of the owner's file.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::path::Path;
use std::slice;

use anyhow::{Result, ensure};
use toml::Table;
use ureq::http::Uri;

use super::node::{NodePlan, plan_nodes};
use super::public_certificate::check_public_certificates;
use crate::addresses::{is_loopback_host, parse_url_host};
use crate::{RelaySettings, RoleConfig, RoleOptions};

const HTTPS_PORT: u16 = 443;

/// Returns the plan and the URL of each of `tables`. `base_directory` holds the owner's file.
pub(super) fn plan_relays(
    defaults: &Table,
    tables: Vec<Table>,
    base_directory: &Path,
) -> Result<(Vec<NodePlan>, Vec<String>)> {
    let relays = plan_nodes("relays", defaults, tables, |_, mut table| {
        let (name, url): (String, String) = (table.take_required("name")?, table.take_required("url")?);
        let shares_url = table.take_optional("shares_url")?.unwrap_or(false);
        let url = url.trim_end_matches('/').to_owned();
        let address = (parse_url_host(&url)?, url.parse::<Uri>()?.port_u16().unwrap_or(HTTPS_PORT));
        let plan = table.into_plan(name, RoleOptions::Relay(RelaySettings::default()), address, base_directory)?;
        check_public_certificates(slice::from_ref(&plan), slice::from_ref(&url))?;
        check_local_proxy(&plan)?;
        Ok((plan, url, shares_url))
    })?;
    for (plan, url, shares_url) in &relays {
        ensure!(
            *shares_url || relays.iter().filter(|(_, other_url, _)| other_url == url).count() == 1,
            "{} has the url of another relay, {url}. Correct it, or set `shares_url = true` for each relay among which a \
             load balancer or DNS distributes that URL's readers",
            plan.name
        );
    }
    Ok(relays.into_iter().map(|(plan, url, _)| (plan, url)).unzip())
}

/// Fails if a relay for other hosts has a loopback listener, but does not trust a proxy on its own host. Every reader would
/// then have a loopback address, to which no limit applies.
fn check_local_proxy(plan: &NodePlan) -> Result<()> {
    let RoleConfig::Relay(config) = &plan.config else { return Ok(()) };
    let listeners = [Some(config.node.listen), config.node.plaintext_listen].into_iter().flatten();
    for listener in listeners.filter(|listener| listener.ip().is_loopback() && !is_loopback_host(&plan.host)) {
        let (proxy_address, prefix_length) = match listener.ip() {
            IpAddr::V4(_) => (IpAddr::from(Ipv4Addr::LOCALHOST), Ipv4Addr::BITS),
            IpAddr::V6(_) => (IpAddr::from(Ipv6Addr::LOCALHOST), Ipv6Addr::BITS),
        };
        ensure!(
            config.relay.proxy.iter().flat_map(|proxy| &proxy.networks).any(|network| network.contains(&proxy_address)),
            "{} listens on {listener}, which readers can reach only through a proxy, and would limit none of them. Add \
             {proxy_address}/{prefix_length} to `relay.proxy.networks`, and set `relay.proxy.client_address`",
            plan.name
        );
    }
    Ok(())
}
