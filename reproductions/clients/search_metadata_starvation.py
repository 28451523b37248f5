"""Concurrent searches of one client time out with seven healthy operators while guides are edited (B5, C13, S2).

The client makes 10 searches/s over a link with a round trip of 400 ms, and guides are edited at the production rate.

Cause: a session runs one metadata download at a time (create_metadata_request in
crates/client/client/src/sans_io/metadata_fetch.rs), and each search waits in AwaitingMetadata for the index directory
of exactly the version that it chose first (lookup/versions.rs). It has no fallback, the floor does not restart it, and
it never moves to a newer version whose metadata has arrived. When the directory changes more often than once a round
trip, the waiting versions accumulate. Older searches also poll less often for the free slot, so they starve until the
timeout while newer ones succeed.

In the control the same edits go to records without titles, which leave the index unchanged.
"""

import collections
import json
import random
import tempfile
import threading
import time

from client_test_support import IS_CONTROL, Reader, TcpProxy, run_main, run_tpir, start_cluster

SEARCHES_PER_SECOND = 10
# 30,000 edits an hour.
EDITS_PER_SECOND = 8.3
ONE_WAY_DELAY_SECONDS = 0.2
DURATION_SECONDS = 70
GUIDE_COUNT = 2000

generator = random.Random(1)
WORDS = ["".join(generator.choices("abcdefghilmnoprstu", k=generator.randint(4, 9))) for _ in range(6000)]


def generate_text(word_count):
    return " ".join(generator.choices(WORDS, k=word_count))


def run_edits(cluster, stop_event):
    started_at = time.monotonic()
    for index in range(int(EDITS_PER_SECOND * 150)):
        if stop_event.wait(max(0, started_at + index / EDITS_PER_SECOND - time.monotonic())):
            return
        key = f"{'untitled' if IS_CONTROL else 'guide'}-{generator.randrange(GUIDE_COUNT)}"
        run_tpir("put", key, "--value", generate_text(150), "--config", cluster.directory / "editor.toml")


def check_behavior():
    with tempfile.NamedTemporaryFile("w", suffix=".jsonl") as table_file:
        for index in range(GUIDE_COUNT):
            print(
                json.dumps({"key": f"guide-{index}", "title": generate_text(4), "value": generate_text(150)}),
                file=table_file,
            )
        table_file.flush()
        with start_cluster("--import", table_file.name, advertises_endpoints=False) as cluster:
            proxy, stop_event = TcpProxy(cluster, ONE_WAY_DELAY_SECONDS), threading.Event()
            edit_thread = threading.Thread(target=run_edits, args=(cluster, stop_event))
            edit_thread.start()
            try:
                with Reader("python", cluster, cluster.write_client_config("reader", proxy.replacements)) as reader:
                    reader.start_request("search", WORDS[0]).result(60)
                    futures, end_time = [], time.monotonic() + DURATION_SECONDS
                    while time.monotonic() < end_time:
                        time.sleep(random.expovariate(SEARCHES_PER_SECOND))
                        futures.append(reader.start_request("search", random.choice(WORDS)))
                    reports = [future.result(90) for future in futures]
            finally:
                stop_event.set()
                edit_thread.join()
    counts = dict(collections.Counter(report["status"] for report in reports))
    durations = sorted(report["seconds"] for report in reports)
    return "timed_out" in counts, f"{counts}, median {durations[len(durations) // 2]} s, maximum {durations[-1]} s"


run_main(check_behavior)
