// F891, promises S4 and S6.
//
// An ascending list of ASCII numbers is split. It then matches its numbers in any order. With `--digits`, the script checks
// instead that it matches itself in Persian digits. The control's lists do not ascend.

import { checkFirstHits, startSearchCluster } from "./search_cases.mjs";
import { IS_CONTROL, runCheck } from "./support.mjs";

const [DOSES, MONTHS, PERSIAN_MONTHS] = IS_CONTROL ? ["6/4/8", "4/2/6", "۴/۲/۶"] : ["4/6/8", "2/4/6", "۲/۴/۶"];

await runCheck(async () => {
  const cluster = startSearchCluster({
    insulin: `Insulin ${DOSES} units with meals`,
    reversed: "Insulin 8-6-4 units",
    infants: `واکسن ${MONTHS} ماهگی`,
    school: "واکسن 6 سالگی",
  });
  const searchCase = process.argv.includes("--digits")
    ? [`واکسن ${PERSIAN_MONTHS}`, "infants"]
    : [`insulin ${DOSES} units`, "insulin"];
  return checkFirstHits(cluster, [searchCase]);
});
