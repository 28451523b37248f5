//! A node process that is a child of the harness.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Context, Result, bail, ensure};
use parking_lot::Mutex;
use rustix::process::{Pid, Signal, kill_process};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};
use tpir_deploy::RoleConfig;
use tpir_deploy::local::Process;

use super::EventLog;

const PANIC_PATTERN: &str = "panicked at crates/";

pub struct NodeProcess {
    pub layout: Process,
    pub config: RoleConfig,
    pub environment: Vec<(&'static str, PathBuf)>,
    pub preloaded_libraries: Vec<PathBuf>,
    /// Held by a fault or a procedure that stops or signals the process.
    pub lifecycle_lock: tokio::sync::Mutex<()>,
    executable: Mutex<PathBuf>,
    log: Arc<EventLog>,
    child: Mutex<Option<Child>>,
    has_panicked: Arc<AtomicBool>,
}

impl NodeProcess {
    pub fn new(layout: Process, executable: &Path, log: Arc<EventLog>) -> Result<Self> {
        Ok(Self {
            config: layout.load_config()?,
            layout,
            environment: vec![("TOKIO_WORKER_THREADS", "1".into()), ("RAYON_NUM_THREADS", "2".into())],
            preloaded_libraries: Vec::new(),
            lifecycle_lock: tokio::sync::Mutex::default(),
            executable: Mutex::new(executable.into()),
            log,
            child: Mutex::default(),
            has_panicked: Arc::default(),
        })
    }

    pub fn name(&self) -> &str {
        &self.layout.name
    }

    pub fn get_address(&self) -> SocketAddr {
        self.config.get_node_config().listen
    }

    pub fn get_data_directory(&self) -> Result<&Path> {
        self.config.get_data_directory().with_context(|| format!("{} has no data directory", self.name()))
    }

    pub fn get_high_water_mark_file(&self) -> Result<PathBuf> {
        Ok(tpir_store::locate_high_water_mark(None, self.get_data_directory()?)?)
    }

    pub fn get_root_document_file(&self) -> Result<PathBuf> {
        Ok(self.get_high_water_mark_file()?.with_added_extension("root"))
    }

    pub fn get_pid(&self) -> Result<Pid> {
        let pid = self.child.lock().as_ref().and_then(Child::id).and_then(|id| Pid::from_raw(id as i32));
        pid.with_context(|| format!("{} is not running", self.name()))
    }

    /// Applies from the next start.
    pub fn set_executable(&self, executable: &Path) {
        *self.executable.lock() = executable.into();
    }

    /// Returns a command that runs `executable` with `arguments`, and this node's configuration and environment.
    fn create_command(&self, executable: &Path, arguments: &[&str]) -> Result<Command> {
        let preload = [("LD_PRELOAD", std::env::join_paths(&self.preloaded_libraries)?.into())];
        // With SIGXFSZ ignored, a write beyond the file size limit fails like a write to a full disk.
        let mut command = Command::new("sh");
        command
            .args(["-c", "trap '' XFSZ; exec env \"$@\"", "sh"])
            .args(self.environment.iter().chain(&preload).map(|(name, value)| format!("{name}={}", value.display())))
            .arg(executable)
            .args(arguments)
            .arg("--config")
            .arg(self.layout.get_config_file())
            .stdin(Stdio::null())
            .stdout(Stdio::null())
            .stderr(Stdio::piped())
            .kill_on_drop(true);
        Ok(command)
    }

    /// Runs a command on this node's files. Its fsyncs count as the node's, and dropping the future kills it.
    pub async fn run_command(&self, executable: &Path, arguments: &[&str]) -> Result<()> {
        self.log.write_line("harness", format_args!("starting tpir {arguments:?} on {}", self.name()));
        let output = self.create_command(executable, arguments)?.output().await?;
        let message = String::from_utf8_lossy(&output.stderr);
        self.has_panicked.fetch_or(message.contains(PANIC_PATTERN), Ordering::Relaxed);
        self.log.write_line(self.name(), format_args!("tpir {arguments:?} ended with {}: {message:?}", output.status));
        ensure!(output.status.success(), "tpir {arguments:?} failed on {}: {message}", self.name());
        Ok(())
    }

    pub fn start(&self) -> Result<()> {
        let mut child = self.create_command(&self.executable.lock(), &[self.layout.role.name()])?.spawn()?;
        let pid = child.id().expect("the child has not been awaited");
        let mut lines = BufReader::new(child.stderr.take().expect("stderr is piped")).lines();
        let (name, log, has_panicked) = (self.name().to_owned(), self.log.clone(), self.has_panicked.clone());
        tokio::spawn(async move {
            while let Ok(Some(line)) = lines.next_line().await {
                has_panicked.fetch_or(line.contains(PANIC_PATTERN), Ordering::Relaxed);
                log.write_line(&name, line);
            }
            // libfaketime leaves these behind when its process is killed.
            for prefix in ["faketime_shm", "sem.faketime_sem"] {
                _ = std::fs::remove_file(format!("/dev/shm/{prefix}_{pid}"));
            }
        });
        *self.child.lock() = Some(child);
        Ok(())
    }

    pub fn send_signal(&self, signal: Signal) -> Result<()> {
        self.check_running()?;
        self.log.write_line("harness", format_args!("{signal:?} to {}", self.name()));
        Ok(kill_process(self.get_pid()?, signal)?)
    }

    /// Sends `signal` and waits for the process to exit.
    pub async fn stop(&self, signal: Signal) -> Result<()> {
        self.send_signal(signal)?;
        let mut child = self.child.lock().take().context("the process was stopped twice")?;
        let status = child.wait().await?;
        ensure!(signal == Signal::KILL || status.success(), "{} shut down with {status}", self.name());
        Ok(())
    }

    /// Kills the process unless it has already exited, which a disk fault permits.
    pub async fn kill_if_running(&self) -> Result<()> {
        let child = self.child.lock().take();
        if let Some(mut child) = child
            && child.try_wait()?.is_none()
        {
            child.kill().await?;
        }
        Ok(())
    }

    pub async fn check_readiness(&self) -> Result<()> {
        let layout = self.layout.clone();
        ensure!(tokio::task::spawn_blocking(move || layout.check_readiness()).await??, "{} is not ready", self.name());
        Ok(())
    }

    /// Fails if the process has exited or if tpir's own code has panicked in it.
    pub fn check_running(&self) -> Result<()> {
        ensure!(!self.has_panicked.load(Ordering::Relaxed), "{} panicked", self.name());
        match self.child.lock().as_mut().map(Child::try_wait).transpose()? {
            Some(None) => Ok(()),
            Some(Some(status)) => bail!("{} exited unexpectedly with {status}", self.name()),
            None => bail!("{} is not running", self.name()),
        }
    }
}
