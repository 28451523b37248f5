//! The catalogue of scenarios. A scenario and a random generator give one episode.

mod builder;
mod editing;
mod maintenance;
mod migration;
mod recovery;
mod relayout;
mod relays;
mod rotation;

use std::time::Duration;

use rand::RngExt;
use tpir_pir::OperatorId;

use self::builder::{Builder, LOST_DISK_FAULTS, Span, list_mirrors, list_publishers, list_stateful_nodes};
use crate::cluster::network::Effect;
use crate::cluster::{PUBLISHER_COUNT, Shape};
use crate::fault::{DiskFault, Fault, LEADER, NodeId};
use crate::liar::Lie;
use crate::random::{SeededRng, choose_one};
use crate::step::Step;
use crate::timed_fault::TimedFault;

/// Longer than the 60 s of P3, so that a stale answer is detectable.
const LONG_SPAN: Span = Span { start: 0.0, end: 68.0 };
/// The time after an overload or a pause of all scan servers by which no lookup may be refused.
const LOAD_RECOVERY_SECONDS: f64 = 2.0;
const OVERLOAD_SECONDS: f64 = 6.0;
const MAX_SCAN_PAUSE_SECONDS: f64 = 2.0;
/// The matrix must be a large part of a scan server's random-looking memory, or few errors reach it.
const MIN_BIT_FLIP_TABLE_BYTES: usize = 4 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Scenario {
    /// The leader is killed, paused, or isolated in one or both directions. Two operators may have faults too
    LeaderLoss,
    /// Bits flip on the leader's disk while it cannot commit, because both followers are down
    DamagedLeader,
    /// Any faults of the publishers
    PublisherFaults,
    /// Any faults of two operators
    OperatorFaults,
    /// Any faults of the publishers and of two operators
    Combined,
    /// Two operators tell the same lie
    TwoLiars,
    /// Two operators report false ranges while the other five lag by up to 8 s
    LiarsAndLag,
    /// Each operator lags by 1 to 20 s
    Lag,
    /// Each mirror is isolated for 1 to 20 s while clients still reach its operator
    IsolatedMirrors,
    /// Up to four mirrors reach no publisher, and two of their peers serve poisoned versions
    PoisonedVersions,
    /// All publishers and two operators are down for longer than a lease, and a third mirror restarts
    PublishersDown,
    /// Every publisher's disk is lost or old while two operators have faults
    PublisherDisksLost,
    /// Only two mirrors hold the newest versions, and are isolated when every publisher's disk is lost
    SupersededVersions,
    /// A mirror's disk and a publisher's disk fail
    DiskFaults,
    /// One scan server of every operator stops, and another replica remains
    ReplicaLoss,
    /// Single bytes in the matrices of two operators are corrupted, one after another
    MatrixBitFlip,
    /// The wall clocks of the publishers and of two operators step
    ClockSteps,
    /// The leader and nodes of two operators are paused for over 60 s
    LongPause,
    /// Every process is killed or loses power at once
    AllKilled,
    /// Every process loses power at once, and all publishers and two mirrors lose their disks
    AllKilledDisksLost,
    /// Three to seven operators lie
    ManyLiars,
    /// Any faults of the publishers, and three to seven operators stop or are partitioned
    ManyFaults,
    /// A mirror with an empty disk reaches no publisher, and two of its peers serve poisoned snapshots
    PoisonedSnapshot,
    /// For over 60 s, five or more operators' scan servers cannot reach their mirrors, and their clocks step back
    ExpiredLeases,
    /// For over 60 s, two operators are isolated, two send false receipts, and a fifth's scan servers are paused
    StaleQuorum,
    /// Two operators miss over 60 s of edits. Then they restart, and three to five others restart from backups
    RestoredQuorum,
    /// Any number of mirrors and publishers restart from old or empty disks, and one copy of each edit remains
    OldDisks,
    /// While two operators are down, a third mirror loses its disk and the publishers restart
    RecoveryLiveness,
    /// A third operator restarts and reaches no publisher, while two liars prove a newer version and withhold it
    WithheldVersion,
    /// While two operators are down, every publisher's disk is lost, and the owner overrides the recovery
    ForcedRecovery,
    /// One publisher starts with a second `tpir table create`. The others may have lost their disks
    SecondTable,
    /// Two relayouts, while two operators may lie to clients
    Relayout,
    /// At one step of a relayout, a publisher and nodes of two operators stop
    RelayoutKills,
    /// At one step of a relayout, every process is killed or loses power
    RelayoutAllKilled,
    /// A relayout while operators lag, or without two that are isolated
    RelayoutLag,
    /// Two operators claim to have loaded a draft, and a third honestly has not
    RelayoutLiars,
    /// A relayout during any faults of the publishers and of two operators
    RelayoutCombined,
    /// The owner rotates the root key and the signing key and revokes three certificates, while two operators have faults
    Rotation,
    /// The same during any faults of the publishers too
    RotationCombined,
    /// During a rotation, every process loses power
    RotationAllKilled,
    /// An import is killed and repeated during any faults of the publishers and of two operators
    Import,
    /// An import is killed and repeated while no mirror reaches a publisher
    UnacknowledgedImport,
    /// A revert is killed and repeated, while the leader or all publishers stop and two operators have faults
    Revert,
    /// The nodes are upgraded from the previous release one at a time, while one operator has a fault
    Upgrade,
    /// During such an upgrade, every process loses power
    UpgradeAllKilled,
    /// One operator is replaced while another has a fault
    OperatorReplacement,
    /// New readers exceed the scan servers' capacity for 6 s
    Overload,
    /// Every scan server is paused at once, for 0.5 or 2 s
    AllPaused,
    /// Two operators advise a false priority, delay or suspects, alone or between other lies
    FalseAdvice,
    /// The owner suspends one or two operators, and then any two have faults
    Suspension,
    /// Two operators are down, and each new reader's first connection to a third fails
    LostHandshakes,
    /// A cluster of release 0.1.0 is migrated, while two operators stop or are partitioned
    Migration,
    /// The same from a publisher that lacks the last edits, so that the owner must convert a mirror's table
    MigrationOldSource,
    /// At one step of a migration, every process loses power
    MigrationAllKilled,
    /// Every publisher's disk is lost. After the recovery, one replica returns with its files from before the loss
    EarlierGroup,
    /// A follower is replaced by one that has the leader's index
    DuplicateIndex,
    /// A publisher restarts with the edit history of another table
    ForeignHistory,
    /// Every process loses power, with torn writes and lost directory entries
    TornWrites,
    /// One or both relays corrupt views, parts and answers, or report false failures
    RelayLies,
    /// The relays replay answers and views to readers, and sealed queries to operators
    RelayReplay,
    /// The relays offer their own keys, or one operator's as another's
    RelayKeySwap,
    /// The owner revokes a certificate, and the relays withhold that root document until its predecessor's keys expire
    RelayWithheldRoot,
    /// One or both relays reply late, a byte at a time or never
    RelayStall,
    /// The relays refuse every lookup, with status 429 and then as overloaded
    RelayRefusals,
    /// One or both relays are paused, then terminated and then killed, while two operators have faults
    RelayLoss,
    /// The relays' links to three to seven operators are blocked or slow, while readers still reach those
    RelayPartition,
    /// The relays share the keys of three operators, steer readers to them and offer their keys as the others'
    RelayCollusion,
    /// One relay refuses every lookup, and the other is killed
    RelayRefusalsAndLoss,
}

