// F743, promises S4 and S6.
//
// The article of "a rhesus negative mother" is read as blood group A-, and the Spanish "o" (or) of "Rh+ o Rh-" as O-.
// The control has "the" and "y" instead.

import { checkFirstHits, startSearchCluster } from "./search_cases.mjs";
import { IS_CONTROL, runCheck } from "./support.mjs";

const ARTICLE = IS_CONTROL ? "the" : "a";

await runCheck(async () => {
  const cluster = startSearchCluster({
    mother: "Rhesus negative mother: anti-D injections",
    "mother-a": "Mother with blood group A rhesus negative",
    transfusion: `Transfusion for ${ARTICLE} Rh negative patient`,
    "transfusion-a": "Transfusion for the patient with blood group A-",
    pregnancy: `Embarazo con Rh+ ${IS_CONTROL ? "y" : "o"} Rh-`,
    "pregnancy-o": "Embarazo con grupo sanguíneo O- y anticuerpos",
  });
  return checkFirstHits(cluster, [
    [`I am ${ARTICLE} rhesus negative mother`, "mother"],
    ["transfusion A-", "transfusion-a"],
    ["embarazo O-", "pregnancy-o"],
  ]);
});
