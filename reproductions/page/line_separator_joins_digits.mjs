// Promise L7 (and B9): the page shows a record's digits and units as stored.
//
// A line that ends with a lone CR, a form feed, a vertical tab or U+2028 is drawn with no break and no gap, so
// "Day 1<CR>2 tablets" reads "Day 12 tablets". Cause: web/page/content/markdown.ts and json.ts put these characters
// into a `white-space: pre-wrap` element unchanged, and browsers give them zero width. Only LF and CRLF break a line.
// The control uses LF.

import { Cluster, IS_CONTROL, launchBrowser, openGuide, openTab, readDrawnLines, runCheck } from "./support.mjs";

const SEPARATORS = { cr: "\r", "form-feed": "\f", "vertical-tab": "\v", u2028: "\u2028" };

await runCheck(async () => {
  const records = Object.entries(SEPARATORS).flatMap(([name, separator]) => {
    const text = ["Week 1", "5 mg", "Week 2", "10 mg"].join(IS_CONTROL ? "\n" : separator);
    return [
      { key: `text-${name}`, title: "Dose schedule", value: text },
      { key: `json-${name}`, title: "Dose schedule", value: JSON.stringify({ schedule: text }) },
    ];
  });
  const url = await Cluster.start(records).servePage();
  const failures = [];
  for (const browserName of ["chromium", "firefox"]) {
    const page = await openTab(await launchBrowser(browserName), url);
    for (const { key } of records) {
      await openGuide(page, key);
      const drawnText = (await readDrawnLines(page)).join(" / ");
      console.log(`${browserName} ${key}: ${drawnText}`);
      if (/15 mg|210 mg/.test(drawnText)) failures.push(`${browserName} ${key}`);
    }
  }
  const summary = `${failures.length} of ${2 * records.length} guides drew the doses 5 mg and 10 mg as "15 mg" and "210 mg"`;
  return { hasBug: failures.length > 0, summary };
});
