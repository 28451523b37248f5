//! Raft replicas that lose votes and entries, and rejoin under the publisher's vote bound.
//!
//! openraft orders leaders by term and then by node id. A ballot is such a pair as one number.

use std::collections::BTreeSet;

use stateright::{Model, Property};

use crate::checker::Check;

const CONSISTENT: &str = "no index is committed with two different entries";
const MAX_REPLICA_COUNT: usize = 5;
const MAX_ENTRY_COUNT: usize = 2;

type Ballot = u8;
/// One bit for each replica index.
type ReplicaSet = u8;
/// The ballot and the number of the last entry.
type LogId = (Ballot, usize);

#[derive(Clone, Copy, Debug)]
struct VoteBound {
    replica_count: usize,
    /// Only replicas with a lower index campaign.
    candidate_count: usize,
    max_term: u8,
    loss_count: u8,
    /// The number of peers whose replies make up the bound.
    reply_count: usize,
    /// Whether a replica may lose data while another one has not reached its bound.
    can_losses_overlap: bool,
    weakening: Option<Weakening>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Weakening {
    IgnorePeerVotes,
    IgnorePeerLogs,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct State {
    replicas: Vec<Replica>,
    committed_log: Vec<Ballot>,
    has_conflict: bool,
    remaining_loss_count: u8,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct Replica {
    vote: Ballot,
    log: Vec<Ballot>,
    log_bound: LogId,
    role: Role,
}

/// Candidates and leaders remember replies whose senders have since lost their disks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
enum Role {
    Joining {
        asked_peers: ReplicaSet,
    },
    #[default]
    Follower,
    Candidate {
        voters: ReplicaSet,
    },
    /// For each entry, the followers that have confirmed it.
    Leader {
        confirmations: [ReplicaSet; MAX_ENTRY_COUNT],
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
    AskBound {
        peer: usize,
    },
}

impl Check for VoteBound {}

impl Model for VoteBound {
    type State = State;
    type Action = (usize, Action);

    fn init_states(&self) -> Vec<State> {
        let replicas = vec![Replica::default(); self.replica_count];
        vec![State { replicas, remaining_loss_count: self.loss_count, ..State::default() }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Self::Action>) {
        for (index, replica) in state.replicas.iter().enumerate() {
            let entry_counts = 0..=replica.log.len();
            actions.extend([Action::Campaign, Action::Propose, Action::Commit].map(|action| (index, action)));
            actions.extend(entry_counts.clone().map(|entry_count| (index, Action::LoseData { entry_count })));
            for peer in (0..self.replica_count).filter(|&peer| peer != index) {
                actions.extend([(index, Action::RequestVote { peer }), (index, Action::AskBound { peer })]);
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
            Property::<Self>::sometimes("all replicas hold committed entries of every term", |model, state| {
                let terms = BTreeSet::from_iter(state.committed_log.iter().map(|&ballot| get_term(ballot)));
                state.remaining_loss_count == 0
                    && terms.len() == usize::from(model.max_term)
                    && state.replicas.iter().all(|replica| replica.is_electable() && replica.log == state.committed_log)
            }),
        ]
    }
}

impl VoteBound {
    const THREE_REPLICAS: Self = Self {
        replica_count: 3,
        candidate_count: 3,
        max_term: 2,
        loss_count: 2,
        reply_count: 2,
        can_losses_overlap: false,
        weakening: None,
    };
    const FIVE_REPLICAS: Self = Self {
        replica_count: 5,
        candidate_count: 2,
        max_term: 1,
        loss_count: 1,
        reply_count: 4,
        ..Self::THREE_REPLICAS
    };

    /// Returns whether `peers` and one more replica form a majority.
    fn is_majority(&self, peers: ReplicaSet) -> bool {
        peers.count_ones() as usize >= self.replica_count / 2
    }

    fn count_replicated_entries(&self, confirmations: [ReplicaSet; MAX_ENTRY_COUNT]) -> usize {
        confirmations.into_iter().take_while(|&peers| self.is_majority(peers)).count()
    }

    fn is_enabled(&self, state: &State, index: usize, action: Action) -> bool {
        let replica = &state.replicas[index];
        let accepts_ballot = |peer: &Replica| peer.has_joined() && peer.vote <= replica.vote;
        match (action, replica.role) {
            (Action::Campaign, Role::Follower | Role::Candidate { .. }) => {
                index < self.candidate_count && replica.is_electable() && get_term(replica.vote) < self.max_term
            }
            (Action::RequestVote { peer }, Role::Candidate { .. }) => {
                let peer = &state.replicas[peer];
                accepts_ballot(peer) && replica.get_last_log_id() >= peer.get_last_log_id().max(peer.log_bound)
            }
            (Action::Propose, Role::Leader { .. }) => replica.log.len() < MAX_ENTRY_COUNT,
            (Action::Replicate { peer, .. }, Role::Leader { .. }) => accepts_ballot(&state.replicas[peer]),
            (Action::Commit, Role::Leader { confirmations }) => {
                replica.log[..self.count_replicated_entries(confirmations)].last() == Some(&replica.vote)
            }
            (Action::LoseData { .. }, _) => {
                state.remaining_loss_count > 0
                    && (self.can_losses_overlap || state.replicas.iter().all(Replica::is_electable))
            }
            (Action::AskBound { peer }, Role::Joining { asked_peers }) => asked_peers & (1 << peer) == 0,
            _ => false,
        }
    }

    fn apply_action(&self, mut state: State, index: usize, action: Action) -> State {
        let mut replica = std::mem::take(&mut state.replicas[index]);
        match (action, &mut replica.role) {
            (Action::Campaign, _) => {
                (replica.vote, replica.role) = (
                    (get_term(replica.vote) + 1) * MAX_REPLICA_COUNT as u8 + index as u8,
                    Role::Candidate { voters: 0 },
                );
            }
            (Action::RequestVote { peer }, Role::Candidate { voters }) => {
                state.replicas[peer].follow_leader(replica.vote, &[]);
                *voters |= 1 << peer;
                if self.is_majority(*voters) {
                    replica.role = Role::Leader { confirmations: Default::default() };
                }
            }
            (Action::Propose, _) => replica.log.push(replica.vote),
            (Action::Replicate { peer, entry_count }, Role::Leader { confirmations }) => {
                state.replicas[peer].follow_leader(replica.vote, &replica.log[..entry_count]);
                for peers in &mut confirmations[..entry_count] {
                    // All majorities are equivalent.
                    *peers =
                        if self.is_majority(*peers | (1 << peer)) { ReplicaSet::MAX } else { *peers | (1 << peer) };
                }
            }
            (Action::Commit, Role::Leader { confirmations }) => {
                let entries = &replica.log[..self.count_replicated_entries(*confirmations)];
                if !state.committed_log.starts_with(entries) {
                    state.has_conflict |= !entries.starts_with(&state.committed_log);
                    state.committed_log = entries.to_vec();
                }
            }
            (Action::LoseData { entry_count }, role) => {
                state.remaining_loss_count -= 1;
                *role = Role::Joining { asked_peers: 0 };
                replica.log.truncate(entry_count);
                (replica.vote, replica.log_bound) = (replica.get_last_log_id().0, LogId::default());
            }
            (Action::AskBound { peer }, Role::Joining { asked_peers }) => {
                *asked_peers |= 1 << peer;
                if asked_peers.count_ones() as usize == self.reply_count {
                    replica.role = Role::Follower;
                }
                if self.weakening != Some(Weakening::IgnorePeerVotes) {
                    replica.vote = replica.vote.max(state.replicas[peer].vote);
                }
                if self.weakening != Some(Weakening::IgnorePeerLogs) {
                    replica.log_bound = replica.log_bound.max(state.replicas[peer].get_last_log_id());
                }
            }
            _ => unreachable!("{action:?} is not enabled"),
        }
        state.replicas[index] = replica;
        // A bound that the log has reached has no further effect, and clearing it merges equivalent states.
        for replica in state.replicas.iter_mut().filter(|replica| replica.is_electable()) {
            replica.log_bound = LogId::default();
        }
        state
    }
}

fn get_term(ballot: Ballot) -> u8 {
    ballot / MAX_REPLICA_COUNT as u8
}

impl Replica {
    fn get_last_log_id(&self) -> LogId {
        (self.log.last().copied().unwrap_or(0), self.log.len())
    }

    fn has_joined(&self) -> bool {
        !matches!(self.role, Role::Joining { .. })
    }

    fn is_electable(&self) -> bool {
        self.has_joined() && self.get_last_log_id() >= self.log_bound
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
    VoteBound::THREE_REPLICAS.assert_holds();
    VoteBound { can_losses_overlap: true, ..VoteBound::THREE_REPLICAS }.assert_violates(CONSISTENT);
}

#[test]
fn a_replica_of_five_that_lost_data_needs_replies_from_all_others() {
    VoteBound::FIVE_REPLICAS.assert_holds();
    VoteBound { reply_count: 3, ..VoteBound::FIVE_REPLICAS }.assert_violates(CONSISTENT);
}

#[test]
fn every_rule_is_necessary() {
    for weakening in [Weakening::IgnorePeerVotes, Weakening::IgnorePeerLogs] {
        VoteBound { weakening: Some(weakening), ..VoteBound::THREE_REPLICAS }.assert_violates(CONSISTENT);
    }
    VoteBound { reply_count: 1, ..VoteBound::THREE_REPLICAS }.assert_violates(CONSISTENT);
}
