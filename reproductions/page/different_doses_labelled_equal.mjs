// Promise L7: the page never drops a sign, digit or unit.
//
// The results list labels "Methotrexate 2.5 mg" and "Methotrexate 25 mg" as "1 of 2 with this title" and "2 of 2 with
// this title", which tells the reader that they are two guides to the same dose. Cause: normalizeTitle in
// web/page/results-view.ts removes every full stop and comma, also between digits. The control uses 2.5 mg and 30 mg.

import { Cluster, IS_CONTROL, launchBrowser, openTab, runCheck, submitText } from "./support.mjs";

await runCheck(async () => {
  const titles = ["Methotrexate 2.5 mg", `Methotrexate ${IS_CONTROL ? 30 : 25} mg`];
  const url = await Cluster.start(
    titles.map((title, index) => ({ key: `g${index}`, title, value: "A guide." })),
  ).servePage();
  const page = await openTab(await launchBrowser(), url);
  await submitText(page, "#term", "methotrexate");
  const hits = await page.$$eval("#hits button", (buttons) =>
    buttons.map((button) => button.innerText.replaceAll("\n", " | ")),
  );
  if (hits.length !== titles.length) throw new Error(`expected ${titles.length} hits, got ${hits.length}`);
  return {
    hasBug: hits.some((text) => text.includes("with this title")),
    summary: `the page listed: ${hits.join("; ")}`,
  };
});
