"""E14, E20: an import republishes a row that another credential reverted, if its own credential reverted a newer import.

cms imports a wrong dose (release-1), and then another one (release-2). cms reverts release-2, and pharmacy reverts
release-1, in the documented order. The next feed repeats the row of release-1. docs/editing.md: a row that "a revert
undid" stays and is listed as `keep`, unless "you reverted" it. Instead, the import writes the row and exits 0.

--control lets pharmacy run both reverts.
"""

from local_cluster import IS_CONTROL, Cluster, SetupError, run_scenario


def create_rows(dose: str) -> list[dict[str, str]]:
    return [{"key": "dose", "value": dose}, {"key": "asthma", "value": "A guide"}]


def run_feeds() -> tuple[bool, str]:
    with Cluster(create_rows("500 mg")) as cluster:
        cluster.add_editor("cms")
        cluster.add_editor("pharmacy")
        cluster.run_as_editor("cms", "import", cluster.write_feed(create_rows("5000 mg")), "--import-id", "release-1")
        cluster.run_as_editor("cms", "import", cluster.write_feed(create_rows("5 g")), "--import-id", "release-2")
        cluster.run_as_editor("pharmacy" if IS_CONTROL else "cms", "revert", "release-2")
        cluster.run_as_editor("pharmacy", "revert", "release-1")
        if cluster.look_up_value("dose") != "500 mg":
            raise SetupError("the reverts did not restore 500 mg")
        cluster.run_as_editor("cms", "import", cluster.write_feed(create_rows("5000 mg")), check=False)
        value = cluster.look_up_value("dose")
    return value != "500 mg", f"a reader gets {value!r}; expected '500 mg'"


run_scenario(run_feeds)
