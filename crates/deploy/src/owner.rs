//! The owner's keys, and the files that it assembles from the operators' descriptors.

use std::collections::HashSet;
use std::path::Path;

use anyhow::{Result, ensure};
use tpir_authority::CertificateAuthority;
use tpir_node::PeerVerifier;
use tpir_pir::OperatorId;
use tpir_protocol::browser_url::validate_browser_urls;
use tpir_protocol::deployment::{Deployment, OperatorDescriptor, split_address};
use tpir_table::{SigningKey, TableId};

use crate::file_names::{CLIENT_CONFIG, DEPLOYMENT, EDITOR_CONFIG, SIGNING_KEY};
use crate::files::{FileMode, create_empty_directory, write_text, write_toml};
use crate::keys::write_authority;

const FIRST_EDITOR_NAME: &str = "admin";

/// Writes a new CA, the signing key, the deployment file, `client.toml` and `editor.toml` into `key_directory`,
/// which must be absent or empty. `operators` may be in any order.
pub fn create_owner(
    key_directory: &Path,
    publishers: Vec<String>,
    mut operators: Vec<OperatorDescriptor>,
) -> Result<()> {
    operators.sort_by_key(|operator| operator.id);
    let authority = CertificateAuthority::generate("tpir owner")?;
    let signing_key = SigningKey::from_bytes(&rand::random());
    let deployment = Deployment {
        table_id: TableId(rand::random()),
        publisher_key: (&signing_key).into(),
        publishers,
        owner_ca_certificate_pem: authority.certificate_pem().into(),
        operators,
    };
    validate_deployment(&deployment)?;
    let editor_config = deployment.to_editor_config(tpir_publisher::generate_editor_token(FIRST_EDITOR_NAME)?);

    create_empty_directory(key_directory)?;
    write_authority(key_directory, &authority)?;
    write_text(&key_directory.join(SIGNING_KEY), &hex::encode(signing_key.as_bytes()), FileMode::Secret)?;
    write_toml(&key_directory.join(EDITOR_CONFIG), &editor_config, FileMode::Secret)?;
    write_public_files(key_directory, &deployment)
}

/// Replaces the descriptors that have the ids of `operators`, in the deployment file and in `client.toml`.
pub fn update_deployment(key_directory: &Path, operators: Vec<OperatorDescriptor>) -> Result<()> {
    let mut deployment: Deployment = tpir_net::load_toml(&key_directory.join(DEPLOYMENT))?;
    for operator in operators {
        let index = operator.id.index();
        deployment.operators[index] = operator;
    }
    validate_deployment(&deployment)?;
    write_public_files(key_directory, &deployment)
}

fn validate_deployment(deployment: &Deployment) -> Result<()> {
    let ids: Vec<_> = deployment.operators.iter().map(|operator| operator.id.get()).collect();
    ensure!(
        ids.iter().copied().eq(OperatorId::all().map(OperatorId::get)),
        "expected one descriptor for each operator id from 1 to 7, got {ids:?}"
    );
    let operator_addresses =
        deployment.operators.iter().flat_map(|operator| operator.endpoints.iter().chain([&operator.mirror_address]));
    let mut addresses = HashSet::new();
    for address in deployment.publishers.iter().chain(operator_addresses) {
        ensure!(addresses.insert(split_address(address)?), "address {address} is used more than once");
    }
    validate_browser_urls(&deployment.operators)?;
    let mut browser_urls = HashSet::new();
    for url in deployment.operators.iter().flat_map(|operator| &operator.browser_urls) {
        ensure!(browser_urls.insert(url), "browser URL {url} is used more than once");
    }
    PeerVerifier::new(deployment).map(drop)
}

fn write_public_files(key_directory: &Path, deployment: &Deployment) -> Result<()> {
    write_toml(&key_directory.join(DEPLOYMENT), deployment, FileMode::Public)?;
    write_toml(
        &key_directory.join(CLIENT_CONFIG),
        &deployment.to_client_config(Some("client.floor".into())),
        FileMode::Public,
    )
}
