//! Round trips, latency and refusals when operators are slow, lagging, down or overloaded.

use std::collections::HashSet;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tpir_client::RefusalReason;
use tpir_pir::{OperatorId, OperatorSet, Quorum};
use tpir_protocol::advice::Advice;
use tpir_protocol::lookup::{
    HEAD_PATH, HeadReply, METADATA_PATH, QUERY_PATH, REPORT_PATH, Refusal, Report, ServerStatus,
};

use crate::driver::{Response, START_TIME, SentRequest, Simulation};
use crate::operator::{QUERY_LATENCY, ROUND_TRIP, Server, alter_answer, respond_honestly};
use crate::table::get_version_at;

#[test]
fn cold_lookup_takes_two_round_trips_and_warm_lookup_takes_one() {
    let mut simulation = Simulation::new(1, respond_honestly);
    assert_eq!(simulation.run_lookup("key-1").latency, ROUND_TRIP + QUERY_LATENCY);
    assert_eq!(simulation.run_lookup("absent").latency, QUERY_LATENCY);
    assert_eq!([HEAD_PATH, METADATA_PATH, QUERY_PATH].map(|path| simulation.count_requests(path)), [5, 1, 10]);
}

#[test]
fn concurrent_cold_lookups_share_one_directory_download() {
    let mut simulation = Simulation::new(1, respond_honestly);
    assert!(simulation.run_lookups(8, Duration::ZERO).iter().all(|completion| completion.result.is_ok()));
    assert_eq!(simulation.count_requests(METADATA_PATH), 1);
}

#[test]
fn imported_directory_is_verified_and_replaces_the_download() {
    let mut first = Simulation::new(1, respond_honestly);
    first.run_lookup("key-1");
    let mut exported = first.session.export_directory().unwrap();
    let mut second = Simulation::new(2, respond_honestly);
    assert!(second.session.import_directory(&exported));
    assert!(second.run_lookup("key-1").result.is_ok());
    assert_eq!(second.count_requests(METADATA_PATH), 0);
    let byte_index = exported.len() - 10;
    exported[byte_index] ^= 1;
    assert!(!second.session.import_directory(&exported));
}

#[test]
fn busy_client_stays_current_without_waiting_for_heads_or_directories() {
    let mut simulation = Simulation::new(1, respond_honestly);
    simulation.run_lookup("key-1");
    for completion in simulation.run_lookups(500, Duration::from_millis(20)) {
        assert_eq!(completion.latency, QUERY_LATENCY);
        assert!(completion.get_outcome().version() + 1 >= get_version_at(completion.started_at));
    }
}

#[test]
fn any_two_dead_or_silent_operators_cost_no_attempt_and_no_timeout() {
    for (seed, quorum) in (0..).zip(Quorum::all().flat_map(|quorum| [quorum; 10])) {
        let mut simulation = Simulation::new(seed, |request| match quorum.members().contains(&request.operator) {
            true => respond_honestly(request),
            false if seed % 2 == 0 => Response::SILENCE,
            false => Response::CONNECTION_REFUSED,
        });
        let completion = simulation.run_lookup("key-1");
        assert_eq!(completion.get_outcome().attempt_count(), 1);
        assert!(completion.latency < 2 * QUERY_LATENCY, "seed {seed}: {completion:?}");
    }
}

#[test]
fn three_dead_operators_cause_an_explicit_refusal_without_queries() {
    let mut simulation = Simulation::new(1, |request| match request.operator.get() {
        1..=3 => Response::CONNECTION_REFUSED,
        _ => respond_honestly(request),
    });
    let completion = simulation.run_lookup("key-1");
    assert!(completion.latency < Duration::from_secs(2));
    assert_eq!(completion.result.unwrap_err().reason, RefusalReason::Unavailable(OperatorId::all().take(3).collect()));
    assert_eq!(simulation.count_requests(QUERY_PATH), 0);
}

#[test]
fn three_silent_operators_cause_a_refusal_at_the_timeout() {
    let mut simulation = Simulation::new(1, |request| match request.operator.get() {
        1..=3 => Response::SILENCE,
        _ => respond_honestly(request),
    });
    let completion = simulation.run_lookup("key-1");
    assert_eq!(completion.latency, simulation.options.timeout);
    assert_eq!(completion.result.unwrap_err().reason, RefusalReason::TimedOut);
}

