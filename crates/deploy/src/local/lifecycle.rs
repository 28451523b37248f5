//! Starting and stopping a local cluster's processes.

use std::path::PathBuf;
use std::process::Child;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use rustix::process::Signal;

use super::{Cluster, Process};

const STOP_TIMEOUT: Duration = Duration::from_secs(15);
/// How long to wait for a process that was already running. If it was just killed, it exits in this time.
const EXIT_TIMEOUT: Duration = Duration::from_secs(3);
const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Starts the processes that are not running, and watches those that it started.
pub struct Launcher<'a> {
    cluster: &'a Cluster,
    executable: PathBuf,
    children: Vec<(&'a Process, Child)>,
    unready_processes: Vec<&'a Process>,
    created_at: Instant,
}

impl<'a> Launcher<'a> {
    pub fn new(cluster: &'a Cluster, executable: PathBuf) -> Self {
        let unready_processes = cluster.processes.iter().collect();
        Self { cluster, executable, children: Vec::new(), unready_processes, created_at: Instant::now() }
    }

    /// Starts each stopped process, at most once per launcher. An absent or empty data directory is initialised
    /// first, and the node then copies the table from the others. A process that cannot start does not block the rest.
    pub fn start_stopped_processes(&mut self) -> Result<()> {
        let mut result = Ok(());
        for process in &self.cluster.processes {
            if self.children.iter().any(|(started, _)| started.name == process.name) {
                continue;
            }
            match process.try_spawn(&self.executable) {
                Ok(None) => {}
                Ok(Some(child)) => {
                    self.children.push((process, child));
                    self.unready_processes.retain(|unready| unready.name != process.name);
                    self.unready_processes.push(process);
                }
                Err(error) => result = Err(error).with_context(|| format!("cannot start {}", process.name)),
            }
        }
        result
    }

    /// Reaps the started processes that have exited, and describes each exit.
    pub fn collect_exits(&mut self) -> Vec<String> {
        let mut exits = Vec::new();
        self.children.retain_mut(|(process, child)| {
            let Ok(Some(status)) = child.try_wait() else { return true };
            let (name, log_file) = (&process.name, process.get_log_file());
            exits.push(format!(
                "{name} ended ({status}); {} ends with: {}",
                log_file.display(),
                process.read_last_log_line()
            ));
            false
        });
        exits
    }

    /// Returns the names of the processes whose readiness is still awaited.
    pub fn find_unready_processes(&mut self) -> Vec<&'a str> {
        self.unready_processes.retain(|process| {
            let is_child = self.children.iter().any(|(started, _)| started.name == process.name);
            (is_child || self.created_at.elapsed() < EXIT_TIMEOUT) && !process.check_readiness().unwrap_or(false)
        });
        self.unready_processes.iter().map(|process| process.name.as_str()).collect()
    }
}

impl Cluster {
    /// Stops every process, paused ones included, and waits until they have exited.
    pub fn stop(&self) -> Result<()> {
        // The second signal skips the drain period.
        for signals in [&[Signal::TERM, Signal::INT, Signal::CONT][..], &[Signal::KILL]] {
            for process in &self.processes {
                signals.iter().try_for_each(|&signal| process.send_signal(signal))?;
            }
            let signalled_at = Instant::now();
            while signalled_at.elapsed() < STOP_TIMEOUT {
                if self.count_running_processes()? == 0 {
                    return Ok(());
                }
                std::thread::sleep(POLL_INTERVAL);
            }
        }
        bail!("{} processes are still running after SIGKILL", self.count_running_processes()?)
    }

    pub fn count_running_processes(&self) -> Result<usize> {
        self.processes.iter().map(|process| Ok(usize::from(process.find_pid()?.is_some()))).sum()
    }
}
