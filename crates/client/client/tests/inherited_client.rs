//! A client that the child of a `fork` has inherited. This binary has one test, so that no other holds a lock at the fork.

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

use std::num::NonZeroUsize;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::process;
use std::time::Duration;

use tokio::runtime::{Builder, Runtime};
use tokio::time::sleep;
use tpir_client::{ClientConfig, ClientOptions};
use tpir_protocol::deployment::OperatorDescriptor;
use tpir_protocol::lookup::{HEAD_PATH, HeadReply, QUERY_PATH};
use tpir_protocol::root::ROOT_PATH;
use tpir_protocol::{decode, encode};
use tpir_table::{RootDocument, SigningKey};

use crate::driver::{Response, START_TIME, SentRequest};
use crate::operator::respond_honestly;
use crate::table::{create_config, get_version, get_version_at};
use crate::transport::SimulatedTransport;

/// The table's versions are built on a thread pool, which a child lacks, so the parent builds all up to this time.
const LAST_VERSION_TIME: Duration = START_TIME.saturating_add(Duration::from_secs(5));

fn respond_with_prebuilt_version(request: &SentRequest) -> Response {
    respond_honestly(&SentRequest { time: request.time.min(LAST_VERSION_TIME), ..request.clone() })
}

fn create_runtime() -> Runtime {
    Builder::new_current_thread().enable_time().start_paused(true).build().unwrap()
}

#[track_caller]
fn assert_completes_in_child(future: impl Future<Output = ()>) {
    // SAFETY: the other threads, the test harness's and the idle pool's, hold no lock that the child takes.
    let child_pid = unsafe { libc::fork() };
    if child_pid == 0 {
        let result = catch_unwind(AssertUnwindSafe(|| create_runtime().block_on(future)));
        // SAFETY: `_exit` has no preconditions.
        unsafe { libc::_exit(result.is_err().into()) };
    }
    let mut status = 0;
    // SAFETY: `status` outlives the call.
    assert_eq!(unsafe { libc::waitpid(child_pid, &mut status, 0) }, child_pid);
    assert_eq!(status, 0, "the child has panicked");
}

fn check_permits_and_floor() {
    let runtime = create_runtime();
    let options = ClientOptions { max_concurrent_lookups: NonZeroUsize::MIN, ..ClientOptions::default() };
    let client = SimulatedTransport::new(respond_with_prebuilt_version).create_client(options);
    let mut permit_holder = Box::pin(client.fetch_row("key-1", 0));
    let floor = runtime.block_on(async {
        // The child's clock, and so the operators' version, is 5 s behind.
        sleep(Duration::from_secs(5)).await;
        client.fetch_row("key-1", 0).await.unwrap();
        assert!(futures::poll!(&mut permit_holder).is_pending());
        client.get_floor()
    });
    assert_completes_in_child(async {
        assert_eq!(client.get_floor(), floor);
        let outcome = client.clone().fetch_row("key-1", 0).await.unwrap().find_record().unwrap();
        assert!(outcome.version() >= floor);
        client.wait_until_idle().await;
    });
}

/// Only the parent receives the document that removes three operators.
fn check_root_document() {
    let ClientConfig { table_id, publisher_key, root_chain, operators, .. } = create_config();
    let mut operator_hashes = Vec::from_iter(operators.iter().map(OperatorDescriptor::compute_hash));
    operator_hashes[..3].fill([0; 32]);
    let document =
        RootDocument { serial: 1, operator_hashes, ..RootDocument::from_single_key(table_id, publisher_key) };
    let (root_key, parent_pid) = (SigningKey::from_bytes(&[2; 32]), process::id());
    let root_chain = root_chain.append(&document, &root_key, &root_key);
    let transport = SimulatedTransport::new(move |request| match request.path.as_str() {
        ROOT_PATH => Response::CONNECTION_REFUSED,
        HEAD_PATH if process::id() == parent_pid => {
            let response = respond_with_prebuilt_version(request);
            let reply: HeadReply = decode(response.body.as_deref().unwrap()).unwrap();
            Response { body: Some(encode(&HeadReply { root_chain: root_chain.clone(), ..reply })), ..response }
        }
        _ => respond_with_prebuilt_version(request),
    });
    let client = transport.create_client(ClientOptions::default());
    let assert_refusal = async || {
        assert_eq!(client.fetch_row("key-1", 0).await.unwrap_err().reason.get_code(), "outdated_config");
        assert_eq!(transport.count_requests(QUERY_PATH), 0);
    };
    create_runtime().block_on(assert_refusal());
    assert_completes_in_child(assert_refusal());
}

#[test]
fn child_keeps_the_floor_and_root_document_and_waits_for_no_operation_of_the_parent() {
    for version in get_version_at(START_TIME)..=get_version_at(LAST_VERSION_TIME) {
        get_version(version);
    }
    check_permits_and_floor();
    check_root_document();
}
