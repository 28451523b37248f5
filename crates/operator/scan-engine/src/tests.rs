//! Runs an engine on the messages that a mirror computes, with and without memory errors on the way.

mod device;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use futures::future::try_join_all;
use tpir_device::{CudaKernel, Device, Emulator, open_cuda_device};
use tpir_kernel::Kernel;
use tpir_mirror::feed_encoding::{compute_delta, encode_chunk, select_shard};
use tpir_pir::{BLOCK_BYTES, GROUP_ROW_COUNT, OperatorId, PLANE_BYTES, add_row, compute_reference_answer};
use tpir_protocol::feed::{CHUNK_GROUP_COUNT, MatrixDelta, Shard};
use tpir_protocol::{decode, encode};
use tpir_table::synthetic::generate_value;
use tpir_table::{
    Directory, Geometry, LEVELS_PER_TIER, MerkleForest, MetadataDiff, NodeChange, RowChange, TIER_COUNT, TREE_DEPTH,
    hash_row,
};

use super::*;
use crate::device::FaultPolicy;

/// Holds the proof and half of the columns.
const SHARD: Shard = Shard { index: 1, count: 2 };
const GEOMETRY: Geometry = Geometry { group_count: 64, row_block_count: 6 };
const CHANGED_ROW_INDEX: usize = 6 * 37 + 4;

pub(crate) fn create_settings() -> EngineSettings {
    EngineSettings {
        kernel: Kernel::detect(),
        shard: SHARD,
        thread_count: 1,
        core_count: 1.0,
        max_cpu_fraction: 1.0,
        target_pass_duration: Duration::from_millis(1),
    }
}

/// `None` is the CPU back end.
type TestDevice = Option<Arc<dyn Device>>;

