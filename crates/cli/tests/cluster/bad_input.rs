use std::fs;
use std::net::{TcpListener, TcpStream};
use std::process::{Command, Stdio};

use rustix::process::Signal;
use tpir_fixtures::{fetch_metric, wait_until};
use tpir_protocol::lookup::{HEAD_PATH, HeadReply, METADATA_PATH, QUERY_PATH, QueryKind, QueryRequest};
use tpir_protocol::{decode, encode};
use tpir_transport::{HttpClient, NetError, TlsClientConfig};

use crate::fixture::{ChildGuard, Fixture, get_metrics_address};

const MAX_REPLY_BYTES: usize = 1 << 20;

#[test]
fn invalid_cluster_options_create_nothing() {
    let fixture = Fixture::new();
    fixture.write_file("bad.jsonl", "{\"key\": \"a\", \"value\": \"1\"}\n{\"key\": \"b\", \"val");
    for (options, expected_message) in [
        ("--import absent.jsonl", "absent.jsonl"),
        ("--import bad.jsonl", "line 2"),
        ("--synthetic 10", "COUNTxBYTES"),
        ("--synthetic 1x999999999", "999999999"),
        ("--shards 0", "--shards"),
        ("--kernel absent", "--kernel"),
        ("--shards 255 --replicas 255", "ports do not fit"),
    ] {
        fixture.assert_usage_error(&fixture.format_up_command(options), expected_message);
    }
    let _listener = TcpListener::bind(fixture.ports.get_address(9)).unwrap();
    fixture.assert_usage_error(&fixture.format_up_command(""), "cannot listen on");
    fixture.assert_usage_error("cluster status --dir .", "holds no cluster");
    assert_eq!(fs::read_dir(fixture.get_path(".")).unwrap().count(), 1);
}

#[test]
fn cluster_up_does_not_overwrite_a_foreign_file() {
    let fixture = Fixture::new();
    fixture.write_file("editor.toml", "original");
    fixture.assert_usage_error(&fixture.format_up_command("--no-start"), "editor.toml already exists");
    assert_eq!(fixture.read_file("editor.toml"), "original");
}

#[test]
fn invalid_configuration_files_are_named_without_quoting_secrets() {
    let fixture = Fixture::new();
    fixture.write_file("unknown.toml", "\nmisspelled = 1");
    for command in ["publisher", "mirror", "scan", "get key", "status"] {
        fixture.assert_usage_error(&format!("{command} --config absent.toml"), "cannot read absent.toml");
        fixture.assert_usage_error(&format!("{command} --config unknown.toml"), "line 2: unknown field `misspelled`");
    }
    fixture.write_file("editor.toml", "token = \"unterminated-secret");
    let stderr = fixture.assert_exit_code("delete key --config editor.toml", 2).stderr;
    assert!(!String::from_utf8_lossy(&stderr).contains("unterminated-secret"));
}

#[test]
fn oversized_value_and_bad_credential_change_nothing() {
    let fixture = Fixture::with_synthetic_cluster("");
    let version = fixture.put_value("key", b"original");

    fixture.write_file("oversized", [0; 4097]);
    fixture.assert_usage_error("put key --file oversized --config editor.toml", "4096");
    fixture.write_file("forged.toml", fixture.read_file("editor.toml").replace("admin.", "admin.0"));
    let stderr = fixture.assert_exit_code("delete key --config forged.toml", 3).stderr;
    assert!(String::from_utf8_lossy(&stderr).contains("token"));
    fixture.assert_usage_error(&format!("get {} --config client.toml", "k".repeat(257)), "256");

    assert_eq!(fixture.put_value("other", b""), version + 1);
    assert_eq!(fixture.get_value("key", version + 1), b"original");
}

