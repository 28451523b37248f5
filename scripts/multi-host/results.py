"""The results of one run of a scenario, merged from all hosts' journals."""

import gzip
import json
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field
from functools import cached_property
from pathlib import Path
from typing import Any

from histograms import Tally, compute_quantile, merge_tallies
from timeline import Timeline
from topology import Size, Topology

# The rule for excluding a generator. It reads no latency of a lookup; journal/multi-host-run.md has the reasons.
MAX_STOLEN_CORES = 0.5
MAX_START_DELAY_MS = 20


@dataclass(frozen=True)
class RunParameters:
    scenario: str
    start_at: int
    peak_rate: float
    event_seconds: int

    @property
    def name(self) -> str:
        return f"{self.start_at}-{self.scenario}"

    @property
    def timeline(self) -> Timeline:
        return Timeline(self.event_seconds)


@dataclass
class HostResult:
    """A host's journal: the contents of its entries by kind."""

    entries: dict[str, list[Any]] = field(default_factory=lambda: defaultdict(list))

    @cached_property
    def tallies(self) -> dict[int, Tally]:
        items = [item for load in self.entries["load"] for item in load["tallies"].items()]
        return {int(second): Tally.from_json(fields) for second, fields in items}

    def compute_mean_cores(self, role: str, seconds: range) -> float:
        samples = [sample for sample in self.entries["sample"] if sample["second"] in seconds]
        return float(sum(sample["cores"].get(role, 0) for sample in samples) / max(1, len(samples)))

    def find_exclusion_reason(self, seconds: range) -> str | None:
        if not self.entries["load"]:
            return "no result"
        if (stolen_cores := self.compute_mean_cores("stolen", seconds)) > MAX_STOLEN_CORES:
            return f"{stolen_cores:.2f} stolen cores"
        delays = merge_tallies(tally for second, tally in self.tallies.items() if second in seconds).start_delays
        delay_ms = compute_quantile(delays, 0.99)
        return f"start delay {delay_ms} ms" if delay_ms > MAX_START_DELAY_MS else None


class RunResult:
    def __init__(self, journals: Iterable[HostResult]) -> None:
        journals_by_index = {journal.entries["host"][0]["index"]: journal for journal in journals}
        header = next(iter(journals_by_index.values())).entries["host"][0]
        self.parameters, self.topology = RunParameters(**header["parameters"]), Topology(Size(**header["size"]))
        self.timeline = self.parameters.timeline
        self.hosts = [journals_by_index.get(index, HostResult()) for index in range(len(self.topology.host_roles))]
        self.generators = {index: self.hosts[index] for index in self.topology.list_hosts("generator")}

    def list_entries(self, kind: str) -> list[Any]:
        return [entry for host in self.hosts for entry in host.entries[kind]]

    def list_exclusions(self, seconds: range) -> dict[int, str]:
        reasons = {index: host.find_exclusion_reason(seconds) for index, host in self.generators.items()}
        return {index: reason for index, reason in reasons.items() if reason}


class Measurement:
    """The lookups of a run's generators, without those in `excluded_indices`."""

    def __init__(self, run: RunResult, excluded_indices: Iterable[int] = ()) -> None:
        self.run, self.timeline = run, run.timeline
        excluded = set(excluded_indices)
        generators = [host for index, host in run.generators.items() if index not in excluded and host.tallies]
        self.generator_count = len(generators)
        self.tallies = [
            merge_tallies(host.tallies.get(second, Tally()) for host in generators)
            for second in range(run.timeline.end)
        ]

    def merge_seconds(self, seconds: range) -> Tally:
        return merge_tallies(self.tallies[second] for second in seconds)

    def find_worst_second(self, seconds: range) -> tuple[float, int]:
        """Returns the highest p99 of one second in ms, and that second."""
        return max((self.tallies[second].compute_latency_ms(0.99), second) for second in seconds)


def load_runs(directory: Path) -> list[RunResult]:
    """Reads every journal below `directory`, and returns the runs in order of their start."""
    journals = defaultdict(list)
    for path in directory.rglob("*.jsonl.gz"):
        journal = HostResult()
        # A line without its end was cut short by a power loss.
        for line in gzip.decompress(path.read_bytes()).decode().split("\n")[:-1]:
            ((kind, content),) = json.loads(line).items()
            journal.entries[kind].append(content)
        if journal.entries["host"]:
            journals[path.name].append(journal)
    return [RunResult(journals[name]) for name in sorted(journals)]
