//! P1: what operators receive from the client is independent of the key.

use std::cell::{Cell, RefCell};
use std::collections::{HashMap, HashSet};
use std::ops::Range;
use std::time::Duration;

use rand::SeedableRng;
use rand::rngs::StdRng;
use tpir_client::RefusalReason;
use tpir_pir::{OPERATOR_COUNT, QUORUM_SIZE};
use tpir_table::PROOF_BYTES;
use tpir_table::synthetic::generate_key;

use crate::driver::{Reader, Response, START_TIME, SentRequest, Simulation};
use crate::liars::create_share_independent_liars;
use crate::operator::{Server, alter_answer};
use crate::ordering::respond_with_intermittent_liars;
use crate::table::{GEOMETRY, LARGE_VALUE_INDEX, RECORD_COUNT, Rows, get_version, get_version_at};

/// Four samples for each of the 512 views that a coalition can have of one group. It is inside 2 quorums of 7.
const SAMPLE_COUNT: usize = 2048;
/// With 511 degrees of freedom, the mean is 511 and the standard deviation is 32.
const MAX_CHI_SQUARE: f64 = 740.0;

/// Time, operator, endpoint, path, size and all body bytes except the share, for each request in order.
type Trace = Vec<(Duration, u8, String, String, usize, Vec<u8>)>;

/// Returns a present and an absent key in the first and last row of each half, an empty value and the largest one.
fn list_test_keys() -> Vec<String> {
    let directory = &get_version(get_version_at(START_TIME)).matrices.records.metadata.directory;
    let find_key = |indices: Range<u64>, row_index| {
        indices.map(generate_key).find(|key| directory.locate(key.as_bytes()) == row_index).unwrap()
    };
    let last_row_index = GEOMETRY.row_count() as u32 - 1;
    ([0, 1, 3, last_row_index - 3, last_row_index].into_iter())
        .flat_map(|row_index| [find_key(0..RECORD_COUNT, row_index), find_key(RECORD_COUNT..u64::MAX, row_index)])
        .chain([0, LARGE_VALUE_INDEX].map(generate_key))
        .collect()
}

fn capture_trace(requests: &[SentRequest]) -> Trace {
    let describe_request = |request: &SentRequest| {
        let share_bytes = request.decode_query().map_or(0, |query| query.share.len());
        let SentRequest { time, operator, endpoint, path, body, .. } = request.clone();
        (time, operator.get(), endpoint, path, body.len(), body[..body.len() - share_bytes].to_vec())
    };
    requests.iter().map(describe_request).collect()
}

/// Keeps the table at one version, so that each test key stays in its row.
fn respond_at_start_time(request: &SentRequest) -> Response {
    respond_with_reports(false, request)
}

/// With `reports_fallbacks`, most lookups start with the full query.
fn respond_with_reports(reports_fallbacks: bool, request: &SentRequest) -> Response {
    Server { reports_fallbacks, ..Server::default() }
        .handle_request(&SentRequest { time: START_TIME, ..request.clone() })
}

/// Returns the share or mask that each operator received in each attempt.
fn list_sharings(requests: &[SentRequest]) -> Vec<[Option<&[u8]>; OPERATOR_COUNT]> {
    let mut queries = requests.iter().filter(|request| request.is_query() && !request.is_resend()).peekable();
    let mut sharings = Vec::new();
    while let Some(is_full) = queries.peek().map(|query| query.is_full_query()) {
        let mut shares = [None; OPERATOR_COUNT];
        for query in queries.by_ref().take(if is_full { OPERATOR_COUNT } else { QUORUM_SIZE }) {
            shares[query.operator.index()] = Some(query.decode_query().unwrap().share);
        }
        sharings.push(shares);
    }
    sharings
}

