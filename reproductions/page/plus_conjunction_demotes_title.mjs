// F973, promise S4.
//
// A plus that means "and" demotes a title in which a dash or "negative" follows the same word, even in another clause.
// The control types "and".

import { checkFirstHits, startSearchCluster } from "./search_cases.mjs";
import { IS_CONTROL, runCheck } from "./support.mjs";

const AND = IS_CONTROL ? "and" : "+";

await runCheck(async () => {
  const cluster = startSearchCluster({
    alcohol: "Alcohol: negative effects in pregnancy",
    mouthwash: "Alcohol-free mouthwash and gum care in late pregnancy",
    interaction: "Warfarin- aspirin interaction",
    surgery: "Switching from aspirin to warfarin after heart valve surgery",
  });
  return checkFirstHits(cluster, [
    [`alcohol ${AND} pregnancy`, "alcohol"],
    [`warfarin ${AND} aspirin`, "interaction"],
  ]);
});
