//! The owner's decision to continue without the mirrors that a leader waits for. It lives only in that leader's
//! memory and names one version, so it cannot apply to a later loss.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use axum::routing::post;
use axum::{Extension, Router};
use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use tpir_protocol::replication::{RECOVERY_PATH, RecoveryRequest, StalledRecovery};
use tpir_protocol::{decode, encode};
use tpir_replication::http::RouteError;
use tpir_server_runtime::PeerIdentity;
use tpir_transport::{HttpClient, Identity, Revocations, TlsClientConfig};

use crate::config::Config;
use crate::owner_deployment::fetch_owner_deployment;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_REPLY_BYTES: usize = 1024;

#[derive(Default)]
pub(crate) struct RecoveryOverride(Mutex<State>);

#[derive(Default)]
struct State {
    stall: Option<StalledRecovery>,
    forced_version: Option<u64>,
}

/// One comparison with the mirrors. Dropping it discards the override.
pub(crate) struct ComparisonGuard<'a>(&'a RecoveryOverride);

impl RecoveryOverride {
    pub fn begin_comparison(&self) -> ComparisonGuard<'_> {
        ComparisonGuard(self)
    }

    /// Returns whether this replica leads, and its comparison waits.
    pub fn is_stalled(&self) -> bool {
        self.0.lock().stall.is_some()
    }

    /// The route accepts only the owner.
    pub fn build_router(self: Arc<Self>) -> Router {
        let serve_request = async move |Extension(identity): Extension<PeerIdentity>, body: Bytes| {
            if identity != PeerIdentity::Owner {
                return Err(RouteError::Forbidden);
            }
            let RecoveryRequest { accepted_version } = decode(&body)?;
            let mut state = self.0.lock();
            if state.stall.as_ref().is_some_and(|stall| Some(stall.version) == accepted_version) {
                state.forced_version = accepted_version;
            }
            Ok(encode(&state.stall))
        };
        Router::new().route(RECOVERY_PATH, post(serve_request))
    }
}

impl ComparisonGuard<'_> {
    pub fn report_stall(&self, stall: StalledRecovery) {
        self.0.0.lock().stall = Some(stall);
    }

    pub fn is_forced_at(&self, version: u64) -> bool {
        self.0.0.lock().forced_version == Some(version)
    }
}

impl Drop for ComparisonGuard<'_> {
    fn drop(&mut self) {
        *self.0.0.lock() = State::default();
    }
}

/// Returns what the leader waits for, or `None` if no replica that replies is waiting. If the leader's head is
/// `accepted_version`, it continues from there as soon as five mirrors agree, and supersedes every newer version.
///
/// `config` is that of any replica; it provides the owner's certificate.
pub async fn request_recovery(config: &Config, accepted_version: Option<u64>) -> Result<Option<StalledRecovery>> {
    let deployment = fetch_owner_deployment(config).await?;
    let identity = Identity::load(&config.node.identity)?;
    let tls = TlsClientConfig::new(&deployment.owner_ca_certificate_pem, Some(&identity))?
        .with_revocations(&Revocations::from(&deployment));
    let send_request = async |address: &String| -> Result<Option<StalledRecovery>> {
        let (client, body) = (HttpClient::new(address, &tls), encode(&RecoveryRequest { accepted_version }));
        let reply = tokio::time::timeout(REQUEST_TIMEOUT, client.post(RECOVERY_PATH, body.into(), MAX_REPLY_BYTES));
        Ok(decode(&reply.await??)?)
    };
    let results = join_all(deployment.publishers.iter().map(send_request)).await;
    let result = results.into_iter().max_by_key(|result| result.as_ref().ok().map(Option::is_some));
    result.context("the deployment has no publishers")?.context("no publisher replica has replied")
}