/// Returns the largest chi-square statistic against the uniform distribution, over all 35 coalitions and all groups.
fn compute_max_chi_square(requests: &[SentRequest]) -> f64 {
    let sharings = list_sharings(requests);
    let coalitions = (0..7)
        .flat_map(|first| (0..first).flat_map(move |second| (0..second).map(move |third| [first, second, third])));
    let mut maximum = 0.0f64;
    for group_index in 0..GEOMETRY.group_count as usize {
        let get_bit =
            |share: &[u8], plane: usize| usize::from(share[8 * plane + group_index / 8] >> (group_index % 8) & 1);
        let get_symbol = |share: &[u8]| (0..3).map(|plane| get_bit(share, plane) << plane).sum::<usize>();
        let symbols = Vec::from_iter(sharings.iter().map(|shares| shares.map(|share| share.map(get_symbol))));
        for coalition in coalitions.clone() {
            let mut counts = [0u32; 512];
            for attempt in &symbols {
                if let [Some(first), Some(second), Some(third)] = coalition.map(|index: usize| attempt[index]) {
                    counts[first << 6 | second << 3 | third] += 1;
                }
            }
            let expected_count = f64::from(counts.iter().sum::<u32>()) / 512.0;
            if expected_count < 0.75 {
                continue;
            }
            let squared_error: f64 = counts.iter().map(|&count| (f64::from(count) - expected_count).powi(2)).sum();
            maximum = maximum.max(squared_error / expected_count);
        }
    }
    assert!(maximum > 0.0, "some coalition must have enough samples");
    maximum
}

#[test]
fn traffic_other_than_shares_is_identical_for_every_key() {
    let keys = list_test_keys();
    let mut request_counts = HashSet::new();
    for seed in 0..60 {
        let observe_lookups = |key: &String| {
            let mut simulation = Simulation::new(seed, create_share_independent_liars(seed, seed as usize % 4));
            let latencies = [(); 3].map(|()| simulation.run_lookup(key).latency);
            (latencies, capture_trace(&simulation.requests))
        };
        let observations: HashSet<_> = keys.iter().map(observe_lookups).collect();
        assert_eq!(observations.len(), 1, "seed {seed}");
        request_counts.extend(observations.iter().map(|(_, trace)| trace.len()));
    }
    assert!(request_counts.len() > 10, "the scenarios must cause retries");
}

/// Asserts that `count` lookups of one key, 50 ms apart, cause the same traffic and latencies whichever key that is.
pub fn assert_key_independence<'a>(create_simulation: impl Fn() -> Simulation<'a>, reader: Reader, count: u32) {
    let observe_lookups = |key: &String| {
        let mut simulation = create_simulation();
        let completions = simulation.repeat_lookup(key, reader, count, Duration::from_millis(50));
        let outcomes = completions.iter().map(|completion| (completion.latency, completion.result.is_ok()));
        (Vec::from_iter(outcomes), capture_trace(&simulation.requests))
    };
    assert_eq!(HashSet::<_>::from_iter(list_test_keys().iter().step_by(3).map(observe_lookups)).len(), 1);
}

#[test]
fn results_wait_for_reservations_in_the_same_way_for_every_key() {
    let respond = |request: &SentRequest| respond_with_intermittent_liars(Duration::from_secs(6), request);
    assert_key_independence(|| Simulation::new(1, respond), Reader::Same, 120);
}

#[test]
fn every_coalition_receives_uniform_shares_for_every_key() {
    for (seed, key) in (0..).zip(list_test_keys()) {
        let mut simulation = Simulation::new(seed, |request| respond_with_reports(seed % 4 == 0, request));
        for _ in 0..SAMPLE_COUNT {
            simulation.run_lookup(&key);
        }
        let chi_square = compute_max_chi_square(&simulation.requests);
        assert!(chi_square < MAX_CHI_SQUARE && !simulation.has_repeated_share(), "{key}: {chi_square}");
    }
}

#[test]
fn share_checks_detect_a_driver_that_uses_each_seed_twice() {
    let mut simulation = Simulation::new(0, respond_at_start_time);
    for sample_index in 0..SAMPLE_COUNT as u64 {
        simulation.rng = StdRng::seed_from_u64(sample_index / 2);
        simulation.run_lookup("key-1");
    }
    assert!(compute_max_chi_square(&simulation.requests) > MAX_CHI_SQUARE);
    assert!(simulation.has_repeated_share());
}

