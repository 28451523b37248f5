"""A table with 1,100 highly compressible values of 1 MiB cannot be exported, and each attempt takes gigabytes on the leader.

Promises: E17 (an export holds every record), E8 (values of up to 1 MiB), C21 (buffers are bounded).
Cause: scan_records (crates/owner/publisher/src/api/scans.rs) sizes a chunk by its compressed rows, and decodes all their
records into one buffer. That buffer exceeds max_buffer_mib, so the server resets the stream.

Needs about 4 GB of memory and 1.2 GB of temporary disk space. With --control, the table has 300 such values.
"""

import json
import pathlib
import re
import tempfile

from local_cluster import IS_CONTROL, run_main, start_cluster

RECORD_COUNT, VALUE_BYTES = (300 if IS_CONTROL else 1100), 1 << 20


def check_export():
    with tempfile.NamedTemporaryFile("w", suffix=".jsonl") as file:
        for index in range(RECORD_COUNT):
            file.write(json.dumps({"key": f"form-{index}", "value": f"Form {index}".ljust(VALUE_BYTES)}) + "\n")
        file.flush()
        with start_cluster("--import", file.name) as cluster:
            file.truncate(0)
            leader = cluster.wait_for_leader()
            result = cluster.run_editor("export", cluster.root_directory / "backup.jsonl")
            if not cluster.is_running(leader):
                return True, f"the leader exited during the export: {result.stderr.strip()}"
            status = pathlib.Path(f"/proc/{cluster.get_pid(leader)}/status").read_text()
            peak_mib = int(re.search(r"VmHWM:\s*(\d+)", status)[1]) >> 10
            output = (result.stdout + result.stderr).strip()
            message = (
                f"the export exited with {result.returncode}; the leader's peak memory is {peak_mib} MiB; {output}"
            )
            return result.returncode != 0, message


run_main(check_export)
