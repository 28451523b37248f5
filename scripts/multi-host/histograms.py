"""Latency histograms for each second. A history is too large to fetch, so each generator reduces its own."""

import itertools
import json
import math
import operator
from collections import Counter, defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

# Every target is a bucket's upper bound, so rounding up never changes a verdict.
BUCKET_WIDTHS_MS = {20: 1, 500: 5, 2000: 50, math.inf: 250}
# From a lookup's scheduled time to its start, its first relayed query, the last reply, and its end.
PHASES = ("start delay", "connection, view and sealing", "query", "decoding")


@dataclass
class Tally:
    """The lookups that were scheduled in some interval. A histogram maps a bucket's upper bound in ms to a count."""

    answers: Counter[int] = field(default_factory=Counter)
    # Without the timeouts.
    refusals: Counter[int] = field(default_factory=Counter)
    start_delays: Counter[int] = field(default_factory=Counter)
    counts: Counter[str] = field(default_factory=Counter)

    @property
    def miss_count(self) -> int:
        return self.refusals.total() + self.counts["timeouts"]

    @property
    def lookup_count(self) -> int:
        return self.answers.total() + self.miss_count

    def compute_latency_ms(self, quantile: float) -> float:
        """A refusal or timeout counts as infinitely slow."""
        return compute_quantile(self.answers, quantile, self.miss_count)

    def to_json(self) -> dict[str, Any]:
        return {name: dict(counter) for name, counter in vars(self).items()}

    @staticmethod
    def from_json(fields: dict[str, Any]) -> "Tally":
        names = ("answers", "refusals", "start_delays")
        histograms = {name: Counter({int(bound): count for bound, count in fields[name].items()}) for name in names}
        return Tally(**histograms, counts=Counter(fields["counts"]))


def merge_tallies(tallies: Iterable[Tally]) -> Tally:
    merged = Tally()
    for tally in tallies:
        for name, counter in vars(tally).items():
            getattr(merged, name).update(counter)
    return merged


def compute_quantile(histogram: Counter[int], quantile: float, infinite_count: int = 0) -> float:
    """Returns the nearest-rank quantile, or 0 without samples."""
    remaining_count = math.ceil(round(quantile * (histogram.total() + infinite_count), 6))
    if remaining_count == 0:
        return 0
    for bound in sorted(histogram):
        remaining_count -= histogram[bound]
        if remaining_count <= 0:
            return bound
    return math.inf


def find_bucket(duration_us: int) -> int:
    width_ms = next(width_ms for limit_ms, width_ms in BUCKET_WIDTHS_MS.items() if duration_us <= limit_ms * 1000)
    return math.ceil(duration_us / 1000 / width_ms) * width_ms


def summarize_phases(path: Path, seconds: range) -> dict[int, list[int]]:
    """Maps each latency bucket to its number of relayed answers in `seconds`, and their total us in each of `PHASES`."""
    totals: dict[int, list[int]] = defaultdict(lambda: [0] * (1 + len(PHASES)))
    with path.open() as history:
        for entry in map(json.loads, history):
            lookup = entry.get("lookup", {})
            queries = lookup.get("relayed_queries")
            if queries and "answered" in lookup["outcome"] and lookup["scheduled_us"] // 10**6 in seconds:
                times = [lookup["scheduled_us"], lookup["started_us"], *queries.values(), lookup["finished_us"]]
                durations = [end - start for start, end in itertools.pairwise(times)]
                bucket = totals[find_bucket(max(0, sum(durations)))]
                bucket[:] = map(operator.add, bucket, [1, *durations])
    return totals


def reduce_history(path: Path) -> dict[int, Tally]:
    """Reads a history of `tpir bench`, and returns a tally for each second."""
    tallies: dict[int, Tally] = defaultdict(Tally)
    with path.open() as history:
        for entry in map(json.loads, history):
            if usage := entry.get("usage"):
                tallies[usage["start_us"] // 10**6].counts["direct_queries"] += usage["direct_query_count"]
            elif lookup := entry.get("lookup"):
                scheduled_us, refusal = lookup["scheduled_us"], lookup["outcome"].get("refused")
                tally = tallies[scheduled_us // 10**6]
                tally.start_delays[find_bucket(max(0, lookup["started_us"] - scheduled_us))] += 1
                tally.counts["attempts"] += lookup["attempt_count"]
                if refusal and refusal["reason"] == "timed_out":
                    tally.counts["timeouts"] += 1
                else:
                    histogram = tally.refusals if refusal else tally.answers
                    histogram[find_bucket(max(0, lookup["finished_us"] - scheduled_us))] += 1
    return tallies
