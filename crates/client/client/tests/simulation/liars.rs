//! Seeded runs with two to seven colluding liars. The driver asserts that no returned record is wrong.

use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, RngExt, SeedableRng};
use tpir_client::{EndpointPolicy, RefusalReason};
use tpir_pir::{OPERATOR_COUNT, OperatorId};
use tpir_protocol::encode;
use tpir_protocol::lookup::{
    DirectoryContent, Endpoint, HEAD_PATH, METADATA_PATH, MetadataReply, MetadataUpdate, QueryKind, Refusal,
    ServedRange,
};
use tpir_table::{Manifest, ManifestSigner, SigningKey, TableId};

use crate::driver::{Completion, Response, SentRequest, Simulation};
use crate::operator::{QUERY_LATENCY, Server, alter_answer, create_range, respond_honestly};
use crate::table::{SIGNER, get_version, get_version_at};

#[derive(Clone, Copy, Debug)]
enum Claim {
    /// Only the newest version of the honest operator with this rank, fastest first.
    OnlyHeadOfRank(usize),
    /// Only a version that every honest operator serves and that expires next.
    OnlyExpiring,
    /// Only a version that no honest operator has.
    OnlyUnpublished,
    Everything,
    ForgedSignature,
    OtherTable,
}

#[derive(Clone, Copy, Debug)]
enum Behavior {
    Correct,
    Silent,
    Disconnect,
    Refuse(Refusal),
    FlipAnswerBit,
    /// The same error at every liar, which cancels in some quorums.
    FlipFirstBit,
    RandomAnswer,
    ShortAnswer,
    StaleData,
    FlipReplyBit,
    Truncate,
    Oversize,
}

const CLAIMS: [Claim; 7] = {
    use Claim::*;
    [OnlyHeadOfRank(2), OnlyHeadOfRank(3), OnlyExpiring, OnlyUnpublished, Everything, ForgedSignature, OtherTable]
};
const BEHAVIORS: [Behavior; 14] = {
    use Behavior::*;
    [
        Correct,
        Silent,
        Disconnect,
        Refuse(Refusal::Overloaded),
        Refuse(Refusal::VersionExpired),
        Refuse(Refusal::Unavailable),
        FlipAnswerBit,
        FlipFirstBit,
        RandomAnswer,
        ShortAnswer,
        StaleData,
        FlipReplyBit,
        Truncate,
        Oversize,
    ]
};

/// Seven operators. For each request, a liar draws one of `claims` and one of `behaviors`.
struct Scenario<'a> {
    rng: StdRng,
    /// Fastest first.
    honest_servers: Vec<(OperatorId, Server)>,
    claims: &'a [Claim],
    behaviors: &'a [Behavior],
}

