"""After an import has deleted most of a table of the production record count, its export cannot be restored (O11, B8).

Cause: `tpir import --keep-edits-after` asks for all keys that imports deleted in one unpaged request
(`include_deleted_keys`, editor/src/import/key_history.rs), under the 30 s default timeout. The publisher decompresses
every such deletion, and then looks each key up in every partition of the key index (history/reader.rs,
`find_chunk_ids`). There is one partition for each 65,536 edits, so the time is the number of deletions times
the number of edits since the export.

One import changes all 2 million records, and a second deletes 95% of them. That takes about 13 minutes, and the result
depends on the CPU; raise RECORD_COUNT on a faster host. `--control` omits the first import and deletes only 1%.
"""

import os
import re
import time

from scale_cluster import IS_CONTROL, Cluster, run_scenario

RECORD_COUNT = int(os.environ.get("RECORD_COUNT", "2000000"))


def generate_records(record_count, label="Guide"):
    return ({"key": f"guide/{index:07d}", "value": f"{label} number {index}."} for index in range(record_count))


def restore_export():
    with Cluster() as cluster:
        cluster.create_nodes("--import", cluster.write_records("table.jsonl", generate_records(RECORD_COUNT)))
        cluster.start_nodes()
        backup_path = cluster.root_directory / "backup.jsonl"
        result = cluster.run_as_editor("export", backup_path)
        version = re.search(r"version (\d+)", result.stdout + result.stderr)[1]
        label = "Guide" if IS_CONTROL else "Wrong"
        if not IS_CONTROL:
            release_path = cluster.write_records("release.jsonl", generate_records(RECORD_COUNT, label))
            print(cluster.run_as_editor("import", release_path, timeout_seconds=1800).stdout, end="", flush=True)
        kept_count = RECORD_COUNT * (99 if IS_CONTROL else 5) // 100
        truncated_path = cluster.write_records("truncated.jsonl", generate_records(kept_count, label))
        print(
            cluster.run_as_editor("import", truncated_path, "--delete-missing", "--max-delete-percent", 100).stdout,
            end="",
            flush=True,
        )
        started_at = time.monotonic()
        result = cluster.run_as_editor(
            "import",
            backup_path,
            "--keep-edits-after",
            version,
            "--delete-missing",
            "--delete-missing-titles",
            "--dry-run",
            check=False,
        )
        last_line = (result.stderr if result.returncode else result.stdout).strip().splitlines()[-1]
        return result.returncode != 0, (
            f"the restore's dry run exited with {result.returncode} after "
            f"{time.monotonic() - started_at:.0f} s: {last_line}"
        )


run_scenario(restore_export)
