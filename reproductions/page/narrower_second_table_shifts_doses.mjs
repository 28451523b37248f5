// F709, promise L7.
//
// A space-aligned table after a table with more columns is drawn as proportional text, even in a code fence, if its
// headings have digits. The dose for 10 kg then stands below "20 kg". The control omits the first table.

import { Cluster, IS_CONTROL, launchBrowser, openGuide, openTab, runCheck } from "./support.mjs";

const FIRST_TABLE = "| Drug | Form | Strength | Pack |\n|---|---|---|---|\n| Calpol | Syrup | 120 mg | 100 ml |\n\n";
const WEIGHT_TABLE = "              10 kg   20 kg\nDose          150 mg  300 mg\nDaily limit   600 mg  1200 mg";
const AGE_TABLE = "Age           1-5 y   6-12 y\nMaximum dose  240 mg  500 mg";
/** Each case is a table, a dose, its heading, and the next heading. */
const CASES = [
  [AGE_TABLE, "240 mg", "1-5 y", "6-12 y"],
  [`\`\`\`\n${AGE_TABLE}\n\`\`\``, "240 mg", "1-5 y", "6-12 y"],
  [WEIGHT_TABLE, "600 mg", "10 kg", "20 kg"],
  ["Age of the child  1-5 y   6-12 y\nDose              240 mg  500 mg", "500 mg", "6-12 y", "1-5 y"],
];

/** Returns the horizontal center of each of `texts`, in pixels. */
function measureCenters(page, texts) {
  return page.$eval(
    "#guide-text",
    (root, searchedTexts) =>
      searchedTexts.map((text) => {
        const walker = document.createTreeWalker(root, NodeFilter.SHOW_TEXT);
        while (walker.nextNode() && !walker.currentNode.nodeValue.includes(text));
        const [node, range] = [walker.currentNode, new Range()];
        range.setStart(node, node.nodeValue.indexOf(text));
        range.setEnd(node, range.startOffset + text.length);
        const { left, right } = range.getBoundingClientRect();
        // A field's column is given by its label.
        const field = node.parentElement.closest("dl > div");
        return field ? [...field.parentElement.children].indexOf(field) : Math.round((left + right) / 2);
      }),
    texts,
  );
}

await runCheck(async () => {
  const records = CASES.map(([table], index) => ({
    key: `guide-${index}`,
    title: "Dose",
    value: `${IS_CONTROL ? "" : FIRST_TABLE}## Doses\n\n${table}`,
  }));
  const url = await Cluster.start(records).servePage();
  let wrongCount = 0;
  for (const browserName of ["chromium", "firefox"]) {
    const page = await openTab(await launchBrowser(browserName), url, 800);
    for (const [index, [, ...texts]] of CASES.entries()) {
      await openGuide(page, `guide-${index}`);
      const [dose, heading, otherHeading] = await measureCenters(page, texts);
      console.log(`${browserName}: ${JSON.stringify(texts)} are at x = ${dose}, ${heading}, ${otherHeading}`);
      wrongCount += Number(Math.abs(dose - otherHeading) < Math.abs(dose - heading));
    }
  }
  const summary = `${wrongCount} of ${2 * CASES.length} guides draw a dose below another heading`;
  return { hasBug: wrongCount > 0, summary };
});
