//! `tpir status`: each operator's version and faults, as any reader sees them, and whether the publisher accepts edits.

use std::collections::BTreeSet;
use std::io::{Write, stdout};
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::join_all;
use serde::Serialize;
use tokio::time::timeout;
use tpir_probe::{Probe, fetch_release};
use tpir_protocol::deployment::EditorConfig;
use tpir_protocol::edit::{ReplicaStatus, STATUS_PATH};
use tpir_transport::{HttpClient, Revocations, TlsClientConfig};

use super::probe::ProbeArguments;
use crate::exit_code;
use crate::output::{format_optional, print_table};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_REPLICA_STATUS_BYTES: usize = 4096;

#[derive(clap::Args)]
#[command(about = None, long_about = None)]
pub struct Arguments {
    #[command(flatten)]
    probe: ProbeArguments,
    /// Also check the publisher replicas in this editor configuration. Exits with 4 if edits are stopped, with 5 if
    /// they would stop with one replica fewer, and with 7 if an operator serves a version that the leader did not sign.
    #[arg(long, value_name = "FILE")]
    editor_config: Option<PathBuf>,
    /// Print {newest_version, privacy_failure, lookup_refusal, fallback_refusal, is_config_outdated, operators, relays, publishers, edits, suspected_forgery}.
    #[arg(long)]
    json: bool,
}

#[derive(Serialize)]
struct Report {
    #[serde(flatten)]
    lookups: tpir_probe::Report,
    publishers: Vec<PublisherStatus>,
    /// `None` without an editor configuration.
    edits: Option<EditAvailability>,
    /// Why the signing key may be stolen. `None` without a leader.
    suspected_forgery: Option<String>,
}

#[derive(Serialize)]
#[serde(tag = "state", rename_all = "snake_case")]
enum EditAvailability {
    /// `spare_replica_count` more replicas may stop or restart.
    Available {
        spare_replica_count: usize,
    },
    NoMargin {
        reason: String,
    },
    Stopped {
        reason: String,
    },
}

#[derive(Serialize)]
struct PublisherStatus {
    address: String,
    #[serde(flatten)]
    status: Option<ReplicaStatus>,
    release: Option<String>,
    error: Option<String>,
}

pub fn run(arguments: Arguments) -> Result<ExitCode> {
    let probe = arguments.probe.create_probe()?;
    let editor_config = arguments.editor_config.as_deref().map(tpir_files::load_config).transpose()?;
    let report = crate::runtime::block_on_threads(2, fetch_report(probe, editor_config))?;
    if arguments.json {
        writeln!(stdout(), "{}", serde_json::to_string(&report)?)?;
    } else {
        print_report(&report)?;
    }
    Ok(match report.edits {
        _ if report.lookups.privacy_failure.is_some() => exit_code::NOT_PRIVATE.into(),
        _ if report.suspected_forgery.is_some() => exit_code::UNKNOWN_VERSION.into(),
        _ if report.lookups.lookup_refusal.is_some() => exit_code::REFUSED.into(),
        Some(EditAvailability::Stopped { .. }) => exit_code::EDITS_STOPPED.into(),
        Some(EditAvailability::NoMargin { .. }) => exit_code::NO_MARGIN.into(),
        Some(EditAvailability::Available { .. }) | None => ExitCode::SUCCESS,
    })
}

fn assess_edits(publishers: &[PublisherStatus]) -> EditAvailability {
    let statuses = publishers.iter().filter_map(|publisher| publisher.status);
    let ready_count = statuses.clone().filter(|status| status.is_ready).count();
    let Some(leader) = statuses.filter(ReplicaStatus::can_commit).max_by_key(|status| status.term) else {
        let reason = format!("no leader can commit; {ready_count} of {} replicas are ready", publishers.len());
        return EditAvailability::Stopped { reason };
    };
    let ReplicaStatus { connected_mirror_count, ack_quorum, connected_replica_count, replica_count, .. } = leader;
    if !leader.has_receipt_quorum() {
        let reason = format!("{connected_mirror_count} mirrors reach the leader; an edit needs {ack_quorum}");
        return EditAvailability::Stopped { reason };
    }
    if leader.is_disk_full {
        return EditAvailability::Stopped { reason: "the leader's disk is nearly full".into() };
    }
    let available_count = ready_count.min(connected_replica_count);
    match available_count.saturating_sub(leader.get_majority_count()) {
        0 => EditAvailability::NoMargin {
            reason: format!("{available_count} of {replica_count} replicas are available; stop or restart no other"),
        },
        spare_replica_count => EditAvailability::Available { spare_replica_count },
    }
}

