//! Faults of a mirror's or publisher's disk.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use rand::RngExt;
use rand::seq::IteratorRandom;
use rustix::process::{Resource, Rlimit, Signal, prlimit};
use tokio::task::block_in_place;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tpir_deploy::Role;
use tpir_deploy::file_names::EDITOR_CONFIG;
use tpir_server_runtime::RootState;
use tpir_store::Store;

use super::Injector;
use super::power_loss::mark_files_durable;
use super::state_files::{list_paths, read_files, read_state_files};
use crate::cluster::network::{Effect, Rule};
use crate::cluster::{NodeProcess, Shape, TestCluster};
use crate::random::SeededRng;

/// Slow enough that a small table's snapshot is still arriving when the harness notices its staging directory.
const SNAPSHOT_BYTES_PER_SECOND: u32 = 200_000;
const SNAPSHOT_START_TIMEOUT: Duration = Duration::from_secs(60);
const RESTART_INTERVAL: Duration = Duration::from_millis(1500);
const EXIT_TIMEOUT: Duration = Duration::from_secs(30);
const HISTORY_FILE: &str = "history.redb";
const FOREIGN_EDIT_COUNT: usize = 20;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum DiskFault {
    /// The node runs on, then restarts from a copy of its data directory taken at the start of the fault.
    Old,
    /// Like `Old`, but the copy includes the high-water mark.
    OldMachine,
    /// Like `OldMachine`, but the mark still passes for the original, as after a rollback of the block device.
    OldBlocks,
    Empty,
    /// Like `Empty`, but the high-water mark is lost too.
    EmptyMachine,
    /// A publisher starts on a new machine with a second `tpir table create`. It may exit, and restarts empty.
    SecondTable,
    /// Every write fails. The node may exit, and restarts with a working disk at the end.
    Full,
    /// Bits flip while the node runs. It may exit, and restarts on the damaged disk at the end.
    FlippedBits,
    /// The node starts on an empty disk and is killed while it installs the snapshot.
    CrashDuringInstall,
    /// A publisher runs on an empty disk, then restarts with the data directory that it had at the start of the fault.
    EarlierGroup,
    /// A follower runs on a new machine with the leader's `replica_index`. It restarts whenever it exits, and empty at the end.
    LeaderIndex,
    /// A publisher restarts with the history file of another cluster. It must exit, and the owner then deletes the file.
    ForeignHistory,
}

pub async fn inject_fault(
    &Injector { cluster, leader_index }: &Injector<'_>,
    node_index: usize,
    fault: DiskFault,
    duration: Duration,
    mut rng: SeededRng,
) -> Result<()> {
    let node = &cluster.nodes[node_index];
    let directory = node.get_data_directory()?;
    node.check_running()?;
    match fault {
        DiskFault::Old | DiskFault::OldMachine | DiskFault::OldBlocks => {
            // Nodes with the same span must stop together, or a restored one catches up from one that is still intact.
            let restore_time = Instant::now() + duration;
            node.stop(Signal::KILL).await?;
            let mut files = block_in_place(|| read_state_files(node))?;
            let root_file = node.get_root_document_file()?;
            files.retain(|(path, _)| match fault {
                DiskFault::Old => path.starts_with(directory),
                _ => node.layout.role == Role::Mirror || *path != root_file,
            });
            node.start()?;
            sleep_until(restore_time).await;
            node.stop(Signal::KILL).await?;
            if fault != DiskFault::Old {
                erase_root_document(node)?;
            }
            block_in_place(|| {
                replace_files(directory, files)?;
                if fault == DiskFault::OldBlocks {
                    complete_high_water_mark(node)?;
                }
                mark_files_durable(node)
            })?;
        }
        DiskFault::Empty | DiskFault::EmptyMachine => {
            erase_disk(node, fault == DiskFault::EmptyMachine).await?;
            sleep(duration / 4).await;
        }
        DiskFault::SecondTable => {
            erase_disk(node, true).await?;
            cluster.run_command(&["table", "create", "--synthetic=100x100"], &node.layout.get_config_file()).await?;
            node.start()?;
            sleep(duration).await;
            erase_disk(node, true).await?;
        }
        DiskFault::Full => {
            prlimit(Some(node.get_pid()?), Resource::Fsize, Rlimit { current: Some(0), maximum: Some(0) })?;
            sleep(duration).await;
            node.kill_if_running().await?;
        }
        DiskFault::FlippedBits => {
            block_in_place(|| flip_bits(cluster, directory, &mut rng))?;
            sleep(duration).await;
            node.kill_if_running().await?;
        }
        DiskFault::CrashDuringInstall => {
            erase_disk(node, false).await?;
            let (sources, effect) = ((0..cluster.nodes.len()).collect(), Effect::Throttle(SNAPSHOT_BYTES_PER_SECOND));
            let _rule = cluster.network.add_rule(Rule { sources, targets: vec![node_index], effect });
            node.start()?;
            timeout(SNAPSHOT_START_TIMEOUT, wait_for_staging(directory)).await.context("no snapshot was staged")?;
            sleep(Duration::from_millis(rng.random_range(0..1000))).await;
            node.stop(Signal::KILL).await?;
        }
        DiskFault::EarlierGroup => {
            node.stop(Signal::KILL).await?;
            let files = block_in_place(|| read_files(directory));
            erase_disk(node, false).await?;
            node.start()?;
            sleep(duration).await;
            node.stop(Signal::KILL).await?;
            block_in_place(|| replace_files(directory, files).and_then(|()| mark_files_durable(node)))?;
        }
        DiskFault::LeaderIndex => {
            let config_file = node.layout.get_config_file();
            let config_text = fs::read_to_string(&config_file)?;
            let mut config: toml::Table = config_text.parse()?;
            config.insert("replica_index".into(), i64::try_from(leader_index)?.into());
            fs::write(&config_file, config.to_string())?;
            for _ in 0..duration.div_duration_f64(2 * RESTART_INTERVAL) as usize {
                erase_disk(node, true).await?;
                for _ in 0..2 {
                    if node.check_running().is_err() {
                        node.kill_if_running().await?;
                        node.start()?;
                    }
                    sleep(RESTART_INTERVAL).await;
                }
            }
            erase_disk(node, true).await?;
            fs::write(config_file, config_text)?;
        }
        DiskFault::ForeignHistory => {
            let history = create_foreign_history(cluster).await?;
            node.stop(Signal::KILL).await?;
            fs::write(directory.join(HISTORY_FILE), history)?;
            node.start()?;
            let exit = async {
                while node.check_running().is_ok() {
                    sleep(Duration::from_millis(50)).await;
                }
            };
            timeout(EXIT_TIMEOUT, exit).await.context("the publisher has accepted another table's history")?;
            node.kill_if_running().await?;
            fs::remove_file(directory.join(HISTORY_FILE))?;
        }
    }
    node.start()
}

