// The visits that are measured. Each starts with an empty cache and without a connection.

import { setTimeout as sleep } from "node:timers/promises";
import type { Page } from "puppeteer-core";
import type { EmulatedLink } from "./emulated-link.js";
import type { Origin } from "./origin.js";
import type { Waterfall } from "./waterfall.js";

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
  waterfall: Waterfall | undefined;
}

export const SCENARIOS: ((visit: Visit) => Promise<Sample>)[] = [
  async (visit) => ({ ...(await openLink(visit, "link")), ...(await openLink(visit, "repeated_link")) }),
  async (visit) => {
    // A day later the keys have been replaced, and edits have outdated the directory. The dictionary has not changed.
    await visit.page.goto(`${visit.origin.url}messages.json`);
    await visit.page.evaluate(`(async () => {
      const dictionaryHash = (await fetch("v1/relay/view")).headers.get("tpir-parts").split(",")[0].split(" ")[2];
      const paths = ${JSON.stringify(["./", ...visit.origin.assetNames])};
      if (dictionaryHash) paths.push("v1/relay/parts/" + dictionaryHash);
      // The cache keeps the main script under the headers of an import, which then fails on this document.
      const loadFile = async (path) => path.startsWith("main.") ? import("./" + path).catch(() => {}) : (await fetch(path)).blob();
      const href = paths.find((path) => path.startsWith("lookup."));
      const preload = Object.assign(document.createElement("link"), { rel: "preload", as: "fetch", crossOrigin: "", href });
      await new Promise((onload) => document.head.append(Object.assign(preload, { onload })));
      await Promise.all(paths.map(loadFile));
    })()`);
    return openLink(visit, "next_day_link");
  },
  searchAndTap,
];

async function openLink({ page, origin, link, key, waterfall }: Visit, name: string): Promise<Sample> {
  await page.goto("about:blank");
  await link.disconnect();
  const { identifier } = await page.evaluateOnNewDocument(`window.guideTime = ${createWaitExpression(GUIDE_SELECTOR)}`);
  await page.goto(`${origin.url}#key=${encodeURIComponent(key)}`);
  const [endTime, startTime] = [Number(await page.evaluate("guideTime")), link.firstConnectionTime ?? NaN];
  waterfall?.printInterval(name, startTime, endTime);
  await page.removeScriptToEvaluateOnNewDocument(identifier);
  await link.waitUntilIdle();
  // These include the search code, which follows the guide.
  const { up, down } = link.countBytes();
  return {
    [`${name}_to_guide_ms`]: endTime - startTime,
    [`${name}_up_kb`]: up / 1000,
    [`${name}_down_kb`]: down / 1000,
    [`${name}_connections`]: link.connectionCount,
  };
}

async function searchAndTap(visit: Visit): Promise<Sample> {
  const { page, origin, link, term } = visit;
  await link.disconnect();
  await page.goto(origin.url);
  await sleep(TYPING_MS);
  await page.$eval("#term", (input, value) => Object.assign(input, { value }) && undefined, term);
  const searchMs = await timeClick(visit, "search", "#search-form button", HIT_SELECTOR);
  await sleep(CHOOSING_MS);
  const beforeTap = link.countBytes();
  const tapMs = await timeClick(visit, "tap", HIT_SELECTOR, GUIDE_SELECTOR);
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

async function timeClick(visit: Visit, name: string, buttonSelector: string, outcomeSelector: string): Promise<number> {
  const expression = `(async () => {
    const [startTime, outcomeTime] = [Date.now(), ${createWaitExpression(outcomeSelector)}];
    document.querySelector("${buttonSelector}").click();
    return [startTime, await outcomeTime];
  })()`;
  const [startTime, endTime] = (await visit.page.evaluate(expression)) as [number, number];
  visit.waterfall?.printInterval(name, startTime, endTime);
  return endTime - startTime;
}

/** Returns the source of a promise of the `Date.now()` of the first frame that has an element matching `selector`. */
function createWaitExpression(selector: string): string {
  return `new Promise((resolve, reject) => new MutationObserver(() => {
    const alert = document.querySelector("#alert")?.textContent;
    if (alert) reject(new Error(alert));
    else if (document.querySelector("${selector}")) requestAnimationFrame(() => resolve(Date.now()));
  }).observe(document, { childList: true, subtree: true }))`;
}
