"""E14: a file without a keywords column confirms the removal of keywords, and a later file overwrites that correction.

A pharmacist clears the misleading keyword "children". The feed imports a file without a keywords column, and then
one with the keywords "children" and "fever".

--control replaces the keyword with "adults" instead of clearing it. --no-confirmation leaves out the first import.
"""

import sys

from local_cluster import IS_CONTROL, Cluster, SetupError, run_scenario

ROW = {"key": "aspirin", "title": "Aspirin", "value": "500 mg"}


def import_keywords() -> tuple[bool, str]:
    with Cluster([{**ROW, "keywords": ["children"]}]) as cluster:
        cluster.add_editor("pharmacy")
        operation = {"op": "put", **ROW, "keywords": ["adults"] if IS_CONTROL else []}
        status, reply = cluster.send_request(
            cluster.find_leader(), "pharmacy", "/v1/edits", {"operations": [operation]}
        )
        if status != 200:
            raise SetupError(f"the correction got status {status}: {reply}")
        if "--no-confirmation" not in sys.argv:
            cluster.run_as_editor("admin", "import", cluster.write_feed([ROW]))
        path = cluster.write_feed([{**ROW, "keywords": ["children", "fever"]}])
        exit_code = cluster.run_as_editor("admin", "import", path, check=False).returncode
        keywords = cluster.export_records()[1]["aspirin"].get("keywords", [])
    return (
        "children" in keywords,
        f"the import exits with {exit_code}, and the keywords are {keywords}; expected exit 3",
    )


run_scenario(import_keywords)
