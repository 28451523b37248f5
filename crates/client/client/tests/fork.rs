//! Lookups in the children of a `fork`. This is a binary of its own, so that no other test holds a lock at the fork.

#![cfg(all(unix, feature = "native"))]
#![allow(unsafe_code, dead_code)]

#[path = "simulation/driver.rs"]
mod driver;
#[path = "simulation/operator.rs"]
mod operator;
#[path = "simulation/table.rs"]
mod table;
#[path = "simulation/transport.rs"]
mod transport;

use std::fs::{self, File};
use std::io::{Read, pipe};
use std::path::Path;
use std::process::Command;
use std::sync::Mutex;
use std::thread;
use std::time::Duration;

use tpir_client::ClientOptions;

use crate::operator::respond_honestly;
use crate::transport::SimulatedTransport;

/// Makes the tests run in turn.
static TEST_LOCK: Mutex<()> = Mutex::new(());

/// Returns the share that operator 1 receives from a new client.
#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn capture_share() -> Vec<u8> {
    let transport = SimulatedTransport::new(respond_honestly);
    transport.create_client(ClientOptions::default()).get("key-1").await.unwrap();
    transport.sent_requests.lock().iter().find_map(|request| Some(request.decode_query()?.share.to_vec())).unwrap()
}

#[test]
fn forked_children_send_different_shares() {
    let _guard = TEST_LOCK.lock();
    let directory = tempfile::tempdir().unwrap();
    // This initialises any generator that the client keeps in memory.
    capture_share();
    let shares = ["first", "second"].map(|name| {
        let path = directory.path().join(name);
        // SAFETY: the other threads are the test harness's and the other test's, which are waiting and hold no lock.
        let child_pid = unsafe { libc::fork() };
        if child_pid == 0 {
            let _ = std::panic::catch_unwind(|| fs::write(&path, capture_share()));
            // SAFETY: `_exit` has no preconditions.
            unsafe { libc::_exit(0) };
        }
        // SAFETY: the status pointer may be null.
        assert_eq!(unsafe { libc::waitpid(child_pid, std::ptr::null_mut(), 0) }, child_pid);
        fs::read(path).unwrap()
    });
    assert_ne!(shares[0], shares[1]);
}

#[tokio::main(flavor = "current_thread")]
async fn run_lookup_with_floor(floor_file: &Path) {
    let options = ClientOptions { floor_file: Some(floor_file.into()), ..ClientOptions::default() };
    _ = SimulatedTransport::new(respond_honestly).create_client(options).get("key-1").await;
}

fn is_locked(path: &Path) -> bool {
    File::open(path).is_ok_and(|file| file.try_lock().is_err())
}

#[test]
fn daemon_does_not_keep_the_floor_locked_after_its_parent_has_exited() {
    let _guard = TEST_LOCK.lock();
    let directory = tempfile::tempdir().unwrap();
    let [floor_path, lock_path, fifo_path] =
        ["floor", "floor.lock", "floor.tmp"].map(|name| directory.path().join(name));
    // Opening a FIFO blocks, so the update of the floor keeps its lock.
    assert!(Command::new("mkfifo").arg(fifo_path).status().unwrap().success());
    let ((mut exit_reader, exit_writer), (mut start_reader, start_writer)) = (pipe().unwrap(), pipe().unwrap());
    // SAFETY: the other threads are waiting and hold no lock.
    let parent_pid = unsafe { libc::fork() };
    if parent_pid == 0 {
        drop(exit_writer);
        thread::spawn(move || run_lookup_with_floor(&floor_path));
        let has_lock = (0..3000).any(|_| {
            thread::sleep(Duration::from_millis(10));
            is_locked(&lock_path)
        });
        // SAFETY: the daemon only closes one pipe, reads another and exits.
        if unsafe { libc::fork() } == 0 {
            drop(start_writer);
            _ = exit_reader.read(&mut [0]);
        }
        // SAFETY: `_exit` has no preconditions.
        unsafe { libc::_exit(i32::from(!has_lock)) };
    }
    drop(start_writer);
    let mut status = 0;
    // SAFETY: `status` is valid for the call.
    assert_eq!((unsafe { libc::waitpid(parent_pid, &mut status, 0) }, status), (parent_pid, 0));
    // The pipe ends once `fork` has returned in the daemon, which then runs until `exit_writer` closes.
    assert_eq!(start_reader.read(&mut [0]).unwrap(), 0);
    assert!(!is_locked(&lock_path));
}
