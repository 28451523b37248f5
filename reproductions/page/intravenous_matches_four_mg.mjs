// Promise S6, and docs/client.md: a record with every typed number precedes those with another number.
//
// The route "IV" is the Roman numeral 4, also when the typed 4 has a unit. "ondansetron 4 mg" lists "Ondansetron 8 mg
// IV" first, as an exact match. The control spells the route out.

import { checkFirstHits, startSearchCluster } from "./search_cases.mjs";
import { IS_CONTROL, runCheck } from "./support.mjs";

await runCheck(async () => {
  const route = IS_CONTROL ? "intravenous" : "IV";
  const cluster = startSearchCluster({
    "ondansetron-8": `Ondansetron 8 mg ${route}`,
    "ondansetron-4": "Ondansetron 4 mg orally disintegrating tablets",
    "morphine-10": `Morphine 10 mg ${route}`,
    "morphine-4": "Morphine sulfate injection 4 mg prefilled syringe",
    "dexamethasone-4": "Dexamethasone 4 mg",
    "dexamethasone-injection": `Dexamethasone ${route} injection in hospital`,
  });
  return checkFirstHits(cluster, [
    ["ondansetron 4 mg", "ondansetron-4"],
    ["morphine 4 mg", "morphine-4"],
    [`dexamethasone ${route}`, "dexamethasone-injection"],
  ]);
});
