//! Compares the device back end with the CPU's, and injects faults between the engine and the device.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use parking_lot::{Mutex, RwLock};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tpir_device::{BAND_ROW_COUNT, BandId, DeviceError, DeviceMatrix, Pass, PassPlan, PieceUpdate};

use super::*;

test_backends!(
    devices,
    concurrent_queries_at_any_version_match_the_cpu_while_the_matrix_changes_and_grows,
    a_flipped_bit_in_any_band_withholds_the_answers,
    a_corrupt_byte_of_a_delta_fails_the_check_whatever_the_masks,
    repeated_failures_move_the_matrix_to_the_cpu,
    a_driver_error_fails_every_matrix_and_moves_them_to_the_cpu,
    a_device_that_stops_responding_withholds_the_answers,
    a_matrix_that_does_not_fit_is_reported_and_goes_to_the_cpu,
    deltas_leave_device_memory_for_the_passes,
);

const NOMINAL_BAND_BYTES: u64 = 256 << 20;

#[derive(Default)]
struct Faults {
    /// The band (in order of creation), row, plane and column of a bit that the next change flips.
    bit_flip: Mutex<Option<[usize; 4]>>,
    has_driver_error: AtomicBool,
    is_out_of_memory: AtomicBool,
    /// If this is positive, the device has memory for this many bands of [`NOMINAL_BAND_BYTES`], and a pass needs one.
    band_capacity: AtomicUsize,
    band_count: AtomicUsize,
    /// A pass does not start while this is locked for writing.
    pass_lock: RwLock<()>,
}

impl Faults {
    fn get_free_bytes(&self) -> Option<u64> {
        let capacity = Some(self.band_capacity.load(Relaxed)).filter(|&capacity| capacity > 0)?;
        Some((capacity - self.band_count.load(Relaxed)) as u64 * NOMINAL_BAND_BYTES)
    }
}

struct FaultyDevice(Arc<dyn Device>, Arc<Faults>);

impl Device for FaultyDevice {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn description(&self) -> &str {
        self.0.description()
    }

    fn get_free_bytes(&self) -> Result<u64, DeviceError> {
        let free_bytes = self.1.is_out_of_memory.load(Relaxed).then_some(1 << 20).or(self.1.get_free_bytes());
        free_bytes.map_or_else(|| self.0.get_free_bytes(), Ok)
    }

    fn create_matrix(&self) -> Box<dyn DeviceMatrix> {
        Box::new(FaultyMatrix { matrix: self.0.create_matrix(), bands: Vec::new(), faults: self.1.clone() })
    }
}

struct FaultyMatrix {
    matrix: Box<dyn DeviceMatrix>,
    bands: Vec<BandId>,
    faults: Arc<Faults>,
}

impl DeviceMatrix for FaultyMatrix {
    fn widen_rows(&mut self, block_count: usize) -> Result<(), DeviceError> {
        if let Some([band_index, row_index, plane, column]) = self.faults.bit_flip.lock().take() {
            let mut pieces = [0; PLANE_BYTES];
            pieces[column / 8 % PLANE_BYTES] = 1 << (column % 8);
            let (band, row_indices) = (self.bands[band_index], row_index..row_index + 1);
            let (plane_mask, first_block_index) = (1 << plane, column / 8 / PLANE_BYTES);
            self.matrix.xor_pieces(&[PieceUpdate {
                band,
                row_indices,
                plane_mask,
                first_block_index,
                pieces: &pieces,
            }])?;
        }
        self.matrix.widen_rows(block_count)
    }

    fn add_band(&mut self) -> Result<BandId, DeviceError> {
        if self.faults.is_out_of_memory.load(Relaxed) || self.faults.get_free_bytes() == Some(0) {
            return Err(DeviceError::OutOfMemory);
        }
        self.faults.band_count.fetch_add(1, Relaxed);
        self.matrix.add_band().inspect(|&band| self.bands.push(band))
    }

    fn remove_band(&mut self, band: BandId) {
        self.faults.band_count.fetch_sub(1, Relaxed);
        self.matrix.remove_band(band);
    }

    fn xor_pieces(&mut self, updates: &[PieceUpdate]) -> Result<(), DeviceError> {
        self.matrix.xor_pieces(updates)
    }

    fn start_pass(
        &self,
        plan: PassPlan,
        write_shares: &mut dyn FnMut(&mut [u8]),
    ) -> Result<Box<dyn Pass + '_>, DeviceError> {
        drop(self.faults.pass_lock.read());
        if self.faults.has_driver_error.load(Relaxed) {
            return Err(DeviceError::Driver("injected".into()));
        }
        if self.faults.get_free_bytes() == Some(0) {
            return Err(DeviceError::OutOfMemory);
        }
        self.matrix.start_pass(plan, write_shares)
    }
}

fn create_fixture(device: Arc<dyn Device>, policy: FaultPolicy) -> (Fixture, Arc<Faults>) {
    let faults = Arc::<Faults>::default();
    let device = Arc::new(FaultyDevice(device, faults.clone()));
    let engine = Engine::start_with_policy(create_settings(), Some(device), policy).unwrap();
    (Fixture { engine, ..Fixture::new(&None) }, faults)
}

