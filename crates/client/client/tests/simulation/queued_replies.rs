//! Replies that wait in a queue outside the servers, so that their advice and refusals wait in it too.

use std::time::Duration;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tpir_client::RefusalReason;
use tpir_protocol::advice::Advice;

use crate::driver::{Reader, Response, START_TIME, SentRequest, Simulation};
use crate::operator::respond_honestly;
use crate::privacy::assert_key_independence;

const SECOND: Duration = Duration::from_secs(1);
const OVERLOAD_DURATION: Duration = Duration::from_secs(8);

/// During the overload, every reply waits for `queue_delay`, and `shedding_count` operators admit a third of the lookups.
fn create_simulation(seed: u64, queue_delay: Duration, shedding_count: usize) -> Simulation<'static> {
    Simulation::new(seed, move |request: &SentRequest| {
        let (response, remaining) =
            (respond_honestly(request), (START_TIME + OVERLOAD_DURATION).saturating_sub(request.time));
        let min_priority = if request.operator.index() < shedding_count && !remaining.is_zero() { 171 } else { 0 };
        let advice = Some(Advice { min_priority, ..Advice::default() });
        Response { delay: response.delay + queue_delay.min(remaining), advice, ..response }
    })
}

#[test]
fn refusals_take_under_a_second_although_every_reply_takes_longer() {
    for (seed, queue_delay) in (0..).zip([SECOND / 2, SECOND, SECOND * 2]) {
        let completions = create_simulation(seed, queue_delay, 7).run_lookups(1200, SECOND / 100);
        // Earlier lookups wait for the first advice.
        let advised_at = START_TIME + queue_delay + SECOND / 10;
        let mut refusal_count = 0;
        for completion in completions.iter().filter(|completion| completion.started_at >= advised_at) {
            let is_normal_again = completion.started_at >= START_TIME + OVERLOAD_DURATION + SECOND * 2;
            let Err(refusal) = &completion.result else {
                assert!(!is_normal_again || completion.latency < SECOND / 4, "{completion:?}");
                continue;
            };
            let is_expected = refusal.reason == RefusalReason::Overloaded && completion.latency < SECOND;
            assert!(is_expected && !is_normal_again, "{queue_delay:?}: {completion:?}");
            refusal_count += 1;
        }
        // Two thirds of the overload's lookups are 533.
        assert!((300..=533).contains(&refusal_count), "{queue_delay:?}: {refusal_count}");
    }
    assert_key_independence(|| create_simulation(1, SECOND, 7), Reader::Same, 60);
}

#[test]
fn two_operators_cause_no_refusal_while_every_reply_is_late() {
    for (seed, queue_delay) in (0..).zip([SECOND, SECOND * 2]) {
        let completions = create_simulation(seed, queue_delay, 2).run_lookups(200, SECOND / 25);
        assert!(completions.iter().all(|completion| completion.result.is_ok()), "{queue_delay:?}");
    }
}

/// Returns the longest latency while two operators restart, if requests take `median_delay` plus or minus half of it.
fn measure_restart_latency(median_delay: Duration) -> Duration {
    let mut rng = StdRng::seed_from_u64(1);
    let mut simulation = Simulation::new(1, move |request: &SentRequest| {
        let delay = rng.random_range(median_delay / 2..median_delay * 3 / 2);
        let is_down = request.operator.index() < 2 && (6..9).contains(&(request.time + delay - START_TIME).as_secs());
        if is_down { Response::CONNECTION_REFUSED } else { respond_honestly(request) }.with_delay(delay)
    });
    let completions = simulation.run_poisson_lookups(&[(50.0, 10.0)], Reader::Cold);
    assert!(completions.iter().all(|completion| completion.result.is_ok()));
    completions.iter().map(|completion| completion.latency).max().unwrap()
}

/// Asserts a known issue. The latency is a number of consecutive requests, and no fixed timer adds to it.
#[test]
fn a_restart_of_two_operators_still_takes_over_five_seconds_if_every_request_takes_most_of_one() {
    let [short_latency, long_latency] = [30, 700].map(|delay| measure_restart_latency(Duration::from_millis(delay)));
    assert!(short_latency < SECOND / 3 && long_latency > SECOND * 5, "{short_latency:?}, {long_latency:?}");
}
