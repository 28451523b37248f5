//! Nodes whose standard output and error are one full pipe, as under a stalled journal.

use std::io::{PipeReader, Read, Write};
use std::net::{SocketAddr, TcpStream};

use rustix::process::{Pid, Signal, kill_process};
use tpir_fixtures::wait_until;

use crate::fixture::{ChildGuard, Fixture};

const NODES: [(&str, &str); 3] = [("publisher", "publisher-0"), ("mirror", "mirror-1"), ("scan", "scan-1-r0-s0")];
/// Exceeds the 16,384 lines that a node queues for its log.
const LOG_LINE_COUNT: usize = 17_000;

fn create_stopped_cluster() -> Fixture {
    let fixture = Fixture::new();
    fixture.run_command(&fixture.format_up_command("--no-start --synthetic 100x100"));
    fixture
}

fn spawn_with_full_pipe(fixture: &Fixture, role: &str, name: &str) -> (ChildGuard, PipeReader) {
    let (reader, mut writer) = std::io::pipe().unwrap();
    writer.write_all(&vec![0; rustix::pipe::fcntl_getpipe_size(&writer).unwrap()]).unwrap();
    let mut command = fixture.create_command(&format!("{role} --config {name}/config.toml"));
    (ChildGuard(command.stdout(writer.try_clone().unwrap()).stderr(writer).spawn().unwrap()), reader)
}

/// The node logs each failed TLS handshake at the debug level.
fn fill_log_queue(address: SocketAddr) {
    const THREAD_COUNT: usize = 8;
    let fail_handshake = || {
        let mut stream = TcpStream::connect(address).unwrap();
        stream.write_all(b"not TLS").unwrap();
        // The node may close or reset the connection.
        let _ = stream.read_to_end(&mut Vec::new());
    };
    std::thread::scope(|scope| {
        for _ in 0..THREAD_COUNT {
            scope.spawn(|| (0..LOG_LINE_COUNT / THREAD_COUNT).for_each(|_| fail_handshake()));
        }
    });
}

fn wait_for_exit_code(node: &mut ChildGuard) -> Option<i32> {
    wait_until("the node exits", || node.0.try_wait().unwrap().is_some());
    node.0.wait().unwrap().code()
}

#[test]
fn every_role_exits_on_sigterm() {
    let fixture = create_stopped_cluster();
    for (role, name) in NODES {
        let path = format!("{name}/config.toml");
        let node_section = "[node]\nlog_filter = \"tpir_server_runtime=debug\"\n";
        fixture.write_file(&path, fixture.read_file(&path).replace("[node]\n", node_section));
        let (mut node, _reader) = spawn_with_full_pipe(&fixture, role, name);
        let address = fixture.find_process(name).load_config().unwrap().get_node_config().listen;
        wait_until("the node listens", || TcpStream::connect(address).is_ok());
        fill_log_queue(address);
        kill_process(Pid::from_child(&node.0), Signal::TERM).unwrap();
        assert_eq!(wait_for_exit_code(&mut node), Some(0), "{role}");
    }
}

#[test]
fn every_role_exits_after_a_fatal_error() {
    let fixture = create_stopped_cluster();
    for (role, name) in NODES {
        // The first error precedes the logging, and the second follows it.
        let (mut node, _reader) = spawn_with_full_pipe(&fixture, role, "missing");
        assert_eq!(wait_for_exit_code(&mut node), Some(2), "{role}");
        let path = fixture.find_process(name).load_config().unwrap().get_node_config().deployment_file.clone();
        std::fs::write(path, "invalid").unwrap();
        let (mut node, _reader) = spawn_with_full_pipe(&fixture, role, name);
        assert_eq!(wait_for_exit_code(&mut node), Some(2), "{role}");
    }
}
