//! An organisation's certificate authority. All keys are Ed25519.

use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use aws_lc_rs::signature::Ed25519KeyPair;
use rcgen::{
    BasicConstraints, CertificateParams, DistinguishedName, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose,
};
use tpir_net::tls::{ANONYMOUS_SERVER_NAME, PEER_SERVER_NAME, parse_authority};

const DAY: Duration = Duration::from_secs(24 * 60 * 60);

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
        let certificate_pem = parameters.signed_by(&key, &self.issuer)?.pem();
        Ok(IssuedIdentity { certificate_pem, key_pem: key.serialize_pem() })
    }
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
