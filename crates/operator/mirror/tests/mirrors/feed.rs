use futures::TryStreamExt;
use tpir_fixtures::deployment::OWNER;
use tpir_fixtures::table::{TestTable, get_verifier};
use tpir_fixtures::wait_until;
use tpir_pir::{OperatorId, add_row};
use tpir_protocol::feed::{
    CHUNK_GROUP_COUNT, LOAD_PATH, LoadChunk, LoadHeader, LoadRequest, POLL_PATH, PollOutcome, PollReply, PollRequest,
    Shard,
};
use tpir_protocol::replication::{DraftOrder, SNAPSHOT_PATH, VERSIONS_PATH};
use tpir_protocol::{decode, encode};
use tpir_replication::Position;
use tpir_table::{BLOCK_BYTES, Dictionary, GROUP_ROW_COUNT, Hash, MatrixId, PLANE_BYTES, PerMatrix, hash_row};
use tpir_transport::NetError;

use crate::cluster::Cluster;

const OPERATOR: usize = 6;

/// What a scan server holds.
#[derive(Clone, PartialEq)]
struct Replica {
    position: Position,
    matrices: PerMatrix<Matrix>,
}

#[derive(Clone, Default, PartialEq)]
struct Matrix {
    leaves: Vec<Hash>,
    groups: Vec<Vec<u8>>,
}

fn add_operator_row(position: usize, row: &[u8], blocks: &mut [u8]) {
    add_row(OperatorId::new(OPERATOR as u8).unwrap(), position, row, blocks);
}

fn compute_replica(table: &TestTable, shard: Shard) -> Replica {
    let matrices = PerMatrix::from_fn(|matrix| {
        let block_count = table.state.manifest().matrices[matrix].geometry.row_block_count as usize;
        let combine_group = |rows: &[Vec<u8>]| {
            let mut blocks = vec![0; block_count * BLOCK_BYTES];
            rows.iter().enumerate().for_each(|(position, row)| add_operator_row(position, row, &mut blocks));
            blocks
                .chunks(BLOCK_BYTES)
                .skip(shard.index as usize)
                .step_by(shard.count as usize)
                .flatten()
                .copied()
                .collect()
        };
        let leaves = table.rows[matrix].iter().map(|row| hash_row(row)).collect();
        Matrix { leaves, groups: table.rows[matrix].chunks(GROUP_ROW_COUNT).map(combine_group).collect() }
    });
    Replica { position: table.get_position(), matrices }
}

fn load_replica(cluster: &Cluster, shard: Shard, draft_hash: Option<Hash>) -> Replica {
    let client = cluster.deployment.connect_to_node(OPERATOR, Some(OPERATOR));
    let request = client.post_streaming(LOAD_PATH, encode(&LoadRequest { shard, draft_hash }).into(), 1 << 24);
    let frames: Vec<_> = cluster.runtime.block_on(async { request.await?.try_collect().await }).unwrap();
    let signed = decode::<LoadHeader>(&frames[0]).unwrap().manifest;
    let manifest =
        draft_hash.map_or_else(|| get_verifier().verify(&signed), |_| get_verifier().verify_draft(&signed)).unwrap();
    let mut chunks = frames[1..].iter().map(|frame| decode(frame).unwrap());
    let matrices = PerMatrix::from_fn(|id| {
        let mut matrix = Matrix::default();
        let chunk_count = manifest.matrices[id].geometry.group_count as usize / CHUNK_GROUP_COUNT;
        for LoadChunk { leaf_hashes, blocks, .. } in chunks.by_ref().take(chunk_count) {
            let group_bytes = blocks.len() / CHUNK_GROUP_COUNT;
            matrix
                .groups
                .extend((0..CHUNK_GROUP_COUNT).map(|index| blocks[index * group_bytes..][..group_bytes].to_vec()));
            matrix.leaves.extend(leaf_hashes);
        }
        matrix
    });
    Replica { position: (&manifest).into(), matrices }
}

fn apply_deltas(reply: PollReply, shard: Shard, replica: &mut Replica) {
    let PollOutcome::Deltas(deltas) = reply.outcome else { panic!("the mirror demands a reload") };
    for delta in deltas {
        let manifest = get_verifier().verify(&delta.manifest).unwrap();
        replica.position = (&manifest).into();
        for id in MatrixId::ALL {
            let (geometry, matrix, delta) =
                (manifest.matrices[id].geometry, &mut replica.matrices[id], &delta.matrices[id]);
            let group_bytes = shard.get_block_indices(geometry.row_block_count as usize).len() * BLOCK_BYTES;
            matrix.leaves.resize(geometry.row_count(), [0; 32]);
            matrix.groups.resize(geometry.group_count as usize, Vec::new());
            matrix.groups.iter_mut().for_each(|group| group.resize(group_bytes, 0));
            for leaf in &delta.leaves {
                assert_eq!(
                    std::mem::replace(&mut matrix.leaves[leaf.row_index as usize], leaf.new_hash),
                    leaf.old_hash
                );
            }
            for row in &delta.pieces {
                let pieces = [&vec![0; row.skipped_block_count as usize * PLANE_BYTES][..], &row.items].concat();
                let (group_index, position) =
                    (row.row_index as usize / GROUP_ROW_COUNT, row.row_index as usize % GROUP_ROW_COUNT);
                add_operator_row(position, &pieces, &mut matrix.groups[group_index]);
            }
        }
    }
}

