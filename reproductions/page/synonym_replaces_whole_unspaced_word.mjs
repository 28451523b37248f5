// Promise S7: a term is also searched with the meaning in the place of the phrase.
//
// A phrase now matches inside a Thai or Korean word, but the meaning replaces the whole word. "Low blood pressure" then
// lists the guide "High blood pressure" first, as an exact match. The client of 0.3.0 lists the typed title first. The
// control has no synonyms.

import { checkFirstHits, startSearchCluster } from "./search_cases.mjs";
import { IS_CONTROL, runCheck } from "./support.mjs";

/** The meaning and the phrase: hypertension and hypotension, paracetamol and Tylenol, and diabetes. */
const SYNONYMS = [
  ["ความดันโลหิตสูง", "ความดัน"],
  ["ความดันโลหิตต่ำ", "ความดันตก"],
  ["아세트아미노펜", "타이레놀"],
  ["당뇨병", "당뇨"],
];

await runCheck(async () => {
  const titles = {
    hypertension: "ความดันโลหิตสูง",
    hypotension: "ความดันโลหิตต่ำ (ความดันตก)",
    paracetamol: "아세트아미노펜",
    "paracetamol-children": "어린이타이레놀 복용량",
    diabetes: "당뇨병",
    "diabetes-pregnancy": "임신성당뇨 관리",
  };
  const rules = SYNONYMS.map(([meaning, phrase]) => `[[synonyms]]\nmeaning = "${meaning}"\nphrases = ["${phrase}"]\n`);
  return checkFirstHits(startSearchCluster(titles, IS_CONTROL ? "" : rules.join("")), [
    ["ความดันตก", "hypotension"],
    ["어린이타이레놀", "paracetamol-children"],
    ["임신성당뇨", "diabetes-pregnancy"],
  ]);
});
