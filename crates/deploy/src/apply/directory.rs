//! Bringing node directories up to date. Data directories and valid certificates are left alone.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use aws_lc_rs::digest::{SHA256, digest};
use tpir_pir::OperatorId;
use tpir_protocol::deployment::{Deployment, OperatorDescriptor};
use tpir_server_runtime::has_certificate_expired;
use tpir_transport::{Identity, IdentityFiles, Revocations, hash_certificate_key};

use super::Outcome;
use super::node::NodePlan;
use super::public_certificate::is_valid_for_host;
use crate::deployment_file::DeploymentFile;
use crate::file_names::{
    CA_CERTIFICATE, DEPLOYMENT, NODE_CERTIFICATE, NODE_CONFIG, NODE_KEY, PUBLIC_KEY_FILE, RELAY_KEY_DIRECTORY,
    SIGNING_KEY,
};
use crate::files::{FileMode, ProgressMarker, read_certificates_pem, read_text, update_text};
use crate::local::Process;
use crate::{CertificateOptions, Role, RoleConfig, renew_certificate};

const CHECKSUM_BYTES: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Change {
    Created,
    /// The node must restart.
    Settings,
    /// The publisher cannot restart with its Raft log.
    GroupSize,
    /// The node must reload its certificates.
    Certificates,
    /// A running node receives the same from `tpir owner publish`.
    RootDocument,
    None,
}

impl Change {
    pub fn describe(self) -> &'static str {
        match self {
            Self::Created => "created",
            Self::Settings => "changed: restart the node",
            Self::GroupSize => "resized: stop all publishers and delete each raft.redb, as the runbook says",
            Self::RootDocument => "updated: the node needs no restart",
            Self::Certificates => "new certificate: reload the node",
            Self::None => "unchanged",
        }
    }
}

/// One organisation's directories.
pub(super) struct Directories {
    pub key_directory: PathBuf,
    pub nodes_directory: PathBuf,
    /// The previous run wrote files, but did not report what the user must do.
    pub was_interrupted: bool,
}

impl Directories {
    pub fn new(key_directory: PathBuf, nodes_directory: PathBuf) -> Self {
        let was_interrupted = ProgressMarker::new(&nodes_directory).exists();
        Self { key_directory, nodes_directory, was_interrupted }
    }

    /// Until [`Self::update_nodes`] returns, the run counts as interrupted.
    pub fn begin_update(&self) -> Result<()> {
        ProgressMarker::new(&self.nodes_directory).create()
    }

    /// Fails if an update would discard an edit, or take a node to another deployment or an older deployment file.
    /// `file` is `None` if it is yet to be created.
    pub fn check_nodes(&self, plans: &[NodePlan], file: Option<&DeploymentFile>) -> Result<()> {
        for plan in plans {
            let directory = self.nodes_directory.join(&plan.name);
            check_config_file(&directory.join(NODE_CONFIG), plan)?;
            let (ca_path, deployment_path) = (directory.join(CA_CERTIFICATE), directory.join(DEPLOYMENT));
            let key_directory = self.get_key_directory(plan.role);
            ensure!(
                !resolve_links(&self.key_directory)?.starts_with(resolve_links(&directory)?),
                "`key_directory` is inside {}, which is copied to a server; no server may have the CA key",
                directory.display()
            );
            ensure!(
                !ca_path.exists() || key_directory.exists(),
                "{} was created with the keys in {}, which does not exist; restore it",
                directory.display(),
                key_directory.display()
            );
            ensure!(
                !ca_path.exists()
                    || read_certificates_pem(&ca_path).ok()
                        == read_certificates_pem(&key_directory.join(CA_CERTIFICATE)).ok(),
                "{} was created with other keys than those in {}",
                directory.display(),
                key_directory.display()
            );
            if let (Some(file), Some(present)) = (file, DeploymentFile::load_optional(&deployment_path)?) {
                check_succession(&present, file, &directory)?;
            }
        }
        Ok(())
    }