#[test]
fn load_and_deltas_reproduce_each_shard_across_growth_and_a_restart() {
    let mut cluster = Cluster::start([OPERATOR]);
    let shards =
        [Shard::WHOLE, Shard { index: 0, count: 3 }, Shard { index: 2, count: 3 }, Shard { index: 999, count: 1000 }];
    let mut replicas = shards.map(|shard| load_replica(&cluster, shard, None));
    let genesis_row_count = cluster.table.rows.records.len();
    for _ in 0..3 {
        cluster.store.append(&cluster.table.apply_random_edits(1000)).unwrap();
        cluster.publish_versions(2);
        cluster.wait_for_heads([OPERATOR]);
        cluster.start_mirror(OPERATOR);
        cluster.wait_for_heads([OPERATOR]);
        for (shard, replica) in std::iter::zip(shards, &mut replicas) {
            apply_deltas(cluster.poll_feed(OPERATOR, shard, replica.position).unwrap(), shard, replica);
            assert!(*replica == compute_replica(&cluster.table, shard), "deltas of {shard:?} differ");
            assert!(*replica == load_replica(&cluster, shard, None), "load of {shard:?} differs");
        }
    }
    assert!(cluster.table.rows.records.len() > genesis_row_count);
}

#[test]
fn scan_server_with_the_draft_follows_a_relayout_even_if_it_lags() {
    let mut cluster = Cluster::start([OPERATOR]);
    let (shard, lagging_position) = (Shard { index: 1, count: 2 }, cluster.table.get_position());
    let mut draft = cluster.table.create_draft(9, Dictionary::default());
    cluster.store.set_draft(draft.stage_table(&cluster.store)).unwrap();
    cluster.source.set_draft_order(Some(DraftOrder::Load(draft.get_position().manifest_hash)));
    let loaded_draft_hash = Some(draft.get_position().manifest_hash);
    wait_until("the mirror announces the draft", || {
        cluster.poll_feed(OPERATOR, shard, lagging_position).unwrap().draft_hash == loaded_draft_hash
    });
    let draft_replica = load_replica(&cluster, shard, loaded_draft_hash);
    assert!(draft_replica == compute_replica(&draft, shard));

    cluster.publish_versions(2);
    cluster.wait_for_heads([OPERATOR]);
    draft.set_predecessor(&cluster.table);
    let last_position = std::mem::replace(&mut cluster.table, draft).get_position();
    cluster.publish_versions(2);
    cluster.wait_for_heads([OPERATOR]);
    for Position { version, manifest_hash } in [last_position, lagging_position] {
        let request = PollRequest { shard, version, manifest_hash, wait_ms: 0, instance_id: 1, loaded_draft_hash };
        let client = cluster.deployment.connect_to_node(OPERATOR, Some(OPERATOR));
        let reply = tpir_fixtures::feed::poll_feed(&client, &request, cluster.deployment.deployment.table_id);
        let reply = cluster.runtime.block_on(reply).unwrap();
        let mut replica = draft_replica.clone();
        apply_deltas(reply, shard, &mut replica);
        assert!(replica == compute_replica(&cluster.table, shard), "from version {version}");
    }
}

#[test]
fn scan_server_ahead_of_its_mirror_keeps_its_matrix() {
    let cluster = Cluster::start([OPERATOR]);
    let poll_feed = |version| cluster.poll_feed(OPERATOR, Shard::WHOLE, Position { version, manifest_hash: [7; 32] });
    assert!(matches!(poll_feed(2).unwrap().outcome, PollOutcome::Deltas(deltas) if deltas.is_empty()));
    assert!(matches!(poll_feed(1).unwrap().outcome, PollOutcome::ReloadRequired));
}

#[test]
fn unauthorised_and_malformed_requests_are_refused() {
    let cluster = Cluster::start([OPERATOR]);
    let encode_load = |count| encode(&LoadRequest { shard: Shard { index: 0, count }, draft_hash: None });
    for (issuer_index, path, body, expected_status) in [
        (None, LOAD_PATH, encode_load(1), 403),
        (Some(1), LOAD_PATH, encode_load(1), 403),
        (Some(OWNER), LOAD_PATH, encode_load(1), 403),
        (None, SNAPSHOT_PATH, Vec::new(), 403),
        (Some(OPERATOR), LOAD_PATH, encode_load(0), 400),
        (Some(OPERATOR), POLL_PATH, vec![1, 2], 400),
        (Some(1), VERSIONS_PATH, Vec::new(), 400),
        (Some(1), VERSIONS_PATH, vec![1; 2000], 413),
    ] {
        let client = cluster.deployment.connect_to_node(OPERATOR, issuer_index);
        let error = cluster.runtime.block_on(client.post(path, body.into(), 1024)).unwrap_err();
        assert!(matches!(error, NetError::Status { status, .. } if status == expected_status), "{path}: {error}");
    }
}