impl Scenario {
    /// Returns the time from the start of the episode after which five honest operators must serve.
    pub fn get_lookup_outage(self) -> Duration {
        use Scenario::*;
        match self {
            AllKilled | AllKilledDisksLost | ManyLiars | ManyFaults | PoisonedSnapshot | ExpiredLeases
            | StaleQuorum | RestoredQuorum | OldDisks | RelayoutAllKilled | RotationAllKilled | UpgradeAllKilled
            | TornWrites | RelayRefusals => Duration::MAX,
            Overload => Duration::from_secs_f64(OVERLOAD_SECONDS + LOAD_RECOVERY_SECONDS),
            AllPaused => Duration::from_secs_f64(MAX_SCAN_PAUSE_SECONDS + LOAD_RECOVERY_SECONDS),
            RecoveryLiveness | WithheldVersion => recovery::RECOVERY_DEADLINE,
            _ => Duration::ZERO,
        }
    }

    /// Returns the time from the start of the episode after which edits must not wait for the faults to end.
    pub fn get_edit_outage(self) -> Duration {
        use Scenario::*;
        match self {
            LeaderLoss | OperatorFaults | TwoLiars | LiarsAndLag | Lag | ReplicaLoss | ClockSteps | LongPause
            | Relayout | RelayoutKills | RelayoutLag | RelayoutLiars | Rotation | Upgrade | Overload | AllPaused
            | FalseAdvice | Suspension | LostHandshakes | DuplicateIndex => Duration::ZERO,
            RecoveryLiveness | ForcedRecovery => recovery::RECOVERY_DEADLINE,
            _ if self.needs_relays() => Duration::ZERO,
            _ => Duration::MAX,
        }
    }

