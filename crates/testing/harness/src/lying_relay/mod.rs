//! A relay, or its CDN, that lies to readers. It sits in the readers' transport, in front of the real relays.

mod key_offers;
mod pad_audit;

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::Result;
use axum::http::Request;
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use tpir_bench::load::flip_random_bit;
use tpir_client::{Transport, TransportReply};
use tpir_pir::{OperatorId, OperatorSet};
use tpir_protocol::relay::{RELAYED_QUERY_PATH, RelayedOutcome, RelayedQuery, RelayedReply, VIEW_PATH, ViewReply};
use tpir_protocol::{decode, encode};
use tpir_sealing::ANNOUNCEMENT_LIFETIME;
use tpir_transport::NetError;

use self::key_offers::KeyOffers;
pub use self::pad_audit::PadAudit;
use crate::cluster::TestCluster;
use crate::cluster::client_routes::{ClientRoutes, decode_query};

/// How long after a reader has learned something it may still send a request that it had created before.
const QUEUEING_ALLOWANCE: Duration = Duration::from_secs(1);
/// The most operators that P1 allows to pool what they see.
const COLLUDER_COUNT: usize = 3;
const MAX_REPLY_DELAY_MS: u64 = 3000;
const WRONG_REPLY_PROBABILITY: f64 = 0.7;
const FALSE_FAILURE_PROBABILITY: f64 = 0.3;
const ALTERNATION_PERIOD_SECONDS: u64 = 2;
/// [`RelayLie::Refusals`] replies with status 429 for this long, and then with `overloaded`.
const RATE_LIMIT_DURATION: Duration = Duration::from_secs(3);
const RATE_LIMIT_RETRY_AFTER: Duration = Duration::from_secs(2);
pub const OVERLOAD_RETRY_AFTER: Duration = Duration::from_millis(100);

/// Where a lie has several forms, consecutive readers get consecutive forms.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RelayLie {
    /// Flips bits in views, parts and answers, truncates them, or reports failures that did not happen.
    WrongReplies,
    /// Gives readers earlier answers or views, and sends their sealed queries to the operators again.
    Replay,
    /// Offers its own keys, or those of other operators.
    SwappedKeys,
    /// Keeps offering the keys of the root document that was current when the lie began.
    WithheldRoot,
    /// Replies to nothing, or to no query, or a byte at a time, or late.
    Stall,
    Refusals,
    /// Steers readers to these operators, offers their keys as those of others, and provokes retries.
    Collusion([OperatorId; COLLUDER_COUNT]),
}

pub struct LyingRelay {
    pub lie: RelayLie,
    pub pad_audit: PadAudit,
    /// The base URLs at which it lies.
    urls: Vec<String>,
    key_offers: KeyOffers,
    /// The replies that [`RelayLie::Replay`] repeats, by path and by the number of operators that a query names.
    recorded_replies: Mutex<HashMap<(String, usize), Bytes>>,
    message_count: AtomicU64,
    started_at: Instant,
}

/// What the harness knows of one client.
pub struct Reader {
    index: usize,
    /// The serial of each root document that the client has verified, and since when.
    pub root_serials: Mutex<Vec<(u64, Instant)>>,
    /// When each relay, by base URL, last replied with status 429.
    rate_limited_at: Mutex<HashMap<String, Instant>>,
}

/// One request of `reader`, and the way to the real relay.
pub struct RelayCall<'a> {
    pub reader: &'a Reader,
    pub routes: &'a ClientRoutes,
    pub transport: &'a dyn Transport,
    pub base_url: &'a str,
    pub request: Request<Bytes>,
    pub max_reply_bytes: usize,
}

impl Reader {
    pub fn new(index: usize) -> Self {
        Self { index, root_serials: Mutex::default(), rate_limited_at: Mutex::default() }
    }
}

impl RelayCall<'_> {
    async fn fetch_true_reply(&self) -> Result<Bytes, NetError> {
        Ok(self.transport.fetch_from_relay(self.base_url, self.request.clone(), self.max_reply_bytes).await?.body)
    }

    fn record_violation(&self, description: &'static str) {
        self.routes.sealed_log.lock().record_violation(description);
    }
}

