// F565, promises S4 and S6.
//
// An Arabic comma ends a number in a search, although the page draws it as a decimal separator. The control has U+066B.

import { checkFirstHits, startSearchCluster } from "./search_cases.mjs";
import { IS_CONTROL, runCheck } from "./support.mjs";

const SEPARATOR = IS_CONTROL ? "\u066b" : "\u060c";

await runCheck(async () => {
  const cluster = startSearchCluster({
    "warfarin-2.5": "وارفارين 2.5 ملغ",
    "warfarin-5": "وارفارين 5 ملغ",
    "haloperidol-0.5": `هالوبيريدول 0${SEPARATOR}5 ملغ`,
    "haloperidol-5": "هالوبيريدول 5 ملغ أقراص للكبار",
  });
  return checkFirstHits(cluster, [
    [`وارفارين ٢${SEPARATOR}٥ ملغ`, "warfarin-2.5"],
    [`وارفارين 2${SEPARATOR}5 ملغ`, "warfarin-2.5"],
    ["هالوبيريدول 5 ملغ", "haloperidol-5"],
  ]);
});
