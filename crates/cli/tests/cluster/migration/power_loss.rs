//! A power loss before each step of a node's migration: the process dies, and each file reverts to its last fsync.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::ExitStatusExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use rustix::process::Signal;
use tpir_fixtures::files::read_files;
use tpir_migration::{Format1Files, Table};
use tpir_protocol::deployment::Deployment;
use tpir_store::Store;
use tpir_table::{ManifestVerifier, MatrixId};

use super::*;
use crate::fixture::ChildGuard;
use crate::fixture::get_repository_path;

/// Fewer would show that the library is not loaded.
const MIN_STEP_COUNT: usize = 20;

struct CrashingNode<'a> {
    fixture: &'a Fixture,
    name: &'a str,
    /// The node whose format 1 data this one starts with.
    source_name: &'a str,
    verifier: ManifestVerifier,
}

impl<'a> CrashingNode<'a> {
    fn new(fixture: &'a Fixture, name: &'a str, source_name: &'a str) -> Self {
        let source = get_repository_path("crates/cli/tests/cluster/migration/crash_at_step.c");
        let mut compiler = Command::new("cc");
        compiler.args(["-shared", "-fPIC", "-o"]).args([fixture.get_path("crash_at_step.so"), source]);
        assert!(compiler.status().unwrap().success());
        let deployment: Deployment = tpir_files::load_toml(&fixture.get_path("deployment.toml")).unwrap();
        Self { fixture, name, source_name, verifier: deployment.create_verifier() }
    }

    fn get_data_directory(&self) -> PathBuf {
        self.fixture.get_path(&format!("{}/data", self.name))
    }

    fn get_durable_copy(&self, path: &Path) -> PathBuf {
        self.fixture.get_path(&format!("durable/{}", path.metadata().unwrap().ino()))
    }

    /// Runs `arguments` on the node's format 1 data until the power fails before `step`, or else at its end or once
    /// `is_finished`. Returns whether `step` was reached.
    fn run_until_power_loss(&self, arguments: &str, step: usize, is_finished: impl Fn() -> bool) -> bool {
        restore_old_data(self.fixture, self.name, self.source_name);
        let _ = fs::remove_file(self.get_data_directory().with_extension("high-water-mark"));
        let durable_directory = self.fixture.get_path("durable");
        fs::create_dir(&durable_directory).unwrap();
        for (path, bytes) in read_files(&self.get_data_directory()) {
            fs::hard_link(&path, self.get_durable_copy(&path).with_extension("link")).unwrap();
            fs::write(self.get_durable_copy(&path), bytes).unwrap();
        }
        let mut command = self.fixture.create_command(arguments);
        command.env("LD_PRELOAD", self.fixture.get_path("crash_at_step.so")).stderr(Stdio::null());
        command.env("TPIR_DURABLE_DIRECTORY", &durable_directory).env("TPIR_CRASH_STEP", step.to_string());
        let (mut child, mut status) = (ChildGuard(command.spawn().unwrap()), None);
        wait_until(&format!("step {step} is reached"), || {
            status = child.0.try_wait().unwrap();
            status.is_some() || is_finished()
        });
        drop(child);
        for (path, _) in read_files(&self.get_data_directory()) {
            fs::write(&path, fs::read(self.get_durable_copy(&path)).unwrap_or_default()).unwrap();
        }
        fs::remove_dir_all(durable_directory).unwrap();
        let failure = status.filter(|status| !status.success());
        failure.inspect(|status| assert_eq!(status.signal(), Some(Signal::KILL.as_raw()), "step {step}")).is_some()
    }

    fn has_intact_old_table(&self) -> bool {
        let Some(files) = Format1Files::find(&self.get_data_directory()).unwrap() else { return false };
        files.read_heads(&self.verifier).unwrap().iter().any(|(path, _)| Table::open(path, &self.verifier).is_ok())
    }

    /// Opening the store verifies every row.
    #[track_caller]
    fn assert_has_migrated_table(&self, step: usize) {
        let view = Store::open(&self.get_data_directory(), self.verifier.clone()).and_then(|store| store.get_view());
        let record = view.and_then(|view| view.read_record(MatrixId::Records, b"unkeyed"));
        let record = record.unwrap_or_else(|error| panic!("step {step}: {error}"));
        assert_eq!(record.unwrap().value, b"last edit", "step {step}");
    }
}

#[test]
fn power_loss_while_the_table_is_built_loses_nothing() {
    let fixture = extract_old_cluster();
    // The interrupted node is the only source of the newest version.
    let other_nodes = list_durable_nodes().skip(1);
    other_nodes.for_each(|node| {
        restore_old_data(&fixture, &node, if node.starts_with('p') { "publisher-0" } else { "mirror-7" })
    });
    let (node, migrate) =
        (CrashingNode::new(&fixture, "publisher-0", "publisher-2"), fixture.format_up_command("--no-start"));
    for step in 1.. {
        let has_crashed = node.run_until_power_loss(&migrate, step, || false);
        assert!(node.has_intact_old_table(), "step {step}");
        if has_crashed {
            fixture.run_command(&migrate);
        }
        node.assert_has_migrated_table(step);
        if !has_crashed {
            assert!(step > MIN_STEP_COUNT, "{step} steps");
            break;
        }
    }
    fixture.start_cluster("");
    assert_all_records_exported(&fixture);
}

#[test]
fn power_loss_while_a_node_replaces_its_data_loses_nothing() {
    let fixture = extract_old_cluster();
    fixture.start_cluster("");
    for (role, name) in [("mirror", "mirror-1"), ("publisher", "publisher-2")] {
        fixture.stop_processes(Signal::TERM, |process| process.name == name);
        let (node, serve) = (CrashingNode::new(&fixture, name, name), format!("{role} --config {name}/config.toml"));
        for step in 1.. {
            let has_crashed = node.run_until_power_loss(&serve, step, || has_retired_old_data(&fixture, name));
            if !node.has_intact_old_table() {
                node.assert_has_migrated_table(step);
            }
            let child = fixture.spawn_node(role, name);
            assert!(!wait_for_retirement(&fixture, name), "{name}, step {step}");
            drop(child);
            node.assert_has_migrated_table(step);
            assert!(!fixture.read_file(&format!("{name}/node.log")).contains("damaged"), "{name}, step {step}");
            if !has_crashed {
                assert!(step > MIN_STEP_COUNT, "{name}: {step} steps");
                break;
            }
        }
        fixture.start_cluster("");
    }
    assert_all_records_exported(&fixture);
}
