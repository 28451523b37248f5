"""Runs tpir's load and failure scenarios on separate hosts. docs/multi-host.md describes the steps."""

import argparse
import dataclasses
import os
import sys
import time
from pathlib import Path

from bundle import Bundle, create_bundle
from execution import Execution, cancel_scenario, collect_results
from host import Host, is_node_ready, raise_open_file_limit
from rehearsal import ISOLATION_COMMAND, PROGRAM_DIRECTORY, RehearsalOptions, rehearse
from report import print_report
from results import RunParameters
from scenarios import SCENARIOS
from timeline import Timeline
from topology import StepError, Topology, load_size

MIN_LEAD_SECONDS, MAX_LEAD_SECONDS = 2, 3600
DEFAULT_TIMEOUT_SECONDS = 540


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="scripts/multi-host", description=__doc__)
    steps = parser.add_subparsers(dest="step", required=True)

    step = steps.add_parser("describe", help="print the hosts of a size, and the scenarios")
    step.add_argument("size", type=Path)

    step = steps.add_parser("generate", help="create the bundle that every host needs")
    step.add_argument("size", type=Path)
    step.add_argument("--bundle", type=Path, required=True, help="the directory to create")
    step.add_argument("--tpir", type=Path, required=True)
    step.add_argument("--corpus", type=Path, required=True, help="gzipped JSON Lines with `topic` and `text`")
    step.add_argument("--host-name-format", required=True, help="a host's name, with {} for its index")

    host_parser = argparse.ArgumentParser(add_help=False)
    host_parser.add_argument("--bundle", type=Path, required=True)
    host_parser.add_argument("--index", type=int, required=True, help="this host's index, from 0")
    host_parser.add_argument("--count", type=int, required=True, help="the number of hosts")
    host_parser.add_argument("--role", required=True, help="this host's role, as `describe` prints it")
    host_parser.add_argument("--output", type=Path, required=True, help="the directory for results")
    host_parser.add_argument("--data", type=Path, required=True, help="the directory for tables and logs")
    host_parser.add_argument("--foreground", action="store_true", help="for `start` and `run`: do not detach")

    def add_host_step(name: str, description: str) -> argparse.ArgumentParser:
        return steps.add_parser(name, help=f"on each host: {description}", parents=[host_parser])

    add_host_step("start", "create the table, and start the nodes that are not running")
    for step in add_host_step("wait", "wait until ready"), add_host_step("collect", "wait for the scenario's results"):
        step.add_argument("--timeout", type=float, default=DEFAULT_TIMEOUT_SECONDS, metavar="SECONDS")
    step = add_host_step("write-imports", "write the files that `release` and `growth` import")
    step.add_argument("--seed", type=int, default=1, choices=range(1, 1000), metavar="N", help="new for each import")
    step = add_host_step("run", "begin a scenario")
    step.add_argument("scenario", choices=SCENARIOS)
    step.add_argument("--start-at", type=int, required=True, metavar="UNIX_SECONDS")
    step.add_argument("--rate", type=float, help="the peak rate [default: the size's]")
    step.add_argument("--event-seconds", type=int, help="[default: the scenario's]")
    add_host_step("cancel", "end the scenario in progress and discard its results; run `start` afterwards")
    add_host_step("stop", "kill every process that a step has started")

    step = steps.add_parser("report", help="merge the hosts' output directories, which lie below one directory")
    step.add_argument("directory", type=Path)
    step.add_argument("--details", action="store_true", help="also print each second, action and counter")

    step = steps.add_parser("rehearse", help="run all steps on this machine, as root")
    step.add_argument("scenarios", nargs="*", metavar="SCENARIO", help="[default: all]")
    step.add_argument("--tpir", type=Path, required=True)
    step.add_argument("--size", type=Path, default=PROGRAM_DIRECTORY / "sizes/rehearsal.toml")
    step.add_argument("--corpus", type=Path, help="[default: the pages of docs/]")
    step.add_argument("--output", type=Path, help="keep the results and the logs' tails here")
    step.add_argument("--rate", type=float, help="the peak rate [default: the size's]")
    step.add_argument("--max-event-seconds", type=int, default=16)
    step.add_argument("--namespace-prefix", default="host-")
    step.add_argument("--details", action="store_true", help="as for `report`")
    step.add_argument("--is-isolated", action="store_true", help=argparse.SUPPRESS)
    return parser.parse_args()


