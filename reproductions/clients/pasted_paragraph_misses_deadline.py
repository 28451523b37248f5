"""F495, promises S1 (refusals do not depend on the term) and B5.

Ranking for a pasted paragraph that matches many synonyms takes longer than the round delay. Node.js refuses it, and answers a short
term in between. The control has only short terms.
"""

import json
import random
import tempfile
import time
from pathlib import Path

from client_test_support import IS_CONTROL, run_main, run_node, run_tpir, start_cluster

WORD_TEXT = "hypertension diabetes treatment symptoms children heart kidney fever of and don't 2.5 500 10 mg ml"
WORDS = WORD_TEXT.split()
TERM_LENGTHS = [2, 2, 2] if IS_CONTROL else [2, 170, 700]
RECORD_COUNT, SYNONYM_COUNT, SEARCH_COUNT = 5000, 100, 32

NODE_SOURCE = """
const client = await createClient(await loadConfig(parameters[0]));
const terms = parameters.slice(2), refusalCounts = terms.map(() => 0);
for (let round = 0; round < Number(parameters[1]); round++) {
  for (const [index, term] of terms.entries()) {
    await client.search(term).catch((error) => {
      if (error.code !== "decoding_timed_out") throw error;
      refusalCounts[index]++;
    });
    await new Promise((resolve) => setTimeout(resolve, 200));
  }
}
console.log(JSON.stringify(refusalCounts));
"""


def create_text(word_count: int) -> str:
    return " ".join(["dose", *random.choices(WORDS, k=word_count - 1)])


def create_synonym() -> str:
    phrases = json.dumps([" ".join(random.sample(WORDS, 2)) for _ in range(2)])
    return f'[[synonyms]]\nmeaning = "{create_text(8)}"\nphrases = {phrases}\n'


def check_behavior() -> tuple[bool, str]:
    random.seed(1)
    titles = (create_text(random.randint(4, 8)) for _ in range(RECORD_COUNT))
    rows = (json.dumps({"key": f"key-{index}", "title": title, "value": "x"}) for index, title in enumerate(titles))
    with tempfile.TemporaryDirectory() as directory:
        table_path, rules_path = Path(directory, "table.jsonl"), Path(directory, "rules.toml")
        table_path.write_text("\n".join(rows))
        synonyms = "".join(create_synonym() for _ in range(SYNONYM_COUNT))
        rules_path.write_text(f'[[pins]]\nkey = "key-0"\nphrases = ["suicide"]\n{synonyms}', encoding="utf-8")
        with start_cluster("--import", table_path) as cluster:
            run_tpir("search-rules", "set", rules_path, "--config", cluster.directory / "editor.toml")
            time.sleep(1)
            counts = run_node(NODE_SOURCE, cluster.client_config, SEARCH_COUNT, *map(create_text, TERM_LENGTHS))
    summary = f"of {SEARCH_COUNT} searches for terms of {TERM_LENGTHS} words, {counts} were refused"
    return max(counts) - counts[0] > SEARCH_COUNT // 4, summary


if __name__ == "__main__":
    run_main(check_behavior)
