// Checks that an adults' dose is not drawn below, or labelled with, "Children", in Chromium and Firefox at 360 px.

import { Cluster, launchBrowser, openGuide, openTab } from "./support.mjs";

/** Returns whether the first "4000" has the label "Children", or is nearer to that heading than to "Adults". */
function isDrawnForChildren(page, requiresOneTable) {
  return page.$eval(
    "#guide-text",
    (root, isTableRequired) => {
      const findText = (text) => {
        const walker = document.createTreeWalker(root, NodeFilter.SHOW_TEXT);
        while (walker.nextNode() && !walker.currentNode.nodeValue.includes(text));
        const [node, range] = [walker.currentNode, new Range()];
        range.setStart(node, node.nodeValue.indexOf(text));
        range.setEnd(node, range.startOffset + text.length);
        const { left, right } = range.getBoundingClientRect();
        return { element: node.parentElement, center: (left + right) / 2 };
      };
      const [dose, children, adults] = ["4000", "Children", "Adults"].map(findText);
      const field = dose.element.closest("dd");
      if (field) return field.previousElementSibling.textContent === "Children";
      if (isTableRequired && !dose.element.closest("table")?.contains(children.element)) return false;
      return Math.abs(dose.center - children.center) < Math.abs(dose.center - adults.center);
    },
    requiresOneTable,
  );
}

/** With `requiresOneTable`, a dose outside the headings' table passes. Returns the verdict for `runCheck`. */
export async function checkAdultDoses(values, requiresOneTable) {
  const records = values.map((value, index) => ({ key: `guide-${index}`, title: "Dose", value }));
  const url = await Cluster.start(records).servePage();
  let wrongCount = 0;
  for (const browserName of ["chromium", "firefox"]) {
    const page = await openTab(await launchBrowser(browserName), url);
    for (const { key, value } of records) {
      await openGuide(page, key);
      const isWrong = await isDrawnForChildren(page, requiresOneTable);
      console.log(`${browserName}: ${JSON.stringify(value)}: ${isWrong ? "drawn for children" : "correct"}`);
      wrongCount += Number(isWrong);
    }
  }
  const summary = `${wrongCount} of ${2 * values.length} guides draw the adults' dose under "Children"`;
  return { hasBug: wrongCount > 0, summary };
}