/// Asserts that a new matrix is on the CPU, and answers correctly at both versions.
async fn assert_cpu_fallback(fixture: &Fixture) {
    let writer = fixture.load_matrix(&fixture.chunks).await.unwrap();
    assert_eq!(writer.matrix().get_device_name(), None);
    let expected = Fixture::new(&None).compute_answers(&fixture.delta).await.unwrap();
    assert!(fixture.apply_and_query(writer, &fixture.delta).await.unwrap() == expected);
}

/// The edits overflow the device's delta bands, and its memory is sometimes full, so both corrections run.
async fn concurrent_queries_at_any_version_match_the_cpu_while_the_matrix_changes_and_grows(device: Arc<dyn Device>) {
    for (seed, shard) in (0..).zip([Shard::WHOLE, Shard { index: 0, count: 2 }, Shard { index: 5, count: 7 }]) {
        let (mut rng, faults) = (StdRng::seed_from_u64(seed), Arc::<Faults>::default());
        let settings = EngineSettings { shard, thread_count: 3, ..create_settings() };
        let devices: [TestDevice; 2] = [Some(Arc::new(FaultyDevice(device.clone(), faults.clone()))), None];
        let engines = devices.each_ref().map(|device| start_engine(settings, device));
        let mut snapshot = Snapshot::generate(Geometry { group_count: 192, row_block_count: 2 });
        let (mut versions, mut writers, mut replies) = (vec![snapshot.version], Vec::new(), Vec::new());
        for engine in &engines {
            writers.push(load_matrix(engine, snapshot.version, &snapshot.encode_chunks(shard)).await.unwrap());
        }
        for version in 2..30 {
            let (mut geometry, mut rows) = (snapshot.version.geometry, snapshot.rows.clone());
            geometry.group_count += if version < 20 && rng.random_bool(0.2) { 64 } else { 0 };
            geometry.row_block_count += u32::from(rng.random_bool(0.2));
            rows.resize(geometry.row_count(), Vec::new());
            for _ in 0..[0, 3, 100, 900][rng.random_range(0..4)] {
                let length = rng.random_range(0..=geometry.row_bytes());
                rows[rng.random_range(0..geometry.row_count())] = generate_value(rng.random(), length);
            }
            let next = Snapshot::new(version, geometry, rows);
            let delta = select_shard(&compute_cached_delta(snapshot.list_changes(&next)), shard);
            if version > 20 {
                // Every earlier version has its bands once this is answered.
                query_all_rows(writers[0].matrix(), snapshot.version).await.unwrap();
                faults.is_out_of_memory.store(version % 4 == 0, Relaxed);
            }
            versions.push(next.version);
            versions.drain(..if rng.random_bool(0.1) { versions.len() / 2 } else { 0 });
            for writer in &mut writers {
                writer.apply_version(next.version, delta.clone()).await.unwrap();
                writer.matrix().prune_versions(versions[0].version);
            }
            for _ in 0..[1, 20, 600][rng.random_range(0..3)] {
                let target = versions[rng.random_range(0..versions.len())];
                let product = if rng.random_bool(0.2) { Product::Full } else { Product::Binary };
                let share = Bytes::from(generate_value(rng.random(), target.geometry.share_bytes()));
                replies.push([0, 1].map(|index| writers[index].matrix().submit_query(target, product, share.clone())));
            }
            snapshot = next;
        }
        for (query_index, [actual, expected]) in replies.into_iter().enumerate() {
            assert!(actual.await.unwrap() == expected.await.unwrap(), "seed {seed}, query_index {query_index}");
        }
        assert!(writers[0].matrix().get_device_name().is_some());
    }
}

/// Band 0 holds the rows and the first proof tier, and band 1 the delta.
async fn a_flipped_bit_in_any_band_withholds_the_answers(device: Arc<dyn Device>) {
    let (fixture, faults) = create_fixture(device, FaultPolicy { max_failure_count: usize::MAX, ..Default::default() });
    let [old, new] = fixture.snapshots.each_ref().map(|snapshot| snapshot.version);
    let mut rng = StdRng::seed_from_u64(0);
    for index in 0..200 {
        let mut writer = fixture.load_matrix(&fixture.chunks).await.unwrap();
        writer.apply_version(new, select_shard(&fixture.delta, SHARD)).await.unwrap();
        query_all_rows(writer.matrix(), old).await.unwrap();
        let bit = [index % 2, rng.random_range(0..BAND_ROW_COUNT), index % 3, rng.random_range(0..6 * PLANE_BYTES * 8)];
        *faults.bit_flip.lock() = Some(bit);
        writer.apply_version(MatrixVersion { version: 3, ..new }, compute_cached_delta(Vec::new())).await.unwrap();
        let replies = futures::future::join_all((0..5).map(|_| query_all_rows(writer.matrix(), old))).await;
        assert!(replies.iter().all(Result::is_err), "the flip of {bit:?} is undetected");
        writer.matrix().get_failure_token().cancelled().await;
        assert!(writer.matrix().get_device_error().is_none());
    }
}