#[test]
fn lagging_operators_are_queried_at_a_version_that_all_contacted_ones_serve() {
    let get_lag = |operator_id: u8| Duration::from_secs(3) * u32::from(operator_id);
    let mut simulation =
        Simulation::new(1, |request| Server::with_lag(get_lag(request.operator.get())).handle_request(request));
    let completion = simulation.run_lookup("key-1");
    let max_lag = simulation.requests.iter().map(|request| get_lag(request.operator.get())).max().unwrap();
    assert_eq!(completion.get_outcome().version(), get_version_at(START_TIME - max_lag));
    assert_eq!(completion.get_outcome().attempt_count(), 1);
}

#[test]
fn operators_with_stopped_mirrors_delay_new_versions_only_if_they_are_needed() {
    let stopped_at = START_TIME - Duration::from_secs(20);
    for (stopped_count, expected_time) in [(1, START_TIME), (2, START_TIME), (3, stopped_at)] {
        let mut simulation = Simulation::new(1, |request| match request.operator.get() <= stopped_count {
            true => {
                Server { is_feed_stalled: true, ..Server::with_lag(request.time - stopped_at) }.handle_request(request)
            }
            false => respond_honestly(request),
        });
        let completion = simulation.run_lookup("key-1");
        assert_eq!(completion.get_outcome().version(), get_version_at(expected_time));
        assert_eq!(completion.get_outcome().attempt_count(), 1);
    }
}

#[test]
fn one_stalled_reply_in_fifty_rarely_delays_a_cold_lookup() {
    let is_delayed = |&seed: &u64| {
        let mut rng = StdRng::seed_from_u64(seed);
        let mut simulation = Simulation::new(seed, |request| match rng.random_ratio(1, 50) {
            true => respond_honestly(request).with_delay(Duration::from_secs(2)),
            false => respond_honestly(request),
        });
        simulation.run_lookup("key-1").latency > Duration::from_millis(300)
    };
    // Three of seven replies stall in 0.026% of rounds, and a cold lookup has two rounds.
    assert!((0..3000).filter(is_delayed).count() <= 6);
}

#[test]
fn late_answer_to_an_earlier_attempt_completes_the_lookup() {
    let stall = Duration::from_secs(2);
    let mut simulation = Simulation::new(1, |request| match request.operator.get() {
        1 | 2 => Response::CONNECTION_REFUSED,
        3 if request.is_query() => respond_honestly(request).with_delay(stall),
        _ => respond_honestly(request),
    });
    let completion = simulation.run_lookup("key-1");
    assert_eq!(completion.get_outcome().attempt_count(), 2);
    assert!(completion.latency < stall + QUERY_LATENCY);
}

#[test]
fn slow_link_causes_no_retry_and_no_second_download() {
    let mut simulation = Simulation::new(1, |request| {
        let delay_ms = match request.path.as_str() {
            HEAD_PATH => 450,
            METADATA_PATH => 1800,
            _ => 2000 + 400 * u64::from(request.operator.get()),
        };
        respond_honestly(request).with_delay(Duration::from_millis(delay_ms))
    });
    assert_eq!(simulation.run_lookup("key-1").get_outcome().attempt_count(), 1);
    assert_eq!(simulation.count_requests(METADATA_PATH), 1);
}

#[test]
fn overload_is_refused_quickly_without_a_full_query() {
    for (seed, dead_count) in (0..90).zip([0, 1, 2].into_iter().cycle()) {
        let mut simulation = Simulation::new(seed, |request| match request.operator.get() {
            id if id <= dead_count => Response::CONNECTION_REFUSED,
            1..=3 => Server::with_refusal(Refusal::Overloaded).handle_request(request),
            _ => respond_honestly(request),
        });
        let completion = simulation.run_lookup("key-1");
        assert!(completion.latency < 2 * QUERY_LATENCY, "seed {seed}: {completion:?}");
        let refusal = completion.result.unwrap_err();
        assert_eq!(refusal.reason, RefusalReason::Overloaded);
        assert!(refusal.attempt_count <= 3, "seed {seed}: each attempt must exclude another operator");
        assert!(!simulation.requests.iter().any(SentRequest::is_full_query), "seed {seed}");
    }
}

#[test]
fn new_reader_contacts_five_operators_and_every_quorum_is_used() {
    let mut quorums = HashSet::new();
    for seed in 0..200 {
        let mut simulation = Simulation::new(seed, respond_honestly);
        simulation.run_lookups(3, Duration::from_secs(10));
        let operators = OperatorSet::from_iter(simulation.requests.iter().map(|request| request.operator));
        assert_eq!(operators.len(), 5);
        quorums.insert(operators);
    }
    assert_eq!(quorums.len(), 21);
}

