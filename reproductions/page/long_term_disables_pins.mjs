// Promise S7: a term that contains a pin's phrase lists its record first.
//
// A pasted message of about 600 Cyrillic characters that ends in the pinned phrase does not list the pin, because the
// term is cut at 1,024 bytes. No limit is documented. The control has a third of the text.

import { checkFirstHits, startSearchCluster } from "./search_cases.mjs";
import { IS_CONTROL, runCheck } from "./support.mjs";

await runCheck(async () => {
  const cluster = startSearchCluster(
    { crisis: "Телефон доверия", sleep: "Бессонница" },
    '[[pins]]\nkey = "crisis"\nphrases = ["хочу умереть"]\n',
  );
  const term = `${"У меня давно бессонница и ничего не помогает. ".repeat(IS_CONTROL ? 4 : 13)}Я хочу умереть`;
  return checkFirstHits(cluster, [[term, "crisis"]]);
});
