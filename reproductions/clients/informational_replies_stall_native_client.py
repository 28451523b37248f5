"""Promises B5, C13, C22: a malformed or endless reply fails only that endpoint.

Two operators answer a request with an endless sequence of `103` responses of 29 empty headers each. A Python reader at
4 lookups/s then takes about 1 GB of memory, and its lookups from the five honest operators take many seconds or are
refused. In the control, the two operators stay silent instead.
"""

import contextlib
import resource
import time
from pathlib import Path

from client_test_support import IS_CONTROL, Reader, run_main, start_cluster, start_frame_proxy

HANDLER_SOURCE = """
const [HEADERS, END_HEADERS, STATUS_103] = [1, 4, [0x08, 3, ...Buffer.from("103")]];
// Entries 17 to 46 of the HPACK static table, without content-length.
const INDEXED_FIELDS = Array.from({ length: 30 }, (_, index) => 0x80 + 17 + index).filter((byte) => byte !== 0x80 + 28);
function handleFrame(connection, frame) {
  if (connection.isFaulty) return;
  if (frame.type !== HEADERS) return void connection.client.write(frame.bytes);
  connection.isFaulty = true;
  if (IS_SILENT) return;
  const response = createFrame(HEADERS, END_HEADERS, frame.streamId, Buffer.from([...STATUS_103, ...INDEXED_FIELDS]));
  const batch = Buffer.concat(Array(400_000).fill(response));
  const writeBatch = () => connection.client.destroyed || connection.client.write(batch, () => setImmediate(writeBatch));
  writeBatch();
  writeBatch();
}
"""
LOOKUP_COUNT = 120
MAX_MEMORY_BYTES = 6 << 30


def read_peak_memory_mib(pid: int) -> int:
    lines = Path(f"/proc/{pid}/status").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith("VmHWM")) // 1024


def check_behavior() -> tuple[bool, str]:
    handler_source = f"const IS_SILENT = {str(IS_CONTROL).lower()};{HANDLER_SOURCE}"
    with (
        start_cluster("--synthetic", "100x100", advertises_endpoints=False) as cluster,
        contextlib.ExitStack() as stack,
    ):
        replacements: dict[str, str] = {}
        for operator_id in (1, 2):
            replacements |= stack.enter_context(start_frame_proxy(cluster, operator_id, handler_source))
        reader = stack.enter_context(Reader("python", cluster, cluster.write_client_config("reader", replacements)))
        resource.prlimit(reader.process.pid, resource.RLIMIT_DATA, (MAX_MEMORY_BYTES, MAX_MEMORY_BYTES))
        futures = []
        for _ in range(LOOKUP_COUNT):
            futures.append(reader.start_request("get", "key-1"))
            time.sleep(0.25)
        reports = [future.result(timeout=90) for future in futures]
        peak_mib = read_peak_memory_mib(reader.process.pid)
    refusals = [report["status"] for report in reports if report["status"] != "ok"]
    max_seconds = max(report["seconds"] for report in reports)
    summary = f"{len(refusals)} of {LOOKUP_COUNT} refused {sorted(set(refusals))}, slowest {max_seconds} s, peak memory {peak_mib} MiB"
    return bool(refusals) or max_seconds > 10 or peak_mib > 400, summary


run_main(check_behavior)
