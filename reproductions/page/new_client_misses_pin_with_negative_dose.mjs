// F889, promise S7, during the upgrade from 0.3.0.
//
// A publisher of 0.3.0 stores a pin with the minus of its dose. A new client drops that sign, and reads the term in the
// old way only if a space precedes the minus. The control searches with the client of 0.3.0. It needs TPIR_0_3_0.

import { checkFirstHits, startSearchCluster } from "./search_cases.mjs";
import { IS_CONTROL, runCheck } from "./support.mjs";

await runCheck(async () => {
  const clientExecutable = IS_CONTROL ? process.env.TPIR_0_3_0 : process.env.TPIR;
  process.env.TPIR = process.env.TPIR_0_3_0;
  const phrases = ["-5 mg taper", "insulin (-2 IU)"];
  const rules = `[[pins]]\nkey = "emergency"\nphrases = ${JSON.stringify(phrases)}\n`;
  const cluster = startSearchCluster({ emergency: "Get help now" }, rules);
  process.env.TPIR = clientExecutable;
  return checkFirstHits(
    cluster,
    phrases.map((phrase) => [phrase, "emergency"]),
  );
});
