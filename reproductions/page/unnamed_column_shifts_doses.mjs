// Promise L7; docs/browser.md: lines with columns become a table only if the column of each cell is certain.
//
// A schedule has an empty cell in each row and a remark without a heading at its end. Each row then has as many
// nonempty cells as the header, and the page moves them to the left: the evening dose stands under "Morning".
// The control gives the remarks a heading.

import { Cluster, IS_CONTROL, launchBrowser, openGuide, openTab, readDrawnLines, runCheck } from "./support.mjs";

const HEADINGS = ["Morning", "Evening"];
const DOSE = "20 mg";
/** In each guide, `DOSE` is the evening dose. */
const GUIDES = [
  `Drug\tMorning\tEvening${IS_CONTROL ? "\tRemark" : ""}\nSimvastatin\t\t20 mg\twith food\nRamipril\t5 mg\t\tfasting`,
  [
    `Drug          Morning   Evening${IS_CONTROL ? "   Remark" : ""}`,
    "Simvastatin             20 mg     with food",
    "Ramipril      5 mg                fasting",
  ].join("\n"),
];

/** Returns the horizontal position at which each of `texts` starts. */
function findLeftEdges(page, texts) {
  return page.$eval(
    "#guide-text",
    (root, expectedTexts) =>
      expectedTexts.map((text) => {
        const walker = document.createTreeWalker(root, NodeFilter.SHOW_TEXT);
        while (walker.nextNode() && !walker.currentNode.nodeValue.includes(text));
        const [range, offset] = [new Range(), walker.currentNode.nodeValue.indexOf(text)];
        range.setStart(walker.currentNode, offset);
        range.setEnd(walker.currentNode, offset + 1);
        return range.getBoundingClientRect().left;
      }),
    texts,
  );
}

await runCheck(async () => {
  const url = await Cluster.start(
    GUIDES.map((value, index) => ({ key: `guide-${index}`, title: "Schedule", value })),
  ).servePage();
  let wrongCount = 0;
  for (const browserName of ["chromium", "firefox"]) {
    const page = await openTab(await launchBrowser(browserName), url, 800);
    for (const index of GUIDES.keys()) {
      await openGuide(page, `guide-${index}`);
      const [doseEdge, morningEdge, eveningEdge] = await findLeftEdges(page, [DOSE, ...HEADINGS]);
      const heading = HEADINGS[Number(Math.abs(doseEdge - eveningEdge) < Math.abs(doseEdge - morningEdge))];
      console.log(`${browserName}: ${(await readDrawnLines(page)).join(" / ")}: ${DOSE} stands under ${heading}`);
      wrongCount += Number(heading !== "Evening");
    }
  }
  return {
    hasBug: wrongCount > 0,
    summary: `${wrongCount} of ${2 * GUIDES.length} schedules show the evening dose under Morning`,
  };
});
