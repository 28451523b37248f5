//! Building version 1 of a table, offline.

use std::sync::mpsc;

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;
use tpir_placement::{Item, plan_genesis};
use tpir_protocol::deployment::Deployment;
use tpir_search::{MAX_INDEX_VALUE_BYTES, build_index};
use tpir_store::{Store, TableBuilder};
use tpir_table::{
    DEFAULT_MAX_VALUE_BYTES, Hash, MAX_VALUE_BYTES, Manifest, Record, SignedManifest, TableState, encode_row,
};

use crate::config::Config;
use crate::credentials::Credential;
use crate::first_start::mark_new_table;

/// The size of the rows that are encoded in parallel while the previous ones are written.
const BATCH_BYTES: usize = 32 << 20;

#[derive(Clone, Default)]
pub struct TableOptions {
    /// By default 4 KiB or the largest value, whichever is more.
    pub max_value_bytes: Option<u32>,
    /// Overrides the automatic row width.
    pub row_bytes: Option<u32>,
    /// The credentials that are valid from the start.
    pub editor_tokens: Vec<String>,
}

/// A record without its value.
struct RecordSummary {
    item: Item,
    key: Vec<u8>,
    title: Option<String>,
    value_bytes: u32,
}

/// Builds and signs a new table in the empty data directory of one replica. The other replicas copy it. Blocks.
///
/// `read_record` is called twice for each index below `record_count`, so values are not held in memory. Keys must be
/// distinct.
pub fn create_table(
    config: &Config,
    options: &TableOptions,
    record_count: usize,
    read_record: impl Fn(usize) -> Result<Record> + Sync,
) -> Result<Manifest> {
    let deployment: Deployment = tpir_net::load_toml(&config.node.deployment_file)?;
    config.validate(&deployment)?;
    let signing_key = config.load_signing_key(&deployment)?;
    let value_limit = options.max_value_bytes.unwrap_or(MAX_VALUE_BYTES);
    ensure!(
        (MAX_INDEX_VALUE_BYTES as u32..=MAX_VALUE_BYTES).contains(&value_limit),
        "max_value_bytes is {value_limit}; expected {MAX_INDEX_VALUE_BYTES} to {MAX_VALUE_BYTES}"
    );
    initialize_data_directory(config)?;
    let store = Store::open(&config.data_directory, deployment.publisher_key, deployment.table_id)?;

    let seed: Hash = rand::random();
    let summarize = |record| summarize_record(record, &seed, value_limit);
    let mut summaries: Vec<_> = (0..record_count)
        .into_par_iter()
        .map(|index| read_record(index).and_then(summarize).with_context(|| format!("invalid record at index {index}")))
        .collect::<Result<_>>()?;
    let system_records = build_system_records(&mut summaries, &options.editor_tokens)?;
    for record in &system_records {
        summaries.push(summarize(record.clone())?);
    }

    let largest_value_bytes = summaries.iter().map(|summary| summary.value_bytes).max().unwrap_or(0);
    let max_value_bytes = options.max_value_bytes.unwrap_or(largest_value_bytes.max(DEFAULT_MAX_VALUE_BYTES));
    let items: Vec<Item> = summaries.iter().map(|summary| summary.item).collect();
    let layout = plan_genesis(seed, &items, max_value_bytes, options.row_bytes)?;
    config.edits.check_table_bytes(layout.geometry.matrix_bytes())?;
    let row_indices: Vec<u32> =
        summaries.into_par_iter().map(|summary| layout.directory.locate_variable_time(&summary.key)).collect();
    let mut rows = vec![Vec::new(); layout.geometry.row_count()];
    for (record_index, row_index) in row_indices.into_iter().enumerate() {
        rows[row_index as usize].push(record_index);
    }

    let mut builder = store.create_table_builder()?;
    write_rows(&mut builder, &rows, layout.geometry.row_bytes(), |index| match index.checked_sub(record_count) {
        Some(system_index) => Ok(system_records[system_index].clone()),
        None => read_record(index),
    })?;
    let leaves = builder.get_leaves();
    let state =
        TableState::create_genesis(deployment.table_id, layout.geometry, layout.size, layout.directory, leaves)?;
    let manifest = SignedManifest::sign(state.manifest().clone(), &signing_key);
    store.install(builder.finish(manifest, state.directory().clone())?)?;
    mark_new_table(&store, &config.data_directory)?;
    Ok(state.manifest().clone())
}

/// Creates an empty data directory, from which the replica copies the table when it starts.
pub fn initialize_data_directory(config: &Config) -> Result<()> {
    let directory = &config.data_directory;
    std::fs::create_dir_all(directory).with_context(|| format!("cannot create {}", directory.display()))?;
    for entry in directory.read_dir()? {
        // mkfs creates `lost+found` at the root of an ext4 volume.
        let name = entry?.file_name();
        ensure!(name == "lost+found", "data directory {} is not empty: it holds {name:?}", directory.display());
    }
    Ok(())
}

fn summarize_record(record: Record, seed: &Hash, max_value_bytes: u32) -> Result<RecordSummary> {
    record.validate(max_value_bytes)?;
    let item = Item::from_record(seed, record.to_ref());
    Ok(RecordSummary { item, key: record.key, title: record.title, value_bytes: record.value.len() as u32 })
}

/// Returns the search index and the credentials. Takes the titles out of `summaries`.
fn build_system_records(summaries: &mut [RecordSummary], editor_tokens: &[String]) -> Result<Vec<Record>> {
    let titles =
        summaries.iter_mut().filter_map(|summary| summary.title.take().map(|title| (summary.key.clone(), title)));
    let index = build_index(titles)?.into_iter().map(|page| Record { key: page.key, title: None, value: page.value });
    index.map(Ok).chain(editor_tokens.iter().map(|token| Ok(Credential::from_token(token)?.to_record()))).collect()
}

/// `rows` holds the record indices of each row.
fn write_rows(
    builder: &mut TableBuilder,
    rows: &[Vec<usize>],
    row_bytes: usize,
    read_record: impl Fn(usize) -> Result<Record> + Sync,
) -> Result<()> {
    let build_row = |record_indices: &Vec<usize>| {
        let records: Vec<Record> = record_indices.iter().map(|&index| read_record(index)).collect::<Result<_>>()?;
        let row = encode_row(records.iter().map(Record::to_ref));
        ensure!(tpir_table::decode_row(&row).is_ok(), "two records have the same key");
        ensure!(row.len() <= row_bytes, "the input changed while it was read");
        Ok(row)
    };
    let batch_row_count = BATCH_BYTES.div_ceil(row_bytes);
    let mut batches = rows.chunks(batch_row_count).map(|batch| batch.par_iter().map(build_row).collect());
    std::thread::scope(|scope| {
        let (sender, receiver) = mpsc::sync_channel::<Result<Vec<Vec<u8>>>>(1);
        scope.spawn(move || batches.try_for_each(|batch| sender.send(batch)));
        receiver.iter().try_for_each(|batch| Ok(batch?.iter().try_for_each(|row| builder.push_row(row))?))
    })
}
