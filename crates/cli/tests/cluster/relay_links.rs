//! Two operators that misbehave on their links cannot make a relay refuse lookups. Three without credit make it shed.
//!
//! A relay on a busy host also sheds for its own load, so these tests repeat a request that it has shed.

mod link_proxy;

use std::collections::BTreeMap;
use std::net::TcpStream;
use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::Duration;

use axum::http::Request;
use bytes::Bytes;
use rustix::process::Signal;
use tokio::runtime::Runtime;
use tpir_client::{Client, ClientConfig, RefusalReason};
use tpir_fixtures::wait_until;
use tpir_pir::{OperatorId, OperatorSet};
use tpir_protocol::injected_faults::{INJECTED_FAULTS_HEADER, InjectedFaults};
use tpir_protocol::lookup::ServedRange;
use tpir_protocol::relay::{
    KeyList, MAX_VIEW_REPLY_BYTES, RELAYED_QUERY_PATH, RelayedOutcome, RelayedQuery, RelayedReply, View, ViewReply,
    get_complete_view_path, hash_part,
};
use tpir_protocol::relay_link::LinkReply;
use tpir_protocol::root::RootUpdate;
use tpir_protocol::sealing::{KeyId, QueryContext, SealedQuery};
use tpir_protocol::{decode, encode};
use tpir_table::{MatrixId, SignedManifest, VerifiedManifest};
use tpir_transport::browser::RelayTls;
use tpir_transport::{HttpClient, NetError};

use self::link_proxy::{Faults, LinkProxy, QueryHandling};
use crate::fixture::{Fixture, sum_metric};
use crate::relay_proxy::restart_relay;

const KEY: &str = "asthma";
const VALUE: &[u8] = b"inhaler";

/// A cluster with one relay, whose table has the record [`KEY`].
struct ProxiedCluster {
    runtime: Runtime,
    fixture: Fixture,
    /// Has `direct_fallback = false`.
    config: ClientConfig,
    proxies: BTreeMap<u8, Arc<LinkProxy>>,
}

/// Encodes queries that a relay forwards. Their ciphertext is a serial number, by which a proxy can recognise them.
struct QueryEncoder {
    manifest: VerifiedManifest,
    key_ids: [KeyId; 7],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum QueryResult {
    /// The relay has answered the query, or has reported members as failed.
    Admitted,
    Overloaded,
    Status429,
    ConnectionFailed,
}

impl ProxiedCluster {
    /// The links to the operators `proxied_ids` pass through proxies, which are honest at first.
    fn start(proxied_ids: &[u8]) -> Self {
        let (runtime, fixture) = (Runtime::new().unwrap(), Fixture::with_synthetic_cluster("--relays 1"));
        let version = fixture.put_value(KEY, VALUE);
        let names = Vec::from_iter(proxied_ids.iter().map(|id| format!("scan-{id}-r0-s0")));
        fixture.stop_processes(Signal::KILL, |process| names.contains(&process.name));
        let proxies = proxied_ids.iter().map(|&id| (id, runtime.block_on(LinkProxy::start(&fixture, id)))).collect();
        fixture.start_cluster("");
        let config = ClientConfig { direct_fallback: Some(false), ..fixture.load_client_config() };
        let cluster = Self { runtime, fixture, config, proxies };
        cluster.wait_for_manifest(version, OperatorSet::ALL);
        cluster
    }

    fn set_faults(&self, ids: &[u8], faults: Faults) {
        ids.iter().for_each(|id| *self.proxies[id].faults.lock() = faults.clone());
    }

    fn has_received(&self, id: u8, serial: u64) -> bool {
        self.proxies[&id].ciphertexts.lock().contains(&serial.to_be_bytes()[..])
    }

    fn create_http_client(&self) -> HttpClient {
        RelayTls::new(None).unwrap().create_client(&self.config.relay_urls[0], Default::default()).unwrap()
    }

