"""Prints each run's figures and verdict, with all generators and with those that the exclusion rule keeps."""

from collections import Counter
from pathlib import Path

from breakdown import print_hosts, print_phases
from results import Measurement, RunResult, load_runs
from scenarios import SCENARIOS
from targets import Condition, find_peak
from topology import OPERATOR_IDS, StepError

MIN_SILENT_SECONDS = 3
PROCESS_ROLES = ("scan", "mirror", "relay", "control", "publisher", "generator")


def list_defects(run: RunResult) -> list[str]:
    """Returns the reasons why the run does not show what its scenario describes."""
    host_fault, defects = SCENARIOS[run.parameters.scenario].host_fault, []
    for index, (host, role) in enumerate(zip(run.hosts, run.topology.host_roles)):
        samples = host.entries["sample"]
        # A generator without a result is excluded instead.
        if role == "generator":
            continue
        defects += [f"host {index}: {error}" for error in host.entries["error"]]
        if role == "fault-target" and host_fault == "power-loss":
            if len(samples) not in run.timeline.measured:
                defects.append(f"host {index} did not lose power during the load")
        elif not host.entries["end"]:
            defects.append(f"host {index} has no complete journal")
        elif role == "fault-target" and host_fault == "partition":
            seconds = [sample["second"] for sample in samples if sample["is_cut_off"]]
            if len(seconds) < MIN_SILENT_SECONDS or seconds[0] not in run.timeline.measured:
                defects.append(f"host {index} was not cut off during the load")
    return defects


def list_conditions(measurement: Measurement) -> list[Condition]:
    """A wrong answer counts even at an excluded generator."""
    run, scenario = measurement.run, SCENARIOS[measurement.run.parameters.scenario]
    timeout_count = measurement.merge_seconds(run.timeline.measured).counts["timeouts"]
    conditions = [*scenario.target(measurement), Condition(timeout_count == 0, f"{timeout_count} timed out")]
    if not scenario.is_control:
        loads = run.list_entries("load")
        checked, unchecked, violations = (
            sum(load[name] for load in loads) for name in ("checked", "unchecked", "violations")
        )
        description = f"{violations} violations in {checked} checked answers, {unchecked} unchecked"
        conditions.append(Condition(violations == unchecked == 0, description))
    return conditions


def print_measurement(label: str, measurement: Measurement) -> str:
    """Returns the verdict: `met`, `missed`, or `inconclusive` if the generators offered less than the full rate."""
    size, seconds = measurement.run.topology.size, measurement.timeline.measured
    if not measurement.generator_count:
        print(f"  {label}: inconclusive, without a generator")
        return "inconclusive"
    tally, conditions = measurement.merge_seconds(seconds), list_conditions(measurement)
    verdict = "met" if all(condition.is_met for condition in conditions) else "missed"
    if measurement.generator_count < size.generator_count - size.spare_generator_count:
        verdict = "inconclusive"
    worst_ms, worst_second = measurement.find_worst_second(seconds)
    print(
        f"  {label} ({measurement.generator_count}): {verdict}; {tally.lookup_count / len(seconds):.0f}/s offered, "
        f"p50 {tally.compute_latency_ms(0.5)} ms, p99 {tally.compute_latency_ms(0.99)} ms, "
        f"{tally.refusals.total()} refused, {tally.counts['timeouts']} timed out, "
        f"worst second {worst_ms} ms at {worst_second} s"
    )
    for condition in conditions:
        print(f"    {'met   ' if condition.is_met else 'MISSED'} {condition.description}")
    return verdict


