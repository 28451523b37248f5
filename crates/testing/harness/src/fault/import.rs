//! Imports and reverts through the real commands, which are killed and repeated. The generator uses none of their keys.

use std::fs;
use std::sync::OnceLock;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};
use tokio::time::timeout;
use tpir_client::ClientOptions;
use tpir_deploy::file_names::EDITOR_CONFIG;

use super::retry::retry_step;
use crate::cluster::{Records, TestCluster};
use crate::random::SeededRng;
use crate::step::Step;

const KEY_PREFIX: &str = "import/";
const LOOKUP_SAMPLE_COUNT: usize = 20;
const GAP_OPTION: &str = "--accept-gaps-before";

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct ImportParameters {
    pub seed: u64,
    pub record_count: usize,
    /// The age at which the first run of a command is killed.
    pub kill_delay: Duration,
}

/// The records under one prefix, and the commands that edit them.
struct Feed<'a> {
    cluster: &'a TestCluster,
    parameters: ImportParameters,
    prefix: String,
    rng: SeededRng,
    /// Outlasts the repetition of the command, which would hide a gap that only one run reports.
    gap_error: OnceLock<String>,
}

/// Adds records with one import and changes them with a second. Fails unless the table then has exactly the second
/// file's records, or if that import succeeded before `min_duration`.
pub async fn run_import(cluster: &TestCluster, parameters: ImportParameters, min_duration: Duration) -> Result<()> {
    let mut feed = Feed::new(cluster, parameters);
    let [first_records, records] = [0; 2].map(|first_index| feed.generate_records(first_index));
    feed.import_records(&format!("{:x}-first", parameters.seed), &first_records).await?;
    feed.log_step(Step::SecondImport);
    let started_at = Instant::now();
    let version = feed.import_records(&format!("{:x}-second", parameters.seed), &records).await?;
    ensure!(started_at.elapsed() >= min_duration, "the import succeeded while no mirror could receive it");
    feed.check_records(records, version).await
}

/// Reverts the second of two imports. Fails unless that restores the first, except for the records edited afterwards.
pub async fn run_revert(cluster: &TestCluster, parameters: ImportParameters) -> Result<()> {
    let mut feed = Feed::new(cluster, parameters);
    let mut expected = feed.generate_records(0);
    let version = feed.import_records(&format!("{:x}-first", parameters.seed), &expected).await?;
    // It deletes a tenth of the records, adds as many, and changes the others.
    let reverted = feed.generate_records(parameters.record_count / 10);
    // As a default id does, it shows that a loss of history in an earlier episode precedes the import.
    let import_id = tpir_protocol::history::create_import_id(version, parameters.seed);
    feed.log_step(Step::SecondImport);
    feed.import_records(&import_id, &reverted).await?;

    let keys = reverted.keys().sample(&mut feed.rng, 3);
    // A put of the import's own value is an edit too.
    for (key, value) in keys.iter().zip([Some("corrected"), Some(&*reverted[keys[1]]), None]) {
        let arguments = value.map_or(vec!["delete", key], |value| vec!["put", key, "--value", value]);
        feed.run_until_success(&arguments).await?;
        match value {
            Some(value) => expected.insert(key.to_string(), value.into()),
            None => expected.remove(*key),
        };
    }
    feed.log_step(Step::Revert);
    let version = feed.interrupt_and_repeat(&["revert", &import_id]).await?;
    feed.check_records(expected, version).await
}

/// Fails unless the publisher holds exactly the records that the imports and reverts so far have left.
pub async fn audit_imported_records(cluster: &TestCluster) -> Result<()> {
    let config_file = cluster.layout.directory.join(EDITOR_CONFIG);
    let export = retry_step(|| cluster.run_command(&["export", "--prefix", KEY_PREFIX], &config_file)).await?;
    let mut actual = Records::new();
    for line in export.lines() {
        let record: Value = serde_json::from_str(line)?;
        let [key, value] = ["key", "value"].map(|field| record[field].as_str().unwrap_or_default().to_owned());
        actual.insert(key, value);
    }
    let expected = cluster.imported_records.lock();
    match expected.keys().chain(actual.keys()).find(|&key| expected.get(key) != actual.get(key)) {
        Some(key) => bail!("the imported {key} is {:?}, expected {:?}", actual.get(key), expected.get(key)),
        None => Ok(()),
    }
}

