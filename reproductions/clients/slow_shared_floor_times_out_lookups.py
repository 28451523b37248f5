"""F562, promise B5: two processes that share a floor on a slow disk still answer while edits flow.

Each fsync takes 400 ms, and each process makes 10 lookups a second.
Usage: slow_shared_floor_times_out_lookups.py [node | python]

The control gives each process its own floor, with the same fsync delay.
"""

import sys

from client_test_support import IS_CONTROL, run_main
from mixed_readers import Workload, check_workloads

KIND = "python" if "python" in sys.argv[1:] else "node"
WORKLOADS = [Workload(KIND, 10), Workload(KIND, 10, floor_name="separate" if IS_CONTROL else "shared")]

run_main(lambda: check_workloads(WORKLOADS, duration_seconds=90, fsync_delay_ms=400))