impl<'a> Scenario<'a> {
    fn new(seed: u64, liar_count: usize, max_lag_ms: u64, claims: &'a [Claim], behaviors: &'a [Behavior]) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let mut operators: Vec<_> = OperatorId::all().collect();
        operators.shuffle(&mut rng);
        let mut create_server = || Server::with_lag(Duration::from_millis(rng.random_range(0..=max_lag_ms)));
        let mut honest_servers: Vec<_> = operators[liar_count..].iter().map(|&id| (id, create_server())).collect();
        honest_servers.sort_by_key(|(_, server)| server.lag);
        Self { rng, honest_servers, claims, behaviors }
    }

    fn run_lookups(mut self, count: u32) -> Vec<Completion> {
        let policy = *[EndpointPolicy::Sticky, EndpointPolicy::Spread].choose(&mut self.rng).unwrap();
        let interval = Duration::from_millis(*[7, 130, 1100, 3300].choose(&mut self.rng).unwrap());
        let simulation = Simulation::new(self.rng.random(), |request| self.handle_request(request));
        simulation.with_policy(policy).run_lookups(count, interval)
    }

    fn handle_request(&mut self, request: &SentRequest) -> Response {
        let jitter = Duration::from_millis(self.rng.random_range(0..10));
        let response = match self.honest_servers.iter().find(|(operator, _)| *operator == request.operator) {
            Some((_, server)) => server.handle_request(request),
            None => self.create_lie(request),
        };
        Response { delay: response.delay.saturating_add(jitter), ..response }
    }

    fn create_false_range(&mut self, now: Duration) -> ServedRange {
        let get_honest_versions = |rank: usize| {
            let server = self.honest_servers.get(rank).map(|(_, server)| server.clone());
            server.unwrap_or_default().get_served_versions(now)
        };
        let claim_only = |version| create_range(version..=version);
        let manifest = Manifest::clone(&get_version(*get_honest_versions(4).end()).manifest);
        let claim_signed = |manifest, signer: &ManifestSigner| ServedRange {
            is_feed_stalled: false,
            oldest_version: 0,
            newest: Some(signer.sign(manifest).unwrap().signed().clone()),
        };
        let forger = ManifestSigner::new(SigningKey::from_bytes(&[9; 32]));
        match *self.claims.choose(&mut self.rng).unwrap() {
            Claim::OnlyHeadOfRank(rank) => claim_only(*get_honest_versions(rank).end()),
            Claim::OnlyExpiring => claim_only(*get_honest_versions(0).start()),
            Claim::OnlyUnpublished => claim_only(get_version_at(now) + 5),
            Claim::Everything => create_range(0..=get_version_at(now)),
            Claim::ForgedSignature => claim_signed(Manifest { previous_hash: [9; 32], ..manifest }, &forger),
            Claim::OtherTable => claim_signed(Manifest { table_id: TableId([9; 16]), ..manifest }, &SIGNER),
        }
    }

    fn create_lie(&mut self, request: &SentRequest) -> Response {
        let claimed_range = Some(self.create_false_range(request.time));
        let rng = &mut self.rng;
        let behavior = *self.behaviors.choose(rng).unwrap();
        let refusal = if let Behavior::Refuse(refusal) = behavior { Some(refusal) } else { None };
        let create_endpoint = |_| Endpoint { address: format!("{}.invalid:1", rng.random::<u8>()), weight: u32::MAX };
        let server =
            Server { claimed_range, refusal, endpoints: (0..3).map(create_endpoint).collect(), ..Server::default() };
        // Liars reply first, so their answers are in the first quorums tried.
        let mut response = server.handle_request(request).with_delay(Duration::from_millis(1));
        let body = response.body.as_mut().unwrap();
        let mut flip_bit = |bytes: &mut Vec<u8>| {
            let bit_index = rng.random_range(0..8 * bytes.len());
            bytes[bit_index / 8] ^= 1 << (bit_index % 8);
        };
        match behavior {
            Behavior::Correct | Behavior::Refuse(_) => {}
            Behavior::Silent | Behavior::Disconnect if request.path == HEAD_PATH => {}
            Behavior::Silent => return Response::SILENCE,
            Behavior::Disconnect => return Response::CONNECTION_REFUSED,
            Behavior::FlipAnswerBit => return alter_answer(request, response, flip_bit),
            Behavior::FlipFirstBit => return alter_answer(request, response, |answer| answer[0] ^= 1),
            Behavior::RandomAnswer => return alter_answer(request, response, |answer| rng.fill_bytes(answer)),
            Behavior::ShortAnswer => return alter_answer(request, response, |answer| answer.truncate(192)),
            Behavior::StaleData if request.path == METADATA_PATH => {
                let directory = DirectoryContent::Whole(get_version(1).matrices.records.metadata.directory.pack());
                let manifest =
                    get_version(*[1, get_version_at(request.time)].choose(rng).unwrap()).manifest.signed().clone();
                *body = encode(&MetadataReply::Ok(MetadataUpdate {
                    manifest,
                    directory,
                    dictionary: None,
                    public_page: None,
                }));
            }
            Behavior::StaleData => {
                return alter_answer(request, response, |answer| {
                    *answer = get_version(1)
                        .matrices
                        .records
                        .rows
                        .compute_answer(request.operator, &request.decode_query().unwrap());
                });
            }
            Behavior::FlipReplyBit => flip_bit(body),
            Behavior::Truncate => body.truncate(rng.random_range(0..body.len())),
            Behavior::Oversize => body.resize(body.len() + 20_000, 0),
        }
        response
    }
}

