//! Version numbers that the thief of a key has signed.

use axum::http::StatusCode;
use tpir_fixtures::feed::create_poll_request;
use tpir_fixtures::table::{get_signing_key, sign_acknowledgment};
use tpir_protocol::deployment::OperatorDescriptor;
use tpir_protocol::encode;
use tpir_protocol::feed::{PollRequest, Shard};
use tpir_protocol::root::{MAX_ROOT_MESSAGE_BYTES, ROOT_PATH, RootRequest, RootUpdate};
use tpir_table::{Delegation, Manifest, ManifestSigner, RootDocument, SigningKey};

use crate::cluster::Cluster;

fn poll_with_newer_version(cluster: &Cluster, signing_key: SigningKey) -> StatusCode {
    let manifest = Manifest { version: 50, ..cluster.table.state.manifest().clone() };
    let manifest = ManifestSigner::new(signing_key).sign(manifest).unwrap();
    let (shard, version, manifest_hash) = (Shard::WHOLE, manifest.version, manifest.hash());
    let request = PollRequest { shard, version, manifest_hash, wait_ms: 0, instance_id: 0, loaded_draft_hash: None };
    let request = create_poll_request(&request, manifest.table_id, manifest.signed().as_bytes());
    let client = cluster.deployment.connect_to_node(1, Some(1));
    cluster.runtime.block_on(client.send(request)).unwrap().status()
}

/// Sends mirror 1 a root document that retires the signing key at the current version.
fn replace_signing_key(cluster: &Cluster, new_key: &SigningKey) {
    let (deployment, manifest) = (&cluster.deployment.deployment, cluster.table.sign_manifest());
    let first = deployment.verify_root().unwrap();
    let document = RootDocument {
        serial: 1,
        delegations: vec![
            Delegation { last_version: manifest.version, is_retired: true, ..first.delegations[0] },
            Delegation { key: new_key.into(), ..first.delegations[0] },
        ],
        operator_hashes: deployment.operators.iter().map(OperatorDescriptor::compute_hash).collect(),
        retirement_hash: Some(manifest.hash()),
        ..first
    };
    let chain = deployment.root_chain.append(&document, &get_signing_key(), &get_signing_key());
    let update = Some(RootUpdate { chain, operators: deployment.operators.clone() });
    let (client, request) = (cluster.deployment.connect_to_node(1, None), encode(&RootRequest { serial: 1, update }));
    cluster.runtime.block_on(client.post(ROOT_PATH, request.into(), MAX_ROOT_MESSAGE_BYTES)).unwrap();
}

#[test]
fn forged_version_of_a_scan_server_silences_its_mirror_only_until_the_retirement() {
    let (cluster, new_key) = (Cluster::start([1]), SigningKey::from_bytes(&[9; 32]));
    assert_eq!((poll_with_newer_version(&cluster, get_signing_key()), cluster.fetch_head(1)), (StatusCode::OK, None));
    replace_signing_key(&cluster, &new_key);
    assert_eq!(cluster.wait_for_first_head(1), 1);
    for (signing_key, expected) in
        [(get_signing_key(), (StatusCode::BAD_REQUEST, Some(1))), (new_key, (StatusCode::OK, None))]
    {
        assert_eq!((poll_with_newer_version(&cluster, signing_key), cluster.fetch_head(1)), expected);
    }
}

#[test]
fn forged_acknowledgment_silences_a_restarted_mirror_only_until_the_retirement() {
    let mut cluster = Cluster::start([1]);
    cluster.store.record_acknowledgment(sign_acknowledgment(50)).unwrap();
    let version = cluster.publish_versions(1);
    cluster.runtime.block_on(cluster.source.wait_for_acknowledgment(version, 1));
    cluster.start_mirror(1);
    let position = cluster.table.get_position();
    tpir_fixtures::wait_until("the mirror replies", || cluster.poll_feed(1, Shard::WHOLE, position).is_some());
    assert_eq!(cluster.fetch_head(1), None);
    replace_signing_key(&cluster, &SigningKey::from_bytes(&[9; 32]));
    assert_eq!(cluster.wait_for_first_head(1), version);
}
