//! Three Raft replicas that lose votes and entries, and rejoin under the publisher's vote floor.
//!
//! openraft orders leaders by term and then by node id. A ballot is such a pair as one number.

use stateright::{Model, Property};

use crate::checker::Check;

const CONSISTENT: &str = "no index is committed with two different entries";
const REPLICA_COUNT: usize = 3;
const MAX_TERM: u8 = 2;
const MAX_ENTRY_COUNT: usize = 2;

type Ballot = u8;
/// The ballot and the number of the last entry.
type LogId = (Ballot, usize);

#[derive(Clone, Copy, Debug)]
struct VoteFloor {
    /// Whether a replica may lose data while another one has not reached its floor.
    can_losses_overlap: bool,
    weakening: Option<Weakening>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Weakening {
    IgnorePeerVotes,
    IgnorePeerLogs,
    AskOnePeer,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct State {
    replicas: [Replica; REPLICA_COUNT],
    committed_log: Vec<Ballot>,
    has_conflict: bool,
    remaining_loss_count: u8,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct Replica {
    vote: Ballot,
    log: Vec<Ballot>,
    log_floor: LogId,
    role: Role,
}

/// Candidates and leaders remember replies whose senders have since lost their disks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
enum Role {
    Joining {
        first_peer: Option<usize>,
    },
    #[default]
    Follower,
    Candidate,
    /// `replicated_count` entries have been confirmed by a follower.
    Leader {
        replicated_count: usize,
    },
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Campaign,
    RequestVote {
        peer: usize,
    },
    Propose,
    Replicate {
        peer: usize,
        entry_count: usize,
    },
    Commit,
    /// The replica restarts with a prefix of its log, and the vote under which it wrote that.
    LoseData {
        entry_count: usize,
    },
    AskFloor {
        peer: usize,
    },
}

impl Check for VoteFloor {}

impl Model for VoteFloor {
    type State = State;
    type Action = (usize, Action);

    fn init_states(&self) -> Vec<State> {
        vec![State { remaining_loss_count: 2, ..State::default() }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Self::Action>) {
        for (index, replica) in state.replicas.iter().enumerate() {
            let entry_counts = 0..=replica.log.len();
            actions.extend([Action::Campaign, Action::Propose, Action::Commit].map(|action| (index, action)));
            actions.extend(entry_counts.clone().map(|entry_count| (index, Action::LoseData { entry_count })));
            for peer in (0..REPLICA_COUNT).filter(|&peer| peer != index) {
                actions.extend([(index, Action::RequestVote { peer }), (index, Action::AskFloor { peer })]);
                actions
                    .extend(entry_counts.clone().map(|entry_count| (index, Action::Replicate { peer, entry_count })));
            }
        }
    }

    fn next_state(&self, state: &State, (index, action): Self::Action) -> Option<State> {
        self.is_enabled(state, index, action).then(|| self.apply_action(state.clone(), index, action))
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(CONSISTENT, |_, state| !state.has_conflict),
            Property::<Self>::sometimes("all replicas hold the entries of two leaders", |_, state| {
                state.remaining_loss_count == 0
                    && state.committed_log.first() != state.committed_log.last()
                    && state.replicas.iter().all(|replica| replica.is_electable() && replica.log == state.committed_log)
            }),
        ]
    }
}

impl VoteFloor {
    fn is_enabled(&self, state: &State, index: usize, action: Action) -> bool {
        let replica = &state.replicas[index];
        let accepts_ballot = |peer: &Replica| peer.has_joined() && peer.vote <= replica.vote;
        match (action, replica.role) {
            (Action::Campaign, Role::Follower | Role::Candidate) => {
                replica.is_electable() && replica.get_term() < MAX_TERM
            }
            (Action::RequestVote { peer }, Role::Candidate) => {
                let peer = &state.replicas[peer];
                accepts_ballot(peer) && replica.get_last_log_id() >= peer.get_last_log_id().max(peer.log_floor)
            }
            (Action::Propose, Role::Leader { .. }) => replica.log.len() < MAX_ENTRY_COUNT,
            (Action::Replicate { peer, .. }, Role::Leader { .. }) => accepts_ballot(&state.replicas[peer]),
            (Action::Commit, Role::Leader { replicated_count }) => {
                replica.log[..replicated_count].last() == Some(&replica.vote)
            }
            (Action::LoseData { .. }, _) => {
                state.remaining_loss_count > 0
                    && (self.can_losses_overlap || state.replicas.iter().all(Replica::is_electable))
            }
            (Action::AskFloor { peer }, Role::Joining { first_peer }) => first_peer != Some(peer),
            _ => false,
        }
    }

    fn apply_action(&self, mut state: State, index: usize, action: Action) -> State {
        let mut replica = std::mem::take(&mut state.replicas[index]);
        match (action, &mut replica.role) {
            (Action::Campaign, _) => {
                (replica.vote, replica.role) =
                    ((replica.get_term() + 1) * REPLICA_COUNT as u8 + index as u8, Role::Candidate);
            }
            (Action::RequestVote { peer }, role) => {
                state.replicas[peer].follow_leader(replica.vote, &[]);
                *role = Role::Leader { replicated_count: 0 };
            }
            (Action::Propose, _) => replica.log.push(replica.vote),
            (Action::Replicate { peer, entry_count }, Role::Leader { replicated_count }) => {
                state.replicas[peer].follow_leader(replica.vote, &replica.log[..entry_count]);
                *replicated_count = entry_count.max(*replicated_count);
            }
            (Action::Commit, Role::Leader { replicated_count }) => {
                let entries = &replica.log[..*replicated_count];
                if !state.committed_log.starts_with(entries) {
                    state.has_conflict |= !entries.starts_with(&state.committed_log);
                    state.committed_log = entries.to_vec();
                }
            }
            (Action::LoseData { entry_count }, role) => {
                state.remaining_loss_count -= 1;
                *role = Role::Joining { first_peer: None };
                replica.log.truncate(entry_count);
                (replica.vote, replica.log_floor) = (replica.get_last_log_id().0, LogId::default());
            }
            (Action::AskFloor { peer }, Role::Joining { first_peer }) => {
                if first_peer.replace(peer).is_some() || self.weakening == Some(Weakening::AskOnePeer) {
                    replica.role = Role::Follower;
                }
                if self.weakening != Some(Weakening::IgnorePeerVotes) {
                    replica.vote = replica.vote.max(state.replicas[peer].vote);
                }
                if self.weakening != Some(Weakening::IgnorePeerLogs) {
                    replica.log_floor = replica.log_floor.max(state.replicas[peer].get_last_log_id());
                }
            }
            _ => unreachable!("{action:?} is not enabled"),
        }
        state.replicas[index] = replica;
        // A floor that the log has reached has no further effect, and clearing it merges equivalent states.
        for replica in state.replicas.iter_mut().filter(|replica| replica.is_electable()) {
            replica.log_floor = LogId::default();
        }
        state
    }
}

impl Replica {
    fn get_term(&self) -> u8 {
        self.vote / REPLICA_COUNT as u8
    }

    fn get_last_log_id(&self) -> LogId {
        (self.log.last().copied().unwrap_or(0), self.log.len())
    }

    fn has_joined(&self) -> bool {
        !matches!(self.role, Role::Joining { .. })
    }

    fn is_electable(&self) -> bool {
        self.has_joined() && self.get_last_log_id() >= self.log_floor
    }

    /// `entries` is a prefix of the leader's log.
    fn follow_leader(&mut self, ballot: Ballot, entries: &[Ballot]) {
        (self.vote, self.role) = (ballot, Role::Follower);
        if !self.log.starts_with(entries) {
            self.log = entries.to_vec();
        }
    }
}

#[test]
fn committed_entries_survive_losses_of_one_disk_at_a_time() {
    VoteFloor { can_losses_overlap: false, weakening: None }.assert_holds();
    VoteFloor { can_losses_overlap: true, weakening: None }.assert_violates(CONSISTENT);
}

#[test]
fn every_rule_is_necessary() {
    for weakening in [Weakening::IgnorePeerVotes, Weakening::IgnorePeerLogs, Weakening::AskOnePeer] {
        VoteFloor { can_losses_overlap: false, weakening: Some(weakening) }.assert_violates(CONSISTENT);
    }
}
