//! The shipped alert rules in a real Prometheus, and `tpir status`, on a cluster with a fault.

use std::fs;
use std::net::SocketAddr;
use std::process::{Command, Stdio};

use rustix::process::Signal;
use serde_json::{Value, json};
use tpir_fixtures::{fetch_http, wait_until};

use crate::fixture::{ChildGuard, Fixture, get_metrics_address, get_repository_path};
use crate::keys::load_deployment;
use crate::monitoring::wait_for_status;
use crate::retirement::{append_forged_versions, wait_for_mirror};

struct Prometheus {
    address: SocketAddr,
    _process: ChildGuard,
}

impl Prometheus {
    /// Scrapes every node. The rules' windows and delays of one minute are shortened to two seconds.
    fn start(fixture: &Fixture) -> Self {
        let rules = fs::read_to_string(get_repository_path("deploy/prometheus/alerts.yml")).unwrap();
        fixture.write_file("alerts.yml", rules.replace("[1m]", "[2s]").replace("for: 1m", "for: 2s"));
        let targets = Vec::from_iter(fixture.list_processes().iter().map(get_metrics_address));
        let config = json!({
            "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
            "rule_files": ["alerts.yml"],
            "scrape_configs": [{"job_name": "tpir", "static_configs": [{"targets": targets}]}],
        });
        fixture.write_file("prometheus.yml", config.to_string());
        let (address, mut command) = (fixture.ports.get_address(100), Command::new("prometheus"));
        command.args(["--config.file=prometheus.yml", "--storage.tsdb.path=tsdb"]);
        command.arg(format!("--web.listen-address={address}")).current_dir(fixture.get_path("."));
        Self { address, _process: ChildGuard(command.stderr(Stdio::null()).spawn().unwrap()) }
    }

    fn wait_for_alert(&self, name: &str) {
        wait_until(&format!("{name} fires"), || {
            let reply = fetch_http(self.address, "/api/v1/alerts");
            let reply: Value = reply.and_then(|reply| serde_json::from_str(reply.body()).ok()).unwrap_or_default();
            let mut alerts = reply["data"]["alerts"].as_array().into_iter().flatten();
            alerts.any(|alert| alert["labels"]["alertname"] == name && alert["state"] == "firing")
        });
    }
}

#[test]
#[ignore = "needs prometheus on PATH; scripts/test runs it"]
fn prometheus_reports_revoked_mirrors_and_the_stopped_edits_although_no_editor_waits() {
    let fixture = Fixture::with_synthetic_cluster("");
    let prometheus = Prometheus::start(&fixture);
    for id in 1..=3 {
        fixture.run_command(&format!("owner revoke-certificate --keys keys/owner mirror-{id}/node.crt"));
    }
    fixture.run_command("owner publish --keys keys/owner");
    prometheus.wait_for_alert("TpirCertificateRevoked");
    prometheus.wait_for_alert("TpirEditsStopped");
}

#[test]
#[ignore = "needs prometheus on PATH; scripts/test runs it"]
fn prometheus_and_status_report_a_version_that_the_leader_did_not_sign() {
    let fixture = Fixture::with_synthetic_cluster("");
    let prometheus = Prometheus::start(&fixture);
    let version = fixture.put_value("dose", b"genuine");
    wait_for_status(&fixture, 0, "Edits are accepted");
    wait_for_mirror(&fixture, "mirror-7", version);
    fixture.stop_processes(Signal::TERM, |process| process.name == "mirror-7");
    fixture.write_file("retired.key", fixture.read_file("keys/owner/signing.key"));
    append_forged_versions(&fixture, &load_deployment(&fixture), &fixture.get_path("mirror-7/data"), version + 1);
    let _liar = fixture.spawn_node("mirror", "mirror-7");
    wait_for_status(&fixture, 7, "Versions may be forged");
    prometheus.wait_for_alert("TpirVersionForged");
}
