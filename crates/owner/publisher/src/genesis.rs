//! Building version 1 of a table, offline.

use anyhow::{Context, Result, ensure};
use tpir_protocol::deployment::Deployment;
use tpir_protocol::replication::RequestBatch;
use tpir_store::Store;
use tpir_table::{
    DEFAULT_MAX_VALUE_BYTES, GENESIS_VERSION, LayoutId, MAX_VALUE_BYTES, Manifest, Record, RequestRecord, ZERO_HASH,
    chain_requests,
};

use crate::build::{RecordSource, TablePlan};
use crate::config::Config;
use crate::credentials::Credential;
use crate::first_start::mark_new_table;

#[derive(Clone, Default)]
pub struct TableOptions {
    /// By default 4 KiB or the largest value, whichever is more.
    pub max_value_bytes: Option<u32>,
    /// Overrides the automatic row width.
    pub row_bytes: Option<u32>,
    /// The credentials that are valid from the start.
    pub editor_tokens: Vec<String>,
    /// The records come from another table, whose history counts as lost.
    pub has_lost_history: bool,
    /// Makes the search index state an earlier revision, for tests of the upgrade.
    pub index_revision: Option<u8>,
}

/// Builds and signs a new table in the empty data directory of one replica. The other replicas copy it. Blocks.
///
/// `read_record` returns the record with an index below `record_count`. Keys must be distinct.
pub fn create_table(
    config: &Config,
    options: &TableOptions,
    record_count: usize,
    read_record: impl Fn(usize) -> Result<Record> + Sync,
) -> Result<Manifest> {
    let deployment: Deployment = tpir_files::load_toml(&config.node.deployment_file)?;
    config.validate(&deployment)?;
    let signer = config.load_signer(&deployment.create_verifier())?;
    let value_limit = options.max_value_bytes.unwrap_or(MAX_VALUE_BYTES);
    ensure!(
        (DEFAULT_MAX_VALUE_BYTES..=MAX_VALUE_BYTES).contains(&value_limit),
        "max_value_bytes is {value_limit}; expected {DEFAULT_MAX_VALUE_BYTES} to {MAX_VALUE_BYTES}"
    );
    initialize_data_directory(config)?;
    let store = Store::open(&config.data_directory, deployment.create_verifier())?;

    let read_valid_record = |index| {
        let record = read_record(index)?;
        record.validate(value_limit)?;
        anyhow::Ok(record)
    };
    let read_chunk = |index| {
        if index == record_count {
            return options
                .editor_tokens
                .iter()
                .map(|token| Ok(Credential::from_token(token)?.to_record(&Default::default())))
                .collect();
        }
        Ok(vec![read_valid_record(index).with_context(|| format!("invalid record at index {index}"))?])
    };
    let source = RecordSource { chunk_count: record_count + 1, read_chunk: &read_chunk };
    let plan = TablePlan::new(
        &source,
        &[],
        options.index_revision.unwrap_or(tpir_search::INDEX_REVISION),
        options.row_bytes.into(),
        &config.data_directory,
    )?;
    config.edits.check_table_bytes(plan.get_geometries().records.matrix_bytes())?;
    let max_value_bytes =
        options.max_value_bytes.unwrap_or(plan.get_largest_value_bytes().max(DEFAULT_MAX_VALUE_BYTES));
    let (mut builder, mut request_count, mut requests_hash) = (store.create_table_builder()?, 0, ZERO_HASH);
    if options.has_lost_history {
        // A request without a batch in the history is a gap.
        let requests = vec![RequestRecord { id: rand::random(), body_hash: ZERO_HASH }];
        (request_count, requests_hash) = (1, chain_requests(ZERO_HASH, GENESIS_VERSION, &requests));
        builder.push_request_batch(
            1,
            &RequestBatch { version: GENESIS_VERSION, previous_requests_hash: ZERO_HASH, requests },
        )?;
    }
    let table = plan.write_table(builder, |matrices| {
        let genesis =
            Manifest::create_genesis(deployment.table_id, LayoutId(rand::random()), max_value_bytes, matrices);
        Ok(signer.sign(Manifest { request_count, requests_hash, ..genesis })?)
    })?;
    let manifest = Manifest::clone(table.get_manifest());
    store.install(table)?;
    mark_new_table(&store, &config.data_directory)?;
    Ok(manifest)
}

/// Returns whether `manifest` is a version 1 with [`TableOptions::has_lost_history`].
pub(crate) fn is_created_from_export(manifest: &Manifest) -> bool {
    manifest.version == GENESIS_VERSION && manifest.request_count > 0
}

/// Creates an empty data directory, from which the replica copies the table when it starts.
pub fn initialize_data_directory(config: &Config) -> Result<()> {
    let directory = &config.data_directory;
    std::fs::create_dir_all(directory).with_context(|| format!("cannot create {}", directory.display()))?;
    for entry in directory.read_dir()? {
        // mkfs creates `lost+found` at the root of an ext4 volume.
        let name = entry?.file_name();
        ensure!(
            name == "lost+found",
            "data directory {} is not empty: it holds {name:?}. A replica that has run needs no `node init`",
            directory.display()
        );
    }
    Ok(())
}
