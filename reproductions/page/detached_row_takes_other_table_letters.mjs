// F748, promise L7.
//
// A narrower second table has the letters E to G, but its detached row is split by the first table's headings. The
// adults' daily limit gets the letter B, which is the first table's column "Child". The control omits the first table.

import { Cluster, IS_CONTROL, launchBrowser, openGuide, openTab, runCheck } from "./support.mjs";

const FIRST_TABLE = "Drug         Child    Adult    Max\nParacetamol  250 mg   1 g      4 g\n\n";
const SECOND_TABLE = "Age          18 years or more  1-3 years\nDose         400 mg            100 mg";
const DETACHED_ROW = "Daily        1200 mg           300 mg";

/** Returns the column letter of each of `doses`: its label, or that of its index in a grid. It is null in other text. */
function listColumnLetters(page, doses) {
  return page.$$eval(
    "#guide-text :is(dd, td)",
    (cells, texts) =>
      texts.map((text) => {
        const cell = cells.find(({ textContent }) => textContent === text);
        if (!cell) return null;
        return cell.matches("dd")
          ? cell.previousElementSibling.textContent
          : "ABCD"[[...cell.parentElement.children].indexOf(cell)];
      }),
    doses,
  );
}

await runCheck(async () => {
  const value = `${IS_CONTROL ? "" : FIRST_TABLE}## Ibuprofen\nBy age.\n\n${SECOND_TABLE}\n\nTake with food.\nDo not exceed:\n\n${DETACHED_ROW}`;
  const url = await Cluster.start([{ key: "guide", title: "Dose", value }]).servePage();
  let wrongCount = 0;
  for (const browserName of ["chromium", "firefox"]) {
    const page = await openTab(await launchBrowser(browserName), url, 800);
    await openGuide(page, "guide");
    const [expected, actual] = await listColumnLetters(page, ["400 mg", "1200 mg"]);
    console.log(`${browserName}: the adults' dose is in column ${expected}, and their daily limit in ${actual}`);
    wrongCount += Number(actual !== null && actual !== expected);
  }
  return { hasBug: wrongCount > 0, summary: `${wrongCount} of 2 guides give a dose another table's column` };
});
