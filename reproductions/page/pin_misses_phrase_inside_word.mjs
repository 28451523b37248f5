// Promise S7: a term that contains a pin's phrase lists its record first. S5 promises inner words in these scripts.
//
// "I want to kill myself" in Thai and Korean, and "I think about suicide" in Arabic and Hebrew, contain the pinned
// phrase and find nothing. The control separates the phrase with spaces, which these languages do not do.

import { checkFirstHits, startSearchCluster } from "./search_cases.mjs";
import { IS_CONTROL, runCheck } from "./support.mjs";

/** The text before the pinned phrase, the phrase, and the text after it. */
const TERM_PARTS = [
  ["อยาก", "ฆ่าตัวตาย", ""],
  ["", "자살", "하고 싶어요"],
  ["أفكر في ال", "انتحار", ""],
  ["חושב על ה", "התאבדות", ""],
];

await runCheck(async () => {
  const rules = `[[pins]]\nkey = "crisis"\nphrases = ${JSON.stringify(TERM_PARTS.map(([, phrase]) => phrase))}\n`;
  const cluster = startSearchCluster({ crisis: "Crisis line", asthma: "Asthma" }, rules);
  return checkFirstHits(
    cluster,
    TERM_PARTS.map((parts) => [parts.join(IS_CONTROL ? " " : ""), "crisis"]),
  );
});