    pub fn update_nodes(
        self,
        plans: &[NodePlan],
        file: &DeploymentFile,
        operator: Option<OperatorId>,
        mut next_steps: Vec<String>,
    ) -> Result<Outcome> {
        self.begin_update()?;
        let mut nodes = Vec::new();
        for plan in plans {
            let directory = self.nodes_directory.join(&plan.name);
            let change = self.update_node(&directory, plan, file)?;
            nodes.push((Process { name: plan.name.clone(), role: plan.role, operator, directory }, change));
        }
        for plan in plans.iter().filter(|plan| plan.config.get_node_config().public_identity.is_none()) {
            // The user may have put the key there, so it is not deleted.
            let path = self.nodes_directory.join(&plan.name).join(PUBLIC_KEY_FILE);
            if path.exists() {
                next_steps.push(format!("{} is no longer used. Delete it, also on the node's host.", path.display()));
            }
        }
        for plan in plans {
            // An absolute path is one on the node's host.
            if let RoleConfig::Relay(config) = &plan.config
                && let Some(page_directory) = config.relay.page_directory.as_ref().filter(|path| path.is_relative())
                && let path = self.nodes_directory.join(&plan.name).join(page_directory)
                && !path.exists()
            {
                next_steps
                    .push(format!("Export the page to {} first. That relay cannot start without it.", path.display()));
            }
        }
        for entry in fs::read_dir(&self.nodes_directory)? {
            let path = entry?.path();
            if path.join(NODE_CONFIG).exists() && nodes.iter().all(|(process, _)| process.directory != path) {
                next_steps.push(describe_unlisted_node(&path));
            }
        }
        ProgressMarker::new(&self.nodes_directory).remove()?;
        Ok(Outcome { nodes_directory: self.nodes_directory, nodes, next_steps })
    }

    fn get_key_directory(&self, role: Role) -> PathBuf {
        if role == Role::Relay { self.key_directory.join(RELAY_KEY_DIRECTORY) } else { self.key_directory.clone() }
    }

    /// Writes `config.toml` last, so that a directory with that file is complete.
    fn update_node(&self, directory: &Path, plan: &NodePlan, file: &DeploymentFile) -> Result<Change> {
        let (key_directory, is_new) = (self.get_key_directory(plan.role), !directory.join(NODE_CONFIG).exists());
        fs::create_dir_all(directory).with_context(|| format!("cannot create {}", directory.display()))?;
        let update_file = |name: &str, text: &str, mode: FileMode| update_text(&directory.join(name), text, mode);
        update_file(CA_CERTIFICATE, &read_certificates_pem(&key_directory.join(CA_CERTIFICATE))?, FileMode::Public)?;
        let former = DeploymentFile::load_optional(&directory.join(DEPLOYMENT))?.map(|former| former.deployment);
        let has_new_deployment = update_file(DEPLOYMENT, &file.format_text()?, FileMode::Public)?;
        let mut has_new_settings = former.as_ref().is_none_or(|former| needs_restart(former, &file.deployment));
        let is_resized = plan.role == Role::Publisher
            && former.is_some_and(|former| former.publishers.len() != file.deployment.publishers.len());
        if plan.role == Role::Publisher {
            let signing_key = read_text(&key_directory.join(SIGNING_KEY))?;
            has_new_settings |= update_file(SIGNING_KEY, &signing_key, FileMode::Secret)?;
        }
        let mut has_new_certificate = !has_usable_certificate(directory, plan, &Revocations::from(&file.deployment));
        if has_new_certificate {
            let (host_names, validity_days) = (vec![plan.host.clone()], CertificateOptions::DEFAULT_VALIDITY_DAYS);
            renew_certificate(directory, &CertificateOptions { key_directory, host_names, validity_days })?;
        }
        if let Some(certificate) = &plan.public_certificate {
            has_new_certificate |= certificate.update_copies(directory)?;
        }
        let settings = toml::to_string(&plan.config)?;
        has_new_settings |= update_file(NODE_CONFIG, &(format_header(&settings) + &settings), FileMode::Public)?;
        let changes = [
            (is_new, Change::Created),
            (is_resized, Change::GroupSize),
            (has_new_settings || self.was_interrupted, Change::Settings),
            (has_new_certificate, Change::Certificates),
            (has_new_deployment, Change::RootDocument),
        ];
        Ok(changes.into_iter().find_map(|(applies, change)| applies.then_some(change)).unwrap_or(Change::None))
    }
}

