// Checks that guides are not drawn with a wrong value, in Chromium and Firefox.

import { Cluster, launchBrowser, openGuide, openTab, readDrawnLines } from "./support.mjs";

/** `cases` are `[value, wrongText]`. Returns the verdict for `runCheck`. */
export async function checkDrawnText(cases) {
  const url = await Cluster.start(
    cases.map(([value], index) => ({ key: `guide-${index}`, title: "Dose", value })),
  ).servePage();
  let wrongCount = 0;
  for (const browserName of ["chromium", "firefox"]) {
    const page = await openTab(await launchBrowser(browserName), url, 800);
    for (const [index, [value, wrongText]] of cases.entries()) {
      await openGuide(page, `guide-${index}`);
      const drawnText = (await readDrawnLines(page)).join(" / ");
      console.log(
        `${browserName}: stored ${JSON.stringify(value).replaceAll("\u00ad", "<U+00AD>")}, drawn "${drawnText}"`,
      );
      wrongCount += Number(drawnText.includes(wrongText));
      if (process.env.SCREENSHOT_DIRECTORY)
        await page.screenshot({ path: `${process.env.SCREENSHOT_DIRECTORY}/${browserName}-${index}.png` });
    }
  }
  return { hasBug: wrongCount > 0, summary: `${wrongCount} of ${2 * cases.length} guides show a wrong value` };
}
