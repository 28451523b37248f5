// F747, promise L7.
//
// In a code fence, a table is drawn as a grid, but a later row whose columns are in doubt keeps its tab stops. The
// adults' dose then stands below "Children". The control has no fence.

import { Cluster, IS_CONTROL, launchBrowser, openGuide, openTab, runCheck } from "./support.mjs";

const FENCE = IS_CONTROL ? "" : "```";
const NOTE = "\n\nTake with food.\nRead the leaflet.\n\n";
const TABLES = [
  `Drug\t\tChildren\tAdults\nParacetamol\t250 mg\t\t1000 mg${NOTE}Aspirin\t\t\t\t600 mg`,
  `Drug\tChildren\tAdults\nCalpol\t250 mg\t1000 mg${NOTE}Aspirin tablets\t\t600 mg\tafter meals`,
];

/** Returns the heading above the text "600 mg", or `undefined` if symbols or a label give its column. */
function findHeading(page) {
  return page.$eval("#guide-text", (root) => {
    const walker = document.createTreeWalker(root, NodeFilter.SHOW_TEXT);
    while (walker.nextNode() && !walker.currentNode.nodeValue.includes("600 mg"));
    const [node, range] = [walker.currentNode, new Range()];
    const paragraph = node.parentElement.closest("p, td");
    if (paragraph.closest("dl") || paragraph.querySelector(".gap") || paragraph.textContent.includes("⇥"))
      return undefined;
    range.setStart(node, node.nodeValue.indexOf("600 mg"));
    range.setEnd(node, range.startOffset + "600 mg".length);
    const { left, right } = range.getBoundingClientRect();
    return [...root.querySelectorAll("th")].find(
      (heading) => heading.getBoundingClientRect().right > (left + right) / 2,
    )?.textContent;
  });
}

await runCheck(async () => {
  const records = TABLES.map((table, index) => ({
    key: `guide-${index}`,
    title: "Dose",
    value: `${FENCE}\n${table}\n${FENCE}`,
  }));
  const url = await Cluster.start(records).servePage();
  let wrongCount = 0;
  for (const browserName of ["chromium", "firefox"]) {
    const page = await openTab(await launchBrowser(browserName), url, 800);
    for (const { key } of records) {
      await openGuide(page, key);
      const heading = await findHeading(page);
      console.log(`${browserName}: ${key} has the adults' dose below ${heading ?? "no heading"}`);
      wrongCount += Number(heading === "Children");
    }
  }
  return {
    hasBug: wrongCount > 0,
    summary: `${wrongCount} of ${2 * records.length} guides draw the adults' dose below "Children"`,
  };
});