impl<'a> Feed<'a> {
    fn new(cluster: &'a TestCluster, parameters: ImportParameters) -> Self {
        let prefix = format!("{KEY_PREFIX}{:x}/", parameters.seed);
        Self { cluster, parameters, prefix, rng: SeededRng::seed_from_u64(parameters.seed), gap_error: OnceLock::new() }
    }

    fn log_step(&self, step: Step) {
        self.cluster.log.write_line("harness", step.get_log_pattern());
    }

    /// All values have one length, so an import that only changes them need not wait for the table to grow.
    fn generate_records(&mut self, first_index: usize) -> Records {
        let indices = first_index..first_index + self.parameters.record_count;
        indices
            .map(|index| (format!("{}{index}", self.prefix), format!("{:020} mg", self.rng.random::<u64>())))
            .collect()
    }

    async fn import_records(&self, import_id: &str, records: &Records) -> Result<u64> {
        let file_name = format!("{import_id}.jsonl");
        let lines = records.iter().map(|(key, value)| format!("{}\n", json!({ "key": key, "value": value })));
        fs::write(self.cluster.layout.directory.join(&file_name), String::from_iter(lines))?;
        let arguments = ["import", &file_name, "--import-id", import_id, "--prefix", &self.prefix, "--delete-missing"];
        self.interrupt_and_repeat(&arguments).await
    }

    /// Returns the version that the repeated command prints.
    async fn interrupt_and_repeat(&self, arguments: &[&str]) -> Result<u64> {
        if timeout(self.parameters.kill_delay, self.run_editor_command(arguments)).await.is_err() {
            self.cluster.log.write_line("harness", format_args!("killed tpir {}", arguments[0]));
        }
        self.run_until_success(arguments).await
    }

    async fn run_until_success(&self, arguments: &[&str]) -> Result<u64> {
        let report: Value = serde_json::from_str(&retry_step(|| self.run_editor_command(arguments)).await?)?;
        if let Some(error) = self.gap_error.get() {
            bail!("{error}");
        }
        report["version"].as_u64().with_context(|| format!("{report} has no version"))
    }

    /// As the runbook advises after a loss of history, repeats a refused import with the [`GAP_OPTION`] that it names.
    /// Records an error if no fault explains that gap.
    async fn run_editor_command(&self, arguments: &[&str]) -> Result<String> {
        let result = self.run_logged_command(arguments).await;
        let message = result.as_ref().err().map(ToString::to_string).unwrap_or_default();
        let Some(version) = message.split_whitespace().skip_while(|&word| word != GAP_OPTION).nth(1) else {
            return result;
        };
        let max_version = *self.cluster.max_gap_end_version.lock();
        if version.parse::<u64>()? > max_version {
            self.gap_error.get_or_init(|| format!("no fault explains a gap after version {max_version}: {message}"));
        }
        self.run_logged_command(&[arguments, &[GAP_OPTION, version]].concat()).await
    }

    async fn run_logged_command(&self, arguments: &[&str]) -> Result<String> {
        let config_file = self.cluster.layout.directory.join(EDITOR_CONFIG);
        let result = self.cluster.run_command(&[arguments, &["--json"]].concat(), &config_file).await;
        self.cluster.log.write_line("harness", format_args!("tpir {}: {result:?}", arguments[0]));
        result
    }

    /// Compares `expected` with the publisher's records, and a sample of it with lookups at `version` or later.
    async fn check_records(&mut self, expected: Records, version: u64) -> Result<()> {
        let client = self.cluster.create_reader(ClientOptions::default())?;
        for (key, value) in expected.iter().sample(&mut self.rng, LOOKUP_SAMPLE_COUNT) {
            let outcome = client.get_with_min_version(key, version).await?;
            let is_equal = outcome.record().is_some_and(|record| record.value == value.as_bytes());
            ensure!(is_equal, "a lookup at version {} lacks the imported value of {key}", outcome.version());
        }
        self.cluster.imported_records.lock().extend(expected);
        audit_imported_records(self.cluster).await
    }
}
