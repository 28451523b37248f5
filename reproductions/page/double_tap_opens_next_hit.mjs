// Promises B9 and L8: the reader gets the record that was asked for, and a double tap acts as one tap.
//
// On a phone, a double tap on a search hit opens the guide of the next hit. The first tap replaces the status text of two
// or three lines ("Showing 50 guides. There may be more: ...") with one line ("Opening privately…"), so the list moves up
// under the finger. The second tap lands on the next hit, and runAction in web/page/main.ts shows the later action.
// Cause: #messages has no fixed height, and openHit, unlike switchView, does not call blockPointer. The control taps once.

import {
  Cluster,
  IS_CONTROL,
  launchBrowser,
  openTab,
  runCheck,
  sleep,
  submitText,
  waitForOutcome,
} from "./support.mjs";

const ONE_WAY_DELAY_MS = 100;
const TAP_INTERVAL_MS = 150;
/** Positions within the tapped hit, as fractions of its height. */
const TAP_POSITIONS = [0.3, 0.5, 0.7, 0.8, 0.9];
/** The first has exact hits, and the second approximate ones, whose status is longer. */
const TERMS = ["warfarin", "wafarin"];

await runCheck(async () => {
  const records = Array.from({ length: 99 }, (_, index) => ({
    key: `warfarin-${index + 1}`,
    title: `Warfarin ${index + 1} mg`,
    value: `Take ${index + 1} mg.`,
  }));
  const cluster = Cluster.start(records);
  cluster.addBrowserLatency(ONE_WAY_DELAY_MS);
  const page = await openTab(await launchBrowser(), await cluster.servePage());
  await page.setViewport({ width: 360, height: 720, isMobile: true, hasTouch: true });
  let [tapCount, failureCount] = [0, 0];
  for (const term of TERMS) {
    for (const position of TAP_POSITIONS) {
      await submitText(page, "#term", term);
      await sleep(800);
      const hit = await page.$eval("#hits button", (button) => ({
        title: button.querySelector(".title").textContent,
        ...button.getBoundingClientRect().toJSON(),
      }));
      const point = [hit.left + hit.width / 2, hit.top + position * hit.height];
      await page.touchscreen.tap(...point);
      await sleep(TAP_INTERVAL_MS);
      if (!IS_CONTROL) await page.touchscreen.tap(...point);
      await sleep(50);
      await waitForOutcome(page);
      const openedTitle = await page.$eval("#guide-title", (heading) => heading.textContent);
      if (openedTitle === "")
        throw new Error(`no guide opened: ${await page.$eval("#messages", (element) => element.innerText)}`);
      console.log(`"${term}": tapped "${hit.title}" at ${100 * position}% of its height, opened "${openedTitle}"`);
      tapCount++;
      failureCount += Number(openedTitle !== hit.title);
    }
  }
  return {
    hasBug: failureCount > 0,
    summary: `${failureCount} of ${tapCount} gestures opened another guide than the tapped one`,
  };
});
