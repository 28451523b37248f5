//! The random building blocks of episodes. No node gets two process or disk faults in one episode.

use std::ops::Range;
use std::time::Duration;

use clap::ValueEnum;
use rand::RngExt;
use rand::seq::SliceRandom;
use tpir_pir::OperatorId;

use crate::cluster::network::Effect;
use crate::cluster::{PUBLISHER_COUNT, Shape};
use crate::fault::{DiskFault, Fault, LEADER, NodeId};
use crate::liar::Lie;
use crate::random::{SeededRng, choose_one};
use crate::step::Step;
use crate::timed_fault::TimedFault;

pub const LOST_DISK_FAULTS: [DiskFault; 5] =
    [DiskFault::Old, DiskFault::OldMachine, DiskFault::OldBlocks, DiskFault::Empty, DiskFault::EmptyMachine];

/// Seconds from the start of the episode.
#[derive(Clone, Copy)]
pub struct Span {
    pub start: f64,
    pub end: f64,
}

pub struct Builder<'a> {
    pub shape: Shape,
    pub rng: &'a mut SeededRng,
    pub faults: Vec<TimedFault>,
    /// Applies to the faults that are added next.
    pub step: Option<Step>,
}

pub fn list_publishers() -> Vec<NodeId> {
    (0..PUBLISHER_COUNT).map(NodeId::Publisher).collect()
}

pub fn list_mirrors(operators: &[OperatorId]) -> Vec<NodeId> {
    operators.iter().copied().map(NodeId::Mirror).collect()
}

pub fn list_stateful_nodes() -> Vec<NodeId> {
    list_publishers().into_iter().chain(OperatorId::all().map(NodeId::Mirror)).collect()
}

