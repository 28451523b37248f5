//! Runs an engine on the messages that a mirror computes, with and without memory errors on the way.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use tpir_feed::{compute_delta, encode_chunk, select_shard};
use tpir_kernel::Kernel;
use tpir_pir::{BLOCK_BYTES, OperatorId};
use tpir_placement::Edit;
use tpir_protocol::feed::{CHUNK_PAIR_COUNT, Shard, VersionDelta};
use tpir_protocol::{decode, encode};
use tpir_table::synthetic::{generate_key, generate_value};
use tpir_table::{Geometry, NodeChange, PROOF_BYTES, Record, RowChange, TREE_DEPTH, VersionRecord};
use tpir_testing::table::TestTable;

use super::*;

/// Holds the proof and half of the columns.
const SHARD: Shard = Shard { index: 1, count: 2 };

fn create_settings() -> EngineSettings {
    EngineSettings {
        kernel: Kernel::detect(),
        shard: SHARD,
        thread_count: 1,
        core_share: None,
        scan_bytes_per_second: 1e9,
        max_backlog: Duration::from_secs(1),
    }
}

fn get_operator() -> OperatorId {
    OperatorId::new(6).unwrap()
}

/// Two versions of a table, and what a mirror reads of them.
struct Fixture {
    engine: Engine,
    versions: [MatrixVersion; 2],
    rows: Vec<Vec<u8>>,
    chunk: Bytes,
    record: VersionRecord,
    changes: Vec<RowChange>,
}

impl Fixture {
    fn new() -> Self {
        let mut table = TestTable::new(10);
        let (version, rows) = (MatrixVersion::from(table.state.manifest()), table.rows.clone());
        assert_eq!(version.geometry.pair_count as usize, CHUNK_PAIR_COUNT);
        let record = Record { key: generate_key(3).into_bytes(), title: None, value: generate_value(99, 600) };
        let record = table.apply_edits([Edit::Put(record)]);
        let changes = Vec::from_iter(record.row_patches.iter().map(|patch| {
            let (row_index, new_leaf) = (patch.row_index, table.state.get_leaf(patch.row_index));
            let [old_row, new_row] = [&rows, &table.rows].map(|rows| rows[row_index as usize].clone());
            RowChange { row_index, old_row, new_row, new_leaf }
        }));
        let chunk = create_chunk(&version, &rows);
        let engine = Engine::start(create_settings()).unwrap();
        Self { engine, versions: [version, table.state.manifest().into()], rows, chunk, record, changes }
    }

    /// Returns the value that the mirror's delta cache holds.
    fn compute_cached_delta(&self, changes: Vec<RowChange>) -> VersionDelta {
        compute_delta(get_operator(), self.record.manifest.clone(), self.record.directory_diff.clone(), changes)
    }

    async fn load_matrix(&self, chunk: Bytes) -> Result<MatrixWriter> {
        let mut loader = self.engine.create_matrix(get_operator(), self.versions[0]).await?;
        loader.load_chunk(chunk).await?;
        loader.finish().await
    }

    /// Returns the answers at both versions, or an error if the engine detects a fault.
    async fn compute_answers(
        &self,
        chunk: Bytes,
        cached_delta: &VersionDelta,
        corrupt_writer: impl FnOnce(&mut MatrixWriter),
    ) -> Result<Vec<Vec<u8>>> {
        let mut writer = self.load_matrix(chunk).await?;
        corrupt_writer(&mut writer);
        let delta = select_shard(cached_delta, SHARD);
        writer.apply_version(self.versions[1], &delta.leaves, delta.pairs, delta.checksums).await?;
        futures::future::try_join_all(self.versions.map(|version| compute_answer(writer.matrix(), version))).await
    }

    async fn compute_expected_answers(&self) -> Vec<Vec<u8>> {
        let delta = self.compute_cached_delta(self.changes.clone());
        let answers = self.compute_answers(self.chunk.clone(), &delta, |_| ()).await.unwrap();
        assert_ne!(answers[0], answers[1]);
        answers
    }
}