/// Operators 1 to 3 answer the first attempt from a table with `columns` of `row_indices` inverted, and operator 7
/// is down, so the coalition sees a retry whenever verification fails. The errors are a function of the coalition's
/// shares. Asserts that those shares are uniform, and that the traffic is a function of the errors and the recipients
/// of the first attempt, for quorum queries and for full ones.
fn assert_corruption_reveals_nothing(row_indices: impl Iterator<Item = usize>, columns: Range<usize>) {
    let mut delta = Rows(vec![vec![0; GEOMETRY.answer_bytes()]; GEOMETRY.row_count()]);
    for row_index in row_indices {
        delta.0[row_index][columns.clone()].fill(0xFF);
    }
    let mut observations_by_errors = HashMap::new();
    let runs = list_test_keys().into_iter().flat_map(|key| [false, true].map(|is_reported| (key.clone(), is_reported)));
    for (seed, (key, reports_fallbacks)) in (0..).zip(runs) {
        let (errors, first_query_time) = (RefCell::new(Vec::new()), Cell::new(None));
        let mut simulation = Simulation::new(seed, |request| {
            let response = respond_with_reports(reports_fallbacks, request);
            first_query_time.set(first_query_time.get().or(request.is_query().then_some(request.time)));
            match request.operator.get() {
                1..=3 if first_query_time.get() == Some(request.time) => alter_answer(request, response, |answer| {
                    let error = delta.compute_answer(request.operator, &request.decode_query().unwrap());
                    answer.iter_mut().zip(&error).for_each(|(byte, error_byte)| *byte ^= error_byte);
                    errors.borrow_mut().push(error);
                }),
                7 => Response::CONNECTION_REFUSED,
                _ => response,
            }
        });
        // The client becomes busy, and learns that operator 7 is down.
        simulation.run_lookups(20, Duration::from_millis(100));
        for _ in 0..SAMPLE_COUNT / 2 {
            errors.take();
            first_query_time.take();
            let first_index = simulation.requests.len();
            let completion = simulation.run_lookup(&key);
            let queries = simulation.requests[first_index..].iter().filter(|request| request.is_query());
            let (first_queries, later_queries): (Vec<_>, Vec<_>) =
                queries.partition(|query| query.time == completion.started_at);
            let recipients = Vec::from_iter(first_queries.iter().map(|query| query.operator));
            // The members of a quorum that follows a failed full query are random.
            let describe_query = |query: &SentRequest| (query.time - completion.started_at, query.body.len());
            let observation = (completion.latency, later_queries.first().copied().map(describe_query));
            let expected = observations_by_errors.entry((recipients, errors.take())).or_insert(observation);
            assert_eq!(&observation, expected, "{key}");
        }
        assert!(compute_max_chi_square(&simulation.requests) < MAX_CHI_SQUARE && !simulation.has_repeated_share());
    }
    assert!(observations_by_errors.len() <= 512 + 6 * 8, "error patterns must recur across keys");
    let outcomes: HashSet<_> = observations_by_errors
        .iter()
        .map(|((recipients, _), (_, retry))| (recipients.len(), retry.is_some()))
        .collect();
    assert_eq!(outcomes.len(), 4, "each kind of first attempt must both succeed and fail");
}

#[test]
fn corrupting_one_row_reveals_nothing() {
    assert_corruption_reveals_nothing(0..1, PROOF_BYTES..GEOMETRY.answer_bytes());
}

#[test]
fn corrupting_one_column_range_reveals_nothing() {
    // These columns hold record bytes in some rows and padding in others.
    assert_corruption_reveals_nothing(0..GEOMETRY.row_count(), PROOF_BYTES + 192..PROOF_BYTES + 256);
}

#[test]
fn corrupting_one_proof_node_reveals_nothing() {
    // Node 1 of level 2 of position 0's tree is the third sibling on the paths of groups 0 to 3.
    assert_corruption_reveals_nothing((0..24).step_by(6), 64..96);
}

#[test]
fn error_in_any_byte_fails_verification_for_every_key() {
    for key in list_test_keys() {
        let byte_index = Cell::new(0);
        // Operators 1 and 2 fail every quorum that includes them, which leaves the one with operator 3's error.
        let mut simulation = Simulation::new(1, |request| {
            alter_answer(request, respond_at_start_time(request), |answer| {
                if let index @ 0..3 = request.operator.index() {
                    let length = answer.len();
                    answer[byte_index.get() % length] ^= 1 << ((byte_index.get() + index) % 8);
                }
            })
        });
        for index in 0..GEOMETRY.full_answer_bytes() {
            byte_index.set(index);
            let reason = simulation.run_lookup(&key).result.err().map(|refusal| refusal.reason);
            assert_eq!(reason, Some(RefusalReason::Unverifiable), "{key}, byte_index {index}");
        }
    }
}