/// Starts a second cluster, edits it, and returns the content of its leader's history file.
async fn create_foreign_history(cluster: &TestCluster) -> Result<Vec<u8>> {
    let directory = tempfile::tempdir_in(&cluster.layout.directory)?;
    let shape =
        Shape { record_count: 100, value_bytes: 64, is_text: false, shard_count: 1, replica_count: 1, kernel: None };
    let other = TestCluster::create(&cluster.executable, directory.path(), shape, 0).await?;
    other.start(&[]).await?;
    for index in 0..FOREIGN_EDIT_COUNT {
        let key = format!("key-{index}");
        other.run_command(&["put", &key, "--value", "foreign"], &directory.path().join(EDITOR_CONFIG)).await?;
    }
    let leader = &other.nodes[other.wait_until_recovered().await?];
    other.stop().await?;
    Ok(fs::read(leader.get_data_directory()?.join(HISTORY_FILE))?)
}

pub(super) async fn erase_disk(node: &NodeProcess, erases_high_water_mark: bool) -> Result<()> {
    node.kill_if_running().await?;
    block_in_place(|| {
        if erases_high_water_mark {
            fs::remove_file(node.get_high_water_mark_file()?)?;
            erase_root_document(node)?;
        }
        fs::remove_dir_all(node.get_data_directory()?)?;
        node.config.initialize_data_directory()?;
        mark_files_durable(node)
    })
}

fn complete_high_water_mark(node: &NodeProcess) -> Result<()> {
    let deployment = tpir_files::load_toml(&node.config.get_node_config().deployment_file)?;
    let verifier = RootState::load_verifier(&deployment, node.get_root_document_file()?)?;
    let store = Store::open(node.get_data_directory()?, verifier)?;
    Ok(store.with_high_water_mark(&node.get_high_water_mark_file()?)?.complete_high_water_mark()?)
}

/// A mirror must learn the document again. A publisher keeps it, because it cannot start with a newer signing key.
fn erase_root_document(node: &NodeProcess) -> Result<()> {
    let path = node.get_root_document_file()?;
    if node.layout.role == Role::Mirror && path.exists() {
        fs::remove_file(path)?;
    }
    Ok(())
}

/// Flips one bit in up to eight non-zero bytes of each file. Zero bytes are mostly unused space.
fn flip_bits(cluster: &TestCluster, directory: &Path, rng: &mut SeededRng) -> Result<()> {
    for (path, bytes) in read_files(directory) {
        let Ok(file) = fs::File::options().write(true).open(&path) else { continue };
        let flip_count = rng.random_range(0..=8);
        for offset in (0..bytes.len()).filter(|&offset| bytes[offset] != 0).sample(rng, flip_count) {
            file.write_all_at(&[bytes[offset] ^ 1 << rng.random_range(0..8)], offset as u64)?;
            cluster.log.write_line("harness", format_args!("flipped a bit at {offset} in {}", path.display()));
        }
    }
    Ok(())
}

async fn wait_for_staging(directory: &Path) {
    let is_staging =
        |path: &PathBuf| path.file_name().is_some_and(|name| name.as_encoded_bytes().starts_with(b"staging-"));
    while !list_paths(directory).iter().any(is_staging) {
        sleep(Duration::from_millis(10)).await;
    }
}

/// Replaces the contents of `directory` with `files`.
fn replace_files(directory: &Path, files: Vec<(PathBuf, Vec<u8>)>) -> Result<()> {
    fs::remove_dir_all(directory)?;
    fs::create_dir(directory)?;
    for (path, bytes) in files {
        fs::create_dir_all(path.parent().expect("the path is inside the directory"))?;
        fs::write(path, bytes)?;
    }
    Ok(())
}
