//! The files that describe a deployment. An address is `host:port`.

use std::fmt;
use std::path::PathBuf;

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize};
use tpir_pir::OperatorId;
use tpir_table::{Hash, ManifestVerifier, PublisherKey, RootChain, RootDocument, TableError, TableId};

/// The server name that nodes send to each other, and that every node certificate holds.
pub const PEER_SERVER_NAME: &str = "peer.tpir.invalid";

/// The public description of one operator.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OperatorDescriptor {
    pub id: OperatorId,
    pub name: String,
    pub mirror_address: String,
    /// Addresses of scan servers that clients contact first. Replies advertise further ones.
    #[serde(deserialize_with = "deserialize_addresses")]
    pub endpoints: Vec<String>,
    /// Base URLs of scan servers for browsers, without a trailing slash.
    #[serde(default)]
    pub browser_urls: Vec<String>,
    pub ca_certificate_pem: String,
}

/// What every node knows about the others. Public.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Deployment {
    pub table_id: TableId,
    /// The root key from which `root_chain` starts. It signs versions too unless `root_chain` says otherwise.
    pub publisher_key: PublisherKey,
    #[serde(default, skip_serializing_if = "RootChain::is_empty")]
    pub root_chain: RootChain,
    /// Addresses of the publisher replicas, by replica index.
    #[serde(deserialize_with = "deserialize_addresses")]
    pub publishers: Vec<String>,
    pub owner_ca_certificate_pem: String,
    /// The base URLs of the relays, which `client.toml` passes on to readers.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub relay_urls: Vec<String>,
    /// The CA of the relays. A scan server accepts its certificates for relay links, and no node does for anything else.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub relay_ca_certificate_pem: Option<String>,
    /// Operators 1 to 7 in order, so [`OperatorId::index`] is a valid index. Checked when deserialising.
    #[serde(deserialize_with = "deserialize_operators")]
    pub operators: Vec<OperatorDescriptor>,
}

/// What a reader needs. Public.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClientConfig {
    pub table_id: TableId,
    /// The root key from which `root_chain` starts. It signs versions too unless `root_chain` says otherwise.
    pub publisher_key: PublisherKey,
    #[serde(default, skip_serializing_if = "RootChain::is_empty")]
    pub root_chain: RootChain,
    /// Where a native client persists its version floor.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub floor_file: Option<PathBuf>,
    /// The base URLs of the relays. A client uses them whenever there are any.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub relay_urls: Vec<String>,
    /// A CA that a native client trusts for `relay_urls`, besides the public ones.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub relay_ca_certificate_pem: Option<String>,
    /// Whether the client contacts the operators when its relays fail. The default is `true`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub direct_fallback: Option<bool>,
    /// As in [`Deployment::operators`].
    #[serde(deserialize_with = "deserialize_operators")]
    pub operators: Vec<OperatorDescriptor>,
}

/// What an editor needs. `token` is secret.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EditorConfig {
    #[serde(deserialize_with = "deserialize_addresses")]
    pub publishers: Vec<String>,
    pub token: String,
    /// A publisher with one of these certificate keys is not sent the token.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub revoked_node_keys: Vec<RevokedKey>,
    pub owner_ca_certificate_pem: String,
}

/// An element of [`RootDocument::revoked_node_keys`], in hexadecimal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RevokedKey(#[serde(with = "hex")] pub Hash);

impl OperatorDescriptor {
    /// The hash by which a root document lists this operator.
    pub fn compute_hash(&self) -> Hash {
        blake3::hash(&postcard::to_stdvec(self).expect("a descriptor always serialises")).into()
    }
}

impl ClientConfig {
    pub fn allows_direct_path(&self) -> bool {
        self.direct_fallback.unwrap_or(true)
    }

    /// Returns the configuration of a client that contacts only the operators.
    #[must_use]
    pub fn without_relays(self) -> Self {
        Self { relay_urls: Vec::new(), relay_ca_certificate_pem: None, direct_fallback: None, ..self }
    }

    /// Returns a reader's verifier. With an invalid `root_chain`, it accepts no delegated key.
    pub fn create_verifier(&self) -> ManifestVerifier {
        let verifier = ManifestVerifier::new(self.table_id, self.publisher_key);
        let _ = verifier.update_root(&self.root_chain);
        verifier
    }
}

impl Deployment {
    /// Returns a node's verifier, for the documents in this file. A running node's may know newer ones.
    pub fn create_verifier(&self) -> ManifestVerifier {
        self.to_client_config(None).create_verifier().accept_retirement_manifest()
    }

    /// Returns the newest document of `root_chain`.
    pub fn verify_root(&self) -> Result<RootDocument, TableError> {
        let first = RootDocument::from_single_key(self.table_id, self.publisher_key);
        Ok(first.verify_successor(&self.root_chain)?.unwrap_or(first))
    }

    pub fn get_operator(&self, id: OperatorId) -> &OperatorDescriptor {
        &self.operators[id.index()]
    }

    pub fn to_client_config(&self, floor_file: Option<PathBuf>) -> ClientConfig {
        ClientConfig {
            table_id: self.table_id,
            publisher_key: self.publisher_key,
            root_chain: self.root_chain.clone(),
            floor_file,
            relay_urls: self.relay_urls.clone(),
            relay_ca_certificate_pem: self.relay_ca_certificate_pem.clone().filter(|_| !self.relay_urls.is_empty()),
            direct_fallback: None,
            operators: self.operators.clone(),
        }
    }

    pub fn to_editor_config(&self, token: String) -> EditorConfig {
        let owner_ca_certificate_pem = self.owner_ca_certificate_pem.clone();
        let revoked_node_keys =
            self.create_verifier().get_root().revoked_node_keys.iter().copied().map(RevokedKey).collect();
        EditorConfig { publishers: self.publishers.clone(), token, revoked_node_keys, owner_ca_certificate_pem }
    }
}

impl fmt::Debug for EditorConfig {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("EditorConfig").field("publishers", &self.publishers).finish_non_exhaustive()
    }
}

#[derive(Debug, thiserror::Error)]
#[error("address {0:?} is not of the form host:port")]
pub struct InvalidAddress(String);

/// Splits `host:port`, removing the brackets around an IPv6 host.
pub fn split_address(address: &str) -> Result<(&str, u16), InvalidAddress> {
    let is_valid_host = |host: &str| !host.is_empty() && !host.contains(['/', ' ']);
    address
        .rsplit_once(':')
        .and_then(|(host, port)| Some((host.trim_matches(['[', ']']), port.parse().ok()?)))
        .filter(|&(host, _)| is_valid_host(host))
        .ok_or_else(|| InvalidAddress(address.into()))
}

fn deserialize_addresses<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<String>, D::Error> {
    let addresses = Vec::<String>::deserialize(deserializer)?;
    if addresses.is_empty() {
        return Err(D::Error::custom("at least one address is required"));
    }
    for address in &addresses {
        split_address(address).map_err(D::Error::custom)?;
    }
    Ok(addresses)
}

fn deserialize_operators<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<OperatorDescriptor>, D::Error> {
    let operators = Vec::<OperatorDescriptor>::deserialize(deserializer)?;
    if !operators.iter().map(|operator| operator.id).eq(OperatorId::all()) {
        return Err(D::Error::custom("operators must have the ids 1 to 7, in order"));
    }
    Ok(operators)
}
