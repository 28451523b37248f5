//! `tpir editor`: managing editor credentials.

use std::fs::{File, OpenOptions};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, bail};
use tpir_editor::{ApiClient, ApiError};
use tpir_files::load_settings;
use tpir_protocol::deployment::Deployment;
use tpir_protocol::edit::{CredentialRequest, EditorQuota, ErrorCode, compute_value_hash};
use tpir_protocol::scope::KeyScope;
use tpir_transport::Identity;

use crate::editing::{ScopeArguments, run_editor_task};
use crate::history_format::format_time;

#[derive(clap::Subcommand)]
pub enum Arguments {
    /// Issue a credential and write the editor's configuration file. Replaces the editor's earlier credential.
    Add {
        /// ASCII letters, digits, hyphens and underscores. Operators and readers can see the name.
        name: String,
        /// The configuration file to create. It holds the secret token.
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
        /// Make the credential invalid after this time, such as 90d or 12h [default: never]
        #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
        expires_in: Option<Duration>,
        #[command(flatten)]
        scope: ScopeArguments,
        #[command(flatten)]
        owner: OwnerArguments,
    },
    /// Revoke an editor's credential.
    Revoke {
        name: String,
        #[command(flatten)]
        owner: OwnerArguments,
    },
    /// Print or change how much a credential with key prefixes may add to the table. Its token stays valid.
    Quota {
        name: String,
        /// The limit on the records that the editor adds, less those that it deletes.
        #[arg(long, value_name = "COUNT")]
        max_records: Option<u64>,
        /// The same limit in bytes, before compression and with an estimate for the search index.
        #[arg(long, value_name = "BYTES")]
        max_bytes: Option<u64>,
        #[command(flatten)]
        owner: OwnerArguments,
    },
    /// Print the names of the editors that have a credential, with its key prefixes and expiry time.
    List {
        #[command(flatten)]
        owner: OwnerArguments,
    },
}

#[derive(clap::Args)]
pub struct OwnerArguments {
    /// A publisher replica's configuration file. Its certificate authenticates the request.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

pub fn run(arguments: Arguments) -> Result<ExitCode> {
    let (Arguments::Add { owner, .. }
    | Arguments::Revoke { owner, .. }
    | Arguments::Quota { owner, .. }
    | Arguments::List { owner }) = &arguments;
    let config: tpir_publisher::Config = load_settings(&owner.config)?;
    let deployment = crate::runtime::block_on(tpir_publisher::fetch_owner_deployment(&config))?;
    let client = ApiClient::for_owner(&deployment, &Identity::load(&config.node.identity)?)?;
    run_editor_task(async {
        match arguments {
            Arguments::Add { name, output, expires_in, scope, .. } => {
                add_editor(&client, &deployment, name, scope.to_scope()?, expires_in, &output).await?
            }
            Arguments::Revoke { name, .. } => {
                let reply = client.update_credential(&CredentialRequest::Revoke { name: name.clone() }).await;
                if matches!(&reply, Err(ApiError::Rejected(error)) if error.code == ErrorCode::PreconditionFailed) {
                    bail!("no editor named {name} has a credential");
                }
                println!("revoked {name} in version {}", reply?.version);
            }
            Arguments::Quota { name, max_records: None, max_bytes: None, .. } => {
                let quota = client.list_editors().await?.quotas.remove(&name);
                let EditorQuota { max_record_count, max_bytes, added_record_count, added_bytes } =
                    quota.with_context(|| format!("no editor named {name} has a credential with key prefixes"))?;
                println!(
                    "added {added_record_count} of {max_record_count} records, {added_bytes} of {max_bytes} bytes"
                );
            }
            Arguments::Quota { name, max_records: max_record_count, max_bytes, .. } => {
                let request = CredentialRequest::SetQuota { name: name.clone(), max_record_count, max_bytes };
                println!("set the quota of {name} in version {}", client.update_credential(&request).await?.version);
            }
            Arguments::List { .. } => {
                let list = client.list_editors().await?;
                for name in &list.editors {
                    let mut line = name.clone();
                    line.extend(list.key_prefixes.get(name).map(|scope| format!("\t{:?}", scope.get_prefixes())));
                    line.extend(
                        list.expiry_unix_times_ms.get(name).map(|&time| format!("\tvalid until {}", format_time(time))),
                    );
                    println!("{line}");
                }
            }
        }
        Ok(())
    })
}

/// Writes the file first, so that a credential is never valid while its token is lost.
async fn add_editor(
    client: &ApiClient,
    deployment: &Deployment,
    name: String,
    key_prefixes: KeyScope,
    lifetime: Option<Duration>,
    output_file: &Path,
) -> Result<()> {
    let mut token = tpir_publisher::generate_editor_token(&name)?;
    if lifetime.is_some() || !key_prefixes.is_unrestricted() {
        token.push_str(tpir_publisher::LIMITED_TOKEN_SUFFIX);
    }
    let unix_time = UNIX_EPOCH.elapsed()?;
    let expiry_unix_time_ms = lifetime.map(|lifetime| u64::try_from(unix_time.saturating_add(lifetime).as_millis()));
    let expiry_unix_time_ms = expiry_unix_time_ms.transpose().context("--expires-in is too long")?;
    let request = CredentialRequest::Issue {
        name: name.clone(),
        token_hash: compute_value_hash(token.as_bytes()),
        key_prefixes,
        expiry_unix_time_ms,
    };

    let text = toml::to_string(&deployment.to_editor_config(token))?;
    let file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(output_file);
    let directory = output_file.parent().filter(|path| !path.as_os_str().is_empty()).unwrap_or(Path::new("."));
    file.and_then(|mut file| file.write_all(text.as_bytes()).and_then(|()| file.sync_all()))
        .and_then(|()| File::open(directory)?.sync_all())
        .with_context(|| format!("cannot write {}", output_file.display()))?;
    let reply = match client.update_credential(&request).await {
        Err(error @ ApiError::Unavailable(_)) => {
            let message = format!("kept {}, since its token may have replaced that of {name}", output_file.display());
            return Err(anyhow::Error::new(error).context(message));
        }
        result => result.inspect_err(|_| drop(std::fs::remove_file(output_file)))?,
    };
    println!("added {name} in version {}; wrote {}", reply.version, output_file.display());
    Ok(())
}
