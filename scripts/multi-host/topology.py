"""The size of a run, and the hosts and nodes that follow from it. Every host computes the same ones."""

import dataclasses
import tomllib
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Literal

OPERATOR_IDS = range(1, 8)
PUBLISHER_COUNT = 3
# The mirrors of these operators are on the host that fails, so that the failure also covers a mirror.
OPERATORS_WITH_FAILING_MIRROR = (1, 2)
PUBLISHER_PORT, MIRROR_PORT, RELAY_PORT, CONTROL_PORT, FIRST_SCAN_PORT = 7700, 7701, 7702, 7703, 7710
METRICS_PORT_OFFSET = 2000

HostRole = Literal["owner", "operator", "fault-target", "relay", "generator"]
NodeRole = Literal["publisher", "mirror", "scan", "relay"]


class StepError(Exception):
    """A step cannot continue. The message is the whole report."""


@dataclass(frozen=True)
class Size:
    """The content of a file in `sizes/`."""

    record_count: int
    record_bytes: int
    peak_rate: float
    hosts_per_operator: int
    shard_count: int
    replica_count: int
    relay_count: int
    generator_count: int
    spare_generator_count: int
    cores_per_host: dict[str, int]
    max_key_count: int = 100_000
    # For each node role, the tables that are added to its config.toml.
    settings: dict[str, dict[str, Any]] = dataclasses.field(default_factory=dict)

    def __post_init__(self) -> None:
        if not 1 <= self.hosts_per_operator <= self.shard_count * self.replica_count:
            raise StepError(f"hosts_per_operator {self.hosts_per_operator} must be from 1 to the scan server count")
        if not 0 <= self.spare_generator_count < self.generator_count:
            raise StepError(f"spare_generator_count {self.spare_generator_count} must be below generator_count")


@dataclass(frozen=True)
class Node:
    name: str
    role: NodeRole
    host_index: int
    port: int
    # The node's index among those of its role, for a scan server within its operator.
    index: int
    operator_id: int | None = None

    @property
    def metrics_port(self) -> int:
        return self.port + METRICS_PORT_OFFSET


def load_size(path: Path) -> Size:
    try:
        return Size(**tomllib.loads(path.read_text()))
    except (TypeError, tomllib.TOMLDecodeError) as error:
        raise StepError(f"{path} is not a size file: {error}") from error


class Topology:
    """Hosts of one role are consecutive. The last host of each operator has the role `fault-target`."""

    def __init__(self, size: Size) -> None:
        self.size = size
        self.host_counts: dict[HostRole, int] = {
            "owner": PUBLISHER_COUNT,
            "operator": len(OPERATOR_IDS) * (size.hosts_per_operator - 1),
            "fault-target": len(OPERATOR_IDS),
            "relay": size.relay_count,
            "generator": size.generator_count,
        }
        self.host_roles = [role for role, count in self.host_counts.items() for _ in range(count)]
        self.nodes = [Node(f"publisher-{i}", "publisher", i, PUBLISHER_PORT, i) for i in range(PUBLISHER_COUNT)]
        for operator_id in OPERATOR_IDS:
            self.nodes += self.create_operator_nodes(operator_id)
        for index, host_index in enumerate(self.list_hosts("relay")):
            self.nodes.append(Node(f"relay-{index}", "relay", host_index, RELAY_PORT, index))

    def create_operator_nodes(self, operator_id: int) -> list[Node]:
        size = self.size
        hosts = (self.list_hosts("operator") + self.list_hosts("fault-target"))[operator_id - 1 :: len(OPERATOR_IDS)]
        mirror_host = hosts[-1 if operator_id in OPERATORS_WITH_FAILING_MIRROR else 0]
        nodes = [Node(f"mirror-{operator_id}", "mirror", mirror_host, MIRROR_PORT, operator_id - 1, operator_id)]
        server_count = size.shard_count * size.replica_count
        for index in range(server_count):
            name = f"scan-{operator_id}-r{index // size.shard_count}-s{index % size.shard_count}"
            host_index = hosts[index * len(hosts) // server_count]
            nodes.append(Node(name, "scan", host_index, FIRST_SCAN_PORT + index, index, operator_id))
        return nodes

    def list_hosts(self, role: HostRole) -> list[int]:
        return [index for index, host_role in enumerate(self.host_roles) if host_role == role]

    def list_nodes(self, role: NodeRole) -> list[Node]:
        return [node for node in self.nodes if node.role == role]

    def get_core_count(self, role: HostRole) -> int:
        return self.size.cores_per_host["operator" if role == "fault-target" else role]