    fn wait_for_view(&self, description: &str, mut condition: impl FnMut(&View) -> bool) -> ViewReply {
        let (path, mut reply) = (get_complete_view_path(MatrixId::Records), None::<ViewReply>);
        wait_until(description, || {
            let bytes = self.runtime.block_on(self.create_http_client().get(path, MAX_VIEW_REPLY_BYTES));
            reply = bytes.ok().map(|bytes| decode(&bytes).unwrap());
            reply.as_ref().is_some_and(|reply| condition(&reply.view))
        });
        reply.unwrap()
    }

    /// Waits until the relay recommends a version from `min_version` on, which exactly `operators` serve.
    fn wait_for_manifest(&self, min_version: u64, operators: OperatorSet) -> SignedManifest {
        let reply = self.wait_for_view(&format!("the relay recommends version {min_version}"), |view| {
            let first = view.candidates.first();
            first.is_some_and(|first| {
                first.manifest.get_claimed_version() >= min_version && first.operators == operators
            })
        });
        reply.view.candidates[0].manifest.clone()
    }

    /// Asserts that a new reader gets the record. Only `Overloaded` is retried.
    fn assert_lookup_succeeds(&self) {
        wait_until("the relay admits a lookup", || {
            let _guard = self.runtime.enter();
            match self.runtime.block_on(Client::new(&self.config).unwrap().get(KEY)) {
                Ok(outcome) => assert_eq!(outcome.record().unwrap().value, VALUE),
                Err(refusal) if refusal.reason == RefusalReason::Overloaded => return false,
                Err(refusal) => panic!("the lookup is refused: {refusal}"),
            }
            true
        });
    }

    fn create_query_encoder(&self) -> QueryEncoder {
        let ViewReply { view, parts } = self.wait_for_view("the relay has every key", |view| {
            !view.candidates.is_empty() && view.announcements.iter().all(Option::is_some)
        });
        let keys: KeyList = decode(parts.iter().find(|part| hash_part(part) == view.keys_part).unwrap()).unwrap();
        let manifest = self.config.create_verifier().verify(&view.candidates[0].manifest).unwrap();
        QueryEncoder { manifest, key_ids: keys.map(|key| key.unwrap().compute_id()) }
    }

