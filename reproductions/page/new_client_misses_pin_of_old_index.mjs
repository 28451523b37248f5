// Promise S7, during the upgrade from 0.3.0.
//
// A publisher of 0.3.0 stores the phrase "24/7" as two words, and a new client reads the term as one. Until the index is
// rebuilt, a new client or page misses such pins and synonyms. CHANGELOG.md names only the reverse case. The control
// searches with the client of 0.3.0. It needs TPIR_0_3_0.

import { checkFirstHits, startSearchCluster } from "./search_cases.mjs";
import { IS_CONTROL, runCheck } from "./support.mjs";

await runCheck(async () => {
  const clientExecutable = IS_CONTROL ? process.env.TPIR_0_3_0 : process.env.TPIR;
  const phrases = ["24/7 crisis line", "180/120", "fever 40.5"];
  process.env.TPIR = process.env.TPIR_0_3_0;
  const rules = `[[pins]]\nkey = "emergency"\nphrases = ${JSON.stringify(phrases)}\n`;
  const cluster = startSearchCluster({ emergency: "Get help now" }, rules);
  process.env.TPIR = clientExecutable;
  return checkFirstHits(
    cluster,
    phrases.map((phrase) => [phrase, "emergency"]),
  );
});
