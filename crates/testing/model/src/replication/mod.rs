//! Acknowledgment, mirror catch-up and publisher recovery, with seven operators and one observed edit.
//!
//! Any message may be lost, so partitions need no action of their own. Liars have no state: they send every receipt,
//! claim the lowest head, answer at any version, and can supply any version that was ever signed.

mod decisions;
mod liveness;
mod state;
mod tests;

use stateright::{Model, Property};
use tpir_pir::{OPERATOR_COUNT, QUORUM_SIZE};
use tpir_replication::MirrorTally;
use tpir_table::GENESIS_VERSION;

use self::decisions::{
    Acknowledgments, collect_mirror_claims, create_claims, get_position, is_caught_up, list_tallies,
};
use self::state::{Mirror, Phase, Publisher, State, Version, VersionIndex};
use crate::checker::Check;

const FRESH: &str = "fewer than five operators lease a version without the acknowledged one";
const RECOVERED: &str = "a leader has the acknowledged version";
const NEVER_SUPERSEDED: &str = "the highest signed version descends from the acknowledged one";
const UNIQUE: &str = "no version number is signed twice";
const EDITS_RESUME: &str = "edits and lookups resume once the faults stop";
const LOOKUPS_RESUME: &str = "lookups resume without a publisher once the faults stop";

/// The publisher's 8 and 100, scaled down to the smallest gap that it accepts.
const MAX_UNACKNOWLEDGED_COUNT: u8 = 2;
const EPOCH_GAP: u64 = 3;

