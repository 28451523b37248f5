// Promises S6 and S7.
//
// If a term has a synonym's phrase, its "%" is lost: "xylocaine 2%" lists "Lidocaine 1% 2 ml" first, as an exact match.
// The control types the synonym's meaning.

import { checkFirstHits, startSearchCluster } from "./search_cases.mjs";
import { IS_CONTROL, runCheck } from "./support.mjs";

await runCheck(async () => {
  const titles = {
    "1-percent": "Lidocaine 1% 2 ml",
    "2-percent": "Lidocaine hydrochloride injection 2%",
    "5-mg": "Lidocaine 5 mg",
    "5-percent": "Lidocaine 5% medicated plaster",
  };
  const cluster = startSearchCluster(titles, '[[synonyms]]\nmeaning = "lidocaine"\nphrases = ["xylocaine"]\n');
  const name = IS_CONTROL ? "lidocaine" : "xylocaine";
  return checkFirstHits(cluster, [
    [`${name} 2%`, "2-percent"],
    [`${name} 5%`, "5-percent"],
  ]);
});
