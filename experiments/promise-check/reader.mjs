// Runs the npm package in Node.js, or the readers' page in a browser, for workload.py.
//
// Usage: reader.mjs WEB_DIRECTORY node CLIENT_CONFIG, or reader.mjs WEB_DIRECTORY chromium|firefox PAGE_URL.
// Each input line is `{ id, operation, argument, min_version }`. Its output line has the result, with times on CLOCK_MONOTONIC.

import { createRequire } from "node:module";
import { createInterface } from "node:readline";

const [webDirectory, kind, target] = process.argv.slice(2);
const getTime = () => Number(process.hrtime.bigint()) / 1e9;

async function createNodeReader() {
  const { createClient, loadConfig } = await import(`${webDirectory}/lib/node.js`);
  const client = await createClient(await loadConfig(target));
  async function runOperation({ operation, argument, min_version }) {
    try {
      const result = await client[operation](argument, min_version ? { minVersion: BigInt(min_version) } : {});
      const ended_at = getTime();
      if (result.hits) return { ended_at, status: "found", hits: result.hits.map(({ key, title }) => [key, title]) };
      const value = result.value && Buffer.from(result.value).toString("latin1");
      return { ended_at, status: result.status, version: Number(result.version), value, title: result.title };
    } catch (error) {
      return { status: "refused", code: error.code ?? "exception", reason: error.message };
    }
  }
  return { runOperation, close: () => client.close() };
}

/** Runs in the tab. Returns false while the operation is in progress. */
function readOutcome(operation) {
  const getText = (id) => document.getElementById(id)?.textContent ?? "";
  const parseVersion = (text) => Number(/ersion\D*([\d,]+)/.exec(text)?.[1].replaceAll(",", ""));
  const status = getText("status");
  const location = `${document.location.href} ${document.title} ${JSON.stringify(history.state)}`;
  if (!document.getElementById("guide") || status.endsWith("…")) return false;
  if (getText("alert")) return { location, status: "refused", code: getText("alert") };
  if (operation === "search") {
    const hits = [...document.querySelectorAll("#hits button")].map((button) => [null, button.textContent]);
    return { location, status: "found", hits };
  }
  if (status.startsWith("No guide has")) return { location, status: "not_found", version: parseVersion(status) };
  if (document.getElementById("guide").hidden) return false;
  const version = parseVersion(getText("guide-verification"));
  return { location, status: "found", version, value: getText("guide-text").trim() };
}

/** Runs in the tab. */
function submitForm(inputId, value) {
  Object.assign(document.getElementById(inputId), { value }).form.requestSubmit();
}

/** Runs in the tab. Only a found record needs this, so it must not be a part of the next operation's time. */
async function closeGuide() {
  if (document.getElementById("guide").hidden) return;
  await new Promise((resolve) => {
    addEventListener("popstate", resolve, { once: true });
    history.back();
  });
}

async function createPageReader() {
  const { launch } = createRequire(`${webDirectory}/`)("puppeteer-core");
  const browser = await launch(
    kind === "firefox"
      ? { browser: "firefox", executablePath: "/usr/bin/firefox-esr", timeout: 120_000 }
      : { executablePath: "/usr/bin/chromium", args: ["--no-sandbox", "--disable-component-update"], timeout: 120_000 },
  );
  const page = await browser.newPage();
  page.setDefaultTimeout(60_000);
  await page.goto(target);
  async function runOperation({ operation, argument }) {
    try {
      if (operation === "link") {
        await page.goto("about:blank");
        await page.goto(`${target}#key=${encodeURIComponent(argument)}`);
      } else {
        await page.evaluate(submitForm, operation === "get" ? "key" : "term", argument);
      }
      const outcome = await (await page.waitForFunction(readOutcome, { polling: 25 }, operation)).jsonValue();
      await page.evaluate(closeGuide);
      return outcome;
    } catch (error) {
      return { status: "refused", code: "exception", reason: error.message };
    }
  }
  return { runOperation, close: () => browser.close() };
}

const reader = await (kind === "node" ? createNodeReader() : createPageReader());
console.log("ready");
for await (const line of createInterface({ input: process.stdin })) {
  const [request, started_at] = [JSON.parse(line), getTime()];
  reader
    .runOperation(request)
    .then((result) => console.log(JSON.stringify({ id: request.id, started_at, ended_at: getTime(), ...result })));
}
await reader.close();
process.exit();
