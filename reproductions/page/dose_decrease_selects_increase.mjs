// F884, promises S4 and S6.
//
// The minus of a dose is dropped, so "-1 mg" is an exact match for "+1 mg". The control's unit is not in `DOSE_UNITS`.

import { checkFirstHits, startSearchCluster } from "./search_cases.mjs";
import { IS_CONTROL, runCheck } from "./support.mjs";

const [MASS_UNIT, INSULIN_UNIT] = IS_CONTROL ? ["ml", "units"] : ["mg", "IU"];

await runCheck(async () => {
  const cluster = startSearchCluster({
    warfarinDecrease: `Warfarin change: -1 ${MASS_UNIT}`,
    warfarinIncrease: `Warfarin change: +1 ${MASS_UNIT}`,
    insulinDecrease: `Insulin correction -2 ${INSULIN_UNIT} when glucose is low`,
    insulinIncrease: `Insulin correction +2 ${INSULIN_UNIT}`,
  });
  return checkFirstHits(cluster, [
    [`warfarin -1 ${MASS_UNIT}`, "warfarinDecrease"],
    [`insulin -2 ${INSULIN_UNIT}`, "insulinDecrease"],
  ]);
});