#[derive(Clone, Copy, Debug)]
struct Replication {
    liar_count: usize,
    ack_quorum: usize,
    max_version_count: usize,
    faults: Faults,
    acknowledgments: Acknowledgments,
    /// Checked from every reachable state.
    liveness: Option<Liveness>,
    weakening: Option<Weakening>,
    /// Whether the publishers' hosts can be rolled back to before the first edit. If not, every node starts with it.
    can_roll_back_to_genesis: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Liveness {
    Edits,
    /// Like `Edits`, but the mirrors start empty.
    FirstStart,
    Lookups,
}

/// How often each fault may occur.
#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Faults {
    mirror_restarts: u8,
    /// Empty or damaged disks, on a host that also loses its high-water mark.
    mirror_losses: u8,
    /// Data directories that are replaced with an older copy.
    mirror_rollbacks: u8,
    /// The high-water mark is replaced with an older copy too.
    mirror_copies: u8,
    /// Both are rolled back block by block, which nothing on the host shows.
    mirror_host_rollbacks: u8,
    failovers: u8,
    /// Every publisher replica loses its disk.
    publisher_losses: u8,
    /// Every publisher replica gets an older copy of its data directory, and keeps or loses its high-water mark.
    publisher_rollbacks: u8,
    /// The high-water marks are replaced with older copies too.
    publisher_copies: u8,
    /// Both are rolled back block by block.
    publisher_host_rollbacks: u8,
    /// No publisher's table has the newest version in the Raft log, as when every draft of a switch is lost.
    draft_losses: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Weakening {
    ReceiptBeforeFsync,
    HeadWithoutCatchUp,
    LostDiskCountsAsIntact,
    NoWaitForReceiptExpiry,
    UnconfirmedLeaderCounts,
    NoMirrorComparison,
    NoNewEpoch,
    NoReceiptsBeforeEpoch,
    NoReceiptsAfterEpoch,
    UnlimitedUnacknowledged,
    AdoptedGenesisCountsAsNew,
    NoHighWaterMark,
    LeaderNeedsIntactMirrors,
    CopiedMirrorCountsAsIntact,
    CopiedPublisherMarkIsComplete,
    AcknowledgmentExpires,
    ReplyBeforeAcknowledgmentIsStored,
    AcknowledgmentWithoutReceipts,
    ManifestCountsAsAcknowledgment,
    ColdStartCountsAsFailover,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Sign,
    /// The sequencer receives the receipts that it is waiting for.
    CollectReceipts,
    SignAcknowledgment(VersionIndex),
    /// The leader answers the editor.
    Acknowledge(VersionIndex),
    /// The publisher copies a version from a mirror.
    Adopt(VersionIndex),
    ConfirmLeader,
    FailOver,
    LosePublisherDisks,
    /// Stronger than the real fault, since the version is already signed.
    LoseDrafts,
    RollBackPublishers(VersionIndex),
    /// A rollback onto hosts without high-water marks.
    RestorePublishersElsewhere(VersionIndex),
    CopyPublisherFiles(VersionIndex),
    RollBackPublisherHosts(VersionIndex),
    Mirror(usize, MirrorAction),
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum MirrorAction {
    /// Appends versions or installs a snapshot.
    Pull(VersionIndex),
    StoreAcknowledgment,
    AskLeader,
    /// Receives the claims of all other mirrors.
    AskMirrors,
    ExpireReceipt,
    Restart(VersionIndex),
    LoseDisk,
    /// Loses the table, but not the high-water mark.
    EraseDirectory,
    RollBack(VersionIndex),
    CopyFiles(VersionIndex),
    RollBackHost(VersionIndex),
}

impl Check for Replication {}

impl Model for Replication {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mirror = Mirror { stored: Some(0), is_intact: true, ..Mirror::default() };
        let create_state = |phase| State {
            versions: vec![Version { number: GENESIS_VERSION, parent: None, is_empty: false }],
            publisher: Publisher {
                head: Some(0),
                committed: None,
                mark: Some(0),
                is_mark_complete: true,
                is_cold_start: false,
                phase,
            },
            mirrors: vec![mirror.clone(); OPERATOR_COUNT - self.liar_count],
            signed_acknowledgment: None,
            acknowledged: None,
            remaining_faults: self.faults,
        };
        if self.liveness == Some(Liveness::FirstStart) {
            let mut state = create_state(Phase::Comparing);
            let claims = Some(create_claims(&state, &Mirror::default(), 1));
            state.mirrors.fill(Mirror { claims, ..Mirror::default() });
            return vec![state];
        }
        if !self.can_roll_back_to_genesis {
            let mut state = create_state(Phase::IDLE);
            self.apply_action(&mut state, Action::Sign);
            state.mirrors.fill(Mirror { stored: Some(1), ..mirror.clone() });
            return Vec::from_iter(self.next_state(&state, Action::CollectReceipts));
        }
        // The first leader, which made the mirrors intact, has either stopped or is still serving.
        [Phase::Comparing, Phase::IDLE].map(create_state).into()
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use MirrorAction::*;
        let versions = state.list_versions();
        let mut add_action = |action| actions.extend(self.is_enabled(state, action).then_some(action));
        [Action::Sign, Action::CollectReceipts, Action::ConfirmLeader, Action::FailOver, Action::LosePublisherDisks]
            .into_iter()
            .for_each(&mut add_action);
        add_action(Action::LoseDrafts);
        for create_action in [
            Action::SignAcknowledgment,
            Action::Acknowledge,
            Action::CopyPublisherFiles,
            Action::Adopt,
            Action::RollBackPublishers,
            Action::RestorePublishersElsewhere,
            Action::RollBackPublisherHosts,
        ] {
            versions.clone().map(create_action).for_each(&mut add_action);
        }
        for index in (0..state.mirrors.len()).filter(|&index| !state.mirrors[..index].contains(&state.mirrors[index])) {
            let version_actions = versions.clone().flat_map(|version| {
                [Pull(version), Restart(version), RollBack(version), CopyFiles(version), RollBackHost(version)]
            });
            for action in version_actions.chain([
                StoreAcknowledgment,
                AskLeader,
                AskMirrors,
                ExpireReceipt,
                LoseDisk,
                EraseDirectory,
            ]) {
                add_action(Action::Mirror(index, action));
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        self.apply_action(&mut state, action);
        state.report_heads(self.is_weakened(Weakening::HeadWithoutCatchUp));
        state.sort_mirrors();
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![
            Property::<Self>::always(FRESH, |model, state| {
                model.liar_count + state.count_stale_mirrors() < QUORUM_SIZE
            }),
            Property::<Self>::always(RECOVERED, |_, state| {
                !(state.publisher.is_confirmed() && state.is_stale(state.publisher.head))
            }),
            Property::<Self>::always(NEVER_SUPERSEDED, |_, state| !state.is_stale(Some(state.find_highest_version()))),
            Property::<Self>::always(UNIQUE, |_, state| {
                let (newest, older_versions) = state.versions.split_last().unwrap();
                older_versions.iter().all(|version| version.number != newest.number)
            }),
            Property::<Self>::sometimes("every node recovers from every fault", |model, state| {
                let head = Some(model.max_version_count as VersionIndex - 1);
                state.remaining_faults == Faults::default()
                    && state.acknowledged.is_some()
                    && state.publisher.is_confirmed()
                    && state.mirrors.iter().all(|mirror| mirror.claims.is_none() && mirror.stored == head)
            }),
        ];
        properties.extend(self.liveness.map(|liveness| match liveness {
            Liveness::Edits | Liveness::FirstStart => Property::always(EDITS_RESUME, liveness::do_edits_resume),
            Liveness::Lookups => Property::always(LOOKUPS_RESUME, liveness::do_lookups_resume),
        }));
        properties
    }
}

impl Replication {
    fn is_weakened(&self, weakening: Weakening) -> bool {
        self.weakening == Some(weakening)
    }

    fn apply_action(&self, state: &mut State, action: Action) {
        let Publisher { head, committed, mark, is_mark_complete, is_cold_start, phase } = state.publisher;
        match action {
            Action::Sign => {
                let (step, phase) = match phase {
                    Phase::Serving { unacknowledged_count } => {
                        (1, Phase::Serving { unacknowledged_count: unacknowledged_count + 1 })
                    }
                    _ => (EPOCH_GAP, Phase::AwaitingEpochReceipts),
                };
                let version = state.add_version(Version {
                    number: state.get_number(head) + step,
                    parent: head,
                    is_empty: step > 1,
                });
                let mark = state.select_higher(mark, Some(version));
                state.publisher = Publisher {
                    head: Some(version),
                    committed: Some(version),
                    mark,
                    is_mark_complete,
                    is_cold_start,
                    phase,
                };
            }
            Action::CollectReceipts => {
                state.publisher.is_mark_complete = true;
                state.publisher.phase = match phase {
                    Phase::Serving { unacknowledged_count } => {
                        Phase::Serving { unacknowledged_count: unacknowledged_count - 1 }
                    }
                    _ => Phase::IDLE,
                };
            }
            Action::SignAcknowledgment(version) => state.signed_acknowledgment = Some(version),
            Action::Acknowledge(version) => state.acknowledged = Some(version),
            Action::Adopt(version) => {
                // Version 1 arrives as a snapshot, which leaves an unset mark unset.
                let sets_mark = version > 0 || self.is_weakened(Weakening::AdoptedGenesisCountsAsNew);
                let mark = state.select_higher(mark, Some(version).filter(|_| sets_mark));
                let is_mark_complete = is_mark_complete || self.is_weakened(Weakening::AdoptedGenesisCountsAsNew);
                state.publisher =
                    Publisher { head: Some(version), committed, mark, is_mark_complete, is_cold_start, phase };
            }
            Action::ConfirmLeader => {
                // In the worst case, liars deny that their disks are intact.
                let can_skip_epoch = |tally: &MirrorTally| tally.has_quorum() && !tally.requires_epoch();
                let skips_epoch = list_tallies(state, self.liar_count, false).iter().any(can_skip_epoch)
                    || self.is_weakened(Weakening::NoNewEpoch);
                state.publisher.is_cold_start = false;
                state.publisher.phase = if skips_epoch { Phase::IDLE } else { Phase::BeginningEpoch };
            }
            Action::FailOver => {
                state.remaining_faults.failovers -= 1;
                state.publisher.phase = Phase::Comparing;
            }
            Action::LosePublisherDisks => {
                state.remaining_faults.publisher_losses -= 1;
                state.restart_publisher(None, None, false);
            }
            Action::LoseDrafts => {
                state.remaining_faults.draft_losses -= 1;
                state.restart_publisher(state.get_parent(head), mark, is_mark_complete);
                state.publisher.committed = committed;
            }
            Action::RollBackPublishers(version) => {
                state.remaining_faults.publisher_rollbacks -= 1;
                state.restart_publisher(Some(version), mark, is_mark_complete);
            }
            Action::RestorePublishersElsewhere(version) => {
                state.remaining_faults.publisher_rollbacks -= 1;
                state.restart_publisher(Some(version), None, false);
            }
            Action::RollBackPublisherHosts(version) => {
                state.remaining_faults.publisher_host_rollbacks -= 1;
                state.restart_publisher(Some(version), Some(version), true);
                state.publisher.is_cold_start = !self.is_weakened(Weakening::ColdStartCountsAsFailover);
            }
            Action::CopyPublisherFiles(version) => {
                state.remaining_faults.publisher_copies -= 1;
                let is_mark_complete = self.is_weakened(Weakening::CopiedPublisherMarkIsComplete);
                state.restart_publisher(Some(version), Some(version), is_mark_complete);
            }
            Action::Mirror(index, action) => self.apply_mirror_action(state, index, action),
        }
    }

    fn is_enabled(&self, state: &State, action: Action) -> bool {
        let (Publisher { head, phase, .. }, faults) = (state.publisher, state.remaining_faults);
        let is_confirmed = state.publisher.is_confirmed();
        let has_receipts = |version| self.liar_count + state.count_receipts(version, false) >= self.ack_quorum;
        match action {
            Action::Sign if state.versions.len() == self.max_version_count => false,
            Action::Sign => match phase {
                Phase::BeginningEpoch => {
                    head.is_some_and(has_receipts) || self.is_weakened(Weakening::NoReceiptsBeforeEpoch)
                }
                Phase::Serving { unacknowledged_count } => {
                    unacknowledged_count < MAX_UNACKNOWLEDGED_COUNT
                        || self.is_weakened(Weakening::UnlimitedUnacknowledged)
                }
                Phase::Comparing | Phase::AwaitingEpochReceipts => false,
            },
            Action::CollectReceipts => match phase {
                Phase::AwaitingEpochReceipts => {
                    head.is_some_and(has_receipts) || self.is_weakened(Weakening::NoReceiptsAfterEpoch)
                }
                Phase::Serving { unacknowledged_count } => {
                    state.list_chain(head).take(unacknowledged_count.into()).last().is_some_and(has_receipts)
                }
                Phase::Comparing | Phase::BeginningEpoch => false,
            },
            Action::SignAcknowledgment(version) => {
                self.acknowledgments != Acknowledgments::Omitted
                    && is_confirmed
                    && state.signed_acknowledgment.is_none()
                    && version > 0
                    && (has_receipts(version) || self.is_weakened(Weakening::AcknowledgmentWithoutReceipts))
            }
            // A retry may name any earlier version.
            Action::Acknowledge(version) => {
                let has_edits = version > 0 && !state.versions[usize::from(version)].is_empty;
                matches!(phase, Phase::Serving { .. })
                    && state.acknowledged.is_none()
                    && has_edits
                    && has_receipts(version)
                    && self.is_acknowledgment_stored(state, version)
            }
            Action::FailOver => is_confirmed && faults.failovers > 0,
            // A replica without a table copies one before it joins.
            Action::Adopt(version) => {
                !is_confirmed
                    && state.get_number(Some(version)) > state.get_number(head)
                    && (state.publisher.committed == Some(version)
                        || list_tallies(state, self.liar_count, true)
                            .first()
                            .is_none_or(MirrorTally::may_adopt_newer_version))
            }
            Action::ConfirmLeader => {
                !is_confirmed
                    && head.is_some()
                    && (self.is_weakened(Weakening::NoMirrorComparison) || self.compare_with_mirrors(state))
            }
            Action::LosePublisherDisks => faults.publisher_losses > 0,
            Action::LoseDrafts => faults.draft_losses > 0 && state.get_parent(head).is_some(),
            Action::RollBackPublishers(version) | Action::RestorePublishersElsewhere(version) => {
                faults.publisher_rollbacks > 0 && state.contains_version(head, version)
            }
            Action::CopyPublisherFiles(version) => faults.publisher_copies > 0 && state.contains_version(head, version),
            Action::RollBackPublisherHosts(version) => {
                faults.publisher_host_rollbacks > 0
                    && state.contains_version(head, version)
                    && (version > 0 || self.can_roll_back_to_genesis)
            }
            Action::Mirror(index, action) => self.is_mirror_action_enabled(state, &state.mirrors[index], action),
        }
    }

    fn is_acknowledgment_stored(&self, state: &State, version: VersionIndex) -> bool {
        let has_quorum = self.liar_count + state.count_receipts(version, true) >= self.ack_quorum;
        self.acknowledgments == Acknowledgments::Omitted
            || state.contains_version(state.signed_acknowledgment, version)
                && (has_quorum || self.is_weakened(Weakening::ReplyBeforeAcknowledgmentIsStored))
    }

    fn is_mirror_action_enabled(&self, state: &State, mirror: &Mirror, action: MirrorAction) -> bool {
        let (faults, is_catching_up) = (state.remaining_faults, mirror.claims.is_some());
        match action {
            MirrorAction::Pull(version) => state.get_number(Some(version)) > state.get_number(mirror.stored),
            MirrorAction::StoreAcknowledgment => state.signed_acknowledgment.is_some() && !mirror.has_acknowledgment,
            MirrorAction::AskLeader => {
                is_catching_up
                    && state.publisher.head.is_some()
                    && (state.publisher.is_confirmed() || self.is_weakened(Weakening::UnconfirmedLeaderCounts))
            }
            MirrorAction::AskMirrors => {
                is_catching_up && (!mirror.has_lost_receipt() || self.is_weakened(Weakening::NoWaitForReceiptExpiry))
            }
            MirrorAction::ExpireReceipt => mirror.has_lost_receipt(),
            MirrorAction::Restart(version) => {
                let is_unsynced =
                    self.is_weakened(Weakening::ReceiptBeforeFsync) && state.contains_version(mirror.stored, version);
                faults.mirror_restarts > 0 && (mirror.stored == Some(version) || is_unsynced)
            }
            MirrorAction::LoseDisk => faults.mirror_losses > 0 && mirror.stored.is_some(),
            MirrorAction::EraseDirectory => faults.mirror_rollbacks > 0 && mirror.stored.is_some(),
            MirrorAction::RollBack(version) => {
                faults.mirror_rollbacks > 0 && state.contains_version(mirror.stored, version)
            }
            MirrorAction::CopyFiles(version) => {
                faults.mirror_copies > 0 && state.contains_version(mirror.stored, version)
            }
            MirrorAction::RollBackHost(version) => {
                faults.mirror_host_rollbacks > 0 && state.contains_version(mirror.stored, version)
            }
        }
    }

    fn apply_mirror_action(&self, state: &mut State, index: usize, action: MirrorAction) {
        let mut mirror = state.mirrors[index].clone();
        match action {
            MirrorAction::Pull(version) => mirror.stored = Some(version),
            MirrorAction::StoreAcknowledgment => {
                (mirror.has_acknowledgment, mirror.has_lost_acknowledgment_receipt) = (true, false)
            }
            MirrorAction::AskLeader => {
                let claims = mirror.claims.insert(create_claims(state, &state.mirrors[index], 1));
                claims.record_confirmed_leader(get_position(state, state.publisher.head.unwrap()));
            }
            MirrorAction::AskMirrors => {
                mirror.claims = Some(collect_mirror_claims(self, state, index));
            }
            MirrorAction::ExpireReceipt => mirror.expire_receipts(),
            MirrorAction::Restart(version) => {
                state.remaining_faults.mirror_restarts -= 1;
                mirror.restart(Some(version), mirror.is_intact);
            }
            MirrorAction::LoseDisk => {
                state.remaining_faults.mirror_losses -= 1;
                mirror.lose_mark();
                mirror.restart(None, self.is_weakened(Weakening::LostDiskCountsAsIntact));
            }
            MirrorAction::EraseDirectory | MirrorAction::RollBack(_) => {
                let version = if let MirrorAction::RollBack(version) = action { Some(version) } else { None };
                state.remaining_faults.mirror_rollbacks -= 1;
                let mark = state.select_higher(mirror.lost_mark, mirror.stored);
                mirror.lost_mark = mark.filter(|_| !self.is_weakened(Weakening::NoHighWaterMark));
                mirror.restart(version, mirror.is_intact);
            }
            MirrorAction::RollBackHost(version) => {
                state.remaining_faults.mirror_host_rollbacks -= 1;
                mirror.lose_mark();
                mirror.restart(Some(version), true);
            }
            MirrorAction::CopyFiles(version) => {
                state.remaining_faults.mirror_copies -= 1;
                mirror.lose_mark();
                mirror.restart(Some(version), self.is_weakened(Weakening::CopiedMirrorCountsAsIntact));
            }
        }
        mirror.lost_mark.take_if(|mark| state.get_number(Some(*mark)) <= state.get_number(mirror.stored));
        if let MirrorAction::Restart(_)
        | MirrorAction::LoseDisk
        | MirrorAction::EraseDirectory
        | MirrorAction::RollBack(_)
        | MirrorAction::CopyFiles(_)
        | MirrorAction::RollBackHost(_) = action
        {
            mirror.claims = Some(create_claims(state, &mirror, 1));
        }
        if is_caught_up(state, &mirror) {
            (mirror.claims, mirror.is_intact) = (None, true);
        }
        state.mirrors[index] = mirror;
    }

    /// The leader may stop listening after any reply.
    fn compare_with_mirrors(&self, state: &State) -> bool {
        let intact_count = state.mirrors.iter().filter(|mirror| mirror.is_intact).count() + self.liar_count;
        (intact_count >= QUORUM_SIZE || !self.is_weakened(Weakening::LeaderNeedsIntactMirrors))
            && list_tallies(state, self.liar_count, true).iter().any(MirrorTally::has_quorum)
    }
}
