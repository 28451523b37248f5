use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use axum::Router;
use axum::body::Body;
use axum::extract::Request;
use axum::middleware::{Next, from_fn};
use axum::routing::post;
use bytes::Bytes;
use futures::{StreamExt, stream};
use tpir_fixtures::deployment::OWNER;
use tpir_fixtures::table::{get_signing_key, sign_acknowledgment};
use tpir_protocol::encode;
use tpir_protocol::replication::ACKNOWLEDGMENT_HEADER;
use tpir_protocol::replication::{
    EVIDENCE_PATH, EncodedVersion, EvidenceReply, HEAD_PATH, SNAPSHOT_PATH, VERSIONS_PATH,
};
use tpir_replication::{HeadReply, Position, SourceClient, SourceStatus, VersionsReply};
use tpir_table::{Acknowledgment, ManifestSigner, TableId};

use crate::cluster::{Cluster, create_source};

#[derive(Clone, Copy)]
enum Behaviour {
    FlipBits,
    Stall,
    RepeatEndlessly,
    /// Claims to have no log, and delivers a valid snapshot.
    DemandSnapshot,
}

/// Returns a source that claims the highest possible version, and serves the publisher's table with `behaviour`.
fn create_liar(cluster: &Cluster, behaviour: Behaviour) -> Router {
    let head = encode(&HeadReply {
        position: Some(Position { version: u64::MAX, manifest_hash: [7; 32] }),
        status: SourceStatus { is_confirmed_leader: true, is_disk_intact: true, ready_draft_hash: None },
        ..HeadReply::default()
    });
    let versions = encode(&match behaviour {
        Behaviour::FlipBits => {
            let mut version = EncodedVersion::from(&cluster.table.clone().apply_random_edits(10));
            version.changes[1000] ^= 1;
            VersionsReply::Versions(vec![version])
        }
        _ => {
            VersionsReply::SnapshotRequired { head: cluster.store.get_view().unwrap().get_manifest().signed().clone() }
        }
    });
    let send_versions = async move || match behaviour {
        Behaviour::Stall => std::future::pending().await,
        _ => versions,
    };
    let mut frames: Vec<_> = cluster.store.export_snapshot().unwrap().map(Result::unwrap).collect();
    frames[1][10_000] ^= u8::from(matches!(behaviour, Behaviour::FlipBits));
    let send_snapshot = async move || {
        let header = stream::iter([frames[0].clone()]);
        let frames = match behaviour {
            Behaviour::Stall => header.chain(stream::pending()).boxed(),
            Behaviour::RepeatEndlessly => header.chain(stream::repeat(frames[1].clone())).boxed(),
            _ => stream::iter(frames).boxed(),
        };
        Body::new(tpir_transport::create_frame_body(frames.map(|frame| Ok::<_, Infallible>(Bytes::from(frame)))))
    };
    let manifest = cluster.store.get_view().unwrap().get_manifest().signed().clone();
    Router::new()
        .route(EVIDENCE_PATH, post(encode(&EvidenceReply { head: Some(manifest), high_water_mark: None })))
        .route(HEAD_PATH, post(async move || head))
        .route(VERSIONS_PATH, post(send_versions))
        .route(SNAPSHOT_PATH, post(send_snapshot))
}

fn assert_mirrors_recover_despite(behaviours: [Behaviour; 2]) {
    let mut cluster = Cluster::start(2..=5);
    (OWNER..=5).for_each(|index| cluster.stop_node(index));
    for (index, behaviour) in (6..).zip(behaviours) {
        cluster.start_server(index, create_liar(&cluster, behaviour));
    }
    // The liars are the empty mirror's first sources.
    cluster.start_mirror(1);
    cluster.wait_for_pull_failures(1, OWNER, 8);
    assert_eq!(cluster.fetch_metric(1, "tpir_mirror_version"), Some(0));
    cluster.start_publisher(true);
    cluster.wait_for_heads([1]);
    cluster.stop_node(1);

    (2..=5).for_each(|index| cluster.start_mirror(index));
    let version = cluster.publish_versions(3);
    cluster.wait_for_heads(2..=5);
    (OWNER..=5).for_each(|index| cluster.stop_node(index));
    cluster.start_mirror(1);
    cluster.wait_for_pull_failures(1, OWNER, 8);
    assert_eq!(cluster.fetch_head(1), None);
    (2..=5).for_each(|index| cluster.start_mirror(index));
    assert!((1..=5).all(|index| cluster.wait_for_first_head(index) == version));
}

#[test]
fn poisoned_and_endless_sources_do_not_block_recovery() {
    assert_mirrors_recover_despite([Behaviour::FlipBits, Behaviour::RepeatEndlessly]);
}

