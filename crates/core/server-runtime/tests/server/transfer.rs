use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use futures::TryStreamExt;
use tpir_transport::{HttpClient, NetError, TlsClientConfig, Traffic};

use crate::fixture::{Fixture, SERVER_OPERATOR};

#[tokio::test(flavor = "multi_thread")]
async fn concurrent_requests_share_one_connection_with_little_overhead() {
    const REQUEST_COUNT: u64 = 2000;
    const BODY_BYTES: u64 = 11_000;
    let fixture = Fixture::new();
    fixture.start_node().await;
    let tls = TlsClientConfig::new(fixture.authorities[SERVER_OPERATOR].certificate_pem(), None).unwrap();
    let traffic = Arc::new(Traffic::default());
    let client = HttpClient::with_traffic(fixture.config.listen.to_string(), &tls, traffic.clone());

    futures::future::join_all((0..REQUEST_COUNT).map(async |index| {
        let body = Bytes::from(vec![index as u8; BODY_BYTES as usize]);
        assert_eq!(client.post("/echo", body.clone(), body.len()).await.unwrap(), body);
    }))
    .await;

    // The other connection is the fixture's probe.
    assert_eq!(fixture.fetch_metric("tpir_connections_accepted_total"), 2.0);
    let payload_bytes = REQUEST_COUNT * BODY_BYTES;
    for counter in [&traffic.sent, &traffic.received] {
        assert!((payload_bytes..payload_bytes * 101 / 100).contains(&counter.load(Ordering::Relaxed)));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn oversized_endless_and_unsuccessful_replies_are_errors() {
    let fixture = Fixture::new();
    fixture.start_node().await;
    let client = fixture.create_anonymous_client();
    assert!(matches!(client.post("/echo", "12345".into(), 4).await, Err(NetError::TooLarge { max_bytes: 4 })));
    assert!(matches!(client.get("/endless", 100_000).await, Err(NetError::TooLarge { .. })));
    assert!(matches!(client.get("/absent", 100).await, Err(NetError::Status { status, .. }) if status == 404));
}

#[tokio::test(flavor = "multi_thread")]
async fn frames_round_trip_and_malformed_frames_are_errors() {
    let fixture = Fixture::new();
    fixture.start_node().await;
    let client = fixture.create_anonymous_client();
    let fetch_frames = async |path, body: &'static str| {
        client.post_streaming(path, body.into(), 5).await?.try_collect::<Vec<_>>().await
    };
    assert_eq!(fetch_frames("/frames", "first\n\nlast").await.unwrap(), ["first", "", "last"]);
    assert!(matches!(fetch_frames("/frames", "second").await, Err(NetError::TooLarge { max_bytes: 5 })));
    for truncated_frame in ["\0\0", "\0\0\0\x03", "\0\0\0\x03ab"] {
        assert!(matches!(fetch_frames("/echo", truncated_frame).await, Err(NetError::Transport(_))));
    }
}
