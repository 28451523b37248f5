"""E20: `tpir revert --editor` restores the reverted editor's own earlier edit, and reports the record as reverted.

Scenario 1: a leaked credential writes "50000 mg" and later "spam". The owner reverts from a version that is too late,
and so gets "50000 mg". The credential, which is not revoked yet, writes once more. The owner revokes it and reverts from
the right version. Scenario 2: the credential changes a title; another editor corrects the value, which keeps that
title; the credential changes the value again; the owner revokes it and reverts.

E20: each record is as it was before the credential's edits, or it is kept and listed. Instead, the revert writes a
record with the credential's value (1) or title (2), and prints "1 reverted, 0 already as before, 0 edited later and
kept". A second run prints "1 already as before". Nothing tells the owner that the content is still served.

Cause: crates/owner/publisher/src/history/revert.rs, judge_entry. `earlier_edits.iter().rev().take_while(is_own)` stops
at any other edit, even at a revert of the same editor, and the target's earlier entries return Verdict::Superseded,
which is neither counted nor listed.

--control leaves out the edit between the credential's edits.
"""

import json

from local_cluster import IS_CONTROL, Cluster, run_scenario

ROWS = [
    {"key": "dose", "title": "Paracetamol dose", "value": "500 mg"},
    {"key": "helpline", "title": "Helpline 116 123", "value": "Open all day"},
]


def is_listed_by_revert(cluster, editor, good_version, key):
    """Revokes `editor` and reverts its edits. Returns whether the command fails or mentions `key`."""
    cluster.run_as_owner("editor", "revoke", editor)
    result = cluster.run_as_editor("admin", "revert", "--editor", editor, "--after-version", good_version, check=False)
    return result.returncode != 0 or json.dumps(key) in result.stdout + result.stderr


def run_reverts():
    findings = []
    with Cluster(ROWS) as cluster:
        for name in ["leaked1", "leaked2", "pharmacy"]:
            cluster.add_editor(name)
        good_version, _ = cluster.export_records()

        first_version = cluster.run_for_version("leaked1", "put", "dose", "--value", "50000 mg")
        cluster.run_as_editor("leaked1", "put", "dose", "--value", "spam")
        if not IS_CONTROL:
            cluster.run_as_editor("admin", "revert", "--editor", "leaked1", "--after-version", first_version)
        cluster.run_as_editor("leaked1", "put", "dose", "--value", "more spam")
        is_listed = is_listed_by_revert(cluster, "leaked1", good_version, "dose")
        value = cluster.look_up_value("dose")
        if value != "500 mg" and not is_listed:
            findings.append(f"dose is {value!r}, expected '500 mg'")

        cluster.run_as_editor("leaked2", "put", "helpline", "--value", "Open all day", "--title", "Helpline 0900 555")
        if not IS_CONTROL:
            cluster.run_as_editor("pharmacy", "put", "helpline", "--value", "Open day and night")
        cluster.run_as_editor("leaked2", "put", "helpline", "--value", "Closed")
        is_listed = is_listed_by_revert(cluster, "leaked2", good_version, "helpline")
        title = cluster.export_records()[1]["helpline"]["title"]
        if title != "Helpline 116 123" and not is_listed:
            findings.append(f"the title of helpline is {title!r}, expected 'Helpline 116 123'")
    if findings:
        return True, "the revert exited with 0, listed nothing, and left the editor's content: " + "; ".join(findings)
    return False, "each record was restored or listed"


run_scenario(run_reverts)
