// Promise L7 (and B9): digits and units are never reordered.
//
// In a Hebrew or Arabic line, two separate numbers that no right-to-left word divides are drawn in each other's position.
// "Up to age 12 – 250 mg" reads "up to age 250 – 12 mg", "day 1 - 2 tablets" reads "day 2 - 1 tablets", and in a plain
// table the adults' dose is under "children". The browser draws the same text correctly without the page's markers.
// Cause: listMarkers in web/page/content/direction.ts takes all text between two right-to-left words for one value,
// across spaced dashes, bars, tabs and runs of spaces, and forces it left to right. The control separates the numbers with a colon.

import { Cluster, IS_CONTROL, launchBrowser, openGuide, openTab, readDrawnLines, runCheck } from "./support.mjs";

/** The text before the numbers, the first number, the separator, the second number, and the text after them. */
const CASES = [
  ["עד גיל ", "12", " \u2013 ", "250", ' מ"ג'],
  ["اليوم ", "1", " - ", "2", " قرص"],
  ["الأسبوع ", "1", " = ", "5", " ملغ"],
  ["תרופה | מבוגרים | ילדים\nאקמול | ", "1000", " | ", "250", ""],
  ["الدواء    بالغون    أطفال\nبنادول    ", "1000", "    ", "250", ""],
];

await runCheck(async () => {
  const records = CASES.map(([before, first, separator, second, after], index) => ({
    key: `case-${index}`,
    title: "Guide",
    value: before + first + (IS_CONTROL ? ": " : separator) + second + after,
  }));
  const url = await Cluster.start(records).servePage();
  /** Returns the numbers in the order in which a right-to-left reader meets them. */
  const readNumbers = async (page) =>
    (await readDrawnLines(page)).flatMap((line) => (line.match(/\d+/g) ?? []).reverse()).join(", ");
  let failureCount = 0;
  for (const browserName of ["chromium", "firefox"]) {
    const page = await openTab(await launchBrowser(browserName), url, 800);
    for (const [index, { key }] of records.entries()) {
      await openGuide(page, key);
      const drawnOrder = await readNumbers(page);
      await page.$$eval("#guide-text :is(.value-start, .value-end)", (markers) =>
        markers.forEach((marker) => marker.remove()),
      );
      const expectedOrder = `${CASES[index][1]}, ${CASES[index][3]}`;
      console.log(
        `${browserName} ${key}: stored ${expectedOrder}; read from the right ${drawnOrder}; without markers ${await readNumbers(page)}`,
      );
      failureCount += Number(drawnOrder !== expectedOrder);
    }
  }
  return { hasBug: failureCount > 0, summary: `${failureCount} of ${2 * records.length} guides swapped two numbers` };
});