/// Only a publisher's directory has a signing key.
fn describe_unlisted_node(directory: &Path) -> String {
    let step = if directory.join(SIGNING_KEY).exists() {
        "Its data directory may hold the only copy of the edit history, so keep that until every listed publisher is \
         ready and `tpir history` shows no gap. Follow \"Change the publisher group\" in the runbook."
    } else {
        "Stop that node. Keep this directory until its certificates are revoked or have expired."
    };
    format!("The file does not list {}. {step}", directory.display())
}

/// Returns whether `current` differs from `former` in more than what running nodes learn from a root document.
fn needs_restart(former: &Deployment, current: &Deployment) -> bool {
    let operators = former.operators.iter().zip(&current.operators).map(|(former, current)| OperatorDescriptor {
        mirror_address: former.mirror_address.clone(),
        ca_certificate_pem: former.ca_certificate_pem.clone(),
        ..current.clone()
    });
    let (publisher_key, root_chain) = (current.publisher_key, current.root_chain.clone());
    *current != Deployment { publisher_key, root_chain, operators: operators.collect(), ..former.clone() }
}

/// Returns the absolute form of `path`, with the links and each `..` of its existing part resolved.
fn resolve_links(path: &Path) -> Result<PathBuf> {
    let path = std::path::absolute(path)?;
    let resolve = |ancestor: &Path| Some(ancestor.canonicalize().ok()?.join(path.strip_prefix(ancestor).ok()?));
    path.ancestors().find_map(resolve).with_context(|| format!("cannot resolve {}", path.display()))
}

/// Fails unless `file` may replace `present`, which is in the node directory `directory`.
fn check_succession(present: &DeploymentFile, file: &DeploymentFile, directory: &Path) -> Result<()> {
    let directory = directory.display();
    ensure!(present.deployment.table_id == file.deployment.table_id, "{directory} belongs to another deployment");
    let [present_serial, serial] = [present, file].map(|file| file.deployment.root_chain.get_claimed_serial());
    ensure!(
        present_serial <= serial,
        "the deployment file has root document {serial}, but {directory} already has {present_serial}"
    );
    ensure!(
        (present_serial, present.revision) <= (serial, file.revision) || present.deployment == file.deployment,
        "the deployment file is older than that of {directory}: its `# Revision` is {}, not at least {}",
        file.revision,
        present.revision
    );
    Ok(())
}

/// Only a relay is verified under its host.
fn has_usable_certificate(directory: &Path, plan: &NodePlan, revocations: &Revocations) -> bool {
    let files =
        IdentityFiles { certificate_file: directory.join(NODE_CERTIFICATE), key_file: directory.join(NODE_KEY) };
    Identity::load(&files).map(|identity| identity.get_leaf_certificate()).is_ok_and(|certificate| {
        has_certificate_expired(&certificate).is_ok_and(|has_expired| !has_expired)
            && hash_certificate_key(&certificate).is_ok_and(|key| !revocations.contains(&key))
            && (plan.role != Role::Relay || is_valid_for_host(&certificate, &plan.host))
    })
}

/// The checksum shows whether `settings` have been edited since.
fn format_header(settings: &str) -> String {
    let checksum = hex::encode(&digest(&SHA256, settings.as_bytes()).as_ref()[..CHECKSUM_BYTES]);
    format!("# Generated from the organisation's file; change that instead. Checksum: {checksum}\n")
}

/// Accepts a file that is absent, is as it was generated, or already has the planned settings.
fn check_config_file(path: &Path, plan: &NodePlan) -> Result<()> {
    if !path.exists() {
        return Ok(());
    }
    let text = read_text(path)?;
    let is_unedited = text.split_once('\n').is_some_and(|(_, settings)| text.starts_with(&format_header(settings)));
    let normalize_settings = || anyhow::Ok(toml::to_string(&RoleConfig::from_table(plan.role, text.parse()?)?)?);
    ensure!(
        is_unedited || normalize_settings().ok() == Some(toml::to_string(&plan.config)?),
        "{} has settings that did not come from this file. Move them into it, and delete that {NODE_CONFIG}",
        path.display()
    );
    Ok(())
}
