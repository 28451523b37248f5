//! An operator's file.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use toml::Table;
use tpir_files::{ResolvePaths, resolve_path};
use tpir_pir::OperatorId;
use tpir_protocol::deployment::{Deployment, OperatorDescriptor};
use tpir_protocol::feed::Shard;

use super::directory::Directories;
use super::node::{NodePlan, NodeTable, check_distinct_nodes, plan_nodes};
use super::public_certificate::check_public_certificates;
use super::{Outcome, get_default_key_directory, get_default_nodes_directory, remove_duplicates};
use crate::addresses::{
    check_separate_hosts, list_operator_hosts, list_operator_parties, list_owner_hosts, parse_advertised_address,
};
use crate::deployment_file::DeploymentFile;
use crate::file_names::{CA_CERTIFICATE, DEPLOYMENT, DESCRIPTOR};
use crate::files::{FileMode, ProgressMarker, read_certificates_pem, update_toml};
use crate::{OperatorOptions, RoleConfig, RoleOptions, create_operator};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct OperatorFile {
    id: OperatorId,
    name: String,
    #[serde(default = "get_default_key_directory")]
    key_directory: PathBuf,
    #[serde(default = "get_default_nodes_directory")]
    nodes_directory: PathBuf,
    #[serde(default = "get_default_deployment_file")]
    deployment_file: PathBuf,
    /// Default: the addresses of all scan servers.
    endpoints: Option<Vec<String>>,
    #[serde(default)]
    browser_urls: Vec<String>,
    mirror: Table,
    #[serde(default)]
    scan_server_defaults: Table,
    scan_servers: Vec<Table>,
}

fn get_default_deployment_file() -> PathBuf {
    DEPLOYMENT.into()
}

impl ResolvePaths for OperatorFile {
    fn resolve_paths(&mut self, base_directory: &Path) {
        for path in [&mut self.key_directory, &mut self.nodes_directory, &mut self.deployment_file] {
            resolve_path(path, base_directory);
        }
    }
}

/// Creates or updates the keys and the descriptor, and the node directories once the deployment file lists these keys.
/// A mistake in the file changes nothing.
pub fn apply_operator_file(path: &Path) -> Result<Outcome> {
    let file: OperatorFile = tpir_files::load_settings(path)?;
    let (id, deployment_file) = (file.id, file.deployment_file.clone());
    let directories = Directories::new(file.key_directory.clone(), file.nodes_directory.clone());
    let received = deployment_file.exists().then(|| load_deployment(&deployment_file)).transpose()?;
    let deployment = received.as_ref().map(|received| &received.deployment);
    let (options, plans) = plan_operator(file, path.parent().unwrap_or(Path::new("")), deployment)
        .with_context(|| format!("cannot apply {}", path.display()))?;
    directories.check_nodes(&plans, received.as_ref())?;

    let descriptor = update_descriptor(&directories.key_directory, options)?;
    let send_descriptor = format!("Send {} to the owner", directories.key_directory.join(DESCRIPTOR).display());
    let Some(received) = received else {
        let step = format!("{send_descriptor}. Repeat this command once you have {}.", deployment_file.display());
        return Ok(Outcome { nodes_directory: directories.nodes_directory, nodes: Vec::new(), next_steps: vec![step] });
    };
    let listed = received.deployment.get_operator(id);
    ensure!(
        listed.ca_certificate_pem == descriptor.ca_certificate_pem,
        "operator {id} of {} is {:?}, with other keys. {send_descriptor} if you replace it, or correct `id`",
        deployment_file.display(),
        listed.name
    );
    let step =
        (*listed != descriptor).then(|| format!("{send_descriptor}: the deployment file lists another version."));
    directories.update_nodes(&plans, &received, Some(id), step.into_iter().collect())
}

fn load_deployment(path: &Path) -> Result<DeploymentFile> {
    let file = DeploymentFile::load(path)?;
    file.deployment.verify_root().with_context(|| format!("{} has an invalid root chain", path.display()))?;
    Ok(file)
}

