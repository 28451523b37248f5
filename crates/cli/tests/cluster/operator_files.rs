//! A file from one operator affects only that operator, within its share of the root document.

use std::fs;

use rcgen::{CertificateParams, ExtendedKeyUsagePurpose, Issuer, KeyPair, PublicKeyData};
use rustix::process::Signal;
use tpir_fixtures::wait_until;
use tpir_transport::load_certificate;

use crate::apply::{apply_examples, replace_in_file};
use crate::fixture::Fixture;
use crate::keys::load_deployment;

const REVOKE_COMMAND: &str = "owner revoke-certificate --keys keys/owner";

fn create_stopped_cluster() -> Fixture {
    let fixture = Fixture::new();
    fixture.run_command(&fixture.format_up_command("--synthetic 10x10 --no-start"));
    fixture
}

fn count_revoked_keys(fixture: &Fixture) -> usize {
    load_deployment(fixture).verify_root().unwrap().revoked_node_keys.len()
}

/// Returns a certificate from the CA of operator 7. Only the public part of `key` is used.
fn issue_certificate(fixture: &Fixture, key: &impl PublicKeyData) -> String {
    let ca_key = KeyPair::from_pem(&fixture.read_file("keys/operator-7/ca.key")).unwrap();
    let issuer = Issuer::from_ca_cert_pem(&fixture.read_file("keys/operator-7/ca.crt"), ca_key).unwrap();
    let mut parameters = CertificateParams::default();
    parameters.extended_key_usages = vec![ExtendedKeyUsagePurpose::ClientAuth];
    parameters.signed_by(key, &issuer).unwrap().pem()
}

#[test]
fn an_operator_revokes_no_key_of_another_organisation() {
    let fixture = Fixture::with_synthetic_cluster("");
    let unproven_certificate = fixture.read_file("scan-7-r0-s0/node.crt");
    fixture.run_command("node renew --dir scan-7-r0-s0 --keys keys/operator-7");
    let own_file = fixture.read_file("scan-7-r0-s0/previous.crt");
    let assert_refused = |text: String, options: &str, expected_message: &str| {
        fixture.write_file("received.crt", text);
        fixture.assert_usage_error(&format!("{REVOKE_COMMAND} received.crt {options}"), expected_message);
    };
    for victim in ["scan-1-r0-s0", "mirror-2", "publisher-0"] {
        let certificate = fixture.read_file(&format!("{victim}/node.crt"));
        assert_refused(own_file.clone() + &certificate, "", "must hold only certificates of");
        assert_refused(certificate.clone(), "", "does not prove");
        assert_refused(certificate, "--issuer 7", "must hold only certificates of operator 7");
        let key = KeyPair::from_pem(&fixture.read_file(&format!("{victim}/node.key"))).unwrap();
        let text = own_file.clone() + &issue_certificate(&fixture, &key);
        assert_refused(text.clone(), "", "does not prove");
        assert_refused(text, "--issuer 7", "belongs to another organisation");
    }
    assert_eq!(count_revoked_keys(&fixture), 0);

    // Release 0.4.0 wrote no proof.
    fixture.write_file("received.crt", unproven_certificate);
    let output = fixture.assert_exit_code(&format!("{REVOKE_COMMAND} received.crt --issuer 7"), 0);
    assert!(String::from_utf8_lossy(&output.stderr).contains("node keys of operator 7"), "{output:?}");
    fixture.stop_processes(Signal::KILL, |process| process.operator.is_some_and(|id| id.get() <= 3));
    assert_refused(fixture.read_file("mirror-7/node.crt"), "--issuer 7", "only 3 other operators have replied");
    assert_eq!(count_revoked_keys(&fixture), 1);
}

#[test]
fn an_operators_revocations_are_limited_to_its_share() {
    let fixture = create_stopped_cluster();
    let options = tpir_deploy::CertificateOptions {
        key_directory: fixture.get_path("keys/operator-7"),
        host_names: Vec::new(),
        validity_days: 1,
    };
    let (renew_mirror, command) = (
        |count| {
            (0..count).for_each(|_| tpir_deploy::renew_certificate(&fixture.get_path("mirror-7"), &options).unwrap())
        },
        format!("{REVOKE_COMMAND} mirror-7/previous.crt"),
    );
    renew_mirror(128);
    fixture.run_command(&command);
    fs::remove_file(fixture.get_path("mirror-7/previous.crt")).unwrap();
    renew_mirror(1);
    fixture.assert_usage_error(&command, "operator 7 would have 129 revoked keys; the limit is 128");
    for name in ["mirror-6", "publisher-0"] {
        fixture.run_command(&format!("{REVOKE_COMMAND} {name}/node.crt"));
    }
    fixture.run_command("owner rotate-signing-key --keys keys/owner");
    assert_eq!(count_revoked_keys(&fixture), 130);
}

#[test]
fn an_expired_certificate_can_be_revoked() {
    let fixture = create_stopped_cluster();
    let (key_directory, host_names) = (fixture.get_path("keys/operator-7"), Vec::new());
    let options = tpir_deploy::CertificateOptions { key_directory, host_names, validity_days: 0 };
    tpir_deploy::renew_certificate(&fixture.get_path("mirror-7"), &options).unwrap();
    let certificate = load_certificate(&fixture.get_path("mirror-7/node.crt")).unwrap();
    wait_until("the certificate expires", || tpir_server_runtime::has_certificate_expired(&certificate).unwrap());
    fixture.run_command("node renew --dir mirror-7 --keys keys/operator-7");
    fixture.run_command(&format!("{REVOKE_COMMAND} mirror-7/previous.crt"));
    assert_eq!(count_revoked_keys(&fixture), 2);
}

#[test]
fn the_owner_prints_a_descriptor_that_it_signs_and_refuses_an_oversized_one() {
    let fixture = apply_examples();
    let (path, expected_deployment) = ("owner/descriptors/7.toml", fixture.read_file("owner/keys/deployment.toml"));
    let descriptor = fixture.read_file(path);
    let add_endpoints = |count: usize| {
        fixture.write_file(path, &descriptor);
        let endpoints = String::from_iter((0..count).map(|index| format!("'s{index}.operator-7.example:443', ")));
        replace_in_file(&fixture, path, "endpoints = [", &format!("endpoints = [{endpoints}"));
    };
    let update_command = format!("owner update --keys owner/keys {path}");
    add_endpoints(400);
    for command in ["owner apply owner/owner.toml --root-key owner/keys/root.key", &update_command] {
        fixture.assert_usage_error(command, "the descriptor of operator 7 has");
    }
    assert_eq!(fixture.read_file("owner/keys/deployment.toml"), expected_deployment);
    add_endpoints(200);
    let stderr = String::from_utf8(fixture.assert_exit_code(&update_command, 0).stderr).unwrap();
    assert!(stderr.contains("operator 7 has a new descriptor") && stderr.contains("s199.operator-7"), "{stderr}");
}
