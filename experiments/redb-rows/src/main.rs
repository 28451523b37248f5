//! The rejected store design of journal/storage.md: whole rows as redb values, rewritten by each edit.
//!
//! It does no hashing or validation and keeps no log, so its figures are lower bounds.
//! Usage: redb-rows FILE ROW_COUNT ROW_BYTES CHUNK_BYTES ROWS_PER_VERSION VERSION_COUNT

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use redb::{Database, TableDefinition};

const ROWS: TableDefinition<(u32, u32), &[u8]> = TableDefinition::new("rows");

fn main() -> Result<()> {
    let numbers: Vec<usize> = std::env::args().skip(2).map(|argument| argument.parse()).collect::<Result<_, _>>()?;
    let (Some(path), &[row_count, row_bytes, chunk_bytes, edit_count, version_count]) =
        (std::env::args().nth(1), &numbers[..])
    else {
        bail!("usage: redb-rows FILE ROW_COUNT ROW_BYTES CHUNK_BYTES ROWS_PER_VERSION VERSION_COUNT");
    };
    fs::File::create_new(&path)?;
    let database = Database::builder().set_cache_size(16 << 20).create(&path)?;
    let mut rng = StdRng::seed_from_u64(1);
    let row: Vec<u8> = (0..row_bytes).map(|_| rng.random()).collect();
    let write_rows = |row_indices: Vec<usize>| -> Result<Duration> {
        let started_at = Instant::now();
        let mut transaction = database.begin_write()?;
        transaction.set_quick_repair(true);
        let mut table = transaction.open_table(ROWS)?;
        for row_index in row_indices {
            for (chunk_index, chunk) in (0..).zip(row.chunks(chunk_bytes)) {
                table.insert((row_index as u32, chunk_index), chunk)?;
            }
        }
        drop(table);
        transaction.commit()?;
        Ok(started_at.elapsed())
    };

    let duration = write_rows((0..row_count).collect())?;
    let initial_bytes = read_written_bytes()?;
    let allocated_megabytes = fs::metadata(&path)?.blocks() * 512 / 1_000_000;
    println!("create: {duration:.2?}, {} MB written, {allocated_megabytes} MB on disk", initial_bytes / 1_000_000);
    let mut latencies = Vec::new();
    for _ in 0..version_count {
        let latency = write_rows((0..edit_count).map(|_| rng.random_range(0..row_count)).collect())?;
        std::thread::sleep(Duration::from_millis(200).saturating_sub(latency));
        latencies.push(latency);
    }
    latencies.sort();
    let [median, p99] = [50, 99].map(|percent| latencies[version_count * percent / 100]);
    let written_megabytes = (read_written_bytes()? - initial_bytes) / 1_000_000;
    println!("commit: median {median:.1?}, p99 {p99:.1?}, {written_megabytes} MB written");
    Ok(fs::remove_file(path)?)
}

fn read_written_bytes() -> Result<u64> {
    let counters = fs::read_to_string("/proc/self/io")?;
    Ok(counters.lines().find_map(|line| line.strip_prefix("wchar: ")).context("no wchar counter")?.parse()?)
}
