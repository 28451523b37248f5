// F708, promises S4 and S6.
//
// Hebrew joins a preposition to a number with a hyphen: "ב-25" is "at 25". That term lists the guide for -25 degrees,
// as an exact match, before the title that has "ב-25" as typed. The control types a space in place of the hyphen.

import { checkFirstHits, startSearchCluster } from "./search_cases.mjs";
import { IS_CONTROL, runCheck } from "./support.mjs";

const HYPHEN = IS_CONTROL ? " " : "-";

await runCheck(async () => {
  const cluster = startSearchCluster({
    "room-temperature": "אחסון חיסון ב-25 מעלות",
    freezer: "אחסון חיסון ב -25 מעלות במקפיא של בית חולים",
  });
  return checkFirstHits(cluster, [[`חיסון ב${HYPHEN}25 מעלות`, "room-temperature"]]);
});
