//! `tpir-harness pause` and `lag`: SIGSTOP and SIGCONT for the processes of a running cluster.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rustix::process::Signal;
use tokio::time::{sleep, timeout};
use tpir_bench::load::options::{parse_fraction, parse_positive_seconds};
use tpir_deploy::Role;
use tpir_deploy::local::{Cluster, Process};
use tpir_pir::OPERATOR_COUNT;

/// How long a lagging mirror runs between pauses, to catch up and feed its scan servers.
const CATCH_UP_PERIOD: Duration = Duration::from_millis(300);

#[derive(clap::Args)]
struct Target {
    /// The directory given to `tpir cluster up`
    #[arg(long = "dir", value_name = "DIR")]
    directory: PathBuf,
    /// Resume every process and exit after this long
    #[arg(long, value_name = "SECONDS", value_parser = parse_positive_seconds)]
    duration: Duration,
}

#[derive(clap::Args)]
pub struct PauseArguments {
    #[command(flatten)]
    target: Target,
    /// The mean fraction of the scan servers that is paused
    #[arg(long, value_name = "FRACTION", default_value = "0.02", value_parser = parse_fraction)]
    share: f64,
    /// The length of each pause
    #[arg(long, value_name = "SECONDS", default_value = "2", value_parser = parse_positive_seconds)]
    pause_duration: Duration,
    /// Seed of the times between pauses
    #[arg(long, default_value_t = 0)]
    seed: u32,
}

#[derive(clap::Args)]
pub struct LagArguments {
    #[command(flatten)]
    target: Target,
    /// Operator 7's mirror is repeatedly paused for this long, operator 1's never, and the others' in proportion
    #[arg(long, value_name = "SECONDS", default_value = "5", value_parser = parse_positive_seconds)]
    max_lag: Duration,
}

struct ResumeOnDrop<'a>(&'a Process);

/// Pauses each scan server independently, with exponentially distributed running times.
pub async fn pause_scan_servers(PauseArguments { target, share, pause_duration, seed }: PauseArguments) -> Result<()> {
    let mean_running_seconds = pause_duration.as_secs_f64() * (1.0 - share) / share;
    let pause_repeatedly = async |index: usize, process: &Process| {
        let mut rng = StdRng::seed_from_u64(u64::from(seed) << 32 | index as u64);
        loop {
            let running_seconds = -mean_running_seconds * rng.random::<f64>().ln();
            sleep(Duration::try_from_secs_f64(running_seconds).unwrap_or(Duration::MAX)).await;
            eprintln!("pausing {}", process.name);
            pause_process(process, pause_duration).await?;
        }
    };
    target.run_for_each(Role::Scan, pause_repeatedly).await
}

pub async fn lag_operators(LagArguments { target, max_lag }: LagArguments) -> Result<()> {
    let pause_repeatedly = async |index: usize, process: &Process| {
        if index == 0 {
            return Ok(());
        }
        loop {
            pause_process(process, max_lag * index as u32 / (OPERATOR_COUNT as u32 - 1)).await?;
            sleep(CATCH_UP_PERIOD).await;
        }
    };
    target.run_for_each(Role::Mirror, pause_repeatedly).await
}

impl Target {
    async fn run_for_each(&self, role: Role, action: impl AsyncFn(usize, &Process) -> Result<()>) -> Result<()> {
        let cluster = Cluster::open(&self.directory)?;
        ensure!(cluster.count_running_processes()? > 0, "the cluster in {} is not running", self.directory.display());
        let processes = cluster.processes.iter().filter(|process| process.role == role).enumerate();
        let actions = futures::future::try_join_all(processes.map(|(index, process)| action(index, process)));
        timeout(self.duration, actions).await.map_or(Ok(()), |result| result.map(drop))
    }
}

async fn pause_process(process: &Process, duration: Duration) -> Result<()> {
    let _guard = ResumeOnDrop(process);
    process.send_signal(Signal::STOP)?;
    sleep(duration).await;
    Ok(())
}

impl Drop for ResumeOnDrop<'_> {
    fn drop(&mut self) {
        if let Err(error) = self.0.send_signal(Signal::CONT) {
            eprintln!("error: {error:#}");
        }
    }
}
