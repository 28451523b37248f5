// F978, promise S6.
//
// A dash after a heading is a minus again if the term repeats that word before "positive". A title with every typed word
// is then flagged as approximate. The control types a colon.

import { startSearchCluster } from "./search_cases.mjs";
import { IS_CONTROL, runCheck } from "./support.mjs";

const TERM = `HER2${IS_CONTROL ? ":" : " -"} treatment if HER2 positive`;

await runCheck(async () => {
  const cluster = startSearchCluster({
    positive: "HER2 positive: treatment with trastuzumab",
    negative: "HER2 negative treatment",
  });
  const { status, hits, is_approximate: isApproximate } = cluster.searchTitles(TERM);
  if (status === "refused") throw new Error(`the search for ${TERM} was refused`);
  return { hasBug: isApproximate, summary: `"${TERM}" lists ${hits[0]?.key} first, is_approximate ${isApproximate}` };
});
