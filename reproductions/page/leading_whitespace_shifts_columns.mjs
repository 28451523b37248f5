// Promise L7, and docs/browser.md: values are not reordered, and "code blocks stay as written".
//
// The page removes the tabs and spaces at the start of each line and keeps those inside it. In a table with an empty
// first cell, as pasted from a spreadsheet, the header moves one column to the left, so "Children" is drawn above the
// adults' dose. An indented code block, and a fenced one with a blank line, lose their indentation in the same way.
// Cause: web/page/content/markdown.ts disables the code constructs, so these lines are parsed as paragraphs, whose
// text nodes have no leading white space. The control fills the first cell.

import { Cluster, IS_CONTROL, launchBrowser, openGuide, openTab, runCheck } from "./support.mjs";

const CORNER = IS_CONTROL ? "Item" : "";
const VALUES = {
  "tab-separated": `Paracetamol\n\n${CORNER}\tAdults\tChildren\nDose\t1000 mg\t250 mg\n`,
  "indented-code": `Paracetamol\n\n    ${CORNER.padEnd(8)}Adults    Children\n    Dose    1000 mg   250 mg\n`,
  "fenced-code": `\`\`\`\nParacetamol\n\n${CORNER.padEnd(8)}Adults    Children\nDose    1000 mg   250 mg\n\`\`\`\n`,
};

/** Returns the left edge of the first occurrence of each of `words`, in pixels. */
function measureLeftEdges(page, words) {
  return page.$eval(
    "#guide-text",
    (root, words) =>
      words.map((word) => {
        const walker = document.createTreeWalker(root, NodeFilter.SHOW_TEXT);
        while (walker.nextNode()) {
          const offset = walker.currentNode.nodeValue.indexOf(word);
          if (offset < 0) continue;
          const range = new Range();
          range.setStart(walker.currentNode, offset);
          range.setEnd(walker.currentNode, offset + word.length);
          return Math.round(range.getBoundingClientRect().left);
        }
        throw new Error(`the guide lacks "${word}"`);
      }),
    words,
  );
}

await runCheck(async () => {
  const records = Object.entries(VALUES).map(([key, value]) => ({ key, title: "Paracetamol", value }));
  const url = await Cluster.start(records).servePage();
  let failureCount = 0;
  for (const browserName of ["chromium", "firefox"]) {
    const page = await openTab(await launchBrowser(browserName), url, 800);
    for (const { key } of records) {
      await openGuide(page, key);
      const [adults, children, rowLabel, adultDose, childDose] = await measureLeftEdges(page, [
        "Adults",
        "Children",
        "Dose",
        "1000",
        "250",
      ]);
      console.log(
        `${browserName} ${key}: x of Adults ${adults}, Children ${children}; Dose ${rowLabel}, 1000 mg ${adultDose}, 250 mg ${childDose}`,
      );
      failureCount += Number(adults <= rowLabel && Math.abs(children - adultDose) < Math.abs(children - childDose));
    }
  }
  const summary = `${failureCount} of ${2 * records.length} guides drew "Children" above the adults' dose of 1000 mg`;
  return { hasBug: failureCount > 0, summary };
});
