//! `tpir table create`: building a new table offline.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use tpir_editor::{TableFile, TableFileArgs};
use tpir_protocol::deployment::EditorConfig;
use tpir_publisher::{Config, TableOptions, create_table};
use tpir_table::{MAX_VALUE_BYTES, Manifest, synthetic};

/// The content of a new table. Without `import` and `synthetic`, the table is empty.
#[derive(clap::Args)]
#[command(about = None, long_about = None)]
pub struct TableSource {
    /// A CSV, TSV or JSON Lines file with the records.
    #[arg(long, value_name = "FILE", conflicts_with = "synthetic")]
    pub import: Option<PathBuf>,
    /// Generate COUNT records of BYTES bytes, with the keys key-0, key-1 and so on. Example: 1000000x1024.
    #[arg(long, value_name = "COUNTxBYTES", value_parser = parse_synthetic_size)]
    pub synthetic: Option<SyntheticSize>,
    /// The limit on a value [default: 4096 or the largest value, whichever is more].
    #[arg(long, value_name = "BYTES")]
    max_value_bytes: Option<u32>,
    /// The row width. Wider rows lower a lookup's upload and raise its download [default: automatic].
    #[arg(long, value_name = "BYTES")]
    row_bytes: Option<u32>,
    #[command(flatten)]
    file_options: TableFileArgs,
}

#[derive(Clone, Copy, Default)]
pub struct SyntheticSize {
    record_count: u32,
    value_bytes: u32,
}

impl TableSource {
    pub fn create_table(&self, config: &Config, editor_tokens: Vec<String>) -> Result<Manifest> {
        let options = TableOptions { max_value_bytes: self.max_value_bytes, row_bytes: self.row_bytes, editor_tokens };
        let Some(path) = &self.import else {
            let SyntheticSize { record_count, value_bytes } = self.synthetic.unwrap_or_default();
            let size = tpir_table::TableSize::from_uniform_records(record_count.into(), 0, value_bytes);
            config.edits.check_table_bytes(size.record_bytes)?;
            let generate_record = |index| Ok(synthetic::generate_record(index as u64, value_bytes as usize));
            return create_table(config, &options, record_count as usize, generate_record);
        };
        let file = TableFile::open(path, &self.file_options)?;
        eprintln!("{}", file.describe_mapping());
        let mut locations = Vec::new();
        let summary =
            file.scan(self.max_value_bytes.unwrap_or(MAX_VALUE_BYTES), |location, _| locations.push(location))?;
        summary.warnings.iter().for_each(|warning| eprintln!("warning: {warning}"));
        create_table(config, &options, locations.len(), |index| file.read_record(locations[index]))
    }
}

fn parse_synthetic_size(text: &str) -> Result<SyntheticSize> {
    /// Layout takes about 200 bytes of memory for each record.
    const MAX_RECORD_COUNT: u32 = 100_000_000;
    let (count, bytes) = text.split_once(['x', 'X']).context("expected COUNTxBYTES, for example 1000000x1024")?;
    let record_count = count.parse().ok().filter(|&count| count <= MAX_RECORD_COUNT);
    let record_count =
        record_count.with_context(|| format!("COUNT must be an integer from 0 to {MAX_RECORD_COUNT}"))?;
    let value_bytes = bytes.parse().unwrap_or(u32::MAX);
    ensure!(value_bytes <= MAX_VALUE_BYTES, "BYTES must be an integer from 0 to {MAX_VALUE_BYTES}");
    Ok(SyntheticSize { record_count, value_bytes })
}