    /// Returns whether a schedule may draw the scenario besides its first. The others are long or cannot be repeated.
    pub fn may_be_added(self) -> bool {
        use Scenario::*;
        !self.is_migration()
            && !matches!(
                self,
                LongPause
                    | ExpiredLeases
                    | StaleQuorum
                    | RestoredQuorum
                    | Upgrade
                    | UpgradeAllKilled
                    | OperatorReplacement
                    | RelayWithheldRoot
            )
    }

    /// A migration precedes the harness's own load, and has its own limits: see [`crate::migration_run`].
    pub fn is_migration(self) -> bool {
        matches!(self, Self::Migration | Self::MigrationOldSource | Self::MigrationAllKilled)
    }

    /// Returns whether the cluster starts with an earlier release, which has no relays.
    pub fn needs_old_release(self) -> bool {
        self.is_migration() || matches!(self, Self::Upgrade | Self::UpgradeAllKilled)
    }

    /// Returns whether the scenario's readers go through relays even without `--relayed`.
    pub fn needs_relays(self) -> bool {
        use Scenario::*;
        matches!(
            self,
            RelayLies
                | RelayReplay
                | RelayKeySwap
                | RelayWithheldRoot
                | RelayStall
                | RelayRefusals
                | RelayLoss
                | RelayPartition
                | RelayCollusion
                | RelayRefusalsAndLoss
        )
    }

    pub fn supports_shape(self, shape: Shape) -> bool {
        match self {
            Self::ReplicaLoss => shape.replica_count > 1,
            // Only a search has several pads under one nonce.
            Self::RelayReplay | Self::RelayCollusion => shape.is_text,
            Self::DiskFaults => shape.record_count > 0,
            Self::MatrixBitFlip => !shape.is_text && shape.record_count * shape.value_bytes >= MIN_BIT_FLIP_TABLE_BYTES,
            _ => true,
        }
    }
}

/// Concurrent faults. The cluster must recover completely after each episode.
#[derive(Debug, PartialEq)]
pub struct Episode {
    pub scenario: Scenario,
    pub faults: Vec<TimedFault>,
}

impl Episode {
    pub fn get_max_lag(&self) -> Duration {
        let get_lag = |timed: &TimedFault| if let Fault::Lag(_, lag) = timed.fault { lag } else { Duration::ZERO };
        self.faults.iter().map(get_lag).max().unwrap_or_default()
    }

    /// Returns whether the publishers that fsynced an edit's history may all lose it.
    pub fn damages_publisher_majority(&self) -> bool {
        let is_damage = |timed: &&TimedFault| matches!(timed.fault, Fault::Disk { node: NodeId::Publisher(_), fault, .. } if fault != DiskFault::Full);
        self.faults.iter().filter(is_damage).count() > PUBLISHER_COUNT / 2
    }

    pub fn get_duration(&self) -> Duration {
        self.faults.iter().map(|timed| timed.delay + timed.duration).max().unwrap_or_default()
    }
}