fn plan_operator(
    file: OperatorFile,
    base_directory: &Path,
    deployment: Option<&Deployment>,
) -> Result<(OperatorOptions, Vec<NodePlan>)> {
    let plan_mirror = |mut table: NodeTable| {
        let (address, options): (String, _) =
            (table.take_required("address")?, RoleOptions::Mirror { data_directory: None });
        anyhow::Ok((
            table.into_plan("mirror".into(), options, parse_advertised_address(&address)?, base_directory)?,
            address,
        ))
    };
    let (mirror, mirror_address) = plan_mirror(NodeTable::new(&Table::new(), file.mirror)).context("mirror")?;
    let scan_servers = plan_nodes("scan_servers", &file.scan_server_defaults, file.scan_servers, |_, mut table| {
        let (name, address): (String, String) = (table.take_required("name")?, table.take_required("address")?);
        let options = RoleOptions::Scan {
            shard: Shard::WHOLE,
            thread_count: None,
            core_share: None,
            kernel: None,
            device: None,
            advertised_address: Some(address.clone()),
        };
        Ok((table.into_plan(name, options, parse_advertised_address(&address)?, base_directory)?, address))
    })?;
    let (mut plans, scan_addresses): (Vec<_>, Vec<_>) = scan_servers.into_iter().unzip();
    check_shards(&plans)?;
    let endpoints = remove_duplicates(file.endpoints.unwrap_or(scan_addresses));
    ensure!(!endpoints.is_empty(), "`endpoints` is empty");
    let options =
        OperatorOptions { id: file.id, name: file.name, mirror_address, endpoints, browser_urls: file.browser_urls };
    let descriptor = options.clone().into_descriptor(String::new())?;
    check_public_certificates(&plans, &descriptor.browser_urls)?;
    plans.insert(0, mirror);
    check_distinct_nodes(&plans)?;

    if let Some(deployment) = deployment {
        let mut hosts = list_operator_hosts(&descriptor)?;
        hosts.extend(plans.iter().map(|plan| plan.host.clone()));
        let others = deployment.operators.iter().filter(|other| other.id != file.id);
        let mut parties = list_operator_parties(others)?;
        parties.push(("the owner".into(), list_owner_hosts(&deployment.publishers, &deployment.relay_urls)?));
        check_separate_hosts(&(format!("operator {}", file.id), hosts), &parties)?;
    }
    Ok((options, plans))
}

/// Fails unless the scan servers in `plans` together hold the whole matrix.
fn check_shards(plans: &[NodePlan]) -> Result<()> {
    let shards = Vec::from_iter(plans.iter().filter_map(|plan| match &plan.config {
        RoleConfig::Scan(config) => Some((&plan.name, config.scan.shard)),
        _ => None,
    }));
    let &(first_name, Shard { count, .. }) = shards.first().context("`scan_servers` is empty")?;
    for (name, shard) in &shards {
        ensure!(
            shard.is_valid(),
            "shard index {} of {name} must be below the shard count {}",
            shard.index,
            shard.count
        );
        ensure!(shard.count == count, "{first_name} has the shard count {count}, but {name} has {}", shard.count);
    }
    (0..count).try_for_each(|index| {
        ensure!(shards.iter().any(|(_, shard)| shard.index == index), "no scan server has shard {index} of {count}");
        Ok(())
    })
}

/// Generates the keys unless `key_directory` has them.
fn update_descriptor(key_directory: &Path, options: OperatorOptions) -> Result<OperatorDescriptor> {
    let ca_path = key_directory.join(CA_CERTIFICATE);
    if !ca_path.exists() {
        return create_operator(key_directory, options);
    }
    let (descriptor, path) =
        (options.into_descriptor(read_certificates_pem(&ca_path)?)?, key_directory.join(DESCRIPTOR));
    let former = path.exists().then(|| tpir_files::load_toml::<OperatorDescriptor>(&path)).transpose()?;
    let former_id = former.map_or(descriptor.id, |former| former.id);
    ensure!(
        former_id == descriptor.id,
        "the keys in {} are those of operator {former_id}; another id needs another key directory",
        key_directory.display()
    );
    update_toml(&path, &descriptor, FileMode::Public)?;
    ProgressMarker::new(key_directory).remove()?;
    Ok(descriptor)
}
