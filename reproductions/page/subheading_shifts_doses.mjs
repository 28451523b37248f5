// Promise L7: every column stays with its own value.
//
// A heading inside a table ends it. The rows after the heading lose their empty cells, and the adults' aspirin is drawn
// below "Children". The control has no "## " before the heading's text.

import { Cluster, IS_CONTROL, launchBrowser, openGuide, openTab, runCheck } from "./support.mjs";

const HEADING = `${IS_CONTROL ? "" : "## "}NSAIDs`;
const VALUES = [
  ["Medicine\tChildren\tAdults", "Paracetamol\t250 mg\t1000 mg", HEADING, "Aspirin\t\t300 mg"],
  [
    "Medicine       Children     Adults",
    "Paracetamol    250 mg       1000 mg",
    HEADING,
    "Aspirin                     300 mg",
    "Naproxen                    500 mg",
  ],
].map((lines) => lines.join("\n"));

/** Runs in the page. Returns the left edge of each of `texts`, in pixels. */
function measureLeftEdges(root, texts) {
  return texts.map((text) => {
    const walker = document.createTreeWalker(root, NodeFilter.SHOW_TEXT);
    while (walker.nextNode()) {
      const index = walker.currentNode.nodeValue.indexOf(text);
      if (index < 0) continue;
      const range = new Range();
      range.setStart(walker.currentNode, index);
      range.setEnd(walker.currentNode, index + text.length);
      return Math.round(range.getBoundingClientRect().left);
    }
    throw new Error(`the guide does not contain ${text}`);
  });
}

await runCheck(async () => {
  const records = VALUES.map((value, index) => ({ key: `guide-${index}`, title: "Dose", value }));
  const url = await Cluster.start(records).servePage();
  let wrongCount = 0;
  for (const browserName of ["chromium", "firefox"]) {
    const page = await openTab(await launchBrowser(browserName), url);
    for (const { key } of records) {
      await openGuide(page, key);
      const texts = ["300 mg", "Children", "Adults"];
      const [doseX, childrenX, adultsX] = await page.$eval("#guide-text", measureLeftEdges, texts);
      console.log(
        `${browserName}, ${key}: the dose is at x = ${doseX}, Children at ${childrenX}, Adults at ${adultsX}`,
      );
      wrongCount += Number(doseX < adultsX - 20);
    }
  }
  return { hasBug: wrongCount > 0, summary: `${wrongCount} of 4 guides start the adults' dose below "Children"` };
});
