// F710, promise L7.
//
// In a detached right-to-left row, the symbols of the tabs before a dose are drawn after it. "Aspirin ⇥ ⇥ 500 mg", with an
// empty cell for children, reads "Aspirin 500 mg ⇥ ⇥". In the control, the cell starts with a right-to-left word.

import { Cluster, IS_CONTROL, launchBrowser, openGuide, openTab, runCheck } from "./support.mjs";

const VALUES = [
  "תרופה\tילדים\tמבוגרים\tהערות\nאקמול\t250 mg\t1000 mg\tאין\n\n## נוספים\n\nיש ליטול עם אוכל.\n\n" +
    `אספירין\t\t${IS_CONTROL ? "עד " : ""}500 mg`,
  "الدواء\tأطفال\tكبار\tملاحظات\nبنادول\t250 ملغ\t1000 ملغ\tلا\n\n## أدوية أخرى\n\nيؤخذ مع الطعام.\n\n" +
    `أسبرين\t\t${IS_CONTROL ? "حتى " : ""}500 ملغ`,
];

/** Returns whether the widest box of the last gap is to the left of "500", and so follows it. */
function isGapAfterDose(page) {
  return page.$eval("#guide-text", (root) => {
    const gap = [...root.querySelectorAll(".gap")].at(-1);
    if (!gap) return false;
    const walker = document.createTreeWalker(root, NodeFilter.SHOW_TEXT);
    while (walker.nextNode() && !walker.currentNode.nodeValue.includes("500"));
    const [node, range] = [walker.currentNode, new Range()];
    range.setStart(node, node.nodeValue.indexOf("500"));
    range.setEnd(node, range.startOffset + 3);
    const [widestBox] = [...gap.getClientRects()].sort((first, second) => second.width - first.width);
    return widestBox.left < range.getBoundingClientRect().left;
  });
}

await runCheck(async () => {
  const records = VALUES.map((value, index) => ({ key: `guide-${index}`, title: "Dose", value }));
  const url = await Cluster.start(records).servePage();
  let wrongCount = 0;
  for (const browserName of ["chromium", "firefox"]) {
    const page = await openTab(await launchBrowser(browserName), url, 800);
    for (const { key } of records) {
      await openGuide(page, key);
      const isWrong = await isGapAfterDose(page);
      console.log(`${browserName}: ${key}: the symbols are ${isWrong ? "after" : "before"} the dose`);
      wrongCount += Number(isWrong);
    }
  }
  return { hasBug: wrongCount > 0, summary: `${wrongCount} of ${2 * VALUES.length} rows move their empty cell` };
});
