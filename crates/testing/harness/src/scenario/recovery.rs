//! Episodes in which several nodes return with old or empty disks.

use std::time::Duration;

use rand::RngExt;
use tpir_pir::OperatorId;

use super::builder::{Builder, LOST_DISK_FAULTS, Span, list_mirrors, list_publishers, list_stateful_nodes};
use crate::cluster::network::Effect;
use crate::fault::{DiskFault, Fault, LEADER, NodeId};
use crate::liar::Lie;
use crate::random::choose_one;

/// The time from the start of an episode by which service must have resumed, while two operators are still down.
pub const RECOVERY_DEADLINE: Duration = Duration::from_secs(16);
const SLOW_LINK_BYTES_PER_SECOND: [u32; 2] = [2_000, 20_000];
const PAIR_OUTAGE: Span = Span { start: 0.0, end: 26.0 };

/// Five operators hold a version that is over 60 s old, and something reachable knows better: the publishers, a mirror,
/// a high-water mark, the copy of one, or a scan server.
pub fn add_restored_quorum(builder: &mut Builder, operators: &[OperatorId]) {
    const RESTORE_SECONDS: f64 = 70.0;
    let (pair, others) = operators.split_at(2);
    let (before, after) = (Span { start: 0.0, end: RESTORE_SECONDS }, Span { start: RESTORE_SECONDS - 2.0, end: 82.0 });
    let (restored, intact) = others.split_at(builder.rng.random_range(3..=others.len()));
    let fault =
        choose_one(builder.rng, &[DiskFault::Old, DiskFault::OldMachine, DiskFault::OldBlocks, DiskFault::OldBlocks]);
    let restarts_scan_servers = builder.rng.random();
    builder.add_faults(before, builder.list_nodes(pair), Fault::Kill);
    builder.add_disk_faults(before, list_mirrors(restored), fault);
    if restarts_scan_servers {
        builder.add_faults(
            Span { end: RESTORE_SECONDS + 0.5, ..after },
            builder.list_scan_servers(restored),
            Fault::Kill,
        );
    }
    if fault == DiskFault::OldMachine && !intact.is_empty() && builder.rng.random() {
        builder.add_disk_faults(before, list_publishers(), fault);
        return builder.add_faults(after, list_mirrors(intact), Fault::Pause);
    }
    let has_local_evidence = fault != DiskFault::OldBlocks || !restarts_scan_servers;
    if has_local_evidence && builder.rng.random() {
        builder.add_partition(after, &list_mirrors(intact), &list_stateful_nodes());
        return builder.add_faults(after, list_publishers(), Fault::Kill);
    }
    // On slow links the five agree with each other long before they have caught up.
    let (sources, targets) =
        ([list_publishers(), list_mirrors(intact)].concat(), list_mirrors(&[pair, restored].concat()));
    let effect = Effect::Throttle(choose_one(builder.rng, &SLOW_LINK_BYTES_PER_SECOND));
    builder.add_fault(after, Fault::Link { sources, targets, effect });
    match builder.rng.random_range(0..3) {
        0 if !intact.is_empty() => builder.add_faults(after, list_publishers(), Fault::Kill),
        1 if !intact.is_empty() => builder.add_disk_faults(after, list_publishers(), DiskFault::EmptyMachine),
        _ => {}
    }
}

/// Either a majority of the publishers keeps its disks, or three mirrors do, one of which has every acknowledged edit.
pub fn add_old_disks(builder: &mut Builder, operators: &[OperatorId]) {
    let end = builder.rng.random_range(4.0..10.0);
    let publishers = &list_publishers()[..choose_one(builder.rng, &[0, 1, 2, 3, 3])];
    let mirror_count = builder.rng.random_range(3..=if publishers.len() > 1 { 4 } else { operators.len() });
    // A version that only lost disks have received would, rightly, make the leader wait for the owner.
    let mirrors = list_mirrors(operators);
    builder.add_partition(Span { start: end - 1.5, end: end + 0.5 }, &list_publishers(), &mirrors);
    for &node in publishers.iter().chain(&mirrors[..mirror_count]) {
        let fault = choose_one(builder.rng, &LOST_DISK_FAULTS);
        let span = match fault {
            DiskFault::Old | DiskFault::OldMachine | DiskFault::OldBlocks => {
                Span { start: builder.rng.random_range(0.0..2.0), end }
            }
            _ => Span { start: end, end: end + 2.0 },
        };
        builder.add_disk_faults(span, vec![node], fault);
    }
}