impl LyingRelay {
    /// Stands in front of the first `relay_count` relays of `cluster`.
    pub async fn new(cluster: &TestCluster, lie: RelayLie, relay_count: usize) -> Result<Arc<Self>> {
        Ok(Arc::new(Self {
            lie,
            pad_audit: PadAudit::default(),
            urls: cluster.client_config.relay_urls[..relay_count].into(),
            key_offers: KeyOffers::prepare(cluster, lie).await?,
            recorded_replies: Mutex::default(),
            message_count: AtomicU64::new(0),
            started_at: Instant::now(),
        }))
    }

    pub fn is_serving(&self, base_url: &str) -> bool {
        self.urls.iter().any(|url| url == base_url)
    }

    /// Returns the number of replies to which the lie was applied.
    pub fn count_messages(&self) -> u64 {
        self.message_count.load(Ordering::Relaxed)
    }

    /// Returns the bytes of replies that never end, of which `reader` gets one each millisecond.
    pub fn count_trickled_bytes(&self, reader: &Reader) -> u64 {
        if self.lie == RelayLie::Stall && reader.index % 4 == 2 {
            self.started_at.elapsed().as_millis() as u64
        } else {
            0
        }
    }

    pub async fn handle_request(&self, call: RelayCall<'_>) -> Result<TransportReply, NetError> {
        let query = (call.request.uri().path() == RELAYED_QUERY_PATH).then(|| decode_query(call.request.body()));
        if let Some(query) = &query {
            self.check_keys(&call, query);
            self.pad_audit.record_query(query, call.request.body());
        }
        let body = match (self.lie, &query) {
            (RelayLie::WrongReplies, _) => self.falsify_reply(&call, query.as_ref()).await?,
            (RelayLie::Replay, _) => self.replay_reply(&call, query.as_ref()).await?,
            (RelayLie::Stall, _) => self.stall_reply(&call, query.is_some()).await?,
            (RelayLie::Refusals, _) => self.refuse_request(&call, query.is_some()).await?,
            (RelayLie::Collusion(_), Some(query)) if rand::random_bool(FALSE_FAILURE_PROBABILITY) => {
                call.fetch_true_reply().await?;
                self.report_false_failure(query)
            }
            (RelayLie::SwappedKeys | RelayLie::WithheldRoot | RelayLie::Collusion(_), _) => {
                self.offer_false_keys(&call, query.is_some()).await?
            }
        };
        Ok(TransportReply { body, advice: None })
    }

    fn record_message(&self) {
        self.message_count.fetch_add(1, Ordering::Relaxed);
    }

    fn check_keys(&self, call: &RelayCall, query: &RelayedQuery) {
        for (operator, sealed) in &query.members {
            if self.key_offers.is_forged(*operator, &sealed.key_id) {
                call.record_violation("queries were sealed to a key that their operator has not announced");
            }
            if self.lie == RelayLie::WithheldRoot && self.key_offers.is_initial(*operator, &sealed.key_id) {
                let is_newer = |&(serial, verified_at): &(u64, Instant)| {
                    serial > self.key_offers.get_initial_root_serial() && verified_at.elapsed() > QUEUEING_ALLOWANCE
                };
                if call.reader.root_serials.lock().iter().any(is_newer) {
                    call.record_violation("queries were sealed to the key of an older root document than the reader's");
                }
                if self.started_at.elapsed() > ANNOUNCEMENT_LIFETIME + QUEUEING_ALLOWANCE {
                    call.record_violation("queries were sealed to a key whose announcement had expired");
                }
            }
        }
    }

    async fn falsify_reply(&self, call: &RelayCall<'_>, query: Option<&RelayedQuery<'_>>) -> Result<Bytes, NetError> {
        let mut reply = call.fetch_true_reply().await?.to_vec();
        if rand::random_bool(WRONG_REPLY_PROBABILITY) && !reply.is_empty() {
            match (call.reader.index % 3, query) {
                (0, Some(query)) => return Ok(self.report_false_failure(query)),
                (1, _) => reply.truncate(rand::random_range(..reply.len())),
                _ => flip_random_bit(&mut reply),
            }
            self.record_message();
        }
        Ok(reply.into())
    }

