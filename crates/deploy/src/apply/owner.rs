//! The owner's file.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use toml::Table;
use tpir_files::{ResolvePaths, resolve_path};
use tpir_protocol::deployment::{Deployment, OperatorDescriptor};

use super::directory::Directories;
use super::node::{NodePlan, check_distinct_nodes, plan_nodes};
use super::relay::plan_relays;
use super::{Outcome, get_default_key_directory, get_default_nodes_directory, remove_duplicates};
use crate::addresses::{check_separate_hosts, list_operator_parties, list_owner_hosts, parse_advertised_address};
use crate::deployment_file::DeploymentFile;
use crate::file_names::{CLIENT_CONFIG, DEPLOYMENT, NODE_CONFIG, ROOT_KEY};
use crate::files::ProgressMarker;
use crate::owner::{
    check_descriptor_changes, check_operator_ids, describe_descriptor_change, set_publishers, validate_deployment,
};
use crate::root::{complete_signing_key_rotation, read_valid_signing_key, write_derived_files};
use crate::{RoleOptions, RootSigner, create_owner, load_descriptor, set_relay_urls, update_deployment};

/// Fewer replicas stop edits as soon as one of them is down.
const MIN_PUBLISHER_COUNT: usize = 3;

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
    /// The publishers, and then the relays.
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
    let directories = Directories::new(file.key_directory.clone(), file.nodes_directory.clone());
    let plan = plan_owner(file, path.parent().unwrap_or(Path::new("")))
        .with_context(|| format!("cannot apply {}", path.display()))?;
    let deployment_file = directories.key_directory.join(DEPLOYMENT);
    let former = DeploymentFile::load_optional(&deployment_file)?;
    directories.check_nodes(&plan.nodes, former.as_ref())?;
    let former = former.map(|former| former.deployment);

    let key_directory = &directories.key_directory;
    let is_first_run = !directories.nodes_directory.exists();
    match &former {
        Some(former) => update_keys(&directories, &plan, former, root_key_file)?,
        None => create_owner(key_directory, plan.publishers.clone(), plan.operators.clone())?,
    }
    directories.begin_update()?;
    ProgressMarker::new(key_directory).remove()?;
    if former.as_ref().map_or(&[][..], |former| &former.relay_urls) != plan.relay_urls {
        set_relay_urls(key_directory, &plan.relay_urls)?;
    }
    let current = DeploymentFile::load(&deployment_file)?;
    let deployment = &current.deployment;
    let document = deployment.verify_root()?;
    let has_new_client_config = write_derived_files(key_directory, deployment, &document)?;

    let (mut next_steps, root_key_path) = (Vec::new(), key_directory.join(ROOT_KEY));
    if root_key_path.exists() {
        next_steps.push(format!("Move {} offline.", root_key_path.display()));
    }
    let publish_step = format!("Run `tpir owner publish --keys {}`.", key_directory.display());
    let changes = former.as_ref().map(|former| describe_operator_changes(&plan, former)).unwrap_or_default();
    if !changes.is_empty() {
        next_steps.push(format!("Signed root document {}: {changes}. {publish_step}", document.serial));
    } else if directories.was_interrupted && document.serial > 1 {
        next_steps
            .push(format!("An interrupted run may have signed root document {}. {publish_step}", document.serial));
    }
    let runbook_step = "\"Change the publisher group\" in the runbook";
    if former.as_ref().is_some_and(|former| former.publishers != plan.publishers) {
        next_steps.push(format!("The publishers have changed. Follow {runbook_step}."));
    } else if directories.was_interrupted {
        next_steps.push(format!("If the interrupted run changed the publishers, follow {runbook_step}."));
    }
    if is_first_run || directories.was_interrupted || has_new_client_config || former.as_ref() != Some(deployment) {
        next_steps.push(format!(
            "Send {} to the operators. Publish {} once the nodes run.",
            deployment_file.display(),
            key_directory.join(CLIENT_CONFIG).display()
        ));
    }
    directories.update_nodes(&plan.nodes, &current, None, next_steps)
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
            let name = table.take_optional("name")?.unwrap_or_else(|| format!("publisher-{replica_index}"));
            let options = RoleOptions::Publisher { replica_index, data_directory: None };
            Ok((table.into_plan(name, options, parse_advertised_address(&address)?, base_directory)?, address))
        })?;
    let (relay_nodes, relay_urls) = plan_relays(&file.relay_defaults, file.relays, base_directory)?;
    let (mut nodes, publishers): (Vec<_>, Vec<_>) = publishers.into_iter().unzip();
    nodes.extend(relay_nodes);
    check_distinct_nodes(&nodes)?;

    let mut operators: Vec<OperatorDescriptor> =
        file.descriptors.iter().map(|path| load_descriptor(path)).collect::<Result<_>>()?;
    operators.sort_by_key(|operator| operator.id);
    check_operator_ids(&operators)?;
    let mut parties = list_operator_parties(operators.iter())?;
    parties.push(("the owner".into(), list_owner_hosts(&publishers, &relay_urls)?));
    for (index, party) in parties.iter().enumerate() {
        check_separate_hosts(party, &parties[index + 1..])?;
    }
    Ok(OwnerPlan { publishers, relay_urls: remove_duplicates(relay_urls), operators, nodes })
}