async fn compute_answer(matrix: &ScanMatrix, version: MatrixVersion) -> Result<Vec<u8>> {
    // Every row has a non-zero symbol, and so has every folded group.
    let mut share = vec![u8::MAX; version.geometry.share_bytes()];
    share[8] = 1;
    Ok(matrix.submit_query(version, share.into(), usize::MAX).unwrap().await?)
}

fn create_chunk(version: &MatrixVersion, rows: &[Vec<u8>]) -> Bytes {
    let read_row = |row_index| Ok::<_, Infallible>(rows[row_index as usize].clone());
    encode_chunk(get_operator(), SHARD, version.geometry, 0, read_row).unwrap().into()
}

/// Corrupts byte `index`, with an error value that varies with `index`.
fn corrupt_byte(bytes: &mut [u8], index: usize) {
    bytes[index] ^= (index % 255) as u8 + 1;
}

#[tokio::test]
async fn no_corrupt_byte_of_a_cached_delta_changes_an_answer() {
    let fixture = Fixture::new();
    let expected = fixture.compute_expected_answers().await;
    let delta = fixture.compute_cached_delta(fixture.changes.clone());
    let bytes = encode(&(&delta.leaves, &delta.pairs, &delta.checksums));
    let mut detected_count = 0;
    for index in 0..bytes.len() {
        let mut bytes = bytes.clone();
        corrupt_byte(&mut bytes, index);
        let Ok((leaves, pairs, checksums)) = decode(&bytes) else { continue };
        let delta = VersionDelta { leaves, pairs, checksums, ..delta.clone() };
        match fixture.compute_answers(fixture.chunk.clone(), &delta, |_| ()).await {
            // The error is in the other shard's columns.
            Ok(answers) => assert!(answers == expected, "the error in byte {index} is undetected"),
            Err(_) => detected_count += 1,
        }
    }
    assert!(detected_count > bytes.len() / 3, "{detected_count} of {}", bytes.len());
}

#[tokio::test]
async fn a_delta_that_is_missing_or_moved_to_another_pair_is_detected() {
    let fixture = Fixture::new();
    let corruptions: [fn(&mut VersionDelta); 5] = [
        |delta| delta.pairs[0].pair_index ^= 1,
        |delta| delta.pairs[0].skipped_block_count += 2,
        |delta| delta.pairs[0].items.clear(),
        |delta| delta.pairs.clear(),
        |delta| delta.leaves.clear(),
    ];
    for corrupt_delta in corruptions {
        let mut delta = fixture.compute_cached_delta(fixture.changes.clone());
        corrupt_delta(&mut delta);
        assert!(fixture.compute_answers(fixture.chunk.clone(), &delta, |_| ()).await.is_err());
    }
}

#[tokio::test]
async fn every_corrupt_byte_of_a_row_that_the_mirror_reads_is_detected() {
    let fixture = Fixture::new();
    let RowChange { row_index, old_row, new_row, .. } = &fixture.changes[0];
    for index in 0..old_row.len() + new_row.len() {
        let mut changes = fixture.changes.clone();
        match index.checked_sub(old_row.len()) {
            None => corrupt_byte(&mut changes[0].old_row, index),
            Some(index) => corrupt_byte(&mut changes[0].new_row, index),
        }
        let delta = fixture.compute_cached_delta(changes);
        assert!(fixture.compute_answers(fixture.chunk.clone(), &delta, |_| ()).await.is_err(), "delta, byte {index}");
    }
    let delta = fixture.compute_cached_delta(fixture.changes.clone());
    for index in 0..old_row.len() {
        let mut rows = fixture.rows.clone();
        corrupt_byte(&mut rows[*row_index as usize], index);
        let chunk = create_chunk(&fixture.versions[0], &rows);
        assert!(fixture.compute_answers(chunk, &delta, |_| ()).await.is_err(), "load, byte {index}");
    }
}