/// A leader stores every version before a mirror can copy it.
fn find_forgery(lookups: &tpir_probe::Report, publishers: &[PublisherStatus]) -> Option<String> {
    let statuses = publishers.iter().filter_map(|publisher| publisher.status);
    let leaders = statuses.filter(ReplicaStatus::can_commit);
    let leader_version = leaders.filter_map(|status| status.version).max()?;
    let operators = lookups.operators.iter().filter(|operator| operator.version > Some(leader_version));
    let (ids, version) = (Vec::from_iter(operators.map(|operator| operator.id.get())), lookups.newest_version?);
    (!ids.is_empty()).then(|| {
        format!("operators {ids:?} serve versions up to {version}, but the leader's newest is {leader_version}")
    })
}

async fn fetch_report(mut probe: Probe, editor_config: Option<EditorConfig>) -> Result<Report> {
    let has_editor_config = editor_config.is_some();
    let (lookups, publishers) = tokio::join!(probe.run_round(), fetch_publisher_statuses(editor_config.clone()));
    let (mut lookups, publishers) = (lookups?, publishers?);
    let mut suspected_forgery = find_forgery(&lookups, &publishers);
    if suspected_forgery.is_some() {
        // An edit may have reached the operators after the publishers' replies.
        suspected_forgery = find_forgery(&lookups, &fetch_publisher_statuses(editor_config).await?);
    }
    lookups.raise_newest_version(publishers.iter().filter_map(|publisher| publisher.status?.version).max());
    let edits = has_editor_config.then(|| assess_edits(&publishers));
    Ok(Report { lookups, publishers, edits, suspected_forgery })
}

async fn fetch_publisher_statuses(config: Option<EditorConfig>) -> Result<Vec<PublisherStatus>> {
    let Some(config) = config else { return Ok(Vec::new()) };
    let revocations = Revocations::new(config.revoked_node_keys.iter().map(|key| key.0));
    let tls = TlsClientConfig::new(&config.owner_ca_certificate_pem, None)?.with_revocations(&revocations);
    let requests = config.publishers.into_iter().map(async |address| {
        let client = HttpClient::new(&address, &tls);
        let (result, release) = tokio::join!(fetch_replica_status(&client), fetch_release(&client));
        PublisherStatus { address, release, error: format_error(&result), status: result.ok() }
    });
    Ok(join_all(requests).await)
}

async fn fetch_replica_status(client: &HttpClient) -> Result<ReplicaStatus> {
    let body =
        timeout(REQUEST_TIMEOUT, client.get(STATUS_PATH, MAX_REPLICA_STATUS_BYTES)).await.context("no reply")??;
    Ok(serde_json::from_slice(&body)?)
}

fn format_error<T>(result: &Result<T>) -> Option<String> {
    result.as_ref().err().map(|error| format!("{error:#}"))
}

fn format_distinct(values: impl Iterator<Item = String>) -> String {
    let values = Vec::from_iter(BTreeSet::from_iter(values));
    if values.is_empty() { "-".into() } else { values.join(",") }
}

fn format_latency(latency_ms: Option<u64>) -> String {
    format_optional(latency_ms.map(|latency_ms| format!("{latency_ms} ms")))
}

