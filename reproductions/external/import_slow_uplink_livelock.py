"""Over a slow but lossless uplink, `tpir import` sends the same requests again and again, and a larger file never completes.

Promises: C22 (slow links work), E10, E11. With a 60 MB file at the same 2 Mbit/s, the command uploads 150 MB, writes a
sixth of the rows, and exits 3 after 600 s; this script uses a smaller file and its own timeout.
Cause: the import opens 40 requests of about 1 MiB on one connection (CONCURRENT_REQUEST_COUNT in
crates/owner/editor/src/import.rs), and h2 serves the streams in turn. The publisher applies its 10 s read timeout to each
stream (TimeoutBody in crates/core/server-runtime/src/connection.rs), although the connection is delivering other streams'
data. It discards the partial body, and the client starts that request again.

With --control, the same proxy forwards at 100 Mbit/s.
"""

import json
import random
import subprocess

from local_cluster import BASE_PORT, IS_CONTROL, TPIR, RateLimiter, run_main, start_cluster, start_proxy

RECORD_COUNT, VALUE_BYTES = 7000, 3000
UPLINK_BYTES_PER_SECOND = 12_500_000 if IS_CONTROL else 250_000
# The requests have 29 MB with their Base64 values, which the slow uplink carries in 115 s.
TIMEOUT_SECONDS = 165


def check_import():
    with start_cluster() as cluster:
        path, generator = cluster.root_directory / "guides.jsonl", random.Random(1)
        words = ["".join(generator.choices("abcdefghijklmnopqrstuvwxyz", k=6)) for _ in range(3000)]
        with path.open("w") as file:
            for index in range(RECORD_COUNT):
                value = " ".join(generator.choices(words, k=VALUE_BYTES // 7))
                file.write(json.dumps({"key": f"guide-{index}", "value": value}) + "\n")

        limiter, config_text = RateLimiter(UPLINK_BYTES_PER_SECOND), cluster.editor_config.read_text()
        for index in range(3):
            port = int(cluster.read_config(f"publisher-{index}")["node"]["listen"].rsplit(":", 1)[1])
            start_proxy(BASE_PORT + 90 + index, port, limiter)
            config_text = config_text.replace(f':{port}"', f':{BASE_PORT + 90 + index}"')
        config_path = cluster.root_directory / "proxied-editor.toml"
        config_path.write_text(config_text)

        try:
            exit_code = subprocess.run(
                [TPIR, "import", path, "--config", config_path], timeout=TIMEOUT_SECONDS
            ).returncode
        except subprocess.TimeoutExpired:
            exit_code = None
        file_bytes, record_count = path.stat().st_size, len(cluster.export_records()) - 1
        outcome = f"still ran after {TIMEOUT_SECONDS} s" if exit_code is None else f"exited with {exit_code}"
        message = (
            f"the import {outcome}, wrote {record_count} of {RECORD_COUNT} rows, and uploaded "
            f"{limiter.total_bytes} bytes for a file of {file_bytes}"
        )
        return exit_code != 0, message


run_main(check_import)
