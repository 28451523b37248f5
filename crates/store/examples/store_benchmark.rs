//! Times one store: creation, uniformly random updates at five versions a second, reads, reopening and a snapshot.
//!
//! Usage: store_benchmark DIRECTORY RECORD_COUNT VALUE_BYTES EDITS_PER_VERSION VERSION_COUNT

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Context, Result, bail};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tempfile::TempDir;
use tpir_placement::{Edit, Item, Planner, plan_genesis};
use tpir_store::Store;
use tpir_table::synthetic::{generate_key, generate_record, generate_value};
use tpir_table::{Record, SignedManifest, TableState, VersionRecord, encode_row};
use tpir_testing::table::{TABLE_ID, create_request, get_signing_key};

const VERSION_INTERVAL: Duration = Duration::from_millis(200);

fn main() -> Result<()> {
    let numbers: Vec<u64> = std::env::args().skip(2).map(|argument| argument.parse()).collect::<Result<_, _>>()?;
    let (Some(path), &[record_count, value_bytes, edit_count, version_count]) = (std::env::args().nth(1), &numbers[..])
    else {
        bail!("usage: store_benchmark DIRECTORY RECORD_COUNT VALUE_BYTES EDITS_PER_VERSION VERSION_COUNT");
    };
    let (directory, copy_directory) = (TempDir::new_in(&path)?, TempDir::new_in(&path)?);
    let open_store = |directory: &TempDir| Ok(Store::open(directory.path(), (&get_signing_key()).into(), TABLE_ID)?);
    let store = open_store(&directory)?;
    let mut planner = measure_step("create", || create_table(&store, record_count, value_bytes as usize))?;
    println!("disk: {} MB", sum_allocated_bytes(directory.path())? / 1_000_000);
    measure_step("read all rows", || read_all_rows(&store))?;

    let mut rng = StdRng::seed_from_u64(1);
    let mut create_edit = || {
        let key = generate_key(rng.random_range(0..record_count)).into_bytes();
        Edit::Put(Record { key, title: None, value: generate_value(rng.random(), value_bytes as usize) })
    };
    let mut latencies: Vec<_> = measure_step("edit", || {
        let mut append_next = || append_edits(&store, &mut planner, (0..edit_count).map(|_| create_edit()).collect());
        (0..version_count).map(|_| append_next()).collect()
    })?;
    latencies.sort();
    let [median, p99] =
        [50, 99].map(|percent| latencies.get(latencies.len() * percent / 100).copied().unwrap_or_default());
    println!("append: median {median:.1?}, p99 {p99:.1?}");
    println!("disk: {} MB", sum_allocated_bytes(directory.path())? / 1_000_000);
    measure_step("read all rows", || read_all_rows(&store))?;

    drop(store);
    let (store, copy) = (measure_step("reopen", || open_store(&directory))?, open_store(&copy_directory)?);
    measure_step("copy as a snapshot", || {
        let mut frames = store.export_snapshot()?;
        let import = copy.import_snapshot(&frames.next().context("the snapshot has no header")??)?;
        copy.install(frames.try_fold(import, |import, frame| import.push_frame(&frame?))?.finish()?)?;
        Ok(())
    })
}

fn create_table(store: &Store, record_count: u64, value_bytes: usize) -> Result<Planner> {
    let seed = [1; 32];
    let items: Vec<_> =
        (0..record_count).map(|index| Item::from_record(&seed, generate_record(index, value_bytes).to_ref())).collect();
    let layout = plan_genesis(seed, &items, value_bytes as u32, None)?;
    println!("rows: {} x {} bytes", layout.geometry.row_count(), layout.geometry.row_bytes());
    let mut rows = vec![Vec::new(); layout.geometry.row_count()];
    for index in 0..record_count {
        rows[layout.directory.locate_variable_time(generate_key(index).as_bytes()) as usize].push(index);
    }
    let mut builder = store.create_table_builder()?;
    for indices in rows {
        let records: Vec<_> = indices.into_iter().map(|index| generate_record(index, value_bytes)).collect();
        builder.push_row(&encode_row(records.iter().map(Record::to_ref)))?;
    }
    let state =
        TableState::create_genesis(TABLE_ID, layout.geometry, layout.size, layout.directory, builder.get_leaves())?;
    let manifest = SignedManifest::sign(state.manifest().clone(), &get_signing_key());
    store.install(builder.finish(manifest, state.directory().clone())?)?;
    let (view, mut planner) = (store.get_view()?, Planner::new(state.manifest(), state.directory()));
    for row_index in 0..view.get_directory().row_count() {
        planner.add_row(&view.read_row(row_index)?)?;
    }
    Ok(planner)
}

/// Returns the duration of [`Store::append`]. Each edit has its own request id.
fn append_edits(store: &Store, planner: &mut Planner, edits: Vec<Edit>) -> Result<Duration> {
    let (view, deadline) = (store.get_view()?, Instant::now() + VERSION_INTERVAL);
    let head = view.get_manifest().get_unverified();
    let requests: Vec<_> = (head.request_count..).take(edits.len()).map(create_request).collect();
    let read_row = |row_index| Ok(view.read_row(row_index)?);
    let mut plan = planner.start_plan(&read_row);
    plan.add_request(edits)?;
    let change = plan.finish()?;
    let manifest = store.prepare_version(head.version + 1, &change, &requests)?.manifest;
    let manifest = SignedManifest::sign(manifest, &get_signing_key());
    let record =
        VersionRecord { manifest, directory_diff: change.directory_diff, row_patches: change.row_patches, requests };
    let started_at = Instant::now();
    let transition = store.append(&record)?;
    let latency = started_at.elapsed();
    planner.apply(&transition)?;
    thread::sleep(deadline.saturating_duration_since(Instant::now()));
    Ok(latency)
}

fn read_all_rows(store: &Store) -> Result<()> {
    let view = store.get_view()?;
    Ok((0..view.get_directory().row_count()).try_for_each(|row_index| view.read_row(row_index).map(drop))?)
}

fn measure_step<T>(name: &str, step: impl FnOnce() -> Result<T>) -> Result<T> {
    let (started_at, initial_bytes) = (Instant::now(), read_written_bytes()?);
    let output = step()?;
    let written_megabytes = (read_written_bytes()? - initial_bytes) as f64 / 1e6;
    println!("{name}: {:.2?}, {written_megabytes:.1} MB written", started_at.elapsed());
    Ok(output)
}

/// Returns the bytes that this process has passed to write calls.
fn read_written_bytes() -> Result<u64> {
    let counters = fs::read_to_string("/proc/self/io")?;
    Ok(counters.lines().find_map(|line| line.strip_prefix("wchar: ")).context("no wchar counter")?.parse()?)
}

fn sum_allocated_bytes(path: &Path) -> Result<u64> {
    if path.is_dir() {
        fs::read_dir(path)?.map(|entry| sum_allocated_bytes(&entry?.path())).sum()
    } else {
        // Compaction may have renamed the file.
        Ok(path.metadata().map_or(0, |metadata| metadata.blocks() * 512))
    }
}
