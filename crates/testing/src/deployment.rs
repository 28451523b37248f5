//! The certificate authorities and the deployment file for nodes on loopback ports.

use std::fs;

use tempfile::TempDir;
use tpir_authority::CertificateAuthority;
use tpir_net::{HttpClient, Identity, IdentityFiles, TlsClientConfig};
use tpir_node::NodeConfig;
use tpir_pir::{OPERATOR_COUNT, OperatorId};
use tpir_protocol::deployment::{Deployment, OperatorDescriptor};

use crate::PortRange;
use crate::table::{TABLE_ID, get_signing_key};

/// Organisations are identified by index; 1 to 7 are the operators.
pub const OWNER: usize = 0;
/// Has a certificate authority that the deployment does not trust.
pub const OUTSIDER: usize = OPERATOR_COUNT + 1;

/// The deployment of [`crate::table::TestTable`], with one publisher. Organisation `i` listens on port index `i`, and
/// exports metrics on `10 + i`.
pub struct TestDeployment {
    pub deployment: Deployment,
    pub ports: PortRange,
    pub authorities: Vec<CertificateAuthority>,
    pub directory: TempDir,
}

impl TestDeployment {
    pub fn generate() -> Self {
        let (ports, directory) = (PortRange::reserve(), TempDir::new().unwrap());
        // Equal names check that organisations are distinguished by key.
        let authorities: Vec<_> = (0..=OUTSIDER).map(|_| CertificateAuthority::generate("test").unwrap()).collect();
        let describe_operator = |id: OperatorId| OperatorDescriptor {
            id,
            name: id.to_string(),
            mirror_address: ports.get_address(id.get().into()).to_string(),
            endpoints: vec!["unused.invalid:1".into()],
            browser_urls: Vec::new(),
            ca_certificate_pem: authorities[usize::from(id.get())].certificate_pem().into(),
        };
        let deployment = Deployment {
            table_id: TABLE_ID,
            publisher_key: (&get_signing_key()).into(),
            root_chain: Default::default(),
            publishers: vec![ports.get_address(OWNER as u16).to_string()],
            owner_ca_certificate_pem: authorities[OWNER].certificate_pem().into(),
            operators: OperatorId::all().map(describe_operator).collect(),
        };
        fs::write(directory.path().join("deployment.toml"), toml::to_string(&deployment).unwrap()).unwrap();
        Self { deployment, ports, authorities, directory }
    }

    /// Returns the configuration of the owner's publisher or an operator's mirror.
    pub fn create_node_config(&self, index: usize) -> NodeConfig {
        let identity = self.write_identity(&format!("node-{index}"), index, 1);
        let deployment_file = self.directory.path().join("deployment.toml");
        NodeConfig {
            metrics_listen: Some(self.ports.get_address(10 + index as u16)),
            log_filter: Some("off".into()),
            ..NodeConfig::new(self.ports.get_address(index as u16), deployment_file, identity)
        }
    }

    pub fn write_identity(&self, name: &str, issuer_index: usize, validity_days: u16) -> IdentityFiles {
        let issued = self.authorities[issuer_index].issue_identity(&[], validity_days).unwrap();
        let path = self.directory.path().join(name);
        let files =
            IdentityFiles { certificate_file: path.with_extension("crt"), key_file: path.with_extension("key") };
        fs::write(&files.certificate_file, issued.certificate_pem).unwrap();
        fs::write(&files.key_file, issued.key_pem).unwrap();
        files
    }

    /// Without `issuer_index`, the client is anonymous.
    pub fn create_tls_config(&self, trusted_index: usize, issuer_index: Option<usize>) -> TlsClientConfig {
        let identity = issuer_index.map(|index| Identity::load(&self.write_identity("client", index, 1)).unwrap());
        TlsClientConfig::new(self.authorities[trusted_index].certificate_pem(), identity.as_ref()).unwrap()
    }

    pub fn connect_to_node(&self, index: usize, issuer_index: Option<usize>) -> HttpClient {
        HttpClient::new(self.ports.get_address(index as u16).to_string(), &self.create_tls_config(index, issuer_index))
    }
}
