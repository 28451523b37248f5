"""F1237: a mirror that missed a root rotation follows a lying operator's rival document if no other node replies in 2 s.

Promise: O13. Operator 7 holds the former root key. Mirror 1 starts without its stored root document while the honest
nodes are paused. They then resume, and the owner publishes again.

Cause: with fewer than five reports and no conflict, a node adopts the newest chain (`Tally::choose_root_key`).

--control leaves the honest nodes running.
"""

import shutil
import signal
import time

from fixture.cluster import run_scenario
from fixture.deployment import KEY_OPTIONS, Deployment
from fixture.scenario import IS_CONTROL, Verdict, require_condition, wait_until

VICTIM, LIAR = "mirror-1", "mirror-7"
OWNER_SERIAL, RIVAL_SERIAL = 2, 3
PAUSE_SECONDS = 15


def start_mirror_beside_liar(deployment: Deployment) -> Verdict:
    def read_serial(name: str) -> float | None:
        return deployment.read_metric(name, "tpir_root_serial")

    deployment.create_files(1)
    names = deployment.publishers + deployment.mirrors
    deployment.start_and_wait(*names)
    shutil.copytree(deployment.directory / "owner", deployment.directory / "thief")
    # The second rotation gives the rival document a serial that identifies it.
    rival_rotation = ("owner", "rotate-root-key", "--keys", "thief")
    deployment.run_command(*rival_rotation, "--new-root-key", "thief/first.key")
    deployment.run_command(*rival_rotation, "--root-key", "thief/first.key", "--new-root-key", "thief/second.key")
    deployment.run_command("owner", "rotate-root-key", *KEY_OPTIONS, "--new-root-key", "new-root.key")
    deployment.run_command("owner", "publish", *KEY_OPTIONS, check=False)
    has_rotated = wait_until(lambda: all(read_serial(name) == OWNER_SERIAL for name in names), 30)
    require_condition(has_rotated, "the rotation did not reach every node")

    deployment.terminate_nodes(VICTIM, LIAR)
    for name in (VICTIM, LIAR):
        (deployment.directory / name / "data.high-water-mark.root").unlink()
    deployment.copy_file("thief/deployment.toml", f"{LIAR}/deployment.toml")
    deployment.start_nodes(LIAR)
    require_condition(wait_until(lambda: read_serial(LIAR) == RIVAL_SERIAL, 30), f"{LIAR} lacks the rival document")

    paused_names = [] if IS_CONTROL else [name for name in names if name not in (VICTIM, LIAR)]
    for name in paused_names:
        deployment.send_signal(name, signal.SIGSTOP)
    deployment.start_nodes(VICTIM)
    time.sleep(PAUSE_SECONDS)
    for name in paused_names:
        deployment.send_signal(name, signal.SIGCONT)
    deployment.run_command("owner", "publish", *KEY_OPTIONS, check=False)
    wait_until(lambda: read_serial(VICTIM) == OWNER_SERIAL, 20)
    serial = read_serial(VICTIM)
    require_condition(serial in (OWNER_SERIAL, RIVAL_SERIAL), f"{VICTIM} has the serial {serial}")
    return serial == RIVAL_SERIAL, f"{VICTIM} has the serial {serial}; the owner's is {OWNER_SERIAL}"


run_scenario(start_mirror_beside_liar, Deployment())
