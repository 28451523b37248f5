// Promise L7: text is shown as Markdown.
//
// Two lines of prose that each have a doubled space, a bar or a tab count as columns. If their numbers of cells differ,
// the page shrinks the font until the longest line fits, on a phone to 2 to 5 px. Emphasis and links stay as source.
// Release 0.3.0 wraps these guides at the normal size. The control has single spaces instead.

import { Cluster, IS_CONTROL, launchBrowser, openGuide, openTab, runCheck } from "./support.mjs";

const MIN_FONT_SIZE_PX = 9;
const WARNING =
  "If your glucose is below 4 mmol/l, take 15 g of sugar at once and measure again after 15 minutes. " +
  "Do not drive until it has risen above 5 mmol/l, and call your doctor if this happens twice in one week.";
const GUIDES = [
  "Take one tablet with water before breakfast,  and **do not** lie down for half an hour afterwards.\n" +
    "If you miss a dose,  skip it and continue on the next day,  and never take two doses together.",
  // A nested list, as a word processor copies it.
  `a)\tMeasure your glucose before each meal.\n\ti.\t${WARNING}\nb)\tWrite down the result.`,
].map((text) => (IS_CONTROL ? text.replace(/[ \t]+/g, " ") : text));

await runCheck(async () => {
  const url = await Cluster.start(
    GUIDES.map((value, index) => ({ key: `guide-${index}`, title: "Advice", value })),
  ).servePage();
  let unreadableCount = 0;
  for (const browserName of ["chromium", "firefox"]) {
    const page = await openTab(await launchBrowser(browserName), url, 360);
    for (const index of GUIDES.keys()) {
      await openGuide(page, `guide-${index}`);
      const fontSize = await page.$$eval("#guide-text p", (paragraphs) =>
        Math.min(...paragraphs.map((paragraph) => Number.parseFloat(getComputedStyle(paragraph).fontSize))),
      );
      console.log(`${browserName}: guide ${index} has a font of ${fontSize} px`);
      unreadableCount += Number(fontSize < MIN_FONT_SIZE_PX);
    }
  }
  return {
    hasBug: unreadableCount > 0,
    summary: `${unreadableCount} of ${2 * GUIDES.length} guides have a font below ${MIN_FONT_SIZE_PX} px`,
  };
});