def print_resources(run: RunResult, measurement: Measurement) -> None:
    seconds = run.timeline.event
    rate = max(1, measurement.merge_seconds(seconds).answers.total()) / len(seconds)
    cores = {role: sum(host.compute_mean_cores(role, seconds) for host in run.hosts) for role in PROCESS_ROLES}
    usage = [f"{role} {count:.2f} ({1000 * count / rate:.2f})" for role, count in cores.items() if count]
    print(f"  cores during the event (ms for each answer): {', '.join(usage)}")
    print(f"  cores for each operator: {(cores['scan'] + cores['mirror']) / len(OPERATOR_IDS):.2f}")
    for role in dict.fromkeys(run.topology.host_roles):
        hosts = [run.hosts[index] for index in run.topology.list_hosts(role)]
        busy, stolen = ([host.compute_mean_cores(name, seconds) for host in hosts] for name in ("host", "stolen"))
        headers = [header for host in hosts for header in host.entries["host"]]
        kernels = Counter(kernel for header in headers for kernel in header["kernels"])
        print(
            f"  {len(hosts)} {role} hosts: {sum(header['has_gfni'] for header in headers)} with GFNI"
            + "".join(f", {count} run {kernel}" for kernel, count in kernels.items())
            + f"; busy cores mean {sum(busy) / len(hosts):.2f}, max {max(busy):.2f}"
            + f"; stolen mean {sum(stolen) / len(hosts):.2f}, max {max(stolen):.2f}"
        )


def print_details(run: RunResult, measurement: Measurement) -> None:
    print("  second lookups p50_ms p99_ms refused timed_out attempts direct_queries")
    for second, tally in enumerate(measurement.tallies):
        latencies = [tally.compute_latency_ms(quantile) for quantile in (0.5, 0.99)]
        counts = [tally.counts[name] for name in ("timeouts", "attempts", "direct_queries")]
        print(
            "  "
            + " ".join(
                f"{value:>7}" for value in (second, tally.lookup_count, *latencies, tally.refusals.total(), *counts)
            )
        )
    for action in sorted(run.list_entries("action"), key=lambda action: action["start"]):
        print(f"  {action['start']:.1f}..{action['end']:.1f} s: {action['kind']} {action['name']}")
    for name, count in sorted(sum(map(Counter, run.list_entries("counters")), Counter[str]()).items()):
        print(f"  {name} {count}")


def print_run(run: RunResult, has_details: bool) -> str:
    """Returns the verdict by the exclusion rule, `violation` after a broken promise, or `invalid`."""
    timeline, loads = run.timeline, run.list_entries("load")
    print(f"{run.parameters.name}: {SCENARIOS[run.parameters.scenario].description}")
    edit_count = sum(load["edits"] for load in loads)
    print(
        f"  peak rate {run.parameters.peak_rate:.0f}/s, event in {timeline.event_start}..{timeline.event_end} s, {edit_count} edits"
    )
    measurement, defects = Measurement(run), list_defects(run)
    is_search = SCENARIOS[run.parameters.scenario].target is find_peak
    # A search overloads the generators on purpose, and one that is late then only lowers the result.
    exclusions = run.list_exclusions(timeline.until_search_peak if is_search else timeline.measured)
    verdict = print_measurement("all generators", measurement)
    if exclusions:
        for index, reason in exclusions.items():
            print(f"  excluded host {index}: {'; '.join([reason, *run.hosts[index].entries['error']])}")
        verdict = print_measurement("remaining generators", Measurement(run, exclusions))
    if reasons := sum((Counter(load["refusal_reasons"]) for load in loads), Counter[str]()):
        print(f"  refusals, with the warm-up: {dict(reasons)}")
    for line in defects + [example for load in loads for example in load["examples"]]:
        print(f"  {line}")
    print_resources(run, measurement)
    print_phases(run, exclusions)
    if has_details:
        print_hosts(run)
        print_details(run, measurement)
    return "violation" if any(load["violations"] for load in loads) else "invalid" if defects else verdict


def print_report(directory: Path, has_details: bool) -> list[str]:
    """Returns the verdicts."""
    verdicts = {run.parameters.name: print_run(run, has_details) for run in load_runs(directory)}
    if not verdicts:
        raise StepError(f"{directory} has no collected journal")
    print("verdicts:", *(f"  {name}: {verdict}" for name, verdict in verdicts.items()), sep="\n")
    return list(verdicts.values())
