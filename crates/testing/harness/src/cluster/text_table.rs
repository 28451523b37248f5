//! A table of titled pseudo-text, which a dictionary compresses and the search index covers.

use std::io::{BufWriter, Write};

use anyhow::Result;
use rand::{RngExt, SeedableRng};
use tempfile::NamedTempFile;

use super::Shape;
use crate::random::SeededRng;

const VOCABULARY_SIZE: usize = 3000;
const TITLE_BYTES: usize = 24;

pub struct TextRecord {
    pub key: String,
    pub title: String,
    value: String,
}

/// Returns the records of `shape` as a JSON Lines file.
pub fn write_table_file(shape: Shape) -> Result<NamedTempFile> {
    let file = NamedTempFile::with_suffix(".jsonl")?;
    let mut writer = BufWriter::new(file.as_file());
    for TextRecord { key, title, value } in generate_records(shape) {
        writeln!(writer, "{}", serde_json::json!({ "key": key, "title": title, "value": value }))?;
    }
    writer.flush()?;
    drop(writer);
    Ok(file)
}

/// The values have from half to one and a half times `shape.value_bytes`.
pub fn generate_records(shape: Shape) -> Vec<TextRecord> {
    let mut rng = SeededRng::seed_from_u64(shape.record_count as u64);
    let mut create_word = |_| (0..rng.random_range(2..12)).map(|_| rng.random_range('a'..='z')).collect();
    let words: Vec<String> = (0..VOCABULARY_SIZE).map(&mut create_word).collect();
    let create_record = |index| {
        let value_bytes = shape.value_bytes / 2 + rng.random_range(..=shape.value_bytes);
        let [title, value] = [TITLE_BYTES, value_bytes].map(|min_bytes| generate_text(&words, min_bytes, &mut rng));
        TextRecord { key: format!("guide/{index}"), title, value }
    };
    (0..shape.record_count).map(create_record).collect()
}

/// The frequency of a word is inversely proportional to its index.
fn generate_text(words: &[String], min_bytes: usize, rng: &mut SeededRng) -> String {
    let mut text = String::new();
    while text.len() < min_bytes {
        text.extend([&words[(words.len() as f64).powf(rng.random()) as usize - 1], " "]);
    }
    text
}
