"""E20: the revert of an import that was resumed after a loss of the history is partial, unconfirmed and silent.

An import is interrupted, and all three publisher disks are lost. The table recovers from the mirrors, without its
history. The import is resumed with the same --import-id, as its error message advises. docs/editing.md: "If the history
may lack a part of the import, the revert needs --allow-incomplete". Instead, `tpir revert ID` exits 0, mentions no gap,
and leaves the records of the first run.

Cause: crates/owner/publisher/src/history/selection.rs, select_import, looks only for gaps after the import's last
version. `missing` is 0, because reader.rs, count_import_edits, numbers the resumed part from the stored parts alone.

--control restarts the publishers with their disks.
"""

import os
import re
import shutil

from local_cluster import IS_CONTROL, Cluster, run_scenario

RECORD_COUNT = 100


def create_rows(value, count=RECORD_COUNT):
    return [{"key": f"key-{index}", "value": value} for index in range(count)]


def run_revert():
    with Cluster(create_rows("good")) as cluster:
        # The first run has written 60 rows when it is interrupted.
        cluster.run_as_editor(
            "admin", "import", cluster.write_feed(create_rows("bad", 60)), "--import-id", "release-17"
        )
        for index in range(3):
            cluster.kill_node(f"publisher-{index}")
        for index in range(0 if IS_CONTROL else 3):
            node_directory = f"{cluster.directory}/publisher-{index}"
            shutil.rmtree(f"{node_directory}/data")
            os.remove(f"{node_directory}/data.high-water-mark")
            cluster.run_command("node", "init", "publisher", "--config", f"{node_directory}/config.toml")
        cluster.start_processes()
        arguments = ["import", cluster.write_feed(create_rows("bad")), "--import-id", "release-17"]
        for _ in range(3):
            result = cluster.run_as_editor("admin", *arguments, check=False)
            if match := re.search(r"--accept-gaps-before (\d+)", result.stderr):
                arguments[4:] = ["--accept-gaps-before", match.group(1)]
            if result.returncode == 0:
                break
        assert result.returncode == 0, "the import has not resumed"
        result = cluster.run_as_editor("admin", "revert", "release-17", check=False)
        bad_count = sum(record["value"] == "bad" for record in cluster.export_records()[1].values())
    is_silent = result.returncode == 0 and "gap" not in result.stdout + result.stderr
    return (
        is_silent and bad_count > 0,
        f"the revert exited with {result.returncode}, and {bad_count} records of the import remain",
    )


run_scenario(run_revert)
