// Measures the Node.js client, and first visits to the page over emulated links, against a running local cluster.
// Usage: npm run measure -- CLIENT_CONFIG KEY TERM [VISIT_COUNT]. TPIR names the executable that serves the page.

import { mkdtemp, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import type { Browser, Page } from "puppeteer-core";
import { stringify } from "smol-toml";
import { createClient, loadConfig } from "tpir-client/node";
import { launchBrowser } from "../test/support/browser.js";
import { servePage } from "../test/support/cluster.js";
import { EmulatedLink, type LinkProfile } from "./emulated-link.js";

const NODE_LOOKUP_COUNT = 100;
const TYPING_MS = 4000;
const CHOOSING_MS = 4000;
const PROFILES: LinkProfile[] = [
  { megabitsPerSecond: 1.6, roundTripMs: 150 },
  { megabitsPerSecond: 12, roundTripMs: 50 },
];

type Sample = Record<string, number>;
type Scenario = (page: Page, url: string, link: EmulatedLink) => Promise<Sample>;

const [configFile = "", key = "", term = "", visitCount = "20"] = process.argv.slice(2);
if (!term) throw new Error("usage: npm run measure -- CLIENT_CONFIG KEY TERM [VISIT_COUNT]");

const SCENARIOS: Scenario[] = [
  async (page, url, link) => ({
    "cold lookup, ms": await timeSubmissionAtLoad(page, url, link, "#key-form", key),
    "cold lookup, KB": link.countBytes() / 1000,
  }),
  async (page, url, link) => ({
    "cold search, ms": await timeSubmissionAtLoad(page, url, link, "#search-form", term),
  }),
  async (page, url, link) => {
    await page.goto(url);
    await sleep(TYPING_MS);
    await page.$eval("#term", (input, value) => Object.assign(input, { value }) && undefined, term);
    const searchMs = await timeClick(page, "#search-form button");
    await sleep(CHOOSING_MS);
    return {
      "visit: submit to results, ms": searchMs,
      "visit: tap to guide, ms": await timeClick(page, "#hits button"),
      "visit, KB": link.countBytes() / 1000,
    };
  },
];

await measureNodeClient();
const chromium = await launchBrowser("chromium", { acceptsTestCertificate: true });
try {
  for (const profile of PROFILES) await measurePage(chromium, profile);
} finally {
  await chromium.close();
}

async function measureNodeClient(): Promise<void> {
  const client = await createClient(await loadConfig(configFile), { floorStore: null });
  for (const lookupCount of [1, NODE_LOOKUP_COUNT]) {
    const [startUsage, startTime] = [process.cpuUsage(), performance.now()];
    for (let index = 0; index < lookupCount; index++) await client.get(key);
    const { user, system } = process.cpuUsage(startUsage);
    const [cpu, elapsed] = [(user + system) / 1000, performance.now() - startTime].map((total) => total / lookupCount);
    console.log(`Node.js, ${lookupCount} lookups: ${cpu?.toFixed(1)} ms CPU and ${elapsed?.toFixed(1)} ms each`);
  }
  await client.close();
}

/** Only the operators are behind the link, so the page's assets count in neither the times nor the bytes. */
async function measurePage(browser: Browser, profile: LinkProfile): Promise<void> {
  const [link, config] = [new EmulatedLink(profile), await loadConfig(configFile)];
  for (const operator of config.operators) {
    operator.browser_urls = await Promise.all((operator.browser_urls ?? []).map((url) => link.addRoute(url)));
  }
  const directory = await mkdtemp(join(tmpdir(), "tpir-measure-"));
  await writeFile(join(directory, "client.toml"), stringify(config));
  const server = await servePage(join(directory, "client.toml"));
  const samples: Sample[] = [];
  try {
    for (let visit = 0; visit < Number(visitCount); visit++) {
      const sample: Sample = {};
      for (const runScenario of SCENARIOS) {
        const context = await browser.createBrowserContext();
        link.resetCounters();
        Object.assign(sample, await runScenario(await context.newPage(), server.url, link));
        await context.close();
        await link.waitUntilIdle();
      }
      samples.push(sample);
    }
  } finally {
    server.stop();
    link.close();
    await rm(directory, { recursive: true });
  }
  console.log(
    `Chromium, ${profile.megabitsPerSecond} Mbit/s, ${profile.roundTripMs} ms: minimum, median, p95, maximum`,
  );
  for (const label of Object.keys(samples[0] ?? {})) {
    const values = samples.map((sample) => Math.round(sample[label] ?? NaN)).sort((left, right) => left - right);
    const quantiles = [0, 0.5, 0.95, 1].map((rank) => values[Math.max(0, Math.ceil(rank * values.length) - 1)]);
    console.log(`  ${label}: ${quantiles.join(", ")}`);
  }
}

/** Submits `text` before the page's script runs, and returns the time from the first connection to the outcome. */
async function timeSubmissionAtLoad(
  page: Page,
  url: string,
  link: EmulatedLink,
  formSelector: string,
  text: string,
): Promise<number> {
  await page.evaluateOnNewDocument(`document.addEventListener("readystatechange", () => {
    const form = document.querySelector("${formSelector}");
    form.querySelector("input").value = ${JSON.stringify(text)};
    form.requestSubmit();
    window.outcomeTime = ${createOutcomeExpression()};
  }, { once: true })`);
  await page.goto(url);
  return Number(await page.evaluate("outcomeTime")) - (link.firstConnectionTime ?? NaN);
}

async function timeClick(page: Page, selector: string): Promise<number> {
  const expression = `(async () => {
    const startTime = Date.now();
    document.querySelector("${selector}").click();
    return await ${createOutcomeExpression()} - startTime;
  })()`;
  return Number(await page.evaluate(expression));
}

/** Returns the source of a promise of the `Date.now()` at which the page shows its next outcome. */
function createOutcomeExpression(): string {
  return `new Promise((resolve, reject) => new MutationObserver(() => {
    const [status, alert] = ["#status", "#alert"].map((selector) => document.querySelector(selector).textContent);
    if (alert) reject(new Error(alert));
    else if (!status.endsWith("…")) resolve(Date.now());
  }).observe(document.querySelector("#status"), { childList: true }))`;
}