impl Builder<'_> {
    pub fn shuffle_operators(&mut self) -> Vec<OperatorId> {
        let mut operators: Vec<_> = OperatorId::all().collect();
        operators.shuffle(self.rng);
        operators
    }

    pub fn choose_span(&mut self) -> Span {
        let start = self.rng.random_range(0.0..2.0);
        Span { start, end: start + self.rng.random_range(2.0..11.0) }
    }

    pub fn list_scan_servers(&self, operators: &[OperatorId]) -> Vec<NodeId> {
        let indices = 0..self.shape.shard_count * self.shape.replica_count;
        operators.iter().flat_map(|&operator| indices.clone().map(move |index| NodeId::Scan(operator, index))).collect()
    }

    pub fn list_nodes(&self, operators: &[OperatorId]) -> Vec<NodeId> {
        [list_mirrors(operators), self.list_scan_servers(operators)].concat()
    }

    pub fn add_fault(&mut self, span: Span, fault: Fault) {
        let [delay, duration] =
            [span.start, span.end - span.start].map(|seconds| Duration::from_millis((seconds * 1e3) as u64));
        self.faults.push(TimedFault { step: self.step, delay, duration, fault });
    }

    pub fn add_faults(&mut self, span: Span, nodes: Vec<NodeId>, create_fault: impl Fn(NodeId) -> Fault) {
        nodes.into_iter().for_each(|node| self.add_fault(span, create_fault(node)));
    }

    pub fn add_disk_faults(&mut self, span: Span, nodes: Vec<NodeId>, fault: DiskFault) {
        let seed = self.rng.random();
        self.add_faults(span, nodes, |node| Fault::Disk { node, fault, seed });
    }

    /// Blocks both directions between `left` and `right`.
    pub fn add_partition(&mut self, span: Span, left: &[NodeId], right: &[NodeId]) {
        for (sources, targets) in [(left, right), (right, left)] {
            self.add_fault(
                span,
                Fault::Link { sources: sources.into(), targets: targets.into(), effect: Effect::BlockBytes },
            );
        }
    }

    pub fn add_lags(&mut self, span: Span, operators: &[OperatorId], lag_seconds: Range<f64>) {
        for &operator in operators {
            let lag = Duration::from_secs_f64(self.rng.random_range(lag_seconds.clone()));
            self.add_fault(span, Fault::Lag(operator, lag));
        }
    }

    pub fn add_lie(&mut self, span: Span, coalition: &[OperatorId], lie: Lie) {
        for &operator in coalition {
            self.add_fault(span, Fault::Lie { operator, lie, coalition: coalition.into() });
        }
        if lie.sends_false_receipts() {
            // The claims are false only if the real mirrors receive nothing.
            let (sources, targets) = (list_mirrors(coalition), list_stateful_nodes());
            self.add_fault(span, Fault::Link { sources, targets, effect: Effect::BlockConnections });
        }
    }

    pub fn add_random_lie(&mut self, span: Span, coalition: &[OperatorId]) {
        let lie = choose_one(self.rng, Lie::value_variants());
        self.add_lie(span, coalition, lie);
    }

    /// Kills, terminates or pauses all of `nodes` together.
    pub fn add_process_fault(&mut self, nodes: Vec<NodeId>) {
        let span = self.choose_span();
        let create_fault =
            choose_one(self.rng, &[Fault::Kill, Fault::Kill, Fault::Terminate, Fault::Pause, Fault::Pause]);
        self.add_faults(span, nodes, create_fault);
    }

    /// Gives the leader a fault, and each follower one with probability 1/2.
    pub fn add_publisher_faults(&mut self) {
        for node in list_publishers() {
            if node != LEADER && self.rng.random() {
                continue;
            }
            match self.rng.random_range(0..7) {
                0..3 => self.add_process_fault(vec![node]),
                3 => self.add_link_fault(vec![node], list_publishers()),
                4 => self.add_link_fault(vec![node], list_stateful_nodes()),
                _ => self.add_random_disk_fault(node),
            }
        }
    }

    pub fn add_operator_faults(&mut self, operators: &[OperatorId]) {
        for &operator in operators {
            let span = self.choose_span();
            match self.rng.random_range(0..4) {
                0 => self.add_random_lie(span, &[operator]),
                1 => self.add_random_disk_fault(NodeId::Mirror(operator)),
                _ => self.add_benign_operator_fault(operator),
            }
        }
    }

    /// Adds a fault under which `operator` neither lies nor loses data.
    pub fn add_benign_operator_fault(&mut self, operator: OperatorId) {
        let (span, mirror, nodes) = (self.choose_span(), NodeId::Mirror(operator), self.list_nodes(&[operator]));
        match self.rng.random_range(0..6) {
            0 => self.add_process_fault(nodes),
            1 => nodes.into_iter().for_each(|node| self.add_process_fault(vec![node])),
            2 => self.add_link_fault(vec![mirror], list_publishers()),
            3 => self.add_link_fault(vec![mirror], list_stateful_nodes()),
            4 => self.add_link_fault(vec![mirror], nodes),
            _ => self.add_fault(span, Fault::BlockClients(operator)),
        }
    }

    fn add_random_disk_fault(&mut self, node: NodeId) {
        let [first, second] = [(); 2].map(|()| choose_one(self.rng, &LOST_DISK_FAULTS));
        let (span, fault) =
            (self.choose_span(), choose_one(self.rng, &[first, second, DiskFault::Full, DiskFault::FlippedBits]));
        self.add_disk_faults(span, vec![node], fault);
    }

    /// Adds a two-way partition, a one-way partition or a delay between `sources` and `targets`.
    pub fn add_link_fault(&mut self, mut sources: Vec<NodeId>, mut targets: Vec<NodeId>) {
        let span = self.choose_span();
        if self.rng.random() {
            std::mem::swap(&mut sources, &mut targets);
        }
        let effect = match self.rng.random_range(0..4) {
            0 => return self.add_partition(span, &sources, &targets),
            1 => Effect::BlockBytes,
            2 => Effect::BlockConnections,
            _ => Effect::Delay(Duration::from_millis(self.rng.random_range(50..2000))),
        };
        self.add_fault(span, Fault::Link { sources, targets, effect });
    }
}
