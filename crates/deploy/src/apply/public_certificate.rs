//! The certificates that nodes present to browsers.

use std::path::Path;

use anyhow::{Result, ensure};
use rustls::client::verify_server_name;
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::server::ParsedCertificate;
use tpir_server_runtime::has_certificate_expired;
use tpir_transport::{Identity, IdentityFiles};

use super::node::NodePlan;
use crate::addresses::parse_url_host;
use crate::file_names::{PUBLIC_CERTIFICATE, PUBLIC_KEY_FILE};
use crate::files::{FileMode, read_certificates_pem, read_key, update_text};

pub(crate) struct PublicCertificate {
    chain_pem: String,
    key_pem: String,
    leaf: CertificateDer<'static>,
}

impl PublicCertificate {
    /// Fails if the certificate has expired, or does not match the key.
    pub fn load(files: &IdentityFiles) -> Result<Self> {
        let leaf = Identity::load(files)?.get_leaf_certificate();
        ensure!(!has_certificate_expired(&leaf)?, "{} has expired", files.certificate_file.display());
        Ok(Self {
            chain_pem: read_certificates_pem(&files.certificate_file)?,
            key_pem: read_key(&files.key_file)?,
            leaf,
        })
    }

    /// Returns the paths of the copies, relative to a node directory.
    pub fn get_copy_paths() -> IdentityFiles {
        IdentityFiles { certificate_file: PUBLIC_CERTIFICATE.into(), key_file: PUBLIC_KEY_FILE.into() }
    }

    /// Returns whether a copy in `node_directory` had to be written.
    pub fn update_copies(&self, node_directory: &Path) -> Result<bool> {
        let has_new_key = update_text(&node_directory.join(PUBLIC_KEY_FILE), &self.key_pem, FileMode::Secret)?;
        Ok(update_text(&node_directory.join(PUBLIC_CERTIFICATE), &self.chain_pem, FileMode::Public)? || has_new_key)
    }

    /// Fails unless it is valid for `node_host` if that is one of `url_hosts`, or otherwise for any of them.
    pub fn check_hosts(&self, node_name: &str, node_host: &String, url_hosts: &[String]) -> Result<()> {
        let expected_hosts = if url_hosts.contains(node_host) { std::slice::from_ref(node_host) } else { url_hosts };
        ensure!(
            expected_hosts.iter().any(|host| is_valid_for_host(&self.leaf, host)),
            "the public certificate of {node_name} is not valid for {}",
            expected_hosts.join(" or ")
        );
        Ok(())
    }
}

pub(super) fn is_valid_for_host(certificate: &CertificateDer, host: &str) -> bool {
    let (Ok(parsed), Ok(name)) = (ParsedCertificate::try_from(certificate), ServerName::try_from(host)) else {
        return false;
    };
    verify_server_name(&parsed, &name).is_ok()
}

/// Fails if a browser that reaches one of `plans` at one of `urls` would reject its certificate. The file does not say
/// which node is behind which URL, so each node must suit some URL, and each URL some node.
pub(super) fn check_public_certificates(plans: &[NodePlan], urls: &[String]) -> Result<()> {
    let urls = Vec::from_iter(urls.iter().filter(|url| url.starts_with("https://")));
    let hosts = urls.iter().map(|url| parse_url_host(url)).collect::<Result<Vec<_>>>()?;
    let Some(first_url) = urls.first() else { return Ok(()) };
    // A certificate that is only on the node's host or on a proxy cannot be checked.
    let may_serve = |plan: &NodePlan, host: &str| {
        plan.public_certificate.as_ref().is_none_or(|certificate| is_valid_for_host(&certificate.leaf, host))
    };
    for plan in plans {
        ensure!(
            !plan.lacks_public_certificate,
            "{} has no public certificate, so browsers that reach it at {first_url} would reject it. Set \
             `public_certificate`, or `needs_public_certificate = false` if no browser connects to its TLS listener",
            plan.name
        );
        if let Some(certificate) = &plan.public_certificate {
            certificate.check_hosts(&plan.name, &plan.host, &hosts)?;
        }
    }
    for host in &hosts {
        ensure!(plans.iter().any(|plan| may_serve(plan, host)), "no public certificate is valid for {host}");
    }
    Ok(())
}
