use std::cell::Cell;

use super::*;

const HEALTHY: OperatorHealth = OperatorHealth { responsive: OperatorSet::ALL, preferred: OperatorSet::ALL };
const QUORUM: &[u8] = &[1, 2, 3, 4, 5];

/// Returns its credit when it is dropped.
struct Reservation<'a>(&'a Cell<u32>);

impl Drop for Reservation<'_> {
    fn drop(&mut self) {
        self.0.set(self.0.get() + 1);
    }
}

/// A lookup's payload is its index in `decisions`.
struct Simulation {
    queue: LookupQueue<usize>,
    health: OperatorHealth,
    free_credit: [Cell<u32>; OPERATOR_COUNT],
    shortage: Shortage,
    start: Instant,
    time_ms: u64,
    /// Each with its time in milliseconds.
    decisions: Vec<Option<(u64, Decision<()>)>>,
}

fn create_set(ids: &[u8]) -> OperatorSet {
    ids.iter().map(|&id| OperatorId::new(id).unwrap()).collect()
}

impl Simulation {
    fn new(free_credit: [u32; OPERATOR_COUNT]) -> Self {
        let (start, free_credit, shortage) = (Instant::now(), free_credit.map(Cell::new), Shortage::Operator);
        let queue = LookupQueue::new(start);
        Self { queue, health: HEALTHY, free_credit, shortage, start, time_ms: 0, decisions: Vec::new() }
    }

    fn get_time(&self) -> Instant {
        self.start + Duration::from_millis(self.time_ms)
    }

    fn push_lookup(&mut self, member_ids: &[u8]) {
        self.queue.push_lookup(self.decisions.len(), create_set(member_ids), member_ids.len() == 1, self.get_time());
        self.decisions.push(None);
    }

    fn add_credit(&self, ids: &[u8]) {
        create_set(ids).iter().for_each(|id| self.free_credit[id.index()].update(|credit| credit + 1));
    }

    /// Dispatches every 10 ms before `end_ms`. Forwarded lookups keep their credit.
    fn run_until(&mut self, end_ms: u64) {
        while self.time_ms < end_ms {
            let now = self.get_time();
            let reserve_credit = |_: &usize, operator: OperatorId| {
                let credit = &self.free_credit[operator.index()];
                credit.set(credit.get().checked_sub(1).ok_or(self.shortage)?);
                Ok(Reservation(credit))
            };
            for (index, decision) in self.queue.dispatch_lookups(self.health, now, reserve_credit) {
                let decision = match decision {
                    Decision::Forward(reservations) => {
                        reservations.into_iter().for_each(std::mem::forget);
                        Decision::Forward(Vec::new())
                    }
                    Decision::Redirect(operators) => Decision::Redirect(operators),
                    Decision::Unavailable(operators) => Decision::Unavailable(operators),
                    Decision::Overloaded => Decision::Overloaded,
                };
                self.decisions[index] = Some((self.time_ms, decision));
            }
            self.time_ms += 10;
        }
    }
}

fn forward_at(time_ms: u64) -> Option<(u64, Decision<()>)> {
    Some((time_ms, Decision::Forward(Vec::new())))
}

#[test]
fn two_operators_without_credit_redirect_their_lookups_and_delay_no_other() {
    let mut simulation = Simulation::new([0, 0, 99, 99, 99, 99, 99]);
    (0..20).for_each(|_| simulation.push_lookup(QUORUM));
    simulation.push_lookup(&[3, 4, 5, 6, 7]);
    simulation.run_until(200);
    assert_eq!(simulation.decisions[19..], [Some((100, Decision::Redirect(create_set(&[1, 2])))), forward_at(0)]);
    assert_eq!(simulation.free_credit.map(Cell::into_inner), [0, 0, 98, 98, 98, 98, 98]);
}

#[test]
fn a_lookup_waits_longer_if_the_other_quorum_is_not_preferred_and_is_refused_only_if_there_is_none() {
    let redirection = Decision::Redirect(create_set(&[1]));
    for (responsive, expected) in [(OperatorSet::ALL, redirection), (create_set(QUORUM), Decision::Overloaded)] {
        let mut simulation = Simulation::new([0, 9, 9, 9, 9, 9, 9]);
        simulation.health = OperatorHealth { responsive, preferred: create_set(QUORUM) };
        simulation.push_lookup(QUORUM);
        simulation.run_until(1100);
        assert_eq!(simulation.decisions, [Some((1000, expected))]);
    }
}

