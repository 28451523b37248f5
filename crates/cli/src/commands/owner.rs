//! `tpir owner`: the owner's keys, the deployment file and the root document.

use std::io::Write;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tpir_bench::load::options::parse_operator;
use tpir_deploy::apply::apply_owner_file;
use tpir_deploy::{
    Revocation, RootSigner, SuspensionResult, create_owner, describe_descriptor_change, fetch_retirement_position,
    file_names, load_descriptor, publish_root, read_retirement_position, send_suspension, set_relay_urls,
    update_deployment,
};
use tpir_pir::{MAX_FAULT_COUNT, OperatorId, OperatorSet, QUORUM_SIZE};
use tpir_protocol::advice::Suspension;
use tpir_protocol::deployment::OperatorDescriptor;
use tpir_protocol::replication::Position;
use tpir_server_runtime::PeerIdentity;

use crate::output::print_table;
use crate::runtime::block_on;

#[derive(clap::Subcommand)]
pub enum Arguments {
    /// Create or update the keys, the public files and every node directory that the owner's file describes.
    Apply {
        #[command(flatten)]
        apply: super::apply::Arguments,
        /// Sign a root document with this key if the operators' descriptors have changed.
        #[arg(long = "root-key", value_name = "FILE")]
        root_key_file: Option<PathBuf>,
    },
    /// Generate the owner's keys, deployment.toml, client.toml and editor.toml from seven descriptors.
    Init {
        /// The addresses of the publisher replicas, normally five, in replica order.
        #[arg(long = "publisher", value_name = "HOST:PORT", required = true, value_delimiter = ',')]
        publishers: Vec<String>,
        /// The owner's key directory.
        #[arg(long = "keys", value_name = "DIR")]
        key_directory: PathBuf,
        #[command(flatten)]
        descriptors: DescriptorArguments,
    },
    /// Replace operators' descriptors in deployment.toml and client.toml.
    Update {
        #[command(flatten)]
        root: RootArguments,
        #[command(flatten)]
        descriptors: DescriptorArguments,
    },
    /// Set the relays' URLs in deployment.toml and client.toml. The first call creates their CA. Needs no secret key.
    SetRelays {
        /// The owner's key directory.
        #[arg(long = "keys", value_name = "DIR")]
        key_directory: PathBuf,
        /// The base URLs at which readers reach the relays. With none, client.toml lists no relay.
        #[arg(value_name = "URL")]
        urls: Vec<String>,
    },
    /// Replace signing.key with a new key. The old one stays valid until it is retired.
    RotateSigningKey(RootArguments),
    /// Make readers and nodes reject every signing key but the newest.
    RetireSigningKeys {
        #[command(flatten)]
        root: RootArguments,
        /// The last genuine manifest, from `tpir owner find-manifest`. By default, the publishers and operators are asked.
        #[arg(long = "manifest", value_name = "VERSION:HASH", value_parser = parse_position)]
        position: Option<Position>,
        /// Name no manifest, as release 0.2.0 did.
        #[arg(long, value_name = "VERSION", hide = true, conflicts_with = "position")]
        last_version: Option<u64>,
    },
    /// Print the newest manifest of the newest signing key, for `retire-signing-keys --manifest`. Needs no secret key.
    FindManifest {
        /// The directory with deployment.toml.
        #[arg(long = "keys", value_name = "DIR")]
        key_directory: PathBuf,
        /// Print the manifest in this stopped publisher's data directory instead, whichever key signed it.
        #[arg(long, value_name = "DIR")]
        data_directory: Option<PathBuf>,
    },
    /// Hand over to a new root key.
    RotateRootKey {
        #[command(flatten)]
        root: RootArguments,
        /// The file to create for the new key.
        #[arg(long, value_name = "FILE")]
        new_root_key: PathBuf,
    },
    /// Revoke a node's certificate, of the owner, an operator or a relay.
    RevokeCertificate {
        #[command(flatten)]
        root: RootArguments,
        /// The node's node.crt, or its previous.crt, which holds every certificate that `tpir node renew` has replaced.
        #[arg(value_name = "CERTIFICATE")]
        certificate_file: PathBuf,
        /// For a file that does not prove possession of its keys: the operator's id, `owner` or `relays`. For an operator, the
        /// command needs the network, to check that no other organisation's node has one of the keys.
        #[arg(long, value_name = "ISSUER", value_parser = parse_issuer)]
        issuer: Option<PeerIdentity>,
    },
    /// Send the root document in deployment.toml to the running nodes. Needs no secret key.
    Publish {
        /// The directory with deployment.toml.
        #[arg(long = "keys", value_name = "DIR")]
        key_directory: PathBuf,
        /// Publish even if readers will reject the version that an operator serves.
        #[arg(long = "force")]
        is_forced: bool,
    },
    /// Advise readers to avoid one or two operators for a while. With no operator, end the suspension.
    Suspend {
        /// A publisher's config.toml, whose certificate identifies the owner.
        #[arg(long = "config", value_name = "FILE")]
        config_file: PathBuf,
        #[arg(value_name = "OPERATOR", value_parser = parse_operator)]
        operators: Vec<OperatorId>,
        #[arg(long = "for", value_name = "DURATION", default_value = "1h", value_parser = humantime::parse_duration)]
        duration: Duration,
    },
}

