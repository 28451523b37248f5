// Promise L7: signs, digits and units are never reordered, also in right-to-left lines.
//
// In an Arabic or Hebrew line, the ratio "1 : 1000" is drawn "1000 : 1" (while "1:1000" and "2 × 500" keep their order),
// a leading decimal separator moves behind its digit (0.5 reads as 5), and several signs move to the other end of
// their value. Cause: web/page/content/direction.ts. DELIMITER_PATTERN ends a value at a colon that a space and a digit
// follow, and VALUE_PATTERN lacks U+2010, U+2011, U+066B, the comma, a trailing en dash and the superscript signs.
// The control writes each value in a notation that the patterns know.

import { Cluster, IS_CONTROL, launchBrowser, openGuide, openTab, readDrawnLines, runCheck } from "./support.mjs";

/** The word before the value, the value, and the value of the control. */
const CASES = [
  ["الأدرينالين", "1 : 1000", "1:1000"],
  ["יש לתת", "adrenaline 1 : 1000", "adrenaline 1:1000"],
  ["الجرعة", "\u066b\u0665", "\u0660\u066b\u0665"],
  ["الجرعة", ",5 mg", ".5 mg"],
  ["يحفظ في", "\u201120 °C", "-20 °C"],
  ["الفصيلة", "O\u2013", "O-"],
  ["الفصيلة", "O\u207b", "O-"],
  ["البوتاسيوم", "K\u207a", "K+"],
];

await runCheck(async () => {
  const values = CASES.map(([, value, controlValue]) => (IS_CONTROL ? controlValue : value));
  const records = CASES.map(([word], index) => ({
    key: `case-${index}`,
    title: "Guide",
    value: `${word} ${values[index]} ${word}`,
  }));
  const url = await Cluster.start(records).servePage();
  let failureCount = 0;
  for (const browserName of ["chromium", "firefox"]) {
    const page = await openTab(await launchBrowser(browserName), url, 800);
    for (const [index, { key }] of records.entries()) {
      await openGuide(page, key);
      const drawnText = (await readDrawnLines(page))
        .join(" ")
        .replace(/[\u05d0-\u05ea\u0621-\u064a]/g, "")
        .trim();
      const isInOrder = drawnText.replaceAll(" ", "") === values[index].replaceAll(" ", "");
      console.log(`${browserName}: stored "${values[index]}", drawn from left to right "${drawnText}"`);
      failureCount += Number(!isInOrder);
    }
  }
  return {
    hasBug: failureCount > 0,
    summary: `${failureCount} of ${2 * records.length} values were drawn in another order`,
  };
});
