//! `tpir cluster up`.

use std::io::Write;
use std::net::IpAddr;
use std::num::{NonZeroU8, NonZeroUsize};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use tokio::signal::unix::{SignalKind, signal};
use tpir_client::{ClientFactory, ClientOptions};
use tpir_deploy::file_names::CLIENT_CONFIG;
use tpir_deploy::local::{Cluster, ClusterOptions, Launcher};
use tpir_device::DeviceName;
use tpir_kernel::Kernel;

use crate::commands::migrate::describe_migration;
use crate::commands::table::TableSource;
use crate::runtime::block_on;

const DEMO_TABLE: &[u8] = include_bytes!("../../../assets/demo_table.jsonl");
/// A verified "not found" also shows that lookups work.
const PROBE_KEY: &str = "probe";
const PROBE_TIMEOUT: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
const SUPERVISION_INTERVAL: Duration = Duration::from_millis(500);
/// How long to wait for the remaining processes to become ready after lookups first work.
const READINESS_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
pub struct Arguments {
    /// Holds the keys, configuration files, data and logs.
    #[arg(long = "dir", value_name = "DIR")]
    directory: PathBuf,
    /// Return once lookups work. Otherwise stay in the foreground and stop the cluster on Ctrl-C.
    #[arg(long)]
    detach: bool,
    /// Create or migrate DIR, but start nothing.
    #[arg(long, conflicts_with = "detach")]
    no_start: bool,
    /// Fail if lookups do not work this long after the processes start.
    #[arg(long, value_name = "SECONDS", default_value_t = 900)]
    timeout: u64,
    #[command(
        flatten,
        next_help_heading = "New clusters (ignored if DIR holds one; the default table is a small demonstration)"
    )]
    layout: LayoutArguments,
}

#[derive(clap::Args)]
struct LayoutArguments {
    #[command(flatten)]
    table_source: TableSource,
    /// Shards of each operator's matrix.
    #[arg(long = "shards", value_name = "COUNT", default_value = "1")]
    shard_count: NonZeroU8,
    /// Scan servers for each shard.
    #[arg(long = "replicas", value_name = "COUNT", default_value = "1")]
    replica_count: NonZeroU8,
    /// Relays, through which readers then look up. With 0, readers contact the operators.
    #[arg(long = "relays", value_name = "COUNT", default_value = "2", env = "TPIR_CLUSTER_RELAYS")]
    relay_count: u8,
    /// The first of the cluster's consecutive ports [default: the first free range from 7700].
    #[arg(long, value_name = "PORT", value_parser = clap::value_parser!(u16).range(1..))]
    base_port: Option<u16>,
    /// The address to listen on and to advertise.
    #[arg(long, value_name = "IP", default_value = "127.0.0.1")]
    host: IpAddr,
    /// Scan threads of each scan server [default: cores per operator and shard].
    #[arg(long = "scan-threads", value_name = "COUNT")]
    scan_thread_count: Option<NonZeroUsize>,
    /// The scan kernel [default: the fastest that the CPU supports].
    #[arg(long)]
    kernel: Option<Kernel>,
    /// Where to scan: auto (the CPU), cpu, or a GPU such as cuda:0 [default: auto].
    #[arg(long, env = "TPIR_CLUSTER_DEVICE")]
    device: Option<DeviceName>,
    /// Serve the browser and relay URLs over TLS, for `tpir bench --browser`. Real browsers do not trust the certificates.
    #[arg(long = "browser-tls")]
    has_browser_tls: bool,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let Arguments { directory, detach, no_start, timeout, layout } = arguments;
    let cluster = if Cluster::exists(&directory) {
        eprintln!("Using the existing table and configuration in {}.", directory.display());
        let cluster = Cluster::open(&directory)?;
        let report = cluster.migrate(|| eprintln!("Stopping the cluster and migrating its format 1 table."))?;
        report.iter().for_each(|report| eprintln!("{}", describe_migration(report)));
        cluster
    } else {
        create_cluster(directory, layout)?
    };
    if no_start {
        return Ok(());
    }
    let was_running = cluster.count_running_processes()? > 0;
    let mut launcher = Launcher::new(&cluster, std::env::current_exe()?);
    block_on(async {
        let mut stop_signal = std::pin::pin!(listen_for_stop_signal()?);
        let result = tokio::select! {
            result = start_cluster(&cluster, &mut launcher, Duration::from_secs(timeout)) => result,
            () = &mut stop_signal => Err(anyhow::anyhow!("interrupted")),
        };
        match result {
            Ok(()) if !detach => {
                eprintln!("Press Ctrl-C to stop the cluster.");
                tokio::select! {
                    result = report_exits(&cluster, &mut launcher) => result,
                    () = stop_signal => cluster.stop(),
                }
            }
            Err(_) if !was_running => cluster.stop().and(result),
            _ => result,
        }
    })
}

