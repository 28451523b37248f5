"""Promises S1 (refusals do not depend on the term) and B5.

With Chinese titles and 100 synonyms, the work on some terms takes longer than the round delay, which is eight times a reference
workload on any device. Node.js refuses them, and answers a short term in between. The control has only short terms.
"""

import json
import random
import tempfile
import time
from pathlib import Path

from client_test_support import IS_CONTROL, run_main, run_node, run_tpir, start_cluster

WORD_TEXT = "高血压 糖尿病 治疗 症状 儿童 患者 药物 心脏 肾 慢性 急性 感染 发热 疼痛 的 和 手术 预防 诊断 癌症"
WORDS = WORD_TEXT.split()
SEPARATORS = [""] * 7 + ["\uff0c"]
TERM_LENGTHS = [6, 6, 6] if IS_CONTROL else [6, 40, 330]
RECORD_COUNT, SYNONYM_COUNT, SEARCH_COUNT = 5000, 100, 16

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


def create_text(length: int) -> str:
    return "".join(random.choice(WORDS) + random.choice(SEPARATORS) for _ in range(length))[:length]


def create_synonym() -> str:
    phrases = json.dumps(["".join(random.sample(WORDS, 3)) for _ in range(6)])
    return f'[[synonyms]]\nmeaning = "{random.choice(WORDS)}"\nphrases = {phrases}\n'


def check_behavior() -> tuple[bool, str]:
    random.seed(1)
    titles = (create_text(random.randint(13, 20)) for _ in range(RECORD_COUNT))
    rows = (json.dumps({"key": f"key-{index}", "title": title, "value": "x"}) for index, title in enumerate(titles))
    with tempfile.TemporaryDirectory() as directory:
        table_path, rules_path = Path(directory, "table.jsonl"), Path(directory, "rules.toml")
        table_path.write_text("\n".join(rows))
        synonyms = "".join(create_synonym() for _ in range(SYNONYM_COUNT))
        rules_path.write_text(f'[[pins]]\nkey = "key-0"\nphrases = ["自杀"]\n{synonyms}', encoding="utf-8")
        with start_cluster("--import", table_path) as cluster:
            run_tpir("search-rules", "set", rules_path, "--config", cluster.directory / "editor.toml")
            time.sleep(1)
            counts = run_node(NODE_SOURCE, cluster.client_config, SEARCH_COUNT, *map(create_text, TERM_LENGTHS))
    summary = f"of {SEARCH_COUNT} searches for terms of {TERM_LENGTHS} characters, {counts} were refused"
    return max(counts) - counts[0] > SEARCH_COUNT // 2, summary


if __name__ == "__main__":
    run_main(check_behavior)
