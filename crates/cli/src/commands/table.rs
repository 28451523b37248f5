//! `tpir table`: building a new table offline, and recovering one without every mirror.

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, bail, ensure};
use tpir_editor::{TableFile, TableFileArgs, UndeclaredMarkup};
use tpir_protocol::deployment::EditorConfig;
use tpir_publisher::{Config, TableOptions, create_table, request_recovery};
use tpir_table::{MAX_VALUE_BYTES, Manifest, MatrixManifest, synthetic};

use crate::runtime::block_on;

#[derive(clap::Subcommand)]
pub enum Arguments {
    /// Build version 1 in the empty data directory of one stopped publisher replica. The others copy it.
    Create {
        /// The replica's configuration file.
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        /// The owner's keys/editor.toml, whose token is valid from the start, for every key.
        #[arg(long = "editor-config", value_name = "FILE")]
        editor_configs: Vec<PathBuf>,
        #[command(flatten)]
        source: Box<TableSource>,
    },
    /// Rebuild the live table with a new dictionary and geometry. Lookups continue, and edits pause briefly.
    Relayout(super::relayout::Arguments),
    /// Show which mirrors the leader waits for after the publishers lost their disks, or continue without them.
    Recover {
        /// The configuration file of any publisher replica.
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        /// Continue from this version, which must be the leader's. Newer edits are lost, even acknowledged ones.
        #[arg(long, value_name = "VERSION")]
        accept_loss_after: Option<u64>,
    },
}

/// The content of a new table. Without `import` and `synthetic`, the table is empty.
#[derive(clap::Args)]
#[command(about = None, long_about = None)]
pub struct TableSource {
    /// A CSV, TSV or JSON Lines file with the records.
    #[arg(long, value_name = "FILE", conflicts_with = "synthetic")]
    pub import: Option<PathBuf>,
    /// The file is an export of another table. Later imports then treat its records as possibly corrected.
    #[arg(long, requires = "import")]
    from_export: bool,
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

pub fn run(arguments: Arguments) -> Result<ExitCode> {
    match arguments {
        Arguments::Create { config, editor_configs, source } => run_create(&config, &editor_configs, &source)?,
        Arguments::Relayout(arguments) => return super::relayout::run(arguments),
        Arguments::Recover { config, accept_loss_after } => run_recover(&config, accept_loss_after)?,
    }
    Ok(ExitCode::SUCCESS)
}

fn run_recover(config: &Path, accepted_version: Option<u64>) -> Result<()> {
    let stall = block_on(request_recovery(&tpir_files::load_settings(config)?, accepted_version))?;
    match (stall, accepted_version) {
        (None, None) => println!("no leader is waiting for mirrors"),
        (None, Some(_)) => bail!("no leader is waiting for mirrors, so nothing was overridden"),
        (Some(stall), None) => {
            println!("{stall}");
            if stall.newest_signed_version > stall.version {
                println!("{}.", tpir_protocol::replication::UNEXPLAINED_VERSION_ADVICE);
            }
            println!("Start the missing mirrors. If they are gone for good, add --accept-loss-after {}", stall.version);
        }
        (Some(stall), Some(version)) => {
            ensure!(stall.version == version, "--accept-loss-after is {version}, but {stall}");
            println!("the leader continues from version {version} as soon as five mirrors agree with it");
        }
    }
    Ok(())
}

fn run_create(config: &Path, editor_configs: &[PathBuf], source: &TableSource) -> Result<()> {
    let load_token = |path: &PathBuf| {
        let token = tpir_files::load_config::<EditorConfig>(path)?.token;
        tpir_publisher::check_first_token(&token).with_context(|| format!("cannot use {}", path.display()))?;
        Ok(token)
    };
    let editor_tokens = editor_configs.iter().map(load_token).collect::<Result<_>>()?;
    let config: Config = tpir_files::load_settings(config)?;
    if source.from_export {
        block_on(tpir_deploy::check_table_is_unused(&config.node.deployment_file))?;
    }
    let Manifest { matrices, max_value_bytes, .. } = source.create_table(&config, editor_tokens)?;
    let MatrixManifest { record_count, record_bytes, geometry, .. } = matrices.records;
    println!(
        "created version 1: {record_count} records (credentials included) in {} rows of {} bytes, \
         {:.1}% full; values may have up to {max_value_bytes} bytes",
        geometry.row_count(),
        geometry.row_bytes(),
        100.0 * record_bytes as f64 / geometry.matrix_bytes() as f64,
    );
    Ok(())
}

impl TableSource {
    pub fn create_table(&self, config: &Config, editor_tokens: Vec<String>) -> Result<Manifest> {
        let options = TableOptions {
            max_value_bytes: self.max_value_bytes,
            row_bytes: self.row_bytes,
            editor_tokens,
            has_lost_history: self.from_export,
            index_revision: None,
        };
        let Some(path) = &self.import else {
            let SyntheticSize { record_count, value_bytes } = self.synthetic.unwrap_or_default();
            let size = tpir_table::MatrixSize::from_uniform_records(record_count.into(), 0, value_bytes);
            config.edits.check_table_bytes(size.record_bytes)?;
            let generate_record = |index| Ok(synthetic::generate_record(index as u64, value_bytes as usize));
            return create_table(config, &options, record_count as usize, generate_record);
        };
        let file = TableFile::open(path, &self.file_options)?;
        eprintln!("{}", file.describe_mapping());
        let (mut locations, mut markup) = (Vec::new(), UndeclaredMarkup::default());
        let summary = file.scan(self.max_value_bytes.unwrap_or(MAX_VALUE_BYTES), |location, record| {
            locations.push(location);
            markup.add_record(&record);
        })?;
        summary.warnings.into_iter().chain(markup.list_warnings()).for_each(|warning| eprintln!("warning: {warning}"));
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