    /// Uses a new connection, so the relay's own load causes status 429 and never `overloaded`.
    fn send_query(&self, body: Vec<u8>) -> impl Future<Output = QueryResult> + use<> {
        let client = self.create_http_client();
        async move {
            match client.post(RELAYED_QUERY_PATH, body.into(), MAX_VIEW_REPLY_BYTES).await {
                Ok(reply) => match decode::<RelayedReply>(&reply).unwrap().outcome {
                    RelayedOutcome::Overloaded { .. } => QueryResult::Overloaded,
                    RelayedOutcome::Answer { .. } | RelayedOutcome::Failed { .. } => QueryResult::Admitted,
                },
                Err(NetError::RateLimited { .. }) => QueryResult::Status429,
                Err(NetError::Status { status, .. }) => {
                    assert_eq!(status, 429);
                    QueryResult::Status429
                }
                Err(_) => QueryResult::ConnectionFailed,
            }
        }
    }
}

impl QueryEncoder {
    /// A query with one member is part of a full query.
    fn encode_query(&self, member_ids: &[u8], serial: u64) -> Vec<u8> {
        let (Self { manifest, key_ids }, matrix, is_full) = (self, MatrixId::Records, member_ids.len() == 1);
        let (geometry, ciphertext) = (manifest.matrices[matrix].geometry, &serial.to_be_bytes());
        let members =
            create_set(member_ids).iter().map(|id| (id, SealedQuery { key_id: key_ids[id.index()], ciphertext }));
        encode(&RelayedQuery {
            context: QueryContext {
                version: manifest.version,
                manifest_hash: manifest.hash(),
                matrix,
                is_full,
                share_count: 1,
            },
            answer_bytes: if is_full { geometry.full_answer_bytes() } else { geometry.answer_bytes() } as u32,
            needs_view: false,
            members: members.collect(),
        })
    }
}

fn create_set(ids: &[u8]) -> OperatorSet {
    ids.iter().map(|&id| OperatorId::new(id).unwrap()).collect()
}

fn claim_range(oldest: &SignedManifest, newest: &SignedManifest) -> Faults {
    let (oldest_version, newest) = (oldest.get_claimed_version(), Some(newest.clone()));
    Faults { range: Some(ServedRange { oldest_version, newest, is_feed_stalled: false }), ..Faults::default() }
}

#[test]
fn a_reader_gets_its_record_while_two_operators_lag_and_two_claim_only_the_newest_version_and_answer_nothing() {
    let cluster = ProxiedCluster::start(&[6, 7]);
    for name in ["mirror-1", "mirror-2"] {
        cluster.fixture.find_process(name).send_signal(Signal::STOP).unwrap();
    }
    let version = cluster.fixture.put_value("other", b"value");
    let [honest_operators, newest_operators] = [[1, 2, 3, 4, 5], [3, 4, 5, 6, 7]].map(|ids| create_set(&ids));
    let reply = cluster.wait_for_view("five operators serve the edit", |view| {
        view.candidates.iter().any(|candidate| candidate.manifest.get_claimed_version() >= version)
    });
    let manifests = reply.view.candidates.iter().map(|candidate| &candidate.manifest);
    let newest = manifests.max_by_key(|manifest| manifest.get_claimed_version()).unwrap();
    cluster.set_faults(&[6, 7], Faults { query_handling: QueryHandling::Drop, ..claim_range(newest, newest) });
    cluster.wait_for_view("the relay recommends the liars' version before the honest operators' version", |view| {
        let operators = Vec::from_iter(view.candidates.iter().map(|candidate| candidate.operators));
        operators.first() == Some(&newest_operators) && operators.contains(&honest_operators)
    });
    wait_until("a reader has asked the liars", || {
        cluster.assert_lookup_succeeds();
        cluster.proxies.values().all(|proxy| !proxy.ciphertexts.lock().is_empty())
    });
}

fn assert_relay_avoids_operators(faults: Faults) {
    let cluster = ProxiedCluster::start(&[2, 6]);
    cluster.set_faults(&[2, 6], faults);
    let relay = cluster.fixture.find_process("relay-0");
    // A relay does not recommend a silent operator either.
    let has_no_silent_operator = || sum_metric(&relay, "tpir_relay_usable_operators", "") == 7.0;
    let mut avoiding_view_count = 0;
    wait_until("ten views have recommended only the honest operators", || {
        cluster.assert_lookup_succeeds();
        let had_no_silent_operator = has_no_silent_operator();
        let view = cluster.wait_for_view("the relay serves a view", |_| true).view;
        let is_avoiding = view.preferred_operators == create_set(&[1, 3, 4, 5, 7]);
        avoiding_view_count += u32::from(had_no_silent_operator && is_avoiding && has_no_silent_operator());
        avoiding_view_count == 10
    });
}

#[test]
fn a_relay_avoids_two_operators_that_refuse_every_query() {
    assert_relay_avoids_operators(Faults { query_handling: QueryHandling::Refuse, ..Faults::default() });
}

#[test]
fn a_relay_avoids_two_operators_that_grant_no_credit() {
    assert_relay_avoids_operators(Faults { credit: Some(0), ..Faults::default() });
}

#[test]
fn two_operators_that_leave_full_queries_unanswered_do_not_fill_the_relays_memory() {
    const MEMORY_BYTES: usize = 1 << 20;
    let cluster = ProxiedCluster::start(&[6, 7]);
    restart_relay(&cluster.fixture, |config| config.relay.max_query_memory_mib = NonZeroU32::MIN);
    let encoder = cluster.create_query_encoder();
    let faults = Faults { query_handling: QueryHandling::Drop, credit: Some(u32::MAX), ..Faults::default() };
    cluster.set_faults(&[6, 7], faults);

    // The relay reserves twice the answer for each request, so these would need four times its memory.
    let request_count = 2 * MEMORY_BYTES / encoder.manifest.matrices[MatrixId::Records].geometry.full_answer_bytes();
    let (mut serial, mut admitted_count) = (0, 0);
    wait_until("the relay has admitted every request", || {
        let requests = [6, 7].repeat(8).into_iter().map(|id| {
            serial += 1;
            (id, serial, cluster.runtime.spawn(cluster.send_query(encoder.encode_query(&[id], serial))))
        });
        for (id, serial, task) in Vec::from_iter(requests) {
            wait_until("the request is forwarded or ends", || cluster.has_received(id, serial) || task.is_finished());
            let result = task.is_finished().then(|| cluster.runtime.block_on(task).unwrap());
            assert_ne!(result, Some(QueryResult::Overloaded), "request {serial} of {request_count}");
            admitted_count += usize::from(result.is_none_or(|result| result == QueryResult::Admitted));
        }
        admitted_count >= request_count && cluster.proxies.values().all(|proxy| !proxy.ciphertexts.lock().is_empty())
    });
    cluster.assert_lookup_succeeds();
}

/// Makes operators 2 and 5 lie in full queries until the relay suspects them. It gets no quorum query that it could imitate.
fn expose_liars(cluster: &ProxiedCluster) {
    let (encoder, relay) = (cluster.create_query_encoder(), cluster.fixture.find_process("relay-0"));
    let faults = InjectedFaults { corrupt_operators: create_set(&[2, 5]), corrupt_share: 1.0, ..Default::default() };
    let is_suspected =
        |id: OperatorId| sum_metric(&relay, "tpir_relay_operator_suspected", &format!("operator=\"{id}\"")) > 0.0;
    wait_until("the relay suspects exactly the liars", || {
        let request = Request::post(RELAYED_QUERY_PATH).header(INJECTED_FAULTS_HEADER, faults.format_header());
        let request = request.body(encoder.encode_query(&[1], 0).into()).unwrap();
        _ = cluster.runtime.block_on(async { cluster.create_http_client().send(request).await });
        OperatorSet::ALL.filter(is_suspected) == faults.corrupt_operators
    });
}

#[test]
fn full_queries_make_a_relay_find_two_liars_and_it_prefers_a_draining_operator_to_them() {
    let cluster = ProxiedCluster::start(&[1]);
    expose_liars(&cluster);
    // The penalty for the backlog shows that the relay has received these faults.
    cluster.set_faults(&[1], Faults { is_draining: true, backlog_percent: Some(50), ..Faults::default() });
    cluster.wait_for_view("the relay recommends exactly the honest operators", |view| {
        view.operator_penalties[0] == u8::MAX && view.preferred_operators == create_set(&[1, 3, 4, 6, 7])
    });
}

#[test]
fn readers_succeed_with_two_former_liars_while_two_other_operators_answer_nothing() {
    let cluster = ProxiedCluster::start(&[1, 7]);
    expose_liars(&cluster);
    cluster.set_faults(&[1, 7], Faults { query_handling: QueryHandling::Drop, ..Faults::default() });
    (0..3).for_each(|_| cluster.assert_lookup_succeeds());
}

#[test]
fn forged_manifests_do_not_displace_the_only_version_that_all_honest_operators_serve() {
    let cluster = ProxiedCluster::start(&[1, 2, 3, 4, 5, 6, 7]);
    let manifests: [_; 5] = std::array::from_fn(|index| {
        cluster.wait_for_manifest(cluster.fixture.put_value("other", &[index as u8]), OperatorSet::ALL)
    });
    let mut forged_bytes = manifests[4].as_bytes().to_vec();
    *forged_bytes.last_mut().unwrap() ^= 1;
    // If the relay offered `manifests[3]` in place of the forged manifest, it would have one candidate too many.
    cluster.set_faults(&[6, 7], claim_range(&manifests[1], &forged_bytes.into()));
    for (ids, newest_index) in [(&[1][..], 0), (&[2], 2), (&[3, 4, 5], 4)] {
        cluster.set_faults(ids, claim_range(&manifests[0], &manifests[newest_index]));
    }
    let expected_candidates = [(0, &[1, 2, 3, 4, 5][..]), (2, &[2, 3, 4, 5, 6, 7]), (4, &[3, 4, 5, 6, 7])];
    cluster.wait_for_view("the candidates are the honest operators' three newest versions", |view| {
        expected_candidates.iter().all(|&(index, ids)| {
            let mut candidates = view.candidates.iter();
            candidates.any(|candidate| candidate.manifest == manifests[index] && candidate.operators == create_set(ids))
        })
    });
}

#[test]
fn silent_operators_without_credit_are_reported_as_failed_so_that_readers_go_direct() {
    let cluster = ProxiedCluster::start(&[5, 6, 7]);
    let (encoder, mut serials) = (cluster.create_query_encoder(), 0..);
    let mut send_query = || {
        cluster.runtime.block_on(cluster.send_query(encoder.encode_query(&[3, 4, 5, 6, 7], serials.next().unwrap())))
    };
    cluster.set_faults(&[5, 6, 7], Faults { credit: Some(0), ..Faults::default() });
    wait_until("the relay is overloaded", || send_query() != QueryResult::Admitted);
    for id in 5..=7 {
        cluster.fixture.find_process(&format!("scan-{id}-r0-s0")).send_signal(Signal::STOP).unwrap();
    }
    // The relay closes a silent link after 6 s, which would have the same effect.
    wait_until("the relay reports the operators as failed", || send_query() == QueryResult::Admitted);
    assert!(!cluster.fixture.read_file("relay-0/node.log").contains("stopped sending heartbeats"));
}

#[test]
fn only_three_operators_without_credit_make_the_relay_refuse_lookups_and_new_readers() {
    /// With the pause of `wait_until`, this many queries take several periods of the load controller.
    const CONSECUTIVE_QUERY_COUNT: usize = 50;
    const QUORUM: [u8; 5] = [1, 2, 3, 4, 5];
    let cluster = ProxiedCluster::start(&[5, 6, 7]);
    let (encoder, mut results) = (cluster.create_query_encoder(), Vec::new());
    let mut wait_for_results = |member_ids: &[u8], expected_result, expected_count| {
        let mut count = 0;
        wait_until(&format!("{expected_count} consecutive results are {expected_result:?}"), || {
            let result =
                cluster.runtime.block_on(cluster.send_query(encoder.encode_query(member_ids, results.len() as u64)));
            results.push(result);
            count = if result == expected_result { count + 1 } else { 0 };
            count == expected_count
        });
    };
    // A long pass at operators that still grant credit is no overload.
    cluster.set_faults(&[5, 6, 7], Faults { backlog_percent: Some(u8::MAX), ..Faults::default() });
    wait_for_results(&QUORUM, QueryResult::Admitted, 3 * CONSECUTIVE_QUERY_COUNT);
    let no_credit = Faults { credit: Some(0), ..Faults::default() };
    cluster.set_faults(&[5, 6], no_credit.clone());
    wait_for_results(&QUORUM, QueryResult::Admitted, 10);
    cluster.assert_lookup_succeeds();
    cluster.set_faults(&[7], no_credit);
    wait_for_results(&[3, 4, 5, 6, 7], QueryResult::Overloaded, 1);
    wait_for_results(&[3, 4, 5, 6, 7], QueryResult::Status429, 1);
    cluster.set_faults(&[5, 6, 7], Faults::default());
    wait_for_results(&QUORUM, QueryResult::Admitted, CONSECUTIVE_QUERY_COUNT);

    let was_forwarded = |expected_result| {
        (0..).zip(&results).any(|(serial, &result)| result == expected_result && cluster.has_received(5, serial))
    };
    let expected_results = [QueryResult::Admitted, QueryResult::Overloaded, QueryResult::Status429];
    assert_eq!(expected_results.map(was_forwarded), [true, false, false]);
}

#[test]
fn a_relay_forwards_no_query_for_a_future_version_or_with_the_manifest_of_another_version() {
    let cluster = ProxiedCluster::start(&[5]);
    let (encoder, mut serials) = (cluster.create_query_encoder(), 0..);
    let (version, hash) = (encoder.manifest.version, encoder.manifest.hash());
    for (version, manifest_hash, expects_forwarding) in
        [(u64::MAX, [0; 32], false), (u64::MAX, hash, false), (version - 1, [0; 32], true), (version, hash, true)]
    {
        wait_until("the relay has decided on the query", || {
            let serial = serials.next().unwrap();
            let body = encoder.encode_query(&[5], serial);
            let mut query: RelayedQuery = decode(&body).unwrap();
            query.context = QueryContext { version, manifest_hash, ..query.context };
            let result = cluster.runtime.block_on(cluster.send_query(encode(&query)));
            assert!(expects_forwarding || !cluster.has_received(5, serial), "version {version} was forwarded");
            result == QueryResult::Admitted && cluster.has_received(5, serial) == expects_forwarding
        });
    }
}

#[test]
fn a_relay_reads_an_operators_flood_of_frames_slowly_and_serves_lookups() {
    /// Of 100 KB each. The sockets' buffers hold far fewer than half.
    const FRAME_COUNT: usize = 1000;
    let cluster = ProxiedCluster::start(&[7]);
    let chain = decode(&encode(&vec![vec![0u8; 100_000]])).unwrap();
    let frame = Bytes::from(encode(&LinkReply::Root(RootUpdate { chain, operators: Vec::new() })));
    let replies = cluster.proxies[&7].replies.lock().clone().unwrap();
    (0..FRAME_COUNT).for_each(|_| replies.try_send(frame.clone()).unwrap());
    for _ in 0..8 {
        std::thread::sleep(Duration::from_millis(250));
        let queued_count = replies.max_capacity() - replies.capacity();
        assert!(queued_count > FRAME_COUNT / 2, "only {queued_count} frames are still queued");
    }
    cluster.assert_lookup_succeeds();
}

#[test]
fn a_relay_that_shuts_down_still_replies_to_its_open_queries() {
    let cluster = ProxiedCluster::start(&[7]);
    restart_relay(&cluster.fixture, |config| config.node.drain_seconds = 0);
    let (encoder, relay) = (cluster.create_query_encoder(), cluster.fixture.find_process("relay-0"));
    let address = relay.load_config().unwrap().get_node_config().listen;
    cluster.set_faults(&[7], Faults { query_handling: QueryHandling::Drop, ..Faults::default() });
    let open_query = (0..100).find_map(|serial| {
        let task = cluster.runtime.spawn(cluster.send_query(encoder.encode_query(&[7], serial)));
        wait_until("the query is forwarded or shed", || cluster.has_received(7, serial) || task.is_finished());
        (!task.is_finished()).then_some(task)
    });
    relay.send_signal(Signal::TERM).unwrap();
    wait_until("the relay stops listening", || TcpStream::connect(address).is_err());
    // The relay replies once it sees that the link has closed.
    cluster.fixture.find_process("scan-7-r0-s0").send_signal(Signal::KILL).unwrap();
    assert_eq!(cluster.runtime.block_on(open_query.unwrap()).unwrap(), QueryResult::Admitted);
}
