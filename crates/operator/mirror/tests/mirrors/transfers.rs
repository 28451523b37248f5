//! What transfers cost a mirror in traffic and in disk space.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use axum::body::Body;
use axum::extract::Request;
use axum::middleware::{Next, from_fn};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use tpir_fixtures::deployment::OWNER;
use tpir_fixtures::table::create_put;
use tpir_protocol::replication::{MAX_SNAPSHOT_FRAME_BYTES, SNAPSHOT_PATH, VERSIONS_PATH};
use tpir_replication::SourceClient;
use tpir_table::synthetic::generate_record;

use crate::cluster::{Cluster, create_source};

fn publish_records(cluster: &mut Cluster, seed: u64, record_count: u64) {
    let create_edit = |index| create_put(&generate_record(seed * record_count + index, 1000));
    cluster.store.append(&cluster.table.apply_edits((0..record_count).map(create_edit))).unwrap();
}

#[test]
fn a_version_that_arrives_slowly_is_not_downloaded_from_every_source() {
    let (mut cluster, download_count) = (Cluster::start([1]), Arc::new(AtomicUsize::new(0)));
    cluster.stop_node(1);
    publish_records(&mut cluster, 0, 1000);
    for index in [OWNER, 2, 3, 4, 5, 6, 7] {
        let download_count = download_count.clone();
        let slow_down = move |request: Request, next: Next| {
            let is_download = request.uri().path() == VERSIONS_PATH;
            download_count.fetch_add(is_download.into(), Ordering::SeqCst);
            async move {
                let (head, body) = next.run(request).await.into_parts();
                let bytes = axum::body::to_bytes(body, usize::MAX).await.unwrap();
                let pieces = Vec::from_iter(bytes.chunks(bytes.len().div_ceil(60).max(1)).map(Bytes::copy_from_slice));
                let pieces = stream::iter(pieces).then(move |piece| async move {
                    if is_download {
                        tokio::time::sleep(Duration::from_millis(25)).await;
                    }
                    Ok::<_, std::convert::Infallible>(piece)
                });
                (head, Body::from_stream(pieces))
            }
        };
        let router = create_source(&cluster.store, index == OWNER).build_router();
        cluster.start_server(index, router.layer(from_fn(slow_down)));
    }
    cluster.start_mirror(1);
    cluster.wait_for_heads([1]);
    // A source that a busy host delays may count as stalled.
    assert!((1..=3).contains(&download_count.load(Ordering::SeqCst)), "{download_count:?}");
}

#[test]
fn a_snapshot_ends_once_its_view_keeps_too_much_space_and_not_before() {
    let mut cluster = Cluster::start([]);
    // The snapshot exceeds every buffer on its way.
    (0..4).for_each(|seed| publish_records(&mut cluster, seed, 10_000));
    let client = cluster.deployment.connect_to_node(OWNER, Some(1));
    for (version_count, is_expected_to_complete) in [(1, true), (40, false)] {
        let request = client.post_streaming(SNAPSHOT_PATH, Bytes::new(), MAX_SNAPSHOT_FRAME_BYTES);
        let frames = cluster.runtime.block_on(request).unwrap();
        // Each version changes the same records.
        for round in 0..version_count {
            let create_edit = |index| {
                let value = generate_record((version_count + round) * 10_000 + index, 1000).value;
                create_put(&tpir_table::Record { value, ..generate_record(index, 0) })
            };
            cluster.store.append(&cluster.table.apply_edits((0..2000).map(create_edit))).unwrap();
        }
        std::thread::sleep(Duration::from_secs(1));
        let result = cluster.runtime.block_on(frames.try_for_each(async |_| Ok(())));
        assert_eq!(result.is_ok(), is_expected_to_complete, "{result:?}");
    }
}

#[test]
fn a_backlog_is_stored_in_one_commit() {
    let mut cluster = Cluster::start([]);
    let store = cluster.table.create_store(&cluster.get_data_directory(1));
    let head_version = cluster.publish_versions(3);
    let client = SourceClient::new(cluster.deployment.connect_to_node(OWNER, Some(1)));
    let (sender, receiver) = mpsc::channel();
    let record_head = {
        let store = store.clone();
        move |_: &_| sender.send(store.get_position().unwrap().version).unwrap()
    };
    cluster.runtime.block_on(client.pull(&store, |_| false, record_head)).unwrap();
    assert_eq!(Vec::from_iter(receiver.try_iter()), [head_version; 3]);
    cluster.table.assert_equals_view(&store.get_view().unwrap());
}
