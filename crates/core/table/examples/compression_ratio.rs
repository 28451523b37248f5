//! Prints the compression ratio and speed for the JSON Lines table on standard input.
//!
//! The dictionary is trained on the start of the table, and the figures are for the remaining records.

use std::error::Error;
use std::time::Instant;

use tpir_table::{Dictionary, Record, StoredRecord};

#[derive(serde::Deserialize)]
struct Line {
    key: String,
    title: Option<String>,
    value: String,
}

fn main() -> Result<(), Box<dyn Error>> {
    let mut records = Vec::new();
    for line in std::io::stdin().lines() {
        let Line { key, title, value } = serde_json::from_str(&line?)?;
        records.push(Record { title, ..Record::new(key, value) });
    }
    let mean_bytes = records.iter().map(|record| record.value.len()).sum::<usize>() / records.len().max(1) + 1;
    let (samples, records) = records.split_at((Dictionary::SAMPLE_BYTES / mean_bytes).min(records.len() * 3 / 4));
    let started_at = Instant::now();
    let trained = Dictionary::train(samples);
    println!("trained in {:.1?}; the download has {} bytes", started_at.elapsed(), trained.as_blob().byte_count());

    let raw_bytes: usize = records.iter().map(|record| StoredRecord::from_uncompressed(record).encoded_bytes()).sum();
    let compute_speed = |started_at: Instant| raw_bytes as f64 / 1e6 / started_at.elapsed().as_secs_f64();
    for (name, dictionary) in [("no dictionary", Dictionary::default()), ("dictionary", trained)] {
        let started_at = Instant::now();
        let stored: Vec<_> = records.iter().map(|record| dictionary.encode_record(record)).collect::<Result<_, _>>()?;
        let (encode_speed, started_at) = (compute_speed(started_at), Instant::now());
        stored.iter().try_for_each(|record| dictionary.decode_record(record.to_ref()).map(drop))?;
        let ratio = raw_bytes as f64 / stored.iter().map(StoredRecord::encoded_bytes).sum::<usize>() as f64;
        println!("{name}: {ratio:.3}x, encodes {encode_speed:.1} MB/s, decodes {:.0} MB/s", compute_speed(started_at));
    }
    Ok(())
}