/// Changes the operators and the publishers of `former` to those of `plan`.
fn update_keys(
    directories: &Directories,
    plan: &OwnerPlan,
    former: &Deployment,
    root_key_file: Option<&Path>,
) -> Result<()> {
    validate_deployment(&Deployment {
        publishers: plan.publishers.clone(),
        relay_urls: plan.relay_urls.clone(),
        operators: plan.operators.clone(),
        ..former.clone()
    })?;
    check_remaining_publishers(&directories.nodes_directory, plan, &former.publishers)?;
    check_descriptor_changes(&former.operators, &plan.operators)?;
    let (key_directory, changes) = (&directories.key_directory, describe_operator_changes(plan, former));
    complete_signing_key_rotation(key_directory, &former.verify_root()?)?;
    read_valid_signing_key(key_directory, former)?;
    ensure!(changes.is_empty() || root_key_file.is_some(), "{changes}; if that is intended, sign it with --root-key");
    let signer = (!changes.is_empty()).then(|| RootSigner::open(key_directory, root_key_file)).transpose()?;
    directories.begin_update()?;
    if let Some(signer) = signer {
        update_deployment(signer, plan.operators.clone())?;
    }
    if plan.publishers != former.publishers {
        set_publishers(key_directory, plan.publishers.clone())?;
    }
    Ok(())
}

/// Returns an empty string if `plan` has the operators of `former`.
fn describe_operator_changes(plan: &OwnerPlan, former: &Deployment) -> String {
    let changes =
        plan.operators.iter().zip(&former.operators).filter_map(|(new, old)| describe_descriptor_change(old, new));
    Vec::from_iter(changes).join(", ")
}

/// Fails if a publisher that keeps its address gets another directory, whose name also locates its state on its host, or
/// another index in a group of the same size, whose Raft state is kept.
fn check_remaining_publishers(nodes_directory: &Path, plan: &OwnerPlan, former_addresses: &[String]) -> Result<()> {
    for (index, (address, node)) in plan.publishers.iter().zip(&plan.nodes).enumerate() {
        let Some(former_index) = former_addresses.iter().position(|former| former == address) else { continue };
        ensure!(
            index == former_index || plan.publishers.len() != former_addresses.len(),
            "the index of {address} in `publishers` would change from {former_index} to {index}; restore the order"
        );
        let former_names = list_publisher_names(nodes_directory, former_addresses, former_index);
        if let Some(former_name) = former_names.first() {
            ensure!(
                former_names.contains(&node.name),
                "the directory of {address} would change from {former_name} to {}; set `name = {former_name:?}` in its entry",
                node.name
            );
        }
    }
    Ok(())
}

/// Returns the names of the node directories that were generated for replica `replica_index` of the group `addresses`.
fn list_publisher_names(nodes_directory: &Path, addresses: &[String], replica_index: usize) -> Vec<String> {
    let is_replica = |directory: &Path| {
        let config = tpir_files::load_toml::<tpir_publisher::Config>(&directory.join(NODE_CONFIG));
        config.is_ok_and(|config| config.replica_index == replica_index)
            && tpir_files::load_toml::<Deployment>(&directory.join(DEPLOYMENT))
                .is_ok_and(|file| file.publishers == addresses)
    };
    let entries = fs::read_dir(nodes_directory).into_iter().flatten().flatten();
    entries.filter(|entry| is_replica(&entry.path())).filter_map(|entry| entry.file_name().into_string().ok()).collect()
}
