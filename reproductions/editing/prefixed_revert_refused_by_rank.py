"""F142: a credential with prefixes cannot revert any row of its import if that deleted one record with a rank.

Promise: E20. --control gives the deleted record rank 0.
"""

from local_cluster import IS_CONTROL, Cluster, run_scenario


def revert_own_import() -> tuple[bool, str]:
    rows = [{"key": f"es/{index}", "title": f"Guia {index}", "value": "500 mg"} for index in range(10)]
    ranked_row = {"key": "es/crisis", "title": "Crisis", "value": "024", "search_rank": 0 if IS_CONTROL else 5}
    with Cluster([*rows, ranked_row]) as cluster:
        cluster.add_editor("translator", "--prefix", "es/")
        bad_feed = cluster.write_feed([{**row, "value": "5000 mg"} for row in rows])
        cluster.run_as_editor("translator", "import", bad_feed, "--delete-missing", "--import-id", "weekly")
        cluster.run_as_editor("translator", "revert", "weekly", "--dry-run")
        exit_code = cluster.run_as_editor("translator", "revert", "weekly", check=False).returncode
        bad_count = sum(record["value"] == "5000 mg" for record in cluster.export_records()[1].values())
        return bad_count > 0, f"the revert exits with {exit_code}; {bad_count} of {len(rows)} bad rows stay"


run_scenario(revert_own_import)