pub fn generate_episode(scenario: Scenario, shape: Shape, rng: &mut SeededRng) -> Episode {
    let mut builder = Builder { shape, rng, faults: Vec::new(), step: None };
    let (operators, span) = (builder.shuffle_operators(), builder.choose_span());
    match scenario {
        Scenario::RestoredQuorum => recovery::add_restored_quorum(&mut builder, &operators),
        Scenario::OldDisks => recovery::add_old_disks(&mut builder, &operators),
        Scenario::RecoveryLiveness => recovery::add_third_operator_loss(&mut builder, &operators),
        Scenario::WithheldVersion => recovery::add_withheld_version(&mut builder, &operators),
        Scenario::ForcedRecovery => recovery::add_forced_recovery(&mut builder, &operators),
        Scenario::SecondTable => recovery::add_second_table(&mut builder),
        Scenario::EarlierGroup => recovery::add_earlier_group(&mut builder),
        Scenario::DuplicateIndex => recovery::add_duplicate_index(&mut builder),
        Scenario::ForeignHistory => recovery::add_foreign_history(&mut builder),
        Scenario::TornWrites => recovery::add_torn_writes(&mut builder, &operators),
        Scenario::Relayout => relayout::add_two_relayouts(&mut builder, &operators),
        Scenario::RelayoutKills => relayout::add_tolerated_kills(&mut builder, &operators),
        Scenario::RelayoutAllKilled => relayout::add_total_outage(&mut builder, &operators),
        Scenario::RelayoutLag => relayout::add_lagging_operators(&mut builder, &operators),
        Scenario::RelayoutLiars => relayout::add_false_readiness(&mut builder, &operators),
        Scenario::RelayoutCombined => relayout::add_any_faults(&mut builder, &operators),
        Scenario::Rotation => rotation::add_operator_faults(&mut builder, &operators),
        Scenario::RotationCombined => rotation::add_any_faults(&mut builder, &operators),
        Scenario::RotationAllKilled => rotation::add_total_outage(&mut builder, &operators),
        Scenario::Import => editing::add_import(&mut builder, &operators),
        Scenario::UnacknowledgedImport => editing::add_unacknowledged_import(&mut builder, &operators),
        Scenario::Revert => editing::add_revert(&mut builder, &operators),
        Scenario::Upgrade => maintenance::add_upgrade(&mut builder, &operators),
        Scenario::UpgradeAllKilled => maintenance::add_interrupted_upgrade(&mut builder, &operators),
        Scenario::OperatorReplacement => maintenance::add_replacement(&mut builder, &operators),
        Scenario::Migration => migration::add_operator_faults(&mut builder, &operators),
        Scenario::MigrationOldSource => migration::add_old_source(&mut builder, &operators),
        Scenario::MigrationAllKilled => migration::add_total_outage(&mut builder, &operators),
        _ if scenario.needs_relays() => relays::add_relay_faults(&mut builder, scenario, &operators),
        _ if scenario.get_lookup_outage().is_zero() => add_tolerated_faults(&mut builder, scenario, &operators, span),
        _ => add_excessive_faults(&mut builder, scenario, &operators, span),
    }
    Episode { scenario, faults: builder.faults }
}