#[tokio::test]
async fn a_corrupt_byte_in_any_block_of_a_load_chunk_is_detected() {
    let fixture = Fixture::new();
    let delta = fixture.compute_cached_delta(fixture.changes.clone());
    for index in (0..fixture.chunk.len()).step_by(BLOCK_BYTES - 1) {
        let mut chunk = fixture.chunk.to_vec();
        corrupt_byte(&mut chunk, index);
        assert!(fixture.compute_answers(chunk.into(), &delta, |_| ()).await.is_err(), "byte {index}");
    }
}

#[tokio::test]
async fn a_corrupt_merkle_node_on_or_beside_a_changed_path_is_detected() {
    let fixture = Fixture::new();
    let delta = fixture.compute_cached_delta(fixture.changes.clone());
    let row_index = fixture.changes[0].row_index;
    for (level, sibling_bit) in (0..TREE_DEPTH).flat_map(|level| [(level, 0), (level, 1)]) {
        let mut change =
            NodeChange { level: level as u8, index: (row_index / 2) >> level ^ sibling_bit, delta: [0; 32] };
        corrupt_byte(&mut change.delta, level);
        let corrupt_writer = |writer: &mut MatrixWriter| writer.trees.corrupt_node(row_index as usize % 2, change);
        assert!(fixture.compute_answers(fixture.chunk.clone(), &delta, corrupt_writer).await.is_err(), "{change:?}");
    }
}

#[tokio::test]
async fn a_paced_engine_answers_every_burst_without_further_commands() {
    let (shard, max_backlog) = (Shard::WHOLE, Duration::from_micros(1));
    let settings = EngineSettings { shard, thread_count: 4, core_share: Some(0.5), max_backlog, ..create_settings() };
    let engine = Engine::start(settings).unwrap();
    // With one block, one stripe's steps are much longer than the others'.
    let geometry = Geometry { pair_count: 4096, row_block_count: 1 };
    let version = MatrixVersion { version: 1, geometry, roots: Default::default() };
    let mut loader = engine.create_matrix(get_operator(), version).await.unwrap();
    while !loader.is_complete() {
        let chunk = encode_chunk(get_operator(), shard, geometry, 0, |_| Ok::<_, Infallible>(Vec::new()));
        loader.load_chunk(chunk.unwrap().into()).await.unwrap();
    }
    let matrix = loader.finish().await.unwrap().matrix().clone();
    let share = Bytes::from(vec![1; version.geometry.share_bytes()]);
    for _ in 0..500 {
        let replies = (0..32).map(|_| matrix.submit_query(version, share.clone(), usize::MAX).unwrap());
        let answers = tokio::time::timeout(Duration::from_secs(30), futures::future::try_join_all(replies)).await;
        assert!(answers.unwrap().unwrap().iter().all(|answer| *answer == [0; PROOF_BYTES + BLOCK_BYTES]));
    }
}

#[tokio::test]
async fn a_matrix_answers_while_others_are_loaded_fail_and_are_dropped() {
    let fixture = Fixture::new();
    let (version, expected) = (fixture.versions[0], fixture.compute_expected_answers().await.remove(0));
    let mut corrupt_chunk = fixture.chunk.to_vec();
    corrupt_byte(&mut corrupt_chunk, fixture.chunk.len() / 2);
    let mut current = fixture.load_matrix(fixture.chunk.clone()).await.unwrap();
    for _ in 0..20 {
        let corrupt = fixture.load_matrix(corrupt_chunk.clone().into()).await.unwrap();
        let (failure, answer, replacement) = tokio::join!(
            compute_answer(corrupt.matrix(), version),
            compute_answer(current.matrix(), version),
            fixture.load_matrix(fixture.chunk.clone())
        );
        assert!(failure.is_err() && answer.unwrap() == expected);
        corrupt.matrix().get_failure_token().cancelled().await;
        assert!(!current.matrix().get_failure_token().is_cancelled());
        current = replacement.unwrap();
    }
}
