// Promises S4 (signs) and S7 (a phrase is searched as its meaning).
//
// If a term has a synonym's phrase, "<12" and ">12" are equal: "acetaminophen dose <12 years" lists the dose for over
// 12 years first, as an exact match. The control types the synonym's meaning.

import { checkFirstHits, startSearchCluster } from "./search_cases.mjs";
import { IS_CONTROL, runCheck } from "./support.mjs";

await runCheck(async () => {
  const titles = {
    older: "Paracetamol dose >12 years",
    younger: "Paracetamol dose <12 years old",
    heavier: "Paracetamol >50 kg",
    lighter: "Paracetamol <50 kg: dose",
  };
  const cluster = startSearchCluster(titles, '[[synonyms]]\nmeaning = "paracetamol"\nphrases = ["acetaminophen"]\n');
  const name = IS_CONTROL ? "paracetamol" : "acetaminophen";
  return checkFirstHits(cluster, [
    [`${name} dose <12 years`, "younger"],
    [`${name} <50 kg`, "lighter"],
  ]);
});