#[test]
fn late_member_gets_the_same_mask_again_and_is_then_replaced() {
    for (answers_resend, expected_counts) in [(true, (1, 6)), (false, (2, 11))] {
        let mut late_member = None;
        let mut simulation = Simulation::new(1, |request| {
            let is_late = request.is_query() && *late_member.get_or_insert(request.operator) == request.operator;
            if is_late && !(answers_resend && request.is_resend()) {
                Response::SILENCE
            } else {
                respond_honestly(request)
            }
        });
        let attempt_count = simulation.run_lookup("key-1").get_outcome().attempt_count();
        assert_eq!((attempt_count, simulation.count_requests(QUERY_PATH)), expected_counts);
        assert!(!simulation.has_repeated_share());
    }
}

#[test]
fn three_fallback_reports_make_most_lookups_start_with_the_full_query() {
    for (report_count, expected_range) in [(2, 0..=0), (3, 340..=395)] {
        let mut simulation = Simulation::new(1, |request| {
            Server { reports_fallbacks: request.operator.index() < report_count, ..Server::default() }
                .handle_request(request)
        });
        simulation.run_lookups(400, Duration::from_millis(10));
        let full_count = simulation.requests.iter().filter(|request| request.is_full_query()).count() / 7;
        assert!(expected_range.contains(&full_count), "{full_count}");
    }
}

#[test]
fn invalid_key_is_refused_without_traffic() {
    let mut simulation = Simulation::new(1, respond_honestly);
    for key in [String::new(), "k".repeat(257)] {
        assert_eq!(simulation.run_lookup(&key).result.unwrap_err().reason, RefusalReason::InvalidKey);
    }
    assert!(simulation.requests.is_empty());
}

#[test]
fn new_reader_whose_connections_are_all_shed_opens_five_and_is_told_when_to_retry() {
    let get_retry_after = |seed| {
        let mut simulation = Simulation::new(seed, |_| Response::CONNECTION_REFUSED);
        let refusal = simulation.run_lookup("key-1").result.unwrap_err();
        assert_eq!(simulation.count_requests(HEAD_PATH), 5);
        refusal.retry_after.unwrap()
    };
    assert_eq!((0..20).map(get_retry_after).collect::<HashSet<_>>().len(), 20);
}

#[test]
fn three_operators_that_shed_or_are_down_stop_a_lookup_before_any_query_and_two_do_not() {
    for (shedding_count, dead_count, expected_range) in [(2, 0, 0..=0), (7, 0, 195..=200), (1, 2, 195..=200)] {
        let is_shed = |&seed: &u64| {
            let mut simulation = Simulation::new(seed, |request| match request.operator.get() {
                id if id <= dead_count => Response::CONNECTION_REFUSED,
                id => {
                    let min_priority = if id <= dead_count + shedding_count { u8::MAX } else { 0 };
                    Response { advice: Some(Advice { min_priority, ..Advice::default() }), ..respond_honestly(request) }
                }
            });
            let Err(refusal) = simulation.run_lookup("key-1").result else { return false };
            assert_eq!((refusal.reason, simulation.count_requests(QUERY_PATH)), (RefusalReason::Overloaded, 0));
            true
        };
        let shed_count = (0..200).filter(is_shed).count();
        assert!(expected_range.contains(&shed_count), "shedding_count {shedding_count}: {shed_count}");
    }
}

#[test]
fn readers_report_liars_and_avoid_those_that_three_operators_name() {
    let liars = OperatorSet::from_iter(OperatorId::all().take(2));
    for (accuser_count, expected_range) in [(2, 180..=199), (5, 0..=6)] {
        let has_reported = |&seed: &u64| {
            let mut simulation = Simulation::new(seed, |request| match request.operator.index() {
                index @ 0..2 => alter_answer(request, respond_honestly(request), |answer| answer[index] ^= 1),
                index => {
                    let advice = (index < 2 + accuser_count).then_some(Advice { suspects: liars, ..Advice::default() });
                    Response { advice, ..respond_honestly(request) }
                }
            });
            let attempt_count = simulation.run_lookup("key-1").get_outcome().attempt_count();
            for request in simulation.requests.iter().filter(|request| request.path == REPORT_PATH) {
                let Report { suspects } = tpir_protocol::decode(&request.body).unwrap();
                assert!(!suspects.is_empty() && suspects.iter().all(|&suspect| liars.contains(suspect)));
            }
            assert_eq!(simulation.count_requests(REPORT_PATH), 5 * (attempt_count as usize - 1));
            attempt_count > 1
        };
        let report_count = (0..200).filter(has_reported).count();
        assert!(expected_range.contains(&report_count), "accuser_count {accuser_count}: {report_count}");
    }
}

