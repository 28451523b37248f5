//! A substitute for the certificate that a scan server or a relay has from a public CA, for benchmarks.

use std::path::Path;

use anyhow::{Result, ensure};

use crate::file_names::{BENCHMARK_CERTIFICATE, BENCHMARK_KEY, CA_CERTIFICATE, NODE_CONFIG};
use crate::files::{FileMode, append_config, read_text, write_text};
use crate::keys::load_expected_authority;
use crate::{CertificateOptions, Role, RoleConfig};

/// Issues a chain of public size and sets it as `public_identity`. Fails if the node already has that setting.
pub fn install_benchmark_chain(node_directory: &Path, role: Role, options: &CertificateOptions) -> Result<()> {
    let config_file = node_directory.join(NODE_CONFIG);
    let config = RoleConfig::load(role, &config_file)?;
    ensure!(
        config.get_node_config().public_identity.is_none(),
        "{} already sets public_identity",
        config_file.display()
    );
    let ca_certificate_pem = read_text(&node_directory.join(CA_CERTIFICATE))?;
    let authority =
        load_expected_authority(&options.key_directory, &[&ca_certificate_pem], "this node's organisation")?;
    let chain = authority.issue_benchmark_chain(&options.host_names, options.validity_days)?;
    write_text(&node_directory.join(BENCHMARK_KEY), &chain.key_pem, FileMode::Secret)?;
    write_text(&node_directory.join(BENCHMARK_CERTIFICATE), &chain.certificate_pem, FileMode::Public)?;
    let settings = format!("certificate_file = {BENCHMARK_CERTIFICATE:?}\nkey_file = {BENCHMARK_KEY:?}");
    append_config(&config_file, &format!("[node.public_identity]\n{settings}\n"))
}
