"""B9, E10, E22: an import that has written every record writes them all again, and so undoes a later acknowledged import.

One operator's scan server is down. An import of 3,000 new titles writes every record and then waits for its relayout,
which needs that operator. Readers already get the records. The same credential imports a small fix, which exits 0, and
readers get the fix. When the relayout fails (after 120 s; here at once, because the operator's mirror stops too), the
first import "indexes the titles without a relayout" by writing its rows again. That undoes the fix. Both commands exit
0, and neither names the record.

Cause: crates/owner/editor/src/import.rs, index_written_records, sends the file's rows and not the current records.
Their precondition fails, but import/sender.rs, remove_corrected_edits, keeps only other credentials' imports and single
edits, and retries over the credential's own later imports and reverts.

--control stops no process, so the relayout succeeds.
"""

import subprocess
import time

from local_cluster import IS_CONTROL, TPIR, Cluster, SetupError, run_scenario

RECORD_COUNT = 3000


def run_imports():
    rows = [
        {"key": f"drug-{index}", "title": f"Drug number {index}", "value": "5000 mg"} for index in range(RECORD_COUNT)
    ]
    with Cluster([{"key": "seed", "value": "seed"}]) as cluster:
        deadline = time.monotonic() + 60
        while not cluster.send_request(cluster.find_leader(), "admin", "/v1/table")[1].get("can_relayout"):
            if time.monotonic() > deadline:
                raise SetupError("can_relayout is still false after 60 s")
            time.sleep(0.2)
        if not IS_CONTROL:
            cluster.kill_node("scan-7-r0-s0")
        process = subprocess.Popen(
            [TPIR, "import", cluster.write_feed(rows), "--config", cluster.get_config_path("admin")],
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )
        try:
            while len(cluster.export_records()[1]) <= RECORD_COUNT:
                if time.monotonic() > deadline:
                    raise SetupError("the import has not written its records within 60 s")
                time.sleep(0.2)
            time.sleep(2)
            cluster.run_as_editor("admin", "import", cluster.write_feed([{**rows[7], "value": "500 mg"}]))
            assert cluster.look_up_value("drug-7") == "500 mg", "readers do not get the fix"
            if not IS_CONTROL:
                cluster.kill_node("mirror-7")
            output = process.communicate(timeout=160)[0]
        finally:
            process.kill()
        print("first import:\n    " + "\n    ".join(output.splitlines()[-4:]))
        value = cluster.look_up_value("drug-7")
    return (
        value != "500 mg",
        f"the first import exited with {process.returncode}; drug-7 is {value!r}, expected '500 mg'",
    )


run_scenario(run_imports)
