"""F573, promise B5: a process that reaches all seven operators answers, even if another that shares its floor reaches none.

After 8 s, the packets of the second process are dropped for 60 s. Only refusals of the first process count.

The control gives each process its own floor, with the same fault.
"""

import time

from client_test_support import IS_CONTROL, Cluster, Reader, TcpProxy, run_main
from mixed_readers import Workload, check_workloads

WORKLOADS = [
    Workload("node", 5, searches_per_second=1),
    Workload("node", 2, 0.5, 0.3, floor_name="separate" if IS_CONTROL else "shared", may_be_refused=True),
]


def drop_packets(_cluster: Cluster, _readers: list[Reader], proxy: TcpProxy) -> None:
    time.sleep(8)
    end_time = time.monotonic() + 60
    while time.monotonic() < end_time:
        proxy.set_mode("drop")
        time.sleep(0.02)


run_main(lambda: check_workloads(WORKLOADS, duration_seconds=55, inject_faults=drop_packets))
