//! Root documents in the tokio driver: stored records, and pinned groups.

use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use tokio::time::sleep;
use tpir_client::{ClientOptions, RefusalReason};

use crate::driver::SentRequest;
use crate::root::Owner;
use crate::transport::SimulatedTransport;

fn create_transport(owner: Owner) -> Arc<SimulatedTransport> {
    SimulatedTransport::new(move |request| owner.handle_request(request))
}

fn create_options(directory: &Path) -> ClientOptions {
    ClientOptions { floor_file: Some(directory.join("floor")), ..ClientOptions::default() }
}

#[tokio::test(start_paused = true)]
async fn restarted_client_keeps_the_newest_document_and_refuses_a_damaged_record() {
    let directory = tempfile::tempdir().unwrap();
    let create_client = |owner| create_transport(owner).try_create_client(create_options(directory.path()));
    create_client(Owner::new().retire_first_key()).unwrap().get("key-1").await.unwrap();
    let refusal = create_client(Owner::new()).unwrap().get("key-1").await.unwrap_err();
    assert!(refusal.to_string().contains("no five operators serve a common version"), "{refusal}");

    let path = fs::read_dir(directory.path().join("floor.roots")).unwrap().next().unwrap().unwrap().path();
    let bytes = fs::read(&path).unwrap();
    let mut flipped = bytes.clone();
    flipped[bytes.len() / 2] ^= 1;
    for damaged in [&[], &bytes[..bytes.len() - 1], &flipped] {
        fs::write(&path, damaged).unwrap();
        let message = create_client(Owner::new()).err().unwrap().to_string();
        assert!(message.contains(path.file_name().unwrap().to_str().unwrap()), "{message}");
    }
}

#[tokio::test(start_paused = true)]
async fn running_client_applies_a_retirement_or_removal_that_another_has_stored() {
    for owner in [Owner::new().retire_first_key(), Owner::new().replace_operators(&[5, 6, 7])] {
        let (directory, transport) = (tempfile::tempdir().unwrap(), create_transport(Owner::new()));
        let clients = [(); 4].map(|()| transport.create_client(create_options(directory.path())));
        for client in &clients {
            client.fetch_row("key-1", 0).await.unwrap();
            client.wait_until_idle().await;
        }
        let other_client = create_transport(owner).create_client(create_options(directory.path()));
        _ = other_client.fetch_row("key-1", 0).await;
        other_client.wait_until_idle().await;
        transport.sent_requests.lock().clear();

        assert!(clients[0].get("key-1").await.is_err());
        assert!(clients[1].fetch_row("key-1", 0).await.is_err());
        assert!(clients[2].fetch_search("key").await.is_err());
        let group = clients[3].read_at_one_version(|reader| async move { reader.fetch_rows(&["key-1"]).await });
        assert!(group.await.is_err());
        assert!(!transport.sent_requests.lock().iter().any(SentRequest::is_query));
    }
}

#[tokio::test(start_paused = true)]
async fn result_is_withheld_until_the_document_is_stored() {
    let directory = tempfile::tempdir().unwrap();
    let client = create_transport(Owner::new().retire_first_key()).create_client(create_options(directory.path()));
    // A dangling link reads as an absent directory, and fails every write.
    std::os::unix::fs::symlink("absent", directory.path().join("floor.roots")).unwrap();
    let refusal = client.get("key-1").await.unwrap_err();
    assert!(matches!(refusal.reason, RefusalReason::FloorStorage(_)) && refusal.attempt_count > 0, "{refusal:?}");
    fs::remove_file(directory.path().join("floor.roots")).unwrap();
    client.get("key-1").await.unwrap();
    assert_eq!(fs::read_dir(directory.path().join("floor.roots")).unwrap().count(), 1);
}

#[tokio::test(start_paused = true)]
async fn group_restarts_when_the_key_of_its_pinned_version_is_retired() {
    let (owners, is_retired) = ([Owner::new(), Owner::new().retire_first_key()], Arc::new(AtomicBool::new(false)));
    let transport = SimulatedTransport::new({
        let is_retired = is_retired.clone();
        move |request| owners[usize::from(is_retired.load(Ordering::Relaxed))].handle_request(request)
    });
    let (client, mut run_count) = (transport.create_client(ClientOptions::default()), 0);
    let (client, is_retired) = (&client, &is_retired);
    let group = client.read_at_one_version(|reader| {
        run_count += 1;
        async move {
            reader.fetch_rows(&["key-1"]).await?;
            if !is_retired.swap(true, Ordering::Relaxed) {
                sleep(Duration::from_secs(4)).await;
                client.get("key-1").await.unwrap();
            }
            reader.fetch_rows(&["key-2"]).await
        }
    });
    group.await.unwrap();
    assert_eq!(run_count, 2);
}

#[tokio::test(start_paused = true)]
async fn queued_shares_are_cancelled_when_their_operators_are_removed() {
    let (old_owner, new_owner) = (Owner::new(), Owner::new().replace_operators(&[5, 6, 7]));
    let (removal_delay, mut has_sent_head) = (Duration::from_millis(500), false);
    let transport = SimulatedTransport::new(move |request| {
        if !std::mem::replace(&mut has_sent_head, true) {
            return new_owner.handle_request(request).with_delay(removal_delay);
        }
        let response = old_owner.handle_request(request);
        if request.is_query() { response.with_delay(removal_delay) } else { response }
    });
    let client = transport.create_client(ClientOptions::default());
    let result = client.get("key-1").await;
    client.wait_until_idle().await;
    let is_removed_share = |request: &SentRequest| request.is_query() && request.operator.get() >= 5;
    assert!(transport.sent_requests.lock().iter().any(is_removed_share));
    assert!(!transport.completed_requests.lock().iter().any(is_removed_share));
    assert_eq!(result.unwrap_err().reason.get_code(), "outdated_config");
}
