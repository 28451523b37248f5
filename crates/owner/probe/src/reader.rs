//! One new reader of a random key or term, and the record of its requests.

use std::mem;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use bytes::Bytes;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use rand::distr::{Alphanumeric, SampleString};
use tpir_client::{ClientError, ClientOptions, NetError, Transport, TransportReply, Trust};
use tpir_pir::{OperatorId, OperatorSet};
use tpir_protocol::decode;
use tpir_protocol::lookup::{
    DirectoryContent, HEAD_PATH, HeadReply, METADATA_PATH, MetadataReply, MetadataRequest, MetadataUpdate, QUERY_PATH,
    QueryKind, QueryReply, QueryRequest, Refusal,
};
use tpir_table::{MatrixId, MatrixMetadata, SignedManifest, VerifiedManifest};

use crate::audit::{Audit, Sample};
use crate::request::{Route, parse_answer, post_with_timeout};
use crate::{Fault, Probe, Report};

pub(crate) const LOOKUP_TIMEOUT: Duration = Duration::from_secs(10);
/// A reader that cannot query the planned quorum in this time may use any operator.
const MAX_EXCLUSION_DURATION: Duration = Duration::from_secs(3);
const KEY_LENGTH: usize = 24;

pub(crate) fn generate_key() -> String {
    Alphanumeric.sample_string(&mut rand::rng(), KEY_LENGTH)
}

struct Exchange {
    operator: OperatorId,
    path: String,
    request: Bytes,
    reply: Result<Bytes, String>,
    latency: Duration,
}

/// Confines a client to a route, and records its requests.
struct RecordingTransport {
    inner: Arc<dyn Transport>,
    route: Route,
    /// Appear to be down until the first query, so that the quorum consists of the others.
    excluded: OperatorSet,
    has_queried: AtomicBool,
    created_at: Instant,
    exchanges: Mutex<Vec<Exchange>>,
}

impl Transport for RecordingTransport {
    fn post<'a>(
        &'a self,
        operator: OperatorId,
        _endpoint: &'a str,
        path: &'a str,
        request: Bytes,
        max_reply_bytes: usize,
    ) -> BoxFuture<'a, Result<TransportReply, NetError>> {
        Box::pin(async move {
            let has_queried = self.has_queried.fetch_or(path == QUERY_PATH, Ordering::Relaxed);
            let is_excluded =
                self.excluded.contains(operator) && !has_queried && self.created_at.elapsed() < MAX_EXCLUSION_DURATION;
            let address = self.route[operator.index()].as_ref().filter(|_| !is_excluded);
            let address = address.ok_or_else(|| NetError::Transport("the operator is not on the route".into()))?;
            let started_at = Instant::now();
            let result =
                post_with_timeout(&*self.inner, operator, address, path, request.clone(), max_reply_bytes).await;
            let reply = result.as_ref().cloned().map_err(NetError::to_string);
            self.exchanges.lock().push(Exchange {
                operator,
                path: path.into(),
                request,
                reply,
                latency: started_at.elapsed(),
            });
            // Advice would steer the reader away from the planned quorum.
            result.map(|body| TransportReply { body, advice: None })
        })
    }

    fn update_trust(&self, trust: &Trust) {
        self.inner.update_trust(trust);
    }
}

impl Probe {
    /// Looks up a key or searches for a term, as `matrix` selects, and adds the findings to `report`. Returns the refusal.
    pub(crate) async fn run_reader(
        &self,
        route: &Route,
        excluded: OperatorSet,
        matrix: MatrixId,
        report: &mut Report,
    ) -> Result<Option<String>, ClientError> {
        let transport = Arc::new(RecordingTransport {
            inner: self.create_transport(),
            route: route.clone(),
            excluded,
            has_queried: false.into(),
            created_at: Instant::now(),
            exchanges: Mutex::default(),
        });
        let options = ClientOptions { lookup_timeout: LOOKUP_TIMEOUT, ..ClientOptions::default() };
        let client = self.factory.create_client(transport.clone(), options)?;
        let text = generate_key();
        let refusal = match matrix {
            MatrixId::Records => client.fetch_row(text, 0).await.err(),
            MatrixId::Index => client.fetch_search(&text).await.err(),
        };
        client.wait_until_idle().await;
        let exchanges = mem::take(&mut *transport.exchanges.lock());
        let samples = self.review_exchanges(&exchanges, route, report);
        // A quorum query that does not verify is followed by the full query.
        if refusal.is_some() || samples.iter().any(|sample| matches!(sample.kind, QueryKind::Full { .. })) {
            Audit::new(&*self.create_transport(), route, report).check_samples(samples).await;
        }
        Ok(refusal.map(|refusal| refusal.to_string()))
    }