/// The byte reaches three planes of two bands. Each load draws new masks, and independent ones would cancel the copies
/// in one load of 256.
async fn a_corrupt_byte_of_a_delta_fails_the_check_whatever_the_masks(device: Arc<dyn Device>) {
    let fixture = Fixture::new(&Some(device));
    let versions = fixture.snapshots.each_ref().map(|snapshot| snapshot.version);
    let mut delta = select_shard(&fixture.delta, SHARD);
    corrupt_byte(&mut delta.pieces[0].items, 0);
    for target in versions.into_iter().cycle().take(2000) {
        let mut writer = fixture.load_matrix(&fixture.chunks).await.unwrap();
        writer.apply_version(versions[1], delta.clone()).await.unwrap();
        assert!(query_all_rows(writer.matrix(), target).await.is_err(), "undetected at version {}", target.version);
    }
}

async fn repeated_failures_move_the_matrix_to_the_cpu(device: Arc<dyn Device>) {
    let (fixture, faults) = create_fixture(device, FaultPolicy::default());
    for _ in 0..FaultPolicy::default().max_failure_count {
        let writer = fixture.load_matrix(&fixture.chunks).await.unwrap();
        assert!(writer.matrix().get_device_name().is_some());
        *faults.bit_flip.lock() = Some([0; 4]);
        assert!(fixture.apply_and_query(writer, &fixture.delta).await.is_err());
    }
    assert_cpu_fallback(&fixture).await;
}

async fn a_driver_error_fails_every_matrix_and_moves_them_to_the_cpu(device: Arc<dyn Device>) {
    let (fixture, faults) = create_fixture(device, FaultPolicy::default());
    let writers = try_join_all([0; 2].map(|_| fixture.load_matrix(&fixture.chunks))).await.unwrap();
    faults.has_driver_error.store(true, Relaxed);
    assert!(query_all_rows(writers[0].matrix(), fixture.snapshots[0].version).await.is_err());
    for matrix in writers.iter().map(MatrixWriter::matrix) {
        matrix.get_failure_token().cancelled().await;
        assert_eq!(matrix.get_device_error().unwrap().to_string(), "driver error: injected");
    }
    assert_cpu_fallback(&fixture).await;
}

#[expect(clippy::await_holding_lock, reason = "the lock blocks only the engine's thread")]
async fn a_device_that_stops_responding_withholds_the_answers(device: Arc<dyn Device>) {
    let policy = FaultPolicy { task_timeout: Duration::from_secs(3), ..Default::default() };
    let (fixture, faults) = create_fixture(device, policy);
    let writer = fixture.load_matrix(&fixture.chunks).await.unwrap();
    let _pass_guard = faults.pass_lock.write();
    let replies = [0; 3].map(|_| query_all_rows(writer.matrix(), fixture.snapshots[0].version));
    assert!(futures::future::join_all(replies).await.iter().all(Result::is_err));
    writer.matrix().get_failure_token().cancelled().await;
    assert_eq!(writer.matrix().get_device_error().unwrap().to_string(), "driver error: no response for 3s");
    assert_cpu_fallback(&fixture).await;
}

async fn a_matrix_that_does_not_fit_is_reported_and_goes_to_the_cpu(device: Arc<dyn Device>) {
    let (fixture, faults) = create_fixture(device, FaultPolicy::default());
    let versions = [fixture.snapshots[0].version];
    assert!(fixture.engine.check_device_capacity(&versions).is_ok());
    faults.is_out_of_memory.store(true, Relaxed);
    let message = fixture.engine.check_device_capacity(&versions).unwrap_err().to_string();
    assert!(message.contains("is too small: the table needs 513 MiB, and 1 MiB are free"), "{message}");
    assert_cpu_fallback(&fixture).await;
}

/// The rows take one band, and the 768 deltas would take the other three.
async fn deltas_leave_device_memory_for_the_passes(device: Arc<dyn Device>) {
    let (fixture, faults) = create_fixture(device, FaultPolicy::default());
    faults.band_capacity.store(4, Relaxed);
    let (initial, empty) = (&fixture.snapshots[0], Snapshot::new(2, GEOMETRY, vec![Vec::new(); GEOMETRY.row_count()]));
    let mut writer = fixture.load_matrix(&fixture.chunks).await.unwrap();
    let expected = query_all_rows(writer.matrix(), initial.version).await.unwrap();
    for (old, new) in [(initial, &empty), (&empty, &Snapshot::new(3, GEOMETRY, initial.rows.clone()))] {
        let delta = select_shard(&compute_cached_delta(old.list_changes(new)), SHARD);
        writer.apply_version(new.version, delta).await.unwrap();
        assert!(query_all_rows(writer.matrix(), initial.version).await.unwrap() == expected);
    }
    assert!(writer.matrix().get_device_name().is_some());
}
