//! Reads a trace and the table file that it starts from.

use std::collections::HashMap;
use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use tpir_protocol::edit::Operation;

use crate::history::Digest;

const MAX_TIME_MS: f64 = 1e9;

/// Both lists are in time order.
pub struct Trace {
    pub(super) lookups: Vec<TraceLookup>,
    /// Scheduled time and operation.
    pub(super) edits: Vec<(u64, Operation)>,
    pub(super) client_count: usize,
    /// The records of the table file, if one was given.
    pub(super) table: Option<HashMap<String, Digest>>,
}

pub(super) struct TraceLookup {
    pub scheduled_us: u64,
    pub client_index: usize,
    pub key: String,
}

#[derive(Deserialize)]
struct TraceLine {
    at_ms: f64,
    op: OperationKind,
    client: Option<serde_json::Value>,
    #[serde(flatten)]
    record: RecordLine,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum OperationKind {
    Get,
    Put,
    Delete,
}

#[derive(Deserialize)]
struct RecordLine {
    key: String,
    value: Option<String>,
    value_base64: Option<String>,
}

impl Trace {
    pub fn load(trace_path: &Path, table_path: Option<&Path>) -> Result<Self> {
        let (mut lookups, mut edits, mut client_indices) = (Vec::new(), Vec::new(), HashMap::new());
        read_json_lines(trace_path, |TraceLine { at_ms, op, client, record }| {
            ensure!((0.0..=MAX_TIME_MS).contains(&at_ms), "at_ms must be from 0 to {MAX_TIME_MS}, got {at_ms}");
            let scheduled_us = (at_ms * 1e3) as u64;
            match op {
                OperationKind::Get => {
                    let (id, next_index) = (client.context("get requires client")?.to_string(), client_indices.len());
                    let client_index = *client_indices.entry(id).or_insert(next_index);
                    lookups.push(TraceLookup { scheduled_us, client_index, key: record.key });
                }
                OperationKind::Put => {
                    edits.push((scheduled_us, Operation::put(&record.key, None, record.decode_value()?)))
                }
                OperationKind::Delete => edits.push((scheduled_us, Operation::delete(record.key))),
            }
            Ok(())
        })?;
        lookups.sort_by_key(|lookup| lookup.scheduled_us);
        edits.sort_by_key(|&(scheduled_us, _)| scheduled_us);
        Ok(Self { lookups, edits, client_count: client_indices.len(), table: table_path.map(load_table).transpose()? })
    }
}

impl RecordLine {
    fn decode_value(&self) -> Result<Vec<u8>> {
        match (&self.value, &self.value_base64) {
            (Some(text), None) => Ok(text.as_bytes().to_vec()),
            (None, Some(encoded)) => BASE64.decode(encoded).context("invalid value_base64"),
            _ => bail!("exactly one of value and value_base64 is required"),
        }
    }
}

pub(super) fn load_table(path: &Path) -> Result<HashMap<String, Digest>> {
    let mut contents = HashMap::new();
    read_json_lines(path, |record: RecordLine| {
        let digest = Digest::from_value(&record.decode_value()?);
        contents.insert(record.key, digest);
        Ok(())
    })?;
    Ok(contents)
}

fn read_json_lines<T: DeserializeOwned>(path: &Path, mut handle_line: impl FnMut(T) -> Result<()>) -> Result<()> {
    let file = File::open(path).with_context(|| format!("cannot read {}", path.display()))?;
    for (text, line_number) in BufReader::new(file).lines().zip(1u64..) {
        let parse_line = || match text?.trim_start_matches('\u{feff}').trim() {
            "" => Ok(()),
            text => handle_line(serde_json::from_str(text)?),
        };
        parse_line().with_context(|| format!("{}, line {line_number}", path.display()))?;
    }
    Ok(())
}
