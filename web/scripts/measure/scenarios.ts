// The visits that are measured. Each starts with an empty cache and without a connection.

import { setTimeout as sleep } from "node:timers/promises";
import type { Page } from "puppeteer-core";
import type { EmulatedLink } from "./emulated-link.js";
import type { Origin } from "./origin.js";

const TYPING_MS = 4000;
const CHOOSING_MS = 4000;
const GUIDE_SELECTOR = "#guide:not([hidden]) #guide-text > *";
const HIT_SELECTOR = "#hits button";

/** The names end in their unit. */
export type Sample = Record<string, number>;

export interface Visit {
  page: Page;
  origin: Origin;
  link: EmulatedLink;
  key: string;
  term: string;
}

export const SCENARIOS: ((visit: Visit) => Promise<Sample>)[] = [
  async (visit) => ({ ...(await openLink(visit, "link")), ...(await openLink(visit, "repeated_link")) }),
  async (visit) => {
    // A day later the keys have been replaced, and edits have outdated the directory.
    await visit.page.goto(`${visit.origin.url}messages.json`);
    await visit.page.evaluate(`Promise.all(${JSON.stringify(["./", ...visit.origin.assetNames])}
      .map(async (name) => (await fetch(name)).blob()))`);
    return openLink(visit, "next_day_link");
  },
  searchAndTap,
];

async function openLink({ page, origin, link, key }: Visit, name: string): Promise<Sample> {
  await page.goto("about:blank");
  await link.disconnect();
  const { identifier } = await page.evaluateOnNewDocument(`window.guideTime = ${createWaitExpression(GUIDE_SELECTOR)}`);
  await page.goto(`${origin.url}#key=${encodeURIComponent(key)}`);
  const durationMs = Number(await page.evaluate("guideTime")) - (link.firstConnectionTime ?? NaN);
  await page.removeScriptToEvaluateOnNewDocument(identifier);
  await link.waitUntilIdle();
  // These include the search code, which follows the guide.
  const { up, down } = link.countBytes();
  return {
    [`${name}_to_guide_ms`]: durationMs,
    [`${name}_up_kb`]: up / 1000,
    [`${name}_down_kb`]: down / 1000,
    [`${name}_connections`]: link.connectionCount,
  };
}

async function searchAndTap({ page, origin, link, term }: Visit): Promise<Sample> {
  await link.disconnect();
  await page.goto(origin.url);
  await sleep(TYPING_MS);
  await page.$eval("#term", (input, value) => Object.assign(input, { value }) && undefined, term);
  const searchMs = await timeClick(page, "#search-form button", HIT_SELECTOR);
  await sleep(CHOOSING_MS);
  const beforeTap = link.countBytes();
  const tapMs = await timeClick(page, HIT_SELECTOR, GUIDE_SELECTOR);
  const { up, down } = link.countBytes();
  return {
    search_ms: searchMs,
    tap_to_guide_ms: tapMs,
    tap_up_kb: (up - beforeTap.up) / 1000,
    tap_down_kb: (down - beforeTap.down) / 1000,
    visit_up_kb: up / 1000,
    visit_down_kb: down / 1000,
  };
}

async function timeClick(page: Page, buttonSelector: string, outcomeSelector: string): Promise<number> {
  const expression = `(async () => {
    const [startTime, outcomeTime] = [Date.now(), ${createWaitExpression(outcomeSelector)}];
    document.querySelector("${buttonSelector}").click();
    return await outcomeTime - startTime;
  })()`;
  return Number(await page.evaluate(expression));
}

/** Returns the source of a promise of the `Date.now()` of the first frame that has an element matching `selector`. */
function createWaitExpression(selector: string): string {
  return `new Promise((resolve, reject) => new MutationObserver(() => {
    const alert = document.querySelector("#alert")?.textContent;
    if (alert) reject(new Error(alert));
    else if (document.querySelector("${selector}")) requestAnimationFrame(() => resolve(Date.now()));
  }).observe(document, { childList: true, subtree: true }))`;
}
