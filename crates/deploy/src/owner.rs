//! The owner's keys, and the files that it assembles from the operators' descriptors.

use std::collections::HashSet;
use std::path::Path;

use anyhow::{Result, ensure};
use tpir_pir::{OPERATOR_COUNT, OperatorId};
use tpir_protocol::browser_url::{validate_browser_urls, validate_relay_urls};
use tpir_protocol::deployment::{Deployment, OperatorDescriptor, split_address};
use tpir_protocol::encode;
use tpir_protocol::root::MAX_ROOT_MESSAGE_BYTES;
use tpir_publisher::FIRST_EDITOR_NAME;
use tpir_server_runtime::PeerVerifier;
use tpir_table::{RootChain, TableId};

use crate::addresses::{list_operator_hosts, list_owner_hosts};
use crate::authority::CertificateAuthority;
use crate::deployment_file::write_next_revision;
use crate::file_names::{DEPLOYMENT, EDITOR_CONFIG};
use crate::files::{FileMode, create_key_directory, write_toml};
use crate::keys::write_authority;
use crate::root::{RootSigner, generate_key, update_editor_config};

/// One operator's share of a root message, which also holds the chain.
const MAX_DESCRIPTOR_BYTES: usize = (MAX_ROOT_MESSAGE_BYTES - RootChain::MAX_BYTES) / (OPERATOR_COUNT + 1);

/// Writes a new CA, the root and signing keys, the deployment file, `client.toml` and `editor.toml` into `key_directory`,
/// which must be absent or empty. `operators` may be in any order.
pub fn create_owner(
    key_directory: &Path,
    publishers: Vec<String>,
    mut operators: Vec<OperatorDescriptor>,
) -> Result<()> {
    operators.sort_by_key(|operator| operator.id);
    let authority = CertificateAuthority::generate("tpir owner")?;
    let root_key = generate_key();
    let deployment = Deployment {
        table_id: TableId(rand::random()),
        publisher_key: (&root_key).into(),
        root_chain: RootChain::default(),
        publishers,
        owner_ca_certificate_pem: authority.certificate_pem().into(),
        relay_urls: Vec::new(),
        relay_ca_certificate_pem: None,
        operators,
    };
    list_owner_hosts(&deployment.publishers, &[])?;
    check_descriptor_changes(&[], &deployment.operators)?;
    validate_deployment(&deployment)?;
    let editor_config = deployment.to_editor_config(tpir_publisher::generate_editor_token(FIRST_EDITOR_NAME)?);

    create_key_directory(key_directory, DEPLOYMENT, || {
        write_authority(key_directory, &authority)?;
        write_toml(&key_directory.join(EDITOR_CONFIG), &editor_config, FileMode::Secret)?;
        RootSigner::initialize(key_directory, root_key, deployment)
    })
}

/// Replaces the descriptors that have the ids of `operators`, in the deployment file and in `client.toml`.
pub fn update_deployment(mut signer: RootSigner, operators: Vec<OperatorDescriptor>) -> Result<u64> {
    check_descriptor_changes(&signer.deployment.operators, &operators)?;
    for operator in operators {
        let index = operator.id.index();
        signer.deployment.operators[index] = operator;
    }
    validate_deployment(&signer.deployment)?;
    signer.commit()
}

/// Fails if one of `operators` that is not among `former_operators` is too large, or has an unusable address.
pub(crate) fn check_descriptor_changes(
    former_operators: &[OperatorDescriptor],
    operators: &[OperatorDescriptor],
) -> Result<()> {
    for operator in operators.iter().filter(|operator| !former_operators.contains(operator)) {
        let byte_count = encode(operator).len();
        ensure!(
            byte_count <= MAX_DESCRIPTOR_BYTES,
            "the descriptor of operator {} has {byte_count} bytes; the limit is {MAX_DESCRIPTOR_BYTES}. It can list \
             fewer `endpoints`, since scan servers advertise the others",
            operator.id
        );
        list_operator_hosts(operator)?;
    }
    Ok(())
}

/// Returns what a root document that replaces `old` with `new` would sign, or `None` if they are equal.
pub fn describe_descriptor_change(old: &OperatorDescriptor, new: &OperatorDescriptor) -> Option<String> {
    let OperatorDescriptor { id, name, mirror_address, endpoints, browser_urls, ca_certificate_pem } = new;
    let kind = if *ca_certificate_pem == old.ca_certificate_pem { "a new descriptor" } else { "other keys" };
    (old != new).then(|| {
        format!(
            "operator {id} has {kind} (name {name:?}, mirror {mirror_address:?}, endpoints {endpoints:?}, browser URLs \
             {browser_urls:?})"
        )
    })
}

/// Replaces the publishers' addresses in the deployment file and in `editor.toml`. No root document lists them.
pub(crate) fn set_publishers(key_directory: &Path, publishers: Vec<String>) -> Result<()> {
    let deployment = Deployment { publishers, ..tpir_files::load_toml(&key_directory.join(DEPLOYMENT))? };
    validate_deployment(&deployment)?;
    // The deployment file is written last, so that an interrupted change is repeated.
    update_editor_config(key_directory, &deployment)?;
    write_next_revision(key_directory, &deployment)
}

pub(crate) fn check_operator_ids(operators: &[OperatorDescriptor]) -> Result<()> {
    let ids: Vec<_> = operators.iter().map(|operator| operator.id.get()).collect();
    ensure!(
        ids.iter().copied().eq(OperatorId::all().map(OperatorId::get)),
        "expected one descriptor for each operator id from 1 to 7, got {ids:?}"
    );
    Ok(())
}

pub(crate) fn validate_deployment(deployment: &Deployment) -> Result<()> {
    check_operator_ids(&deployment.operators)?;
    let operator_addresses =
        deployment.operators.iter().flat_map(|operator| operator.endpoints.iter().chain([&operator.mirror_address]));
    let mut addresses = HashSet::new();
    for address in deployment.publishers.iter().chain(operator_addresses) {
        ensure!(addresses.insert(split_address(address)?), "address {address} is used more than once");
    }
    validate_browser_urls(&deployment.operators)?;
    validate_relay_urls(&deployment.relay_urls, &deployment.operators)?;
    let mut browser_urls = HashSet::new();
    for url in deployment.operators.iter().flat_map(|operator| &operator.browser_urls).chain(&deployment.relay_urls) {
        ensure!(browser_urls.insert(url), "URL {url} is used more than once");
    }
    PeerVerifier::new(deployment).map(drop)
}
