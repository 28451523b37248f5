//! What `tpir status` says when some of the readers' paths fail.

use std::sync::Arc;

use axum::Router;
use axum::http::{Method, Request, Uri};
use bytes::Bytes;
use rustix::process::Signal;
use serde_json::Value;
use tokio::net::TcpListener;
use tokio::runtime::Runtime;
use tpir_client::{ClientConfig, TransportReply};
use tpir_deploy::Role;
use tpir_transport::browser::RelayTls;

use crate::fixture::Fixture;

#[track_caller]
fn run_status(fixture: &Fixture, config: &ClientConfig, expected_code: i32) -> Value {
    fixture.write_file("changed.toml", toml::to_string(config).unwrap());
    let output = fixture.assert_exit_code("status --config changed.toml --max-latency-ms 60000 --json", expected_code);
    serde_json::from_slice(&output.stdout).unwrap()
}

/// Makes the browser URLs accept connections and refuse every request, as a misconfigured proxy does.
fn block_browser_urls(mut config: ClientConfig) -> ClientConfig {
    config.operators.iter_mut().flat_map(|operator| &mut operator.browser_urls).for_each(|url| *url += "/blocked");
    config
}

/// Returns the URL of a proxy to `relay_url` that drops the replies' headers.
fn start_proxy_without_cors(runtime: &Runtime, relay_url: String) -> String {
    let client = RelayTls::new(None).unwrap().create_client(&relay_url, Arc::default()).unwrap();
    let forward_request = async move |method: Method, uri: Uri, body: Bytes| {
        let request = Request::builder().method(method).uri(format!("{relay_url}{}", uri.path())).body(body).unwrap();
        TransportReply::fetch(&client, request, usize::MAX).await.unwrap().body
    };
    let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    runtime.spawn(axum::serve(listener, Router::new().fallback(forward_request)).into_future());
    url
}

#[test]
fn status_fails_only_when_some_kind_of_reader_has_no_path() {
    let fixture = Fixture::with_synthetic_cluster("");
    fixture.wait_for_relays(7);
    let (config, runtime) = (fixture.load_client_config(), Runtime::new().unwrap());
    let report = run_status(&fixture, &config, 0);
    assert!(report["fallback_refusal"].is_null() && report["relays"][1]["serves_browsers"] == true, "{report}");

    let blocked = block_browser_urls(config.clone());
    let report = run_status(&fixture, &blocked, 0);
    assert!(report["fallback_refusal"].as_str().unwrap().contains("/blocked/v1/"), "{report}");
    let report = run_status(&fixture, &blocked.clone().without_relays(), 3);
    assert!(report["lookup_refusal"].as_str().unwrap().contains("a browser's lookup failed"), "{report}");

    let relay_urls = vec![start_proxy_without_cors(&runtime, config.relay_urls[0].clone())];
    let relay = &run_status(&fixture, &ClientConfig { relay_urls, ..blocked }, 3)["relays"][0];
    assert!(relay["serves_native_clients"] == true && relay["serves_browsers"] == false, "{relay}");
    assert!(relay["faults"]["failing"].as_str().unwrap().contains("access-control-allow-origin"), "{relay}");

    fixture.stop_processes(Signal::KILL, |process| process.role == Role::Relay);
    let report = run_status(&fixture, &config, 0);
    assert!(!report["relays"][0]["faults"]["down"].as_str().unwrap().contains("direct_fallback"), "{report}");
    let report = run_status(&fixture, &ClientConfig { direct_fallback: Some(false), ..config }, 3);
    assert!(report["lookup_refusal"].as_str().unwrap().contains("direct_fallback"), "{report}");
}

#[test]
fn status_names_a_relay_certificate_that_native_clients_reject() {
    let fixture = Fixture::with_synthetic_cluster("--browser-tls");
    fixture.wait_for_relays(7);
    let config = ClientConfig { relay_ca_certificate_pem: None, ..fixture.load_client_config() };
    let fault = &run_status(&fixture, &config, 0)["relays"][0]["faults"]["down"];
    assert!(fault.as_str().unwrap().contains("certificate: UnknownIssuer"), "{fault}");
    let text = String::from_utf8(fixture.run_command("status --config changed.toml --max-latency-ms 60000")).unwrap();
    assert!(text.contains("no relay serves native clients"), "{text}");
}

#[test]
fn operators_without_a_public_port_serve_through_relays_and_count_as_down_directly() {
    let fixture = Fixture::with_synthetic_cluster("");
    fixture.wait_for_relays(7);
    let close_operators = |count: usize, closes_endpoints: bool| {
        let mut config = fixture.load_client_config();
        for operator in &mut config.operators[..count] {
            operator.browser_urls.clear();
            if closes_endpoints {
                operator.endpoints = vec![fixture.ports.get_address(100).to_string()];
            }
        }
        config
    };
    let report = run_status(&fixture, &close_operators(2, true).without_relays(), 0);
    assert!(report["operators"][1]["endpoints"][0]["faults"]["down"].is_string(), "{report}");
    assert!(run_status(&fixture, &close_operators(2, true), 0)["fallback_refusal"].is_null());
    for (config, expected_refusal) in [
        (close_operators(3, true), "4 operators serve without"),
        (close_operators(3, false), "4 operators serve browsers"),
    ] {
        let report = run_status(&fixture, &config, 0);
        assert!(report["fallback_refusal"].as_str().unwrap().starts_with(expected_refusal), "{report}");
        assert!(report["relays"][0]["serves_browsers"] == true, "{report}");
    }

    assert!(run_status(&fixture, &close_operators(7, false), 0)["fallback_refusal"].is_null());
    let text = String::from_utf8(fixture.run_command("status --config changed.toml --browsers")).unwrap();
    assert!(text.contains("readers have no fallback from the relays: 0 operators serve browsers"), "{text}");
}

#[test]
fn status_finds_a_native_endpoint_on_the_host_of_another_operator() {
    let fixture = Fixture::with_synthetic_cluster("");
    fixture.wait_for_relays(7);
    let library_path = fixture.compile_library("resolve_from_file.c");
    let hosts = ["one.test", "two.test", "127.0.0.1", "localhost"].map(|name| format!("{name} 127.0.0.1\n"));
    fixture.write_file("hosts", hosts.concat());
    let run_with_hosts = |host_names: &[&str]| {
        let mut config = fixture.load_client_config();
        for (operator, host_name) in config.operators.iter_mut().zip(host_names) {
            operator.endpoints[0] = operator.endpoints[0].replace("127.0.0.1", host_name);
        }
        fixture.write_file("changed.toml", toml::to_string(&config).unwrap());
        let mut command = fixture.create_command("status --config changed.toml --max-latency-ms 60000 --json");
        let output = command
            .env("LD_PRELOAD", &library_path)
            .env("TPIR_TEST_HOSTS_FILE", fixture.get_path("hosts"))
            .output()
            .unwrap();
        (output.status.code(), serde_json::from_slice::<Value>(&output.stdout).unwrap())
    };
    assert_eq!(run_with_hosts(&["one.test"]).0, Some(0));
    let (exit_code, report) = run_with_hosts(&["one.test", "two.test"]);
    assert_eq!(exit_code, Some(6), "{report}");
    let fault = &report["operators"][0]["endpoints"][0]["faults"]["shared"];
    assert_eq!(fault, "it has the address 127.0.0.1 in common with operator 2");
}
