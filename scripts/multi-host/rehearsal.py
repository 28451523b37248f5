"""Runs every step on one machine, with a network namespace for each host. It also plays the hosts' provider."""

import gzip
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path

from bundle import Bundle, create_bundle
from host import Host
from processes import sleep_until
from report import print_report
from scenarios import SCENARIOS
from timeline import Timeline
from topology import HostRole, StepError

PROGRAM_DIRECTORY = Path(__file__).resolve().parent
# The shell is process 1: it reaps orphans, and its exit ends every process and namespace of the rehearsal.
ISOLATION_COMMAND = ["unshare", "--net", "--pid", "--mount-proc", "--kill-child", "bash", "-c", '"$@"; exit $?', "bash"]
# Every host starts an interpreter twice before the load, on the same few cores.
LEAD_SECONDS = 15
DRAIN_SECONDS = 3


@dataclass(frozen=True)
class RehearsalOptions:
    tpir: Path
    size: Path
    corpus: Path | None
    output: Path | None
    scenarios: list[str]
    rate: float | None
    max_event_seconds: int
    namespace_prefix: str
    details: bool


def run_commands(*commands: str) -> None:
    for command in commands:
        subprocess.run(command.split(), check=True)


def get_ip_address(index: int) -> str:
    """The address is private, since a relay would limit a generator with a public one as a single client."""
    return f"10.0.{index // 200}.{index % 200 + 1}"


def write_documentation_corpus(path: Path) -> None:
    with gzip.open(path, "wt") as corpus:
        for page in sorted((PROGRAM_DIRECTORY.parents[1] / "docs").glob("*.md")):
            print(json.dumps({"topic": page.stem, "text": page.read_text()}), file=corpus)


class Rehearsal:
    def __init__(self, bundle: Bundle, directory: Path, options: RehearsalOptions) -> None:
        self.bundle, self.topology, self.options = bundle, bundle.topology, options
        self.output_directory = options.output or directory / "output"
        self.hosts = [
            Host(bundle, index, self.output_directory / name, directory / "data" / name)
            for index, name in enumerate(bundle.host_names)
        ]
        hosts_file = directory / "hosts"
        lines = [f"{get_ip_address(index)} {name}\n" for index, name in enumerate(bundle.host_names)]
        hosts_file.write_text("127.0.0.1 localhost\n" + "".join(lines))
        Path("/run/netns").mkdir(exist_ok=True)
        run_commands("mount -t tmpfs tmpfs /run/netns", "ip link add switch up type bridge")
        subprocess.run(["mount", "--bind", hosts_file, "/etc/hosts"], check=True)
        for host in self.hosts:
            self.create_namespace(host.index)

    def create_namespace(self, index: int) -> None:
        name, mac_address = self.bundle.host_names[index], f"02:00:00:00:{index // 256:02x}:{index % 256:02x}"
        run_commands(
            f"ip netns add {name}",
            f"ip link add port{index} up master switch type veth peer eth0 netns {name} address {mac_address}",
            f"ip -n {name} address add {get_ip_address(index)}/16 dev eth0",
            f"ip -n {name} link set eth0 up",
            f"ip -n {name} link set lo up",
        )

    def get_cores(self, role: HostRole) -> str:
        """Generators get their own cores, so that an overloaded server does not delay them."""
        cores = sorted(os.sched_getaffinity(0))
        generator_core_count = len(cores) * 2 // 5
        selected = cores[:generator_core_count] if role == "generator" else cores[generator_core_count:]
        return ",".join(map(str, selected or cores))

    def run_step(self, arguments: list[object], hosts: Iterable[Host] | None = None, must_succeed: bool = True) -> None:
        children = []
        for host in hosts or self.hosts:
            command: list[object] = ["taskset", "-c", self.get_cores(host.role)]
            command += ["nsenter", f"--net=/run/netns/{self.bundle.host_names[host.index]}"]
            command += [sys.executable, PROGRAM_DIRECTORY, *arguments, "--bundle", self.bundle.directory]
            command += ["--index", host.index, "--count", len(self.hosts), "--role", host.role]
            command += ["--output", host.output_directory, "--data", host.data_directory]
            children.append(subprocess.Popen([str(argument) for argument in command], stdout=subprocess.DEVNULL))
        if any([child.wait() for child in children]) and must_succeed:  # noqa: C419
            raise StepError(f"the step `{arguments[0]}` failed")

    def wait_until_ready(self) -> None:
        """Generators are last, since they would wait out the timeout for a server that has exited."""
        for is_generator in False, True:
            self.run_step(["wait"], [host for host in self.hosts if (host.role == "generator") == is_generator])

    def run_scenario(self, name: str) -> None:
        scenario = SCENARIOS[name]
        timeline = Timeline(min(scenario.event_seconds, self.options.max_event_seconds))
        start_at, rate = round(time.time()) + LEAD_SECONDS, self.options.rate or self.topology.size.peak_rate
        print(f"running {name} for {timeline.end} s", file=sys.stderr)
        self.run_step(["run", name, "--start-at", start_at, "--event-seconds", timeline.event_seconds, "--rate", rate])
        if scenario.host_fault:
            hosts = [host for host in self.hosts if host.role == "fault-target"]
            sleep_until(start_at + timeline.event_start)
            run_commands(*(f"ip link set port{host.index} nomaster" for host in hosts))
            if scenario.host_fault == "power-loss":
                self.cut_power(hosts)
            sleep_until(start_at + timeline.event_end)
            run_commands(*(f"ip link set port{host.index} master switch" for host in hosts))
            if scenario.host_fault == "power-loss":
                self.run_step(["start"], hosts)
        # The collecting processes would take CPU time from the last lookups.
        sleep_until(start_at + timeline.end + DRAIN_SECONDS)
        self.run_step(["collect"], must_succeed=False)

    def cut_power(self, hosts: list[Host]) -> None:
        """Replaces each disconnected host's namespace, so that its connections are reset but never closed."""
        for host in hosts:
            host.stop_processes()
            run_commands(f"ip link delete port{host.index}", f"ip netns delete {self.bundle.host_names[host.index]}")
            self.create_namespace(host.index)


def rehearse(options: RehearsalOptions) -> list[str]:
    """Returns the verdicts. The process must be a child of `ISOLATION_COMMAND`."""
    if os.getppid() != 1:
        raise StepError("a rehearsal must run in its own namespaces")
    directory = Path(tempfile.mkdtemp(prefix="tpir-rehearsal-"))
    try:
        if not options.corpus:
            write_documentation_corpus(directory / "corpus.jsonl.gz")
        corpus, name_format = options.corpus or directory / "corpus.jsonl.gz", options.namespace_prefix + "{}"
        bundle = create_bundle(directory / "bundle", options.size, options.tpir, corpus, name_format)
        rehearsal = Rehearsal(bundle, directory, options)
        try:
            rehearsal.run_step(["start"])
            for seed, name in enumerate(options.scenarios, 1):
                rehearsal.wait_until_ready()
                if SCENARIOS[name].import_name:
                    rehearsal.run_step(["write-imports", "--seed", seed])
                rehearsal.run_scenario(name)
        finally:
            rehearsal.run_step(["stop"])
        return print_report(rehearsal.output_directory, options.details)
    finally:
        shutil.rmtree(directory)
