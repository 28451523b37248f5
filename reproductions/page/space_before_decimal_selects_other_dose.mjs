// F566, promise S4.
//
// A space before the separator lists another dose first: "2 .5" is read as 2 and 0.5. The control has the space after it.

import { checkFirstHits, startSearchCluster } from "./search_cases.mjs";
import { IS_CONTROL, runCheck } from "./support.mjs";

const addSpace = (separator) => (IS_CONTROL ? `${separator} ` : ` ${separator}`);

await runCheck(async () => {
  const cluster = startSearchCluster({
    "warfarin-2.5": "Warfarin 2.5 mg",
    "warfarin-0.5": "Warfarin 0.5 mg",
    "heparin-25000": "Heparin 25,000 units infusion",
    "heparin-25": "Heparin 25 units",
  });
  return checkFirstHits(cluster, [
    [`warfarin 2${addSpace(".")}5 mg`, "warfarin-2.5"],
    [`warfarin 2${addSpace(",")}5 mg`, "warfarin-2.5"],
    [`heparin 25${addSpace(",")}000 units`, "heparin-25000"],
  ]);
});