#[test]
fn stalling_sources_do_not_block_recovery() {
    assert_mirrors_recover_despite([Behaviour::Stall; 2]);
}

#[test]
fn liars_that_withhold_a_signed_version_do_not_block_restarted_mirrors() {
    let mut cluster = Cluster::start(1..=5);
    (OWNER..=5).for_each(|index| cluster.stop_node(index));
    // The highest version that can exist without any receipt.
    cluster.table.start_epoch();
    cluster.publish_versions(1);
    for (index, behaviour) in [(6, Behaviour::Stall), (7, Behaviour::FlipBits)] {
        cluster.start_server(index, create_liar(&cluster, behaviour));
    }
    (1..=5).for_each(|index| cluster.start_mirror(index));
    assert!((1..=5).all(|index| cluster.wait_for_first_head(index) == 1));
}

#[test]
fn source_whose_link_a_pull_saturates_still_proves_that_restored_mirrors_are_stale() {
    let mut cluster = Cluster::start(1..=5);
    (OWNER..=5).for_each(|index| cluster.stop_node(index));
    cluster.table.start_epoch();
    let version = cluster.publish_versions(3);
    cluster.store.record_acknowledgment(sign_acknowledgment(version)).unwrap();
    let is_saturated = Arc::new(AtomicBool::new(false));
    let stall_after_pull = move |request: Request, next: Next| {
        let is_pull = request.uri().path() == VERSIONS_PATH;
        let is_saturated = is_saturated.fetch_or(is_pull, Ordering::Relaxed) || is_pull;
        async move { if is_saturated { std::future::pending().await } else { next.run(request).await } }
    };
    cluster.start_server(6, create_source(&cluster.store, false).build_router().layer(from_fn(stall_after_pull)));
    cluster.start_mirror(1);
    cluster.wait_for_pull_failures(1, 6, 1);
    (2..=5).for_each(|index| cluster.start_mirror(index));
    cluster.wait_for_pull_failures(1, 6, 3);
    assert_eq!(cluster.fetch_head(1), None);
    cluster.start_publisher(true);
    assert_eq!(cluster.wait_for_first_head(1), version);
}

#[test]
fn forged_acknowledgments_do_not_block_restarted_mirrors() {
    let mut cluster = Cluster::start(1..=5);
    (OWNER..=5).for_each(|index| cluster.stop_node(index));
    let mut renumbered = sign_acknowledgment(1);
    renumbered.version = 2;
    let other_table = Acknowledgment::sign(&ManifestSigner::new(get_signing_key()), TableId([9; 16]), 2);
    for (index, acknowledgment) in [(6, renumbered), (7, other_table)] {
        let headers = [(ACKNOWLEDGMENT_HEADER, hex::encode(encode(&acknowledgment)))];
        cluster.start_server(index, Router::new().route(HEAD_PATH, post((headers, encode(&HeadReply::default())))));
    }
    (1..=5).for_each(|index| cluster.start_mirror(index));
    assert!((1..=5).all(|index| cluster.wait_for_first_head(index) == 1));
}

#[test]
fn serving_mirror_reinstalls_at_once_only_if_three_mirrors_demand_it() {
    let mut cluster = Cluster::start([1]);
    cluster.stop_node(OWNER);
    cluster.publish_versions(1);
    (6..=7).for_each(|index| cluster.start_server(index, create_liar(&cluster, Behaviour::DemandSnapshot)));
    cluster.wait_for_pull_failures(1, OWNER, 25);
    assert_eq!(cluster.fetch_head(1), Some(1));
    cluster.start_server(5, create_liar(&cluster, Behaviour::DemandSnapshot));
    cluster.wait_for_heads([1]);
}

#[test]
fn receipt_needs_an_operator_certificate_and_the_right_hash() {
    let mut cluster = Cluster::start([]);
    let genesis = cluster.table.get_position();
    cluster.publish_versions(2);
    let head = cluster.table.get_position();
    let send_receipt = |issuer_index, position| {
        let client = SourceClient::new(cluster.deployment.connect_to_node(OWNER, issuer_index));
        // The first request obtains a token.
        (0..2).all(|_| cluster.runtime.block_on(client.poll_head(Some(position), 0, true)).is_ok())
    };
    assert!(!send_receipt(None, head));
    assert!(send_receipt(Some(OWNER), head));
    assert!(send_receipt(Some(1), Position { manifest_hash: genesis.manifest_hash, ..head }));
    assert!(send_receipt(Some(2), Position { version: u64::MAX, ..head }));
    assert!(send_receipt(Some(3), genesis));
    assert!(send_receipt(Some(4), head));
    assert_eq!(cluster.source.get_receipt_versions(), [None, None, Some(1), Some(3), None, None, None]);
}
