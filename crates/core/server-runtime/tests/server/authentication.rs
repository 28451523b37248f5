use std::sync::Arc;
use std::time::{Duration, SystemTime};

use rustix::process::{Signal, getpid, kill_process};
use rustls::{HandshakeKind, NamedGroup, ServerConfig};
use tokio::net::TcpListener;
use tokio_rustls::TlsAcceptor;
use tpir_fixtures::{WAIT_TIMEOUT, wait_until};
use tpir_server_runtime::{Node, PeerVerifier};
use tpir_transport::tls::get_crypto_provider;
use tpir_transport::{HttpClient, Identity, NetError, TlsClientConfig, TlsError};

use crate::fixture::{Fixture, OUTSIDER, OWNER, SERVER_OPERATOR, fetch_peer_name};

#[tokio::test(flavor = "multi_thread")]
async fn peer_identity_is_the_issuer_of_the_client_certificate() {
    let fixture = Fixture::new();
    fixture.start_node().await;
    for (issuer, expected) in [(None, "an anonymous client"), (Some(OWNER), "the owner"), (Some(7), "operator 7")] {
        assert_eq!(fetch_peer_name(&fixture.create_client(SERVER_OPERATOR, issuer)).await.unwrap(), expected);
    }
    assert!(fetch_peer_name(&fixture.create_client(SERVER_OPERATOR, Some(OUTSIDER))).await.is_err());
}

#[tokio::test(flavor = "multi_thread")]
async fn client_rejects_a_server_of_another_operator() {
    let fixture = Fixture::new();
    fixture.start_node().await;
    let error = fetch_peer_name(&fixture.create_client(2, None)).await.unwrap_err();
    assert!(matches!(&error, NetError::Connect { reason, .. } if reason.contains("certificate")), "{error}");
}

#[tokio::test]
async fn node_rejects_its_own_certificate_from_an_unknown_authority() {
    let fixture = Fixture::new();
    fixture.write_identity("server", OUTSIDER, 1);
    let error = Node::start("test", &fixture.config).await.err().unwrap();
    assert!(format!("{error:#}").contains("not issued by a CA in the deployment file"));
}

#[test]
fn two_organisations_cannot_share_a_ca_key() {
    let mut deployment = Fixture::new().deployment.clone();
    deployment.operators[0].ca_certificate_pem = deployment.operators[3].ca_certificate_pem.clone();
    assert!(PeerVerifier::new(&deployment).err().unwrap().to_string().contains("same CA key"));
}

