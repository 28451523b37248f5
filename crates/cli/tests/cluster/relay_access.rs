//! What a relay's certificate opens, what a revocation ends, and how a running deployment gets its first relay.

use std::fs;

use bytes::Bytes;
use rustix::process::Signal;
use tokio::runtime::Runtime;
use tpir_client::ClientConfig;
use tpir_deploy::Role;
use tpir_fixtures::{fetch_http, wait_until};
use tpir_protocol::relay::{
    MAX_ANSWER_BYTES, MAX_RELAYED_QUERY_BYTES, MAX_VIEW_REPLY_BYTES, RELAYED_QUERY_PATH, RelayedOutcome, RelayedQuery,
    RelayedReply, VIEW_PATH, ViewReply,
};
use tpir_protocol::relay_link::LinkReply;
use tpir_protocol::root::ROOT_PATH;
use tpir_protocol::sealing::{MAX_ANNOUNCED_KEY_BYTES, QueryContext, SEALING_KEY_PATH, SealedQuery, SealingKeyReply};
use tpir_protocol::{decode, encode};
use tpir_table::MatrixId;
use tpir_transport::browser::RelayTls;
use tpir_transport::{HttpClient, Identity, IdentityFiles, NetError, TlsClientConfig, run_relay_link};

use crate::fixture::{Fixture, sum_metric};
use crate::keys::load_deployment;
use crate::load::run_under_load;

/// Without `node_name`, the client is anonymous.
pub fn create_tls(fixture: &Fixture, trusted_ca: &str, node_name: Option<&str>) -> TlsClientConfig {
    let load_identity = |name| {
        let [certificate_file, key_file] =
            ["node.crt", "node.key"].map(|file| fixture.get_path(&format!("{name}/{file}")));
        Identity::load(&IdentityFiles { certificate_file, key_file }).unwrap()
    };
    TlsClientConfig::new(trusted_ca, node_name.map(load_identity).as_ref()).unwrap()
}

/// Returns whether the server at `address` sends a frame on a relay link.
fn opens_link(address: &str, tls: &TlsClientConfig) -> bool {
    let ((_requests, outgoing_frames), mut has_frame) = (tokio::sync::mpsc::channel(1), false);
    let link = run_relay_link(address, tls, outgoing_frames, drop, |frame| {
        has_frame = LinkReply::decode_frame(&frame).is_ok();
        Err::<(), _>("one frame suffices".into())
    });
    _ = Runtime::new().unwrap().block_on(link);
    has_frame
}

fn fetch_secret(fixture: &Fixture, node_name: Option<&str>) -> Result<[u8; 32], NetError> {
    let operator = &load_deployment(fixture).operators[0];
    let client =
        HttpClient::new(&operator.mirror_address, &create_tls(fixture, &operator.ca_certificate_pem, node_name));
    let reply =
        Runtime::new().unwrap().block_on(client.post(SEALING_KEY_PATH, Bytes::new(), MAX_ANNOUNCED_KEY_BYTES))?;
    Ok(decode::<SealingKeyReply>(&reply).unwrap().secret_seed)
}

#[test]
fn a_relays_certificate_opens_only_links_and_no_other_certificate_does() {
    let fixture = Fixture::with_synthetic_cluster("");
    let deployment = load_deployment(&fixture);
    let (operator, owner_ca) = (&deployment.operators[0], &deployment.owner_ca_certificate_pem);
    for (node_name, expected) in
        [(Some("relay-0"), true), (Some("publisher-0"), false), (Some("mirror-1"), false), (None, false)]
    {
        assert_eq!(
            opens_link(&operator.endpoints[0], &create_tls(&fixture, &operator.ca_certificate_pem, node_name)),
            expected,
            "{node_name:?}"
        );
    }
    let runtime = Runtime::new().unwrap();
    for (address, ca) in [
        (&deployment.publishers[0], owner_ca),
        (&operator.mirror_address, &operator.ca_certificate_pem),
        (&operator.endpoints[0], &operator.ca_certificate_pem),
    ] {
        let gets_reply = |node_name| {
            let client = HttpClient::new(address, &create_tls(&fixture, ca, Some(node_name)));
            matches!(runtime.block_on(client.post(ROOT_PATH, Bytes::new(), 1000)), Ok(_) | Err(NetError::Status { .. }))
        };
        assert!(gets_reply("publisher-0") && !gets_reply("relay-0"), "{address}");
        assert_eq!(opens_link(address, &create_tls(&fixture, ca, Some("relay-0"))), *address == operator.endpoints[0]);
    }
    for (node_name, expected) in [
        (Some("scan-1-r0-s0"), true),
        (Some("scan-2-r0-s0"), false),
        (Some("publisher-0"), false),
        (Some("relay-0"), false),
        (None, false),
    ] {
        assert_eq!(fetch_secret(&fixture, node_name).is_ok(), expected, "{node_name:?}");
    }
}

