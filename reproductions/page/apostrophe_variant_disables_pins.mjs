// Promises S4 (apostrophes are ignored) and S7 (pins and synonyms).
//
// With the shipped starter rules, "can´t breathe" and "I don´t want to live" lose their pins. The acute accent and the
// backtick are the usual apostrophes on German, Spanish and Nordic keyboards. The control uses U+2019.

import { readFileSync } from "node:fs";
import { join } from "node:path";
import { checkFirstHits, startSearchCluster } from "./search_cases.mjs";
import { IS_CONTROL, runCheck } from "./support.mjs";

await runCheck(async () => {
  const rules = readFileSync(join(process.env.TPIR_CHECKOUT, "crates/cli/assets/health_search_rules.toml"), "utf8");
  const titles = {
    suicide: "Suicide",
    emergency: "Call an ambulance",
    exercises: "Breathing exercises",
    diet: "Living well",
  };
  const cases = (IS_CONTROL ? ["\u2019"] : ["\u00b4", "`", "\u2018"]).flatMap((apostrophe) => [
    [`can${apostrophe}t breathe`, "emergency"],
    [`I don${apostrophe}t want to live`, "suicide"],
    [`baby won${apostrophe}t wake up`, "emergency"],
  ]);
  return checkFirstHits(startSearchCluster(titles, rules), cases);
});
