// F890, promises S4 and S7.
//
// Any name that ends with "t值" or "t评分" is a T-score, so the hyphen after it is a minus. A title loses to another
// number's, and a pin needs its hyphen typed. The control has a colon for the hyphen.

import { checkFirstHits, startSearchCluster } from "./search_cases.mjs";
import { IS_CONTROL, runCheck } from "./support.mjs";

const SEPARATOR = IS_CONTROL ? ":" : "-";
const RULES = `[[pins]]\nkey = "emergency"\nphrases = ["ALT值${SEPARATOR}1000"]\n`;

await runCheck(async () => {
  const cluster = startSearchCluster(
    {
      ct35: `核酸Ct值${SEPARATOR}35的意义`,
      ct30: "核酸Ct值30 隔离35天",
      cat10: `CAT评分${SEPARATOR}10分`,
      cat20: "CAT评分20分 10个问题",
      emergency: "Get help now",
    },
    RULES,
  );
  return checkFirstHits(cluster, [
    ["Ct值35", "ct35"],
    ["CAT评分10", "cat10"],
    ["ALT值1000", "emergency"],
  ]);
});
