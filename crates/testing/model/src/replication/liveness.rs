//! Recovery from one state once the faults stop.
//!
//! The liars fall silent, as operators that are down would, and the honest nodes take their steps in rounds. Each step
//! stays enabled until it is taken, so a state from which this schedule makes no more progress is a deadlock.

use super::decisions::Acknowledgments;
use super::state::{Phase, State};
use super::{Action, MirrorAction, Replication};

/// Returns whether a leader serves edits, with receipts from a quorum of mirrors that all report its head.
pub fn do_edits_resume(model: &Replication, state: &State) -> bool {
    let state = run_until_idle(model, state, true);
    let head = state.publisher.head;
    state.publisher.phase == Phase::IDLE
        && state.mirrors.iter().all(|mirror| mirror.claims.is_none() && mirror.stored == head)
}

/// Returns whether all honest mirrors report one head while the publishers are down.
pub fn do_lookups_resume(model: &Replication, state: &State) -> bool {
    let state = run_until_idle(model, state, false);
    state.mirrors.iter().all(|mirror| mirror.claims.is_none() && mirror.stored == state.mirrors[0].stored)
}

fn run_until_idle(model: &Replication, state: &State, is_publisher_up: bool) -> State {
    let model = Replication {
        liar_count: 0,
        max_version_count: usize::MAX,
        acknowledgments: Acknowledgments::FromLiar,
        ..*model
    };
    let (mut state, mut has_timed_out) = (state.clone(), false);
    loop {
        let previous_state = state.clone();
        let held_versions = state.mirrors.iter().map(|mirror| mirror.stored);
        let held_versions = held_versions.chain([state.publisher.head.filter(|_| is_publisher_up)]);
        let Some(newest) = held_versions.max_by_key(|&version| state.get_number(version)).flatten() else {
            return state;
        };
        let mut actions = Vec::new();
        for index in 0..state.mirrors.len() {
            let ask = if is_publisher_up && state.publisher.is_confirmed() {
                MirrorAction::AskLeader
            } else {
                MirrorAction::AskMirrors
            };
            let steps = [MirrorAction::Pull(newest), MirrorAction::ExpireReceipt, ask];
            actions.extend(steps.map(|step| Action::Mirror(index, step)));
        }
        if is_publisher_up {
            actions.extend((state.publisher.phase == Phase::BeginningEpoch).then_some(Action::Sign));
            actions.extend([Action::Adopt(newest), Action::ConfirmLeader, Action::CollectReceipts]);
        }
        for action in actions {
            if model.is_enabled(&state, action) {
                model.apply_action(&mut state, action);
            }
        }
        if state == previous_state {
            // An epoch that lacks receipts times out, and the leader compares its head with the mirrors again.
            let is_in_epoch = matches!(state.publisher.phase, Phase::BeginningEpoch | Phase::AwaitingEpochReceipts);
            if !is_publisher_up || !is_in_epoch || std::mem::replace(&mut has_timed_out, true) {
                return state;
            }
            state.publisher.phase = Phase::Comparing;
        }
    }
}
