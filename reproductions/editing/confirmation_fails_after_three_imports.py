"""F541, E14 (K36 is incomplete): a confirmation has no effect once another credential's imports changed the field three times.

docs/editing.md promises that a new value is written if the credential "confirmed the corrections, fewer than eight".
FieldChanges::new sets may_omit_corrections at the retained count, which is three for imports.

--control makes two imports.
"""

from local_cluster import IS_CONTROL, Cluster, SetupError, run_scenario


def create_rows(dose: str) -> list[dict[str, str]]:
    return [{"key": "dose", "value": dose}, {"key": "news", "value": "week 1"}]


def change_confirmed_row() -> tuple[bool, str]:
    with Cluster(create_rows("100 mg")) as cluster:
        cluster.add_editor("pharmacy")
        cluster.add_editor("cms")
        for dose in ["200 mg", "300 mg", "400 mg"][int(IS_CONTROL) :]:
            cluster.run_as_editor("pharmacy", "import", cluster.write_feed(create_rows(dose)))
        if "confirm" not in cluster.run_as_editor("cms", "import", cluster.write_feed(create_rows("400 mg"))).stdout:
            raise SetupError("the import of the unchanged row listed no confirmation")
        result = cluster.run_as_editor("cms", "import", cluster.write_feed(create_rows("450 mg")), check=False)
        value = cluster.look_up_value("dose")
    return value != "450 mg", f"the import exits with {result.returncode}, and a reader gets {value!r}"


run_scenario(change_confirmed_row)