    fn report_false_failure(&self, query: &RelayedQuery) -> Bytes {
        self.record_message();
        let operators = OperatorSet::from_iter([query.members[rand::random_range(..query.members.len())].0]);
        encode_outcome(RelayedOutcome::Failed { operators, is_version_refused: rand::random() })
    }

    /// One reader in three gets earlier answers, one gets the first views and no later ones, and one gets the truth.
    async fn replay_reply(&self, call: &RelayCall<'_>, query: Option<&RelayedQuery<'_>>) -> Result<Bytes, NetError> {
        let reply = call.fetch_true_reply().await?;
        let key = (call.request.uri().path().to_owned(), query.map_or(0, |query| query.members.len()));
        let mut recorded_replies = self.recorded_replies.lock();
        let old_reply = match (call.reader.index % 3, query) {
            (0, Some(_)) => recorded_replies.insert(key, reply.clone()),
            (1, Some(_)) => decode(&reply).ok().map(|RelayedReply { outcome, .. }| encode_outcome(outcome)),
            (1, None) => Some(recorded_replies.entry(key).or_insert(reply.clone()).clone()),
            _ => None,
        };
        Ok(old_reply.filter(|old_reply| *old_reply != reply).inspect(|_| self.record_message()).unwrap_or(reply))
    }

    async fn stall_reply(&self, call: &RelayCall<'_>, is_query: bool) -> Result<Bytes, NetError> {
        self.record_message();
        match call.reader.index % 4 {
            1 if !is_query => {}
            3 => sleep(Duration::from_millis(rand::random_range(..MAX_REPLY_DELAY_MS))).await,
            _ => call.routes.wait_for_honest_relays().await,
        }
        call.fetch_true_reply().await
    }

    async fn refuse_request(&self, call: &RelayCall<'_>, is_query: bool) -> Result<Bytes, NetError> {
        let rate_limited_at = call.reader.rate_limited_at.lock().get(call.base_url).copied();
        if rate_limited_at.is_some_and(|time| (QUEUEING_ALLOWANCE..RATE_LIMIT_RETRY_AFTER).contains(&time.elapsed())) {
            call.record_violation("requests were sent to a relay before its Retry-After");
        }
        self.record_message();
        if self.started_at.elapsed() < RATE_LIMIT_DURATION {
            call.reader.rate_limited_at.lock().insert(call.base_url.into(), Instant::now());
            return Err(NetError::RateLimited { retry_after: Some(RATE_LIMIT_RETRY_AFTER.as_secs().to_string()) });
        }
        let outcome = RelayedOutcome::Overloaded { retry_after_ms: OVERLOAD_RETRY_AFTER.as_millis() as u32 };
        if is_query { Ok(encode_outcome(outcome)) } else { call.fetch_true_reply().await }
    }

    async fn offer_false_keys(&self, call: &RelayCall<'_>, is_query: bool) -> Result<Bytes, NetError> {
        let path = call.request.uri().path();
        if let Some(part) = self.key_offers.find_part(path) {
            return Ok(part);
        }
        let reply = call.fetch_true_reply().await?;
        // These readers learn the withheld document, and are then offered the old keys again.
        let shows_truth = self.lie == RelayLie::WithheldRoot
            && call.reader.index.is_multiple_of(3)
            && (self.started_at.elapsed().as_secs() / ALTERNATION_PERIOD_SECONDS).is_multiple_of(2);
        let falsify_view = |view: &[u8]| {
            self.record_message();
            let view: ViewReply = decode(view).expect("the real relay sends well-formed views");
            encode(&self.key_offers.falsify_view(view, call.reader.index))
        };
        Ok(if shows_truth {
            reply
        } else if is_query {
            let RelayedReply { outcome, view } = decode(&reply).expect("the real relay sends well-formed replies");
            encode(&RelayedReply { outcome, view: view.map(falsify_view).as_deref() }).into()
        } else if path.starts_with(VIEW_PATH) {
            falsify_view(&reply).into()
        } else {
            reply
        })
    }
}

fn encode_outcome(outcome: RelayedOutcome) -> Bytes {
    encode(&RelayedReply { outcome, view: None }).into()
}
