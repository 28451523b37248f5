//! Keys and certificates as other TLS libraries read them. These tests run the `openssl` program.

use std::fs;
use std::process::Command;

use rcgen::{BasicConstraints, CertificateParams, IsCa, KeyPair, KeyUsagePurpose, PKCS_ED25519};
use tempfile::TempDir;
use tpir_deploy::authority::CertificateAuthority;
use tpir_transport::{Identity, IdentityFiles};

/// Writes `ca.crt`, `ca.key`, `node.crt` and `node.key`.
fn write_pem_files(authority: &CertificateAuthority) -> TempDir {
    let directory = TempDir::new().unwrap();
    let identity = authority.issue_identity(&["scan.example".into()], 1).unwrap();
    for (name, pem) in [
        ("ca.crt", authority.certificate_pem()),
        ("ca.key", &authority.serialize_key_pem()),
        ("node.crt", &identity.certificate_pem),
        ("node.key", &identity.key_pem),
    ] {
        fs::write(directory.path().join(name), pem).unwrap();
    }
    directory
}

fn run_openssl(directory: &TempDir, arguments: &str) -> String {
    let output = Command::new("openssl").args(arguments.split(' ')).current_dir(directory).output();
    let output = output.expect("cannot run openssl");
    assert!(output.status.success(), "openssl {arguments}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

/// `-x509_strict` is the check that Python 3.13 enables by default.
fn assert_strictly_valid(directory: &TempDir) {
    for purpose in ["sslserver", "sslclient"] {
        let options = format!("-x509_strict -purpose {purpose} -verify_hostname scan.example -CAfile ca.crt");
        run_openssl(directory, &format!("verify {options} node.crt"));
    }
}

#[test]
fn certificates_pass_strict_verification() {
    assert_strictly_valid(&write_pem_files(&CertificateAuthority::generate("test").unwrap()));
}

#[test]
fn openssl_reads_every_key() {
    let directory = write_pem_files(&CertificateAuthority::generate("test").unwrap());
    for name in ["ca", "node"] {
        let expected = run_openssl(&directory, &format!("x509 -in {name}.crt -noout -pubkey"));
        assert_eq!(run_openssl(&directory, &format!("pkey -in {name}.key -pubout")), expected);
    }
}

#[test]
fn pkcs8_v2_keys_of_release_0_1_still_load_and_issue_strictly_valid_certificates() {
    let key = KeyPair::generate_for(&PKCS_ED25519).unwrap();
    assert_eq!(key.serialized_der()[2..5], [2, 1, 1], "expected the version field of PKCS #8 v2");
    let mut parameters = CertificateParams::default();
    parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    let certificate_pem = parameters.self_signed(&key).unwrap().pem();

    let directory = write_pem_files(&CertificateAuthority::from_pem(&certificate_pem, &key.serialize_pem()).unwrap());
    assert_strictly_valid(&directory);
    let [certificate_file, key_file] = ["ca.crt", "ca.key"].map(|name| directory.path().join(name));
    Identity::load(&IdentityFiles { certificate_file, key_file }).unwrap();
}

#[test]
fn authority_rejects_the_key_of_another_certificate() {
    let [first, second] = ["first", "second"].map(|name| CertificateAuthority::generate(name).unwrap());
    assert!(CertificateAuthority::from_pem(first.certificate_pem(), &first.serialize_key_pem()).is_ok());
    assert!(CertificateAuthority::from_pem(first.certificate_pem(), &second.serialize_key_pem()).is_err());
}
