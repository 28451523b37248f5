//! Creating a local cluster's directory, with the functions that real operators and owners use.

use std::fs::{self, File};
use std::net::{IpAddr, Ipv4Addr, SocketAddr, TcpListener, UdpSocket};
use std::num::{NonZeroU8, NonZeroUsize};
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use rustix::process::{Resource, getrlimit};
use tpir_device::DeviceName;
use tpir_files::LockedFile;
use tpir_files::sync_directory;
use tpir_kernel::Kernel;
use tpir_pir::{OPERATOR_COUNT, OperatorId, QUORUM_SIZE};
use tpir_protocol::deployment::EditorConfig;
use tpir_protocol::feed::Shard;
use tpir_server_runtime::Limits;

use super::{Cluster, Process};
use crate::file_names::{CLIENT_CONFIG, DEPLOYMENT, DIRECT_CLIENT_CONFIG, EDITOR_CONFIG, RELAY_KEY_DIRECTORY};
use crate::files::{FileMode, append_config, read_text, write_text};
use crate::{
    CertificateOptions, NodeOptions, OperatorOptions, RelaySettings, Role, RoleOptions, create_node_directory,
    create_operator, create_owner, install_benchmark_chain, set_relay_urls,
};

const PUBLISHER_COUNT: usize = 3;
const STAGING_DIRECTORY: &str = ".tpir-staging";
const DEFAULT_BASE_PORTS: RangeInclusive<u16> = 7700..=9900;
const BASE_PORT_STEP: usize = 100;
/// Each operator has one plaintext listener on its first scan server and one on its last.
const MAX_PLAINTEXT_LISTENER_COUNT: usize = 2;
/// The threads of all relays together are the cores divided by this.
const RELAY_CORE_DIVISOR: usize = 4;

pub struct ClusterOptions {
    pub shard_count: NonZeroU8,
    pub replica_count: NonZeroU8,
    pub relay_count: u8,
    /// The address of the TLS listeners. Metrics and plaintext listeners are always on loopback.
    pub host: IpAddr,
    /// The first of the consecutive ports. Defaults to the first free range from 7700.
    pub base_port: Option<u16>,
    /// Threads of each scan server. By default the servers divide the cores: more threads evict each other's caches.
    pub scan_thread_count: Option<NonZeroUsize>,
    pub kernel: Option<Kernel>,
    pub device: Option<DeviceName>,
    /// Lists TLS listeners with a benchmark chain as the browser and relay URLs, instead of the plaintext listeners.
    pub has_browser_tls: bool,
}

impl Cluster {
    /// Writes the keys and node directories, and calls `create_table` with the first publisher's configuration and
    /// the editor's token. Starts nothing. After an error, `directory` holds what it held before.
    pub fn create(
        directory: &Path,
        options: &ClusterOptions,
        create_table: impl FnOnce(&tpir_publisher::Config, String) -> Result<()>,
    ) -> Result<Self> {
        ensure!(!options.host.is_unspecified(), "the host must be an address that clients can connect to");
        let (ports, port_reservation) = reserve_ports(options)?;
        fs::create_dir_all(directory).with_context(|| format!("cannot create {}", directory.display()))?;
        let _lock = LockedFile::try_lock(File::open(directory)?)
            .with_context(|| format!("another process is creating a cluster in {}", directory.display()))?;
        let staging_directory = directory.join(STAGING_DIRECTORY);
        if staging_directory.exists() {
            fs::remove_dir_all(&staging_directory)?;
        }
        fs::create_dir(&staging_directory).with_context(|| format!("cannot write to {}", directory.display()))?;
        let result = write_nodes(&staging_directory, options, plan_nodes(&staging_directory, options, ports)).and_then(
            |processes| {
                let editor_config: EditorConfig = tpir_files::load_toml(&staging_directory.join(EDITOR_CONFIG))?;
                create_table(&tpir_files::load_config(&processes[0].get_config_file())?, editor_config.token)?;
                for process in processes[1..].iter().filter(|process| process.role.has_data_directory()) {
                    process.load_config()?.initialize_data_directory()?;
                }
                move_entries(&staging_directory, directory)?;
                Self::save(directory, processes)
            },
        );
        fs::remove_dir_all(&staging_directory)?;
        result?;
        Ok(Self { _port_reservation: port_reservation, ..Self::open(directory)? })
    }
}

fn get_core_count() -> usize {
    std::thread::available_parallelism().map_or(1, NonZeroUsize::get)
}

fn get_key_directory(directory: &Path, operator: Option<OperatorId>) -> PathBuf {
    directory.join("keys").join(operator.map_or("owner".into(), |id| format!("operator-{id}")))
}

