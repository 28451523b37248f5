// Promise L7: the page does not say that different titles are the same.
//
// Anti-C and anti-c are different antibodies, and CO is not Co, but the list labels each pair "1 of 2 with this title" and
// "2 of 2 with this title". The control adds a digit to each title.

import { Cluster, IS_CONTROL, launchBrowser, openTab, runCheck, submitText } from "./support.mjs";

const TITLES = ["Anti-C antibodies", "Anti-c antibodies", "CO poisoning", "Co poisoning"];

await runCheck(async () => {
  const suffix = IS_CONTROL ? " 2026" : "";
  const records = TITLES.map((title, index) => ({ key: `g${index}`, title: title + suffix, value: "A guide." }));
  const page = await openTab(await launchBrowser(), await Cluster.start(records).servePage());
  let labelCount = 0;
  for (const term of ["antibodies", "poisoning"]) {
    await submitText(page, "#term", term);
    const hits = await page.$$eval("#hits button", (buttons) => buttons.map((button) => button.innerText));
    if (hits.length !== 2) throw new Error(`expected 2 hits for ${term}, got ${hits.length}`);
    labelCount += hits.filter((text) => text.includes("with this title")).length;
  }
  return { hasBug: labelCount > 0, summary: `${labelCount} of 4 different titles are labelled as equal` };
});
