//! An operator's keys and public descriptor.

use std::path::Path;

use anyhow::{Context, Result};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use tpir_pir::OperatorId;
use tpir_protocol::browser_url::validate_browser_urls;
use tpir_protocol::deployment::OperatorDescriptor;

use crate::addresses::list_operator_hosts;
use crate::authority::CertificateAuthority;
use crate::file_names::DESCRIPTOR;
use crate::files::{FileMode, create_key_directory, encode_certificates, write_toml};
use crate::keys::write_authority;

/// The fields of an [`OperatorDescriptor`] that the operator chooses.
#[derive(Clone)]
pub struct OperatorOptions {
    pub id: OperatorId,
    pub name: String,
    pub mirror_address: String,
    pub endpoints: Vec<String>,
    pub browser_urls: Vec<String>,
}

impl OperatorOptions {
    /// Validates the addresses and URLs.
    pub(crate) fn into_descriptor(self, ca_certificate_pem: String) -> Result<OperatorDescriptor> {
        let Self { id, name, mirror_address, endpoints, mut browser_urls } = self;
        for url in &mut browser_urls {
            url.truncate(url.trim_end_matches('/').len());
        }
        let descriptor = OperatorDescriptor { id, name, mirror_address, endpoints, browser_urls, ca_certificate_pem };
        validate_browser_urls(std::slice::from_ref(&descriptor))?;
        list_operator_hosts(&descriptor)?;
        Ok(descriptor)
    }
}

/// Reads a descriptor for the owner to sign. White space that its certificate gained in transit is discarded.
pub fn load_descriptor(path: &Path) -> Result<OperatorDescriptor> {
    let descriptor: OperatorDescriptor = tpir_files::load_toml(path)?;
    let certificate = CertificateDer::from_pem_slice(descriptor.ca_certificate_pem.as_bytes())
        .with_context(|| format!("`ca_certificate_pem` of {} is invalid", path.display()))?;
    Ok(OperatorDescriptor { ca_certificate_pem: encode_certificates(&[certificate]), ..descriptor })
}

/// Writes a new CA and the descriptor into `key_directory`, which must be absent or empty.
pub fn create_operator(key_directory: &Path, options: OperatorOptions) -> Result<OperatorDescriptor> {
    let authority = CertificateAuthority::generate(&format!("tpir operator {}", options.id))?;
    let descriptor = options.into_descriptor(authority.certificate_pem().into())?;
    create_key_directory(key_directory, DESCRIPTOR, || {
        write_authority(key_directory, &authority)?;
        write_toml(&key_directory.join(DESCRIPTOR), &descriptor, FileMode::Public)
    })?;
    Ok(descriptor)
}
