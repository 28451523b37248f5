"""F285, E14 (K36 is incomplete): a feed that has confirmed a correction gets a false conflict after a change of title.

The pharmacy corrects a dose, and the feed confirms it. The next release changes the title, and the one after it the
dose. editing.md says that this row is written and listed as `overwrite`. The import exits with 3.

--control keeps the title.
"""

from local_cluster import IS_CONTROL, Cluster, run_scenario


def create_rows(title: str, dose: str) -> list[dict[str, str]]:
    return [{"key": "dose", "title": title, "value": dose}, {"key": "news", "title": "News", "value": "week 1"}]


def import_new_dose() -> tuple[bool, str]:
    title = "Dose" if IS_CONTROL else "Dosage"
    with Cluster(create_rows("Dose", "500 mg")) as cluster:
        cluster.add_editor("cms")
        cluster.add_editor("pharmacy")
        cluster.run_as_editor("pharmacy", "put", "dose", "--value", "650 mg")
        cluster.run_as_editor("cms", "import", cluster.write_feed(create_rows("Dose", "650 mg")))
        cluster.run_as_editor("cms", "import", cluster.write_feed(create_rows(title, "650 mg")))
        result = cluster.run_as_editor("cms", "import", cluster.write_feed(create_rows(title, "700 mg")), check=False)
        value = cluster.look_up_value("dose")
    return value != "700 mg", f"the import exits with {result.returncode}; a reader gets {value!r}; expected '700 mg'"


run_scenario(import_new_dose)