/// Returns free TCP ports, and UDP sockets on the same numbers. Those act as locks that do not hinder the nodes, and
/// that end with this process.
fn reserve_ports(options: &ClusterOptions) -> Result<(RangeInclusive<u16>, Vec<UdpSocket>)> {
    let scan_count = usize::from(options.shard_count.get()) * usize::from(options.replica_count.get());
    let node_count = PUBLISHER_COUNT + OPERATOR_COUNT * (1 + scan_count) + usize::from(options.relay_count);
    let port_count = 2 * node_count
        + usize::from(options.relay_count)
        + OPERATOR_COUNT * scan_count.min(MAX_PLAINTEXT_LISTENER_COUNT);
    let reserve_range = |base_port: u16| {
        let last_port = u16::try_from(usize::from(base_port) + port_count - 1).ok();
        let ports = base_port..=last_port.with_context(|| format!("{port_count} ports do not fit from {base_port}"))?;
        let mut sockets = Vec::new();
        for port in ports.clone() {
            let address = SocketAddr::new(options.host, port);
            let socket = UdpSocket::bind(address).and_then(|socket| TcpListener::bind(address).map(|_| socket));
            sockets.push(
                socket.with_context(|| format!("the cluster needs ports {ports:?}: cannot listen on {address}"))?,
            );
        }
        Ok((ports, sockets))
    };
    let default_ports = DEFAULT_BASE_PORTS.step_by(BASE_PORT_STEP).filter(|_| options.base_port.is_none());
    let free_range = default_ports.map(reserve_range).find(Result::is_ok);
    free_range.unwrap_or_else(|| reserve_range(options.base_port.unwrap_or(*DEFAULT_BASE_PORTS.start())))
}

/// Returns the publishers first.
fn plan_nodes(
    directory: &Path,
    options: &ClusterOptions,
    mut ports: RangeInclusive<u16>,
) -> Vec<(Process, NodeOptions)> {
    let mut allocate_address = |host| SocketAddr::new(host, ports.next().expect("reserve_ports counts every listener"));
    let loopback = IpAddr::from(Ipv4Addr::LOCALHOST);
    let mut nodes = Vec::new();
    let mut add_node = |name: String, operator, role: RoleOptions, serves_browsers: bool| {
        let process = Process { directory: directory.join(&name), name, role: role.get_role(), operator };
        let mut key_directory = get_key_directory(directory, operator);
        key_directory.extend((process.role == Role::Relay).then_some(RELAY_KEY_DIRECTORY));
        let node_options = NodeOptions {
            role,
            certificate: CertificateOptions {
                key_directory,
                host_names: vec![options.host.to_string()],
                validity_days: CertificateOptions::DEFAULT_VALIDITY_DAYS,
            },
            deployment_file: get_key_directory(directory, None).join(DEPLOYMENT),
            listen: allocate_address(options.host),
            metrics_listen: Some(allocate_address(loopback)),
            plaintext_listen: serves_browsers.then(|| allocate_address(loopback)),
            public_certificate: None,
            needs_public_certificate: false,
        };
        nodes.push((process, node_options));
    };

    for replica_index in 0..PUBLISHER_COUNT {
        add_node(
            format!("publisher-{replica_index}"),
            None,
            RoleOptions::Publisher { replica_index, data_directory: None },
            false,
        );
    }
    let shard_count = u32::from(options.shard_count.get());
    let scan_count = shard_count * u32::from(options.replica_count.get());
    // A lone lookup uses one replica of each shard, and should get all cores.
    let cores_per_shard = get_core_count() as f64 / (OPERATOR_COUNT as f64 * f64::from(shard_count));
    // Relays keep one unsharded replica busy at a time.
    let busy_replica_count = if options.relay_count > 0 && shard_count == 1 { 1 } else { options.replica_count.get() };
    let core_share = (cores_per_shard / f64::from(busy_replica_count) * 100.0).ceil() / 100.0;
    let default_thread_count = NonZeroUsize::new(cores_per_shard.floor().max(core_share.ceil()) as usize);
    for id in OperatorId::all() {
        add_node(format!("mirror-{id}"), Some(id), RoleOptions::Mirror { data_directory: None }, false);
        for scan_index in 0..scan_count {
            let shard = Shard { index: scan_index % shard_count, count: shard_count };
            let role = RoleOptions::Scan {
                shard,
                thread_count: options.scan_thread_count.or(default_thread_count),
                core_share: Some(core_share),
                kernel: options.kernel,
                device: options.device,
                advertised_address: None,
            };
            let name = format!("scan-{id}-r{}-s{}", scan_index / shard_count, shard.index);
            add_node(name, Some(id), role, scan_index == 0 || scan_index == scan_count - 1);
        }
    }
    for index in 0..options.relay_count {
        let thread_count = (get_core_count() / RELAY_CORE_DIVISOR / usize::from(options.relay_count)).max(1);
        let settings = RelaySettings {
            thread_count: NonZeroUsize::new(thread_count),
            accepts_injected_faults: true,
            ..RelaySettings::default()
        };
        add_node(format!("relay-{index}"), None, RoleOptions::Relay(settings), true);
    }
    nodes
}

