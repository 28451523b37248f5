"""F641, O11 (the fix of F92 is incomplete): after a mass deletion, the runbook's restore fails if many deleted records have a put.

The first /v1/later-edits reply lists every deleted key with a put since the export. It is not paged, and the editor reads at
most 64 MiB. By default 100,000 puts have an author and a reason near their limits. --no-notes makes 720,000 puts without
either, which is one day at the production edit rate.

--control makes the same puts, but the bad import deletes only a tenth of the records.
"""

import json
import sys
import time

from fixture.cluster import Cluster, run_scenario
from fixture.edit_api import EditClient
from fixture.scenario import IS_CONTROL, SetupError, Verdict

HAS_NOTES = "--no-notes" not in sys.argv
RECORD_COUNT = 100_000 if HAS_NOTES else 720_000
NOTE = {"author": "a" * 120, "reason": "r" * 500} if HAS_NOTES else {}
REQUEST_KEY_COUNT = 5000
TIMEOUT_SECONDS = 900


def restore_export(cluster: Cluster) -> Verdict:
    keys = [f"clinic/opening-hours/{index:07}" for index in range(RECORD_COUNT)]
    cluster.create_local("--import", cluster.write_records({"key": key, "value": "old"} for key in keys))
    cluster.start_and_wait()
    path, client = cluster.root_directory / "export.jsonl", EditClient(cluster, 30)
    version = json.loads(cluster.run_as_editor("export", path, "--json").stdout)["version"]
    for start in range(0, RECORD_COUNT, REQUEST_KEY_COUNT):
        operations = [{"op": "put", "key": key, "value": "new"} for key in keys[start : start + REQUEST_KEY_COUNT]]
        headers = {"Idempotency-Key": f"puts-{start}"}
        status, reply = client.call_leader("/v1/edits", {"operations": operations, **NOTE}, headers)
        if status != 200:
            raise SetupError(f"/v1/edits returned {status}: {reply}")
    remaining_keys = keys[: RECORD_COUNT * 9 // 10 if IS_CONTROL else 100]
    feed_path = cluster.write_records([{"key": key, "value": "new"} for key in remaining_keys])
    options = ["--delete-missing", "--max-delete-percent", 100, "--overwrite-corrections"]
    cluster.run_as_editor("import", feed_path, *options, timeout_seconds=TIMEOUT_SECONDS)
    options = ["--keep-edits-after", version, "--delete-missing", "--delete-missing-titles"]
    started_at = time.monotonic()
    result = cluster.run_as_editor("import", path, *options, check=False, timeout_seconds=TIMEOUT_SECONDS)
    duration_seconds = time.monotonic() - started_at
    value = cluster.get_newest_value(keys[-1])
    message = f"the restore exits with {result.returncode} after {duration_seconds:.0f} s, and a reader gets {value!r}"
    return value != "new", message


run_scenario(restore_export, Cluster())
