// F703, promise S7.
//
// A pin whose Thai, Chinese or Japanese phrase has a hyphen before a number, such as "โควิด-19", matches only if the
// reader types that hyphen. The control has a space in the phrases.

import { checkFirstHits, startSearchCluster } from "./search_cases.mjs";
import { IS_CONTROL, runCheck } from "./support.mjs";

const HYPHEN = IS_CONTROL ? " " : "-";
const PHRASES = [`ติดโควิด${HYPHEN}19`, `铯${HYPHEN}137中毒`, `ヨウ素${HYPHEN}131`, "cesium-137 poisoning"];
const TERMS = ["ติดโควิด 19", "铯137中毒", "ヨウ素131", "cesium 137 poisoning"];

await runCheck(async () => {
  const rules = `[[pins]]\nkey = "emergency"\nphrases = ${JSON.stringify(PHRASES)}\n`;
  const cluster = startSearchCluster({ emergency: "Emergency help", other: "Asthma" }, rules);
  return checkFirstHits(
    cluster,
    TERMS.map((term) => [term, "emergency"]),
  );
});
