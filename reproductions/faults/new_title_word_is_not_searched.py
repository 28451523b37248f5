"""B3, C9, S4: a record that was put over 60 s ago is not found by a correctly spelt word of its title.

The word is not in the vocabulary until a relayout, and a few edits cause none. `Query::add_word` (search/src/query.rs) ranks the posting
list of an unknown word (0.7) below a spelling correction (0.9) and the two halves of a split (0.8 each), and a
search fetches only three such lists. The list that holds the record is never fetched. With `--control`, the records are in the initial table.
"""

import subprocess
import time

from tpir_cluster import TPIR, Cluster, create_records, require_condition, run_scenario

EXISTING_TITLES = [
    "Home care",
    "Eating less salt",
    "Feeling hopeless",
    "Heart failure",
    "Burn first aid",
    "Irregular heartbeat",
    "Ear infection",
    "Muscle ache",
    "Caring for a child with earwax",
    "How to teach good habits",
]
NEW_TITLES = {
    "homeless": "Homeless health concerns",
    "heartburn": "Heartburn in pregnancy",
    "earache": "Earache in children",
}


def check_searches(is_control):
    records = create_records() + [{"key": title, "title": title, "value": "A guide."} for title in EXISTING_TITLES]
    new_records = [{"key": word, "title": title, "value": "A new guide."} for word, title in NEW_TITLES.items()]
    with Cluster(records + new_records * is_control) as cluster:
        cluster.start_nodes()
        for record in new_records:
            command = [
                TPIR,
                "put",
                record["key"],
                "--value",
                record["value"],
                "--title",
                record["title"],
                "--config",
                cluster.editor_config,
            ]
            require_condition(
                subprocess.run(command, capture_output=True, timeout=60).returncode == 0, "tpir put failed"
            )
        time.sleep(65)
        missed_words = []
        for word in NEW_TITLES:
            require_condition(cluster.run_lookup(word)["status"] == "found", f"the record {word} is absent")
            result = subprocess.run(
                [TPIR, "search", word, "--config", cluster.client_config], capture_output=True, text=True, timeout=60
            )
            require_condition(result.returncode in (0, 1), f"tpir search failed: {result.stderr}")
            hits = [line.split("\t") for line in result.stdout.splitlines()]
            print(f"{word}: {[title for _, title in hits]}")
            if word not in (key for key, _ in hits):
                missed_words.append(word)
        return bool(
            missed_words
        ), f"65 s after the acknowledgments, searches for these title words miss their records: {missed_words}"


run_scenario(check_searches)
