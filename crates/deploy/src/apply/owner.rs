//! The owner's file.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use toml::Table;
use tpir_files::{ResolvePaths, resolve_path};
use tpir_protocol::deployment::{Deployment, OperatorDescriptor};
use ureq::http::Uri;

use super::directory::Directories;
use super::node::{NodePlan, check_distinct_nodes, plan_nodes};
use super::public_certificate::check_public_certificates;
use super::{Outcome, get_default_key_directory, get_default_nodes_directory, remove_duplicates};
use crate::addresses::{
    check_separate_hosts, list_operator_parties, list_owner_hosts, parse_advertised_address, parse_url_host,
};
use crate::file_names::{CLIENT_CONFIG, DEPLOYMENT, ROOT_KEY};
use crate::owner::{check_operator_ids, set_publishers, validate_deployment};
use crate::{RelaySettings, RoleOptions, RootSigner, create_owner, set_relay_urls, update_deployment};

/// Fewer replicas stop edits as soon as one of them is down.
const MIN_PUBLISHER_COUNT: usize = 3;
const HTTPS_PORT: u16 = 443;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct OwnerFile {
    #[serde(default = "get_default_key_directory")]
    key_directory: PathBuf,
    #[serde(default = "get_default_nodes_directory")]
    nodes_directory: PathBuf,
    descriptors: Vec<PathBuf>,
    #[serde(default)]
    allows_few_publishers: bool,
    #[serde(default)]
    publisher_defaults: Table,
    publishers: Vec<Table>,
    #[serde(default)]
    relay_defaults: Table,
    #[serde(default)]
    relays: Vec<Table>,
}

struct OwnerPlan {
    publishers: Vec<String>,
    relay_urls: Vec<String>,
    /// In the order of their ids.
    operators: Vec<OperatorDescriptor>,
    nodes: Vec<NodePlan>,
}

impl ResolvePaths for OwnerFile {
    fn resolve_paths(&mut self, base_directory: &Path) {
        for path in self.descriptors.iter_mut().chain([&mut self.key_directory, &mut self.nodes_directory]) {
            resolve_path(path, base_directory);
        }
    }
}

/// Creates or updates the keys, the public files and the node directories. Changed descriptors need `root_key_file`, so that
/// an outdated file never reinstates an operator unnoticed. A mistake in the file changes nothing.
pub fn apply_owner_file(path: &Path, root_key_file: Option<&Path>) -> Result<Outcome> {
    let file: OwnerFile = tpir_files::load_settings(path)?;
    let directories =
        Directories { key_directory: file.key_directory.clone(), nodes_directory: file.nodes_directory.clone() };
    let plan = plan_owner(file, path.parent().unwrap_or(Path::new("")))
        .with_context(|| format!("cannot apply {}", path.display()))?;
    let deployment_file = directories.key_directory.join(DEPLOYMENT);
    let former = deployment_file.exists().then(|| tpir_files::load_toml(&deployment_file)).transpose()?;
    directories.check_nodes(&plan.nodes, former.as_ref())?;

    let key_directory = &directories.key_directory;
    let mut next_steps = match &former {
        Some(former) => update_keys(key_directory, &plan, former, root_key_file)?,
        None => {
            create_owner(key_directory, plan.publishers.clone(), plan.operators.clone())?;
            vec![format!("Move {} offline.", key_directory.join(ROOT_KEY).display())]
        }
    };
    if former.as_ref().map_or(&[][..], |former| &former.relay_urls) != plan.relay_urls {
        set_relay_urls(key_directory, &plan.relay_urls)?;
    }
    let deployment: Deployment = tpir_files::load_toml(&deployment_file)?;
    if former.as_ref() != Some(&deployment) {
        next_steps.push(format!(
            "Send {} to the operators. Publish {} once the nodes run.",
            deployment_file.display(),
            key_directory.join(CLIENT_CONFIG).display()
        ));
    }
    directories.update_nodes(&plan.nodes, &deployment, None, next_steps)
}

