//! A rolled-back mirror that reports version 1, and then learns that version 3 was acknowledged. Its scan server's
//! polls interleave with that in every way, and any reply may be lost. No time passes, so no lease expires.

use std::time::{Duration, SystemTime};

use stateright::{Model, Property};
use tpir_pir::{OperatorId, QUORUM_SIZE};
use tpir_replication::{CatchUpStatus, HeadClaims, LeaseWithdrawal, Position};
use tpir_scan::lease::{Lease, Timestamp};

use crate::checker::Check;

const WITHDRAWN: &str = "one poll after the acknowledgment has arrived, no lower version is served";
const ACKNOWLEDGED_VERSION: u64 = 3;
const MAX_VERSION: u64 = 4;
const NOW: Timestamp = Timestamp { since_boot: Duration::ZERO, wall: SystemTime::UNIX_EPOCH };

#[derive(Clone, Copy, Debug)]
struct WithdrawalModel(Option<Weakening>);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Weakening {
    LeaseOnlyExpires,
    RevokedOnce,
    DecidedBeforeDeltas,
    EarlierHeadIsSent,
    VersionsBeforeAcknowledgment,
}

#[derive(Clone, Debug, PartialEq, Hash)]
struct State {
    claims: HeadClaims,
    withdrawal: LeaseWithdrawal,
    stored_version: u64,
    has_sent_revocation: bool,
    poll: Poll,
    scan_version: u64,
    /// The heads that the scan server has recorded since it last dropped its lease.
    leased_heads: Vec<u64>,
    has_completed_informed_poll: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Poll {
    /// The mirror reads its head, the deltas and the withdrawal, and then the reply arrives.
    step_count: u8,
    /// The mirror had the acknowledgment before the first step.
    is_informed: bool,
    head_version: Option<u64>,
    last_delta_version: u64,
    withdrawal: LeaseWithdrawal,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    ReceiveAcknowledgment,
    PullVersion,
    AdvancePoll,
    LoseReply,
}

impl Check for WithdrawalModel {}

impl Model for WithdrawalModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut claims = HeadClaims::new(1);
        claims.record_timeout(0);
        OperatorId::all().take(QUORUM_SIZE - 1).for_each(|id| claims.record_intact_mirror(id, get_position(1)));
        vec![State {
            claims,
            withdrawal: LeaseWithdrawal::default(),
            stored_version: 1,
            has_sent_revocation: false,
            poll: Poll::default(),
            scan_version: 1,
            leased_heads: Vec::new(),
            has_completed_informed_poll: false,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let can_pull = state.has_acknowledgment() || self.0 == Some(Weakening::VersionsBeforeAcknowledgment);
        actions.extend((can_pull && state.stored_version < MAX_VERSION).then_some(Action::PullVersion));
        actions.extend([Action::ReceiveAcknowledgment, Action::AdvancePoll, Action::LoseReply]);
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        match action {
            Action::ReceiveAcknowledgment => {
                state.claims.record_reply(0, ACKNOWLEDGED_VERSION, true);
                state.withdrawal.record_acknowledgment(state.claims.get_acknowledged_version(), state.stored_version);
            }
            Action::PullVersion => state.stored_version += 1,
            Action::AdvancePoll => self.advance_poll(&mut state),
            Action::LoseReply => {
                state.has_sent_revocation |= state.poll.withdrawal.revokes_lease(state.scan_version);
                state.poll = Poll::default();
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(WITHDRAWN, |_, state| {
                let is_fresh = |version| version >= ACKNOWLEDGED_VERSION;
                !state.has_completed_informed_poll || state.get_oldest_served_version().is_none_or(is_fresh)
            }),
            Property::<Self>::sometimes("version 1 is served", |_, state| state.get_oldest_served_version() == Some(1)),
            Property::<Self>::sometimes("service resumes", |_, state| {
                state.get_oldest_served_version() == Some(ACKNOWLEDGED_VERSION)
            }),
        ]
    }
}

impl WithdrawalModel {
    fn advance_poll(&self, state: &mut State) {
        state.poll.step_count += 1;
        match (state.poll.step_count, self.0 == Some(Weakening::DecidedBeforeDeltas)) {
            (1, _) => {
                state.poll.is_informed = state.has_acknowledgment();
                if state.claims.get_status(get_position(state.stored_version), true) != CatchUpStatus::Behind {
                    state.poll.head_version = Some(state.stored_version);
                    state.withdrawal.record_reported_head();
                }
            }
            (2, false) | (3, true) => state.poll.last_delta_version = state.stored_version,
            (3, false) | (2, true) => state.poll.withdrawal = state.withdrawal,
            _ => self.deliver_reply(state),
        }
    }

    fn deliver_reply(&self, state: &mut State) {
        let poll = std::mem::take(&mut state.poll);
        let is_suppressed = self.0 == Some(Weakening::LeaseOnlyExpires)
            || self.0 == Some(Weakening::RevokedOnce) && state.has_sent_revocation;
        if poll.withdrawal.revokes_lease(state.scan_version) && !is_suppressed {
            state.leased_heads.clear();
        }
        let is_sent = |&head: &u64| poll.withdrawal.allows_head(head) || self.0 == Some(Weakening::EarlierHeadIsSent);
        state.leased_heads.extend(poll.head_version.filter(is_sent));
        state.leased_heads.dedup();
        state.scan_version = poll.last_delta_version;
        state.has_completed_informed_poll |= poll.is_informed;
    }
}

impl State {
    fn has_acknowledgment(&self) -> bool {
        self.claims.get_acknowledged_version() > 0
    }

    fn get_oldest_served_version(&self) -> Option<u64> {
        let mut lease = Lease::default();
        self.leased_heads.iter().for_each(|&head| lease.record_head(NOW, head));
        lease.get_oldest_version(NOW).filter(|&version| version <= self.scan_version)
    }
}

fn get_position(version: u64) -> Position {
    Position { version, manifest_hash: [0; 32] }
}

#[test]
fn acknowledgment_ends_the_lease_within_one_poll() {
    WithdrawalModel(None).assert_holds();
}

#[test]
fn every_rule_is_necessary() {
    use Weakening::*;
    for weakening in
        [LeaseOnlyExpires, RevokedOnce, DecidedBeforeDeltas, EarlierHeadIsSent, VersionsBeforeAcknowledgment]
    {
        WithdrawalModel(Some(weakening)).assert_violates(WITHDRAWN);
    }
}
