//! Nodes whose standard output and error are one full pipe, as under a stalled journal.

use std::io::{PipeReader, Write};
use std::net::TcpStream;

use rustix::process::{Pid, Signal, kill_process};
use tpir_fixtures::wait_until;

use crate::fixture::{ChildGuard, Fixture};

const NODES: [(&str, &str); 3] = [("publisher", "publisher-0"), ("mirror", "mirror-1"), ("scan", "scan-1-r0-s0")];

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

fn wait_for_exit_code(node: &mut ChildGuard) -> Option<i32> {
    wait_until("the node exits", || node.0.try_wait().unwrap().is_some());
    node.0.wait().unwrap().code()
}

#[test]
fn every_role_exits_on_sigterm() {
    let fixture = create_stopped_cluster();
    for (role, name) in NODES {
        let (mut node, _reader) = spawn_with_full_pipe(&fixture, role, name);
        let address = fixture.find_process(name).load_config().unwrap().get_node_config().listen;
        wait_until("the node listens", || TcpStream::connect(address).is_ok());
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
