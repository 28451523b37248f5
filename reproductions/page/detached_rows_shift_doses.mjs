// Promise L7: every column stays with its own value.
//
// Rows after a blank line become a table with columns of its own, and a last row that starts with a dash becomes a list
// item. Either way, a dose of the last column is drawn under the previous heading. The control has no blank line, and a
// word in place of the dash.

import { Cluster, IS_CONTROL, launchBrowser, openGuide, openTab, runCheck } from "./support.mjs";

const GROUPED_ROWS = [
  "Medicine       Children     Adults",
  "Paracetamol    250 mg       1000 mg",
  "Ibuprofen      100 mg       400 mg",
  ...(IS_CONTROL ? [] : [""]),
  "Aspirin                     600 mg",
  "Codeine                     30 mg",
];
const DASH = IS_CONTROL ? "none" : "-";
/** The value, a dose, and its heading. */
const CASES = [
  [GROUPED_ROWS.join("\n"), "600 mg", "Adults"],
  [`Morning\tEvening\n10 mg\t20 mg\n${DASH}\t5 mg`, "5 mg", "Evening"],
];

/** Returns the heading of the first table whose column has the centre of `dose`. */
function findHeading(root, dose) {
  const walker = document.createTreeWalker(root, NodeFilter.SHOW_TEXT);
  while (walker.nextNode() && !walker.currentNode.nodeValue.includes(dose));
  const [range, offset] = [new Range(), walker.currentNode.nodeValue.indexOf(dose)];
  range.setStart(walker.currentNode, offset);
  range.setEnd(walker.currentNode, offset + dose.length);
  const { left, right } = range.getBoundingClientRect();
  return [...root.querySelectorAll("th")].find((cell) => cell.getBoundingClientRect().right > (left + right) / 2)
    ?.textContent;
}

await runCheck(async () => {
  const records = CASES.map(([value], index) => ({ key: `guide-${index}`, title: "Dose", value }));
  const url = await Cluster.start(records).servePage();
  let wrongCount = 0;
  for (const browserName of ["chromium", "firefox"]) {
    const page = await openTab(await launchBrowser(browserName), url);
    for (const [index, [, dose, expectedHeading]] of CASES.entries()) {
      await openGuide(page, `guide-${index}`);
      const heading = await page.$eval("#guide-text", findHeading, dose);
      console.log(`${browserName}: "${dose}" is stored under ${expectedHeading}, and drawn under ${heading}`);
      wrongCount += Number(heading !== undefined && heading !== expectedHeading);
      if (process.env.SCREENSHOT_DIRECTORY)
        await page.screenshot({ path: `${process.env.SCREENSHOT_DIRECTORY}/${browserName}-${index}.png` });
    }
  }
  return { hasBug: wrongCount > 0, summary: `${wrongCount} of ${2 * CASES.length} doses are under another heading` };
});
