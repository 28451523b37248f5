//! Shares reach only their own operator, and never its logs or metrics.

use std::fs;
use std::sync::Arc;

use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use tpir_client::{ClientFactory, NetError, Transport};
use tpir_fixtures::fetch_http;
use tpir_protocol::lookup::{HEAD_PATH, HeadReply, QUERY_PATH, QueryKind, QueryRequest};
use tpir_protocol::{decode, encode};

use crate::fixture::{Fixture, get_metrics_address};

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