fn plan_owner(file: OwnerFile, base_directory: &Path) -> Result<OwnerPlan> {
    let publisher_count = file.publishers.len();
    ensure!(publisher_count > 0, "`publishers` is empty");
    ensure!(
        publisher_count >= MIN_PUBLISHER_COUNT || file.allows_few_publishers,
        "with only {publisher_count} of the {MIN_PUBLISHER_COUNT} or more publishers that a deployment needs, edits stop \
         whenever one is down. Add publishers, or set `allows_few_publishers = true`"
    );
    let publishers =
        plan_nodes("publishers", &file.publisher_defaults, file.publishers, |replica_index, mut table| {
            let address: String = table.take_required("address")?;
            let (name, options) =
                (format!("publisher-{replica_index}"), RoleOptions::Publisher { replica_index, data_directory: None });
            Ok((table.into_plan(name, options, parse_advertised_address(&address)?, base_directory)?, address))
        })?;
    let relays = plan_nodes("relays", &file.relay_defaults, file.relays, |_, mut table| {
        let (name, url): (String, String) = (table.take_required("name")?, table.take_required("url")?);
        let url = url.trim_end_matches('/').to_owned();
        let address = (parse_url_host(&url)?, url.parse::<Uri>()?.port_u16().unwrap_or(HTTPS_PORT));
        let plan = table.into_plan(name, RoleOptions::Relay(RelaySettings::default()), address, base_directory)?;
        check_public_certificates(std::slice::from_ref(&plan), std::slice::from_ref(&url))?;
        Ok((plan, url))
    })?;
    let (mut nodes, publishers): (Vec<_>, Vec<_>) = publishers.into_iter().unzip();
    let (relay_nodes, relay_urls): (Vec<_>, Vec<_>) = relays.into_iter().unzip();
    nodes.extend(relay_nodes);
    check_distinct_nodes(&nodes)?;

    let mut operators: Vec<OperatorDescriptor> =
        file.descriptors.iter().map(|path| tpir_files::load_toml(path)).collect::<Result<_, _>>()?;
    operators.sort_by_key(|operator| operator.id);
    check_operator_ids(&operators)?;
    let mut parties = list_operator_parties(operators.iter())?;
    parties.push(("the owner".into(), list_owner_hosts(&publishers, &relay_urls)?));
    for (index, party) in parties.iter().enumerate() {
        check_separate_hosts(party, &parties[index + 1..])?;
    }
    Ok(OwnerPlan { publishers, relay_urls: remove_duplicates(relay_urls), operators, nodes })
}

/// Changes the operators and the publishers of `former` to those of `plan`, and returns the user's next steps.
fn update_keys(
    key_directory: &Path,
    plan: &OwnerPlan,
    former: &Deployment,
    root_key_file: Option<&Path>,
) -> Result<Vec<String>> {
    validate_deployment(&Deployment {
        publishers: plan.publishers.clone(),
        relay_urls: plan.relay_urls.clone(),
        operators: plan.operators.clone(),
        ..former.clone()
    })?;
    let changes = plan.operators.iter().zip(&former.operators).filter(|(new, old)| new != old).map(|(new, old)| {
        let kind = if new.ca_certificate_pem == old.ca_certificate_pem { "a new descriptor" } else { "other keys" };
        format!("operator {} has {kind}", new.id)
    });
    let (changes, mut next_steps) = (Vec::from_iter(changes).join(", "), Vec::new());
    if !changes.is_empty() {
        ensure!(root_key_file.is_some(), "{changes}; if that is intended, sign it with --root-key");
        let serial = update_deployment(RootSigner::open(key_directory, root_key_file)?, plan.operators.clone())?;
        let keys = key_directory.display();
        next_steps.push(format!("Signed root document {serial}: {changes}. Run `tpir owner publish --keys {keys}`."));
    }
    if plan.publishers != former.publishers {
        set_publishers(key_directory, plan.publishers.clone())?;
        next_steps.push("The publishers have changed. Follow \"Change the publisher group\" in the runbook.".into());
    }
    Ok(next_steps)
}
