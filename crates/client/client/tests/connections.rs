//! The HTTP/2 transport's connections: after a `fork`, on several runtimes, when they die and when they are shed.
//!
//! One test forks, so all run in turn in one function.

#![cfg(all(unix, feature = "native"))]
#![allow(unsafe_code, dead_code)]

#[path = "simulation/table.rs"]
mod table;

use std::net::TcpListener as BlockingListener;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use tokio::io::{AsyncReadExt, copy_bidirectional};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::ServerConfig;
use tokio_rustls::rustls::pki_types::PrivateKeyDer;
use tpir_client::{ClientFactory, HttpTransport, NetError, Transport};
use tpir_pir::OperatorId;
use tpir_transport::tls::{ANONYMOUS_SERVER_NAME, get_crypto_provider};

const TEST_TIMEOUT: Duration = Duration::from_secs(40);

#[derive(Default)]
struct Relay {
    connection_count: AtomicUsize,
    /// Makes the open connections stop delivering, without closing them.
    freeze: Notify,
}

struct Fixture {
    transport: HttpTransport,
    address: String,
    relay: Arc<Relay>,
}

impl Fixture {
    /// Starts, on another thread, a server behind a relay. It replies to each request with 2 KiB, and with status 429 at `/limited`.
    fn start() -> Self {
        let identity = rcgen::generate_simple_self_signed([ANONYMOUS_SERVER_NAME.to_owned()]).unwrap();
        let key = PrivateKeyDer::Pkcs8(identity.signing_key.serialize_der().into());
        let builder = ServerConfig::builder_with_provider(get_crypto_provider()).with_safe_default_protocol_versions();
        let tls = builder.unwrap().with_no_client_auth().with_single_cert(vec![identity.cert.der().clone()], key);
        let (acceptor, relay) = (TlsAcceptor::from(Arc::new(tls.unwrap())), Arc::<Relay>::default());
        let listener = BlockingListener::bind("127.0.0.1:0").unwrap();
        listener.set_nonblocking(true).unwrap();
        let (address, server_relay) = (listener.local_addr().unwrap().to_string(), relay.clone());
        std::thread::spawn(move || {
            create_runtime().block_on(async {
                let listener = TcpListener::from_std(listener).unwrap();
                loop {
                    let socket = listener.accept().await.unwrap().0;
                    tokio::spawn(serve_connection(socket, acceptor.clone(), server_relay.clone()));
                }
            })
        });
        let mut config = table::create_config();
        config.operators[0].ca_certificate_pem = identity.cert.pem();
        Self { transport: ClientFactory::new(&config).unwrap().create_transport(Arc::default()), address, relay }
    }

    async fn post_request(&self, address: &str) -> Result<(), NetError> {
        let reply = self.transport.post(OperatorId::new(1).unwrap(), address, "/", Bytes::from("share"), 4096);
        timeout(TEST_TIMEOUT, reply).await.expect("the request neither failed nor succeeded").map(drop)
    }
}

async fn serve_connection(mut socket: TcpStream, acceptor: TlsAcceptor, relay: Arc<Relay>) {
    relay.connection_count.fetch_add(1, Ordering::SeqCst);
    let (mut relay_end, server_end) = tokio::io::duplex(1 << 16);
    tokio::spawn(async move {
        let mut connection = h2::server::handshake(acceptor.accept(server_end).await.ok()?).await.ok()?;
        while let Some(Ok((request, mut responder))) = connection.accept().await {
            let status = if request.uri().path() == "/limited" { 429 } else { 200 };
            let response = http::Response::builder().status(status).header("Retry-After", "7").body(()).unwrap();
            responder.send_response(response, false).ok()?.send_data(vec![0; 2048].into(), true).ok()?;
        }
        Some(())
    });
    tokio::select! {
        _ = copy_bidirectional(&mut socket, &mut relay_end) => {}
        () = relay.freeze.notified() => std::future::pending().await,
    }
}

fn create_runtime() -> Runtime {
    Builder::new_current_thread().enable_all().build().unwrap()
}