fn print_report(report: &Report) -> Result<()> {
    let operator_rows = report.lookups.operators.iter().map(|operator| {
        let serving_count = operator.serving_endpoint_count;
        let releases = operator.endpoints.iter().filter(|endpoint| endpoint.version.is_some());
        let releases = releases.map(|endpoint| &endpoint.release).chain([&operator.mirror_release]);
        [
            format!("operator {}", operator.id),
            operator.name.clone(),
            format!("{serving_count}/{} serving", serving_count + operator.errors.len()),
            format_optional(operator.version),
            format_optional(operator.lag),
            format_optional(operator.endpoints.iter().filter_map(|endpoint| endpoint.root_serial).min()),
            format_distinct(operator.endpoints.iter().filter_map(|endpoint| endpoint.device.clone())),
            format_latency(operator.latency_ms),
            format_distinct(releases.map(|release| format_optional(release.as_ref()))),
            format_optional(
                operator
                    .iterate_all_endpoints()
                    .flat_map(|endpoint| endpoint.faults.keys())
                    .min()
                    .map(|fault| fault.get_name()),
            ),
        ]
    });
    let relay_rows = report.lookups.relays.iter().enumerate().map(|(index, relay)| {
        let endpoint = &relay.url.endpoint;
        [
            format!("relay {index}"),
            endpoint.address.clone(),
            if relay.serves_native_clients { "serving" } else { "not serving" }.into(),
            format_optional(endpoint.version),
            "-".into(),
            "-".into(),
            "-".into(),
            format_latency(endpoint.latency_ms),
            format_optional(endpoint.release.as_ref()),
            format_optional(endpoint.faults.keys().min().map(|fault| fault.get_name())),
        ]
    });
    let publisher_rows = report.publishers.iter().enumerate().map(|(index, publisher)| {
        [
            format!("publisher {index}"),
            publisher.address.clone(),
            format_optional(publisher.status.map(describe_replica)),
            format_optional(publisher.status.and_then(|status| status.version)),
            "-".into(),
            "-".into(),
            "-".into(),
            "-".into(),
            format_optional(publisher.release.as_ref()),
            format_optional(publisher.error.as_ref()),
        ]
    });
    print_table(
        ["NODE", "NAME", "STATE", "VERSION", "LAG", "ROOT", "DEVICE", "LATENCY", "RELEASE", "FAULT"],
        operator_rows.chain(relay_rows).chain(publisher_rows),
    )?;
    writeln!(stdout())?;
    for operator in &report.lookups.operators {
        for endpoint in operator.iterate_all_endpoints() {
            for (fault, evidence) in &endpoint.faults {
                writeln!(
                    stdout(),
                    "Operator {} at {} is {}: {evidence}",
                    operator.id,
                    endpoint.address,
                    fault.get_name()
                )?;
            }
        }
    }
    for endpoint in report.lookups.relays.iter().map(|relay| &relay.url.endpoint) {
        for (fault, evidence) in &endpoint.faults {
            writeln!(stdout(), "The relay at {} is {}: {evidence}", endpoint.address, fault.get_name())?;
        }
    }
    if report.lookups.is_config_outdated {
        writeln!(
            stdout(),
            "The configuration is outdated: the owner has changed operators. These are the current ones."
        )?;
    }
    if let Some(reason) = &report.lookups.privacy_failure {
        writeln!(stdout(), "Lookups are not private: {reason}.")?;
    }
    if let Some(reason) = &report.suspected_forgery {
        writeln!(stdout(), "Versions may be forged: {reason}. See \"If versions were forged\" in the runbook.")?;
    }
    let relays = &report.lookups.relays;
    match (&report.lookups.lookup_refusal, &report.lookups.fallback_refusal) {
        (Some(reason), _) => writeln!(stdout(), "Lookups are refused: {reason}.")?,
        (None, Some(reason)) => {
            writeln!(stdout(), "Lookups work, but readers have no fallback from the relays: {reason}.")?
        }
        (None, None) if !relays.is_empty() && !relays.iter().any(|relay| relay.serves_native_clients) => writeln!(
            stdout(),
            "Lookups work, but no relay serves native clients, so the operators see their addresses."
        )?,
        (None, None) => writeln!(stdout(), "Lookups work.")?,
    }
    let summary = match &report.edits {
        None => return Ok(()),
        Some(EditAvailability::Available { spare_replica_count }) => {
            format!("Edits are accepted. Spare replicas: {spare_replica_count}.")
        }
        Some(EditAvailability::NoMargin { reason }) => format!("Edits are accepted, with no margin: {reason}."),
        Some(EditAvailability::Stopped { reason }) => format!("Edits are stopped: {reason}."),
    };
    Ok(writeln!(stdout(), "{summary}")?)
}

fn describe_replica(status: ReplicaStatus) -> &'static str {
    match status {
        ReplicaStatus { is_ready: false, .. } => "not ready",
        ReplicaStatus { is_leader: false, .. } => "follower",
        _ if status.can_commit() => "leader",
        _ => "no majority",
    }
}