fn add_tolerated_faults(builder: &mut Builder, scenario: Scenario, operators: &[OperatorId], span: Span) {
    let (pair, others) = operators.split_at(2);
    match scenario {
        Scenario::LeaderLoss => {
            let span = Span { start: 0.0, end: 6.0 };
            let block_bytes = |sources, targets| Fault::Link { sources, targets, effect: Effect::BlockBytes };
            if builder.rng.random() {
                builder.add_operator_faults(pair);
            }
            match builder.rng.random_range(0..5) {
                0 => builder.add_fault(span, Fault::Kill(LEADER)),
                1 => builder.add_fault(span, Fault::Pause(LEADER)),
                2 => builder.add_fault(span, block_bytes(vec![LEADER], list_stateful_nodes())),
                3 => builder.add_fault(span, block_bytes(list_stateful_nodes(), vec![LEADER])),
                _ => builder.add_partition(span, &[LEADER], &list_stateful_nodes()),
            }
        }
        Scenario::DamagedLeader => {
            builder.add_fault(Span { start: 0.0, end: 6.0 + span.start }, Fault::Kill(NodeId::Publisher(1)));
            builder.add_disk_faults(Span { start: 1.0, end: 9.0 }, vec![NodeId::Publisher(2)], DiskFault::Empty);
            builder.add_disk_faults(Span { start: 1.5, end: 11.0 }, vec![LEADER], DiskFault::FlippedBits);
        }
        Scenario::PublisherFaults => builder.add_publisher_faults(),
        Scenario::OperatorFaults => builder.add_operator_faults(pair),
        Scenario::Combined => {
            builder.add_publisher_faults();
            builder.add_operator_faults(pair);
        }
        Scenario::TwoLiars => builder.add_random_lie(span, pair),
        Scenario::FalseAdvice => {
            let lie = choose_one(builder.rng, &Lie::FALSE_ADVICE);
            builder.add_lie(Span { start: 0.0, end: 10.0 }, pair, lie);
        }
        Scenario::Suspension => {
            // Mostly honest operators, which readers must then query although they are suspended.
            let suspended =
                choose_one(builder.rng, &[pair, &operators[1..3], &others[..1], &others[..2], &others[..2]]);
            builder.add_fault(Span { start: 0.1, end: 13.0 }, Fault::Suspend(suspended.into()));
            builder.step = Some(Step::Suspension);
            match builder.rng.random_range(0..3) {
                0 => builder.add_random_lie(span, pair),
                1 => builder.add_process_fault(builder.list_nodes(pair)),
                _ => builder.add_operator_faults(pair),
            }
        }
        Scenario::LostHandshakes => {
            builder.add_faults(span, builder.list_nodes(pair), Fault::Kill);
            builder.add_fault(span, Fault::LoseHandshakes(others[0]));
        }
        Scenario::LiarsAndLag => {
            let span = Span { start: 0.0, end: 14.0 };
            builder.add_lie(span, pair, Lie::FalseRanges);
            builder.add_lags(span, others, 0.0..8.0);
        }
        Scenario::Lag => {
            builder.add_lags(Span { start: 0.0, end: 34.0 }, operators, 1.0..20.0);
            // While two operators are unreachable, clients may choose newer versions than all seven serve.
            for &operator in pair {
                builder.add_fault(Span { start: 20.0, end: 27.0 }, Fault::BlockClients(operator));
            }
        }
        Scenario::IsolatedMirrors => {
            for mirror in list_mirrors(operators) {
                let end = builder.rng.random_range(1.0..20.0);
                builder.add_partition(Span { start: 0.0, end }, &[mirror], &list_stateful_nodes());
            }
        }
        Scenario::PoisonedVersions => {
            builder.add_lie(span, pair, Lie::PoisonedCatchUp);
            let mirror_count = builder.rng.random_range(1..=4);
            builder.add_partition(span, &list_mirrors(&others[..mirror_count]), &list_publishers());
        }
        Scenario::PublishersDown => {
            let nodes = [list_publishers(), builder.list_nodes(pair)].concat();
            builder.add_faults(Span { start: 0.0, end: 38.0 }, nodes, Fault::Kill);
            builder.add_fault(span, Fault::Kill(NodeId::Mirror(others[0])));
        }
        Scenario::PublisherDisksLost => {
            let fault = choose_one(builder.rng, &LOST_DISK_FAULTS);
            builder.add_disk_faults(span, list_publishers(), fault);
            builder.add_operator_faults(pair);
        }
        Scenario::SupersededVersions => {
            let (before_loss, after_loss) = (Span { start: span.start, end: 3.5 }, Span { start: 3.0, end: 20.0 });
            builder.add_partition(
                before_loss,
                &list_mirrors(others),
                &[list_publishers(), list_mirrors(pair)].concat(),
            );
            builder.add_partition(after_loss, &list_mirrors(pair), &list_stateful_nodes());
            builder.add_disk_faults(Span { end: 12.0, ..after_loss }, list_publishers(), DiskFault::Empty);
            if builder.rng.random() {
                builder.add_fault(Span { start: 16.0, end: 16.0 }, Fault::OverrideRecovery);
            }
        }
        Scenario::DiskFaults => {
            use DiskFault::*;
            for node in [NodeId::Mirror(pair[0]), choose_one(builder.rng, &list_publishers())] {
                let fault =
                    choose_one(builder.rng, &[Old, Empty, Full, FlippedBits, CrashDuringInstall, CrashDuringInstall]);
                builder.add_disk_faults(span, vec![node], fault);
            }
        }
        Scenario::ReplicaLoss => {
            for &operator in operators {
                let scan_servers = builder.list_scan_servers(&[operator]);
                let node = choose_one(builder.rng, &scan_servers);
                builder.add_process_fault(vec![node]);
            }
        }
        Scenario::MatrixBitFlip => {
            for &operator in pair {
                let seed = builder.rng.random();
                builder.add_fault(span, Fault::FlipMatrixBit { node: NodeId::Scan(operator, 0), seed });
            }
        }
        Scenario::ClockSteps => {
            for node in [list_publishers(), builder.list_nodes(pair)].concat() {
                let (span, offset_seconds) =
                    (builder.choose_span(), choose_one(builder.rng, &[-3600, -45, 45, 86_400]));
                builder.add_fault(span, Fault::StepClock { node, offset_seconds });
            }
        }
        Scenario::LongPause => {
            let nodes = [vec![LEADER, NodeId::Mirror(pair[0])], builder.list_scan_servers(&pair[1..])].concat();
            builder.add_faults(Span { start: span.start, ..LONG_SPAN }, nodes, Fault::Pause);
        }
        _ => unreachable!("{scenario:?} is not tolerated"),
    }
}

