// F883, promises S4 and S6.
//
// The "A" of "A Rh negative" is dropped as an article, so another group's guide is first. The control types "type" before it.

import { checkFirstHits, startSearchCluster } from "./search_cases.mjs";
import { IS_CONTROL, runCheck } from "./support.mjs";

const LABEL = IS_CONTROL ? "type " : "";

await runCheck(async () => {
  const cluster = startSearchCluster({
    rareA: "Type A Rh negative: how rare it is among donors",
    rareB: "Type B Rh negative is rare",
    pregnancyA: "Pregnancy with blood type A Rh negative",
    pregnancyO: "Pregnancy with type O Rh negative",
    motherA: "Type A Rh negative mother: antibodies",
    motherO: "Type O Rh negative mother",
  });
  return checkFirstHits(cluster, [
    [`Is ${LABEL}A Rh negative rare`, "rareA"],
    [`${LABEL}a rh negative pregnancy`, "pregnancyA"],
    [`${LABEL}A Rh negative mother`, "motherA"],
  ]);
});
