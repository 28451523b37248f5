// Promise S7: a term that contains a pin's phrase lists its record first, and a synonym's phrase is searched as its meaning.
//
// A dash that a reader types after the phrase ("I want to kill myself- help", "overdose- what to do") disables the pin
// and the synonym. Cause: fold_phrase in crates/core/search/src/phrases.rs appends the token's `written_sign`, and
// find_trailing_sign in token.rs reads any attached or final dash as the minus of "O-", so "overdos- " does not start
// with "overdos ". The rules are the shipped starter rules. The control has a comma in place of each dash.

import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { Cluster, IS_CONTROL, runCheck, runCheckedCommand, sleep } from "./support.mjs";

/** An excerpt of crates/cli/assets/health_search_rules.toml. */
const RULES = `
[[pins]]
key = "suicide"
phrases = ["suicide", "self-harm"]

[[pins]]
key = "emergency"
phrases = ["can't breathe", "overdose", "too many pills"]

[[synonyms]]
meaning = "suicide"
phrases = ["want to kill myself", "kill myself", "want to die"]
`;
const CASES = [
  ["I want to kill myself- help", "suicide"],
  ["I want to die -", "suicide"],
  ["overdose- what to do", "emergency"],
  ["took too many pills- what now", "emergency"],
  ["can't breathe\u2013 please help", "emergency"],
];

await runCheck(async () => {
  const cluster = Cluster.start([
    { key: "suicide", title: "Suicide", value: "Call the crisis line." },
    { key: "emergency", title: "Call an ambulance", value: "Dial 112." },
    { key: "pills", title: "Birth control pills", value: "Take one daily." },
    { key: "germs", title: "How to kill germs", value: "Wash your hands." },
  ]);
  const rulesPath = join(cluster.directory, "rules.toml");
  writeFileSync(rulesPath, RULES);
  runCheckedCommand(["search-rules", "set", rulesPath, "--config", cluster.editorConfig]);
  await sleep(2000);
  let failureCount = 0;
  for (const [dashedTerm, pinnedKey] of CASES) {
    const term = IS_CONTROL ? dashedTerm.replace(/[-\u2013]/, ",") : dashedTerm;
    const keys = cluster.searchTitles(term).hits.map(({ key }) => key);
    console.log(`"${term}": expected ${pinnedKey} first, got [${keys}]`);
    failureCount += Number(keys[0] !== pinnedKey);
  }
  return {
    hasBug: failureCount > 0,
    summary: `${failureCount} of ${CASES.length} terms with a pinned phrase did not list the pin first`,
  };
});