#[derive(clap::Args)]
pub struct RootArguments {
    /// The owner's key directory.
    #[arg(long = "keys", value_name = "DIR")]
    key_directory: PathBuf,
    /// The root key, if it is not in the key directory.
    #[arg(long = "root-key", value_name = "FILE")]
    root_key_file: Option<PathBuf>,
}

#[derive(clap::Args)]
pub struct DescriptorArguments {
    /// Files written by `tpir operator init`.
    #[arg(value_name = "DESCRIPTOR", required = true)]
    descriptor_files: Vec<PathBuf>,
}

impl RootArguments {
    fn sign_change(&self, change: impl FnOnce(RootSigner) -> Result<u64>) -> Result<()> {
        let serial = change(RootSigner::open(&self.key_directory, self.root_key_file.as_deref())?)?;
        eprintln!(
            "Signed root document {serial}. Run `tpir owner publish --keys {}`, and distribute {} and {} again.",
            self.key_directory.display(),
            file_names::DEPLOYMENT,
            file_names::CLIENT_CONFIG
        );
        Ok(())
    }
}

impl DescriptorArguments {
    fn load_descriptors(&self) -> Result<Vec<OperatorDescriptor>> {
        self.descriptor_files.iter().map(|path| load_descriptor(path)).collect()
    }
}

fn format_position(position: Position) -> String {
    format!("{}:{}", position.version, hex::encode(position.manifest_hash))
}

fn parse_position(text: &str) -> Result<Position> {
    let (version, hash) = text.split_once(':').context("expected the output of `tpir owner find-manifest`")?;
    Ok(Position { version: version.parse()?, manifest_hash: hex::FromHex::from_hex(hash)? })
}

fn parse_issuer(text: &str) -> Result<PeerIdentity> {
    match text {
        "owner" => Ok(PeerIdentity::Owner),
        "relays" => Ok(PeerIdentity::Relay),
        _ => Ok(PeerIdentity::Operator(OperatorId::new(text.parse().context("expected 1 to 7, owner or relays")?)?)),
    }
}

