// F701, promise S4.
//
// The hyphen of "HER2-positiver", "Rh-positiv" or "HIV-infected" lists the negative guide first. The control types a
// space in place of the hyphen.

import { checkFirstHits, startSearchCluster } from "./search_cases.mjs";
import { IS_CONTROL, runCheck } from "./support.mjs";

const HYPHEN = IS_CONTROL ? " " : "-";

await runCheck(async () => {
  const cluster = startSearchCluster({
    "mother-positive": "Breastfeeding for HIV-positive mothers",
    "mother-negative": "Breastfeeding for HIV-negative mothers with a new partner",
    "her2-positive": "HER2+ Brustkrebs",
    "her2-negative": "HER2- Brustkrebs bei älteren Frauen",
    "rh-positive": "Embarazo Rh+",
    "rh-negative": "Embarazo Rh- y profilaxis",
    "partner-positive": "ВИЧ+ партнер",
    "partner-negative": "ВИЧ- партнер и профилактика",
    targeted: "HER2-targeted therapy for breast cancer",
    "targeted-negative": "Targeted therapy for HER2-negative breast cancer",
    test: "HIV test",
    "test-negative": "HIV-negative test result: what next",
  });
  return checkFirstHits(cluster, [
    [`breastfeeding HIV${HYPHEN}infected mothers`, "mother-positive"],
    [`HER2${HYPHEN}positiver Brustkrebs`, "her2-positive"],
    [`embarazo Rh${HYPHEN}positivo`, "rh-positive"],
    [`ВИЧ${HYPHEN}положительный партнер`, "partner-positive"],
    [`HER2${HYPHEN}targeted therapy`, "targeted"],
    [`HIV${HYPHEN}test`, "test"],
  ]);
});
