//! The newest root document that this node knows, and its exchange with other nodes.

use std::io::{ErrorKind, Write};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use axum::Router;
use axum::extract::{DefaultBodyLimit, State};
use axum::http::StatusCode;
use axum::routing::post;
use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use prometheus_client::metrics::gauge::Gauge;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};
use tpir_files::{OWNER_ONLY_MODE, replace_file};
use tpir_protocol::deployment::Deployment;
use tpir_protocol::root::{MAX_ROOT_MESSAGE_BYTES, ROOT_PATH, RootReply, RootRequest, RootUpdate};
use tpir_protocol::{StorageFormat, decode, encode};
use tpir_table::{ManifestVerifier, RootChain, RootDocument};
use tpir_transport::{HttpClient, Revocations};

const POLL_INTERVAL: Duration = Duration::from_secs(2);
const POLL_TIMEOUT: Duration = Duration::from_secs(10);
const REFRESH_TIMEOUT: Duration = Duration::from_secs(2);
/// Of the [`RootUpdate`] in the root file.
const FILE_FORMAT: StorageFormat = StorageFormat(2);

pub struct RootState {
    pub(crate) verifier: ManifestVerifier,
    pub(crate) revocations: Revocations,
    pub(crate) serial: Gauge,
    /// Held while an update is checked, written and applied.
    file: Mutex<Option<PathBuf>>,
    /// With whether its operators are the signed ones.
    update: Mutex<(RootUpdate, bool)>,
    sources: Mutex<Vec<HttpClient>>,
    /// The newest document of the deployment file.
    configured: RootDocument,
}

impl RootState {
    /// Returns the verifier of a stopped node, whose root document is in `root_file` if that exists.
    pub fn load_verifier(deployment: &Deployment, root_file: PathBuf) -> Result<ManifestVerifier> {
        let state = Self::new(deployment)?;
        state.attach_file(root_file)?;
        Ok(state.verifier)
    }

    pub(crate) fn new(deployment: &Deployment) -> Result<Self> {
        let update = RootUpdate { chain: deployment.root_chain.clone(), operators: deployment.operators.clone() };
        let state = Self {
            verifier: ManifestVerifier::new(deployment.table_id, deployment.publisher_key).accept_retirement_manifest(),
            revocations: Revocations::default(),
            serial: Gauge::default(),
            file: Mutex::default(),
            update: Mutex::new((update.clone(), false)),
            sources: Mutex::default(),
            configured: deployment.verify_root().context("cannot use the deployment file's root_chain")?,
        };
        // A deployment file may give other addresses than the signed ones. The node then passes on only later updates.
        let is_signed_list = update.verify(&state.verifier.get_root()).is_ok();
        state.apply_update(update, is_signed_list).context("cannot use the deployment file's root_chain")?;
        Ok(state)
    }

    /// Adopts the update in the file at `path`, if there is one, and writes later updates to it. Blocks.
    pub(crate) fn attach_file(&self, path: PathBuf) -> Result<()> {
        let load = || match std::fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            bytes => self.adopt_update(FILE_FORMAT.decode(&bytes?)?),
        };
        load().with_context(|| {
            format!("cannot load {}; install the owner's newest deployment file, then delete it", path.display())
        })?;
        *self.file.lock() = Some(path);
        Ok(())
    }

    pub(crate) fn get_chain_after(&self, serial: u64) -> RootChain {
        if self.verifier.get_root().serial > serial { self.update.lock().0.chain.clone() } else { RootChain::default() }
    }

    pub(crate) fn build_router(self: Arc<Self>) -> Router {
        let route = post(exchange_root).layer(DefaultBodyLimit::max(MAX_ROOT_MESSAGE_BYTES));
        Router::new().route(ROOT_PATH, route).with_state(self)
    }

    /// Adopts every newer document that `source` learns. Never returns.
    pub(crate) fn follow_source(self: Arc<Self>, source: HttpClient) -> impl Future<Output = ()> {
        self.sources.lock().push(source.clone());
        self.poll_repeatedly(source)
    }

    async fn poll_repeatedly(self: Arc<Self>, source: HttpClient) {
        loop {
            if let Err(error) = self.clone().poll_source(&source).await {
                tracing::debug!(
                    source = source.address(),
                    error = format!("{error:#}"),
                    "cannot poll the root document"
                );
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Polls every source now. Returns when all have replied or failed, or after [`REFRESH_TIMEOUT`].
    pub async fn refresh(self: Arc<Self>) {
        let sources = self.sources.lock().clone();
        let polls = sources.iter().map(|source| self.clone().poll_source(source));
        let _ = timeout(REFRESH_TIMEOUT, join_all(polls)).await;
    }

    async fn poll_source(self: Arc<Self>, source: &HttpClient) -> Result<()> {
        let request = encode(&RootRequest { serial: self.verifier.get_root().serial, update: None });
        let reply = timeout(POLL_TIMEOUT, source.post(ROOT_PATH, request.into(), MAX_ROOT_MESSAGE_BYTES)).await??;
        let Some(update) = decode::<RootReply>(&reply)?.update else { return Ok(()) };
        spawn_blocking(move || self.adopt_update(update)).await?
    }

    /// The update is durable before it is applied, since the store may then keep versions that only it verifies.
    fn adopt_update(&self, update: RootUpdate) -> Result<()> {
        let file = self.file.lock();
        let Some(document) = update.verify(&self.verifier.get_root())? else { return Ok(()) };
        // Anybody can remove the earlier changes of root key from a chain. Readers and a restart need them.
        let first = RootDocument::from_single_key(document.table_id, self.verifier.get_first_root_key());
        let starts_at =
            |start: &RootDocument| start.verify_successor(&update.chain).ok().flatten().as_ref() == Some(&document);
        ensure!(
            starts_at(&first) || update.chain.may_be_trimmed() && starts_at(&self.configured),
            "the root chain does not start at publisher_key; install the owner's newest deployment file"
        );
        if let Some(path) = &*file {
            replace_file(path, OWNER_ONLY_MODE, |file| file.write_all(&FILE_FORMAT.encode(&update)))
                .with_context(|| format!("cannot write {}", path.display()))?;
        }
        tracing::info!(serial = document.serial, "adopted a root document");
        self.apply_update(update, true)
    }

    fn apply_update(&self, update: RootUpdate, is_signed_list: bool) -> Result<()> {
        let mut current = self.update.lock();
        self.verifier.update_root(&update.chain)?;
        let document = self.verifier.get_root();
        self.revocations.replace_keys(document.revoked_node_keys.iter().copied());
        self.serial.set(document.serial as i64);
        *current = (update, is_signed_list);
        Ok(())
    }
}

async fn exchange_root(State(state): State<Arc<RootState>>, body: Bytes) -> Result<Vec<u8>, (StatusCode, String)> {
    let exchange = async {
        let request: RootRequest = decode(&body)?;
        if let Some(update) = request.update {
            let state = state.clone();
            spawn_blocking(move || state.adopt_update(update)).await??;
        }
        let document = state.verifier.get_root();
        let (serial, document_hash) = (document.serial, document.compute_hash());
        let update = (serial > request.serial)
            .then(|| state.update.lock().clone())
            .and_then(|(update, is_signed_list)| is_signed_list.then_some(update));
        anyhow::Ok(encode(&RootReply { serial, document_hash, update }))
    };
    exchange.await.map_err(|error| (StatusCode::BAD_REQUEST, format!("{error:#}")))
}
