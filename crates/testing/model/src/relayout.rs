//! One switch of layout, with three publisher replicas and seven operators.
//!
//! Raft is one log with one entry of interest, the switch, which a change of leader commits or drops. Nodes read the
//! leader's order at one moment and obey it at any later one. Liars claim every draft and serve nothing.

use stateright::{Model, Property};
use tpir_pir::{OPERATOR_COUNT, QUORUM_SIZE};
use tpir_replication::DraftReadiness;

use crate::checker::Check;

const APPLICABLE: &str = "every majority of the replicas can reach a committed switch";
const NO_OUTAGE: &str = "five honest operators can follow a committed switch without a snapshot";
const REPLICA_COUNT: usize = 3;

#[derive(Clone, Copy, Debug)]
struct Relayout {
    liar_count: usize,
    allows_missing_operators: bool,
    weakening: Option<Weakening>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Weakening {
    RestartLosesDraft,
    OnlyLeaderNeedsDraft,
    OrderIsObeyedBeforeCatchUp,
    LeaderDiscardsDraftWhenDeposed,
}

#[derive(Clone, Debug, PartialEq, Hash)]
struct State {
    /// Replica 0 leads first.
    replicas: [Node; REPLICA_COUNT],
    /// The honest ones.
    mirrors: Vec<Node>,
    switch: Switch,
    /// `None` between two sessions.
    order: Option<Order>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Node {
    has_draft: bool,
    has_switched: bool,
    received_order: Option<Order>,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Switch {
    NotProposed,
    Proposed,
    Committed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Order {
    Load,
    /// `is_after_switch` stands for the leader's head in the same reply.
    Discard {
        is_after_switch: bool,
    },
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Propose,
    Commit,
    EndSession,
    /// The replica's session begins once it has applied the log, from which an uncommitted switch is then gone.
    BeginSession(usize),
    Replica(usize, NodeAction),
    Mirror(usize, NodeAction),
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum NodeAction {
    ReceiveOrder,
    ObeyOrder,
    /// Appends the switch, or installs a snapshot.
    Switch,
    Restart,
}

impl Check for Relayout {}

impl Model for Relayout {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut replicas = [Node::default(); REPLICA_COUNT];
        replicas[0].has_draft = true;
        let mirrors = vec![Node::default(); OPERATOR_COUNT - self.liar_count];
        vec![State { replicas, mirrors, switch: Switch::NotProposed, order: Some(Order::Load) }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.extend([Action::Propose, Action::Commit, Action::EndSession]);
        actions.extend((0..REPLICA_COUNT).map(Action::BeginSession));
        for action in [NodeAction::ReceiveOrder, NodeAction::ObeyOrder, NodeAction::Switch, NodeAction::Restart] {
            actions.extend((0..REPLICA_COUNT).map(|index| Action::Replica(index, action)));
            actions.extend((0..state.mirrors.len()).map(|index| Action::Mirror(index, action)));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let (mut next, is_committed) = (state.clone(), state.switch == Switch::Committed);
        match action {
            Action::Propose
                if state.order == Some(Order::Load) && state.switch == Switch::NotProposed && self.is_ready(state) =>
            {
                next.switch = Switch::Proposed;
            }
            Action::Commit if state.switch == Switch::Proposed => next.switch = Switch::Committed,
            Action::EndSession => {
                next.order = None;
                next.replicas[0].has_draft &= !self.is_weakened(Weakening::LeaderDiscardsDraftWhenDeposed);
            }
            Action::BeginSession(index)
                if state.order.is_none() && state.replicas[index].has_switched == is_committed =>
            {
                next.switch = if is_committed { Switch::Committed } else { Switch::NotProposed };
                next.order = Some(Order::Discard { is_after_switch: is_committed });
            }
            Action::Replica(index, action) => {
                next.replicas[index] = self.apply_node_action(state, state.replicas[index], action)?
            }
            Action::Mirror(index, action) => {
                next.mirrors[index] = self.apply_node_action(state, state.mirrors[index], action)?
            }
            _ => return None,
        }
        next.mirrors.sort_unstable();
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        fn count_able_nodes(nodes: &[Node]) -> usize {
            nodes.iter().filter(|node| node.has_draft || node.has_switched).count()
        }
        vec![
            Property::<Self>::always(APPLICABLE, |_, state| {
                state.switch != Switch::Committed || 2 * count_able_nodes(&state.replicas) > REPLICA_COUNT
            }),
            Property::<Self>::always(NO_OUTAGE, |_, state| {
                state.switch != Switch::Committed || count_able_nodes(&state.mirrors) >= QUORUM_SIZE
            }),
            Property::<Self>::sometimes("every node switches", |_, state| {
                state.replicas.iter().chain(&state.mirrors).all(|node| node.has_switched)
            }),
        ]
    }
}

impl Relayout {
    fn is_weakened(&self, weakening: Weakening) -> bool {
        self.weakening == Some(weakening)
    }

    fn is_ready(&self, state: &State) -> bool {
        let operators = state.mirrors.iter().map(|mirror| mirror.has_draft);
        let is_replica_ready = |replica: &Node| replica.has_draft || self.is_weakened(Weakening::OnlyLeaderNeedsDraft);
        let readiness = DraftReadiness {
            operators: operators.chain(std::iter::repeat_n(true, self.liar_count)).collect(),
            other_replicas: state.replicas[1..].iter().map(is_replica_ready).collect(),
        };
        state.replicas[0].has_draft && readiness.allows_switch(self.allows_missing_operators)
    }

    fn apply_node_action(&self, state: &State, node: Node, action: NodeAction) -> Option<Node> {
        let has_any_replica_switched = state.replicas.iter().any(|replica| replica.has_switched);
        match (action, node.received_order) {
            _ if node.has_switched => None,
            (NodeAction::ReceiveOrder, _) => Some(Node { received_order: Some(state.order?), ..node }),
            (NodeAction::ObeyOrder, Some(Order::Load)) if state.replicas[0].has_draft => {
                Some(Node { has_draft: true, ..node })
            }
            (NodeAction::ObeyOrder, Some(Order::Discard { is_after_switch }))
                if !is_after_switch || self.is_weakened(Weakening::OrderIsObeyedBeforeCatchUp) =>
            {
                Some(Node { has_draft: false, ..node })
            }
            (NodeAction::Switch, _)
                if state.switch == Switch::Committed && (node.has_draft || has_any_replica_switched) =>
            {
                Some(Node { has_switched: true, ..Node::default() })
            }
            (NodeAction::Restart, _) => Some(Node {
                has_draft: node.has_draft && !self.is_weakened(Weakening::RestartLosesDraft),
                ..Node::default()
            }),
            _ => None,
        }
    }
}

const MODEL: Relayout = Relayout { liar_count: 2, allows_missing_operators: false, weakening: None };

#[test]
fn switch_survives_restarts_a_change_of_leader_and_two_liars() {
    MODEL.assert_holds();
}

#[test]
fn override_is_safe_only_without_liars() {
    let model = Relayout { allows_missing_operators: true, ..MODEL };
    Relayout { liar_count: 0, ..model }.assert_holds();
    model.assert_violates(NO_OUTAGE);
}

#[test]
fn every_rule_is_necessary() {
    use Weakening::*;
    for weakening in
        [RestartLosesDraft, OnlyLeaderNeedsDraft, OrderIsObeyedBeforeCatchUp, LeaderDiscardsDraftWhenDeposed]
    {
        Relayout { weakening: Some(weakening), ..MODEL }.assert_violates(APPLICABLE);
    }
}