#[tokio::test]
async fn readers_and_nodes_negotiate_the_post_quantum_key_exchange() {
    let fixture = Fixture::new();
    let config = ServerConfig::builder_with_provider(get_crypto_provider()).with_safe_default_protocol_versions();
    let identity = Arc::new(Identity::load(&fixture.config.identity).unwrap());
    let acceptor = TlsAcceptor::from(Arc::new(config.unwrap().with_no_client_auth().with_cert_resolver(identity)));
    let listener = TcpListener::bind(fixture.config.listen).await.unwrap();
    for issuer_index in [None, Some(OWNER)] {
        let client = fixture.create_client(SERVER_OPERATOR, issuer_index);
        let accept_tls = async { acceptor.accept(listener.accept().await.unwrap().0).await.unwrap() };
        let (_, stream) = tokio::join!(client.connect(), accept_tls);
        assert_eq!(stream.get_ref().1.negotiated_key_exchange_group().unwrap().name(), NamedGroup::X25519MLKEM768);
        assert_eq!(stream.get_ref().1.handshake_kind(), Some(HandshakeKind::Full));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn sighup_reloads_the_certificate_without_closing_connections() {
    let fixture = Fixture::new();
    fixture.start_node().await;
    let client = fixture.create_anonymous_client();
    let request = tokio::spawn(async move { client.get("/blocked", 100).await });
    fixture.barrier.wait().await;
    let fetch_expiry = || fixture.fetch_metric("tpir_certificate_expiry_timestamp_seconds");
    let old_expiry = fetch_expiry();

    fixture.write_identity("server", SERVER_OPERATOR, 100);
    kill_process(getpid(), Signal::HUP).unwrap();

    wait_until("the new certificate is loaded", || fetch_expiry() > old_expiry);
    fixture.barrier.wait().await;
    assert_eq!(request.await.unwrap().unwrap(), "unblocked");
    fetch_peer_name(&fixture.create_anonymous_client()).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn sighup_keeps_the_public_certificate_if_the_new_one_has_expired() {
    let mut fixture = Fixture::new();
    fixture.config.public_identity = Some(fixture.write_identity("public", OUTSIDER, 50));
    fixture.start_node().await;
    let fetch_expiry = || fixture.fetch_metric("tpir_certificate_expiry_timestamp_seconds");
    let old_expiry = fetch_expiry();

    let files = fixture.write_identity("expired", OUTSIDER, 0);
    let certificate = tpir_transport::load_certificate(&files.certificate_file).unwrap();
    wait_until("the certificate expires", || tpir_server_runtime::has_certificate_expired(&certificate).unwrap());
    let public_files = fixture.config.public_identity.as_ref().unwrap();
    std::fs::rename(files.key_file, &public_files.key_file).unwrap();
    std::fs::rename(files.certificate_file, &public_files.certificate_file).unwrap();
    fixture.write_identity("server", SERVER_OPERATOR, 100);
    kill_process(getpid(), Signal::HUP).unwrap();

    wait_until("the certificates are reloaded", || fetch_expiry() != old_expiry);
    assert_eq!(((fetch_expiry() - old_expiry) / 86_400.0).round(), 49.0);
}

#[test]
fn reload_with_a_mismatched_key_keeps_the_previous_certificate() {
    let fixture = Fixture::new();
    let identity = Identity::load(&fixture.config.identity).unwrap();
    let expected = identity.get_leaf_certificate();
    let other_files = fixture.write_identity("other", SERVER_OPERATOR, 1);
    std::fs::copy(other_files.certificate_file, &fixture.config.identity.certificate_file).unwrap();
    assert!(identity.reload::<TlsError>(|_| Ok(())).is_err());
    std::fs::write(&fixture.config.identity.certificate_file, "").unwrap();
    assert!(identity.reload::<TlsError>(|_| Ok(())).is_err());
    assert_eq!(identity.get_leaf_certificate(), expected);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_peers_open_connection_is_closed_when_its_certificate_expires() {
    let fixture = Fixture::new();
    fixture.start_node().await;
    let authority = &fixture.authorities[OWNER];
    // On a busy host, the handshake may come after the expiry.
    for validity in [2, 4, 8, 16].map(Duration::from_secs) {
        let files = fixture.write_identity("peer", OWNER, 1);
        let [key, ca_key] = [std::fs::read_to_string(&files.key_file).unwrap(), authority.serialize_key_pem()]
            .map(|text| rcgen::KeyPair::from_pem(&text).unwrap());
        let issuer = rcgen::Issuer::from_ca_cert_pem(authority.certificate_pem(), ca_key).unwrap();
        let mut parameters = rcgen::CertificateParams::default();
        parameters.not_after = (SystemTime::now() + validity).into();
        std::fs::write(&files.certificate_file, parameters.signed_by(&key, &issuer).unwrap().pem()).unwrap();
        let identity = Identity::load(&files).unwrap();
        let tls =
            TlsClientConfig::new(fixture.authorities[SERVER_OPERATOR].certificate_pem(), Some(&identity)).unwrap();
        let client = HttpClient::new(fixture.config.listen.to_string(), &tls);
        if fetch_peer_name(&client).await.is_ok() {
            let request = tokio::time::timeout(validity + WAIT_TIMEOUT / 4, client.get("/blocked", 100));
            assert!(request.await.expect("the connection is still open").is_err());
            assert!(tpir_server_runtime::has_certificate_expired(&identity.get_leaf_certificate()).unwrap());
            return;
        }
    }
    panic!("no handshake succeeded before the certificate's expiry");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_expired_public_certificate_does_not_count_as_the_nodes_expiry() {
    let mut fixture = Fixture::new();
    fixture.config.public_identity = Some(fixture.write_identity("public", OUTSIDER, 0));
    let (node, _) = fixture.start_node().await;
    // A certificate is still valid during the second of its expiry.
    let end = fixture.fetch_metric("tpir_certificate_expiry_timestamp_seconds") + 1.0;
    wait_until("the certificate expires", || SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs_f64() > end);
    assert!(!node.create_expiry_check()());
}
