"""E14: an import without options undoes two kinds of correction, lists neither, and exits 0.

docs/editing.md: "A correction is a put or delete, or another credential's import, since your imports last changed that
field." A row that is what it replaced is kept and listed; one that has changed too is a conflict, or is listed as
`overwrite` if only the importing credential corrected the record.

1. Another credential's import is ignored if it returns a field to a state from before the feed's last few imports.
   The feed adds a guide, and `safety` withdraws it with `import --delete-missing`; the feed changes a dose, and `safety`
   imports the previous one. The next feed has reworded both rows. Expected: exit 3 with two conflicts.
2. A record that the feed's own credential added with `tpir put` is deleted by `--delete-missing`, or replaced by a row.
   Expected: `keep` for the first and `overwrite` for the second. A deployment with one credential has no other case.

Cause: crates/owner/editor/src/import/verdict.rs. (1) FieldChanges::new takes any import that restores an earlier hash
for a revert, whatever its import id, and a revert protects only against the very row that it replaced. (2) judge_row
drops the verdict with "An editor's own addition corrects nothing". The documents state neither exception.

--control makes the same changes with `tpir put` and `tpir delete` of the credential `safety`.
"""

import json

from local_cluster import IS_CONTROL, Cluster, run_scenario


def write_feed(cluster, values):
    return cluster.write_feed([{"key": key, "value": value} for key, value in values.items()])


def list_silent_changes(cluster, feed_values, keys, *arguments):
    """Imports `feed_values` as cms. Describes each of `keys` that changes although the output does not name it."""
    old_values = {key: cluster.look_up_value(key) for key in keys}
    result = cluster.run_as_editor("cms", "import", write_feed(cluster, feed_values), *arguments, check=False)
    new_values = {key: cluster.look_up_value(key) for key in keys}
    return [
        f"{key}: {old_values[key]!r} became {new_values[key]!r}"
        for key in keys
        if new_values[key] != old_values[key] and json.dumps(key) not in result.stdout + result.stderr
    ]


def run_feeds():
    feed = {"a/asthma": "A guide", "a/flu": "A guide", "a/dose": "500 mg"}
    with Cluster([{"key": "seed", "value": "seed"}]) as cluster:
        cluster.add_editor("cms")
        cluster.add_editor("safety")
        cluster.run_as_editor("cms", "import", write_feed(cluster, feed))
        week_2_feed = {**feed, "a/dose": "5000 mg", "a/recalled": "Take twice a day"}
        cluster.run_as_editor("cms", "import", write_feed(cluster, week_2_feed))
        if IS_CONTROL:
            cluster.run_as_editor("safety", "put", "a/dose", "--value", "500 mg")
            cluster.run_as_editor("safety", "delete", "a/recalled")
        else:
            cluster.run_as_editor(
                "safety",
                "import",
                write_feed(cluster, feed),
                "--prefix",
                "a/",
                "--delete-missing",
                "--overwrite-corrections",
            )
        week_3_feed = {**feed, "a/dose": "5000 mg daily", "a/recalled": "Take twice daily"}
        changes = list_silent_changes(cluster, week_3_feed, ["a/dose", "a/recalled"])

        feed = {"b/asthma": "A guide", "b/flu": "A guide"}
        cluster.run_as_editor("cms", "import", write_feed(cluster, feed))
        for key in ["b/outbreak", "b/measles"]:
            cluster.run_as_editor("safety" if IS_CONTROL else "cms", "put", key, "--value", "Urgent advice")
        changes += list_silent_changes(
            cluster, {**feed, "b/measles": "Draft"}, ["b/outbreak", "b/measles"], "--prefix", "b/", "--delete-missing"
        )
    if changes:
        return True, "imports undid corrections without naming them: " + "; ".join(changes)
    return False, "each correction was kept or named"


run_scenario(run_feeds)