pub fn add_third_operator_loss(builder: &mut Builder, operators: &[OperatorId]) {
    let (pair, others) = operators.split_at(2);
    builder.add_faults(PAIR_OUTAGE, builder.list_nodes(pair), Fault::Kill);
    let fault = choose_one(builder.rng, &LOST_DISK_FAULTS);
    builder.add_disk_faults(Span { start: 2.0, end: 4.0 }, vec![NodeId::Mirror(others[0])], fault);
    builder.add_faults(Span { start: 3.0, end: 5.0 }, builder.list_scan_servers(&others[..1]), Fault::Kill);
    let publishers = if builder.rng.random() { vec![LEADER] } else { list_publishers() };
    builder.add_faults(Span { start: 2.0, end: 5.0 }, publishers, Fault::Kill);
}

pub fn add_withheld_version(builder: &mut Builder, operators: &[OperatorId]) {
    let (pair, others) = operators.split_at(2);
    builder.add_lie(PAIR_OUTAGE, pair, Lie::PoisonedCatchUp);
    pair.iter().for_each(|&operator| builder.add_fault(PAIR_OUTAGE, Fault::BlockClients(operator)));
    builder.add_partition(PAIR_OUTAGE, &list_mirrors(others), &list_publishers());
    builder.add_faults(Span { start: 2.0, end: 3.0 }, builder.list_nodes(&others[..1]), Fault::Kill);
}

/// The override fails unless the leader is still waiting for the two operators.
pub fn add_forced_recovery(builder: &mut Builder, operators: &[OperatorId]) {
    builder.add_faults(PAIR_OUTAGE, builder.list_nodes(&operators[..2]), Fault::Kill);
    let fault = choose_one(builder.rng, &LOST_DISK_FAULTS);
    builder.add_disk_faults(Span { start: 0.0, end: 4.0 }, list_publishers(), fault);
    let seconds = RECOVERY_DEADLINE.as_secs_f64();
    builder.add_fault(Span { start: seconds, end: seconds }, Fault::OverrideRecovery);
}

pub fn add_second_table(builder: &mut Builder) {
    let span = Span { start: 0.0, end: 8.0 };
    builder.add_disk_faults(span, vec![LEADER], DiskFault::SecondTable);
    if builder.rng.random() {
        builder.add_disk_faults(span, list_publishers()[1..].into(), DiskFault::EmptyMachine);
    }
}

pub fn add_earlier_group(builder: &mut Builder) {
    let (returning, end) = (choose_one(builder.rng, &list_publishers()), builder.rng.random_range(10.0..16.0));
    let others = list_publishers().into_iter().filter(|&node| node != returning).collect();
    builder.add_disk_faults(Span { start: 0.0, end: 0.0 }, others, DiskFault::Empty);
    builder.add_disk_faults(Span { start: 0.0, end }, vec![returning], DiskFault::EarlierGroup);
}

pub fn add_duplicate_index(builder: &mut Builder) {
    let follower = choose_one(builder.rng, &list_publishers()[1..]);
    builder.add_disk_faults(Span { start: 0.0, end: 12.0 }, vec![follower], DiskFault::LeaderIndex);
}

/// The other replicas stop in turn, so that the one that had the foreign file may lead.
pub fn add_foreign_history(builder: &mut Builder) {
    builder.add_disk_faults(Span { start: 0.0, end: 0.0 }, vec![NodeId::Publisher(1)], DiskFault::ForeignHistory);
    builder.add_fault(Span { start: 12.0, end: 16.0 }, Fault::Kill(LEADER));
    builder.add_fault(Span { start: 20.0, end: 24.0 }, Fault::Kill(NodeId::Publisher(2)));
}

pub fn add_torn_writes(builder: &mut Builder, operators: &[OperatorId]) {
    let (span, seed) = (builder.choose_span(), builder.rng.random());
    let span = Span { end: span.start + 1.0, ..span };
    builder.add_faults(span, list_stateful_nodes(), |node| Fault::TornWrites { node, seed });
    builder.add_faults(span, builder.list_scan_servers(operators), Fault::Kill);
}
