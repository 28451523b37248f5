// Measures the Node.js client and the page against a running cluster.
// Usage: npm run measure -- CLIENT_CONFIG KEY TERM. TPIR names the executable that serves the page.

import type { Page } from "puppeteer-core";
import { createClient, loadConfig } from "tpir-client/node";
import { launchBrowser } from "../test/support/browser.js";
import { servePage } from "../test/support/cluster.js";

const NODE_LOOKUP_COUNT = 100;
const VISIT_COUNT = 5;
const PROFILES = [
  { name: "loopback", latency: 0, bytesPerSecond: -1, cpuSlowdown: 1 },
  { name: "50 ms, 12 Mbit/s, CPU / 4", latency: 50, bytesPerSecond: 1_500_000, cpuSlowdown: 4 },
];

const [configFile, key, term] = process.argv.slice(2);
if (!configFile || !key || !term) throw new Error("usage: npm run measure -- CLIENT_CONFIG KEY TERM");

const client = await createClient(await loadConfig(configFile));
for (const lookupCount of [1, NODE_LOOKUP_COUNT]) {
  const [startUsage, startTime] = [process.cpuUsage(), performance.now()];
  for (let index = 0; index < lookupCount; index++) await client.get(key);
  const { user, system } = process.cpuUsage(startUsage);
  const [cpu, elapsed] = [(user + system) / 1000, performance.now() - startTime].map((total) => total / lookupCount);
  console.log(`Node.js, ${lookupCount} lookups: ${cpu?.toFixed(1)} ms CPU and ${elapsed?.toFixed(1)} ms each`);
}
await client.close();

const server = await servePage(configFile);
const browser = await launchBrowser("chromium");
try {
  for (const { name, latency, bytesPerSecond, cpuSlowdown } of PROFILES) {
    const samples = new Map<string, number[]>();
    const addSample = (label: string, value: number) => samples.set(label, [...(samples.get(label) ?? []), value]);
    for (let visit = 0; visit < VISIT_COUNT; visit++) {
      const page = await (await browser.createBrowserContext()).newPage();
      const devtools = await page.createCDPSession();
      const throughput = { downloadThroughput: bytesPerSecond, uploadThroughput: bytesPerSecond };
      await devtools.send("Network.enable");
      await devtools.send("Network.emulateNetworkConditions", { offline: false, latency, ...throughput });
      await devtools.send("Emulation.setCPUThrottlingRate", { rate: cpuSlowdown });
      await devtools.send("Performance.enable", { timeDomain: "threadTicks" });
      const getTaskTime = async () => {
        const { metrics } = await devtools.send("Performance.getMetrics");
        return 1000 * (metrics.find((metric) => metric.name === "TaskDuration")?.value ?? Number.NaN);
      };
      await page.goto(server.url, { waitUntil: "networkidle0" });
      addSample("first paint", await getLatestEndTime(page, "paint"));
      addSample("all assets", await getLatestEndTime(page, "resource"));
      addSample("cold lookup", await timeSubmission(page, "#key", key));
      const startTaskTime = await getTaskTime();
      addSample("warm lookup", await timeSubmission(page, "#key", key));
      addSample("its main thread CPU", (await getTaskTime()) - startTaskTime);
      addSample("search", await timeSubmission(page, "#term", term));
      await page.close();
    }
    console.log(`Chromium, ${name}: median (maximum) of ${VISIT_COUNT} first visits`);
    for (const [label, values] of samples) {
      const sorted = values.map(Math.round).sort((left, right) => left - right);
      console.log(`  ${label}: ${sorted[VISIT_COUNT >> 1]} (${sorted.at(-1)}) ms`);
    }
  }
} finally {
  server.stop();
  await browser.close();
}

function getLatestEndTime(page: Page, entryType: string): Promise<number> {
  return page.evaluate(
    (type) => Math.max(...performance.getEntriesByType(type).map((entry) => entry.startTime + entry.duration)),
    entryType,
  );
}

/** Returns the milliseconds from submitting `text` until the page shows the outcome. */
function timeSubmission(page: Page, inputSelector: string, text: string): Promise<number> {
  return page.evaluate(
    (selector, value) =>
      new Promise<number>((resolve, reject) => {
        const startTime = performance.now();
        Object.assign(document.querySelector(selector) as HTMLInputElement, { value }).form?.requestSubmit();
        new MutationObserver(() => {
          const refusal = document.querySelector("#alert")?.textContent;
          if (refusal) reject(new Error(refusal));
          else resolve(performance.now() - startTime);
        }).observe(document.querySelector("#status") as Element, { childList: true });
      }),
    inputSelector,
    text,
  );
}
