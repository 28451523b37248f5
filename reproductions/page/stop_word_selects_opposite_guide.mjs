// Promises S3 (best first) and S6 (`is_approximate`).
//
// "IM", "with" and "can't" are stop words, so "adrenaline IM dose" lists the intravenous dose first, as an exact match.
// The control replaces each with a word that is not a stop word, in the titles and in the terms.

import { checkFirstHits, startSearchCluster } from "./search_cases.mjs";
import { IS_CONTROL, runCheck } from "./support.mjs";

const [ROUTE, PREPOSITION, NEGATION] = IS_CONTROL ? ["SC", "featuring", "cannot"] : ["IM", "with", "can't"];

await runCheck(async () => {
  const cluster = startSearchCluster({
    intravenous: "Adrenaline IV dose",
    injection: `Adrenaline ${ROUTE} dose for adults and children`,
    "no-aura": "Migraine without aura",
    aura: `Migraine ${PREPOSITION} aura: symptoms and treatment`,
    safe: "Painkillers you can take on warfarin",
    unsafe: `Painkillers you ${NEGATION} take on warfarin, and safer choices`,
  });
  return checkFirstHits(cluster, [
    [`adrenaline ${ROUTE} dose`, "injection"],
    [`migraine ${PREPOSITION} aura`, "aura"],
    [`painkillers you ${NEGATION} take on warfarin`, "unsafe"],
  ]);
});
