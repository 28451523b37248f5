//! An organisation's certificate authority. Its key and its nodes' keys are Ed25519.

use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use aws_lc_rs::signature::Ed25519KeyPair;
use rcgen::{
    BasicConstraints, CertificateParams, CustomExtension, DistinguishedName, DnType, ExtendedKeyUsagePurpose, IsCa,
    Issuer, KeyPair, KeyUsagePurpose, PKCS_ECDSA_P256_SHA256,
};
use tpir_transport::tls::{ANONYMOUS_SERVER_NAME, PEER_SERVER_NAME, parse_authority};

const DAY: Duration = Duration::from_secs(24 * 60 * 60);
/// Makes a certificate about 1.3 KB, as large as a public one with its transparency proofs and policy URLs.
const PADDING_BYTES: usize = 900;
/// Under the enterprise number that RFC 5612 reserves for examples.
const PADDING_EXTENSION_OID: &[u64] = &[1, 3, 6, 1, 4, 1, 32473, 1];

pub struct CertificateAuthority {
    certificate_pem: String,
    issuer: Issuer<'static, KeyPair>,
}

/// A node's certificate and private key.
pub struct IssuedIdentity {
    pub certificate_pem: String,
    pub key_pem: String,
}

impl CertificateAuthority {
    pub fn generate(name: &str) -> Result<Self> {
        let key = generate_key()?;
        let mut parameters = CertificateParams::default();
        parameters.distinguished_name = create_distinguished_name(name);
        parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        let certificate_pem = parameters.self_signed(&key)?.pem();
        Ok(Self { certificate_pem, issuer: Issuer::new(parameters, key) })
    }

    pub fn from_pem(certificate_pem: &str, key_pem: &str) -> Result<Self> {
        let key = KeyPair::from_pem(key_pem).context("invalid CA key")?;
        let anchors = parse_authority(certificate_pem)?.roots;
        ensure!(
            anchors.iter().all(|anchor| anchor.subject_public_key_info.ends_with(key.public_key_raw())),
            "the CA key does not match the CA certificate"
        );
        let issuer = Issuer::from_ca_cert_pem(certificate_pem, key).context("invalid CA certificate")?;
        Ok(Self { certificate_pem: certificate_pem.into(), issuer })
    }

    pub fn certificate_pem(&self) -> &str {
        &self.certificate_pem
    }

    pub fn serialize_key_pem(&self) -> String {
        self.issuer.key().serialize_pem()
    }

    /// Issues a client and server certificate for a new key. tpir ignores `host_names`; they let tools that verify
    /// host names, such as curl, connect.
    pub fn issue_identity(&self, host_names: &[String], validity_days: u16) -> Result<IssuedIdentity> {
        let key = generate_key()?;
        let names = [&[ANONYMOUS_SERVER_NAME.into(), PEER_SERVER_NAME.into()], host_names].concat();
        let certificate_pem = create_leaf_parameters(names, validity_days)?.signed_by(&key, &self.issuer)?.pem();
        Ok(IssuedIdentity { certificate_pem, key_pem: key.serialize_pem() })
    }

    /// Issues a chain that costs a server as much as one from a public CA: a P-256 key and two certificates of 2.6 KB
    /// together. The second only adds its size, since this CA signs the first directly. Browsers do not trust it.
    pub fn issue_benchmark_chain(&self, host_names: &[String], validity_days: u16) -> Result<IssuedIdentity> {
        let key = KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)?;
        let mut certificate_pem = String::new();
        for _ in 0..2 {
            // Random, so that certificate compression does not remove it.
            let mut padding = vec![0; PADDING_BYTES];
            aws_lc_rs::rand::fill(&mut padding).context("cannot generate padding")?;
            let mut parameters = create_leaf_parameters(host_names.into(), validity_days)?;
            parameters.custom_extensions.push(CustomExtension::from_oid_content(PADDING_EXTENSION_OID, padding));
            certificate_pem += &parameters.signed_by(&key, &self.issuer)?.pem();
        }
        Ok(IssuedIdentity { certificate_pem, key_pem: key.serialize_pem() })
    }
}

fn create_leaf_parameters(names: Vec<String>, validity_days: u16) -> Result<CertificateParams> {
    let mut parameters = CertificateParams::new(names).context("invalid host name")?;
    parameters.distinguished_name = create_distinguished_name("tpir node");
    // Strict verifiers, such as Python's, require the key identifiers. `ExplicitNoCa` adds the subject's.
    parameters.use_authority_key_identifier_extension = true;
    parameters.is_ca = IsCa::ExplicitNoCa;
    parameters.key_usages = vec![KeyUsagePurpose::DigitalSignature];
    parameters.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
    // Backdated for readers whose clocks are slow.
    parameters.not_before = (SystemTime::now() - 7 * DAY).into();
    parameters.not_after = (SystemTime::now() + u32::from(validity_days) * DAY).into();
    Ok(parameters)
}

/// Encodes the key as PKCS #8 v1. rcgen generates v2, which OpenSSL 3.0 cannot read.
fn generate_key() -> Result<KeyPair> {
    let document = Ed25519KeyPair::generate().and_then(|key| key.to_pkcs8v1()).context("cannot generate a key")?;
    Ok(KeyPair::try_from(document.as_ref())?)
}

fn create_distinguished_name(common_name: &str) -> DistinguishedName {
    let mut name = DistinguishedName::new();
    name.push(DnType::CommonName, common_name);
    name
}
