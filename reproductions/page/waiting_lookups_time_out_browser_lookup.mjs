// F992, promise B5: in a browser, lookups that wait for a version make an ordinary lookup time out, with seven healthy operators.
//
// WAITING_COUNT lookups wait for a version that does not exist yet. In the control, 16 do.
//
// Cause: each waiting lookup holds one of the 32 permits of web/src/workers/start-limiter.ts for 1 s, although it uses no CPU time.
// The ordinary lookup is demoted at half of its timeout, just after the waiting ones, and so stays behind them.

import { readFile } from "node:fs/promises";
import { createServer } from "node:http";
import { BASE_PORT, Cluster, IS_CONTROL, launchBrowser, runCheck } from "./support.mjs";

const [WAITING_COUNT, TIMEOUT_MS] = [IS_CONTROL ? 16 : 200, 5000];
const PAGE_PORT = BASE_PORT + 60;
const webDirectory = `${process.env.TPIR_CHECKOUT}/web`;

/** Runs in the tab. */
async function runLookups(moduleUrl, configText, waitingCount, timeoutMs) {
  const client = await (await import(moduleUrl)).createClient(JSON.parse(configText), { timeoutMs });
  const { version } = await client.get("a", { acceptsLateResult: true });
  for (let index = 0; index < waitingCount; index++) client.get("a", { minVersion: version + 1000n }).catch(() => {});
  const startMs = performance.now();
  const { status } = await client.get("a", { acceptsLateResult: true }).catch(({ code }) => ({ status: code }));
  return { status, elapsedMs: Math.round(performance.now() - startMs) };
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
  const parameters = ["/lib/browser.js", JSON.stringify(config), WAITING_COUNT, TIMEOUT_MS];
  const { status, elapsedMs } = await tab.evaluate(runLookups, ...parameters);
  return {
    hasBug: status !== "found",
    summary: `behind ${WAITING_COUNT} waiting lookups: ${status} after ${elapsedMs} ms`,
  };
});
