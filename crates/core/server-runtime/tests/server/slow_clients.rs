//! Clients that occupy buffers or connections while they transfer almost nothing.

use std::num::NonZeroU32;
use std::time::Duration;

use axum::http::Request;
use bytes::Bytes;
use h2::SendStream;
use h2::client::{ResponseFuture, SendRequest};
use tpir_transport::tls::ANONYMOUS_SERVER_NAME;

use crate::fixture::{Fixture, fetch_peer_name};

/// Longer than the time after which a server knows a connection's rate.
const OBSERVATION_TIME: Duration = Duration::from_millis(2500);

async fn start_upload(sender: &SendRequest<Bytes>) -> (ResponseFuture, SendStream<Bytes>) {
    let request = Request::post(format!("https://{ANONYMOUS_SERVER_NAME}/echo")).body(()).unwrap();
    sender.clone().ready().await.unwrap().send_request(request, false).unwrap()
}

/// Opens `connection_count` connections with `stream_count` uploads of one byte each, which never end.
async fn start_stalled_uploads(fixture: &Fixture, connection_count: usize, stream_count: usize) -> impl Sized {
    let mut uploads = Vec::new();
    for _ in 0..connection_count {
        let sender = fixture.connect_http2(1 << 20).await;
        for _ in 0..stream_count {
            let (response, mut body) = start_upload(&sender).await;
            // A server whose buffers are full may already have refused the request.
            let _ = body.send_data(Bytes::from_static(b"x"), false);
            uploads.push((sender.clone(), response, body));
        }
        // A reply of any status shows that the server has received the uploads, and so observes them.
        let request = Request::get(format!("https://{ANONYMOUS_SERVER_NAME}/absent")).body(()).unwrap();
        sender.ready().await.unwrap().send_request(request, true).unwrap().0.await.unwrap();
    }
    tokio::time::sleep(OBSERVATION_TIME).await;
    uploads
}

fn create_fixture() -> Fixture {
    let mut fixture = Fixture::new();
    fixture.config.limits.read_timeout_seconds = NonZeroU32::new(600).unwrap();
    fixture
}

#[tokio::test(flavor = "multi_thread")]
async fn stalled_uploads_that_fill_the_buffers_are_evicted_and_a_phone_is_not() {
    let mut fixture = create_fixture();
    fixture.config.limits.max_buffer_mib = NonZeroU32::new(4).unwrap();
    fixture.start_node().await;
    let _uploads = start_stalled_uploads(&fixture, 20, 30).await;

    // One of the five connections of a phone that sends 20 KB/s, while more stalled uploads arrive.
    let phone = fixture.connect_http2(1 << 20).await;
    let (response, mut body) = start_upload(&phone).await;
    // A request that arrives while another one's eviction is still running finds the buffers full.
    tpir_fixtures::wait_until("the phone's request evicts slow clients", || fixture.count_slow_evictions() > 0);
    let upload = async {
        for index in 0..40 {
            body.send_data(vec![0; 400].into(), index == 39).unwrap();
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    let ((), _uploads) = tokio::join!(upload, start_stalled_uploads(&fixture, 2, 30));
    assert_eq!(response.await.unwrap().status(), 200);
}

#[tokio::test(flavor = "multi_thread")]
async fn stalled_uploads_that_fill_the_connection_table_are_evicted() {
    let mut fixture = create_fixture();
    fixture.config.limits.max_connections = NonZeroU32::new(16).unwrap();
    fixture.start_node().await;
    let _uploads = start_stalled_uploads(&fixture, 16, 1).await;
    // The first connection starts the eviction, and may arrive before a slot is free.
    let _ = fetch_peer_name(&fixture.create_anonymous_client()).await;
    tpir_fixtures::wait_until("slots are free", || fixture.fetch_metric("tpir_connections_open") < 16.0);
    fetch_peer_name(&fixture.create_anonymous_client()).await.unwrap();
}
