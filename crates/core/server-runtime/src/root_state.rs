//! The newest root document that this node knows, and its exchange with other nodes.

use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};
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
use tokio::sync::{Semaphore, SetOnce};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};
use tpir_files::{DEFAULT_MODE, replace_file};
use tpir_pir::OperatorId;
use tpir_protocol::deployment::{Deployment, OperatorDescriptor};
use tpir_protocol::root::{MAX_ROOT_MESSAGE_BYTES, ROOT_PATH, RootReply, RootRequest, RootUpdate};
use tpir_protocol::{StorageFormat, decode, encode};
use tpir_table::{ManifestVerifier, RootChain, RootDocument, TableError, VerifiedChain};
use tpir_transport::{HttpClient, Revocations, TlsClientConfig};

use crate::PeerIdentity;
use crate::cache_file::CacheFile;
use crate::root_reports::{MIN_OPERATOR_COUNT, RootReports, Tally, count_operators};

pub(crate) const POLL_INTERVAL: Duration = Duration::from_secs(2);
const POLL_TIMEOUT: Duration = Duration::from_secs(10);
const BYTE_CHECK_INTERVAL: Duration = Duration::from_millis(20);
const REFRESH_TIMEOUT: Duration = Duration::from_secs(2);
/// Of the [`RootUpdate`] in the root file.
const FILE_FORMAT: StorageFormat = StorageFormat(2);

/// A node that is polled for root documents.
#[derive(Clone)]
pub(crate) struct RootSource {
    pub party: PeerIdentity,
    /// Returns the node's current client.
    pub get_client: Arc<dyn Fn() -> HttpClient + Send + Sync>,
}

enum RootFile {
    /// An update is rejected if it cannot be written. A store keeps versions that only the update verifies.
    Required(PathBuf),
    Cache(CacheFile),
}

enum ReportOutcome {
    Decided,
    /// The report has a successor of the current document, which is not adopted yet.
    Undecided,
}

