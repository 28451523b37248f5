"""Prints where the time goes: a lookup's phases, and each host's use of its cores."""

from collections import Counter, defaultdict
from collections.abc import Container

from histograms import PHASES, compute_quantile, merge_tallies
from results import RunResult

QUANTILE_RANGES = {"p25 to p75": (0.25, 0.75), "p85 to p95": (0.85, 0.95), "slowest 1%": (0.99, 1)}
SLOW_SECONDS = ("0.1", "0.15", "0.2")


def print_phases(run: RunResult, excluded_indices: Container[int]) -> None:
    """Prints the mean of each phase among the event's relayed answers whose latency is in each of `QUANTILE_RANGES`."""
    rows = defaultdict(list)
    for index, host in run.generators.items():
        for totals in host.entries["phases"] * (index not in excluded_indices):
            for bound, row in totals.items():
                rows[int(bound)].append(row)
    histogram = Counter({bound: sum(row[0] for row in bound_rows) for bound, bound_rows in rows.items()})
    for label, quantiles in QUANTILE_RANGES.items() if rows else ():
        low, high = (compute_quantile(histogram, quantile) for quantile in quantiles)
        count, *totals_us = map(sum, zip(*(row for bound in rows if low <= bound <= high for row in rows[bound])))
        phases = "; ".join(f"{phase} {total_us / count / 1000:.1f}" for phase, total_us in zip(PHASES, totals_us))
        print(f"  mean ms of {label} ({low} to {high} ms): {phases}")


def print_hosts(run: RunResult) -> None:
    """Prints each host's mean cores during the event, and how slow its queries or lookups were."""
    for index, (host, role) in enumerate(zip(run.hosts, run.topology.host_roles)):
        states = ("scan", "relay", "generator", "host", "kernel", "disk", "stolen")
        cores = {state: host.compute_mean_cores(state, run.timeline.event) for state in states}
        fields = [f"{state} {count:.2f}" for state, count in cores.items() if count >= 0.005]
        counters = sum(map(Counter, host.entries["counters"]), Counter[str]())
        for node_role in ("scan", "relay"):
            prefix = f"{node_role}:{node_role}_query_duration_seconds:"
            if count := counters[prefix + "+Inf"]:
                shares = [f"over {bound} s {1 - counters[prefix + bound] / count:.2%}" for bound in SLOW_SECONDS]
                fields += [f"{count} queries", *shares]
        if host.tallies:
            tally = merge_tallies(tally for second, tally in host.tallies.items() if second in run.timeline.event)
            fields += [f"p{percent} {tally.compute_latency_ms(percent / 100)} ms" for percent in (50, 99)]
        print(f"  host {index} ({role}): {', '.join(fields)}")
