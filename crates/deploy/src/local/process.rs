//! One process of a local cluster.
//!
//! A node inherits its pid file, exclusively locked, as standard input. The lock therefore lasts exactly as long as
//! the process, and a stale pid is never signalled. The number in the file is valid only in the PID namespace that
//! started the node, so a process counts as the node only if it has that standard input.

use std::fs::{self, File, TryLockError};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process};
use serde::{Deserialize, Serialize};
use tpir_pir::OperatorId;

use crate::file_names::NODE_CONFIG;
use crate::{Role, RoleConfig};

const PID_FILE: &str = "pid";
const LOG_FILE: &str = "node.log";
/// A process that is exiting holds its lock for a moment after it has closed its standard input.
const UNLOCK_TIMEOUT: Duration = Duration::from_secs(2);
/// Applies instead while the recorded process is visibly exiting. Closing its other files can wait for a busy disk.
const EXIT_TIMEOUT: Duration = Duration::from_secs(60);
const UNLOCK_POLL_INTERVAL: Duration = Duration::from_millis(10);
const READINESS_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Process {
    pub name: String,
    pub role: Role,
    pub operator: Option<OperatorId>,
    /// The node directory.
    #[serde(skip)]
    pub directory: PathBuf,
}

impl Process {
    pub fn get_config_file(&self) -> PathBuf {
        self.directory.join(NODE_CONFIG)
    }

    pub fn get_log_file(&self) -> PathBuf {
        self.directory.join(LOG_FILE)
    }

    pub fn load_config(&self) -> Result<RoleConfig> {
        RoleConfig::load(self.role, &self.get_config_file())
    }

    /// Returns `None` unless the process is running. Fails if it runs where the caller cannot see it.
    pub fn find_pid(&self) -> Result<Option<i32>> {
        let (path, started_at) = (self.directory.join(PID_FILE), Instant::now());
        let mut timeout = UNLOCK_TIMEOUT;
        // The time is read before the lock, since the process can end during a slow search for it.
        while let (elapsed, Some(recorded_pid)) = (started_at.elapsed(), self.read_locked_pid()?) {
            if let Some(pid) = find_lock_holder(&path, recorded_pid) {
                return Ok(Some(pid));
            }
            // An exiting process has released its memory, and with it its command line.
            if fs::read(format!("/proc/{recorded_pid}/cmdline")).is_ok_and(|bytes| bytes.is_empty()) {
                timeout = EXIT_TIMEOUT;
            }
            ensure!(
                elapsed < timeout,
                "{} runs in another container or as another user; repeat the command there",
                self.name
            );
            std::thread::sleep(UNLOCK_POLL_INTERVAL);
        }
        Ok(None)
    }

    fn read_locked_pid(&self) -> Result<Option<i32>> {
        let path = self.directory.join(PID_FILE);
        let read_pid = || match File::open(&path)?.try_lock_shared() {
            Ok(()) => Ok(None),
            Err(TryLockError::WouldBlock) => Ok(fs::read_to_string(&path)?.trim().parse().ok()),
            Err(TryLockError::Error(error)) => Err(error),
        };
        match read_pid() {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            result => result.with_context(|| format!("cannot read {}", path.display())),
        }
    }

    /// Starts the process in its own process group. Returns `None` if its pid file is locked.
    pub(super) fn try_spawn(&self, executable: &Path) -> Result<Option<Child>> {
        let mut pid_file = File::options().create(true).append(true).open(self.directory.join(PID_FILE))?;
        match pid_file.try_lock() {
            Err(TryLockError::WouldBlock) => return Ok(None),
            result => result?,
        }
        pid_file.set_len(0)?;
        let config = self.load_config()?;
        if config.get_data_directory().is_some_and(is_absent_or_empty) {
            config.initialize_data_directory()?;
        }
        let log = File::options().create(true).append(true).open(self.get_log_file())?;
        let mut command = Command::new(executable);
        command.args([self.role.name(), "--config"]).arg(self.get_config_file());
        let child =
            command.stdin(pid_file.try_clone()?).stdout(log.try_clone()?).stderr(log).process_group(0).spawn()?;
        pid_file.write_all(format!("{}\n", child.id()).as_bytes())?;
        Ok(Some(child))
    }

