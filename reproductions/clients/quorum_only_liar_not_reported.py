"""An operator that corrupts only quorum answers is never reported, and readers are steered from honest ones (C16).

Operator 1 flips one bit in each quorum answer, answers full queries correctly, and is 10 ms nearer to the reader than
the others. One honest reader makes 100 lookups/s. The script reads the `tpir-advice` header of the other six.

Cause: report_suspects (crates/client/client/src/sans_io/lookup/attempts.rs) judges the members of the failed quorum
only by their answers to the full query, at the moment when the first five verify. The liar's is correct and early, so
it is cleared, and the honest members whose answers are still on their way are named. The query's kind tells the liar
which to answer correctly. Lookups succeed, but each costs a failed quorum and a full query for as long as it lies.

In the control operator 1 corrupts the full answers too.
"""

import collections
import re
import time
import tomllib
import urllib.request

from client_test_support import IS_CONTROL, Reader, TcpProxy, run_main, start_cluster, start_frame_proxy

ROW_BYTES = 16384
LOOKUP_COUNT = 1500

# A quorum answer is one row with its path, and a full answer is three.
HANDLER_SOURCE = """
function handleFrame({ client }, { bytes, type }) {
  const isCorrupted = type === 0 && bytes.length > %d && bytes.length < %d;
  client.write(isCorrupted ? Buffer.from(bytes).fill(bytes.at(-100) ^ 1, bytes.length - 100, bytes.length - 99) : bytes);
}
""" % (ROW_BYTES, (4 if IS_CONTROL else 2) * ROW_BYTES)


def count_accusers(cluster):
    """Returns, for each suspect, the number of honest operators that name it."""
    accuser_counts = collections.Counter()
    for operator in tomllib.loads(cluster.client_config.read_text())["operators"][1:]:
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(operator["browser_urls"][0] + "/v1/head", data=b"", timeout=5) as response:
            accuser_counts.update(map(int, re.findall(r"suspect=(\d)", response.headers.get("tpir-advice", ""))))
    return dict(accuser_counts)


def check_behavior():
    with start_cluster("--synthetic", "2000x256", "--row-bytes", ROW_BYTES, advertises_endpoints=False) as cluster:
        proxy = TcpProxy(cluster, one_way_delay_seconds=0.005)
        with start_frame_proxy(cluster, 1, HANDLER_SOURCE) as replacements:
            config_path = cluster.write_client_config("reader", {**proxy.replacements, **replacements})
            with Reader("python", cluster, config_path) as reader:
                futures, samples = [], []
                for index in range(1, LOOKUP_COUNT + 1):
                    futures.append(reader.start_request("get", "key-1"))
                    time.sleep(0.01)
                    if index % 300 == 0:
                        samples.append(count_accusers(cluster))
                counts = dict(collections.Counter(future.result(60)["status"] for future in futures))
    is_liar_avoided = any(sample.get(1, 0) >= 3 for sample in samples)
    is_honest_operator_avoided = any(
        count >= 3 for sample in samples for suspect, count in sample.items() if suspect != 1
    )
    return (
        is_honest_operator_avoided and not is_liar_avoided,
        f"lookups {counts}; accusers by suspect, every 3 s: {samples}",
    )


run_main(check_behavior)
