"""What each scenario does, and when. All times are seconds from the start of the load."""

import random
from collections.abc import Callable
from dataclasses import dataclass
from typing import Literal

import targets
from targets import Target
from timeline import PEAK_SEARCH_FACTORS, Timeline
from topology import Node, Topology

PAUSE_SECONDS, PAUSE_PERIOD_SECONDS = 2, 100
FAILING_OPERATOR_IDS = (3, 6)
IDLE_SHARE_OF_PEAK, SURGE_FACTOR = 50 / 15_000, 3


@dataclass(frozen=True)
class Action:
    second: float
    node: Node
    # `terminate` sends SIGTERM. Each action of a node waits for the previous one, and `start` for readiness.
    kind: Literal["pause", "resume", "kill", "terminate", "start"]


ActionPlanner = Callable[[Topology, Timeline], list[Action]]


@dataclass(frozen=True)
class Scenario:
    description: str
    event_seconds: int
    target: Target
    plan_actions: ActionPlanner = lambda topology, timeline: []
    # The rate in a given second, as a multiple of the peak.
    get_rate_factor: Callable[[Timeline, int], float] = lambda timeline, second: 1
    corrupt_share: float = 0
    # The file that the first host imports when the event starts.
    import_name: Literal["release", "growth"] | None = None
    # The fault that the hosts' provider must apply to the hosts of role `fault-target` during the event.
    host_fault: Literal["partition", "power-loss"] | None = None
    # The fraction of the relays that the generators use.
    relay_share: float = 1
    is_control: bool = False


def plan_pauses(has_relays: bool) -> ActionPlanner:
    def plan_actions(topology: Topology, timeline: Timeline) -> list[Action]:
        actions, rng = [], random.Random(1)
        for node in topology.nodes:
            for period_start in range(timeline.event_start, timeline.event_end, PAUSE_PERIOD_SECONDS):
                second = period_start + rng.uniform(0, PAUSE_PERIOD_SECONDS - PAUSE_SECONDS)
                if second < timeline.event_end and (has_relays or node.role != "relay"):
                    actions += [Action(second, node, "pause"), Action(second + PAUSE_SECONDS, node, "resume")]
        return actions

    return plan_actions


def plan_outage(select_nodes: Callable[[Topology], list[Node]], is_pause: bool = False) -> ActionPlanner:
    def plan_actions(topology: Topology, timeline: Timeline) -> list[Action]:
        nodes = select_nodes(topology)
        actions = [Action(timeline.event_start, node, "pause" if is_pause else "kill") for node in nodes]
        return actions + [Action(timeline.event_end, node, "resume" if is_pause else "start") for node in nodes]

    return plan_actions


def select_failing_operators(topology: Topology) -> list[Node]:
    return [node for node in topology.nodes if node.operator_id in FAILING_OPERATOR_IDS]


def plan_rolling_restart(topology: Topology, timeline: Timeline) -> list[Action]:
    """Each role restarts its nodes one at a time. The operators restart their scan servers at the same times."""
    actions = []
    for node in topology.nodes:
        slot_count = 1 + max(other.index for other in topology.list_nodes(node.role))
        second = timeline.event_start + node.index * timeline.event_seconds / slot_count
        actions += [Action(second, node, "terminate"), Action(second, node, "start")]
    return actions


def plan_scan_start(topology: Topology, timeline: Timeline) -> list[Action]:
    last_index = topology.size.shard_count * topology.size.replica_count - 1
    nodes = [node for node in topology.list_nodes("scan") if node.index == last_index]
    actions = [Action(timeline.event_start, node, "kill") for node in nodes]
    return actions + [Action(timeline.event_start, node, "start") for node in nodes]


def plan_third_of_replicas(topology: Topology, timeline: Timeline) -> list[Action]:
    kept_count = max(1, topology.size.replica_count // 3) * topology.size.shard_count
    nodes = [node for node in topology.list_nodes("scan") if node.index >= kept_count]
    return [Action(0, node, "kill") for node in nodes] + [Action(timeline.end, node, "start") for node in nodes]


def get_surge_factor(timeline: Timeline, second: int) -> float:
    return IDLE_SHARE_OF_PEAK if second < timeline.event_start else SURGE_FACTOR if second < timeline.event_end else 1


def get_search_factor(timeline: Timeline, second: int) -> float:
    stages = zip(timeline.list_search_stages(), PEAK_SEARCH_FACTORS)
    return next((factor for stage, factor in stages if second in stage), PEAK_SEARCH_FACTORS[0])


SCENARIOS = {
    "steady": Scenario("The peak rate without a fault", 600, targets.check_steady),
    "control": Scenario("The readers' traffic without a scan", 30, targets.check_steady, is_control=True),
    "peak-search": Scenario("Rising rates", 120, targets.find_peak, get_rate_factor=get_search_factor),
    "peak-search-third": Scenario(
        "A third of those rates, replicas and relays",
        120,
        targets.find_peak,
        plan_third_of_replicas,
        lambda timeline, second: get_search_factor(timeline, second) / 3,
        relay_share=1 / 3,
    ),
    "pauses": Scenario(
        "Each node but the relays pauses for 2 s, 2% of the time", 100, targets.check_unaffected, plan_pauses(False)
    ),
    "pauses-with-relays": Scenario("The relays pause too", 100, targets.check_other_relays, plan_pauses(True)),
    "silent-hosts": Scenario(
        "One host of every operator is cut off", 30, targets.check_host_failure, host_fault="partition"
    ),
    "power-loss": Scenario(
        "One host of every operator loses power", 30, targets.check_host_failure, host_fault="power-loss"
    ),
    "operators-down": Scenario(
        "Two operators' nodes are killed", 20, targets.check_quick_recovery, plan_outage(select_failing_operators)
    ),
    "operators-paused": Scenario(
        "Two operators' nodes pause", 20, targets.check_quick_recovery, plan_outage(select_failing_operators, True)
    ),
    "liars": Scenario("Two operators lie in every answer", 20, targets.check_quick_recovery, corrupt_share=1),
    "rare-liars": Scenario("Two operators lie in 1% of answers", 20, targets.check_quick_recovery, corrupt_share=0.01),
    "relay-dies": Scenario(
        "One relay is killed",
        20,
        targets.check_other_relays,
        plan_outage(lambda topology: topology.list_nodes("relay")[:1]),
    ),
    "relay-pauses": Scenario(
        "One relay pauses",
        20,
        targets.check_other_relays,
        plan_outage(lambda topology: topology.list_nodes("relay")[:1], True),
    ),
    "rolling-restart": Scenario("Every node restarts", 120, targets.check_other_relays, plan_rolling_restart),
    "scan-start": Scenario(
        "A scan server of every operator is killed and started", 20, targets.check_scan_start, plan_scan_start
    ),
    "surge": Scenario(
        "From idle to three times the peak, then the peak", 15, targets.check_surge, get_rate_factor=get_surge_factor
    ),
    "surge-third": Scenario(
        "The same on a third of the replicas and relays, whose peak --rate gives",
        15,
        targets.check_surge,
        plan_third_of_replicas,
        get_surge_factor,
        relay_share=1 / 3,
    ),
    "relays-dead": Scenario(
        "Every relay is killed", 15, targets.check_fallback, plan_outage(lambda topology: topology.list_nodes("relay"))
    ),
    "release": Scenario("An import changes 20% of the records", 600, targets.check_import, import_name="release"),
    "growth": Scenario("An import adds 10%, and a relayout follows", 480, targets.check_import, import_name="growth"),
}
