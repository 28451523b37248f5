//! `tpir probe`: the checks of `tpir status`, repeated, with their findings as Prometheus metrics.

use std::io::{Write, stdout};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use axum::Router;
use axum::http::{StatusCode, header};
use axum::routing::get;
use tokio::net::TcpListener;
use tokio::sync::watch;
use tpir_probe::{DEFAULT_MAX_LATENCY, Probe, encode_metrics};

const OPENMETRICS_CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// The options that `tpir status` shares.
#[derive(clap::Args)]
pub struct ProbeArguments {
    /// The client configuration.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// An endpoint is slow if one reply takes longer.
    #[arg(long, value_name = "MILLISECONDS", default_value_t = DEFAULT_MAX_LATENCY.as_millis() as u64)]
    max_latency_ms: u64,
    /// PEM file of the CAs that issued the browser URLs' certificates [default: the operating system's CAs].
    #[arg(long = "browser-ca", value_name = "FILE")]
    browser_ca_file: Option<PathBuf>,
    /// Check that browsers are served even if no operator has a browser URL.
    #[arg(long = "browsers")]
    expects_browsers: bool,
}

impl ProbeArguments {
    pub fn create_probe(&self) -> Result<Probe> {
        let probe = Probe::new(tpir_files::load_config(&self.config)?, Duration::from_millis(self.max_latency_ms))?;
        let probe = probe.expect_browsers(self.expects_browsers);
        Ok(match &self.browser_ca_file {
            Some(path) => probe.with_browser_roots(tpir_transport::browser::load_roots(path)?),
            None => probe,
        })
    }
}

#[derive(clap::Args)]
#[command(about = None, long_about = None)]
pub struct Arguments {
    #[command(flatten)]
    probe: ProbeArguments,
    /// The address that serves /metrics.
    #[arg(long, value_name = "ADDRESS")]
    metrics_listen: SocketAddr,
    /// The mean pause between rounds. Each pause is random, between half of it and one and a half times it.
    #[arg(long, value_name = "SECONDS", default_value_t = 30, value_parser = clap::value_parser!(u16).range(1..))]
    interval: u16,
}

pub fn run(Arguments { probe, metrics_listen, interval }: Arguments) -> Result<ExitCode> {
    let mut probe = probe.create_probe()?;
    crate::runtime::block_on_threads(2, async {
        let listener =
            TcpListener::bind(metrics_listen).await.with_context(|| format!("cannot listen on {metrics_listen}"))?;
        let (metrics_sender, metrics) = watch::channel(None::<String>);
        let get_metrics = async move || {
            let text = metrics.borrow().clone().ok_or((StatusCode::SERVICE_UNAVAILABLE, "no round has ended yet\n"));
            text.map(|text| ([(header::CONTENT_TYPE, OPENMETRICS_CONTENT_TYPE)], text))
        };
        tokio::spawn(axum::serve(listener, Router::new().route("/metrics", get(get_metrics))).into_future());
        loop {
            let report = probe.run_round().await?;
            metrics_sender.send_replace(Some(encode_metrics(&report, SystemTime::now())));
            writeln!(stdout(), "{}", serde_json::to_string(&report)?)?;
            tokio::time::sleep(Duration::from_secs(interval.into()).mul_f64(rand::random_range(0.5..1.5))).await;
        }
    })
}