fn add_excessive_faults(builder: &mut Builder, scenario: Scenario, operators: &[OperatorId], span: Span) {
    let (pair, others) = operators.split_at(2);
    let many = &operators[..builder.rng.random_range(3..=operators.len())];
    let outage = Span { start: span.start, end: span.start + 1.0 };
    match scenario {
        Scenario::AllKilled => {
            let create_fault = choose_one(builder.rng, &[Fault::Kill, Fault::PowerLoss]);
            builder.add_faults(outage, [list_publishers(), builder.list_nodes(operators)].concat(), create_fault);
        }
        Scenario::AllKilledDisksLost => {
            builder.add_disk_faults(outage, [list_publishers(), list_mirrors(pair)].concat(), DiskFault::Empty);
            builder.add_faults(
                outage,
                [builder.list_scan_servers(pair), builder.list_nodes(others)].concat(),
                Fault::PowerLoss,
            );
        }
        Scenario::Overload => {
            let seed = builder.rng.random();
            builder.add_fault(Span { start: 0.0, end: OVERLOAD_SECONDS }, Fault::FlashCrowd { seed });
        }
        Scenario::AllPaused => {
            let start = MAX_SCAN_PAUSE_SECONDS - choose_one(builder.rng, &[0.5, MAX_SCAN_PAUSE_SECONDS]);
            let span = Span { start, end: MAX_SCAN_PAUSE_SECONDS };
            builder.add_faults(span, builder.list_scan_servers(operators), Fault::Pause);
        }
        Scenario::ManyLiars => builder.add_random_lie(span, many),
        Scenario::ManyFaults => {
            builder.add_publisher_faults();
            for &operator in many {
                builder.add_benign_operator_fault(operator);
            }
        }
        Scenario::PoisonedSnapshot => {
            let (span, mirror) = (Span { start: 0.0, end: 12.0 }, NodeId::Mirror(others[0]));
            builder.add_lie(span, pair, Lie::PoisonedCatchUp);
            builder.add_partition(span, &[mirror], &list_publishers());
            // The honest peers are slower, so the liars are asked first.
            let effect = Effect::Delay(Duration::from_millis(200));
            builder.add_fault(span, Fault::Link { sources: list_mirrors(others), targets: vec![mirror], effect });
            builder.add_disk_faults(outage, vec![mirror], DiskFault::Empty);
        }
        Scenario::ExpiredLeases => {
            let operator_count = builder.rng.random_range(5..=operators.len());
            let scan_servers = builder.list_scan_servers(&operators[..operator_count]);
            builder.add_partition(LONG_SPAN, &scan_servers, &list_mirrors(operators));
            let span = Span { start: span.end, ..LONG_SPAN };
            builder.add_faults(span, scan_servers, |node| Fault::StepClock { node, offset_seconds: -120 });
        }
        Scenario::StaleQuorum => {
            builder.add_lie(LONG_SPAN, pair, Lie::FalseReceipts);
            builder.add_partition(LONG_SPAN, &list_mirrors(&others[..2]), &list_stateful_nodes());
            let scan_servers = builder.list_scan_servers(&others[2..3]);
            builder.add_partition(LONG_SPAN, &scan_servers, &list_mirrors(operators));
            builder.add_faults(Span { start: span.start, end: span.start + 61.0 }, scan_servers, Fault::Pause);
        }
        _ => unreachable!("{scenario:?} is tolerated"),
    }
}