def describe_size(topology: Topology) -> None:
    for role, count in topology.host_counts.items():
        if indices := topology.list_hosts(role):
            print(
                f"hosts {indices[0]} to {indices[-1]}: {count} of role {role}, {topology.get_core_count(role)} cores each"
            )
    print(f"{len(topology.host_roles)} hosts, {sum(map(topology.get_core_count, topology.host_roles))} cores")
    for name, scenario in SCENARIOS.items():
        timeline = Timeline(scenario.event_seconds)
        times = f"{timeline.end} s, event in {timeline.event_start}..{timeline.event_end}"
        print(f"{name} ({times}): {scenario.description}")


def detach_step(host: Host, name: str) -> None:
    host.processes.start_process(name, "script", [sys.executable, *sys.argv, "--foreground"])


def run_scenario(host: Host, arguments: argparse.Namespace) -> None:
    event_seconds = arguments.event_seconds or SCENARIOS[arguments.scenario].event_seconds
    rate = arguments.rate or host.topology.size.peak_rate
    parameters = RunParameters(arguments.scenario, arguments.start_at, rate, event_seconds)
    if arguments.foreground:
        return Execution(host, parameters).run_scenario()
    if not MIN_LEAD_SECONDS <= parameters.start_at - time.time() <= MAX_LEAD_SECONDS:
        raise StepError(
            f"--start-at {parameters.start_at} must be {MIN_LEAD_SECONDS} to {MAX_LEAD_SECONDS} s "
            f"after this host's time, {time.time():.0f}"
        )
    if names := [node.name for node in host.nodes if not is_node_ready(node)]:
        raise StepError(f"not ready: {', '.join(names)}")
    detach_step(host, "run")


def run_host_step(arguments: argparse.Namespace) -> None:
    bundle = Bundle(arguments.bundle)
    roles, index = bundle.topology.host_roles, arguments.index
    # The owner's hosts can create the table before the others exist.
    has_enough_hosts = arguments.count >= len(roles) or arguments.role == "owner" and arguments.step != "run"
    if not has_enough_hosts or roles[index : index + 1] != [arguments.role]:
        raise StepError(
            f"host {index} of {arguments.count} with role {arguments.role} is not one that `describe` lists"
        )
    host = Host(bundle, index, arguments.output, arguments.data)
    raise_open_file_limit()
    match arguments.step:
        case "start" if arguments.foreground:
            host.start_nodes()
        case "start":
            if host.role == "generator":
                host.check_generator_limits()
            detach_step(host, "start")
        case "wait":
            host.wait_until_ready(arguments.timeout)
        case "write-imports":
            host.write_imports(arguments.seed)
        case "run":
            run_scenario(host, arguments)
        case "collect":
            collect_results(host, arguments.timeout)
        case "cancel":
            cancel_scenario(host)
        case "stop":
            host.stop_processes()
            host.save_log_tails()
    print(f"{arguments.step} succeeded at {time.time():.0f}")


def run_step(arguments: argparse.Namespace) -> bool:
    """Returns false if a report has a missed target, or a rehearsal an invalid run or a wrong answer."""
    match arguments.step:
        case "describe":
            describe_size(Topology(load_size(arguments.size)))
        case "generate":
            create_bundle(
                arguments.bundle, arguments.size, arguments.tpir, arguments.corpus, arguments.host_name_format
            )
        case "report":
            return set(print_report(arguments.directory, arguments.details)) == {"met"}
        case "rehearse":
            if unknown_names := set(arguments.scenarios) - set(SCENARIOS):
                raise StepError(f"unknown scenarios {sorted(unknown_names)}; expected some of {list(SCENARIOS)}")
            if not arguments.is_isolated:
                os.execvp(ISOLATION_COMMAND[0], [*ISOLATION_COMMAND, sys.executable, *sys.argv, "--is-isolated"])
            arguments.scenarios = arguments.scenarios or list(SCENARIOS)
            fields = {field.name: getattr(arguments, field.name) for field in dataclasses.fields(RehearsalOptions)}
            return {"invalid", "violation"}.isdisjoint(rehearse(RehearsalOptions(**fields)))
        case _:
            run_host_step(arguments)
    return True


try:
    sys.exit(0 if run_step(parse_arguments()) else 1)
except (StepError, OSError) as error:
    print(f"error: {error}", file=sys.stderr)
    sys.exit(2)
