// F845, promise B5: Chromium, when it starts more lookups than it can finish within their timeout, answers none of them.
//
// The timeout is the time that this host needs for CALIBRATION_COUNT lookups, eight at a time. A new client then starts BURST_COUNT at
// once, which is below its limit of 1,024. In the control, the application runs eight at a time until the same deadline.
//
// Cause: the fix of F472 admits one operation in each turn of the event loop only where `setImmediate` exists
// (web/src/workers/semaphore.ts). In a browser all start at once, and each sends its heads before any sends its query.

import { readFile } from "node:fs/promises";
import { createServer } from "node:http";
import { BASE_PORT, Cluster, IS_CONTROL, launchBrowser, runCheck } from "./support.mjs";

const [CALIBRATION_COUNT, BURST_COUNT, MIN_ANSWER_COUNT] = [200, 1000, 20];
const PAGE_PORT = BASE_PORT + 60;
const webDirectory = `${process.env.TPIR_CHECKOUT}/web`;

/** Runs in the tab. Starts no lookup after `timeoutMs`. */
async function runLookups(moduleUrl, configText, lookupCount, concurrency, timeoutMs) {
  const client = await (await import(moduleUrl)).createClient(JSON.parse(configText), { timeoutMs });
  const [counts, startMs] = [{ found: 0 }, performance.now()];
  let startedCount = 0;
  const runSequence = async () => {
    while (startedCount++ < lookupCount && performance.now() < startMs + timeoutMs) {
      const { status } = await client.get("a", { acceptsLateResult: true }).catch(({ code }) => ({ status: code }));
      counts[status] = (counts[status] ?? 0) + 1;
    }
  };
  await Promise.all(Array.from({ length: concurrency }, runSequence));
  const elapsedMs = Math.round(performance.now() - startMs);
  await client.close();
  return { counts, elapsedMs };
}

await runCheck(async () => {
  const cluster = Cluster.start([{ key: "a", title: "Asthma", value: "text" }]);
  const config = await (await import(`${webDirectory}/lib/node.js`)).loadConfig(cluster.clientConfig);
  createServer(async ({ url }, response) => {
    response.setHeader("content-type", url.endsWith(".js") ? "text/javascript" : "text/html");
    response.end(/^\/(lib|wasm)\/[-\w]+\.\w+$/.test(url) ? await readFile(webDirectory + url) : "");
  }).listen(PAGE_PORT, "127.0.0.1");
  const browser = await launchBrowser("chromium", undefined, false);
  const tab = await browser.newPage();
  await tab.goto(`http://127.0.0.1:${PAGE_PORT}/`);
  const runInTab = (...limits) => tab.evaluate(runLookups, "/lib/browser.js", JSON.stringify(config), ...limits);
  const { counts: calibrationCounts, elapsedMs: timeoutMs } = await runInTab(CALIBRATION_COUNT, 8, 120_000);
  if (calibrationCounts.found !== CALIBRATION_COUNT) throw new Error(JSON.stringify(calibrationCounts));
  const { counts } = await runInTab(BURST_COUNT, IS_CONTROL ? 8 : BURST_COUNT, timeoutMs);
  return {
    hasBug: counts.found < MIN_ANSWER_COUNT,
    summary: `${CALIBRATION_COUNT} lookups took ${timeoutMs} ms; with that timeout: ${JSON.stringify(counts)}`,
  };
});