#[test]
fn two_liars_with_any_fixed_strategy_fail_no_lookup() {
    let strategies = CLAIMS.into_iter().flat_map(|claim| BEHAVIORS.map(|behavior| (claim, behavior)));
    let runs = strategies.flat_map(|strategy| [0, 1000, 5000, 20_000].map(|max_lag_ms| (strategy, max_lag_ms)));
    let mut completions = Vec::new();
    for (seed, ((claim, behavior), max_lag_ms)) in (0..).zip(runs) {
        let label = format!("seed {seed}, {claim:?}, {behavior:?}, max_lag_ms {max_lag_ms}");
        let run = Scenario::new(seed, 2, max_lag_ms, &[claim], &[behavior]).run_lookups(6);
        completions.extend(run.into_iter().map(|completion| (label.clone(), completion)));
    }
    let refusal_count = completions.iter().filter(|(_, completion)| completion.result.is_err()).count();
    let slowest = completions.iter().max_by_key(|(_, completion)| completion.latency).unwrap();
    let summary = format!("{refusal_count} of {} refused, slowest: {slowest:?}", completions.len());
    println!("{summary}");
    assert!(refusal_count == 0 && slowest.1.latency < Duration::from_secs(1), "{summary}");
}

/// These liars can raise the floor above the two slowest honest operators, so a lookup may wait for their lag.
#[test]
fn two_liars_with_mixed_strategies_fail_no_lookup() {
    for seed in 0..200 {
        let max_lag_ms = [0, 1000, 5000, 20_000][seed as usize % 4];
        for completion in Scenario::new(seed, 2, max_lag_ms, &CLAIMS, &BEHAVIORS).run_lookups(12) {
            assert!(completion.result.is_ok(), "seed {seed}: {completion:?}");
        }
    }
}

#[test]
fn three_to_seven_liars_cause_refusals_but_no_wrong_record() {
    for liar_count in 3..=OPERATOR_COUNT {
        let behaviors = [&BEHAVIORS[..], &[Behavior::Correct; 6]].concat();
        let completions: Vec<_> = (0..20)
            .flat_map(|seed| Scenario::new(seed, liar_count, 1000, &CLAIMS[..5], &behaviors).run_lookups(6))
            .collect();
        assert!(completions.iter().any(|completion| completion.result.is_ok()), "liar_count {liar_count}");
        for (seed, behavior) in (0..).zip([Behavior::StaleData, Behavior::RandomAnswer, Behavior::ShortAnswer]) {
            let completions = Scenario::new(seed, liar_count, 0, &CLAIMS, &[behavior]).run_lookups(3);
            assert!(completions.iter().all(|completion| completion.result.is_err()), "{liar_count}, {behavior:?}");
        }
    }
}

#[test]
fn wrong_answers_cause_one_full_query() {
    for liar_count in 1..=OPERATOR_COUNT {
        // The liars include the first operator that is queried.
        let mut first_index = None;
        let mut get_rank = |request: &SentRequest| {
            (OPERATOR_COUNT + request.operator.index() - *first_index.get_or_insert(request.operator.index()))
                % OPERATOR_COUNT
        };
        let mut simulation = Simulation::new(1, |request| match request.is_query().then(|| get_rank(request)) {
            Some(index) if index < liar_count => {
                alter_answer(request, respond_honestly(request), |answer| answer[index] ^= 1)
            }
            _ => respond_honestly(request),
        });
        let completion = simulation.run_lookup("key-1");
        assert!(completion.latency < 3 * QUERY_LATENCY);
        let result = completion.result.map(|outcome| outcome.attempt_count());
        let expected = if liar_count <= 2 { Ok(2) } else { Err((RefusalReason::Unverifiable, 2)) };
        assert_eq!(result.map_err(|refusal| (refusal.reason, refusal.attempt_count)), expected);
        let last_kind = simulation.requests.iter().rev().find_map(SentRequest::get_query_kind);
        assert_eq!(last_kind, Some(QueryKind::Full { is_fallback: true }));
    }
}

/// Returns operators of which `liar_count` lie in ways that do not read the shares.
pub fn create_share_independent_liars(seed: u64, liar_count: usize) -> impl FnMut(&SentRequest) -> Response {
    let mut scenario = Scenario::new(seed, liar_count, 1000, &CLAIMS, &BEHAVIORS[..8]);
    move |request| scenario.handle_request(request)
}
