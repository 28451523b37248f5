"""F563, promise B5: a client whose disk is slow still answers while edits flow, also if it runs searches.

Each fsync takes 400 ms. One process makes 10 lookups and 5 searches a second.
Usage: slow_floor_disk_with_searches.py [node | python]

The control replaces each search with four lookups, with the same fsync delay.
"""

import sys

from client_test_support import IS_CONTROL, run_main
from mixed_readers import Workload, check_workloads

KIND = "python" if "python" in sys.argv[1:] else "node"
WORKLOAD = Workload(KIND, 30) if IS_CONTROL else Workload(KIND, 10, searches_per_second=5)

run_main(lambda: check_workloads([WORKLOAD], duration_seconds=120, fsync_delay_ms=400))