pub struct RootState {
    pub(crate) verifier: ManifestVerifier,
    pub(crate) revocations: Revocations,
    pub(crate) serial: Gauge,
    /// Held while an update is checked, written and applied.
    file: Mutex<Option<RootFile>>,
    /// Anybody can offer an update, so offers occupy at most one blocking thread.
    offer_permit: Arc<Semaphore>,
    /// With whether its operators are the signed ones.
    update: Mutex<(RootUpdate, bool)>,
    sources: Mutex<Vec<RootSource>>,
    /// `None` once the operators have confirmed the root key. Until then, no update is adopted on one sender's word.
    reports: Mutex<Option<RootReports>>,
    is_key_confirmed: SetOnce<()>,
    /// Lets only one source at a time cause a poll of all sources.
    refresh_permit: Semaphore,
    /// The content of the deployment file.
    deployment: Deployment,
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
            offer_permit: Arc::new(Semaphore::new(1)),
            sources: Mutex::default(),
            reports: Mutex::new(Some(RootReports::default())),
            is_key_confirmed: SetOnce::new(),
            refresh_permit: Semaphore::new(1),
            deployment: deployment.clone(),
            configured: deployment.verify_root().context("cannot use the deployment file's root_chain")?,
        };
        // A deployment file may give other addresses than the signed ones. The node then passes on only later updates.
        let is_signed_list = update.verify(&state.verifier.get_root()).is_ok();
        state.apply_update(update, is_signed_list).context("cannot use the deployment file's root_chain")?;
        Ok(state)
    }

    /// Adopts the update in the file at `path`, if there is one, and writes later updates to it. Blocks.
    pub(crate) fn attach_file(&self, path: PathBuf) -> Result<()> {
        self.load_file(&path)?;
        *self.file.lock() = Some(RootFile::Required(path));
        Ok(())
    }

    /// Like [`Self::attach_file`], for a process without a store. It applies an update even if it cannot write it.
    pub fn attach_cache_file(&self, path: PathBuf) -> Result<()> {
        match self.load_file(&path) {
            Err(error) if matches!(error.downcast_ref(), Some(TableError::WrongTable { .. })) => {
                tracing::warn!(?path, "ignoring the stored root document of another table");
            }
            result => result?,
        }
        *self.file.lock() = Some(RootFile::Cache(CacheFile::new(path)));
        Ok(())
    }

    pub(crate) fn load_file(&self, path: &Path) -> Result<()> {
        let load = || match std::fs::read(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            bytes => self.adopt_update(FILE_FORMAT.decode(&bytes?)?),
        };
        load().with_context(|| {
            format!("cannot load {}; install the owner's newest deployment file, then delete it", path.display())
        })
    }

    /// Returns the deployment file with the newest root document and its operators. An operator keeps a descriptor that
    /// the file has changed from the signed one, for example to name a proxy, until the operator is replaced.
    pub fn get_newest_deployment(&self) -> Deployment {
        let (update, deployment) = (&self.update.lock().0, self.deployment.clone());
        if self.verifier.get_root().serial == self.configured.serial {
            return deployment;
        }
        let select_descriptor = |(local, signed): (OperatorDescriptor, &OperatorDescriptor)| {
            let configured_hash = self.configured.operator_hashes.get(local.id.index());
            let is_edited = configured_hash.is_some_and(|&hash| hash != local.compute_hash());
            if is_edited && local.ca_certificate_pem == signed.ca_certificate_pem { local } else { signed.clone() }
        };
        Deployment {
            // The owner may have dropped the start of the chain.
            publisher_key: self.configured.root_key,
            root_chain: update.chain.skip_through(self.configured.serial),
            operators: deployment.operators.into_iter().zip(&update.operators).map(select_descriptor).collect(),
            ..deployment
        }
    }

    /// Returns a source for each publisher and mirror. They are anonymous, so they use none of an operator's connections.
    /// Each poll has a new connection, so a faulty node can send nothing between two polls.
    pub(crate) fn create_anonymous_sources(&self) -> Result<Vec<RootSource>> {
        let Deployment { publishers, owner_ca_certificate_pem, operators, .. } = &self.get_newest_deployment();
        let groups = operators.iter().map(|peer| {
            (PeerIdentity::Operator(peer.id), &peer.ca_certificate_pem, std::slice::from_ref(&peer.mirror_address))
        });
        let owner_group = (PeerIdentity::Owner, owner_ca_certificate_pem, &publishers[..]);
        let mut sources = Vec::<RootSource>::new();
        for (party, ca_certificate_pem, addresses) in groups.chain([owner_group]) {
            let tls = TlsClientConfig::new(ca_certificate_pem, None)?;
            for (address, tls) in addresses.iter().map(|address| (address.clone(), tls.clone())) {
                sources.push(RootSource { party, get_client: Arc::new(move || HttpClient::new(&address, &tls)) });
            }
        }
        Ok(sources)
    }

    pub(crate) fn add_source(&self, source: RootSource) {
        self.sources.lock().push(source);
    }

    /// Returns the newest chain. Its operators are the signed ones unless they come from an edited deployment file.
    pub fn get_update(&self) -> RootUpdate {
        self.update.lock().0.clone()
    }

    /// Verifies `chain` from the deployment file's first root key, so that it may end in an older document than this node's.
    pub fn verify_whole_chain(&self, chain: &RootChain) -> Option<VerifiedChain> {
        let first = RootDocument::from_single_key(self.deployment.table_id, self.deployment.publisher_key);
        first.verify_chain(chain).ok()?
    }

    pub(crate) fn get_chain_after(&self, serial: u64) -> RootChain {
        if self.verifier.get_root().serial > serial { self.update.lock().0.chain.clone() } else { RootChain::default() }
    }

    pub(crate) fn build_router(self: Arc<Self>, own_identity: PeerIdentity) -> Router {
        let route = post(exchange_root).layer(DefaultBodyLimit::max(MAX_ROOT_MESSAGE_BYTES));
        Router::new().route(ROOT_PATH, route).with_state((self, own_identity))
    }

    /// Adopts every newer document that `source` learns. A poll ends once its client has received `max_received_bytes`.
    /// Never returns.
    pub(crate) fn follow_source(
        self: Arc<Self>,
        source: RootSource,
        interval: Duration,
        max_received_bytes: u64,
    ) -> impl Future<Output = ()> {
        self.add_source(source.clone());
        self.poll_repeatedly(source, interval, max_received_bytes)
    }

    async fn poll_repeatedly(self: Arc<Self>, root_source: RootSource, interval: Duration, max_received_bytes: u64) {
        loop {
            let source = (root_source.get_client)();
            let result = tokio::select! {
                result = self.clone().poll_source(root_source.party, &source) => result,
                error = wait_for_excess_bytes(&source, max_received_bytes) => Err(error),
            };
            if let Err(error) = &result {
                tracing::debug!(
                    source = source.address(),
                    error = format!("{error:#}"),
                    "cannot poll the root document"
                );
            }
            drop(source);
            if let Ok(ReportOutcome::Undecided) = result
                && let Ok(_permit) = self.refresh_permit.try_acquire()
            {
                self.clone().refresh().await;
            }
            sleep(interval).await;
        }
    }

    /// Polls every source now, and adopts the newest document. Waits for the sources at most [`REFRESH_TIMEOUT`].
    pub async fn refresh(self: Arc<Self>) {
        self.poll_all_sources().await;
        _ = spawn_blocking(move || self.adopt_reported_updates(None, |_| true)).await;
    }

    async fn poll_all_sources(self: &Arc<Self>) {
        let sources = Vec::from_iter(self.sources.lock().iter().map(|source| (source.party, (source.get_client)())));
        let polls = sources.iter().map(|(party, client)| self.clone().poll_source(*party, client));
        let _ = timeout(REFRESH_TIMEOUT, join_all(polls)).await;
    }

    async fn poll_source(self: Arc<Self>, party: PeerIdentity, source: &HttpClient) -> Result<ReportOutcome> {
        let serial = self.verifier.get_root().serial;
        let request = encode(&RootRequest { serial, update: None });
        let reply = timeout(POLL_TIMEOUT, source.post(ROOT_PATH, request.into(), MAX_ROOT_MESSAGE_BYTES)).await??;
        let reply: RootReply = decode(&reply)?;
        // A node with an edited deployment file withholds its newer document, whose root key is then unknown.
        if reply.update.is_none() && (reply.serial > serial || self.is_key_confirmed.initialized()) {
            return Ok(ReportOutcome::Decided);
        }
        spawn_blocking(move || self.record_report(party, reply.update)).await?
    }

    /// Handles the update that a scan server of `operator` has sent on a relay link.
    pub fn record_link_update(&self, operator: OperatorId, update: RootUpdate) -> Result<()> {
        match self.record_report(PeerIdentity::Operator(operator), Some(update))? {
            ReportOutcome::Decided => Ok(()),
            ReportOutcome::Undecided => self.adopt_reported_updates(None, has_honest_operator),
        }
    }

    /// Adopts `update` if the root key is confirmed, and otherwise counts it towards the confirmation. Blocks.
    fn record_report(&self, party: PeerIdentity, update: Option<RootUpdate>) -> Result<ReportOutcome> {
        let tally = self.reports.lock().as_mut().map(|reports| {
            reports.record_report(party, update.clone());
            reports.create_tally(&self.verifier.get_root(), None)
        });
        if let Some(tally) = tally {
            let Some(root_key) = tally.find_confirmed_key() else {
                let is_undecided = update.is_some() && tally.has_successor();
                return Ok(if is_undecided { ReportOutcome::Undecided } else { ReportOutcome::Decided });
            };
            self.adopt_first_update(tally.into_updates(root_key))?;
            let reports = self.reports.lock().take();
            _ = self.is_key_confirmed.set(());
            // A link sends each update once, and a minority may already hold a later rotation.
            reports.into_iter().flat_map(RootReports::into_updates).for_each(|update| _ = self.adopt_update(update));
        } else if let Some(update) = update {
            self.adopt_update(update)?;
        }
        Ok(ReportOutcome::Decided)
    }

    /// While the root key is unconfirmed, adopts the successor that [`Tally::choose_root_key`] selects among the reports and
    /// `offer`, provided that `has_enough_reports`. Otherwise adopts `offer`. Blocks.
    fn adopt_reported_updates(
        &self,
        offer: Option<RootUpdate>,
        has_enough_reports: impl FnOnce(&Tally) -> bool,
    ) -> Result<()> {
        let current = self.verifier.get_root();
        let tally = self.reports.lock().as_ref().map(|reports| reports.create_tally(&current, offer.as_ref()));
        let Some(tally) = tally else { return offer.map_or(Ok(()), |offer| self.adopt_update(offer)) };
        if !tally.has_successor() {
            return Ok(());
        }
        ensure!(
            has_enough_reports(&tally),
            "this node has not yet reached the others, which may know a newer root key"
        );
        let root_key = tally.choose_root_key().with_context(|| {
            format!("this node has seen rival root documents, and waits for {MIN_OPERATOR_COUNT} operators to hold one")
        })?;
        self.adopt_first_update(tally.into_updates(root_key))
    }

    /// Stops at the first of `updates` that can be adopted. Returns the last error if there is none.
    fn adopt_first_update(&self, updates: Vec<RootUpdate>) -> Result<()> {
        let mut result = Ok(());
        for update in updates {
            result = self.adopt_update(update);
            if result.is_ok() {
                break;
            }
        }
        result
    }

    /// Handles an update that anybody may have sent.
    async fn adopt_offer(self: Arc<Self>, update: RootUpdate, own_identity: PeerIdentity) -> Result<()> {
        // Until it has the permit, the offer ends with its request.
        let (permit, current) = (self.offer_permit.clone().acquire_owned().await?, self.verifier.get_root());
        let (successor, update, permit) = spawn_blocking(move || (update.verify(&current), update, permit)).await?;
        if successor?.is_none() {
            return Ok(());
        }
        if !self.is_key_confirmed.initialized() {
            tokio::select! {
                () = self.poll_all_sources() => {}
                _ = self.is_key_confirmed.wait() => {}
            }
        }
        let has_enough_reports = move |tally: &Tally| match own_identity {
            // A relay has no source to poll, and a faulty operator's link may be its first.
            PeerIdentity::Relay => has_honest_operator(tally),
            _ => tally.iterate_parties().any(|party| party != own_identity),
        };
        spawn_blocking(move || (self.adopt_reported_updates(Some(update), has_enough_reports), permit).0).await?
    }

    /// Does nothing unless `update` is newer. Blocks if the node has a root file: the update is durable before it is applied,
    /// since the store may then keep versions that only it verifies.
    fn adopt_update(&self, mut update: RootUpdate) -> Result<()> {
        let file = self.file.lock();
        let Some(successors) = update.verify_chain(&self.verifier.get_root())? else { return Ok(()) };
        // Anybody can change the older documents of a chain. Readers and a restart need them, so the node keeps its own.
        update.chain = self.update.lock().0.chain.append_chain(&successors);
        let document = successors.get_document();
        ensure!(
            self.configured.verify_successor(&update.chain).ok().flatten().as_ref() == Some(document),
            "the root chain does not start at publisher_key; install the owner's newest deployment file"
        );
        // A revocation applies even if the write fails or hangs. No stored version depends on it.
        self.revocations.add_keys(document.revoked_node_keys.iter().copied());
        let bytes = FILE_FORMAT.encode(&update);
        if let Some(RootFile::Required(path)) = &*file {
            replace_file(path, DEFAULT_MODE, |file| file.write_all(&bytes))
                .with_context(|| format!("cannot write {}", path.display()))?;
        }
        tracing::info!(serial = document.serial, "adopted a root document");
        if let Some(RootFile::Cache(cache)) = &*file {
            cache.replace_content(bytes);
        }
        self.apply_update(update, true)
    }

    fn apply_update(&self, update: RootUpdate, is_signed_list: bool) -> Result<()> {
        let mut current = self.update.lock();
        self.verifier.update_root(&update.chain)?;
        let document = self.verifier.get_root();
        self.revocations.add_keys(document.revoked_node_keys.iter().copied());
        self.serial.set(document.serial as i64);
        *current = (update, is_signed_list);
        Ok(())
    }
}

