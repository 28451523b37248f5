"""Promises C15, L1, L11: a lookup is refused at its timeout.

While the fsync of the floor hangs, a Node.js `get` with a timeout of 2 s neither resolves nor rejects, and a
`tpir get --timeout 2` that shares the floor file with the blocked process waits 30 s. strace injects the delay.
The control injects 1 ms.
"""

import contextlib
import json
import os
import signal
import subprocess
import time

from client_test_support import IS_CONTROL, TPIR, build_node_command, run_main, start_cluster

DELAY_MICROSECONDS = 1000 if IS_CONTROL else 60_000_000
MAX_WAIT_SECONDS = 45

NODE_SOURCE = """
const client = await createClient(await loadConfig(parameters[0]), { timeoutMs: 2000 });
console.log(await client.get("key-1", { acceptsLateResult: true }).then((result) => result.status, (error) => error.code));
"""


def check_behavior() -> tuple[bool, str]:
    with start_cluster("--synthetic", "100x100") as cluster:
        config_path = cluster.write_client_config("reader")
        tracer = [
            "strace",
            "-f",
            "--seccomp-bpf",
            "-o",
            os.devnull,
            "-e",
            "trace=fsync,fdatasync",
            "-e",
            f"inject=fsync,fdatasync:delay_enter={DELAY_MICROSECONDS}",
        ]
        get_command = [TPIR, "get", "key-1", "--json", "--timeout", "2", "--config", str(config_path)]
        blocked = subprocess.Popen(tracer + get_command, stdout=subprocess.DEVNULL, start_new_session=True)
        node = subprocess.Popen(
            tracer + build_node_command(NODE_SOURCE, config_path),
            stdout=subprocess.PIPE,
            text=True,
            start_new_session=True,
        )
        try:
            time.sleep(2)
            started_at = time.monotonic()
            report = json.loads(subprocess.run(get_command, capture_output=True, timeout=90).stdout)
            native_seconds = time.monotonic() - started_at
            with contextlib.suppress(subprocess.TimeoutExpired):
                node.wait(MAX_WAIT_SECONDS - native_seconds)
        finally:
            for process in (blocked, node):
                if process.poll() is None:
                    os.killpg(process.pid, signal.SIGKILL)
        node_outcome = node.communicate()[0].strip()
    summary = (
        f"tpir get --timeout 2 ended as {report.get('code', report['status'])} after {native_seconds:.1f} s; "
        f"Node.js with timeoutMs 2000: {node_outcome or f'no outcome within {MAX_WAIT_SECONDS} s'}"
    )
    return native_seconds > 6 or not node_outcome, summary


run_main(check_behavior)
