//! Fixtures for tests that start servers.

pub mod deployment;
pub mod files;
pub mod table;

use std::fs::File;
use std::net::{Ipv4Addr, SocketAddr, TcpStream};
use std::time::{Duration, Instant};

/// Ports in one [`PortRange`].
pub const PORT_COUNT: u16 = 200;

/// Below the ephemeral range, so that no outgoing connection takes a port while its server restarts.
const CANDIDATE_PORTS: std::ops::Range<u16> = 20_000..32_000;
/// Only reached by a failing test.
pub const WAIT_TIMEOUT: Duration = Duration::from_secs(120);

/// Loopback ports that no other test, in any process, uses until this is dropped.
pub struct PortRange {
    pub base_port: u16,
    _lock: File,
}

impl PortRange {
    pub fn reserve() -> Self {
        let try_reserve = |base_port: u16| {
            let lock = File::create(std::env::temp_dir().join(format!("tpir-test-ports-{base_port}.lock"))).ok()?;
            lock.try_lock().ok()?;
            // A trial listener would stay open in a child that another test's thread is starting.
            let is_free = |port| TcpStream::connect((Ipv4Addr::LOCALHOST, port)).is_err();
            (base_port..base_port + PORT_COUNT).all(is_free).then_some(Self { base_port, _lock: lock })
        };
        CANDIDATE_PORTS.step_by(PORT_COUNT.into()).find_map(try_reserve).expect("no free range of ports")
    }

    pub fn get_address(&self, index: u16) -> SocketAddr {
        assert!(index < PORT_COUNT);
        (Ipv4Addr::LOCALHOST, self.base_port + index).into()
    }
}

/// Polls `condition` until it holds, and panics with `description` if it never does.
pub fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    let started_at = Instant::now();
    while !condition() {
        assert!(started_at.elapsed() < WAIT_TIMEOUT, "timed out waiting until {description}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

/// Sends a plaintext `GET`. Returns `None` if no reply arrives.
pub fn fetch_http(address: SocketAddr, path: &str) -> Option<ureq::http::Response<String>> {
    let request = ureq::get(format!("http://{address}{path}")).config().http_status_as_error(false).proxy(None).build();
    let (parts, mut body) = request.call().ok()?.into_parts();
    Some(ureq::http::Response::from_parts(parts, body.read_to_string().ok()?))
}

/// Returns the first sample of the metric `name` at a node's metrics listener.
pub fn fetch_metric(address: SocketAddr, name: &str) -> Option<f64> {
    let response = fetch_http(address, "/metrics")?;
    let line = response.body().lines().find(|line| line.split(['{', ' ']).next() == Some(name))?;
    line.rsplit(' ').next()?.parse().ok()
}
