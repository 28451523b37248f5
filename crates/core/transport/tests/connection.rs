//! The client against a bare HTTP/2 server that limits streams or stops reading.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use h2::server::{Builder, Connection};
use http::Response;
use rustls::pki_types::PrivateKeyDer;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::server::TlsStream;
use tpir_transport::tls::{ANONYMOUS_SERVER_NAME, get_crypto_provider};
use tpir_transport::{HttpClient, TlsClientConfig};

type ServerConnection = Connection<TlsStream<TcpStream>, Bytes>;

const CANCEL_TIMEOUT: Duration = Duration::from_millis(200);

/// Returns a connected client and the server's end, which reads only while it is polled.
async fn connect(builder: &Builder) -> (HttpClient, ServerConnection) {
    let identity = rcgen::generate_simple_self_signed([ANONYMOUS_SERVER_NAME.to_owned()]).unwrap();
    let key = PrivateKeyDer::Pkcs8(identity.signing_key.serialize_der().into());
    let config = rustls::ServerConfig::builder_with_provider(get_crypto_provider());
    let config = config.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
    let acceptor =
        TlsAcceptor::from(Arc::new(config.with_single_cert(vec![identity.cert.der().clone()], key).unwrap()));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let tls = TlsClientConfig::new(&identity.cert.pem(), None).unwrap();
    let client = HttpClient::for_slow_link(listener.local_addr().unwrap().to_string(), &tls, Arc::default());
    let accept = async {
        let stream = acceptor.accept(listener.accept().await.unwrap().0).await.unwrap();
        let mut connection: ServerConnection = builder.handshake(stream).await.unwrap();
        // One exchange delivers the server's settings.
        connection.accept().await.unwrap().unwrap().1.send_response(Response::new(()), true).unwrap();
        connection
    };
    let (mut connection, mut request) = (Box::pin(accept), Box::pin(client.get("/first", 0)));
    let mut connection = tokio::select! {
        connection = &mut connection => connection,
        result = &mut request => panic!("{result:?}"),
    };
    tokio::select! {
        _ = connection.accept() => panic!("there is no second request"),
        result = request => drop(result.unwrap()),
    }
    (client, connection)
}

/// Answers every request but `/held`. Returns the path of each, and whether any of its body arrived.
fn serve_requests(mut connection: ServerConnection) -> mpsc::UnboundedReceiver<(String, bool)> {
    let (sender, receiver) = mpsc::unbounded_channel();
    tokio::spawn(async move {
        while let Some(Ok((request, mut responder))) = connection.accept().await {
            let (sender, path) = (sender.clone(), request.uri().path().to_owned());
            tokio::spawn(async move {
                let (mut body, mut has_body) = (request.into_body(), false);
                while let Some(Ok(chunk)) = body.data().await {
                    has_body |= !chunk.is_empty();
                }
                sender.send((path.clone(), has_body)).unwrap();
                if path == "/held" {
                    _ = std::future::poll_fn(|context| responder.poll_reset(context)).await;
                } else {
                    _ = responder.send_response(Response::new(()), true);
                }
            });
        }
    });
    receiver
}

#[tokio::test]
async fn request_cancelled_while_the_server_allows_no_stream_is_not_sent() {
    let (client, connection) = connect(Builder::new().max_concurrent_streams(1)).await;
    let mut requests = serve_requests(connection);
    let mut held_request = Box::pin(client.get("/held", 0));
    tokio::select! {
        result = &mut held_request => panic!("{result:?}"),
        request = requests.recv() => assert_eq!(request.unwrap().0, "/held"),
    }
    assert!(timeout(CANCEL_TIMEOUT, client.post("/cancelled", "body".into(), 0)).await.is_err());
    assert!(timeout(CANCEL_TIMEOUT, client.get("/cancelled", 0)).await.is_err());
    drop(held_request);
    for result in join_all((0..20).map(|_| client.get("/waiting", 0))).await {
        result.unwrap();
    }
    assert_eq!(requests.recv().await.unwrap().0, "/waiting");
}

#[tokio::test]
async fn request_cancelled_while_the_socket_is_full_sends_no_body() {
    let window_bytes = 1 << 30;
    let (client, connection) =
        connect(Builder::new().initial_window_size(window_bytes).initial_connection_window_size(window_bytes)).await;
    let mut large_request = Box::pin(client.post("/large", vec![0; 64 << 20].into(), 0));
    // Each timeout lets the connection write until the socket is full.
    for _ in 0..3 {
        assert!(timeout(CANCEL_TIMEOUT, &mut large_request).await.is_err());
    }
    assert!(timeout(CANCEL_TIMEOUT, client.post("/cancelled", "body".into(), 0)).await.is_err());
    let mut requests = serve_requests(connection);
    large_request.await.unwrap();
    client.get("/last", 0).await.unwrap();
    let requests: Vec<_> = std::iter::from_fn(|| requests.try_recv().ok()).collect();
    assert!(!requests.contains(&("/cancelled".into(), true)), "{requests:?}");
}

#[tokio::test]
async fn missed_ping_retires_the_connection_but_does_not_fail_its_request() {
    let (client, connection) = connect(&Builder::new()).await;
    let request_client = client.clone();
    let result = tokio::spawn(async move { request_client.post("/slow", "body".into(), 0).await });
    while client.is_connected() {
        sleep(Duration::from_millis(50)).await;
    }
    let _requests = serve_requests(connection);
    result.await.unwrap().unwrap();
}

#[tokio::test]
async fn informational_response_ends_the_connection() {
    let (client, mut connection) = connect(&Builder::new()).await;
    let server = tokio::spawn(async move {
        let (_request, mut responder) = connection.accept().await.unwrap().unwrap();
        responder.send_informational(Response::builder().status(103).body(()).unwrap()).unwrap();
        while let Some(Ok(_)) = connection.accept().await {}
    });
    let error = timeout(Duration::from_secs(30), client.get("/", 0)).await.unwrap().unwrap_err();
    assert!(error.to_string().contains("informational"), "{error}");
    timeout(Duration::from_secs(30), server).await.unwrap().unwrap();
}

#[tokio::test]
async fn frames_that_no_request_reads_delay_the_reply_behind_them() {
    let started_at = std::time::Instant::now();
    let (client, mut connection) = connect(&Builder::new()).await;
    let server = async {
        let (_request, mut responder) = connection.accept().await.unwrap().unwrap();
        let mut body = responder.send_response(Response::new(()), false).unwrap();
        let (_request, mut responder) = connection.accept().await.unwrap().unwrap();
        (0..16_000).for_each(|_| body.send_data(Bytes::from_static(&[0; 256]), false).unwrap());
        // Streams take turns, so the reply waits until most frames have left h2's queue.
        body.reserve_capacity(1);
        tokio::select! {
            _ = connection.accept() => panic!("there is no third request"),
            _ = std::future::poll_fn(|context| body.poll_capacity(context)) => {}
        }
        responder.send_response(Response::new(()), true).unwrap();
        connection.accept().await;
    };
    let requests = async {
        let _unread_body = client.send(http::Request::get("/").body(Bytes::new()).unwrap()).await.unwrap();
        client.get("/", 0).await.unwrap();
    };
    tokio::select! {
        () = server => panic!("the connection has closed"),
        () = requests => assert!(started_at.elapsed() > Duration::from_secs(1)),
    }
}
