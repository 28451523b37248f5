// F979, promise S4.
//
// After "a Rh negative", a title for all Rh negative patients is demoted if it also names group O, B or AB.
// The control's article is "an".

import { checkFirstHits, startSearchCluster } from "./search_cases.mjs";
import { IS_CONTROL, runCheck } from "./support.mjs";

const ARTICLE = IS_CONTROL ? "an" : "a";

await runCheck(async () => {
  const cluster = startSearchCluster({
    transfusion: "Transfusion for an Rh negative child: use O negative",
    reactions: "Transfusion reactions in an Rh negative child with sickle cell disease",
  });
  return checkFirstHits(cluster, [[`transfusion for ${ARTICLE} Rh negative child`, "transfusion"]]);
});