    /// Does nothing unless the process is running.
    pub fn send_signal(&self, signal: Signal) -> Result<()> {
        match self.find_pid()?.filter(|&pid| pid > 0).and_then(Pid::from_raw).map(|pid| kill_process(pid, signal)) {
            None | Some(Err(rustix::io::Errno::SRCH)) => Ok(()),
            Some(result) => result.with_context(|| format!("cannot signal {}", self.name)),
        }
    }

    /// Asks the node's `/readyz`. A node without a metrics listener counts as ready.
    pub fn check_readiness(&self) -> Result<bool> {
        Ok(self.load_config()?.get_node_config().metrics_listen.is_none_or(|address| {
            let request = ureq::get(format!("http://{address}/readyz"));
            request.config().proxy(None).timeout_global(Some(READINESS_TIMEOUT)).build().call().is_ok()
        }))
    }

    pub(super) fn read_last_log_line(&self) -> String {
        fs::read_to_string(self.get_log_file()).unwrap_or_default().lines().next_back().unwrap_or_default().into()
    }
}

/// Returns the pid, in the caller's namespace, of the process whose standard input is `pid_file`.
fn find_lock_holder(pid_file: &Path, recorded_pid: i32) -> Option<i32> {
    // Other systems have no PID namespaces.
    if !cfg!(target_os = "linux") {
        return Some(recorded_pid);
    }
    let read_file_id = |path: &Path| fs::metadata(path).ok().map(|metadata| (metadata.dev(), metadata.ino()));
    let file_id = read_file_id(pid_file)?;
    // The main thread of an exiting process can end long before the others.
    let is_holder = |pid: &i32| {
        let mut threads = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
        threads.any(|thread| read_file_id(&thread.path().join("fd/0")) == Some(file_id))
    };
    Some(recorded_pid).filter(is_holder).or_else(|| {
        let entries = fs::read_dir("/proc").ok()?.flatten();
        entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok()).find(is_holder)
    })
}

fn is_absent_or_empty(directory: &Path) -> bool {
    fs::read_dir(directory)
        .map_or_else(|error| error.kind() == ErrorKind::NotFound, |mut entries| entries.next().is_none())
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::os::unix::process::ExitStatusExt;

    use rustix::process::WaitIdOptions;

    use super::*;

    #[test]
    fn a_process_that_exits_slowly_does_not_count_as_running_in_another_container() {
        let directory = tempfile::tempdir().unwrap();
        let process =
            Process { name: "node".into(), role: Role::Scan, operator: None, directory: directory.path().into() };
        let mut node = Command::new("true").spawn().unwrap();
        let pid = rustix::process::WaitId::Pid(Pid::from_child(&node));
        rustix::process::waitid(pid, WaitIdOptions::EXITED | WaitIdOptions::NOWAIT).unwrap();
        let mut pid_file = File::create(directory.path().join(PID_FILE)).unwrap();
        pid_file.lock().unwrap();
        writeln!(pid_file, "{}", node.id()).unwrap();
        std::thread::spawn(move || {
            std::thread::sleep(2 * UNLOCK_TIMEOUT);
            drop(pid_file);
        });
        assert_eq!(process.find_pid().unwrap(), None);
        node.wait().unwrap();
    }

    #[test]
    fn a_signal_reaches_the_holder_of_the_pid_file_and_not_the_process_with_its_number() {
        let directory = tempfile::tempdir().unwrap();
        let process =
            Process { name: "node".into(), role: Role::Scan, operator: None, directory: directory.path().into() };
        let mut unrelated = Command::new("sleep").arg("60").spawn().unwrap();
        let mut pid_file = File::create(directory.path().join(PID_FILE)).unwrap();
        pid_file.lock().unwrap();
        writeln!(pid_file, "{}", unrelated.id()).unwrap();
        let error = process.send_signal(Signal::TERM).unwrap_err();
        assert!(error.to_string().contains("runs in another container"), "{error}");

        let mut node = Command::new("sleep").arg("60").stdin(pid_file).spawn().unwrap();
        process.send_signal(Signal::TERM).unwrap();
        unrelated.kill().unwrap();
        let signals = [node.wait(), unrelated.wait()].map(|status| status.unwrap().signal());
        assert_eq!(signals, [Signal::TERM, Signal::KILL].map(|signal| Some(signal.as_raw())));
    }
}