#[test]
fn node_refuses_a_missing_data_directory() {
    let fixture = Fixture::with_synthetic_cluster("");
    for (role, name) in [("mirror", "mirror-1"), ("publisher", "publisher-1")] {
        fixture.stop_processes(Signal::TERM, |process| process.name == name);
        let data_directory = format!("{name}/data");
        fs::remove_dir_all(fixture.get_path(&data_directory)).unwrap();
        fixture.assert_usage_error(&format!("{role} --config {name}/config.toml"), &data_directory);
        assert!(!fixture.get_path(&data_directory).exists());
    }
}

#[test]
fn node_rejects_connections_before_it_exhausts_its_file_descriptors() {
    const OPEN_FILE_LIMIT: usize = 400;
    let fixture = Fixture::new();
    fixture.run_command(&fixture.format_up_command("--no-start"));
    let mirror = fixture.find_process("mirror-1");
    let script = format!("ulimit -n {OPEN_FILE_LIMIT} && exec \"$0\" mirror --config \"$1\"");
    let mut command = Command::new("sh");
    command.args(["-c", &script, env!("CARGO_BIN_EXE_tpir")]).arg(mirror.get_config_file()).stderr(Stdio::null());
    let _child = ChildGuard(command.spawn().unwrap());
    let address = mirror.load_config().unwrap().get_node_config().listen;
    wait_until("the mirror listens", || TcpStream::connect(address).is_ok());

    let _sockets = [address; OPEN_FILE_LIMIT].map(|address| TcpStream::connect(address).unwrap());
    wait_until("connections are rejected", || {
        fetch_metric(get_metrics_address(&mirror), "tpir_connections_rejected_total") > Some(0.0)
    });
}

#[tokio::test]
async fn scan_server_rejects_malformed_requests_and_keeps_serving() {
    let fixture = Fixture::with_synthetic_cluster("");
    let operator = &fixture.load_client_config().operators[0];
    let client =
        HttpClient::new(&operator.endpoints[0], &TlsClientConfig::new(&operator.ca_certificate_pem, None).unwrap());
    let send_request = async |path, body: Vec<u8>| client.post(path, body.into(), MAX_REPLY_BYTES).await;
    let head: HeadReply = decode(&send_request(HEAD_PATH, Vec::new()).await.unwrap()).unwrap();
    let manifest =
        fixture.load_client_config().create_verifier().verify(&head.status.range.unwrap().newest.unwrap()).unwrap();
    let encode_query = |share_bytes| {
        let share = &vec![0; share_bytes];
        encode(&QueryRequest {
            priority: 255,
            version: manifest.version,
            manifest_hash: manifest.hash(),
            matrix: tpir_table::MatrixId::Records,
            kind: QueryKind::Quorum { is_resend: false },
            share,
        })
    };
    let share_bytes = manifest.matrices.records.geometry.share_bytes();
    let valid_query = encode_query(share_bytes);

    for (case, path, body) in [
        ("empty body", QUERY_PATH, Vec::new()),
        ("truncated", QUERY_PATH, valid_query[..valid_query.len() - 1].to_vec()),
        ("trailing byte", QUERY_PATH, [&valid_query[..], &[0]].concat()),
        ("unknown format", QUERY_PATH, [&[0xff], &valid_query[1..]].concat()),
        ("empty share", QUERY_PATH, encode_query(0)),
        ("short share", QUERY_PATH, encode_query(share_bytes - 1)),
        ("long share", QUERY_PATH, encode_query(share_bytes + 24)),
        ("oversized body", QUERY_PATH, encode_query(4 << 20)),
        ("malformed metadata request", METADATA_PATH, vec![0xff; 40]),
    ] {
        let result = send_request(path, body).await;
        let Err(NetError::Status { status, message }) = result else { panic!("{case}: {result:?}") };
        assert!(status.is_client_error() && !message.is_empty(), "{case}: {status} {message}");
    }
    assert!(
        send_request(QUERY_PATH, valid_query).await.unwrap().len() > manifest.matrices.records.geometry.answer_bytes()
    );
}
