"""C19 ("Slow clients cause no shedding"), B5: one reader behind a slow link makes idle servers refuse other readers.

One `tpir bench` process, with one connection to each operator, makes LOOKUP_RATE lookups a second through a link of
its own that is too slow for them. The servers' CPUs and links are nearly idle. Other readers, on an unshaped path,
run `tpir get` one after the other, and are refused.

Cause: `DelayMeter` takes the least delay of any ten samples in 125 ms as a queue that all clients share, although all
samples may come from one connection. `LinkMeter` and `Admission::record_write` feed it. The gate then closes new
connections before their handshake, so they never contribute the low sample that would correct the estimate.

With --control the same reader makes the same lookups through a fast link. Needs unshare(1), nsenter(1), ip and tc.
"""

import collections
import os
import subprocess
import time

from cluster_support import IS_CONTROL, TPIR, SetupError, enter_namespaces, run_scenario

LOOKUP_RATE = int(os.environ.get("LOOKUP_RATE", "200"))
LINK_RATE = "1gbit" if IS_CONTROL else os.environ.get("LINK_RATE", "5mbit")
LINK_QUEUE = os.environ.get("LINK_QUEUE", "500ms")
DURATION_SECONDS = 30
SERVER_HOST = "10.77.0.1"


def create_reader_namespace(cluster):
    """Returns the command prefix that runs a program behind the shaped link."""
    holder = cluster.processes["namespace"] = subprocess.Popen(["unshare", "--net", "sleep", "300"])
    time.sleep(0.5)
    prefix = f"nsenter --target {holder.pid} --net"
    for command in (
        "ip link set lo up",
        f"ip link add server type veth peer name reader netns {holder.pid}",
        f"ip address add {SERVER_HOST}/24 dev server",
        "ip link set server up",
        f"{prefix} ip address add 10.77.0.2/24 dev reader",
        f"{prefix} ip link set reader up",
        f"tc qdisc add dev server root tbf rate {LINK_RATE} burst {'1mb' if IS_CONTROL else '16kb'} latency {LINK_QUEUE}",
    ):
        subprocess.run(command.split(), check=True)
    return prefix.split()


def run(cluster):
    prefix = create_reader_namespace(cluster)
    cluster.create_local("--synthetic", "2000x256", "--host", SERVER_HOST)
    cluster.start_nodes()
    if refusal := cluster.look_up():
        raise SetupError(f"the first lookup was refused: {refusal}")
    cluster.processes["bench"] = bench = subprocess.Popen(
        [
            *prefix,
            TPIR,
            "bench",
            "--config",
            cluster.client_config,
            "--editor-config",
            cluster.editor_config,
            "--rate",
            str(LOOKUP_RATE),
            "--duration",
            str(DURATION_SECONDS + 8),
            "--threads",
            "1",
            "--clients-per-thread",
            "1",
            "--edits-per-hour",
            "0",
            "--max-keys",
            "100",
        ],
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )
    time.sleep(6)
    outcomes, admitted_ratios, deadline = [], [], time.monotonic() + DURATION_SECONDS
    while time.monotonic() < deadline:
        outcomes.append(cluster.look_up())
        admitted_ratios.append(cluster.get_metric("scan-1-r0-s0", "tpir_admitted_ratio"))
        time.sleep(0.43)
    if bench.poll() is not None:
        raise SetupError(f"the slow reader has exited: {bench.stdout.read()[-500:]}")
    print("slow reader:", *bench.communicate(timeout=60)[0].splitlines()[:3], sep="\n  ")
    refusals = [outcome for outcome in outcomes if outcome]
    print(collections.Counter(refusal[:70] for refusal in refusals).most_common(3))
    return len(refusals) > 1, (
        f"{len(refusals)} of {len(outcomes)} lookups of other readers were refused; "
        f"tpir_admitted_ratio fell to {min(admitted_ratios):.2f}"
    )


enter_namespaces("--net")
run_scenario(run)
