// Promise S6, and docs/client.md: a record with every typed number precedes those with another number.
//
// A comma after "%" starts a decimal, so "5%，50" and "5%，500" both end in 0.5 and match exactly. A hyphen after ")" or
// "%" is a minus sign, so the title contradicts its own dose. The client of 0.3.0 lists the typed dose first. The
// control has a space in place of that punctuation.

import { checkFirstHits, startSearchCluster } from "./search_cases.mjs";
import { IS_CONTROL, runCheck } from "./support.mjs";

await runCheck(async () => {
  const [comma, hyphen] = IS_CONTROL ? [" ", " "] : ["，", "-"];
  const cluster = startSearchCluster({
    "glucose-large": `葡萄糖注射液5%${comma}500毫升`,
    "glucose-small": `葡萄糖注射液5%${comma}50毫升`,
    "sertraline-100": "Sertraline 100 mg",
    "sertraline-25": `Sertraline (Zoloft)${hyphen}25 mg tablets`,
  });
  return checkFirstHits(cluster, [
    [`葡萄糖 5%${comma}50毫升`, "glucose-small"],
    ["sertraline 25 mg", "sertraline-25"],
  ]);
});
