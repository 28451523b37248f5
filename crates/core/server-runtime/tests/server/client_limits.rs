//! The limits on each client. Every connection comes from loopback, so a test states public addresses as a proxy would.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::Instant;

use axum::Router;
use axum::body::Bytes;
use axum::routing::post;
use tpir_fixtures::{PortRange, WAIT_TIMEOUT, fetch_http, wait_until};
use tpir_server_runtime::{ClientLimits, LoadController, Node, ProxyConfig};

use crate::fixture::Fixture;

const HEADER_PROXY: &str = "networks = ['127.0.0.0/8']\nclient_address.header = 'X-Forwarded-For'";
const PROXY_PROTOCOL: &str = "networks = ['127.0.0.0/8']\nclient_address = 'proxy_protocol'";
/// At one a second, a test that is not refused within this many attempts has no limit.
const ATTEMPT_COUNT: usize = 200;

struct Server {
    fixture: Fixture,
    address: SocketAddr,
    _ports: PortRange,
}

struct Connection(BufReader<TcpStream>);

impl Server {
    async fn start(limits: &str, proxy: &str) -> Self {
        let (mut fixture, ports) = (Fixture::new(), PortRange::reserve());
        let address = ports.get_address(0);
        fixture.config.plaintext_listen = Some(address);
        let (limits, proxy): (ClientLimits, ProxyConfig) =
            (toml::from_str(limits).unwrap(), toml::from_str(proxy).unwrap());
        let node = Node::start("test", &fixture.config).await.unwrap();
        *node.load_controller().lock() = LoadController::new(WAIT_TIMEOUT, Instant::now());
        let router = Router::new().route("/", post(async |_: Bytes| ()));
        tokio::spawn(async move { node.serve_with_client_limits(router, &limits, Some(&proxy)).await });
        wait_until("the node listens", || TcpStream::connect(address).is_ok());
        Self { fixture, address, _ports: ports }
    }

    fn open_connection(&self, prefix: &str) -> Connection {
        let mut stream = TcpStream::connect(self.address).unwrap();
        stream.set_nodelay(true).and(stream.write_all(prefix.as_bytes())).unwrap();
        Connection(BufReader::new(stream))
    }

    /// Returns the connection if a request on it gets a reply.
    fn connect_as(&self, client_address: &str) -> Option<Connection> {
        let mut connection = self.open_connection(&format!("PROXY TCP4 {client_address} 127.0.0.1 4000 443\r\n"));
        connection.send_request("POST", "", 0).map(|_| connection)
    }
}

impl Connection {
    /// Returns the reply's status line and headers, or `None` if the connection closes.
    fn send_request(&mut self, method: &str, forwarded_for: &str, body_bytes: usize) -> Option<String> {
        let head =
            format!("{method} / HTTP/1.1\r\nx-forwarded-for: {forwarded_for}\r\ncontent-length: {body_bytes}\r\n\r\n");
        self.0.get_mut().write_all(&[head.as_bytes(), &vec![0; body_bytes]].concat()).ok()?;
        let mut reply = String::new();
        while !reply.ends_with("\r\n\r\n") {
            self.0.read_line(&mut reply).ok().filter(|&byte_count| byte_count > 0)?;
        }
        let length = reply.lines().find_map(|line| line.strip_prefix("content-length: "))?.parse().ok()?;
        self.0.read_exact(&mut vec![0; length]).ok().map(|()| reply)
    }

    fn find_refusal(&mut self, method: &str, forwarded_for: &str, body_bytes: usize) -> Option<String> {
        let mut replies = (0..ATTEMPT_COUNT).map(|_| self.send_request(method, forwarded_for, body_bytes).unwrap());
        replies.find(|reply| !reply.starts_with("HTTP/1.1 200"))
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn only_the_client_above_its_rate_is_refused_and_the_proxy_keeps_its_connection() {
    let server = Server::start("max_requests_per_second = 1", HEADER_PROXY).await;
    let mut connection = server.open_connection("");
    let refusal = connection.find_refusal("POST", "192.0.2.1", 1 << 20).unwrap();
    for expected in [
        "HTTP/1.1 429",
        "retry-after: 1\r",
        "access-control-allow-origin: *",
        "access-control-expose-headers: retry-after",
    ] {
        assert!(refusal.contains(expected), "{refusal}");
    }
    assert!(connection.send_request("POST", "192.0.2.1, 192.0.2.2", 0).unwrap().starts_with("HTTP/1.1 200"));
    assert_eq!(connection.find_refusal("OPTIONS", "192.0.2.1", 0), None);
    assert_eq!(connection.find_refusal("POST", "10.0.0.1", 0), None);
    assert!(connection.find_refusal("POST", "unknown", 0).unwrap().starts_with("HTTP/1.1 400"));
    let metrics = fetch_http(server.fixture.config.metrics_listen.unwrap(), "/metrics").unwrap().into_body();
    assert!(metrics.contains("limit=\"max_requests_per_second\"} 1\n"), "{metrics}");
    wait_until("the allowance returns", || connection.send_request("POST", "192.0.2.1", 0).unwrap().contains(" 200 "));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_peer_outside_the_proxy_networks_cannot_state_an_address() {
    for proxy in [HEADER_PROXY, PROXY_PROTOCOL] {
        let server = Server::start("max_requests_per_second = 1", &proxy.replace("127.", "10.")).await;
        assert_eq!(server.open_connection("").find_refusal("POST", "192.0.2.1", 0), None);
        let reply = server.open_connection("PROXY TCP4 192.0.2.1 127.0.0.1 4000 443\r\n").send_request("POST", "", 0);
        assert!(reply.is_none_or(|reply| reply.starts_with("HTTP/1.1 400")));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_proxy_protocol_names_the_client_of_a_connection_and_of_its_requests() {
    let server = Server::start("max_connections = 2\nmax_requests_per_second = 1", PROXY_PROTOCOL).await;
    assert_eq!(server.open_connection("").send_request("POST", "", 0), None);
    let [mut first, _second] = ["192.0.2.1"; 2].map(|address| server.connect_as(address).unwrap());
    assert!(server.connect_as("192.0.2.1").is_none() && server.connect_as("192.0.2.2").is_some());
    assert!(first.find_refusal("POST", "10.0.0.1", 0).unwrap().starts_with("HTTP/1.1 429"));
    let _private_connections = ["10.0.0.1"; 3].map(|address| server.connect_as(address).unwrap());
    drop(first);
    wait_until("the closed connection no longer counts", || server.connect_as("192.0.2.1").is_some());
}

#[tokio::test(flavor = "multi_thread")]
async fn new_connections_above_a_clients_rate_are_closed() {
    let server = Server::start("max_connections_per_second = 1", PROXY_PROTOCOL).await;
    assert!(server.connect_as("192.0.2.1").is_some());
    assert!((0..ATTEMPT_COUNT).any(|_| server.connect_as("192.0.2.1").is_none()));
    assert!(server.connect_as("192.0.2.2").is_some());
}

#[tokio::test(flavor = "multi_thread")]
async fn tls_follows_the_proxy_protocol_header() {
    let server = Server::start("", PROXY_PROTOCOL).await;
    let mut socket = tokio::net::TcpStream::connect(server.fixture.config.listen).await.unwrap();
    tokio::io::AsyncWriteExt::write_all(&mut socket, b"PROXY TCP6 2001:db8::1 ::1 4000 443\r\n").await.unwrap();
    server.fixture.start_tls(socket).await;
}
