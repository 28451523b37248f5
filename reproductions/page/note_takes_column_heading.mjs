// Promise L7: every column stays with its own value.
//
// On a phone, the adults' maximum is labelled "Children" if it is in a list item directly after a table, or in a second
// table whose headings have a digit. The control has a space after the item's marker, and headings without a digit.

import { Cluster, IS_CONTROL, launchBrowser, openGuide, openTab, readDrawnLines, runCheck } from "./support.mjs";

const TABLE = "Medicine\tChildren\tTeenagers\tFrequency\nParacetamol\t250 mg\t500 mg\tevery 6 hours\n";
const VALUES = [
  `${TABLE}•${IS_CONTROL ? " " : "\t"}Max 4000 mg a day`,
  `${TABLE}Medicine\tAdults\t${IS_CONTROL ? "Elderly" : "Over 65"}\tRoute\nParacetamol\t4000 mg\t3000 mg\toral`,
];

await runCheck(async () => {
  const records = VALUES.map((value, index) => ({ key: `guide-${index}`, title: "Dose", value }));
  const url = await Cluster.start(records).servePage();
  let wrongCount = 0;
  for (const browserName of ["chromium", "firefox"]) {
    const page = await openTab(await launchBrowser(browserName), url);
    for (const { key } of records) {
      await openGuide(page, key);
      const line = (await readDrawnLines(page)).find((text) => text.includes("4000"));
      console.log(`${browserName}, ${key}: the maximum is drawn "${line}"`);
      wrongCount += Number(line.includes("Children"));
    }
  }
  return { hasBug: wrongCount > 0, summary: `${wrongCount} of 4 guides label the maximum "Children"` };
});
