"""K13: one operator's rival chain from a former root key makes a reader send shares to an operator that the owner has removed.

Promise: the privacy invariant. Operator 7 serves a chain with a higher serial than the owner's. The reader hears it first,
while the other operators are unreachable. With --control, operator 7 serves no rival chain.
"""

import shutil
import signal

from cluster_support import BASE_PORT, IS_CONTROL, Cluster, SetupError, run_scenario, run_tpir, wait_until

LIAR = "scan-7-r0-s0"
LOOKUP_COUNT = 20


def run_rotation(cluster: Cluster) -> tuple[bool, str]:
    cluster.create_local("--synthetic", "100x100")
    owner, thief, successor = (cluster.directory / name for name in ("keys/owner", "thief", "successor"))
    shutil.copytree(owner, thief)
    for _ in range(0 if IS_CONTROL else 5):
        run_tpir("owner", "rotate-signing-key", "--keys", thief)
    shutil.copy(thief / "deployment.toml", cluster.directory / LIAR)
    cluster.start_nodes()
    run_tpir("owner", "rotate-root-key", "--keys", owner, "--new-root-key", owner / "new.key")
    addresses = ("--mirror", f"127.0.0.1:{BASE_PORT + 90}", "--endpoint", f"127.0.0.1:{BASE_PORT + 91}")
    run_tpir("operator", "init", "--keys", successor, "--id", 7, "--name", "successor", *addresses)
    run_tpir("owner", "update", "--keys", owner, "--root-key", owner / "new.key", successor / "descriptor.toml")
    run_tpir("owner", "publish", "--keys", owner, check=False)
    honest_names = [name for name in cluster.list_nodes("scan") if name != LIAR]
    if not wait_until(lambda: all(cluster.get_metric(name, "tpir_root_serial") == 3 for name in honest_names), 30):
        raise SetupError("the honest operators lack the owner's document")
    for signal_number in (signal.SIGSTOP, signal.SIGCONT):
        for name in honest_names:
            cluster.processes[name].send_signal(signal_number)
        if signal_number == signal.SIGSTOP:
            cluster.look_up(timeout=5)
    refusal_count = sum(cluster.look_up() is not None for _ in range(LOOKUP_COUNT))
    share_count = cluster.get_metric(LIAR, "tpir_scan_queries_total") or 0
    return share_count + refusal_count > 0, (
        f"the removed operator received {share_count:.0f} shares; {refusal_count} of {LOOKUP_COUNT} lookups were refused"
    )


run_scenario(run_rotation)
