// Promise L7: every column stays with its own value.
//
// Two tab-separated tables with a caption between them become one table. On a phone, each row of the second one is
// labelled with the headings of the first: the adults' 4000 mg is labelled "Children". The control has a blank line
// before the caption.

import { Cluster, IS_CONTROL, launchBrowser, openGuide, openTab, readDrawnLines, runCheck } from "./support.mjs";

const LINES = [
  "## Usual dose",
  "Medicine\tChildren\tTeenagers\tFrequency",
  "Paracetamol\t250 mg\t500 mg\tevery 6 hours",
  ...(IS_CONTROL ? [""] : []),
  "## Daily maximum",
  "Medicine\tAdults\tElderly\tRoute",
  "Paracetamol\t4000 mg\t3000 mg\toral",
];

await runCheck(async () => {
  const url = await Cluster.start([{ key: "guide", title: "Dose", value: LINES.join("\n") }]).servePage();
  let wrongCount = 0;
  for (const browserName of ["chromium", "firefox"]) {
    const page = await openTab(await launchBrowser(browserName), url);
    await openGuide(page, "guide");
    const line = (await readDrawnLines(page)).find((text) => text.includes("4000"));
    console.log(`${browserName}: the adults' maximum is drawn "${line}"`);
    wrongCount += Number(line.includes("Children"));
  }
  return { hasBug: wrongCount > 0, summary: `${wrongCount} of 2 browsers label the adults' maximum "Children"` };
});