#[test]
fn lookup_waits_for_three_operators_that_are_starting() {
    for seed in 0..50 {
        let mut simulation = Simulation::new(seed, |request| match request.operator.get() {
            1..=3 if request.time < START_TIME + Duration::from_millis(700) => {
                let status = ServerStatus { range: None, is_draining: false, reports_fallbacks: false };
                let reply = HeadReply { status, root_chain: Default::default(), endpoints: Vec::new() };
                Response { body: Some(tpir_protocol::encode(&reply)), ..Response::CONNECTION_REFUSED }
            }
            _ => respond_honestly(request),
        });
        assert!(simulation.run_lookup("key-1").result.is_ok(), "seed {seed}");
    }
}

#[test]
fn two_liars_cannot_shed_a_lookup_with_an_operator_that_has_returned() {
    let (outage_start, outage_end) = (START_TIME + Duration::from_secs(1), START_TIME + Duration::from_millis(2500));
    let lie_start = outage_end + Duration::from_millis(200);
    for seed in 0..20 {
        let mut simulation = Simulation::new(seed, |request| match request.operator.get() {
            1 | 2 if request.time >= lie_start && seed % 2 == 0 => {
                Server::with_refusal(Refusal::Overloaded).handle_request(request)
            }
            1 | 2 if request.time >= lie_start => {
                let advice = Some(Advice { min_priority: u8::MAX, ..Advice::default() });
                Response { advice, ..respond_honestly(request) }
            }
            3 if (outage_start..outage_end).contains(&request.time) => Response::CONNECTION_REFUSED,
            _ => respond_honestly(request),
        });
        for completion in simulation.run_lookups(250, Duration::from_millis(20)) {
            assert!(completion.result.is_ok(), "seed {seed}: {completion:?}");
        }
    }
}

#[test]
fn two_liars_that_advise_a_long_delay_cannot_make_the_floor_overtake_a_lookup_repeatedly() {
    let mut rng = StdRng::seed_from_u64(1);
    let mut simulation = Simulation::new(1, |request| match request.operator.get() {
        1 | 2 => {
            let response = respond_honestly(request);
            let delay = Duration::from_millis(if request.is_query() { rng.random_range(..3000) } else { 0 });
            let advice = Some(Advice { delay: Duration::MAX, ..Advice::default() });
            Response { advice, delay: response.delay + delay, ..response }
        }
        _ => respond_honestly(request),
    });
    let completions = simulation.run_lookups(2000, Duration::from_millis(5));
    let max_attempt_count = completions.iter().map(|completion| completion.get_outcome().attempt_count()).max();
    let max_latency = completions.iter().map(|completion| completion.latency).max().unwrap();
    assert!(max_latency < Duration::from_secs(3), "{max_latency:?}, {max_attempt_count:?} attempts");
}

#[test]
fn one_lost_handshake_beside_two_dead_operators_fails_no_new_reader() {
    for seed in 0..50 {
        let mut has_failed = false;
        let mut simulation = Simulation::new(seed, |request| match request.operator.get() {
            1 | 2 => Response::CONNECTION_REFUSED,
            3 if request.path == HEAD_PATH && !std::mem::replace(&mut has_failed, true) => Response::CONNECTION_REFUSED,
            _ => respond_honestly(request),
        });
        assert!(simulation.run_lookup("key-1").result.is_ok(), "seed {seed}");
    }
}

#[test]
fn two_liars_that_advise_overload_cannot_shorten_the_retries_at_an_honest_operator() {
    for seed in 0..50 {
        let mut head_count = 0;
        let mut simulation = Simulation::new(seed, |request| match request.operator.get() {
            1 | 2 => {
                let advice = Some(Advice { min_priority: 1, ..Advice::default() });
                Response { advice, body: Some(Vec::new()), ..Response::CONNECTION_REFUSED }
            }
            3 if request.path == HEAD_PATH && head_count < 2 => {
                head_count += 1;
                Response::CONNECTION_REFUSED
            }
            _ => respond_honestly(request),
        });
        assert!(simulation.run_lookup("key-1").result.is_ok(), "seed {seed}");
    }
}