    /// Reports the faults that one exchange shows by itself, and returns the answered queries.
    fn review_exchanges(&self, exchanges: &[Exchange], route: &Route, report: &mut Report) -> Vec<Sample> {
        let verifier = &self.verifier;
        for exchange in exchanges.iter().filter(|exchange| exchange.path == HEAD_PATH) {
            let head = exchange.reply.as_ref().ok().and_then(|reply| decode::<HeadReply>(reply).ok());
            // The next survey reports an invalid chain.
            _ = head.map(|head| verifier.update_root(&head.root_chain));
        }
        let manifests =
            Vec::from_iter(exchanges.iter().filter_map(|exchange| verifier.verify(&exchange.find_manifest()?).ok()));
        let mut samples = Vec::new();
        // A reader waits for no other reply, such as that to a root request or to a report of liars.
        let is_awaited =
            |exchange: &&Exchange| [HEAD_PATH, METADATA_PATH, QUERY_PATH].contains(&exchange.path.as_str());
        for exchange in exchanges.iter().filter(is_awaited) {
            let Some(address) = &route[exchange.operator.index()] else { continue };
            let endpoint = report.get_endpoint(exchange.operator, address);
            let result = exchange.reply.as_ref().map_err(|error| anyhow!("{error}")).and_then(|reply| {
                endpoint.record_latency(exchange.latency);
                match exchange.path.as_str() {
                    QUERY_PATH => {
                        let sample = create_sample(exchange, reply, &manifests)?;
                        endpoint.answer_count += usize::from(sample.is_some());
                        samples.extend(sample);
                    }
                    METADATA_PATH => {
                        let update = decode::<MetadataReply>(reply)??;
                        let manifest = verifier.verify(&update.manifest)?;
                        if let Err(error) = verify_metadata(&decode(&exchange.request)?, update, &manifest) {
                            endpoint.add_fault(Fault::Lying, error.context("its metadata is not the signed one"));
                        }
                    }
                    _ => ensure!(decode::<HeadReply>(reply)?.status.range.is_some(), Refusal::Unavailable),
                }
                Ok(())
            });
            if let Err(error) = result {
                endpoint.add_fault(Fault::Failing, error.context(format!("a request to {} failed", exchange.path)));
            }
        }
        samples
    }
}

impl Exchange {
    /// Returns the manifest in the reply, from which the client may have chosen its version.
    fn find_manifest(&self) -> Option<SignedManifest> {
        let reply = self.reply.as_ref().ok()?;
        let status = match self.path.as_str() {
            HEAD_PATH => decode::<HeadReply>(reply).ok()?.status,
            QUERY_PATH => decode::<QueryReply>(reply).ok()?.status,
            _ => return Some(decode::<MetadataReply>(reply).ok()?.ok()?.manifest),
        };
        status.range?.newest
    }
}

/// Returns `None` if a resend was refused for overload, since resends have a small budget of their own.
fn create_sample(exchange: &Exchange, reply: &[u8], manifests: &[VerifiedManifest]) -> Result<Option<Sample>> {
    let QueryRequest { manifest_hash, matrix, kind, share, .. } = decode(&exchange.request)?;
    let manifest = manifests.iter().find(|manifest| manifest.hash() == manifest_hash);
    let manifest = manifest.context("the query names a version that no reply had")?.clone();
    let geometry = manifest.matrices[matrix].geometry;
    let is_full = matches!(kind, QueryKind::Full { .. });
    match parse_answer(reply, if is_full { geometry.full_answer_bytes() } else { geometry.answer_bytes() }) {
        Ok(answer) => {
            Ok(Some(Sample { operator: exchange.operator, manifest, matrix, kind, share: share.to_vec(), answer }))
        }
        Err(error)
            if kind == (QueryKind::Quorum { is_resend: true })
                && error.downcast_ref() == Some(&Refusal::Overloaded) =>
        {
            Ok(None)
        }
        Err(error) => Err(error),
    }
}

/// Checks the reply to a request that named no cached metadata. Differences from cached metadata are not checked.
fn verify_metadata(request: &MetadataRequest, update: MetadataUpdate, manifest: &VerifiedManifest) -> Result<()> {
    if request.directory_hash.is_some() {
        return Ok(());
    }
    let DirectoryContent::Whole(directory) = update.directory else { bail!("the directory is incomplete") };
    let (dictionary, public_page) = (update.dictionary.unwrap_or_default(), update.public_page.unwrap_or_default());
    let metadata = MatrixMetadata { directory: directory.unpack()?, dictionary, public_page };
    Ok(metadata.verify(&manifest.matrices[request.matrix])?)
}
