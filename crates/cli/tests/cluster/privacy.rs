//! Shares reach only their own operator. Neither they nor readers' addresses reach logs or metrics.

use std::fs;
use std::sync::Arc;

use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tpir_client::{Client, ClientFactory, NetError, Transport};
use tpir_fixtures::fetch_http;
use tpir_protocol::lookup::{HEAD_PATH, HeadReply, QUERY_PATH, QueryKind, QueryRequest};
use tpir_protocol::{decode, encode};

use crate::fixture::{Fixture, get_metrics_address};

/// No node uses it.
const READER_IP: &str = "127.83.84.85";
const MARKER_BYTE: u8 = b'Z';
const MAX_REPLY_BYTES: usize = 1 << 20;

#[tokio::test]
async fn share_reaches_no_other_operator_and_no_trace_log_or_metric() {
    let fixture = Fixture::new();
    fixture.run_command(&fixture.format_up_command("--no-start"));
    let scan = fixture.list_processes().into_iter().find(|process| process.name.starts_with("scan-1-")).unwrap();
    let config_path = format!("{}/config.toml", scan.name);
    let config_text = fixture.read_file(&config_path);
    fixture.write_file(&config_path, config_text.replace("[node]\n", "[node]\nlog_filter = \"trace\"\n"));
    fixture.start_cluster("");

    let config = fixture.load_client_config();
    let transport = ClientFactory::new(&config).unwrap().create_transport(Arc::default());
    let post_to_first_operator = |expected_operator_index: usize, path, body| {
        let operator = config.operators[expected_operator_index].id;
        transport.post(operator, &config.operators[0].endpoints[0], path, body, MAX_REPLY_BYTES)
    };
    let head: HeadReply = decode(&post_to_first_operator(0, HEAD_PATH, Bytes::new()).await.unwrap().body).unwrap();
    let manifest = config.create_verifier().verify(&head.status.range.unwrap().newest.unwrap()).unwrap();
    let encode_query = |extra_bytes| {
        let share = &vec![MARKER_BYTE; manifest.matrices.records.geometry.share_bytes() + extra_bytes];
        encode(&QueryRequest {
            priority: 0,
            version: manifest.version,
            manifest_hash: manifest.hash(),
            matrix: tpir_table::MatrixId::Records,
            kind: QueryKind::Quorum { is_resend: false },
            share,
        })
    };
    post_to_first_operator(0, QUERY_PATH, encode_query(0).into()).await.unwrap();
    assert!(matches!(
        post_to_first_operator(0, QUERY_PATH, encode_query(1).into()).await,
        Err(NetError::Status { .. })
    ));
    assert!(matches!(
        post_to_first_operator(1, QUERY_PATH, encode_query(0).into()).await,
        Err(NetError::Connect { .. })
    ));

    let log = fs::read_to_string(scan.get_log_file()).unwrap();
    let metrics = fetch_http(get_metrics_address(&scan), "/metrics").unwrap().into_body();
    assert!(log.contains("TRACE"));
    let marker = [MARKER_BYTE; 6];
    for encoding in ["Z".repeat(6), "5a".repeat(6), "90, ".repeat(6), "90,".repeat(6), BASE64_STANDARD.encode(marker)] {
        assert!(!log.contains(&encoding) && !metrics.contains(&encoding), "{encoding}");
    }
}

async fn connect_from_reader_ip(address: &str) -> std::io::Result<TcpStream> {
    let socket = TcpSocket::new_v4()?;
    socket.bind(format!("{READER_IP}:0").parse().unwrap())?;
    socket.connect(address.parse().unwrap()).await
}

/// Returns the address of a relay whose connections to `endpoint` come from [`READER_IP`].
async fn start_relay(endpoint: String) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    tokio::spawn(async move {
        while let Ok((mut client, _)) = listener.accept().await {
            let mut server = connect_from_reader_ip(&endpoint).await.unwrap();
            tokio::spawn(async move { tokio::io::copy_bidirectional(&mut client, &mut server).await });
        }
    });
    address
}

#[tokio::test(flavor = "multi_thread")]
async fn served_readers_address_reaches_no_trace_log_or_metric() {
    let fixture = Fixture::new();
    fixture.run_command(&fixture.format_up_command("--no-start --synthetic 200x10"));
    let scan_servers =
        Vec::from_iter(fixture.list_processes().into_iter().filter(|process| process.name.starts_with("scan")));
    for process in &scan_servers {
        let path = format!("{}/config.toml", process.name);
        fixture.write_file(&path, fixture.read_file(&path).replace("[node]\n", "[node]\nlog_filter = \"trace\"\n"));
    }
    fixture.start_cluster("");

    let mut config = fixture.load_client_config();
    for operator in &mut config.operators {
        let mut socket = connect_from_reader_ip(&operator.endpoints[0]).await.unwrap();
        socket.write_all(b"not a TLS handshake").await.unwrap();
        let mut socket = connect_from_reader_ip(operator.browser_urls[0].trim_start_matches("http://")).await.unwrap();
        let request = format!("POST {HEAD_PATH} HTTP/1.1\r\nhost: a\r\ncontent-length: 0\r\nconnection: close\r\n\r\n");
        socket.write_all(request.as_bytes()).await.unwrap();
        let mut reply = Vec::new();
        socket.read_to_end(&mut reply).await.unwrap();
        assert!(reply.starts_with(b"HTTP/1.1 200"));
        operator.endpoints[0] = start_relay(operator.endpoints[0].clone()).await;
    }
    let client = Client::new(&config).unwrap();
    assert!(client.fetch_row("key-123", 0).await.unwrap().find_record().unwrap().record().is_some());
    drop(client);

    for process in &scan_servers {
        assert!(!fetch_http(get_metrics_address(process), "/metrics").unwrap().into_body().contains(READER_IP));
    }
    // A connection's last lines are written when it closes.
    fixture.run_command("cluster down --dir .");
    for process in fixture.list_processes() {
        let log = fs::read_to_string(process.get_log_file()).unwrap();
        assert_eq!(log.contains("TRACE"), process.name.starts_with("scan"), "{}", process.name);
        assert_eq!(log.lines().find(|line| line.contains(READER_IP)), None, "{}", process.name);
    }
}