#[test]
fn a_root_document_brings_new_keys_that_a_revoked_scan_server_does_not_get_and_ends_a_revoked_relay() {
    let fixture = Fixture::with_synthetic_cluster("--replicas 2");
    fixture.write_relayed_config();
    let old_secret = fetch_secret(&fixture, Some("scan-1-r1-s0")).unwrap();
    fixture.stop_processes(Signal::KILL, |process| process.name == "scan-1-r1-s0");
    for name in ["scan-1-r1-s0", "relay-1"] {
        fixture.run_command(&format!("owner revoke-certificate --keys keys/owner {name}/node.crt"));
    }
    fixture.run_command("owner publish --keys keys/owner");
    let [relay, revoked_relay] = ["relay-0", "relay-1"].map(|name| fixture.find_process(name));
    wait_until("the relay has the document", || sum_metric(&relay, "tpir_root_serial", "") == 3.0);
    wait_until("the key is replaced", || fetch_secret(&fixture, Some("scan-1-r0-s0")).unwrap() != old_secret);
    assert!(fetch_secret(&fixture, Some("scan-1-r1-s0")).is_err());
    wait_until("the relay has every new key", || sum_metric(&relay, "tpir_relay_usable_operators", "") == 7.0);
    wait_until("the revoked relay has no link", || {
        sum_metric(&revoked_relay, "tpir_relay_usable_operators", "") == 0.0
    });
    // The reader's configuration has the first document, and it learns the newest from the relay.
    fixture.assert_exit_code("get absent --config relayed.toml", 1);

    let config: ClientConfig = tpir_files::load_config(&fixture.get_path("keys/owner/client.toml")).unwrap();
    let relay_urls = vec![format!("https://{}", revoked_relay.load_config().unwrap().get_node_config().listen)];
    let config = ClientConfig { relay_urls, direct_fallback: Some(false), ..config };
    fixture.write_file("revoked.toml", toml::to_string(&config).unwrap());
    let stderr = String::from_utf8(fixture.assert_exit_code("get absent --config revoked.toml", 3).stderr).unwrap();
    assert!(stderr.contains("unreachable"), "{stderr}");
}