/// Defines each of the named functions as a test on each back end.
macro_rules! test_backends {
    (cpu, $($name:ident),+ $(,)?) => {
        test_backends!(@module cpu, None, [] $($name),+);
        test_backends!(@devices Some, $($name),+);
    };
    (devices, $($name:ident),+ $(,)?) => {
        test_backends!(@devices std::convert::identity, $($name),+);
    };
    (@devices $wrap:expr, $($name:ident),+) => {
        test_backends!(@module emulator, $wrap(Arc::new(Emulator) as Arc<dyn Device>), [] $($name),+);
        test_backends!(@module gpu, $wrap(open_cuda_device(0, None).unwrap()), [ignore = "needs a GPU"] $($name),+);
        test_backends!(
            @module gpu_portable, $wrap(open_cuda_device(0, Some(CudaKernel::Mma)).unwrap()), [ignore = "needs a GPU"]
            $($name),+
        );
    };
    (@module $module:ident, $device:expr, $attribute:tt $($name:ident),+) => {
        mod $module {
            #[allow(unused_imports)]
            use super::*;
            $(test_backends!(@test $name, $device, $attribute);)+
        }
    };
    (@test $name:ident, $device:expr, [$($attribute:meta)?]) => {
        #[tokio::test]
        $(#[$attribute])?
        async fn $name() {
            super::$name($device).await;
        }
    };
}
use test_backends;

test_backends!(
    cpu,
    both_products_match_the_reference_at_every_version_in_every_shard,
    no_corrupt_byte_of_a_cached_delta_changes_an_answer,
    a_delta_that_is_missing_or_moved_to_another_row_is_detected,
    every_corrupt_byte_of_a_row_that_the_mirror_reads_is_detected,
    a_corrupt_byte_in_any_block_of_a_load_chunk_is_detected,
    a_corrupt_merkle_node_on_or_beside_a_changed_path_is_detected,
    a_matrix_answers_while_others_are_loaded_fail_and_are_dropped,
);

/// The device stays in use however many checks fail.
fn start_engine(settings: EngineSettings, device: &TestDevice) -> Engine {
    let policy = FaultPolicy { max_failure_count: usize::MAX, ..FaultPolicy::default() };
    Engine::start_with_policy(settings, device.clone(), policy).unwrap()
}

fn get_operator() -> OperatorId {
    OperatorId::new(6).unwrap()
}

/// Returns the XOR of the planes of `groups` that `mask` names.
pub(crate) fn compute_binary_answer(mask: &[u8], groups: &[u8], group_bytes: usize) -> Vec<u8> {
    let mut answer = vec![0; group_bytes / 3];
    for (index, group) in groups.chunks(group_bytes).enumerate() {
        for plane in (0..3).filter(|plane| mask[index / 64 * 24 + plane * 8 + index % 64 / 8] >> (index % 8) & 1 == 1) {
            let bytes = group.chunks(PLANE_BYTES).skip(plane).step_by(3).flatten();
            answer.iter_mut().zip(bytes).for_each(|(sum, byte)| *sum ^= byte);
        }
    }
    answer
}

/// One version of a matrix.
struct Snapshot {
    version: MatrixVersion,
    rows: Vec<Vec<u8>>,
    forest: MerkleForest,
}

impl Snapshot {
    fn new(version: u64, geometry: Geometry, rows: Vec<Vec<u8>>) -> Self {
        let forest = MerkleForest::from_leaves(&Vec::from_iter(rows.iter().map(|row| hash_row(row))));
        Self { version: MatrixVersion { version, geometry, roots: forest.get_roots() }, rows, forest }
    }

    fn generate(geometry: Geometry) -> Self {
        let rows =
            (0..geometry.row_count()).map(|index| generate_value(index as u64, geometry.row_bytes() - index % 7 * 9));
        Self::new(1, geometry, rows.collect())
    }

    fn read_row(&self, row_index: usize) -> Vec<u8> {
        self.rows.get(row_index).cloned().unwrap_or_default()
    }

    fn encode_chunks(&self, shard: Shard) -> Vec<Bytes> {
        let geometry = self.version.geometry;
        let read_row = |row_index| Ok::<_, Infallible>(self.read_row(row_index as usize));
        let chunk_indices = 0..geometry.group_count as usize / CHUNK_GROUP_COUNT;
        chunk_indices
            .map(|index| encode_chunk(get_operator(), shard, geometry, index, read_row).unwrap().into())
            .collect()
    }

    fn list_changes(&self, next: &Self) -> Vec<RowChange> {
        let changed_rows = (0..next.rows.len()).filter(|&index| self.read_row(index) != next.rows[index]);
        Vec::from_iter(changed_rows.map(|index| RowChange {
            row_index: index as u32,
            old_row: self.read_row(index),
            new_row: next.read_row(index),
            new_leaf: hash_row(&next.rows[index]),
        }))
    }

    /// Returns the whole answer, computed from each row's Merkle path and content.
    fn compute_answer(&self, product: Product, share: &[u8]) -> Vec<u8> {
        let group_bytes = self.version.geometry.full_answer_bytes();
        let mut groups = vec![0; self.version.geometry.group_count as usize * group_bytes];
        for (row_index, row) in self.rows.iter().enumerate() {
            let (group_index, position) = (row_index / GROUP_ROW_COUNT, row_index % GROUP_ROW_COUNT);
            let get_tier_row =
                |tier| self.forest.trees[position].get_tier_row(tier, group_index as u32 >> (tier * LEVELS_PER_TIER));
            let answer = Vec::from_iter((0..TIER_COUNT).flat_map(get_tier_row).chain(row.iter().copied()));
            add_row(get_operator(), position, &answer, &mut groups[group_index * group_bytes..][..group_bytes]);
        }
        match product {
            Product::Binary => compute_binary_answer(share, &groups, group_bytes),
            Product::Full => compute_reference_answer(share, &groups, group_bytes),
        }
    }
}

/// Returns the value that the mirror's delta cache holds.
fn compute_cached_delta(changes: Vec<RowChange>) -> MatrixDelta {
    let directory = Directory::new([0; 32], vec![0]).unwrap();
    compute_delta(MetadataDiff { directory_diff: directory.diff(&directory), public_page: None }, changes)
}

async fn load_matrix(engine: &Engine, version: MatrixVersion, chunks: &[Bytes]) -> Result<MatrixWriter> {
    let mut loader = engine.create_matrix(get_operator(), version);
    for chunk in chunks {
        loader.load_chunk(chunk.clone()).await?;
    }
    loader.finish().await
}

/// Selects every row, and with one plane every folded span.
async fn query_all_rows(matrix: &ScanMatrix, version: MatrixVersion) -> Result<Vec<u8>> {
    let mut share = vec![u8::MAX; version.geometry.share_bytes()];
    share[8] = 1;
    Ok(matrix.submit_query(version, Product::Full, share.into()).await?)
}

/// Corrupts byte `index`, with an error value that varies with `index`.
fn corrupt_byte(bytes: &mut [u8], index: usize) {
    bytes[index] ^= (index % 255) as u8 + 1;
}

/// Two versions that differ in one row, and what a mirror sends for them.
struct Fixture {
    engine: Engine,
    snapshots: [Snapshot; 2],
    chunks: Vec<Bytes>,
    delta: MatrixDelta,
}

impl Fixture {
    fn new(device: &TestDevice) -> Self {
        let old = Snapshot::generate(GEOMETRY);
        let mut rows = old.rows.clone();
        rows[CHANGED_ROW_INDEX] = generate_value(u64::MAX, 4 * PLANE_BYTES - 5);
        let new = Snapshot::new(2, GEOMETRY, rows);
        let (chunks, delta) = (old.encode_chunks(SHARD), compute_cached_delta(old.list_changes(&new)));
        Self { engine: start_engine(create_settings(), device), snapshots: [old, new], chunks, delta }
    }

    async fn load_matrix(&self, chunks: &[Bytes]) -> Result<MatrixWriter> {
        load_matrix(&self.engine, self.snapshots[0].version, chunks).await
    }

    /// Returns the answers at both versions, or an error if the engine detects a fault.
    async fn apply_and_query(&self, mut writer: MatrixWriter, cached_delta: &MatrixDelta) -> Result<Vec<Vec<u8>>> {
        writer.apply_version(self.snapshots[1].version, select_shard(cached_delta, SHARD)).await?;
        try_join_all(self.snapshots.iter().map(|snapshot| query_all_rows(writer.matrix(), snapshot.version))).await
    }

    async fn compute_answers(&self, cached_delta: &MatrixDelta) -> Result<Vec<Vec<u8>>> {
        self.apply_and_query(self.load_matrix(&self.chunks).await.unwrap(), cached_delta).await
    }
}

async fn both_products_match_the_reference_at_every_version_in_every_shard(device: TestDevice) {
    let mut snapshots = vec![Snapshot::generate(Geometry { group_count: 2048 + 64, row_block_count: 4 })];
    for (version, group_count, row_block_count) in [(2, 2048 + 64, 4), (3, 4096 + 64, 4), (4, 4096 + 64, 7)] {
        let (geometry, mut rows) = (Geometry { group_count, row_block_count }, snapshots.last().unwrap().rows.clone());
        rows.resize(geometry.row_count(), Vec::new());
        for (index, row) in rows.iter_mut().enumerate().step_by(37 + version as usize) {
            *row = generate_value(version << 32 | index as u64, index * 13 % geometry.row_bytes());
        }
        snapshots.push(Snapshot::new(version, geometry, rows));
    }
    for (count, thread_count) in [(1, 1), (2, 2)] {
        let mut shards = Vec::new();
        for shard in (0..count).map(|index| Shard { index, count }) {
            let engine = start_engine(EngineSettings { shard, thread_count, ..create_settings() }, &device);
            let mut writer =
                load_matrix(&engine, snapshots[0].version, &snapshots[0].encode_chunks(shard)).await.unwrap();
            assert_eq!(writer.matrix().get_device_name(), device.as_ref().map(|device| device.name()));
            for [old, new] in snapshots.array_windows() {
                let delta = select_shard(&compute_cached_delta(old.list_changes(new)), shard);
                writer.apply_version(new.version, delta).await.unwrap();
            }
            shards.push((shard, engine, writer));
        }
        for (snapshot, product) in snapshots.iter().flat_map(|item| [(item, Product::Binary), (item, Product::Full)]) {
            let MatrixVersion { version, geometry, .. } = snapshot.version;
            let share = Bytes::from(generate_value(version, geometry.share_bytes()));
            let expected = snapshot.compute_answer(product, &share);
            let mut answer = vec![0; expected.len()];
            for (shard, _, writer) in &shards {
                let part = writer.matrix().submit_query(snapshot.version, product, share.clone());
                PartLayout { shard: *shard, geometry, product }.copy_to_answer(&part.await.unwrap(), &mut answer);
            }
            assert!(answer == expected, "{product:?} at version {version} with {count} shards");
        }
    }
}

async fn no_corrupt_byte_of_a_cached_delta_changes_an_answer(device: TestDevice) {
    let fixture = Fixture::new(&device);
    let (delta, expected) = (&fixture.delta, fixture.compute_answers(&fixture.delta).await.unwrap());
    assert_ne!(expected[0], expected[1]);
    let bytes = encode(&(&delta.leaves, &delta.pieces, &delta.checksums));
    let mut detected_count = 0;
    for index in 0..bytes.len() {
        let mut bytes = bytes.clone();
        corrupt_byte(&mut bytes, index);
        let Ok((leaves, pieces, checksums)) = decode(&bytes) else { continue };
        match fixture.compute_answers(&MatrixDelta { leaves, pieces, checksums, ..delta.clone() }).await {
            // The error is in the other shard's columns.
            Ok(answers) => assert!(answers == expected, "the error in byte {index} is undetected"),
            Err(_) => detected_count += 1,
        }
    }
    assert!(detected_count > bytes.len() / 2, "{detected_count} of {}", bytes.len());
}

async fn a_delta_that_is_missing_or_moved_to_another_row_is_detected(device: TestDevice) {
    let fixture = Fixture::new(&device);
    let corruptions: [fn(&mut MatrixDelta); 6] = [
        |delta| delta.pieces[0].row_index ^= 1,
        |delta| delta.pieces[0].row_index += 6,
        |delta| delta.pieces[0].skipped_block_count += 2,
        |delta| delta.pieces[0].items.clear(),
        |delta| delta.pieces.clear(),
        |delta| delta.leaves.clear(),
    ];
    for corrupt_delta in corruptions {
        let mut delta = fixture.delta.clone();
        corrupt_delta(&mut delta);
        assert!(fixture.compute_answers(&delta).await.is_err());
    }
}

async fn every_corrupt_byte_of_a_row_that_the_mirror_reads_is_detected(device: TestDevice) {
    let fixture = Fixture::new(&device);
    let [old, new] = &fixture.snapshots;
    let old_bytes = old.rows[CHANGED_ROW_INDEX].len();
    for index in 0..old_bytes + new.rows[CHANGED_ROW_INDEX].len() {
        let mut changes = old.list_changes(new);
        match index.checked_sub(old_bytes) {
            None => corrupt_byte(&mut changes[0].old_row, index),
            Some(index) => corrupt_byte(&mut changes[0].new_row, index),
        }
        assert!(fixture.compute_answers(&compute_cached_delta(changes)).await.is_err(), "delta, byte {index}");
    }
    let mut corrupt = Snapshot::generate(GEOMETRY);
    for index in 0..old_bytes {
        corrupt_byte(&mut corrupt.rows[CHANGED_ROW_INDEX], index);
        assert!(fixture.load_matrix(&corrupt.encode_chunks(SHARD)).await.is_err(), "load, byte {index}");
        corrupt_byte(&mut corrupt.rows[CHANGED_ROW_INDEX], index);
    }
}

async fn a_corrupt_byte_in_any_block_of_a_load_chunk_is_detected(device: TestDevice) {
    let fixture = Fixture::new(&device);
    for index in (0..fixture.chunks[1].len()).step_by(BLOCK_BYTES / 4 - 1) {
        let mut chunk = fixture.chunks[1].to_vec();
        corrupt_byte(&mut chunk, index);
        assert!(fixture.load_matrix(&[fixture.chunks[0].clone(), chunk.into()]).await.is_err(), "byte {index}");
    }
}

async fn a_corrupt_merkle_node_on_or_beside_a_changed_path_is_detected(device: TestDevice) {
    let fixture = Fixture::new(&device);
    for (level, sibling_bit) in (0..TREE_DEPTH).flat_map(|level| [(level, 0), (level, 1)]) {
        let index = (CHANGED_ROW_INDEX / GROUP_ROW_COUNT) as u32 >> level ^ sibling_bit;
        let mut change = NodeChange { level: level as u8, index, delta: [0; 32] };
        corrupt_byte(&mut change.delta, level);
        let mut writer = fixture.load_matrix(&fixture.chunks).await.unwrap();
        writer.trees.forest.trees[CHANGED_ROW_INDEX % GROUP_ROW_COUNT].apply_changes(&[change]);
        assert!(fixture.apply_and_query(writer, &fixture.delta).await.is_err(), "{change:?}");
    }
}

async fn a_matrix_answers_while_others_are_loaded_fail_and_are_dropped(device: TestDevice) {
    let fixture = Fixture::new(&device);
    let [old, new] = fixture.snapshots.each_ref().map(|snapshot| snapshot.version);
    let mut corrupt_delta = select_shard(&fixture.delta, SHARD);
    corrupt_byte(&mut corrupt_delta.pieces[0].items, 0);
    let mut current = fixture.load_matrix(&fixture.chunks).await.unwrap();
    let expected = query_all_rows(current.matrix(), old).await.unwrap();
    for _ in 0..20 {
        let mut corrupt = fixture.load_matrix(&fixture.chunks).await.unwrap();
        corrupt.apply_version(new, corrupt_delta.clone()).await.unwrap();
        let (failure, answer, replacement) = tokio::join!(
            query_all_rows(corrupt.matrix(), new),
            query_all_rows(current.matrix(), old),
            fixture.load_matrix(&fixture.chunks)
        );
        assert!(failure.is_err() && answer.unwrap() == expected);
        corrupt.matrix().get_failure_token().cancelled().await;
        assert!(!current.matrix().get_failure_token().is_cancelled());
        current = replacement.unwrap();
    }
}

#[tokio::test]
async fn a_paced_engine_answers_every_burst_without_further_commands() {
    let shard = Shard::WHOLE;
    let settings = EngineSettings { shard, thread_count: 4, core_count: 0.5, ..create_settings() };
    let engine = Engine::start(settings).unwrap();
    // With one block, one stripe's steps are much longer than the others'.
    let snapshot = Snapshot::new(1, Geometry { group_count: 4096, row_block_count: 1 }, Vec::new());
    let writer = load_matrix(&engine, snapshot.version, &snapshot.encode_chunks(shard)).await.unwrap();
    for _ in 0..300 {
        let replies = (0..32).map(|_| query_all_rows(writer.matrix(), snapshot.version));
        let answers = tokio::time::timeout(Duration::from_secs(30), try_join_all(replies)).await;
        assert!(answers.unwrap().unwrap().iter().all(|answer| *answer == [0; 10 * BLOCK_BYTES]));
    }
}
