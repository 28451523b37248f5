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

use std::fs;

use tpir_client::ClientOptions;

use crate::operator::respond_honestly;
use crate::transport::SimulatedTransport;

/// Returns the share that operator 1 receives from a new client.
#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn capture_share() -> Vec<u8> {
    let transport = SimulatedTransport::new(respond_honestly);
    transport.create_client(ClientOptions::default()).get("key-1").await.unwrap();
    transport.sent_requests.lock().iter().find_map(|request| Some(request.decode_query()?.share.to_vec())).unwrap()
}

#[test]
fn forked_children_send_different_shares() {
    let directory = tempfile::tempdir().unwrap();
    // This initialises any generator that the client keeps in memory.
    capture_share();
    let shares = ["first", "second"].map(|name| {
        let path = directory.path().join(name);
        // SAFETY: the only other thread is the test harness's, which is waiting and holds no lock.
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
