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
use tpir_fixtures::table::{TestTable, create_put, create_request, get_verifier};
use tpir_store::Store;
use tpir_table::synthetic::{generate_key, generate_value};
use tpir_table::{MatrixId, Record, VersionRecord};

const VERSION_INTERVAL: Duration = Duration::from_millis(200);

fn main() -> Result<()> {
    let numbers: Vec<u64> = std::env::args().skip(2).map(|argument| argument.parse()).collect::<Result<_, _>>()?;
    let (Some(path), &[record_count, value_bytes, edit_count, version_count]) = (std::env::args().nth(1), &numbers[..])
    else {
        bail!("usage: store_benchmark DIRECTORY RECORD_COUNT VALUE_BYTES EDITS_PER_VERSION VERSION_COUNT");
    };
    let (directory, copy_directory) = (TempDir::new_in(&path)?, TempDir::new_in(&path)?);
    let open_store = |directory: &TempDir| Ok(Store::open(directory.path(), get_verifier())?);
    let store = open_store(&directory)?;
    let records =
        (0..record_count).map(|index| tpir_table::synthetic::generate_record(index, value_bytes as usize)).collect();
    let mut table = TestTable::from_records(&tpir_table::PerMatrix { records, index: Vec::new() }, Default::default());
    measure_step("create", || Ok(store.install(table.stage_table(&store))?))?;
    println!("disk: {} MB", sum_allocated_bytes(directory.path())? / 1_000_000);
    measure_step("read all rows", || read_all_rows(&store))?;

    let mut rng = StdRng::seed_from_u64(1);
    let mut create_edit = || {
        let key = generate_key(rng.random_range(0..record_count)).into_bytes();
        create_put(&Record::new(key, generate_value(rng.random(), value_bytes as usize)))
    };
    let mut latencies: Vec<_> = measure_step("edit", || {
        let mut append_next = || {
            // Each edit has its own request id.
            let requests =
                (table.state.manifest().request_count..).take(edit_count as usize).map(create_request).collect();
            append_version(&store, &table.apply_requests((0..edit_count).map(|_| create_edit()), requests))
        };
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

/// Returns the duration of [`Store::append`], after waiting for the rest of the version interval.
fn append_version(store: &Store, record: &VersionRecord) -> Result<Duration> {
    let started_at = Instant::now();
    store.append(record)?;
    let latency = started_at.elapsed();
    thread::sleep(VERSION_INTERVAL.saturating_sub(latency));
    Ok(latency)
}

fn read_all_rows(store: &Store) -> Result<()> {
    let view = store.get_view()?;
    let mut row_indices = 0..view.get_metadata().records.directory.row_count();
    Ok(row_indices.try_for_each(|row_index| view.read_row(MatrixId::Records, row_index).map(drop))?)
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
