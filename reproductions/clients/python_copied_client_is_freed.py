"""F844: after a copy of a Python `Client` is dropped, a lookup with the original crashes or hangs the process (L13).

The application keeps its client in a dictionary, makes a short-lived `copy.deepcopy` of that, and then looks up a key.

Cause: the generated class keeps a raw pointer in an attribute and frees it in `__del__`. `copy` and `pickle` duplicate that integer
without a new reference, so the copy frees the original's memory.

The control makes no copy.
"""

import os
import subprocess
import sys
from collections import Counter

from client_test_support import IS_CONTROL, extract_python_package, run_main, start_cluster

RUN_COUNT, TIMEOUT_SECONDS = 5, 20

APPLICATION_SOURCE = """
import contextlib, copy, sys, tpir
options = tpir.ClientOptions(timeout_ms=10_000, accepts_late_results=True)
settings = {"client": tpir.Client.from_config_file(sys.argv[1], options)}
if sys.argv[2] == "False":
    # A client may refuse to be copied.
    with contextlib.suppress(TypeError):
        copy.deepcopy(settings)
assert settings["client"].get("key-1").value
"""


def run_application(command: list[str], environment: dict[str, str]) -> str:
    try:
        result = subprocess.run(command, env=environment, capture_output=True, timeout=TIMEOUT_SECONDS)
    except subprocess.TimeoutExpired:
        return f"no exit in {TIMEOUT_SECONDS} s"
    return f"exit code {result.returncode}"


def check_behavior() -> tuple[bool, str]:
    with start_cluster("--synthetic", "100x100") as cluster:
        environment = {**os.environ, "PYTHONPATH": extract_python_package(cluster.directory / "python")}
        command = [sys.executable, "-c", APPLICATION_SOURCE, str(cluster.client_config), str(IS_CONTROL)]
        counts = Counter(run_application(command, environment) for _ in range(RUN_COUNT))
    return set(counts) != {"exit code 0"}, str(dict(counts))


run_main(check_behavior)
