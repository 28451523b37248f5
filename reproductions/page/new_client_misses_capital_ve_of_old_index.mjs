// F714, promises S4 and S7, during the upgrade from 0.3.0.
//
// A publisher of 0.3.0 stores "RH-VE" as two words, and a new client reads the term as one, whatever the index's
// revision. So it misses the pin, and "A-VE" finds nothing. The control searches with the client of 0.3.0. It needs
// TPIR_0_3_0.

import { checkFirstHits, startSearchCluster } from "./search_cases.mjs";
import { IS_CONTROL, runCheck } from "./support.mjs";

await runCheck(async () => {
  const clientExecutable = IS_CONTROL ? process.env.TPIR_0_3_0 : process.env.TPIR;
  process.env.TPIR = process.env.TPIR_0_3_0;
  const rules = '[[pins]]\nkey = "emergency"\nphrases = ["RH-VE bleeding"]\n';
  const cluster = startSearchCluster({ emergency: "Get help now", mother: "Mother A-VE" }, rules);
  process.env.TPIR = clientExecutable;
  return checkFirstHits(cluster, [
    ["RH-VE bleeding", "emergency"],
    ["A-VE", "mother"],
  ]);
});
