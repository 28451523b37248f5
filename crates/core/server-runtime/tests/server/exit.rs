//! Exits of a process whose standard error is a full pipe. Each test runs itself again as that process.

use std::io::{BufRead, BufReader, Write};
use std::process::{Command, Stdio};

use rustix::process::{Pid, Signal, kill_process};
use tpir_fixtures::WAIT_TIMEOUT;
use tpir_server_runtime::{Node, NodeConfig, flush_logs, install_panic_hook};

use crate::fixture::Fixture;

const CHILD_VARIABLE: &str = "TPIR_TEST_IS_CHILD";
const STARTED_MESSAGE: &str = "the child has started";
const CHILD_EXIT_CODE: i32 = 42;

fn is_child() -> bool {
    std::env::var_os(CHILD_VARIABLE).is_some()
}

/// Opens no listener, since the child's own temporary directory hides the ports that other tests have reserved.
async fn start_node() -> Node {
    let fixture = Fixture::new();
    let config = NodeConfig { listen: ([127, 0, 0, 1], 0).into(), metrics_listen: None, ..fixture.config.clone() };
    Node::start("test", &config).await.unwrap()
}

/// Runs the current test in a child process, sends it `signal` once it has started, and returns its exit code.
fn run_child(signal: Option<Signal>) -> Option<i32> {
    let (_reader, mut writer) = std::io::pipe().unwrap();
    writer.write_all(&vec![0; rustix::pipe::fcntl_getpipe_size(&writer).unwrap()]).unwrap();
    // The child cannot remove its own files.
    let directory = tempfile::tempdir().unwrap();
    let mut command = Command::new(std::env::current_exe().unwrap());
    command.args([std::thread::current().name().unwrap(), "--exact", "--nocapture"]);
    command.env(CHILD_VARIABLE, "1").env("TMPDIR", directory.path());
    let mut child = command.stdout(Stdio::piped()).stderr(writer).spawn().unwrap();
    let mut lines = BufReader::new(child.stdout.take().unwrap()).lines();
    assert!(lines.any(|line| line.unwrap().ends_with(STARTED_MESSAGE)));
    signal.into_iter().for_each(|signal| kill_process(Pid::from_child(&child), signal).unwrap());
    let started_at = std::time::Instant::now();
    while child.try_wait().unwrap().is_none() && started_at.elapsed() < WAIT_TIMEOUT {
        std::thread::sleep(std::time::Duration::from_millis(50));
    }
    child.kill().unwrap();
    child.wait().unwrap().code()
}

#[test]
fn a_panic_does_not_wait_for_the_log() {
    if is_child() {
        install_panic_hook();
        println!("{STARTED_MESSAGE}");
        // A release build aborts at this point.
        std::panic::catch_unwind(|| panic!("a bug")).unwrap_err();
        std::process::exit(CHILD_EXIT_CODE);
    }
    assert_eq!(run_child(None), Some(CHILD_EXIT_CODE));
}

#[tokio::test]
async fn a_flush_does_not_wait_for_a_full_queue() {
    if is_child() {
        let _node = start_node().await;
        println!("{STARTED_MESSAGE}");
        // Under systemd, both streams are the same.
        rustix::stdio::dup2_stdout(std::io::stderr()).unwrap();
        (0..100_000).for_each(|index| tracing::warn!(index));
        flush_logs("");
        std::process::exit(CHILD_EXIT_CODE);
    }
    assert_eq!(run_child(None), Some(CHILD_EXIT_CODE));
}

#[tokio::test]
async fn sigterm_ends_a_node_whose_runtime_is_blocked() {
    if is_child() {
        let _node = start_node().await;
        println!("{STARTED_MESSAGE}");
        // The standard library writes like this when an allocation fails or a stack overflows.
        eprintln!("this blocks the runtime's only thread");
    }
    assert_eq!(run_child(Some(Signal::TERM)), Some(1));
}