#[test]
fn an_overload_shortens_the_wait_until_a_second_after_its_last_refusal() {
    let mut simulation = Simulation::new([0; OPERATOR_COUNT]);
    let fractions = [1100, 2100, 2210, 3300].map(|end_ms| {
        if end_ms != 2210 {
            simulation.push_lookup(QUORUM);
        }
        simulation.run_until(end_ms);
        simulation.queue.compute_refused_fraction(simulation.get_time()) > 0.0
    });
    assert_eq!(simulation.decisions, [1000, 1200, 3210].map(|time_ms| Some((time_ms, Decision::Overloaded))));
    assert_eq!(fractions, [true, true, false, true]);
}

#[test]
fn a_burst_may_drain_for_a_second_but_a_growing_queue_is_an_overload_sooner() {
    for (burst_count, arrivals_per_step, expected_ms) in [(90, 0, None), (0, 3, Some(600))] {
        let mut simulation = Simulation::new([0; OPERATOR_COUNT]);
        (0..burst_count).for_each(|_| simulation.push_lookup(QUORUM));
        for step_index in 1..=100 {
            (0..arrivals_per_step).for_each(|_| simulation.push_lookup(QUORUM));
            simulation.add_credit(QUORUM);
            simulation.run_until(10 * step_index);
        }
        let refusals = simulation.decisions.iter().flatten().filter(|(_, decision)| *decision == Decision::Overloaded);
        assert_eq!(refusals.map(|(time_ms, _)| *time_ms).min(), expected_ms);
    }
}

#[test]
fn two_operators_do_not_prolong_an_overload() {
    let mut simulation = Simulation::new([0; OPERATOR_COUNT]);
    simulation.push_lookup(QUORUM);
    simulation.run_until(1100);
    simulation.add_credit(&[3, 4, 5, 6, 7]);
    for end_ms in [1700, 2000, 2300] {
        simulation.run_until(end_ms - 100);
        simulation.push_lookup(QUORUM);
    }
    simulation.run_until(2400);
    let redirect_at = |time_ms| Some((time_ms, Decision::Redirect(create_set(&[1, 2]))));
    assert_eq!(simulation.decisions[1..], [Some((1700, Decision::Overloaded)), redirect_at(2000), redirect_at(2300)]);
}

#[test]
fn a_client_at_its_own_limit_causes_no_overload() {
    let mut simulation = Simulation { shortage: Shortage::Lookup, ..Simulation::new([0; OPERATOR_COUNT]) };
    simulation.push_lookup(QUORUM);
    simulation.run_until(1100);
    assert_eq!(simulation.decisions, [Some((1000, Decision::Overloaded))]);
    assert_eq!(simulation.queue.compute_refused_fraction(simulation.get_time()), 0.0);
}

#[test]
fn all_requests_of_a_full_query_are_forwarded_in_an_overload() {
    let mut simulation = Simulation::new([0; OPERATOR_COUNT]);
    simulation.push_lookup(QUORUM);
    simulation.run_until(1100);
    simulation.push_lookup(QUORUM);
    (1..=7).for_each(|id| simulation.push_lookup(&[id]));
    simulation.run_until(1900);
    simulation.add_credit(&[1, 2, 3, 4, 5, 6, 7]);
    simulation.run_until(2000);
    assert_eq!(simulation.decisions[1], Some((1200, Decision::Overloaded)));
    assert!(simulation.decisions[2..].iter().all(|decision| *decision == forward_at(1900)));
}

#[test]
fn the_oldest_lookup_collects_credit_that_returns_at_different_times() {
    let mut simulation = Simulation::new([0; OPERATOR_COUNT]);
    simulation.push_lookup(QUORUM);
    simulation.push_lookup(&[3, 4, 5, 6, 7]);
    simulation.add_credit(&[3, 4, 5, 6, 7]);
    simulation.run_until(50);
    simulation.add_credit(&[1, 2]);
    simulation.run_until(60);
    assert_eq!(simulation.decisions, [forward_at(50), None]);
}

#[test]
fn a_pause_of_the_relay_extends_the_waits_by_its_duration() {
    let mut simulation = Simulation::new([0; OPERATOR_COUNT]);
    simulation.push_lookup(QUORUM);
    simulation.time_ms = 2000;
    simulation.push_lookup(QUORUM);
    simulation.run_until(5100);
    assert_eq!(simulation.decisions, [3000, 5000].map(|time_ms| Some((time_ms, Decision::Overloaded))));
}