fn write_nodes(directory: &Path, options: &ClusterOptions, nodes: Vec<(Process, NodeOptions)>) -> Result<Vec<Process>> {
    let select_nodes = |operator, role| {
        let matches = nodes.iter().filter(move |(process, _)| process.operator == operator && process.role == role);
        matches.map(|(_, node)| node)
    };
    let list_addresses =
        |operator, role| select_nodes(operator, role).map(|node| node.listen.to_string()).collect::<Vec<_>>();
    let format_browser_url = |node: &NodeOptions| {
        let plaintext_listen = node.plaintext_listen?;
        Some(if options.has_browser_tls {
            format!("https://{}", node.listen)
        } else {
            format!("http://{plaintext_listen}")
        })
    };
    let descriptors = OperatorId::all().map(|id| {
        let options = OperatorOptions {
            id,
            name: format!("operator-{id}"),
            mirror_address: list_addresses(Some(id), Role::Mirror).remove(0),
            endpoints: list_addresses(Some(id), Role::Scan),
            browser_urls: select_nodes(Some(id), Role::Scan).filter_map(format_browser_url).collect(),
        };
        create_operator(&get_key_directory(directory, Some(id)), options)
    });
    let owner_directory = get_key_directory(directory, None);
    create_owner(&owner_directory, list_addresses(None, Role::Publisher), descriptors.collect::<Result<_>>()?)?;
    if options.relay_count > 0 {
        set_relay_urls(
            &owner_directory,
            &Vec::from_iter(select_nodes(None, Role::Relay).filter_map(format_browser_url)),
        )?;
        let text = read_text(&owner_directory.join(DIRECT_CLIENT_CONFIG))?;
        write_text(&directory.join(DIRECT_CLIENT_CONFIG), &text, FileMode::Public)?;
    }
    for (name, mode) in
        [(DEPLOYMENT, FileMode::Public), (CLIENT_CONFIG, FileMode::Public), (EDITOR_CONFIG, FileMode::Secret)]
    {
        write_text(&directory.join(name), &read_text(&owner_directory.join(name))?, mode)?;
    }
    // A relay holds the connections of readers who would otherwise have one at each of five operators.
    let get_weight = |role| if role == Role::Relay { QUORUM_SIZE } else { 1 };
    let browser_servers = nodes.iter().filter(|(_, node)| node.plaintext_listen.is_some());
    let total_weight = browser_servers.map(|(process, _)| get_weight(process.role)).sum();
    let write_node = |(process, node): (Process, NodeOptions)| {
        let needs_chain = options.has_browser_tls && node.plaintext_listen.is_some();
        let certificate = node.certificate.clone();
        create_node_directory(&process.directory, node)?;
        if needs_chain {
            install_benchmark_chain(&process.directory, process.role, &certificate)?;
            let max_connections = compute_browser_connection_limit(get_weight(process.role), total_weight);
            append_config(
                &process.get_config_file(),
                &format!("[node.limits]\nmax_connections = {max_connections}\n"),
            )?;
        }
        Ok(process)
    };
    nodes.into_iter().map(write_node).collect()
}

/// Returns a `max_connections` at which one load generator on this host can hold every server's connections.
fn compute_browser_connection_limit(weight: usize, total_weight: usize) -> u64 {
    let open_file_limit = getrlimit(Resource::Nofile).maximum.unwrap_or(u64::MAX);
    (open_file_limit / 4 * 3 / total_weight as u64 * weight as u64)
        .clamp(1, Limits::default().max_connections.get().into())
}

/// Moves nothing if any name already exists in `target_directory`.
fn move_entries(source_directory: &Path, target_directory: &Path) -> Result<()> {
    let names = fs::read_dir(source_directory)?.map(|entry| Ok(entry?.file_name())).collect::<Result<Vec<_>>>()?;
    for target in names.iter().map(|name| target_directory.join(name)) {
        ensure!(!target.exists(), "{} already exists but is not part of a cluster", target.display());
    }
    for name in names {
        fs::rename(source_directory.join(&name), target_directory.join(&name))?;
    }
    Ok(sync_directory(target_directory)?)
}
