// Compares the phone links of guides with the numbers that they state, in Chromium and Firefox.

import { Cluster, launchBrowser, openGuide, openTab } from "./support.mjs";

/** `cases` are `[value, validNumbers]`. A guide without a link passes. Returns the verdict for `runCheck`. */
export async function checkPhoneLinks(cases) {
  const url = await Cluster.start(
    cases.map(([value], index) => ({ key: `guide-${index}`, title: "Help", value })),
  ).servePage();
  let wrongCount = 0;
  for (const browserName of ["chromium", "firefox"]) {
    const page = await openTab(await launchBrowser(browserName), url);
    for (const [index, [value, validNumbers]] of cases.entries()) {
      await openGuide(page, `guide-${index}`);
      const numbers = await page.$$eval("#guide-text a", (links) =>
        links.map((link) => {
          link.click();
          const target = /** @type {HTMLAnchorElement} */ (document.querySelector("#link-open")).href;
          document.getElementById("link-cancel").click();
          return decodeURIComponent(target.slice("tel:".length));
        }),
      );
      console.log(`${browserName}: ${JSON.stringify(value)} dials [${numbers}], expected any of [${validNumbers}]`);
      wrongCount += Number(numbers.some((number) => !validNumbers.includes(number)));
    }
  }
  return { hasBug: wrongCount > 0, summary: `${wrongCount} of ${2 * cases.length} guides link a wrong number` };
}
