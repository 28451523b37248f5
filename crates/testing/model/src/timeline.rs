//! Three Raft replicas that lose every disk, and a backup from before that which later replaces one of the new disks.
//!
//! As in openraft, a follower compares entries by id alone, and takes every entry up to its commit index for the leader's.
//! The decisions are the publisher's own [`LogSummary`].

use stateright::{Model, Property};
use tpir_replication::{EntryId, LogSummary, Position};

use crate::checker::Check;

const NO_CRASH: &str = "no follower's log gets entries out of order";
const COMPLETE: &str = "every leader has the edit that the new group has acknowledged";
const STORED: &str = "a majority stores the edit that the new group has acknowledged";
const REPLICA_COUNT: usize = 3;
const EPOCH_GAP: u64 = 3;

#[derive(Clone, Copy, Debug)]
struct Timeline {
    /// The number of leaders of the old group, and of the new one.
    max_term: u64,
    max_entry_count: usize,
    weakening: Option<Weakening>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Weakening {
    IgnoreVersions,
    IgnoreConflicts,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct Entry {
    id: EntryId,
    /// 0 in a blank entry.
    version: u64,
}

#[derive(Clone, Debug, PartialEq, Hash)]
struct Replica {
    vote: (u64, u64),
    is_leader: bool,
    /// Starts with the entry that every replica writes.
    log: Vec<Entry>,
    commit_index: usize,
    log_bound: EntryId,
}

#[derive(Clone, Debug, PartialEq, Hash)]
struct State {
    replicas: Vec<Replica>,
    backup: Option<Replica>,
    /// The newest version that the mirrors hold.
    mirror_version: u64,
    acknowledged_entry: Option<Entry>,
    is_acknowledged_entry_unstored: bool,
    has_crashed: bool,
    has_restarted: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Elect {
        voter: usize,
    },
    Propose,
    /// Sends the rest of the log, after the last entry that the follower accepts.
    Replicate {
        follower: usize,
    },
    RestoreBackup,
    /// Forgets what is committed.
    Restart,
}

impl Check for Timeline {}

impl Model for Timeline {
    type State = State;
    type Action = (usize, Action);

    fn init_states(&self) -> Vec<State> {
        let mut states = Vec::new();
        for leader in (1..=self.max_term).flat_map(|term| [(term, 0), (term, 2)]) {
            for entry_count in 1..self.max_entry_count as u64 {
                let mut backup = Replica { vote: leader, ..Replica::new() };
                // A blank entry, and then the versions from 2.
                let versions = (1..=entry_count).map(|index| if index == 1 { 0 } else { index });
                versions.for_each(|version| backup.append_entry(version));
                for (commit_index, mirror_version) in
                    [(0, entry_count - 1), (0, entry_count), (entry_count, entry_count)]
                {
                    states.push(State {
                        replicas: vec![Replica::new(); REPLICA_COUNT],
                        backup: Some(Replica { commit_index: commit_index as usize, ..backup.clone() }),
                        mirror_version: mirror_version.max(1),
                        acknowledged_entry: None,
                        is_acknowledged_entry_unstored: false,
                        has_crashed: false,
                        has_restarted: false,
                    });
                }
            }
        }
        states
    }

    fn actions(&self, _: &State, actions: &mut Vec<Self::Action>) {
        actions.push((0, Action::RestoreBackup));
        for index in 0..REPLICA_COUNT {
            actions.extend([(index, Action::Propose), (index, Action::Restart)]);
            for peer in (0..REPLICA_COUNT).filter(|&peer| peer != index) {
                actions.extend([(index, Action::Elect { voter: peer }), (index, Action::Replicate { follower: peer })]);
            }
        }
    }

    fn next_state(&self, state: &State, (index, action): Self::Action) -> Option<State> {
        let mut state = state.clone();
        match action {
            Action::Elect { voter } => self.elect_leader(&mut state, index, voter)?,
            Action::Propose => {
                let leader = &mut state.replicas[index];
                let is_idle = leader.commit_index + 1 == leader.log.len();
                (leader.is_leader && is_idle && leader.log.len() <= self.max_entry_count).then_some(())?;
                let head = leader.summarize_log().logged_version.max(state.mirror_version);
                leader.append_entry(head + if leader.log.last()?.version == 0 { EPOCH_GAP } else { 1 });
            }
            Action::Replicate { follower } => self.replicate_log(&mut state, index, follower)?,
            Action::RestoreBackup => {
                state.replicas[index] = state.backup.take()?;
                self.join_group(&mut state, index);
            }
            Action::Restart => {
                (!std::mem::replace(&mut state.has_restarted, true)).then_some(())?;
                (state.replicas[index].commit_index, state.replicas[index].is_leader) = (0, false);
                self.join_group(&mut state, index);
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(NO_CRASH, |_, state| !state.has_crashed),
            Property::<Self>::always(STORED, |_, state| !state.is_acknowledged_entry_unstored),
            Property::<Self>::always(COMPLETE, |_, state| {
                state.acknowledged_entry.is_none_or(|entry| {
                    let mut leaders = state.replicas.iter().filter(|replica| replica.is_leader);
                    leaders.all(|leader| leader.vote < entry.id.leader || leader.log.contains(&entry))
                })
            }),
            Property::<Self>::sometimes("the restored replica stores an acknowledged edit", |_, state| {
                state.backup.is_none()
                    && state.acknowledged_entry.is_some_and(|entry| state.replicas[0].log.contains(&entry))
            }),
        ]
    }
}

impl Timeline {
    fn is_obsolete(&self, log: &LogSummary, other: &LogSummary) -> bool {
        self.weakening != Some(Weakening::IgnoreVersions) && log.is_obsolete(other)
    }

    fn join_group(&self, state: &mut State, index: usize) {
        let newest = state.replicas.iter().max_by_key(|replica| replica.summarize_log().get_committed_version());
        let newest = newest.expect("there are replicas").clone();
        let is_current = |replica: &Replica| !self.is_obsolete(&replica.summarize_log(), &newest.summarize_log());
        let peers = state.replicas.iter().enumerate().filter(|&(peer, replica)| peer != index && is_current(replica));
        let log_bound = peers.map(|(_, replica)| replica.summarize_log().last_entry).max().unwrap_or_default();
        let vote = state.replicas.iter().map(|replica| replica.vote).max().unwrap_or_default();
        let replica = &mut state.replicas[index];
        if !is_current(replica) {
            replica.replace_log(&newest);
        }
        replica.vote = vote;
        replica.log_bound =
            Some(log_bound).filter(|&bound| bound > replica.summarize_log().last_entry).unwrap_or_default();
    }

    fn elect_leader(&self, state: &mut State, index: usize, voter_index: usize) -> Option<()> {
        let (candidate, voter) = (state.replicas[index].clone(), &mut state.replicas[voter_index]);
        let (candidate_log, voter_log) = (candidate.summarize_log(), voter.summarize_log());
        let vote = (candidate.vote.0.max(voter.vote.0) + 1, index as u64);
        let is_allowed = vote.0 <= self.max_term + 1
            && candidate.log.len() <= self.max_entry_count
            && candidate_log.last_entry >= candidate.log_bound.max(voter.log_bound)
            && !self.is_obsolete(&candidate_log, &voter_log);
        is_allowed.then_some(())?;
        if self.weakening != Some(Weakening::IgnoreVersions) && voter_log.blocks_candidate(&candidate_log) {
            voter.replace_log(&candidate);
            return Some(());
        }
        (candidate_log.last_entry >= voter_log.last_entry).then_some(())?;
        (voter.vote, voter.is_leader) = (vote, false);
        state.replicas[index] = Replica { vote, is_leader: true, ..candidate };
        state.replicas[index].append_entry(0);
        Some(())
    }

    fn replicate_log(&self, state: &mut State, index: usize, follower_index: usize) -> Option<()> {
        let (leader, follower) = (state.replicas[index].clone(), &mut state.replicas[follower_index]);
        let (leader_log, follower_log) = (leader.summarize_log(), follower.summarize_log());
        (leader.is_leader && leader.vote >= follower.vote && !self.is_obsolete(&leader_log, &follower_log))
            .then_some(())?;
        follower.is_leader = false;
        let entry_ids = leader.log.iter().map(|entry| entry.id);
        if self.weakening != Some(Weakening::IgnoreConflicts)
            && follower_log.conflicts_with_leader(&leader_log, entry_ids)
        {
            follower.replace_log(&leader);
            return Some(());
        }
        follower.vote = leader.vote;
        let is_accepted = |index: usize| {
            index <= follower.commit_index || follower.log.get(index).is_some_and(|own| own.id == leader.log[index].id)
        };
        let accepted_count = (0..leader.log.len()).rfind(|&index| is_accepted(index))? + 1;
        if accepted_count < leader.log.len() {
            follower.log.truncate(accepted_count);
            follower.log.extend(&leader.log[accepted_count..]);
        }
        state.has_crashed |=
            follower.commit_index >= leader.log.len() || !follower.log.is_sorted_by_key(|entry| entry.id);
        follower.commit_index = follower.commit_index.max(leader.commit_index);

        let (last_index, last_entry) = (leader.log.len() - 1, *leader.log.last()?);
        let is_edit = last_entry.version > 0 && leader.log[last_index - 1].version > 0;
        if is_edit && leader.commit_index < last_index && state.acknowledged_entry.is_none() {
            state.is_acknowledged_entry_unstored = !follower.log.contains(&last_entry);
            state.acknowledged_entry = Some(last_entry);
        }
        state.replicas[index].commit_index = last_index;
        state.mirror_version = state.mirror_version.max(last_entry.version);
        Some(())
    }
}

impl Replica {
    fn new() -> Self {
        let log = vec![Entry { id: EntryId::default(), version: 0 }];
        Self { vote: (0, 0), is_leader: false, log, commit_index: 0, log_bound: EntryId::default() }
    }

    fn append_entry(&mut self, version: u64) {
        self.log.push(Entry { id: EntryId { leader: self.vote, index: self.log.len() as u64 }, version });
    }

    fn find_committed_index(&self) -> usize {
        self.commit_index.max(self.log.iter().rposition(|entry| entry.version > 0).map_or(0, |index| index - 1))
    }

    fn summarize_log(&self) -> LogSummary {
        let find_version =
            |entries: &[Entry]| entries.iter().rev().map(|entry| entry.version).find(|&version| version > 0);
        let committed_entries = &self.log[..=self.find_committed_index()];
        LogSummary {
            last_entry: self.log[self.log.len() - 1].id,
            logged_version: find_version(&self.log).unwrap_or(0),
            committed_entry: committed_entries[committed_entries.len() - 1].id,
            committed_position: find_version(committed_entries)
                .map(|version| Position { version, manifest_hash: [0; 32] }),
        }
    }

    /// The entries stand for the checkpoint that covers them.
    fn replace_log(&mut self, source: &Self) {
        self.commit_index = source.find_committed_index();
        self.log = source.log[..=self.commit_index].to_vec();
        self.log_bound = self.log_bound.max(source.summarize_log().last_entry);
        (self.vote, self.is_leader) = (self.vote.max(self.log[self.commit_index].id.leader), false);
    }
}

const MODEL: Timeline = Timeline { max_term: 1, max_entry_count: 4, weakening: None };

#[test]
fn a_backup_from_an_earlier_group_ends_no_replica_and_erases_no_edit() {
    MODEL.assert_holds();
}

#[test]
fn every_rule_is_necessary() {
    Timeline { weakening: Some(Weakening::IgnoreVersions), ..MODEL }.assert_violates(COMPLETE);
    Timeline { weakening: Some(Weakening::IgnoreConflicts), ..MODEL }.assert_violates(NO_CRASH);
}
