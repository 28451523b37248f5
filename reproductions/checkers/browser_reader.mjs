// Serves random_faults_and_forgeries.py: runs the package's client in the tabs of one browser, which share a floor.
//
// Usage: browser_reader.mjs BROWSER CLIENT_CONFIG. Prints one line when it is ready. Each input line is then a JSON array with one
// request for each tab, `{ operation, key, reloads }`, and its output line has the replies in the format of `tpir get --json`.

import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { createServer } from "node:http";
import { createInterface } from "node:readline";
import { fileURLToPath } from "node:url";
import { launchBrowser } from "../../web/test/support/browser.ts";

const TAB_COUNT = 2;
const webDirectory = fileURLToPath(new URL("../../web", import.meta.url));
const [browserName, configPath] = process.argv.slice(2);

/** Runs in a tab. */
async function runRequest(moduleUrl, configText, { operation, key }) {
  try {
    globalThis.client ??= await (await import(moduleUrl)).createClient(JSON.parse(configText));
    const { status = "found", version, value, hits } = await globalThis.client[operation](key);
    if (hits) return { status, hits };
    return { status, version: Number(version), value_base64: value && btoa(String.fromCharCode(...value)) };
  } catch (error) {
    return { status: "refused", code: error.code, message: error.message };
  }
}

const configText = JSON.stringify(await (await import(`${webDirectory}/lib/node.js`)).loadConfig(configPath));
const server = createServer(async ({ url }, response) => {
  response.setHeader("content-type", url.endsWith(".js") ? "text/javascript" : "text/html");
  response.end(/^\/(lib|wasm)\/[-\w]+\.\w+$/.test(url) ? await readFile(webDirectory + url) : "");
}).listen(0, "127.0.0.1");
await once(server, "listening");
const { port } = /** @type {import("node:net").AddressInfo} */ (server.address());

const browser = await launchBrowser(browserName === "firefox" ? "firefox" : "chromium");
const tabs = [];
while (tabs.length < TAB_COUNT) {
  tabs.push(await browser.newPage());
  await tabs.at(-1).goto(`http://127.0.0.1:${port}/`);
}
console.log("ready");
for await (const line of createInterface({ input: process.stdin })) {
  const replies = JSON.parse(line).map(async (request, index) => {
    if (request.reloads) await tabs[index].reload();
    const startedMs = performance.now();
    const reply = await tabs[index].evaluate(runRequest, "/lib/browser.js", configText, request);
    return { ...reply, elapsed_s: Math.round(performance.now() - startedMs) / 1000 };
  });
  console.log(JSON.stringify(await Promise.all(replies)));
}
await browser.close();
process.exit();
