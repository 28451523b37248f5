"""B4, C11: a process returns a lower version after another process with the same `floor_file` has returned a higher one.

`Client::get_with_min_version` (client/src/native/client.rs) stores the floor, waits for the decoding deadline (20 ms, and up to 1 s more on a
contended core), and then compares the version only with the floor in its own memory (`repeat_if_overtaken`). Here the second process
sets `accepts_late_results`, so it returns sooner. With `--control`, both processes have that option.
"""

import bisect
import json
import subprocess
import sys

from tpir_cluster import Cluster, create_records, import_bindings, require_condition, run_edits, run_scenario

MIN_INVERSION_S, MAX_INVERSION_COUNT = 0.005, 3
READER_PROGRAM = """
import json, sys, time
wheel_directory, config_file, floor_file, accepts_late_results = sys.argv[1:]
sys.path.insert(0, wheel_directory)
import tpir
client = tpir.Client(open(config_file).read(), floor_file, tpir.ClientOptions(accepts_late_results=accepts_late_results == "True"))
results, deadline_s = [], time.monotonic() + 30
while time.monotonic() < deadline_s:
    try:
        version = client.get("key-1").version
        results.append((time.monotonic(), version))
    except tpir.RefusalError:
        pass
print(json.dumps(results))
"""


def check_order(is_control):
    with Cluster(create_records()) as cluster:
        import_bindings(cluster)
        cluster.start_nodes()
        command = [
            sys.executable,
            "-c",
            READER_PROGRAM,
            cluster.root_directory / "wheel",
            cluster.client_config,
            cluster.directory / "shared.floor",
        ]
        with run_edits(cluster):
            processes = [subprocess.Popen([*command, str(flag)], stdout=subprocess.PIPE) for flag in (is_control, True)]
            cluster.helper_processes += processes
            outputs = [process.communicate(timeout=90)[0] for process in processes]
        require_condition(all(outputs), "a reader failed")
        first_results, second_results = map(json.loads, outputs)
        second_times_s = [time_s for time_s, _ in second_results]
        inversions = []
        for time_s, version in first_results:
            index = bisect.bisect(second_times_s, time_s - MIN_INVERSION_S)
            if index and second_results[index - 1][1] > version:
                inversions.append((version, second_results[index - 1][1]))
        return len(inversions) > MAX_INVERSION_COUNT, (
            f"{len(inversions)} of {len(first_results)} results were below a version that the other "
            f"process had returned over {MIN_INVERSION_S * 1000:.0f} ms earlier {inversions[:3]}"
        )


run_scenario(check_order)
