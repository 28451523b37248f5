//! The relays' certificate authority and URLs, which the owner manages without the root key.

use std::path::Path;

use anyhow::Result;
use tpir_protocol::deployment::Deployment;

use crate::authority::CertificateAuthority;
use crate::file_names::{CA_CERTIFICATE, DEPLOYMENT, RELAY_KEY_DIRECTORY};
use crate::files::read_certificates_pem;
use crate::keys::write_authority;
use crate::owner::validate_deployment;
use crate::root::write_public_files;

/// Replaces the relay URLs in the deployment file and `client.toml` of the owner's `key_directory`. The first call also
/// creates the relays' CA, in a key directory of its own, since a certificate from the owner's CA would open the edit API.
pub fn set_relay_urls(key_directory: &Path, urls: &[String]) -> Result<()> {
    let mut deployment: Deployment = tpir_files::load_toml(&key_directory.join(DEPLOYMENT))?;
    deployment.relay_urls = urls.iter().map(|url| url.trim_end_matches('/').into()).collect();
    validate_deployment(&deployment)?;
    let relay_directory = key_directory.join(RELAY_KEY_DIRECTORY);
    // The certificate is written after its key, so an interrupted call leaves no CA in use.
    if deployment.relay_ca_certificate_pem.is_none() {
        if !relay_directory.join(CA_CERTIFICATE).exists() {
            std::fs::create_dir_all(&relay_directory)?;
            write_authority(&relay_directory, &CertificateAuthority::generate("tpir relays")?)?;
        }
        deployment.relay_ca_certificate_pem = Some(read_certificates_pem(&relay_directory.join(CA_CERTIFICATE))?);
    }
    write_public_files(key_directory, &deployment, &deployment.verify_root()?)
}
