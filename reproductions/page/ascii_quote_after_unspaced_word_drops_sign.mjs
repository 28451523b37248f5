// F444, promises S4 and S6 (the fix of F344 is incomplete).
//
// After a Chinese word and an ASCII or full-width quotation mark, a number loses its minus sign or leading dot. The opposite
// sign or the tenfold dose is first, as an exact match. The control uses typographic double quotes.

import { checkFirstHits, startSearchCluster } from "./search_cases.mjs";
import { IS_CONTROL, runCheck } from "./support.mjs";

await runCheck(async () => {
  const cluster = startSearchCluster({
    "0.5-mg": "劳拉西泮 0.5 mg",
    "5-mg": "劳拉西泮 5 mg",
    "minus-20": "储存 -20",
    "plus-20": "储存 20",
  });
  const quotePairs = IS_CONTROL ? ["“”"] : ['""', "''", "＂＂"];
  const cases = quotePairs.flatMap(([opening, closing]) => [
    [`储存${opening}-20${closing}`, "minus-20"],
    [`劳拉西泮${opening}.5 mg${closing}`, "0.5-mg"],
  ]);
  return checkFirstHits(cluster, cases);
});
