// Serves pings_time_the_drawing.py. Prints, for each key, the total delay in milliseconds of the slow pings after its answer.

import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { createSecureServer } from "node:http2";
import { buffer } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";
import { launchBrowser } from "../../web/test/support/browser.ts";
import { Reader } from "../../web/test/support/reader.ts";
import { createCertificate } from "../../web/test/support/server.ts";

const [PING_WINDOW_MS, MIN_SLOW_PING_MS] = [800, 1];
const { keys, relayUrl, proxyPort, proxyCore, directory } = JSON.parse(process.argv[2]);

/** @type {(session: import("node:http2").Http2Session) => void} */
let handleAnswer = () => {};

/** @param {import("node:http2").Http2Session} session */
async function measurePingsMs(session) {
  let totalMs = 0;
  for (const endMs = performance.now() + PING_WINDOW_MS; performance.now() < endMs; await sleep(1)) {
    const delayMs = await new Promise((resolve) => session.ping((_, durationMs) => resolve(durationMs)));
    if (delayMs > MIN_SLOW_PING_MS) totalMs += delayMs;
  }
  return totalMs;
}

const server = createSecureServer(await createCertificate(directory), async (request, response) => {
  const { method, url, stream } = request;
  const [session, body] = [stream.session, method === "POST" ? await buffer(request) : null];
  const reply = await fetch(relayUrl + url, { method, body, headers: { "accept-encoding": "identity" } });
  const content = Buffer.from(await reply.arrayBuffer());
  response.writeHead(reply.status, { "content-type": reply.headers.get("content-type") ?? "" }).end(content);
  if (body) handleAnswer(session);
});
await once(server.listen(proxyPort, "127.0.0.1"), "listening");

const browser = await launchBrowser("chromium", { acceptsTestCertificate: true });
// The browser keeps the core with which this process has started.
execFileSync("taskset", ["-a", "-c", "-p", String(proxyCore), String(process.pid)]);
const reader = await Reader.openTab(browser.defaultBrowserContext());
await reader.page.goto(`https://127.0.0.1:${proxyPort}/`);
await sleep(4000);
const delaysMs = [];
for (const key of keys) {
  const answer = new Promise((resolve) => (handleAnswer = resolve));
  await reader.submitText("#key", key);
  delaysMs.push(await measurePingsMs(await answer));
  await reader.waitUntil(`document.getElementById("guide-key").textContent === "${key}"`);
  await reader.traverseHistory(-1);
  await sleep(300);
}
await browser.close();
console.log(JSON.stringify(delaysMs));
process.exit();
