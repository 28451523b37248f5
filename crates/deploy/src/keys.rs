//! An organisation's key directory and the certificates issued from it.

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};

use crate::authority::{CertificateAuthority, IssuedIdentity};
use crate::file_names::{CA_CERTIFICATE, CA_KEY, NODE_CERTIFICATE, NODE_KEY};
use crate::files::{FileMode, read_certificates_pem, read_key, write_text};

#[derive(Clone, Debug)]
pub struct CertificateOptions {
    /// The directory made by [`crate::create_operator`] or [`crate::create_owner`].
    pub key_directory: PathBuf,
    pub host_names: Vec<String>,
    pub validity_days: u16,
}

impl CertificateOptions {
    pub const DEFAULT_VALIDITY_DAYS: u16 = 730;
}

/// Fails unless the CA in `key_directory` is one of `expected_authorities`, which belong to `expected_holder`.
pub(crate) fn load_expected_authority(
    key_directory: &Path,
    expected_authorities: &[&str],
    expected_holder: &str,
) -> Result<CertificateAuthority> {
    let certificate_pem = read_certificates_pem(&key_directory.join(CA_CERTIFICATE))?;
    ensure!(
        expected_authorities.contains(&&*certificate_pem),
        "the keys in {} do not belong to {expected_holder}",
        key_directory.display()
    );
    CertificateAuthority::from_pem(&certificate_pem, &read_key(&key_directory.join(CA_KEY))?)
}

pub(crate) fn write_authority(key_directory: &Path, authority: &CertificateAuthority) -> Result<()> {
    write_text(&key_directory.join(CA_KEY), &authority.serialize_key_pem(), FileMode::Secret)?;
    write_text(&key_directory.join(CA_CERTIFICATE), authority.certificate_pem(), FileMode::Public)
}

pub(crate) fn write_identity(node_directory: &Path, identity: &IssuedIdentity) -> Result<()> {
    write_text(&node_directory.join(NODE_KEY), &identity.key_pem, FileMode::Secret)?;
    write_text(&node_directory.join(NODE_CERTIFICATE), &identity.certificate_pem, FileMode::Public)
}
