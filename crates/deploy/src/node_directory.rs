//! A node directory: one node's configuration, certificate and deployment file. Its paths are relative, so it can be
//! created beside the CA key and copied to the node's host.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use tpir_protocol::browser_url::{is_loopback_url, parse_host};
use tpir_protocol::deployment::Deployment;
use tpir_server_runtime::NodeConfig;
use tpir_transport::IdentityFiles;

use crate::addresses::parse_advertised_address;
use crate::apply::public_certificate::PublicCertificate;
use crate::authority::IssuedIdentity;
use crate::file_names::{
    CA_CERTIFICATE, DEPLOYMENT, NODE_CERTIFICATE, NODE_CONFIG, NODE_KEY, PREVIOUS_CERTIFICATE, RELAY_KEY_DIRECTORY,
    SIGNING_KEY,
};
use crate::files::{FileMode, create_empty_directory, read_certificates_pem, read_text, write_text, write_toml};
use crate::keys::{load_expected_authority, write_identity};
use crate::revocation::format_possession_proof;
use crate::root::read_valid_signing_key;
use crate::{CertificateOptions, Role, RoleConfig, RoleOptions};

pub struct NodeOptions {
    pub role: RoleOptions,
    pub certificate: CertificateOptions,
    /// The deployment file to copy.
    pub deployment_file: PathBuf,
    pub listen: SocketAddr,
    pub metrics_listen: Option<SocketAddr>,
    pub plaintext_listen: Option<SocketAddr>,
    /// The certificate from a public CA, which is checked and copied.
    pub public_certificate: Option<IdentityFiles>,
    /// Whether browsers connect to a scan server's TLS listener if its operator has browser URLs.
    pub needs_public_certificate: bool,
}

/// Creates `directory`, which must be absent or empty. Does not create the node's data directory.
pub fn create_node_directory(directory: &Path, options: NodeOptions) -> Result<()> {
    let deployment: Deployment = tpir_files::load_toml(&options.deployment_file)?;
    let is_publisher = options.role.get_role() == Role::Publisher;
    let identity = match options.role.get_role() {
        Role::Publisher => {
            issue_identity(&options.certificate, &[&deployment.owner_ca_certificate_pem], "the deployment's owner")
        }
        Role::Mirror | Role::Scan => {
            let authorities: Vec<_> =
                deployment.operators.iter().map(|operator| &*operator.ca_certificate_pem).collect();
            issue_identity(&options.certificate, &authorities, "an operator in the deployment file")
        }
        Role::Relay => {
            let authority = deployment.relay_ca_certificate_pem.as_deref();
            let authority =
                authority.context("the deployment file has no relays; run `tpir owner set-relays` first")?;
            let holder =
                format!("the relays, whose keys are in the subdirectory `{RELAY_KEY_DIRECTORY}` of the owner's");
            issue_identity(&add_relay_hosts(&options.certificate, &deployment), &[authority], &holder)
        }
    }?;
    let signing_key =
        is_publisher.then(|| read_valid_signing_key(&options.certificate.key_directory, &deployment)).transpose()?;
    if let RoleOptions::Publisher { replica_index, .. } = options.role {
        let replica_count = deployment.publishers.len();
        ensure!(replica_index < replica_count, "replica index {replica_index} must be below {replica_count}");
    }
    let public_certificate = options.public_certificate.as_ref().map(PublicCertificate::load).transpose()?;
    let config = options.role.into_config(NodeConfig {
        metrics_listen: options.metrics_listen,
        plaintext_listen: options.plaintext_listen,
        public_identity: public_certificate.as_ref().map(|_| PublicCertificate::get_copy_paths()),
        ..create_node_config(options.listen)
    })?;
    let ca_certificate_pem = read_certificates_pem(&options.certificate.key_directory.join(CA_CERTIFICATE))?;
    if let (RoleConfig::Scan(config), true) = (&config, options.needs_public_certificate) {
        let operators =
            deployment.operators.iter().filter(|operator| operator.ca_certificate_pem == ca_certificate_pem);
        let urls = operators.flat_map(|operator| &operator.browser_urls);
        let address = config.scan.public_address.as_deref().context("the scan server advertises no address")?;
        check_scan_certificate(public_certificate.as_ref(), address, urls)?;
    }

    create_empty_directory(directory)?;
    if let Some(certificate) = public_certificate {
        certificate.update_copies(directory)?;
    }
    write_identity(directory, &identity)?;
    if let Some(signing_key) = signing_key {
        write_text(&directory.join(SIGNING_KEY), &signing_key, FileMode::Secret)?;
    }
    write_text(&directory.join(CA_CERTIFICATE), &ca_certificate_pem, FileMode::Public)?;
    write_toml(&directory.join(DEPLOYMENT), &deployment, FileMode::Public)?;
    write_toml(&directory.join(NODE_CONFIG), &config, FileMode::Public)
}

