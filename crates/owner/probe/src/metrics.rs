//! A report as Prometheus metrics.

use std::sync::atomic::AtomicU64;
use std::time::{SystemTime, UNIX_EPOCH};

use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;

use crate::{BrowserUrlReport, EndpointReport, Fault, Report};

type GaugeFamily = Family<Vec<(&'static str, String)>, Gauge<f64, AtomicU64>>;

/// Returns the OpenMetrics text of `report`. It has no series of an endpoint that only earlier reports had.
pub fn encode_metrics(report: &Report, completed_at: SystemTime) -> String {
    let mut registry = Registry::with_prefix_and_labels("tpir_probe", [("role".into(), "probe".into())].into_iter());
    let mut register_gauge = |name: &str, help: &str| {
        let family = GaugeFamily::default();
        registry.register(name, help, family.clone());
        move |labels: &[(&'static str, String)], value: f64| _ = family.get_or_create(&labels.to_vec()).set(value)
    };
    register_gauge("completion_timestamp_seconds", "When the latest round ended")(
        &[],
        completed_at.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs_f64(),
    );
    register_gauge("lookups_refused", "1 if readers are refused, otherwise 0")(
        &[],
        report.lookup_refusal.is_some().into(),
    );
    register_gauge("fallback_refused", "1 if readers would be refused without the relays, otherwise 0")(
        &[],
        report.fallback_refusal.is_some().into(),
    );
    register_gauge("config_outdated", "1 if the owner has changed operators since the configuration, otherwise 0")(
        &[],
        report.is_config_outdated.into(),
    );
    register_gauge("newest_version", "The newest validly signed version that an operator serves; 0 if there is none")(
        &[],
        report.newest_version.unwrap_or(0) as f64,
    );
    let set_serving_count = register_gauge("serving_endpoints", "The operator's endpoints that serve a signed version");
    let set_lag = register_gauge("lag_versions", "The operator's distance from the newest version");
    let set_fault = register_gauge("endpoint_fault", "1 if the endpoint has the `fault`, otherwise 0");
    let set_latency = register_gauge("endpoint_latency_seconds", "The endpoint's slowest reply in the round");
    let set_expiry =
        register_gauge("certificate_expiry_timestamp_seconds", "When the browser URL's certificate expires");
    let create_labels = |party: &str, endpoint: &EndpointReport| {
        [("operator", party.to_owned()), ("endpoint", endpoint.address.escape_default().to_string())]
    };
    let record_endpoint = |party: &str, endpoint: &EndpointReport| {
        let labels = create_labels(party, endpoint);
        if let Some(latency_ms) = endpoint.latency_ms {
            set_latency(&labels, latency_ms as f64 / 1000.0);
        }
        for fault in Fault::ALL {
            let labels = [&labels[..], &[("fault", fault.get_name().into())]].concat();
            set_fault(&labels, endpoint.faults.contains_key(&fault).into());
        }
    };
    let record_url = |party: &str, url: &BrowserUrlReport| {
        record_endpoint(party, &url.endpoint);
        if let Some(timestamp) = url.certificate_expiry_timestamp {
            set_expiry(&create_labels(party, &url.endpoint), timestamp as f64);
        }
    };
    for operator in &report.operators {
        let party = operator.id.to_string();
        set_serving_count(&[("operator", party.clone())], operator.serving_endpoint_count as f64);
        if let Some(lag) = operator.lag {
            set_lag(&[("operator", party.clone())], lag as f64);
        }
        operator.endpoints.iter().for_each(|endpoint| record_endpoint(&party, endpoint));
        operator.browser_urls.iter().for_each(|url| record_url(&party, url));
    }
    report.relays.iter().for_each(|relay| record_url("relay", &relay.url));
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &registry).expect("writing to a String cannot fail");
    text
}
