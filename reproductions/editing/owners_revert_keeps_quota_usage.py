"""F152: after another credential has reverted an import, its records still count toward the importer's quota.

Promises: E27 (net of deletions), E20. --control lets the importer revert it.
"""

from local_cluster import IS_CONTROL, Cluster, run_scenario

ROW_COUNT = 6000


def create_rows(key_prefix: str) -> list[dict[str, str]]:
    return [{"key": f"{key_prefix}{index}", "value": "Texto"} for index in range(ROW_COUNT)]


def import_after_revert() -> tuple[bool, str]:
    with Cluster([{"key": "dose", "value": "500 mg"}]) as cluster:
        cluster.add_editor("translator", "--prefix", "es/")
        cluster.run_as_editor(
            "translator", "import", cluster.write_feed(create_rows("es/typo-")), "--import-id", "weekly"
        )
        cluster.run_as_editor("translator" if IS_CONTROL else "admin", "revert", "weekly")
        usage = cluster.run_as_owner("editor", "quota", "translator").stdout.strip()
        exit_code = cluster.run_as_editor(
            "translator", "import", cluster.write_feed(create_rows("es/")), check=False
        ).returncode
        written_count = len(cluster.export_records("translator")[1])
        return exit_code != 0, (
            f"with no record in es/: {usage}; the corrected import exits with {exit_code} "
            f"after {written_count} of {ROW_COUNT} rows"
        )


run_scenario(import_after_revert)