pub fn run(arguments: Arguments) -> Result<ExitCode> {
    match arguments {
        Arguments::Apply { apply, root_key_file } => {
            apply.run(|path| apply_owner_file(path, root_key_file.as_deref()))?;
        }
        Arguments::Init { publishers, key_directory, descriptors } => {
            create_owner(&key_directory, publishers, descriptors.load_descriptors()?)?;
            let [deployment, client_config, root_key] =
                [file_names::DEPLOYMENT, file_names::CLIENT_CONFIG, file_names::ROOT_KEY]
                    .map(|name| key_directory.join(name).display().to_string());
            eprintln!(
                "Send {deployment} to the operators, publish {client_config} to readers, and move {root_key} offline."
            );
        }
        Arguments::Update { root, descriptors } => {
            root.sign_change(|signer| {
                let operators = descriptors.load_descriptors()?;
                let get_former = |id| signer.get_deployment().get_operator(id);
                let changes = operators.iter().filter_map(|new| describe_descriptor_change(get_former(new.id), new));
                changes.for_each(|change| eprintln!("Signing that {change}."));
                update_deployment(signer, operators)
            })?;
        }
        Arguments::SetRelays { key_directory, urls } => {
            set_relay_urls(&key_directory, &urls)?;
            let [deployment, relay_keys, client_config, direct_config] = [
                file_names::DEPLOYMENT,
                file_names::RELAY_KEY_DIRECTORY,
                file_names::CLIENT_CONFIG,
                file_names::DIRECT_CLIENT_CONFIG,
            ]
            .map(|name| key_directory.join(name).display().to_string());
            eprintln!(
                "Send {deployment} to the operators, create each relay with `tpir node create relay --keys {relay_keys}`, and \
                 then publish {client_config}. Clients of release 0.3.1 need {direct_config}."
            );
        }
        Arguments::RotateSigningKey(root) => root.sign_change(RootSigner::rotate_signing_key)?,
        Arguments::RetireSigningKeys { root, last_version: Some(last_version), .. } => {
            root.sign_change(|signer| signer.retire_signing_keys_at_version(last_version))?;
        }
        Arguments::RetireSigningKeys { root, position, .. } => root.sign_change(|signer| {
            let position = position.map_or_else(|| block_on(fetch_retirement_position(&root.key_directory)), Ok)?;
            eprintln!("Retiring the older keys at manifest {}.", format_position(position));
            signer.retire_signing_keys(position)
        })?,
        Arguments::FindManifest { key_directory, data_directory } => {
            let position = match data_directory {
                Some(data_directory) => read_retirement_position(&key_directory, &data_directory)?,
                None => block_on(fetch_retirement_position(&key_directory))?,
            };
            writeln!(std::io::stdout(), "{}", format_position(position))?;
        }
        Arguments::RotateRootKey { root, new_root_key } => {
            root.sign_change(|signer| signer.rotate_root_key(&new_root_key))?
        }
        Arguments::RevokeCertificate { root, certificate_file, issuer } => root.sign_change(|signer| {
            let revocation = block_on(Revocation::prepare(signer, &certificate_file, issuer))?;
            eprintln!("{revocation}");
            revocation.commit()
        })?,
        Arguments::Suspend { config_file, operators, duration } => {
            let results = block_on(send_suspension(&config_file, &Suspension { operators, duration }))?;
            let rows = results.iter().map(|SuspensionResult { operator, address, result }| {
                let outcome = result.as_ref().map_or_else(|error| format!("{error:#}"), |()| "accepted".into());
                [operator.to_string(), address.clone(), outcome]
            });
            print_table(["OPERATOR", "SCAN SERVER", "SUSPENSION"], rows)?;
            let accepting = results.iter().filter(|server| server.result.is_ok()).map(|server| server.operator);
            let count = OperatorSet::from_iter(accepting).len();
            ensure!(
                count >= QUORUM_SIZE,
                "only {count} operators accepted the suspension, so readers may not follow it"
            );
        }
        Arguments::Publish { key_directory, is_forced } => {
            let publication = block_on(publish_root(&key_directory, is_forced))?;
            let rows = publication.nodes.iter().map(|(address, result)| {
                [
                    address.clone(),
                    result.as_ref().map_or_else(|error| format!("{error:#}"), |()| publication.serial.to_string()),
                ]
            });
            print_table(["NODE", "ROOT DOCUMENT"], rows)?;
            // A lying operator can claim anything, so the count must include an honest node.
            let count = publication.store_count;
            ensure!(
                count > MAX_FAULT_COUNT,
                "only {count} publishers and mirrors hold root document {}",
                publication.serial
            );
        }
    }
    Ok(ExitCode::SUCCESS)
}
