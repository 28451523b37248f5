"""Promise B5: a client whose disk is slow still answers while edits flow.

Each fsync of the reader takes 400 ms, as on a busy disk or a memory card, and a version appears every 200 ms. Results return one
version at a time, each after its own update of the floor, so their queue grows until lookups time out.
Usage: slow_floor_disk_times_out_lookups.py [rust | python | node | chromium | firefox]

The control does not delay fsync.
"""

import json
import os
import subprocess
import sys
import tempfile
from collections import Counter
from pathlib import Path

from client_test_support import IS_CONTROL, generate_edits, run_main, start_cluster
from paced_readers import build_reader_command

LOOKUPS_PER_SECOND, LOOKUP_COUNT, RECORD_COUNT = 30, 2700, 200
SHIM_SOURCE = """
#include <unistd.h>
int fsync(int descriptor) { usleep(400000); return 0; }
int fdatasync(int descriptor) { return fsync(descriptor); }
"""


def check_behavior() -> tuple[bool, str]:
    kind = next((argument for argument in sys.argv[1:] if argument != "--control"), "node")
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        shim_path, table_path = directory / "shim.so", directory / "table.jsonl"
        subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", shim_path], input=SHIM_SOURCE.encode(), check=True)
        records = (json.dumps({"key": f"key-{index}", "value": f"key-{index}"}) for index in range(RECORD_COUNT))
        table_path.write_text("\n".join(records))
        with start_cluster("--import", table_path) as cluster:
            arguments = map(str, [cluster.client_config, LOOKUPS_PER_SECOND, LOOKUP_COUNT, RECORD_COUNT])
            command = build_reader_command(kind, directory / kind, list(arguments))
            environment = os.environ | ({} if IS_CONTROL else {"LD_PRELOAD": str(shim_path), "UV_USE_IO_URING": "0"})
            with generate_edits(cluster, 8.3) as versions:
                output = subprocess.run(command, env=environment, stdout=subprocess.PIPE, text=True, timeout=300).stdout
    counts = dict(Counter(output.splitlines()))
    return counts != {"found": LOOKUP_COUNT}, f"{kind}, {len(versions)} versions: {counts}"


run_main(check_behavior)
