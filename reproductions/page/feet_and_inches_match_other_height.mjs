// F345, promises S4 and S6 (caused by the fix of F268).
//
// 5'10" is read as the decimal 5.10 and so equals 5'1", which is first, as an exact match. The client of 0.3.0 lists the
// typed height first. The control uses 5'11".

import { checkFirstHits, startSearchCluster } from "./search_cases.mjs";
import { IS_CONTROL, runCheck } from "./support.mjs";

await runCheck(async () => {
  const height = IS_CONTROL ? `5'11"` : `5'10"`;
  const cluster = startSearchCluster({
    other: `Healthy weight at 5'1"`,
    typed: `Healthy weight at ${height} for adults`,
  });
  return checkFirstHits(cluster, [[`healthy weight at ${height}`, "typed"]]);
});
