//! The client against a server whose sockets drop every packet, as they appear to behind a NAT that has forgotten them.
#![cfg(target_os = "linux")]

use std::sync::Arc;
use std::time::Duration;

use http::Response;
use parking_lot::Mutex;
use socket2::{SockFilter, SockRef, Socket};
use tokio::net::TcpListener;
use tokio::sync::RwLock;
use tokio::time::{sleep, timeout};
use tpir_transport::HttpClient;
use tpir_transport::browser::RelayTls;

/// Shorter than a ping's timeout, and long enough for two probes.
const FAULT_DURATION: Duration = Duration::from_secs(2);

struct Server {
    listener: Socket,
    /// Every accepted socket, those of probes included.
    sockets: Mutex<Vec<Socket>>,
    /// No reply is sent while a writer holds this.
    reply_lock: RwLock<()>,
}

/// Returns a server and a client with an idle connection to it. Like a reader, that client fails no request for a missed ping.
async fn connect() -> (Arc<Server>, HttpClient) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let (sockets, reply_lock) = Default::default();
    let server = Arc::new(Server { listener: SockRef::from(&listener).try_clone().unwrap(), sockets, reply_lock });
    tokio::spawn(accept_connections(listener, server.clone()));
    let client = RelayTls::new(None).unwrap().create_client(&url, Arc::default()).unwrap();
    client.get("/", 0).await.unwrap();
    (server, client)
}

async fn accept_connections(listener: TcpListener, server: Arc<Server>) {
    while let Ok((stream, _)) = listener.accept().await {
        let server = server.clone();
        server.sockets.lock().push(SockRef::from(&stream).try_clone().unwrap());
        tokio::spawn(async move {
            let Ok(mut connection) = h2::server::handshake(stream).await else { return };
            while let Some(Ok((_request, mut responder))) = connection.accept().await {
                let _guard = server.reply_lock.read().await;
                _ = responder.send_response(Response::new(()), true);
            }
        });
    }
}

fn drop_packets(socket: &Socket) {
    socket.attach_filter(&[SockFilter::new((libc::BPF_RET | libc::BPF_K) as u16, 0, 0, 0)]).unwrap();
}

#[tokio::test]
async fn forgotten_connection_fails_its_request_and_is_replaced() {
    let (server, client) = connect().await;
    drop_packets(&server.sockets.lock()[0]);
    timeout(Duration::from_secs(60), client.get("/", 0)).await.unwrap().unwrap_err();
    client.get("/", 0).await.unwrap();
}

#[tokio::test]
async fn paused_server_gets_no_probe_and_keeps_its_request() {
    for body_bytes in [1, 32 << 20] {
        let (server, client) = connect().await;
        let guard = server.reply_lock.write().await;
        let resume_server = async move {
            sleep(FAULT_DURATION).await;
            drop(guard);
        };
        tokio::join!(client.post("/", vec![0; body_bytes].into(), 0), resume_server).0.unwrap();
        assert_eq!(server.sockets.lock().len(), 1);
    }
}

#[tokio::test]
async fn request_outlasts_a_link_that_drops_new_connections_too() {
    let (server, client) = connect().await;
    drop_packets(&server.listener);
    drop_packets(&server.sockets.lock()[0]);
    let restore_connection = async {
        sleep(FAULT_DURATION).await;
        server.sockets.lock()[0].detach_filter().unwrap();
    };
    tokio::join!(client.get("/", 0), restore_connection).0.unwrap();
}
