//! One scan server's freshness lease, with delayed replies and faulty clocks.
//!
//! Its mirror reports version 2 from the acknowledgment on. The replication model shows that one of any five
//! operators is honest and has such a mirror.

use std::time::{Duration, SystemTime};

use stateright::{Model, Property};
use tpir_scan::lease::{Lease, Timestamp};

use crate::checker::Check;

const FRESH: &str = "version 1 is not served 60 s after version 2 was acknowledged";
const TICK: Duration = Duration::from_secs(15);
const PROMISE_TICKS: u32 = 4;
const MAX_TICKS: u32 = 6;
const MAX_POLL_COUNT: usize = 3;

#[derive(Clone, Copy, Debug)]
struct LeaseModel {
    /// As in a paused virtual machine.
    can_boot_clock_stop: bool,
    can_wall_clock_step: bool,
    weakening: Option<Weakening>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Weakening {
    TimedFromReply,
    BootClockOnly,
    WallClockOnly,
    TripleDuration,
}

/// In ticks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Clocks {
    boot: u32,
    wall: u32,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct State {
    real_time: u32,
    clocks: Clocks,
    has_wall_clock_stepped: bool,
    acknowledged_at: Option<u32>,
    /// When the open request was sent, and the head in its reply once the mirror has read it.
    poll: Option<(Clocks, Option<u64>)>,
    /// The arguments of each call to [`Lease::record_head`].
    recorded_heads: Vec<(Clocks, u64)>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Tick {
        advances_boot_clock: bool,
    },
    StepWallClock(u32),
    Acknowledge,
    /// Sends a request, lets the mirror answer it, or receives the reply.
    AdvancePoll,
}

impl Check for LeaseModel {}

impl Model for LeaseModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        if state.real_time < MAX_TICKS {
            actions.push(Action::Tick { advances_boot_clock: true });
            actions.extend(self.can_boot_clock_stop.then_some(Action::Tick { advances_boot_clock: false }));
        }
        if self.can_wall_clock_step && !state.has_wall_clock_stepped {
            actions.extend((0..=MAX_TICKS).map(Action::StepWallClock));
        }
        actions.extend(state.acknowledged_at.is_none().then_some(Action::Acknowledge));
        actions.extend((state.recorded_heads.len() < MAX_POLL_COUNT).then_some(Action::AdvancePoll));
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        match action {
            Action::Tick { advances_boot_clock } => {
                state.real_time += 1;
                state.clocks.wall += 1;
                state.clocks.boot += u32::from(advances_boot_clock);
            }
            Action::StepWallClock(wall) => (state.clocks.wall, state.has_wall_clock_stepped) = (wall, true),
            Action::Acknowledge => state.acknowledged_at = Some(state.real_time),
            Action::AdvancePoll => match state.poll.take() {
                None => state.poll = Some((state.clocks, None)),
                Some((sent_at, None)) => state.poll = Some((sent_at, Some(state.acknowledged_at.map_or(1, |_| 2)))),
                Some((sent_at, Some(head))) => {
                    let time = if self.weakening == Some(Weakening::TimedFromReply) { state.clocks } else { sent_at };
                    state.recorded_heads.push((time, head));
                }
            },
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(FRESH, |model, state| {
                !state.is_promise_due() || model.get_oldest_version(state) != Some(1)
            }),
            Property::<Self>::sometimes("version 2 is served", |model, state| {
                state.is_promise_due() && model.get_oldest_version(state) == Some(2)
            }),
        ]
    }
}

impl State {
    fn is_promise_due(&self) -> bool {
        self.acknowledged_at.is_some_and(|time| self.real_time >= time + PROMISE_TICKS)
    }
}

impl LeaseModel {
    fn get_oldest_version(&self, state: &State) -> Option<u64> {
        let mut lease = Lease::default();
        state.recorded_heads.iter().for_each(|&(clocks, head)| lease.record_head(self.read_clocks(clocks), head));
        lease.get_oldest_version(self.read_clocks(state.clocks))
    }

    fn read_clocks(&self, clocks: Clocks) -> Timestamp {
        let (boot_tick, wall_tick) = match self.weakening {
            Some(Weakening::BootClockOnly) => (TICK, Duration::ZERO),
            Some(Weakening::WallClockOnly) => (Duration::ZERO, TICK),
            Some(Weakening::TripleDuration) => (TICK / 3, TICK / 3),
            Some(Weakening::TimedFromReply) | None => (TICK, TICK),
        };
        Timestamp { since_boot: boot_tick * clocks.boot, wall: SystemTime::UNIX_EPOCH + wall_tick * clocks.wall }
    }
}

const PAUSED: LeaseModel = LeaseModel { can_boot_clock_stop: true, can_wall_clock_step: false, weakening: None };
const STEPPED: LeaseModel = LeaseModel { can_boot_clock_stop: false, can_wall_clock_step: true, weakening: None };

#[test]
fn lease_needs_one_correct_clock() {
    PAUSED.assert_holds();
    STEPPED.assert_holds();
    LeaseModel { can_wall_clock_step: true, ..PAUSED }.assert_violates(FRESH);
}

#[test]
fn every_rule_is_necessary() {
    for (weakening, model) in [
        (Weakening::TimedFromReply, PAUSED),
        (Weakening::BootClockOnly, PAUSED),
        (Weakening::WallClockOnly, STEPPED),
        (Weakening::TripleDuration, PAUSED),
    ] {
        LeaseModel { weakening: Some(weakening), ..model }.assert_violates(FRESH);
    }
}
