//! `tpir node`: node directories, certificates and data directories.

use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use tpir_deploy::{
    CertificateOptions, NodeOptions, RelaySettings, Role, RoleConfig, RoleOptions, create_node_directory,
    renew_certificate,
};
use tpir_device::DeviceName;
use tpir_kernel::Kernel;
use tpir_protocol::feed::Shard;
use tpir_transport::IdentityFiles;

#[derive(clap::Subcommand)]
pub enum Arguments {
    /// Write a directory with one node's configuration and certificate, to be copied to its host.
    #[command(subcommand)]
    Create(Box<CreateArguments>),
    /// Create an empty data directory for a new node or a replaced disk. The node copies the table when it starts.
    Init {
        /// publisher or mirror.
        role: Role,
        /// The node's configuration.
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
    /// Replace the key and certificate in a node directory. A running node loads them on SIGHUP.
    Renew(IdentityArguments),
}

#[derive(clap::Subcommand)]
pub enum CreateArguments {
    /// A publisher replica. Needs the owner's keys.
    Publisher {
        #[command(flatten)]
        node: NodeArguments,
        /// The replica's index, from 0, in the deployment file's publishers.
        #[arg(long = "replica", value_name = "INDEX")]
        replica_index: usize,
        #[command(flatten)]
        storage: StorageArguments,
    },
    /// An operator's mirror.
    Mirror {
        #[command(flatten)]
        node: NodeArguments,
        #[command(flatten)]
        storage: StorageArguments,
    },
    /// One of an operator's scan servers.
    Scan {
        #[command(flatten)]
        node: NodeArguments,
        /// The address at which clients and other scan servers reach this one [default: the listen address].
        #[arg(long = "advertise", value_name = "HOST:PORT")]
        advertised_address: Option<String>,
        /// This server's shard, from 0.
        #[arg(long = "shard", value_name = "INDEX", default_value_t = 0)]
        shard_index: u32,
        /// The operator's number of shards.
        #[arg(long = "shards", value_name = "COUNT", default_value_t = 1)]
        shard_count: u32,
        /// Scan threads [default: one for each core].
        #[arg(long = "threads", value_name = "COUNT")]
        thread_count: Option<NonZeroUsize>,
        /// The scan kernel [default: the fastest that the CPU supports].
        #[arg(long)]
        kernel: Option<Kernel>,
        /// Where to scan: auto (the CPU), cpu, or a GPU such as cuda:0 [default: auto].
        #[arg(long)]
        device: Option<DeviceName>,
    },
    /// One of the owner's relays. Needs the relays' keys, from `tpir owner set-relays`.
    Relay {
        #[command(flatten)]
        node: NodeArguments,
        /// Threads [default: one for each core].
        #[arg(long = "threads", value_name = "COUNT")]
        thread_count: Option<NonZeroUsize>,
        /// Let `tpir bench` inject stalls and wrong answers. Only for a benchmark, since every reader can then do so.
        #[arg(long = "accept-injected-faults")]
        accepts_injected_faults: bool,
    },
}

#[derive(clap::Args)]
pub struct NodeArguments {
    #[command(flatten)]
    identity: IdentityArguments,
    /// The deployment file from the owner.
    #[arg(long = "deployment", value_name = "FILE")]
    deployment_file: PathBuf,
    /// The TLS listener.
    #[arg(long, value_name = "IP:PORT")]
    listen: SocketAddr,
    /// The plaintext listener for /metrics, /healthz and /readyz.
    #[arg(long, value_name = "IP:PORT")]
    metrics_listen: Option<SocketAddr>,
    /// A certificate chain from a public CA, for browsers. A scan server needs one if its operator has browser URLs.
    #[arg(long = "public-certificate", value_name = "FILE", requires = "public_key_file")]
    public_certificate_file: Option<PathBuf>,
    /// The private key of --public-certificate.
    #[arg(long = "public-certificate-key", value_name = "FILE", requires = "public_certificate_file")]
    public_key_file: Option<PathBuf>,
    /// No browser connects to the TLS listener, or you will set `node.public_identity` yourself.
    #[arg(long = "no-public-certificate", conflicts_with = "public_certificate_file")]
    omits_public_certificate: bool,
}

#[derive(clap::Args)]
pub struct StorageArguments {
    /// The data directory on the node's host; a relative path is inside the node directory [default: data].
    #[arg(long = "data-dir", value_name = "DIR")]
    data_directory: Option<PathBuf>,
}

#[derive(clap::Args)]
pub struct IdentityArguments {
    /// The node directory.
    #[arg(long = "dir", value_name = "DIR")]
    directory: PathBuf,
    /// The organisation's key directory.
    #[arg(long = "keys", value_name = "DIR")]
    key_directory: PathBuf,
    /// DNS names or IP addresses to add to the certificate, for tools such as curl. tpir needs none.
    #[arg(long = "host-name", value_name = "HOST", value_delimiter = ',')]
    host_names: Vec<String>,
    /// The certificate's lifetime.
    #[arg(long, value_name = "DAYS", default_value_t = CertificateOptions::DEFAULT_VALIDITY_DAYS)]
    #[arg(value_parser = clap::value_parser!(u16).range(1..))]
    validity_days: u16,
}

impl IdentityArguments {
    fn into_parts(self) -> (PathBuf, CertificateOptions) {
        let Self { directory, key_directory, host_names, validity_days } = self;
        (directory, CertificateOptions { key_directory, host_names, validity_days })
    }
}

pub fn run(arguments: Arguments) -> Result<ExitCode> {
    match arguments {
        Arguments::Create(arguments) => create_node(*arguments)?,
        Arguments::Init { role, config } => RoleConfig::load(role, &config)?.initialize_data_directory()?,
        Arguments::Renew(identity) => {
            let (directory, certificate) = identity.into_parts();
            renew_certificate(&directory, &certificate)?;
        }
    }
    Ok(ExitCode::SUCCESS)
}

fn create_node(arguments: CreateArguments) -> Result<()> {
    let (node, role) = match arguments {
        CreateArguments::Publisher { node, replica_index, storage } => {
            (node, RoleOptions::Publisher { replica_index, data_directory: storage.data_directory })
        }
        CreateArguments::Mirror { node, storage } => {
            (node, RoleOptions::Mirror { data_directory: storage.data_directory })
        }
        CreateArguments::Scan { node, advertised_address, shard_index, shard_count, thread_count, kernel, device } => {
            let shard = Shard { index: shard_index, count: shard_count };
            (node, RoleOptions::Scan { shard, thread_count, core_share: None, kernel, device, advertised_address })
        }
        CreateArguments::Relay { node, thread_count, accepts_injected_faults } => (
            node,
            RoleOptions::Relay(RelaySettings { thread_count, accepts_injected_faults, ..RelaySettings::default() }),
        ),
    };
    let (directory, certificate) = node.identity.into_parts();
    let public_files = node.public_certificate_file.zip(node.public_key_file);
    let options = NodeOptions {
        role,
        certificate,
        deployment_file: node.deployment_file,
        listen: node.listen,
        metrics_listen: node.metrics_listen,
        plaintext_listen: None,
        public_certificate: public_files
            .map(|(certificate_file, key_file)| IdentityFiles { certificate_file, key_file }),
        needs_public_certificate: !node.omits_public_certificate,
    };
    create_node_directory(&directory, options)
}
