//! A proxy that holds an operator's identity and lies to clients, relays, publishers or other mirrors.

pub mod command;
mod links;
mod lookups;
mod replication;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::time::Instant;

use anyhow::Result;
use axum::body::Body;
use bytes::Bytes;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tpir_deploy::Role;
use tpir_deploy::local::Cluster;
use tpir_pir::{MAX_FAULT_COUNT, OperatorId, OperatorSet};
use tpir_server_runtime::{LinkHandler, Node};
use tpir_table::{Manifest, ManifestSigner, SignedManifest, SigningKey, VerifiedManifest};
use tpir_transport::{HttpClient, Identity, TlsClientConfig};

use crate::proxy::load_node_config;
use crate::sealing_keys::SealingKeys;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Lie {
    /// Replace each answer with random bytes, and flip a bit in each metadata reply
    RandomErrors,
    /// Flip one bit in each answer and each metadata reply
    SingleBit,
    /// In pairs, add errors that cancel when both answers are in one particular quorum
    CancellingErrors,
    /// Answer from an older version than the query names
    StaleAnswers,
    /// Report old, narrow, unbounded or forged version ranges and other operators' endpoints, and refuse queries
    FalseRanges,
    /// Report true version ranges, and refuse every query and metadata request with a random reason
    FalseRefusals,
    /// Send truncated, extended or random messages
    MalformedReplies,
    /// Send replies that never end, quickly or slowly. Send relays a stream of answers that they have not asked for
    EndlessReplies,
    /// Send replies larger than the protocol allows
    OversizedReplies,
    /// Report true version ranges, and never reply to a query or metadata request
    Silence,
    /// Delay each reply by up to 3 s
    SlowReplies,
    /// Refuse every query as overloaded
    FalseOverload,
    /// Report many fallbacks and a stalled feed
    FalseFallbacks,
    /// Alternate every 0.7 s between wrong answers, silence, claims of overload, fallback reports and the truth
    Alternating,
    /// Tell one of the same lies in one reply of five
    Intermittent,
    /// Advise clients to send no query, and grant relays no credit
    FalseMinPriority,
    /// Advise the longest delay, and delay each answer by up to 3 s
    FalseDelay,
    /// Flip one bit in each answer, and name two honest operators as suspects in advice and in reports to the others
    FalseSuspects,
    /// Alternate every 0.7 s between these three, silence and claims of overload
    AlternatingAdvice,
    /// Send the publishers receipts for versions that were never fetched
    FalseReceipts,
    /// Send false receipts, and claim to have loaded every draft
    FalseReadiness,
    /// Give other mirrors false heads, and altered or forged versions and snapshots
    PoisonedCatchUp,
}

impl Lie {
    pub const FALSE_ADVICE: [Self; 4] =
        [Self::FalseMinPriority, Self::FalseDelay, Self::FalseSuspects, Self::AlternatingAdvice];

    pub fn sends_false_receipts(self) -> bool {
        matches!(self, Self::FalseReceipts | Self::FalseReadiness)
    }
}

pub struct Liar {
    pub node: Node,
    operator: OperatorId,
    lie: Lie,
    /// Authenticates as a relay. It is `None` if the cluster has none.
    relay_tls: Option<TlsClientConfig>,
    link_count: AtomicUsize,
    sealing_keys: SealingKeys,
    scan_servers: Vec<HttpClient>,
    publishers: Vec<HttpClient>,
    /// The honest operators that [`Lie::FalseSuspects`] names.
    false_suspects: OperatorSet,
    /// Added to the first block of an answer by [`Lie::CancellingErrors`].
    cancelling_error: Vec<u8>,
    /// Manifests from the scan servers' replies, by version.
    manifests: Mutex<BTreeMap<u64, VerifiedManifest>>,
    message_count: AtomicU64,
    started_at: Instant,
}

impl Liar {
    /// `coalition` lists all operators that tell this lie, `node`'s included.
    pub fn new(cluster: &Cluster, node: Node, lie: Lie, coalition: &[OperatorId]) -> Result<Arc<Self>> {
        let (operator, deployment) = (node.get_operator_id()?, node.deployment());
        let endpoints = &deployment.get_operator(operator).endpoints;
        let create_relay_tls = |_| {
            let identity = Identity::load(&load_node_config(cluster, Role::Relay, None)?.identity)?;
            anyhow::Ok(TlsClientConfig::new(&deployment.get_operator(operator).ca_certificate_pem, Some(&identity))?)
        };
        let relay = cluster.processes.iter().find(|process| process.role == Role::Relay);
        Ok(Arc::new(Self {
            operator,
            lie,
            relay_tls: relay.map(create_relay_tls).transpose()?,
            link_count: AtomicUsize::new(0),
            sealing_keys: SealingKeys::new(&cluster.directory, deployment.table_id),
            scan_servers: endpoints.iter().map(|address| node.create_operator_client(operator, address)).collect(),
            publishers: deployment.publishers.iter().map(|address| node.create_owner_client(address)).collect(),
            false_suspects: OperatorId::all().filter(|id| !coalition.contains(id)).take(MAX_FAULT_COUNT).collect(),
            cancelling_error: lookups::compute_cancelling_error(operator, coalition),
            manifests: Mutex::default(),
            message_count: AtomicU64::new(0),
            started_at: Instant::now(),
            node,
        }))
    }

    /// Serves until the node's shutdown token is cancelled.
    pub async fn serve(self: Arc<Self>) -> Result<()> {
        let router = lookups::create_router().merge(replication::create_router()).with_state(self.clone());
        let receipts = self.publishers.iter().map(|publisher| self.send_false_receipts(publisher));
        let link_handler = self.relay_tls.clone().map(|tls| -> LinkHandler {
            let liar = self.clone();
            Box::new(move |stream| liar.clone().serve_link(stream, tls.clone()).boxed())
        });
        tokio::select! {
            result = self.node.serve_with_links(router, link_handler) => result,
            _ = futures::future::join_all(receipts), if self.lie.sends_false_receipts() => Ok(()),
            () = self.send_false_reports() => Ok(()),
        }
    }

    /// Returns the number of messages to which the lie was applied.
    pub fn count_messages(&self) -> u64 {
        self.message_count.load(Ordering::Relaxed)
    }

    fn record_message(&self) {
        self.message_count.fetch_add(1, Ordering::Relaxed);
    }

    /// Returns a body that repeats `chunk` every `period_ms` until the proxy stops.
    fn create_endless_body(&self, chunk: &'static [u8], period_ms: u64) -> Body {
        let chunks = futures::stream::repeat(()).then(move |()| async move {
            tokio::time::sleep(std::time::Duration::from_millis(period_ms)).await;
            anyhow::Ok(Bytes::from_static(chunk))
        });
        Body::from_stream(chunks.take_until(self.node.shutdown_token().cancelled_owned()))
    }
}

/// Signs `manifest` with a key that is not the publisher's.
fn forge_manifest(manifest: Manifest) -> SignedManifest {
    let signer = ManifestSigner::new(SigningKey::from_bytes(&[7; 32]));
    signer.sign(manifest).expect("the manifest derives from a valid one").signed().clone()
}
