// F742, promise S4.
//
// A dash between spaces lowers every title in which "positive" follows the word, even if the term says "positive". The
// control types a colon.

import { checkFirstHits, startSearchCluster } from "./search_cases.mjs";
import { IS_CONTROL, runCheck } from "./support.mjs";

const SEPARATOR = IS_CONTROL ? ":" : " -";

await runCheck(async () => {
  const cluster = startSearchCluster({
    positive: "HIV positive: what to do next",
    negative: "HIV negative with a positive partner",
    mothers: "HBsAg positive mothers and breastfeeding",
    partners: "HBsAg negative mothers and breastfeeding with a positive partner",
    pregnancy: "Pregnancy test positive: next steps",
  });
  return checkFirstHits(cluster, [
    [`HIV${SEPARATOR} what to do if positive`, "positive"],
    [`HBsAg${SEPARATOR} breastfeeding for positive mothers`, "mothers"],
  ]);
});
