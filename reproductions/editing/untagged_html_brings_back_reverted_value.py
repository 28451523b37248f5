"""A file without any tag that drops `--value-format html --style-sheet` brings back the reverted release, unlisted.

`may_be_rewritten` in import/equivalence.rs finds no sign of markup, so the import compares only exact hashes.
The control keeps `--value-format html`, and drops only the style sheet.
"""

import json

from fixture.cluster import run_scenario
from fixture.relays import RelayedCluster
from fixture.scenario import IS_CONTROL, Verdict, log_message, require_condition

GOOD_VALUE, BAD_VALUE = "500 mg", "5000 mg"


def run_releases(cluster: RelayedCluster) -> Verdict:
    def list_rows(value: str) -> list[dict[str, str]]:
        return [{"key": "dose", "title": "Dose", "value": value}, {"key": "cold", "title": "Cold", "value": "Rest"}]

    cluster.create_local("--import", cluster.write_records(list_rows(GOOD_VALUE)))
    cluster.start_all()
    feed = ("import", cluster.write_records(list_rows(BAD_VALUE)), "--config", cluster.add_editor("cms"), "--json")
    sheet_path, format_options = cluster.root_directory / "site.css", ("--value-format", "html")
    sheet_path.write_text("body{font-weight:bold}")
    cluster.run_command(*feed, *format_options, "--style-sheet", sheet_path, "--import-id", "release-2")
    cluster.run_as_editor("revert", "release-2")
    require_condition(cluster.get_newest_value("dose") == GOOD_VALUE, "the revert changed nothing")
    result = cluster.run_command(*feed, *(format_options if IS_CONTROL else ()), check=False)
    log_message(result.returncode, result.stdout, result.stderr)
    later_edits = json.loads(result.stdout or "{}").get("later_edits")
    value = cluster.get_newest_value("dose")
    return (
        value != GOOD_VALUE,
        f"the import exited with {result.returncode} and kept {later_edits}; readers get {value}",
    )


run_scenario(run_releases, RelayedCluster())