#[test]
fn malformed_and_forged_queries_are_refused_and_make_the_relay_avoid_nobody() {
    let fixture = Fixture::with_synthetic_cluster("--relays 1");
    fixture.wait_for_relays(7);
    let (runtime, config) = (Runtime::new().unwrap(), fixture.load_client_config());
    let client = RelayTls::new(None).unwrap().create_client(&config.relay_urls[0], Default::default()).unwrap();
    let fetch_view =
        |path| decode::<ViewReply>(&runtime.block_on(client.get(path, MAX_VIEW_REPLY_BYTES)).unwrap()).unwrap();
    let ViewReply { view, parts } = fetch_view(tpir_protocol::relay::get_complete_view_path(MatrixId::Records));
    let has_root_part = parts.iter().any(|part| tpir_protocol::relay::hash_part(part) == view.root_part);
    assert!(has_root_part, "a browser that has cached a damaged copy has no other source");
    let keys = parts.iter().find(|part| tpir_protocol::relay::hash_part(part) == view.keys_part).unwrap();
    let keys: tpir_protocol::relay::KeyList = decode(keys).unwrap();
    let manifest = config.create_verifier().verify(&view.candidates[0].manifest).unwrap();
    let context = QueryContext {
        version: 1,
        manifest_hash: manifest.hash(),
        matrix: MatrixId::Records,
        is_full: false,
        share_count: 1,
    };
    let create_member = |id: tpir_pir::OperatorId| {
        (id, SealedQuery { key_id: keys[id.index()].as_ref().unwrap().compute_id(), ciphertext: &[1; 1200] })
    };
    let forged = RelayedQuery {
        context,
        answer_bytes: manifest.matrices[MatrixId::Records].geometry.answer_bytes() as u32,
        needs_view: false,
        members: tpir_pir::OperatorId::all().take(5).map(create_member).collect(),
    };
    let post = |body: Vec<u8>| runtime.block_on(client.post(RELAYED_QUERY_PATH, body.into(), MAX_VIEW_REPLY_BYTES));
    let oversized_member = (forged.members[0].0, SealedQuery { ciphertext: &[1; 100_000], ..forged.members[0].1 });
    for query in [
        RelayedQuery { answer_bytes: MAX_ANSWER_BYTES as u32, ..forged.clone() },
        RelayedQuery { members: vec![oversized_member], ..forged.clone() },
    ] {
        // An operator that had received the query would be named.
        assert!(matches!(
            decode(&post(encode(&query)).unwrap()).unwrap(),
            RelayedReply { outcome: RelayedOutcome::Failed { operators, .. }, view: Some(_) } if operators.is_empty()
        ));
    }
    for _ in 0..50 {
        assert!(matches!(
            decode(&post(encode(&forged)).unwrap()).unwrap(),
            RelayedReply { outcome: RelayedOutcome::Failed { .. }, .. }
        ));
    }
    wait_until("the scan server has refused them", || {
        sum_metric(&fixture.find_process("scan-1-r0-s0"), "tpir_scan_relayed_queries_total", "invalid") >= 1.0
    });
    wait_until("the relay prefers every operator", || fetch_view(VIEW_PATH).view.preferred_operators.len() == 7);
    for (body, expected_status) in [
        (b"text".to_vec(), 400),
        (encode(&RelayedQuery { members: vec![forged.members[0]; 2], ..forged.clone() }), 400),
        (encode(&RelayedQuery { answer_bytes: u32::MAX, ..forged.clone() }), 400),
        (encode(&RelayedQuery { context: QueryContext { share_count: 0, ..context }, ..forged.clone() }), 400),
        (vec![0; MAX_RELAYED_QUERY_BYTES + 1], 413),
    ] {
        let result = post(body);
        assert!(
            matches!(&result, Err(NetError::Status { status, .. }) if status.as_u16() == expected_status),
            "{result:?}"
        );
    }
}

#[test]
fn the_runbook_adds_a_relay_to_a_running_deployment_without_a_refusal() {
    let fixture = Fixture::with_synthetic_cluster("--relays 0");
    let (listen, metrics_listen) = (fixture.ports.get_address(100), fixture.ports.get_address(101));
    let create_relay = format!(
        "node create relay --dir relay --deployment keys/owner/deployment.toml --listen {listen} --metrics-listen {metrics_listen}"
    );
    fixture.assert_usage_error(&format!("{create_relay} --keys keys/owner"), "run `tpir owner set-relays` first");
    fixture.assert_usage_error(
        "owner set-relays --keys keys/owner http://relay.example",
        "http:// is for loopback hosts only",
    );
    fixture.run_command(&format!("owner set-relays --keys keys/owner https://{listen}/"));
    assert_eq!(fixture.read_file("keys/owner/client-direct.toml"), fixture.read_file("client.toml"));
    fixture.assert_usage_error(&format!("{create_relay} --keys keys/owner"), "do not belong to the relays");
    fixture.run_command(&format!("{create_relay} --keys keys/owner/relays"));

    // The readers already list the relay, which is the worst order.
    fs::copy(fixture.get_path("keys/owner/client.toml"), fixture.get_path("client.toml")).unwrap();
    let mut relay = None;
    run_under_load(&fixture, || {
        relay = Some(fixture.spawn_node("relay", "relay"));
        for scan_server in fixture.list_processes().iter().filter(|process| process.role == Role::Scan) {
            fs::copy(fixture.get_path("keys/owner/deployment.toml"), scan_server.directory.join("deployment.toml"))
                .unwrap();
            fixture.stop_processes(Signal::TERM, |process| process.name == scan_server.name);
            fixture.start_cluster("");
        }
        wait_until("the relay is ready", || {
            fetch_http(metrics_listen, "/readyz").is_some_and(|reply| reply.status() == 200)
        });
    });
    fixture.write_relayed_config();
    fixture.assert_exit_code("get absent --config relayed.toml", 1);
    let bench = "bench --config relayed.toml --editor-config editor.toml --rate 1 --stall-share 0.02";
    fixture.assert_usage_error(bench, "need `accepts_injected_faults = true`");
}