fn has_honest_operator(tally: &Tally) -> bool {
    count_operators(tally.iterate_parties()) >= MIN_OPERATOR_COUNT
}

/// Frames outside the reply's body count towards no other limit.
async fn wait_for_excess_bytes(client: &HttpClient, max_received_bytes: u64) -> anyhow::Error {
    while client.count_received_bytes() <= max_received_bytes {
        sleep(BYTE_CHECK_INTERVAL).await;
    }
    anyhow::anyhow!("the source has sent more than {max_received_bytes} bytes")
}

async fn exchange_root(
    State((state, own_identity)): State<(Arc<RootState>, PeerIdentity)>,
    body: Bytes,
) -> Result<Vec<u8>, (StatusCode, String)> {
    let exchange = async {
        let request: RootRequest = decode(&body)?;
        if let Some(update) = request.update {
            state.clone().adopt_offer(update, own_identity).await?;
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

#[cfg(test)]
mod tests {
    use tokio::io::AsyncWriteExt;
    use tpir_fixtures::deployment::TestDeployment;
    use tpir_fixtures::table::get_signing_key;
    use tpir_table::SigningKey;

    use super::*;

    #[test]
    fn unsigned_padding_of_an_adopted_chain_is_not_served() {
        let (deployment, key) = (TestDeployment::generate().deployment.clone(), get_signing_key());
        let sign_document = |serial, key: &SigningKey| {
            let operator_hashes = deployment.operators.iter().map(OperatorDescriptor::compute_hash).collect();
            let document = RootDocument { serial, operator_hashes, ..deployment.verify_root().unwrap() };
            decode::<Vec<Vec<u8>>>(&encode(&RootChain::default().append(&document, key, key))).unwrap()
        };
        let (expected, other_key) = (sign_document(2, &key), SigningKey::from_bytes(&[99; 32]));
        let padded = [
            sign_document(0, &other_key),
            expected.clone(),
            sign_document(1, &other_key),
            sign_document(2, &other_key),
        ];
        let (chain, state) = (decode(&encode(&padded.concat())).unwrap(), RootState::new(&deployment).unwrap());
        state.adopt_update(RootUpdate { chain, operators: deployment.operators.clone() }).unwrap();
        assert!(encode(&state.get_chain_after(0)) == encode(&expected));
    }

    #[test]
    fn foreign_first_document_of_a_long_chain_is_not_served() {
        let (mut deployment, key) = (TestDeployment::generate().deployment.clone(), get_signing_key());
        let operator_hashes = deployment.operators.iter().map(OperatorDescriptor::compute_hash).collect();
        let second = RootDocument { serial: 2, operator_hashes, ..deployment.verify_root().unwrap() };
        deployment.root_chain = RootChain::default().append(&second, &key, &key);
        let foreign_key = SigningKey::from_bytes(&[99; 32]);
        let (root_key, revoked_node_keys) = ((&foreign_key).into(), vec![[0; 32]; 1100]);
        let first = RootDocument { serial: 1, root_key, revoked_node_keys, ..second.clone() };
        let foreign_chain = RootChain::default().append(&first, &SigningKey::from_bytes(&[98; 32]), &foreign_key);
        let foreign_chain = foreign_chain.append(&second, &foreign_key, &key);
        let state = RootState::new(&deployment).unwrap();
        let third = RootDocument { serial: 3, ..second };
        let chain = foreign_chain.append(&third, &key, &key);
        state.adopt_update(RootUpdate { chain, operators: deployment.operators.clone() }).unwrap();
        assert!(state.get_chain_after(0) == deployment.root_chain.append(&third, &key, &key));
    }

    #[test]
    fn node_serves_the_owners_chain_even_if_the_sender_drops_its_oldest_documents() {
        let mut deployment = TestDeployment::generate().deployment.clone();
        let operator_hashes = deployment.operators.iter().map(OperatorDescriptor::compute_hash).collect();
        // Eight of these documents fit in a chain.
        let revoked_node_keys = vec![[0; 32]; 220];
        let template = RootDocument { operator_hashes, revoked_node_keys, ..deployment.verify_root().unwrap() };
        let create_key =
            |serial| if serial == 0 { get_signing_key() } else { SigningKey::from_bytes(&[100 + serial; 32]) };
        let rotate_key = |chain: &RootChain, serial: u8| {
            let document =
                RootDocument { serial: serial.into(), root_key: (&create_key(serial)).into(), ..template.clone() };
            let mut chain = chain.append(&document, &create_key(serial - 1), &create_key(serial));
            chain.trim_to_limit();
            chain
        };
        deployment.root_chain = (1..=6).fold(RootChain::default(), |chain, serial| rotate_key(&chain, serial));
        let (state, mut expected) = (RootState::new(&deployment).unwrap(), deployment.root_chain.clone());
        for serial in 7..=15 {
            expected = rotate_key(&expected, serial);
            let chain = expected.skip_through(u64::from(serial) - 6);
            let result = state.adopt_update(RootUpdate { chain, operators: deployment.operators.clone() });
            // The chain of serial 15 no longer reaches back to the deployment file, so a restart could not load it.
            assert_eq!(result.is_ok(), serial < 15, "serial {serial}");
            assert_eq!(state.get_chain_after(0) == expected, serial < 15, "serial {serial}");
        }
    }

    #[tokio::test]
    async fn a_poll_that_receives_too_many_bytes_ends_and_the_next_has_a_new_connection() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut deployment = TestDeployment::generate().deployment.clone();
        deployment.operators[0].mirror_address = listener.local_addr().unwrap().to_string();
        let state = Arc::new(RootState::new(&deployment).unwrap());
        let source = state.create_anonymous_sources().unwrap().remove(0);
        tokio::spawn(state.follow_source(source, Duration::ZERO, 100));
        let (mut first, _) = listener.accept().await.unwrap();
        // The start of a TLS handshake record of 4,096 bytes.
        first.write_all(&[&[22, 3, 3, 16, 0][..], &[0; 200]].concat()).await.unwrap();
        listener.accept().await.unwrap();
        // The first attempt is still open, so no timeout has ended its poll.
        let result = std::io::copy(&mut first.into_std().unwrap(), &mut std::io::sink());
        assert_eq!(result.unwrap_err().kind(), ErrorKind::WouldBlock);
    }
}
