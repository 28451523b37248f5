// F567, promises S4 and S6.
//
// A minus sign directly after Chinese or Japanese text is dropped, so -70 is an exact match for 70. The control has a space
// before the sign.

import { checkFirstHits, startSearchCluster } from "./search_cases.mjs";
import { IS_CONTROL, runCheck } from "./support.mjs";

const SPACE = IS_CONTROL ? " " : "";

await runCheck(async () => {
  const cluster = startSearchCluster({
    "chinese-negative": `疫苗保存${SPACE}-70度 使用说明`,
    "chinese-positive": "疫苗保存70度",
    "japanese-negative": `検体保管${SPACE}−20℃ 注意事項`,
    "japanese-positive": "検体保管20℃",
  });
  return checkFirstHits(cluster, [
    [`疫苗保存${SPACE}-70度`, "chinese-negative"],
    [`検体保管${SPACE}−20℃`, "japanese-negative"],
    [`検体保管、${SPACE}-20℃`, "japanese-negative"],
  ]);
});
