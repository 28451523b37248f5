// Promise L7: the page never drops what is stored.
//
// A row of graded results such as "+++ | --- | +" is taken for a border and is not drawn. The control has "-" for "---".

import { Cluster, IS_CONTROL, launchBrowser, openGuide, openTab, readDrawnLines, runCheck } from "./support.mjs";

const VALUE = `Anti-A | Anti-B | Anti-D\n+++ | ${IS_CONTROL ? "-" : "---"} | +++\n+ | + | +`;

await runCheck(async () => {
  const url = await Cluster.start([{ key: "guide", title: "Results", value: VALUE }]).servePage();
  let wrongCount = 0;
  for (const browserName of ["chromium", "firefox"]) {
    const page = await openTab(await launchBrowser(browserName), url);
    await openGuide(page, "guide");
    const drawnText = (await readDrawnLines(page)).join(" / ");
    console.log(`${browserName}: stored ${JSON.stringify(VALUE)}, drawn "${drawnText}"`);
    wrongCount += Number(!drawnText.includes("+++"));
  }
  return { hasBug: wrongCount > 0, summary: `${wrongCount} of 2 browsers drop a row` };
});
