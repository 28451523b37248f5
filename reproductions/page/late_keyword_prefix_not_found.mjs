// Promise S8: keywords find a record as title words do.
//
// The beginning of a keyword finds nothing if 64 bytes of keywords precede it. The control puts these keywords first.

import { checkFirstHits, raiseFloor, startSearchCluster } from "./search_cases.mjs";
import { IS_CONTROL, runCheck } from "./support.mjs";

const SEARCHED_KEYWORDS = "Tachipirina acetaminophen";
const OTHER_KEYWORDS = "Tylenol Panadol Calpol Doliprane Efferalgan Dafalgan Benuron";

await runCheck(async () => {
  const cluster = startSearchCluster({ asthma: "Asthma" });
  const keywords = IS_CONTROL ? `${SEARCHED_KEYWORDS} ${OTHER_KEYWORDS}` : `${OTHER_KEYWORDS} ${SEARCHED_KEYWORDS}`;
  cluster.putRecord("paracetamol", "Paracetamol", "Text.", ["--keywords", keywords]);
  raiseFloor(cluster);
  return checkFirstHits(cluster, [
    ["tachip", "paracetamol"],
    ["acetamin", "paracetamol"],
  ]);
});
