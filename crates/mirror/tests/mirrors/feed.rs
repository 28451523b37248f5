use futures::TryStreamExt;
use tpir_net::NetError;
use tpir_pir::{OperatorId, add_half};
use tpir_protocol::feed::{LOAD_PATH, LoadChunk, LoadHeader, LoadRequest, POLL_PATH, PollOutcome, Shard};
use tpir_protocol::replication::{SNAPSHOT_PATH, VERSIONS_PATH};
use tpir_protocol::{decode, encode};
use tpir_replication::Position;
use tpir_table::{BLOCK_BYTES, Hash, hash_row};
use tpir_testing::deployment::OWNER;
use tpir_testing::table::TestTable;

use crate::cluster::Cluster;

const OPERATOR: usize = 6;

/// What a scan server holds.
#[derive(PartialEq)]
struct Matrix {
    position: Position,
    leaves: Vec<Hash>,
    pairs: Vec<Vec<u8>>,
}

fn compute_matrix(table: &TestTable, shard: Shard) -> Matrix {
    let row_bytes = table.state.manifest().geometry.row_bytes();
    let combine_pair = |rows: &[Vec<u8>]| {
        let mut combined = vec![0; row_bytes];
        for (half, mut row) in rows.iter().cloned().enumerate() {
            row.resize(row_bytes, 0);
            add_half(OperatorId::new(OPERATOR as u8).unwrap(), half, &row, &mut combined);
        }
        combined
            .chunks(BLOCK_BYTES)
            .skip(shard.index as usize)
            .step_by(shard.count as usize)
            .flatten()
            .copied()
            .collect()
    };
    let leaves = table.rows.iter().map(|row| hash_row(row)).collect();
    Matrix { position: table.get_position(), leaves, pairs: table.rows.chunks(2).map(combine_pair).collect() }
}

fn load_matrix(cluster: &Cluster, shard: Shard) -> Matrix {
    let client = cluster.deployment.connect_to_node(OPERATOR, Some(OPERATOR));
    let request = client.post_streaming(LOAD_PATH, encode(&LoadRequest { shard }).into(), 1 << 20);
    let frames: Vec<_> = cluster.runtime.block_on(async { request.await?.try_collect().await }).unwrap();
    let position = decode::<LoadHeader>(&frames[0]).unwrap().manifest.get_unverified().into();
    let mut matrix = Matrix { position, leaves: Vec::new(), pairs: Vec::new() };
    for LoadChunk { leaf_hashes, blocks, .. } in frames[1..].iter().map(|frame| decode(frame).unwrap()) {
        let pair_count = leaf_hashes.len() / 2;
        let pair_bytes = blocks.len() / pair_count;
        matrix.pairs.extend((0..pair_count).map(|index| blocks[index * pair_bytes..][..pair_bytes].to_vec()));
        matrix.leaves.extend(leaf_hashes);
    }
    matrix
}

fn apply_deltas(cluster: &Cluster, shard: Shard, matrix: &mut Matrix) {
    let reply = cluster.poll_feed(OPERATOR, shard, matrix.position).unwrap();
    let PollOutcome::Deltas(deltas) = reply.outcome else { panic!("the mirror demands a reload") };
    for delta in deltas {
        let manifest = delta.manifest.get_unverified();
        let pair_bytes = shard.get_block_indices(manifest.geometry.row_block_count as usize).len() * BLOCK_BYTES;
        matrix.position = manifest.into();
        matrix.leaves.resize(manifest.geometry.row_count(), [0; 32]);
        matrix.pairs.resize(manifest.geometry.pair_count as usize, Vec::new());
        matrix.pairs.iter_mut().for_each(|pair| pair.resize(pair_bytes, 0));
        delta.leaves.into_iter().for_each(|leaf| matrix.leaves[leaf.row_index as usize] = leaf.new_hash);
        for pair in delta.pairs {
            let target = &mut matrix.pairs[pair.pair_index as usize][pair.skipped_block_count as usize * BLOCK_BYTES..];
            std::iter::zip(&mut target[..pair.items.len()], pair.items).for_each(|(target, byte)| *target ^= byte);
        }
    }
}

#[test]
fn load_and_deltas_reproduce_each_shard_across_growth_and_a_restart() {
    let mut cluster = Cluster::start([OPERATOR]);
    let shards =
        [Shard::WHOLE, Shard { index: 0, count: 3 }, Shard { index: 2, count: 3 }, Shard { index: 99, count: 100 }];
    let mut matrices = shards.map(|shard| load_matrix(&cluster, shard));
    let genesis_row_count = cluster.table.rows.len();
    for _ in 0..3 {
        cluster.store.append(&cluster.table.apply_random_edits(500)).unwrap();
        cluster.publish_versions(2);
        cluster.wait_for_heads([OPERATOR]);
        cluster.start_mirror(OPERATOR);
        cluster.wait_for_heads([OPERATOR]);
        for (shard, matrix) in std::iter::zip(shards, &mut matrices) {
            apply_deltas(&cluster, shard, matrix);
            assert!(*matrix == compute_matrix(&cluster.table, shard), "deltas of {shard:?} differ");
            assert!(*matrix == load_matrix(&cluster, shard), "load of {shard:?} differs");
        }
    }
    assert!(cluster.table.rows.len() > genesis_row_count);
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
    let encode_load = |count| encode(&LoadRequest { shard: Shard { index: 0, count } });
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