fn create_cluster(directory: PathBuf, layout: LayoutArguments) -> Result<Cluster> {
    let LayoutArguments {
        mut table_source,
        shard_count,
        replica_count,
        relay_count,
        base_port,
        host,
        scan_thread_count,
        kernel,
        device,
        has_browser_tls,
    } = layout;
    // Reports a missing GPU before the table is created, which can take minutes.
    if let Some(name @ DeviceName::Cuda(_)) = device {
        name.open().with_context(|| format!("cannot use --device {name}"))?;
    }
    let mut demo_file;
    if table_source.import.is_none() && table_source.synthetic.is_none() {
        demo_file = tempfile::NamedTempFile::with_suffix(".jsonl")?;
        demo_file.write_all(DEMO_TABLE)?;
        table_source.import = Some(demo_file.path().into());
    }
    let options = ClusterOptions {
        shard_count,
        replica_count,
        relay_count,
        host,
        base_port,
        scan_thread_count,
        kernel,
        device,
        has_browser_tls,
    };
    Cluster::create(&directory, &options, |config, token| table_source.create_table(config, vec![token]).map(drop))
}

fn listen_for_stop_signal() -> Result<impl Future<Output = ()>> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}

/// Returns once a lookup has succeeded and the started processes are ready.
async fn start_cluster(cluster: &Cluster, launcher: &mut Launcher<'_>, timeout: Duration) -> Result<()> {
    let client_config_file = cluster.directory.join(CLIENT_CONFIG);
    let factory = ClientFactory::new(&tpir_files::load_config(&client_config_file)?)?;
    let probe = tokio::spawn(wait_for_lookup(factory, timeout));
    let mut probe_finished_at = None;
    loop {
        // Repeated, because a process that was killed just before this command may still have been exiting.
        launcher.start_stopped_processes()?;
        tokio::time::sleep(POLL_INTERVAL).await;
        if let Some(exit) = launcher.collect_exits().pop() {
            bail!(exit);
        }
        if !probe.is_finished() {
            continue;
        }
        let unready_names = launcher.find_unready_processes();
        if unready_names.is_empty() && cluster.count_running_processes()? == cluster.processes.len() {
            break;
        }
        if probe_finished_at.get_or_insert_with(Instant::now).elapsed() > READINESS_TIMEOUT {
            eprintln!("Not ready yet: {}.", unready_names.join(", "));
            break;
        }
    }
    probe.await??;
    eprintln!(
        "{} processes are running. Try: tpir get KEY --config {}",
        cluster.processes.len(),
        client_config_file.display()
    );
    Ok(())
}

async fn wait_for_lookup(factory: ClientFactory, timeout: Duration) -> Result<()> {
    let started_at = Instant::now();
    loop {
        let options = ClientOptions { lookup_timeout: PROBE_TIMEOUT, ..ClientOptions::default() };
        let client = factory.create_client(Arc::new(factory.create_transport(Arc::default())), options)?;
        match client.get(PROBE_KEY).await {
            Ok(_) => return Ok(()),
            Err(refusal) if started_at.elapsed() > timeout => bail!("lookups still fail after {timeout:?}: {refusal}"),
            Err(_) => tokio::time::sleep(POLL_INTERVAL).await,
        }
    }
}

/// Returns when no process is running, as after `tpir cluster down`.
async fn report_exits(cluster: &Cluster, launcher: &mut Launcher<'_>) -> Result<()> {
    while cluster.count_running_processes()? > 0 {
        launcher.collect_exits().iter().for_each(|exit| eprintln!("{exit}"));
        tokio::time::sleep(SUPERVISION_INTERVAL).await;
    }
    Ok(())
}