fn check_forked_child_opens_its_own_connection() {
    let (fixture, runtime) = (Fixture::start(), create_runtime());
    runtime.block_on(fixture.post_request(&fixture.address)).unwrap();
    // The server's thread holds no lock while it is idle.
    std::thread::sleep(Duration::from_millis(200));
    // SAFETY: the other threads are waiting and hold no lock.
    let child_pid = unsafe { libc::fork() };
    if child_pid == 0 {
        let post_request = std::panic::AssertUnwindSafe(|| runtime.block_on(fixture.post_request(&fixture.address)));
        let is_success = std::panic::catch_unwind(post_request).is_ok_and(|result| result.is_ok());
        // SAFETY: `_exit` has no preconditions.
        unsafe { libc::_exit(i32::from(!is_success)) };
    }
    let mut status = 0;
    // SAFETY: `status` is valid for the call.
    assert_eq!(unsafe { libc::waitpid(child_pid, &mut status, 0) }, child_pid);
    // A record from the child would have advanced the sequence number that the server expects on this connection.
    runtime.block_on(fixture.post_request(&fixture.address)).unwrap();
    assert_eq!((status, fixture.relay.connection_count.load(Ordering::SeqCst)), (0, 2));
}

fn check_second_runtime_does_not_wait_for_an_idle_one() {
    let (fixture, runtimes) = (Fixture::start(), [create_runtime(), create_runtime()]);
    for runtime in &runtimes {
        runtime.block_on(fixture.post_request(&fixture.address)).unwrap();
    }
}

async fn check_request_on_a_dead_connection_fails_while_its_successor_is_busy() {
    let fixture = Fixture::start();
    fixture.post_request(&fixture.address).await.unwrap();
    fixture.relay.freeze.notify_waiters();
    let mut success_count = 0;
    let post_further_requests = async {
        loop {
            sleep(Duration::from_millis(200)).await;
            let result = timeout(Duration::from_millis(500), fixture.post_request(&fixture.address)).await;
            success_count += u32::from(matches!(result, Ok(Ok(()))));
        }
    };
    tokio::select! {
        result = fixture.post_request(&fixture.address) => assert!(matches!(result, Err(NetError::Transport(_)))),
        () = post_further_requests => {}
    }
    fixture.post_request(&fixture.address).await.unwrap();
    assert_eq!(fixture.relay.connection_count.load(Ordering::SeqCst), 2, "after {success_count} successes");
}

async fn check_reset_handshake_is_told_from_a_closed_port() {
    let (fixture, listener) = (Fixture::start(), TcpListener::bind("127.0.0.1:0").await.unwrap());
    let address = listener.local_addr().unwrap().to_string();
    let reset_connection = async move {
        let mut socket = listener.accept().await.unwrap().0;
        socket.read_u8().await.unwrap();
        socket.set_zero_linger().unwrap();
    };
    let (result, ()) = tokio::join!(fixture.post_request(&address), reset_connection);
    assert!(matches!(result, Err(NetError::Rejected { .. })), "{result:?}");
    sleep(Duration::from_millis(50)).await;
    let result = fixture.post_request(&address).await;
    assert!(matches!(result, Err(NetError::Connect { .. })), "{result:?}");
}

async fn check_status_429_is_reported_with_its_header() {
    let Fixture { transport, address, .. } = Fixture::start();
    let result = transport.post(OperatorId::new(1).unwrap(), &address, "/limited", Bytes::new(), 4096).await;
    assert!(matches!(&result, Err(NetError::RateLimited { retry_after: Some(header) }) if header == "7"), "{result:?}");
}

#[test]
fn each_request_uses_a_connection_that_its_process_and_runtime_can_drive() {
    check_forked_child_opens_its_own_connection();
    check_second_runtime_does_not_wait_for_an_idle_one();
    create_runtime().block_on(check_status_429_is_reported_with_its_header());
    create_runtime().block_on(check_reset_handshake_is_told_from_a_closed_port());
    create_runtime().block_on(check_request_on_a_dead_connection_fails_while_its_successor_is_busy());
}