/// Fails if a browser that reaches the scan server with `address` at one of `urls` would reject its certificate.
fn check_scan_certificate<'a>(
    certificate: Option<&PublicCertificate>,
    address: &str,
    urls: impl Iterator<Item = &'a String>,
) -> Result<()> {
    // The loopback URLs of a local cluster have no public certificate.
    let url_hosts = Vec::from_iter(urls.filter(|url| !is_loopback_url(url)).filter_map(|url| parse_host(url)));
    let Some(first_host) = url_hosts.first() else { return Ok(()) };
    let certificate = certificate.with_context(|| {
        format!(
            "browsers that reach this scan server at {first_host} need a public certificate. Pass --public-certificate and \
             --public-certificate-key, or --no-public-certificate if no browser connects to its TLS listener"
        )
    })?;
    certificate.check_hosts("this scan server", &parse_advertised_address(address)?.0, &url_hosts)
}

/// Returns the `[node]` table that names the files of a node directory.
pub(crate) fn create_node_config(listen: SocketAddr) -> NodeConfig {
    let identity_files = IdentityFiles { certificate_file: NODE_CERTIFICATE.into(), key_file: NODE_KEY.into() };
    NodeConfig::new(listen, DEPLOYMENT.into(), identity_files)
}

/// Replaces the key and certificate in a node directory. A running node loads them on SIGHUP. The old certificate
/// is added to those that are kept for revocation, since the node may still use any of them.
pub fn renew_certificate(directory: &Path, options: &CertificateOptions) -> Result<()> {
    let ca_certificate_pem = read_certificates_pem(&directory.join(CA_CERTIFICATE))?;
    let deployment = tpir_files::load_toml::<Deployment>(&directory.join(DEPLOYMENT)).ok();
    let relay_deployment =
        deployment.filter(|deployment| deployment.relay_ca_certificate_pem.as_ref() == Some(&ca_certificate_pem));
    let options = relay_deployment.map_or_else(|| options.clone(), |deployment| add_relay_hosts(options, &deployment));
    let identity = issue_identity(&options, &[&ca_certificate_pem], "this node's organisation")?;
    let [current_path, previous_path] = [NODE_CERTIFICATE, PREVIOUS_CERTIFICATE].map(|name| directory.join(name));
    let previous = if previous_path.exists() { read_text(&previous_path)? } else { String::new() };
    // A damaged certificate would make the others in the file unreadable.
    if let Ok(current) = read_certificates_pem(&current_path) {
        let proof = format_possession_proof(&current_path).unwrap_or_default();
        write_text(&previous_path, &(current + &proof + &previous), FileMode::Public)?;
    }
    write_identity(directory, &identity)
}

/// A native client verifies a relay without a public certificate under the host of its URL.
fn add_relay_hosts(options: &CertificateOptions, deployment: &Deployment) -> CertificateOptions {
    let relay_hosts = deployment.relay_urls.iter().filter_map(|url| parse_host(url));
    let host_names = BTreeSet::from_iter(options.host_names.iter().cloned().chain(relay_hosts));
    CertificateOptions { host_names: host_names.into_iter().collect(), ..options.clone() }
}

fn issue_identity(
    options: &CertificateOptions,
    expected_authorities: &[&str],
    expected_holder: &str,
) -> Result<IssuedIdentity> {
    let authority = load_expected_authority(&options.key_directory, expected_authorities, expected_holder)?;
    authority.issue_identity(&options.host_names, options.validity_days)
}
